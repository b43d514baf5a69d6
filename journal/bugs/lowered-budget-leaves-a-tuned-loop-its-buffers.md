# A tuned loop keeps its buffers after `farside budget` has lowered the budget

**Status:** mended, since [running loops free their buffers](lowered-budget-drives-a-loop-off-its-plan.md). Its reproducer is `tests/bugs/lowered-budget-leaves-a-tuned-loop-its-buffers`.

**Found by:** a test from outside, at b145d9d3.

**Promise:** "A job that has too much then evicts it", and the command "fails with the reason … if the job cannot evict enough" (docs/jobs/slow-jobs.md). "A job that is measured over its budget says so" (promises.md).

**How it shows:** four threads partition into 2,000 parts each. The budget is lowered from 700 to 96 MiB. The command succeeds, but the job keeps 217 MiB and says nothing. Every time; it was watched for up to 28 s. The stock build comes down to 82.

**Who meets it:** whoever shrinks a job that is partitioning.

**Cause** (*confirmed*: `--stats` shows 174 MiB of `buffer_bytes`): crates/sections/src/write/combining.rs:189 consults the budget only to grow. A running frame never frees its blocks, and `give_back_unused` reaches only idle threads. cache/src/budget/mod.rs:283 keeps the capacity above what is borrowed, and `least_bytes` (supervisor/src/agent/resizing.rs:85) counts that as evictable.

**A fix of the kind:** rest a frame at its next poll. By reading, rings, logs, hashed sets and sectors keep their sizes too.

**At 902e5cdf:** no such command.
