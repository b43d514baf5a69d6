# After `farside budget` has lowered a budget, small blocks take the job far over it

**Status:** mended, since [budgets are measured](../budgets-are-measured.md).

**Found by:** a test from outside, at b145d9d3.

**Promise.** "Without a ceiling, the budget is a hard bound"; the command "fails with the reason ... if the job cannot evict enough" (`docs/jobs/slow-jobs.md`). "A job that is measured over its budget says so" (`promises.md`).

**How it shows.** One process starts with 8 GiB, and is lowered to 96 MiB. The command succeeds, and the job evicts. It then makes small blocks, and stays at 268 MiB, without a warning. 2 of 2. From 2 GiB to 64 MiB, C++ containers reached 86.

**Who meets it.** Whoever lowers a budget to about a thirtieth of the first, or less. A smaller step only shrinks its cache.

**Cause** (*confirmed* by the control). `crates/runtime/src/job/mod.rs:188` sizes the pool, which is never evicted, by the first budget. `least_bytes` (`agent/resizing.rs:85`) counts only what of it is in use at the order.

**Fix.** The heap asks for its allowances at each use: the pool, idle lines, plots and bitmaps. What the pool already holds stays, and counts against an order.

**Test.** `budgets.rs`: `a_lowered_budget_is_met_when_the_command_returns…`.

**Cost.** A load and a few divisions for each span or run that is taken from the pool or given back.
