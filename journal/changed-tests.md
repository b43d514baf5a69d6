# Tests that were changed, and the verdicts of someone who did not change them

| Change | Verdict |
|---|---|
| `late_child_is_never_misled` accepts status 78, not death by a signal | Stricter. Any crash used to pass. A wrong byte is still status 1, and fails |
| `a_fence_does_not_wait_while_a_half_applied_write_shares_the_link` watches for the rival's arrival, not for its bytes (2b2cf56) | As strict or stricter: the load is the same, and a write arrives before it is applied. It fails when the fence is made not to hurry the write |
| The drain of three lenders under three jobs has 320 MiB each, not 256 | Needed: two survivors of 256 MiB cannot hold 288 MiB twice, so that load is now rightly refused. It uses 90% of what can be granted, and used 83% before |
| Forty jobs: "nine tenths of each lender" became "any five could hold it all" | Stricter: at most 640 MiB in all, where 703 passed |
| A full cluster grants 10 slabs, not 13; and 3-4 blocks, not 3-5 | As strict: 10 is exactly what two lenders of 10 can hold twice, and the range is narrower |
| The guides' lenders have 192 MiB, not 128; the footprint test's 1,600, not 1,200 | Room for repair. Neither test is about capacity, and the second now counts page tables and sockets too |
| The simulator's test of a job's allowance after a loss no longer asserts that another job keeps its standbys | That assertion went with the rule, which was [changed on purpose](attack-on-the-cluster.md). For the new rule it is stricter: 88 to 90 units where 84 or more passed, and the other job, stopped meanwhile, must complete its repair |
| The checker's `repair_without_room` first kills another lender | Stricter. With room set aside for one repair, the old steps no longer lacked room. All of them remain, and there is a third kill. It passed when run |
| `a_job_gets_back_what_it_has_freed…` holds 96 + 56 MiB, not 64 + 104 | As strict about its bug: on the code before the fix it failed 5 runs of 5, at the second allocation. It has since been [put back](bugs/allocation-refused-by-order-of-requests.md) |
| `sigsegv-jumps-late` became `sigsegv-jumps-unseen` | The old test was wrong to demand status 78 where the right answer is possible too, and the new one demands it without a race. But nothing then tried a handler that is set while the loop runs. **Put back**, to accept status 78 or the stock output with every store checked |
| Lenders that join late are asked for 140 MiB, not 170 | As strict about descriptors: the first 34 lenders hold at most 136. Tried again at 170, it still was not granted in 100 s. It has since been [put back](bugs/allocation-refused-after-lenders-join.md) |
| The sections' model test calls the shipped fast paths, not a copy in Rust | Stricter: the loads and assertions are the same. With one store taken out of `farside.field` it aborts, which the copy could not have noticed |
| Two timed tests of tiles became replays through the governor | Weaker: no replay involves a tile, and no test followed a real section's costs to its mode. The tile that gives up is **put back** in `sections/tests/governed.rs`, with the same count and no race against the clock; it takes 2 s, and with the governor off had not ended after 15. The tile that goes on is not: that choice now rests on which mode is faster, so only `a_good_plan_loses_little_to_trials` holds it |
| `children_stay_ordinary` starts its late child by `fork`, not by the job's own `exec` | As strict. What a job becomes by `exec` is now the job, so the old premise is gone. The late child makes the same four checks, after the job's first program has been replaced, and its status is now checked too. Neither form has a child that outlives the job's process |
| The same, read a second time | The four checks are the same, but no test made them in a child that outlives the job's process. `a_child_that_outlives_the_job_stays_ordinary` is **added** |
| `tests/slurm/check` ends its daemons by `SIGKILL`, not `SIGTERM` | As strict. It happens after the last assertion, and no exit status was ever looked at. `playground.rs` tests both ways of ending a playground |
| `run.rs` refuses static and setuid programs, no longer stock ones | As strict: those are now the programs that would ignore the budget, and each is tried directly, behind `env` and as a script's interpreter. Running stock programs is a feature with tests of its own. A second reader agrees |
| numpy's check calls `gc.freeze()` after collecting its tests | Its verdicts are as strict: the same tests, budget, sweeps and killed lender, frozen in both runs. Its load is **lighter**: collections no longer chase pointers through pytest's own objects in far memory. It came with a change for speed, and its times cannot be compared with earlier ones. A second reader **took it out**: the check kills a lender, so its load may not be eased. It has not been run since |
| The differential fuzzer lets a tuning's lines of progress pass | As strict. Only `progress.rs` prints that prefix, and only for the names of steps. Statuses, outputs, the time limit and every other line of standard error are judged as before. |
| The gate's test of its own filter calls `mlock`, not `munmap` | As strict. `munmap` gained a rule that depends on the caller's address, so the old premise is gone. `mlock` has exactly the rule that `munmap` had, and the three assertions are the same. `mappings.rs` still holds `munmap`, from outside. |
| The new test of texts, files, tables and trees was shrunk to 300,000 rows, and its tree is no longer freed | Weaker, but it hides no wrong answer that we could find. The first form was not kept. With the destructor put back, 300,000 and a million rows gave the right output within 48 MiB, and so did a million rows of the other three kinds. Freeing the tree is slow: that run took 121 s and 178,000 misses for a million rows. No test holds it. |
| `canonicalise.rs` expects a call of a `noinline optnone` function to survive | As strict: the same case, with the opposite answer, as [the rule changed](bugs/tuning-inlines-naked-and-noinline.md). The old answer was the bug. That test no longer shows that anything is inlined at `-O0` |
| The overflow in `debugging.rs` runs under `ulimit -s 256` | As strict: a tuned program gets 32 times that, so it overflows the same 8 MiB, and the signal and the assertions are the same |
| `exits.rs` no longer accepts status 78 after a fault, nor a sync that fails in its handler | Stricter: all four ways must print what the stock build does, and `sigsegv-jumps-late` must have buffered. `sigsegv-returns` and `sigsegv-syncs` no longer assert that stores were buffered, which is now forbidden; `sigsegv-reads` is new |
| The snapshot `calls.ll` holds `farside.guard_block`, not `farside.mapped` | As strict: it names the wider guard, and that guard's argument |
| `differential.rs` and `mappings.rs` | Nothing was taken out; each gained cases. Only the new family, `shapes`, lets "loop not vectorized" pass, so it would not notice if [those warnings](bugs/tune-prints-vectoriser-warnings.md) came back |
| `jump_to_unseen_context` takes `__sigsetjmp` from a second copy of the C library (d76b547) | As strict. A handle on the first copy now gives the stand-in, so the old form no longer made an unseen context |
| `forbid` in `process.c` is split in two (c0eca13); `calls.c` has the new far range (b86c4bf) | As strict: the same filters and checks, in the same order; and two constants follow the range |
| The handover's unit test indexes a list instead of matching a pair (d76b547) | As strict: the same assertions on the same two values. It says nothing of the new third variable |
| A budget of 15 TiB must fail with status 78, not run with a warning (2b9ced3) | As strict: the same message and an exact status, which is now the specified one |
| `late_child_reads_what_has_changed`, `late_child_is_never_misled` and `late_keys_on_the_heap` no longer accept status 78 (7c18d9c) | Stricter: the child must give its local result. `forks.rs` now holds the ending with status 78. No test was removed |
| The simulator's `whatever_is_granted…` (87befde) | Its replacements are small again, which is stricter. But it is **weaker** where jobs fill the cluster during a drain: only the draining lender is then lost, where any could be. The rule changed with it. The first form is back since [that was mended](bugs/drain-counts-as-a-loss.md) |
| The other tests of capacity moved to `capacity/`; 64 + 104 MiB in both orders; 170 MiB (87befde) | As strict: the moved tests have the same loads and bounds, and the two others are back in their first form. The new test of sizing allows two hosts 2.3 times the heaps, which is **less** than the rule promised at 7f4d0a7. It is [2.1 again](bugs/two-hosts-need-more-memory.md) |
| `writes_complete_while_a_repair_stands_still…` and `…pulls_are_still_queued` are gone; `operations.rs` drains instead of killing (701d2fe) | Promise 13 went with them, and `writes-during-a-repair` shows it. For safety their successors are stricter: a write or a sync must wait, and then outlive the source. Writes of every kind still meet a pull, and both old copies then die |
| The simulator's routes need two copies; the checker's judge allows no sync in isolation (701d2fe) | Stricter, both. `may_crash` is off for the congested runs, which never had a crash |
| The simulator's wrong lender is `Displaced`, and opens no session (6fb714e, 63ea5e0) | As strict: both follow the real handshake, and no assertion about data changed |
| The case `shrink` of `however_a_lender_leaves…` (f9d4024) | It demanded [a bug](bugs/shrink-lets-job-overcommit-and-one-crash-ends-it.md). Its successor demands room for every loss, and then loses a lender |
| The tests of forks, ids, descriptors, handlers, mappings and the gate, from 5d7ee96 to 7a5198c | As strict or stricter, by reading, but for the next three |
| `vast_reservations…` let any warning but a refusal pass (372abdd) | **Weaker.** It now lets only the notice of thrashing pass, which depends on the machine's load; another reader accepts that |
| The short campaign had `bit-flip-during-updates` in place of `bit-flip`; the test of descriptors no longer reached a file that cannot be kept | Both are back |
| `a_job_stops_in_the_middle_of_bare_calls` makes no bare `mremap` (c0706d8) | **Weaker:** that part of the fix gave wrong data, and was undone. `sigstop-waits-for-a-bare-mremap` is its expected failure |
| The simulator's capacities fell from 144 to 140 units (5947d22) | Still exact. They follow a real loss of 2.5% of the capacity, which is documented |
| The soak did not demand that copies part (60beb03); `many_sites_and_threads…` had a looser bound (6cf6caf) | Both were **eased**, and are [back](eased-tests.md) |
| The first sync in a full cluster must return 0, not fail (38d6475) | **Reversed.** It asserts what promise 10 asks and promise 1 forbids. It is back in its first form |
| The other tests of the store, the lender and the sync, from 3351d8c to 60beb03; the checker's `sync-after-unnoticed-loss` (9b308df) | As strict or stricter |
| The tests of the pass and the link, from 04d1ff7 to 620a0fc | As strict or stricter. One had replaced a label by another, and now has both |
| `writes_that_sixteen_threads…` has a file of its own (37f61c3) | As strict: the same body. Its proxies had grown the process from which other tests' peaks are counted |
| `lists.cpp` outgrows its budget early (49e78d0); freeing a tree has twice its old limit (dc0be8c) | **Weaker**, both. The old forms depended on timing, and so cannot be in `make test`. They are the expected failures `rehash-at-the-budget-goes-by-faults` and `freeing-a-tree-is-not-foreseen`. The rest of that split, and the split in `debugging.rs`, are as strict |
| `a_cancelled_job_is_gone_although…` goes on if the container ends without printing "term" (2b62b83) | **Slightly weaker.** Its final assertions are the same |
| The other tests of the store, the heap, the ports and the status, from f7f0225 to 1aa5403 | As strict or stricter. `all_copies_part_again…` now passes only because timing moved, so its open bug has no test |
| `failed_sync.rs` is two tests again (331b321) | As strict as before 714e06e |
| The simulator's soak leaves out seed 23636 of one story (ac592af) | **Weaker** by that seed, which is back since [that was mended](bugs/drain-stands-still-at-its-last-slab.md) |
| `reading_later` in `footprint.c` allocates its input's buffer before the lenders are paused (08250af) | As strict for what its two tests claim. Both forms were run under their faults |
| `forty_jobs…` in `fleet.rs` lets a job whose allocation was refused fail its sync with `ENOMEM` (5b5cd0c) | The old form was wrong: it asserted a sync that had saved nothing, and [that was the bug](bugs/sync-skips-a-small-pool.md). Its first replacement was **weaker**. As its reader asked, a refusal now needs a full cluster, each sync must show on the lenders, and every job must sync in the end. The first sync in `footprint.rs` is back in its first form |
| The checker's `sync-when-no-repair-can-end` and `rejected-lender-has-the-last-copy`, and the simulator's `are_pulls_failing`, also stop copies that the job carries (20b755d) | As strict: their premises need that, and the assertions are the same. The checker now knows one byte of the wire's format, against its own rule, and so the first fails falsely under TLS |
| `a_lender_that_keeps_restarting…` became a unit test of the pool | The same assertion, **a little narrower**: it no longer passes through `set_members`. The old form had a race |
| The simulator's soak has seed 23636 again, and 42261 and 43123 must pass (0513a9c) | Stricter |
| The tests of exits divert glibc's own functions; those of direct I/O without `mbind` also switch huge pages off (e6bf39f, dbd907a) | As strict: the old ways no longer reach the runtime, or the refusal |
| The tests of the pass, the link and the cluster's tools, from 7b92213 to b90d6f5 | Only additions, and expected failures that became ordinary tests |
| The hot lender's readers make all but two lenders look full, where they had unlisted them | The load had lost its premise, as jobs now use unlisted lenders: the hot slabs lay anywhere, and the run took 1.6x. Its marks and sizes are the same, and its figures are again those of 7f4d0a7. A second reader agrees: the old form put 13 to 15 of 80 hot copies on the two lenders, and the new one all |
| The tests of direct I/O without `mbind`, and `closed-direct-read-goes-unseen`, also forbid the collapse by a filter | Switching huge pages off no longer reaches the refusal. The assertions are the same. No second reader yet |
| `after_a_stop_a_handler_does_not_get…` has its 50 rounds with a second signal again, which 6ef6e70 had dropped | Stricter |
| `an_allocation_outwaits_the_first_seconds…` lets all four lenders answer a heartbeat before one falls silent | The old form fell silent at the instant of the join, and so demanded [a bug](bugs/replacement-is-counted-beside-the-dead-lender.md). A second reader agrees, and found that neither form caught its own bug. It now asks for twice as much, and does |
| The checker's `kill-during-drain` drains a second lender if the first had nothing to move | It could pick one that held only abandoned copies, and then waited in vain for a copy. As strict, by a second reader's reading |
| `a_second_host_that_is_away…`, and the tests of fine size classes | Removed with [their](bugs/paused-host-lets-a-job-outgrow-two-hosts.md) [fixes](bugs/rounded-sizes-break-the-sizing-rule.md), which were undone. Both bugs have expected failures |
| `forbid_both_tests` and `closed.c` also forbid `MADV_COLLAPSE` (14f1be3); `Cluster::pause` waits until the lender has stopped (655471d) | As strict. The 50 rounds with a second signal are back |
| `constructors_of_bitcode_and_of_machine_code` asks for lld on both sides (96e27ef) | As strict: its stock side did already, and a new test has the default linker |
| The other tests of the heap, the cache, the link and the metrics, from eae9f39 to 7acb6c6 | As strict or stricter. The new `a_job_that_is_cut_off_waits…` lost the upper bound of its first wait (cb27181), which another test has |

## Since e301a37

| Change | Verdict |
|---|---|
| Two tests in `leases.rs`, and the checker's `job-given-up`, waited for a dead job's memory to come back by itself after the grace. Now another job first asks for the room | The old forms demanded [a loss](bugs/silent-job-loses-heap-that-nobody-needs.md). They still end with every lender empty. **Second reader:** as strict. That nothing goes sooner is now tested too |
| All tests that ran several lenders under one host's name give each its own. The simulator's stories do so where they drew one host, or two of which one has a single lender; and start with a dead lender only if the rest can repair any loss | They demanded [copies on one host](store-two-hosts-always.md). The random draws are the same, and every step now checks the hosts. `capacity/hosts.rs` has the layouts that were left out. **Second reader:** forced, and the checks are stricter, as they count hosts. But a named seed that drew such a layout now plays another story |
| `copies_that_share_a_host_are_told_of…`, `copies_that_a_repair_put_on_one_host_part…` and `a_second_host_takes_nothing_from_a_reservation…` became `without_a_second_host_writes_wait…`, `without_the_second_host_writes_wait…` and `one_host_grants_nothing…`. `all_copies_part_again…` keeps its seed under a new name | Likewise. **Second reader:** as strict. The first still kills the whole first host at its end, and reads every word |
| The simulator's rule of sizing takes one more lender where hosts are shared, also for the seeds that once failed. Six lenders on two hosts are filled to 243 units, not 304. On four lenders with shared hosts, `jobs_that_fill_the_cluster_during_a_drain…` demands 92 units, not 136, and `a_reservation_is_honoured…` holds 159 on each, not 109 | The old figures needed repairs onto the partner's host. The last three keep their distance from the bound. Layouts without shared hosts keep their figures. **Second reader:** the three figures are forced. 243 and 304 are both 20/21 of their bound (256, 320); 92 of 96 is a little stricter than 136 of 144; 159 is what `--reserve` holds for 134 units. **The further lender was eased:** it applied to every story. Without it 24 of 209 layouts fail, 23 of them in a plain drain. If the lender stops instead, 3 fail, and no story of restarts does. So restarts have their old fill again, `so_does_one_whose_shared_hosts_lack_the_further_lender` has it for losses and stops, and the 3 are [an open bug](bugs/room-for-repair-does-not-return.md). **A second reader of that new test, by reading:** it has the old fill, the old draws and every old seed but three, and its comment names those. It falls short of the old test in four ways. A plain drain at that fill is no longer tried, as the lender stops instead; the test's name does not say so, only `Sizing::Tight` does. Of the three seeds only 33 is kept as an expected failure, so nothing notices if 2 or 2635 gets worse. Seed 2635 is a refused allocation, which the comment and the list of open bugs pass off as the same bug. And the soak does not play this story. None of the four can hide a loss |
| `a_reader_gives_up_a_lender_that_loses_large_packets…` draws copies to the bad lender by a drain, not by parting them. The metrics' test waits for a warning of no room for repair, not of a shared host | The assertions on the bad lender are the same. **Second reader:** as strict. It fails when a lender that owes a large probe is trusted again |
| Outside tests: the reproducer of [writes that stood still](bugs/writes-stand-still-behind-copies-to-a-bad-lender.md) on hosts `a b b`, and the scenario `copies-part-again` | Both demand copies on one host. The first now ends with status 69 at its timeout, and passes on `a b b c`; the row above holds its bug. The second waits for `same_host_bytes` to rise, by reading; `without_a_second_host_writes_wait…` takes its place. **Second reader, by reading:** both demands are ruled out by the rule of two hosts, as described here. Neither test is in this repository, so their code was not compared |
| The doctor's unit test takes `a a a` for a failure and `a a b` for a warning; those of a reservation's shares give each lender a host | Forced, and stricter: the shares are the same, and there are three more cases. **Second reader, by reading:** stricter, with the same shares, and one host must now be refused |
| `tests/alerts/check` has `a b c d`, `a a b b` and `a a b c` in place of four lenders on one host | Forced, and stricter: the first has the old bound. It passed when run. **Second reader, by reading:** as strict: one layout that is now refused gave way to three, and no check changed |
| `so_does_one_whose_shared_hosts…` has seeds 2 and 33 again. Its lender first drains plainly, which must keep every standby at every step, and stops only if that has not ended in a minute. The expected failure is now seed 2635, not 33 | Stricter, but not yet the test of e301a37: 2635 still fails, and a plain drain [cannot always end](store-one-placer.md#shared-hosts-that-are-nearly-full) on two hosts' copies. **Second reader:** stricter in its seeds and its check at each step. But it no longer plays a lender that stops at once, or while slabs still move. And its 200 seeds pass partly by luck: 13 of the next 958 fail |
| `a_job_that_is_suspended_at_any_moment…` also plays 100 seeds in which the job is suspended while it carries a copy | Its 300 seeds and their checks stay. With the new placement they no longer happened on "half-made copy dropped", which the new story reached 9 times. **Second reader:** as strict, as no seed, check or demanded event went |
| In `run_suspended_while_carrying`, the four large lenders come back large from a restart | They came back with 3 to 12 units if that was in the first 40 s. Seed 222 then demanded standbys for a heap of 9 units on one of two hosts, whose lenders had 4, 7 and 4: no layout has them. With the old placer, seed 126 missed a standby too. Seeds, checks and the small lenders are as they were, and so are the other stories. **Second reader, by reading:** rightly replaced. The story adds those lenders so that every standby can fit, and no check has changed |
| The two unit tests of `placement.rs` gave way to `capacity/spread.rs` | They demanded 24 pairs for a wide object and a pair for each large slab, which [were given up](store-one-placer.md). **Second reader:** stricter for wide objects. But nothing tested the bound of 2 GiB on a pair, which took the second demand's place; `a_large_object_moves_on…` now does |
| `a_rerun_takes_the_memory…` wakes the old job's agent only after the job has spoken | The agent kills it 0.2 s later, which a busy machine could beat. The job must now learn it from its lenders alone. **Second reader, by reading:** the same demands, but the race that it avoids is the product's: a replaced job can die without its message. That is [listed](../tests/bugs/README.md) |
| Seed 84841 lost its `should_panic` | Right, but the seed no longer tests anything of it: it passes with [the fix](bugs/shed-connection-counts-against-a-new-write.md) undone. The dispatcher's new test then fails, and holds the bug alone. **Second reader, by reading:** the same seed must now pass, which is right. As a guard of that bug it is weaker than at e301a37, where it reached it |
| `untuned_sweeps_are_hinted…` and the snapshot `untuned.ll` are deleted | They demanded [the second link](driver-untuned-programs-are-linked-once.md). Its expected failure is now an ordinary test. A second reader agreed: they asserted only that hints were there, and the new test demands what the expected failure did |
| `a_library_that_sets_the_mode_only_after_the_tuning_ends_the_program` became `arithmetic_follows_a_rounding_mode_that_a_library_sets_only_after_the_tuning`; the unit test of the search for instructions went with the search | It demanded status 78, and now demands the stock answer, also through a pointer and in a lone file. A second reader found it stricter. The case of C++ that went was for the deleted checks. It missed a mixed link, which has a test now |
| `without_lld_being_asked_for_they_run_in_the_order_of_the_line` became `…in_gnu_lds_order_and_tuning_names_lld` | It keeps its old link, and adds one in which the two kinds alternate. It demands a refusal where it tuned; `constructors_of_bitcode_and_of_machine_code` tunes the same files under lld. A second reader found it stricter on the order. It gives up tuning that link, which is a listed limit, and missed objects that are all bitcode, which have a test now |
| `direct_io_by_any_route`, where pages cannot be tested, demands status 78 of a job without such a descriptor too | It demanded [the licence](bugs/closed-direct-read-goes-unseen.md) that let a closed descriptor's read go unseen. Status 0 is now demanded where the kernel has only local file systems. A second reader found it as strict: every old route keeps its demand, and a closed descriptor is added. A third agreed |
| In `an_exit_is_not_cut_short_by_the_programs_alarm`, the case `alarm_and_fiber` became `alarm_and_thread`, whose thread can be halted | The old case demanded that a running thread [outlive its alarm](bugs/thread-outlives-its-fatal-signal.md). A new test demands the opposite, for four signals. A second reader agreed that the old case was wrong, as a stock program with a delayed exit dies of its alarm. The new test also accepts status 0, rightly, but never a thread that survives |
| Five expected failures are deleted: Rust's powers, two on the size of frames, threads that run on, and a late debugger | They demanded one stock build's result where [the stock tools differ](what-counts-as-a-wrong-answer.md). One engineer argued that, and another checked it. A third read the argument, and agreed |
| `a_handler_that_was_set_unseen_is_refused` became `a_handler_may_be_set_by_an_instruction_at_the_c_librarys_offset`; `bare-exit-leaves-a-child` and `bare-mmaps-stay-local` keep only their open parts | It demanded status 78, and now demands the stock output from three kinds of buffer. The mended parts are ordinary tests in `addresses.rs`. A second reader found the renamed test stricter, and the deleted `bare-sigaction-passes-for-glibcs` covered by a test whose handler also runs. The exit's reproducer was as strict. Two things had been lost, and are back: the refusal of an unseen handler had no test, and `bare-mmaps-stay-local` had dropped the library under a hard limit, which is still open |
| `an_executable_without_pie_that_may_exit_unseen_cannot_fork` became `a_bare_exit_of_an_executable_without_pie_loses_no_childs_output`, and `a_bare_exit_loses_no_childs_output` changed likewise; `computed-exit-leaves-a-child` became `generated-exit-leaves-a-child` | They demanded status 78, and now demand the child's output, for a computed exit too. The reproducer keeps what is still open. A second reader found both tests stricter: each old case now demands the stock output, and the old reproducer's computed exit is their case `exit`. The new reproducer has the old one's verdicts. The tests missed a forked child with its own handler, which is added |
| `a_bare_exit_of_an_executable_without_pie_loses_no_childs_output` became `an_executable_without_pie_that_may_exit_unseen_cannot_fork` again, and `a_bare_exit_loses_no_childs_output` changed back likewise; `trapped-exit-returns-in-a-new-program` became `a_child_that_starts_the_executable_anew_never_runs_past_its_exit` | **Weaker:** they demanded the child's output, and now demand status 78, as [the filter that gave it was unsound](system-calls-by-bare-instructions.md#exits-at-the-usual-addresses). Exits by children and older threads moved to a library at the job's own addresses. The case of a generated exit without PIE went: its program holds other bare calls, and is now refused. **Second reader, by reading:** weaker than the commit before, in both tests, but rightly: they accept only the refusal with its message, never a lost child. The reproducer's successor also takes a refusal for the old case, and demands the stock status in four others. Not weaker than e301a37, which had only an expected failure for this; its bare exits in `forks.rs` still demand the child's output. Nothing now tries a generated exit without PIE |
| Three tests in `giving_back.rs`, two in `repair.rs` and `loses_both_copies` in `lender_faults.rs` start their lenders with the hidden `--job-silence=24h` | They stop a job to keep its copies where they are, which [no longer does](lender-caretakers.md). Their steps and assertions are the same; `suspension.rs` has the default. A second reader found each as strict on its own subject. The alert for a drain that stands still is now seen only with that option |
| The simulator's checks that every copy on a route exists, and that a route spans two hosts, do not apply in the new story of a suspended job | Its routes may be out of date. That story checks all lenders' copies at every step instead. The old stories are checked as before. A second reader found that story too easy: it could end while a route was still out of date (seed 20020), and never checked the route's copies. It now demands both at its end. **A reader of that change to `trouble` and `check_route`:** stricter. The new branches apply only after an absence; a route that never catches up fails at the limit on recovery, and a slab with no living copy passes only where lenders crash at will, as before |
| Where lenders crash at will, the story of a suspended job ends by restarting each dead one at its address | Seed 1306 left a job without an agent, and no lender at any address that it knew, and demanded that it free its copies. That is [a limit](lender-caretakers.md#limits). No check was changed. A second reader agrees: that is easier, by just that limit, and the seeds that keep to one failure at a time are untouched |
| `soft_dirty.c` looks at the page of the very word that it stored, and no longer at the start of that word's 4 KiB of the block | A second reader found it as strict: the old form could look at a page that was never written |
| `an_exit_is_not_cut_short_by_the_programs_alarm` gained `thread_and_alarm_by_sigterm` | Only added to. **Second reader, by reading:** every old case stays, with the same demand |
| `a_file_with_arithmetic_inlines_a_large_function_into_its_only_caller…` became `a_file_whose_only_arithmetic_is_a_timer_inlines…` | It demanded the inlining that [lost a rounding mode](bugs/later-librarys-rounding-mode-is-lost.md). What must stay a call is now checked by its result, against the stock build. **Second reader, by reading:** rightly replaced. It demands inlining in fewer files, but is stricter on the symbols, and the new test beside it checks three results. The old case of an inline function that calls a division has no direct successor. Both forms are newer than e301a37 |
| The demo, and so its test, passes `--give-up inf` | The old limit of twenty times the all-local run [asserted a speed](bugs/demo-fails-on-a-busy-machine.md). A second reader found it as strict on the answer, and easier on time: a far run now has 600 s |
| The tests run under nextest, each in a process of its own | A second reader found them as strict in `make test`, which also runs `races`, `racing_drains` and `racing_sectors` on one cache each. `make quick` has only their easier form. The test group covers exactly the three tests that take `footprint.rs`'s mutex. No other file's tests raced for shared state |
| `unsent_writes.rs` shares its body with a second test, of a tuned partition | The first test has the same program, lenders, cuts and limit as before. **Second reader:** the first was as strict, and has its own body again. The second was too easy, and missed [a broken budget](bugs/partition-exceeds-budget-when-lenders-go.md) |
| `drains_of_tuned_loops_that_cannot_be_sent_stay_under_the_cap` is replaced | Same budget, heap and threads. It now has 24 lenders, which drop packets, and cuts them off just before each of three rounds, not 20 times at random. It fails on the code that the old form passed. **Second reader, by reading:** rightly replaced, and stricter at the worst moment, with the same bounds and check of the answer. It no longer cuts in the middle of a round. It is newer than e301a37, and the test beside it is as it was there |
| `compressible-cells` also waits for writes to shrink | **Second reader:** only added to, and its faults are the same. It passed when run. It shows that one job's writes shrink beforehand, not that a fault hits a packed one |
| `Heap::check` in the store's tests of faults also reads by a round of gathers; the simulator has a story with rounds | Only added to: the other stories draw the same numbers. A read of elements with a list of one is now a bundle, so `no_request_with_right_checksums…` sends some that it skipped, and its later draws have moved. **Second reader:** `Heap::check` is stricter, as its old reads come first. The moved draws keep their seed, count and assertions. But their bundles have counts that almost never add up, so they test only the refusal; `operations.rs` has a part that is out of range |
| `a_child_that_a_comparator_forks_can_finish_the_sort` is new, and does not use its file's `check` | **Second reader, by reading:** it replaces nothing, and compares both processes' results with the stock build's, the child's modulo 251. It is easier than its neighbours: it bounds no memory, not even the parent's, and demands only that a sort is in the statistics, not that it fetched anything |
| The mock of the library in `sorting/merging.rs` leaves a merge's shorter part in the scratch, as libstdc++ does | The sort now reads that copy. Its seeds and assertions are the same. Second reader: as strict; the rest of the scratch is still spoilt at each step |
| Four refusals in `a_cluster_that_cannot_serve…`, and that of one host in `repair.rs`, expect status 75 | The status has changed on purpose, and the words that they demand are the same. Second reader: as strict; each demands one status, and the other refusals still demand 78 |
| `it_prints_the_slowdown_and_a_remedy…` names its budget of 48 MiB, which was the default | The default is now a series, with a test of its own. Second reader: as strict, and it also demands `--reserve` |
| `a_scan_takes_each_extent_and_no_more` and `an_extent_ends_where…` expect an extent to end a page later; `a_line_in_constant_use_is_unmapped_ever_less_often` is gone | [The policy](paging-by-the-run.md#second-steps) has changed on purpose, and second chances no longer exist. The queues' other tests moved to `governor`, with the merged time limits. **Second reader:** both still demand exact ranges, and the queues' tests demand the same victims, at times that are no later. The second extent test no longer notes a page twice, which is now a plain store. The deleted test went with its code, but no unit test shows that a hot whole line outlasts a cold one |
| The line's model knows which pages are zeros on the lenders, and `runs.rs` has two more stages | Only added to, with four more mistakes that the check must find. **Second reader:** stricter; no old check has changed. `runs.rs` passed 13 times on busy cores |
| The packing tests' `records` zeroes whole words, not bytes; `every_kind_of_processor_has_the_same_format` compares two unpackers, not three, and also gives them bodies of wrong lengths | [The format](sections-held-blocks.md) has changed on purpose, and has one packer now. **Second reader:** as strict for the new format, and stricter on damaged bodies |
| `a_few_late_entries_are_found_beside_the_trace` is now `a_few_stragglers_are_found_too`, and expects 312 entries in the trace, not 300 | [Stragglers are always merged](store-rounds.md#second-steps). It looks up the same records. **Second reader, by reading:** as strict. The count is still exact, and both look-ups are unchanged |

## Rows in the differential fuzzer, and tuned packages in numpy's check

Each generated partition is now followed by a loop that moves rows of a length known only at run time. It restores the generator's state, so
a seed's program keeps all its other statements. `tests/numpy/check` has gained `--tuned`, and without it does what it did.

Second reader: numpy's check is as strict, and with `--tuned` its local runs still have the stock wheels. The fuzzer judges as before, but is a little weaker for partitions:
the rows land in the partition's own output, and overwrite up to 1.3 MB of it, which can hide a single wrong store.

## Planted bugs, and the tests of strands

`tests/plants/check` skips one more simulator test that is meant to panic. It took that panic for a complaint, and stopped before it had planted anything. `acknowledge-after-one-copy` and
`repair-copies-columns-as-they-lie` make the same changes as before, to lines that have moved. A second reader found the same two bugs planted, and only an expected failure skipped.

Strands only added tests, and changed one line of context in `twin-stores-in-place`. A second reader found nothing eased.

## Writes during a repair, by patches

[The design](store-patches.md) lets a write complete on a copy that is incomplete, so the tests that demanded that it wait had to change.

A second reader finds them as strict as the new design allows, and the check of a sync unchanged. Two demand less than before. The rule for the next crash no longer kills a source after its patch's lender:
that sequence used to be survived after a pause, and [is not now](store-patches.md#attempts-to-break-it). And beside a hopeless repair only a write that follows the failed sync must fail. The plants apply; they were not run again.

| Test | Change |
|---|---|
| `writes_complete_to_slabs_that_lost_a_copy_only_once…` | Replaced by `faults/repairs.rs`: the source is killed with the repair still held up, and the writes must be read. If the lost lender returns, so must every byte |
| `a_write_fails_if_its_repair_shakes_hands…` | A sync must fail, and then a write. The first write used to fail, and now has two holders |
| That, and the three others whose pulls a proxy holds after 400,000 bytes | Their slabs are first filled with noise, as zeros now pass within that limit |
| The simulator's two copies on every route, and its two hosts at every step | A patch counts, if laid over a stale copy it has every completed write. That is checked for each stale copy. A sync still needs two complete copies |
| The simulator's rule for the next crash | A dead lender that holds a stale copy or a patch counts as not yet repaired |
| The plants `write-reaches-the-new-copy-first` and `carried-piece-is-fetched-too-soon` | Gone, as both orders are now right. Three new plants took their place, and `read-a-copy-that-missed-a-write` was written anew |

### Both easings are undone

Patches are now [only for lenders that seem dead](store-patches.md#only-for-the-dead).

| Test | Change |
|---|---|
| The simulator's rule for the next crash | As at 1229e506: the death of a repair's target holds up no crash. Only the story of broken repairs, which is newer and has firewalls feign deaths, still spares a source whose patch has died |
| `a_write_fails_if_its_repair_shakes_hands…` | It is back, with the same limits: the first write must fail. Its slab is still filled with noise |
| `a_sync_and_then_a_write_fail…`, and `flapping.rs` | They run as before, which makes no patches now. So each runs again with lenders that seem dead |
| `nor_while_those_that_flap_seem_dead` | Its first form failed in all three runs. In the one that was examined, the job had put a patch on the stranger that answered for a lender. The stranger then vanished for good, and the source was killed: two deaths, where the test is of one. The stranger now has no room. Seeds, load and limits are the same |

**A second reader** finds the first two as strict as at 1229e506: the rule also counts stale copies, but those were on the route then, and the noise only keeps a packed repair from slipping through.
The other two did not exist then, and have lost no demand. The stranger's first form was indeed two deaths. Nothing asserts that the new form makes a patch.

The planted bug `caretaker-drops-a-patch` no longer applied after 70ff0e78. It makes the same change to the new line, and the simulator catches it.

## The fuzzer's rows no longer hide a partition's stores

Before it moves rows, a generated program now adds a digest of the whole view to its sum. So every byte that the rows overwrite has been judged. No statement was removed.

## A fetch is a set of pages

| Test in `governor::paging` | Change |
|---|---|
| `a_scan_takes_each_extent_and_no_more` | Now `…and_little_more`: it expects the margin of four pages, and also checks the first piece and the going on |
| `a_dense_line_comes_in_long_runs…` | It expects the missing pages on both sides of a mapped one. Its line passes only the weaker test of density; one that passes the stronger must come to single pages too |
| `a_page_gains_heat_only_if…` | For a line's own ghosts. It no longer looks for other lines' in a shared table, and its budget changes |

A second reader found each as strict for the new design: all still demand exact sets or heats. The first allows four more pages on purpose. The check that was dropped from the third can no longer fail, as lines share no table.

## The growth log joins the random tests

[The new kind of section](growth.md) changes what a given seed draws. No check of an older kind was removed.

| Test | Change |
|---|---|
| The sections' model | It also draws growth logs, with stores of two widths, and copies. So each older kind is drawn a little less often |
| The fuzzer's random plans | They draw the new kind too |
| The fuzzer's programs of other shapes | They also grow vectors |
| The fuzzer's coverage | Only a long campaign must have run a growth log, as with ranking. A short one may pass without any |

**A second reader's verdict.** The first three check as strictly as before. Random plans now give about a quarter of their stores to the new kind, but 16 new programs of loops still ran every older kind.
The fourth was an easing, and is undone: the ten programs of other shapes in `make test` must run a growth log. They ran 56.

`share_of_a_join.cpp` was eased too, in 61358012: it failed on a loop that builds each key just before inserting it, and lost that loop. The first form gives the right answer, but waits 298,973 times
where the test allows 150,000. It is now [an open bug](../tests/bugs/computed-string-keys-are-not-foreseen/run), with the same load and limit.

The fuzzer now lets a job say that a lender is far slower than the others, as it may say that it is thrashing. Seed 81002 failed on that new notice, under a load average of 200.
Any other word about a lender still fails it. A second reader finds its checks of answers and statuses unchanged. It no longer notices a lender that is named wrongly; only the simulator's story does.

## Children with far memory

| Test | Change |
|---|---|
| Three in `mappings.rs`, `a_process_that_asks_to_be_a_job…`, `a_job_makes_no_32_bit_calls…` | Their children are kept local, as they test calls that only a local process may make |
| `child_resizes_its_mappings` | Its lenders are larger, as its children's new blocks are now far |
| `messages_go_to_the_standard_error…` | It provokes a refused allocation, as the notice about children is gone |
| `python_behind_wrappers…` | It expects its workers to have the runtime, and no such notice. `trees.rs` checks the one about large local children |
| `a_script_whose_step_exceeds_the_budget_locally_fails` | The step now passes, and must still fail if it is kept local |
| `no_crowd_of_descendants…` | Its children are kept local, as they used to be. It passed without that, but left 200 processes waiting for their own answer to their exit. A second reader finds the same load and demand as before. `a_crowd_of_far_steps…`, among the long checks, has 270 ordinary ones that are far |
| The ledger's test of holds | A job's heaps share its hold, where one used to inherit it |

A second reader found the end-to-end ones as strict as before, and did not read the ledger's. At first all of `mappings.rs` kept its children local; the 29 that do not need that have their old options again.

## The slow lender may be one of the last two

The simulator's story demanded that the slow lender be empty at its end. Seeds 400298, 400468 and 400586 failed. In each the lender had been named and emptied; then 14 of the 15 others crashed, and it rightly took the second copies.
The story now demands that it be empty at the last step at which two other lenders live. Where two live to the end, that is the same demand. A second reader agrees that the old demand was wrong, and finds the new one as strict: the line before it still forbids leaving any other lender.

## Prefetches and stragglers

`guarded_keys.c` has a third loop, and `a_few_stragglers_are_found_too` three more assertions. Neither has lost a demand. The pass's snapshots were recorded again, with the same `holds` and `lacks`. No second reader has seen these yet.

## Rows within one matrix are appended too

`tangles.c` has two more loops, which copy words and structs. Its old loops, its sizes and its bound on rounds are as they were. It passes without [the fix for appends](sections-tangles.md#appends), so it only checks their answers; the new `tangled_appends.c` had not ended after 25 s without that fix.
## The test of parking left nothing parked

`crates/cache/tests/parking.rs` first filled its memory by a quick sweep, which waited for room and so sent every parked line. It passed with a sync that overlooks parked lines, and with lines that come back after a fork.
It now stops filling once some lines stay unsent.

## Sorts and text, without their stand-ins

`sorts.rs` and `c_library.rs` keep their programs, loads and comparisons with the stock build. They lose the assertions that [the deleted stand-ins](no-stand-ins-for-sorts.md) ran, and their limits on faults and sweeps.
`a_stable_sort_writes_its_array_only_a_few_times` went whole; its three cases remain in the tests that kill a lender.
The cases that give glibc's `qsort` wide rows or indices now take a page fault for most comparisons, and had run for eight minutes on crowded cores. They moved to the soak with their loads; `make test` kills a lender during `qsort8` instead.

## Parking, stragglers and prefetches

The cache's `model.rs` gained steps that send and unpark, and counts a parked line as waiting. `parking.rs` was rewritten, as it missed two planted bugs. `guarded_keys.c`, `a_few_stragglers_are_found_too` and the pass's snapshots changed with the gathers. No second reader's verdict on these is recorded here.

## Repairs without patches

[Patches were deleted](bugs/rejected-lenders-copy-is-useless-after-a-broken-repair.md), and with them the promise that writes go on during a dead lender's repair.

| Test | Change |
|---|---|
| The simulator's story of broken repairs | Put back: it kills a source whose target has died, and asserts that it did. Only complete copies count as holders now |
| `nor_while_those_that_flap_seem_dead` | Put back: the stranger has room |
| `writes_complete_to_slabs_that_lost_a_copy…` | Put back as it was |
| `writes_during_a_repair_outlive…`, `a_new_copy_never_answers…`, `lenders_refresh…`, and the simulator's two suspensions during a repair | The same faults and reads. They no longer need a write to complete during the repair |
| The checker's `writes-during-a-repair` | The same fault and load. It reads all back, in place of demanding that the writes end while the repair stands still |
| `a_write_during_a_repair_can_be_read_from_the_new_copy_alone`, `a_new_copy_that_is_scanned_into_columns…`, the caretaker's two tests of patches, seed 400477, three plants | Deleted with the code that they tested: an incomplete copy is never read, and never needed |

## Arithmetic that is left to the compiler

Such a file is [no longer tuned](bugs/tuned-simd-sum-differs-from-stock.md), so one pragma would have kept a whole test from the pass. No second reader's verdict on these is recorded yet.

| Change | Why it is as strict |
|---|---|
| `sums_that_may_be_reordered…` | It demands the stock build's value of both sums, not only of the first. |
| `tables.c` has its pragma only with `-DPRAGMA` | Both of its tests gained a build with that flag. |
| Generated programs of other shapes get `-fopenmp-simd` on one seed in eight | The programs are the same, and their sums under the pragma are exact in any order. |
| The test of LLVM's private method for fast-math flags is deleted | Nothing calls that method now. |
| `tangles.c` prints a sum after each loop | Later loops hid up to 40% of what earlier ones wrote. |

## Exits and reruns

- `threads-run-on-beside-small-stacks` and `generated-exit-leaves-a-child` pass now, and are tests in `endings.rs`, with their programs. Their folders show what is left of each bug.
- `nor_does_a_pipeline_go_on_without_a_killed_steps_forked_child` is gone, as [its fix was undone](bugs/killed-child-does-not-end-the-job.md). Its case is the expected failure `pipeline-goes-on-without-a-killed-steps-child`. There the child kills its parent, so that the fork is surely complete.
- `a_rerun_takes_the_memory…` again wakes the job and its agent together. Its rerun churns again, and writes too.
- `a_pipeline_prints_no_total…` failed once by chance. With the lenders dead, an allocation of its step's was rightly refused, so that ended by itself before it read its lost data. `endings.py` now reads the data after any exception too. No assertion has changed.

## Packages are rebuilt only by a recipe

None of these tests had failed; [what they tested has changed](driver-python-exactness.md). In `tuned_packages.rs`, the test's package is now installed with `farside-cc`, as clang's build of it is left alone.
The two tests of failed and ended builds have it pose as scipy, since only recipes build; the log must name the recipe's error where it named the compiler's.
The test of scipy's recipe breaks the steps that it now has: `other.cxx`, `scipy_methods.cpp` and the graft's link, for `bsr.cxx` and `-shared`.
`tests/numpy/check --tuned` lost igraph's tests with its recipe. It gained pandas' tests of indexing, `test_unchanged.py`, thresholds of zero, and a check that all three packages are tuned.
The trainings lost their comparisons of the deleted stand-ins, and gained some of NaNs.

## A shrinking lender takes no heap

`an_abandoned_job_makes_way_for_a_lender_that_must_shrink` demanded [the bug](bugs/refused-request-takes-a-suspended-jobs-heap.md). `a_lender_that_must_shrink_keeps_an_abandoned_jobs_copies` has the same cluster and order.
It demands that the job wakes whole, that `farside resize` names the cure, and that it succeeds once the job has gone.

## Tests that had kept children local

`forked_descendants_change_their_mappings…` has the default options back, and runs with local children too. Four other tests still need local children.
Their cases ran by default in `tests/bugs/small-step-has-a-jobs-limits`, and all fail. The gate's crowd is not among them: its processes join the gate by hand and never answer it, so each run would leave 200 waiting.
The cases of bare exits that had come to demand status 78 demand their child's output again, in `tests/bugs/bare-call-forbids-a-fork`. Both folders have [since](#small-steps) become ordinary tests.

`a_sync_beside_a_forked_child_fails_in_an_outage` failed in three runs of ten. Its program wrote its byte during the outage, which needs a fetch, and both of that page's lenders could be paused. It now writes before the outage.

## The simulator's eased stories, and seeds that had lost their bugs

With the fixes for seeds 23636, 43123 and 42261 undone, those seeds passed, and so did the other stories of capacity. Seed 400298 no longer reached its event.
Any change of the protocol moves a seed, so the events are now scripted. The seeds stay, in `seeds_that_once_failed_pass`.

| Test | Change |
|---|---|
| The story of a suspended job | Put back: dead lenders are no longer restarted for it. Of seeds 0 to 13,499 only 3725 failed, by closing a session twice, which is mended. `a_job_that_is_told_of_no_members…` scripts what seed 1306 once showed, and is expected to fail |
| Seed 919691, which left a slab on one host | It must pass. The code at fault went with the patches |
| The sizing story's old fill, with a plain drain | Put back as an expected failure, also in the soak |
| Seed 720377 of the slow lender | An expected failure |
| Seeds 22331, 23636, 42261, 47100 and 83669 | A scripted test beside each fix. That for 84841 was there already |
| Seeds 400298, 400468 and 400586 | A story that kills all but the slow lender and one other |
| Seed 222 | Its test asserts that some seed restarts a large lender early |

## A second reading of the changes from 1a2f8d8f to ee812847

| Change | Verdict |
|---|---|
| The story of broken repairs, the stranger's room, `writes_complete_to_slabs…` | Put back. The simulator is stricter, as only complete copies count |
| The other tests of stalled repairs, and the checker's `writes-during-a-repair` | As strict about data. The demand that writes go on went with its promise |
| Tests, plants and seed 400477 of patches | Rightly gone with their code. The six adapted plants still plant a bug, and their check skips only expected failures |
| Tests of the stand-ins for sorts and text, of igraph's recipe and of LLVM's private method | Rightly gone with their code. Comparisons with the stock build stay |
| Five cases of `qsort` moved to the soak | An easing of `make test`, and a cost of the fix. Their loads and comparisons are the same, but no passing run of them is recorded |
| `sums_that_may_be_reordered…`, `tables.c`, `tangles.c`, `hops.rs` | As strict, or stricter |
| `-fopenmp-simd` on one seed in eight | Right, but among the ten short seeds it falls on 104, which holds a wrong answer. If that program has the pragma, it is no longer tuned |
| A generated partition takes only a view in blocks | Right: the program had a race |
| `--expect-slow-lenders` | Still an easing, as every campaign passes it. An expected failure runs eight programs without it |
| `tuned_packages.rs`, `tests/numpy/check` | As strict for what is still built |
| `a_lender_that_must_shrink…` | As strict. The old test demanded the loss of a heap |
| `a_rerun_takes_the_memory…`, `forked_descendants…`, the story of a suspended job | Put back |
| Five deleted reproducers | Put back. Four pass now, and are tests that are at least as strict. The debugger's is an expected failure |
| `an_exit_by_code_in_a_low_mapping…` | A small easing: its reproducer also checked the job's status |
| `endings.py` | As strict: its step now always reads the lost data |
| `outage.c` | As strict. Its write could need two paused lenders, which rightly ends a job. The sync in the outage still has a dirty line to save, and no assertion or limit changed |
| Local children's cases, bare exits, the mixed link, the plain drain, seed 720377 | Back as expected failures. The gate's crowd is not, nor the bare exits `exit-i386`, `generated` and `other-exits` without PIE |
| `tight_clusters_of_any_seed…` | Proves little: any failure satisfies it, and each thread stops after three |
| Scripted tests beside `seeds_that_once_failed_pass` | Stricter. Seeds 720493 and 720755 left the list of open bugs, and no test plays them |
| The checker's `few-partners` and `appends-in-flight` | Balancing and the Rust client meet the faults again. The count of partners, and the proof that appends are in flight, still leave them out |
| `nor_does_a_pipeline_go_on…` | An expected failure, as its fix was undone |
| Other unit tests, and the proxy | Only follow changed interfaces |

After that reading, the long campaign lost `--expect-slow-lenders`; `-fopenmp-simd` moved to one seed in sixteen, which spares 104; the exit's test checks its status again; and both seeds are played.

## The hot lender's load

It made other lenders look full, which the placer no longer follows. Each job now begins its hot object while it knows of only two lenders. A run without balancing fails unless the busiest serves 28%:
with 10 jobs on 40 lenders it served 29.1%, against 12.3% before.

## Small steps

Three of the tests that kept children local run under the default options again. The two of `gate.rs` still do not: their `intruder.c` plays a runtime's own part towards the gatekeeper, which a process that has one cannot.
`what_would_cut_the_job_off…` demanded that limits on memory be refused; a new test demands that they work. `a_step_that_must_have_one_thread_is_told_what_to_do` now concerns a step with far memory, in `steps.rs`.

## A parent that dies at its fork

`no_pipeline_goes_on_without_a_child_whose_parent_died_at_the_fork` failed one run of four on busy cores. Its child had been served before its parent's death, and so met the open bug
`pipeline-goes-on-without-a-killed-steps-child`. A tracer now holds the child until the parent is dead. The assertions are the same. No second reader has seen this.

## Waiting for a second host, and bridges

| Change | Verdict |
|---|---|
| The outside case `writes-stand-still-behind-copies-to-a-bad-lender` demanded writes on hosts `a b b` with `a` bad, which takes two copies on one host. `writes_wait_for_a_second_host…` stands for it | The same fault, which lasts throughout. Writes must wait and not fail, go on once a host joins, and pass a drain without one copy being sent to the bad lender. It counts copies where the old one measured a rate |
| `a_crash_is_repaired_while_the_job_is_suspended…` lost its `should_panic`, and has an agent | It plays 100 seeds and goes on through a restart of all. The story without an agent is still an expected failure |

`a_job_that_tracks_its_writes_by_soft_dirty_bits…` demanded status 78. It now demands the stock build's output, that no page was missed. It awaits a second reader, and a kernel with those bits.

## An agent that is replaced

Tests in `leases.rs`, `without_an_agent.rs`, `suspension.rs` and `endings.rs` killed a job's agent in order to have a job without one. They now pass the hidden `--only-one-agent`, so the fault is the same as before.
Nothing else in them has changed. The expected failure `stop-needs-the-agent` now also stops the gatekeeper, and its old case is an ordinary test.
`one_host_is_given_nothing…` killed a host while its job was starting, which is now refused with 75. It first waits for the job to run.
`confined.rs` demanded an exact standard error, and on crowded cores got a true notice of thrashing. It now ignores that one line.
A second reader found that three deleted reproducers had checked more than their tests: a first try and a child after the lenders' replacement, no wait for a silent lender, and the history of a refused `exec`. `shared_reservations.rs`, `freeing.rs` and `retries.rs` now check those. No second reader has seen this.

## A guardian serves forked children

No second reader has seen these yet.

| Change | Why |
|---|---|
| Tests in `forks.rs`, `addresses.rs`, `endings.rs`, `syncs.rs` and `workers.rs` demanded a refusal or a dead child. They demand the child's right output | That is what a stock run gives |
| Four tests of children that were "too large to leave" are gone, and two lost their premise | Nothing is left to a child, and no pipe is closed early |
| The tests of slow exits had a busy child make the exit wait. The child now stops the guardian | An exit waits 5 s for that, and no longer for a child |
| `no_child_is_left_waiting_when_the_job_cannot_keep_its_files` takes the guardian's descriptors. Its old case must now succeed | The job keeps no files for its children |
| `parking.rs` read a snapshot through the cache. It reads the same words from the lenders | The cache reads no snapshots |

## Drains on tight clusters

| Change | Verdict |
|---|---|
| The expected failure `a_plain_drain_ends_on_shared_hosts…` became `an_accepted_drain_ends_on_shared_hosts…` | The old story began drains without the check of `farside drain`, in clusters too full to keep room for repair without the lender. Its twin `run_tight` demands on the same seeds that no drain takes that room. The new one has the same 200 layouts, frees just enough for the command to accept, and lets the jobs take back all that they can during the drain, which must end with room for every repair. No code changed for it |
| `tight_clusters_of_any_seed…`, which any failure satisfied, is gone | The long run plays the story of full shared hosts, which must pass. It does not play the tight ones, where seeds 234 and 515 fail at a refusal, and are an expected failure |

## Mappings with areas of their own

No second reader has seen these.

| Change | Why |
|---|---|
| `refused_calls` maps at a free address of `malloc`'s, and not at one that it has unmapped | It demanded a refusal that was a bug |
| `a_job_leaves_the_allocator_of_glibc_alone` calls `__libc_mallinfo`, with the same limit | `mallinfo2` now counts the far heap too |
| `a_reservation_takes_memory_only_where_it_is_open` trims the heap before it demands that the object has gone | Its addresses now stay for a while. It also demands that no line is committed before that |

## Slow lenders, and lenders that are apart

| Change | Verdict |
|---|---|
| `--expect-slow-lenders` is gone | Stricter: every campaign fails on that notice again |
| `lenders_that_cannot_call_each_other…` failed once, at a load average of 180 | Its proxy read the machine's whole table of sockets for each call, so calls timed out. By its log a slab was never repaired; `farside status`, whose calls took the same proxy, must have missed that slab, and the test killed its last copy. The proxy now looks only at the lenders' descriptors, and the test believes only a status in which all living lenders answer. Stricter: it also replaces the agent first |

`no_room_for_old_bytes` in `forks.rs` demanded status 78. It now demands the children's right bytes, and a twin whose child has synced demands the 78. No second reader has seen this.

## Forked workers

No second reader has checked these yet.

| Change | Why |
|---|---|
| `workers_that_cannot_be_served` makes its workers by `_Fork` | After `fork`, its bare `mremap` now works. What it demands is unchanged |
| `the_sync_of_a_child_that_runs_locally_fails` lost two of its cases, and gained a local step's program | They demanded an error that was a bug. `children_that_cannot_start_a_runtime…` looks for their pages on the lenders |
| The reproducers `sync-misses-an-unseen-mapping`, `local-childs-sync-fails` and `children-lose-the-huge-page-switch` | Each now shows the part of its bug that is left |

After a second reading: the plain drain is back as an expected failure, and the accepted one no longer waits for rest first. A sync's deadline is asserted on the simulator's clock, and its count of tries cannot be empty. The soak crowds eight generated programs onto four cores.

## A second reading, from 0e2a4fd6 to be41cf73

The reader wrote none of these changes.

| Test | Verdict |
|---|---|
| `pandas-process-pool-breaks` and `workers-starve-if-the-parent-fitted-the-budget`, now `pools.rs` | **Eased.** Small C programs check the causes. Nothing runs the pandas or the DuckDB job against its limit, which the pandas job still missed once on crowded cores |
| `confined.rs` ignores the notice of thrashing | **Eased** by that one line of standard error |
| The fork in `children-lose-the-huge-page-switch`, now `a_forked_child_keeps_huge_pages_switched_off` | **Eased** from 300 rounds of a race to 60 |
| `next-step-knows-only-departed-lenders`, now `the_next_step_knows_the_lenders…` | Was eased to five tries, without a child. Now as strict |
| `scripts-ulimit-breaks-later-steps`, now `steps.rs` | Covered. The OpenMP step after `ulimit -s` was missing, and has been added |
| `silent-lender-delays-every-step-for-good`, now `a_silent_lender_is_called_once…` | Had lost the delay of later steps. It now checks that they neither wait for that lender nor call it, in place of a time |
| `history-calls-a-refused-job-killed`, now `a_job_that_never_starts…` | Had lost the refused `exec`. Now as strict |
| `job-admitted-before-etcd-has-caught-up`, now in `etcd_lists.rs` | Had lost `--replaces` after a restore. Now as strict |
| `small-step-has-a-jobs-limits`, now `steps.rs` and three tests with default options | **Eased** for the three cases of `intruder.c`, which run only with local children. The other five are covered |
| `sync-outwaits-its-timeout`, now `repairs_that_move_nothing_fail_a_sync…` | Had lost its deadline. Now as strict, on the simulator's clock |
| `healthy-lender-is-called-slow`, and `--expect-slow-lenders` | Stricter: every campaign fails on the notice. The crowded run was missing, and is now in the soak |
| Four tests of children that were too large to leave | Follow the demanded change. The ending "the job's exit has stalled" had lost its only test, and has a new one |
| `a_job_that_tracks_its_writes_by_soft_dirty_bits…`, and `soft-dirty-bits-end-the-job` | Stricter for the program's own `write`. The ending after a raw one had lost its test, and has it again |
| `a_plain_drain_ends…`, now `an_accepted_drain_ends…` | Was replaced by an easier story. The old one is back as an expected failure; the new one uses the command's own bound, and no longer waits for rest |
| `tight_clusters_of_any_seed…` is gone | No loss: any failure satisfied it. In the new expected failure, seed 234 hides seed 515 |
| Four simulator tests lost `should_panic` | Stricter. The suspended job's has a bridge now, and its old story stays as an expected failure |
| `a_step_that_must_have_one_thread…`, now in `steps.rs` | Follows the demanded change. It checks the message's reason, and no longer its advice |
| Children's output in place of a refusal or a death, in `forks.rs`, `addresses.rs`, `endings.rs`, `syncs.rs` and `workers.rs` | Follow the demanded change, and are stricter |
| `LOOKALIKE` in `anew.c`, and `a_call_is_an_instruction…` | Gone with the search that they tested |
| `no_child_is_left_waiting_when_the_job_cannot_keep_its_files` | Stricter: its case must succeed, and the guardian meets the fault |
| Slow exits stop the guardian; those that need a lock have `--stats` | As strict: the same assertions, and the exit waits 5 s |
| `parking.rs`, `huge_pages.rs` | As strict. Parking skips only pages that the child inherits |
| `daemon.c` syncs once | Stricter |
| Limits on memory must work; `mappings.rs` and the 32-bit test have default options | Stricter |
| `refused_calls` | Follows the demanded change. The refusal is still checked, at another address |
| `__libc_mallinfo`; `a_reservation_takes_memory_only_where_it_is_open` | As strict |
| `--only-one-agent` in four files | As strict: the same fault. `agent_restarts.rs` has the default |
| `stop-needs-the-agent` also stops the gatekeeper | As strict: its old case is `a_process_stops_although_the_agent_is_stopped` |
| `one_host_is_given_nothing…` waits for its job | As strict |
| `gate.rs` counts four processes | As strict, and the guardian gets the signals too |
| `tuned_packages.rs` counts voluntary switches, accepts a tracer's stop, and poses other versions | As strict |
| `no_room_for_old_bytes` | Stricter: it demands the right bytes, and a twin demands the old 78 |
| `lenders_that_cannot_call_each_other…` waits until all living lenders answer | Stricter |
| `writes_wait_for_a_second_host…`, for the outside case with a bad lender | Follows the demanded change. The same fault lasts throughout; it forbids any copy to the bad lender, where the old one measured a rate |
| The hot lender's load | Stricter: it fails if it does not aim at one pair |
| `pagemap-calls-evicted-pages-untouched` | Covered by `proc_files.c`. The raw read is a new expected failure |
| `workers_that_cannot_be_served` uses `_Fork`; `the_sync_of_a_child_that_runs_locally_fails` lost two cases | Follow the demanded change. Those syncs must now succeed, and a forked child's bare `mremap` must work |
| `a_ring_from_a_bare_instruction…` | Stricter: the heap must be far |
| `sync-misses-an-unseen-mapping` and `local-childs-sync-fails` show what is left | As strict: their old cases are in `syncs.rs` |
| The other 39 reproducers that are gone | Each case has an ordinary test. Julia and Maxima themselves run only in the soak, where installed |

After that reading, the pandas pool's reproducer is back as an expected failure, and the race of the huge-page switch has its 300 rounds again.
`overwrites.c` was then **eased**: its child allocates a byte now and then, since [its timer is gone](bugs/childs-timer-overruns-its-stack.md). The old case is an expected failure.

## Local children's syncs, and signals to small children

| Test | Change |
|---|---|
| The tests of a killed gatekeeper or guardian | They demand 75 in place of 78, as a retry helps |
| `intruder.c` | Each case also runs under the default options, started by a static program |
| `confined.rs` | A further test demands the exact standard error, in a budget that cannot thrash |
| `overwrites.c` | Still **eased**: [a second fix was undone](bugs/childs-timer-overruns-its-stack.md#a-second-attempt-which-was-undone) |
| `a_killed_step_gives_back_its_far_memory_and_its_share` | [It asserted a speed](bugs/step-outruns-its-share.md). It now waits for the same size |
| `the_sync_of_a_child_that_runs_locally_fails`, `a_librarys_sync_fails…` | Those syncs must now succeed. The first one's pages are looked for on the lenders |
| `workers_that_cannot_be_served` | Its children block every signal, as a bare `mremap` now works after `_Fork` |

## Signals, guards and debuggers in tuned programs

| Test | Change |
|---|---|
| `a_signal_that_cannot_be_queued_again…` | It demanded status 78, and now demands the stock build's output |
| `nearly-full-stack-is-too-small-once-tuned`, `late-debugger-shows-old-values` | Each shows the part that is left. Their old cases are ordinary tests; the debugger's has 4,096 stores in place of 196,608, as each is now a page fault |

## Room for three generations

`forked_workers_have_far_heaps_beside_those_that_they_inherit` has lenders of 700 MiB, in place of 512. Its three heaps and two snapshots reserve 792 to 844 MiB where there is room, and the old cluster held 768.
So it was rightly refused memory unless a child was quick: in 1 run of 8 at ee383114, and 3 of 8 once [children waited for room](bugs/children-take-a-full-job-over-its-budget.md). Its program, budget and assertions are the same.

## The checker, and a second reading up to 2daa8ee3

| Test | Change |
|---|---|
| The short checker | **Eased,** as its second reader says: after [one violation](bugs/short-checker-failed-beside-the-pool.md), it no longer runs beside the pool in `make test`. That form is an expected failure of the soak |
| The checker's `job-given-up` | Its jobs' agents are killed too. Lenders call an agent past the proxy, and now rightly keep the heap of one that answers. This has had no second reader |
| `children-lose-the-huge-page-switch` | It is mended, and is `the_next_program_keeps_huge_pages_switched_off` in the soak |
| `runtimes.rs` | Its lenders have four times the budget, and it asserts that each program pages |

That reader found the other changes since ee383114 sound, but for two that are eased: `attached.c` has fewer stores, and `workers_that_cannot_be_served` lost its bare `MREMAP_DONTUNMAP`.
A read-only mapping in a rehearsal is `its_cluster_has_room_for_a_read_only_mapping_that_was_not_measured`.
One case of a deleted reproducer has no test: Rust's `powf` in the dev profile with a dependency at level 3.

## Readiness needs two hosts

| Test | Change |
|---|---|
| `a_lender_is_ready_once_it_has_joined_and_stays_so`, `a_lender_with_a_new_secret_is_not_ready…` | Each has one more lender, as [a lone one is never ready](bugs/lone-lender-in-an-emptied-etcd-is-ready.md). Their assertions are the same |
| `lone-lender-in-an-emptied-etcd-is-ready` | It is `however_long_they_stay_away…`. Its job is cut off from etcd too, and it looks after 15 s in place of 30 |
| `silent-lenders-outlast-reserve-timeout` | It is `a_reserve_timeout_passes_while_the_lenders_or_the_jobs_agent_are_paused`, which asserts no time: the job must end before its calls have failed, and with its agent stopped |

## Adoption without `mbind`

| Test | Change |
|---|---|
| `what_a_worker_discards_is_zeros_although…` | Its worker also sets the filter itself, as its lines would [now be adopted](bugs/workers-adopt-nothing-without-mbind.md) under an inherited one. Its assertions are the same |
| `workers-adopt-nothing-without-mbind` | It is an ordinary test. `workers-adopt-nothing-beside-nfs` shows the part that is left |

## A stopped agent that has gone

The outside reproducer of [an ended step's heap](bugs/ended-step-keeps-its-heap-without-the-agent.md) stops the agent, waits for the job's end, and then sends the agent `SIGCONT`. That now fails with `ESRCH`, after the memory has been granted.

The job's end [continues its agent](bugs/killed-job-with-a-stopped-agent-keeps-its-memory.md), and must, or a killed job would keep its memory. So the signal has long gone to a zombie, which `init` was measured to reap after 1.8 s.
Since 28710e83 the agent is the gatekeeper's child, and is gone 10 ms after the job; the script polls every 50 ms. Keeping the zombie would serve only that script.

| Test | Change |
|---|---|
| That reproducer | `the_script_gets_that_room…` in `without_an_agent.rs` has its sizes and faults. It waits for the memory, not for 10 s. It also demands that the agent is still stopped at the grant, and then ends and reports |
| `cancel-misses-orphans-of-su` | It is `cancelling_reaches_an_orphan_that_has_become_another_user_as_by_su`, with a second orphan |
| `rehearsal-keeps-an-orphan-alive` | It is `an_orphan_gets_the_parent…`, which compares the parent's id in place of a time |

## A second reading, at bbda626a

By reading alone. **What it calls eased has not been put back.**

| Test | Verdict |
|---|---|
| `job-given-up` | The old one was wrong. The new one is narrower: it lacks a living agent that is cut off and returns |
| A stopped agent that has gone | The old one was wrong only in its clean-up. **Eased:** limits of 10 and 30 s became 600 |
| Two tests of readiness that gained a lender | Sound |
| The lone lender, as an ordinary test | **Eased:** it watches for 15 s, not 30, and lacks the case with a connected job |
| Silent lenders, likewise | **Eased:** a bound of 8 s became a check of the message |
| The resize beside a suspended job, likewise | **Eased:** it reserves 200 MiB, not 240, waits longer for holds, and lacks the mode `drain` |
| Resizes at once, likewise | Stricter assertions, but one trial, not three |
| Workers without `mbind`, likewise | **Eased:** it lacks the bound of 30 s and the load `plain`. Its check of the output is stricter |
| Orphans of `su`, a rehearsal's orphan, `discards.c` | Sound |

`a_lender_is_not_ready_while_data_has_one_copy` asks after 3 s, when no lender is ready yet, so it proves little. `the_agents_of_such_jobs_are_called_together` passes without its fix.

## Sums that may be unknown, and readiness

| Test | Change |
|---|---|
| The end-to-end tests' `Status` | It reads a `null` sum as the largest size, so no wait for 0 ends on one. `unseen_data.rs` reads the JSON itself |
| `a_lender_is_not_ready_while_data_has_one_copy` | Stricter. It asked after 3 s, when no lender is ready yet. It now waits until the lender has judged the data |

## The checker, put back

| Test | Change |
|---|---|
| The short checker | It runs beside the pool again, with the same limits, seeds and load. Its proxy has [a fast path](checker-design.md#the-proxys-fast-path). The soak's expected failure is gone |
| `job-given-up` | Its agents live again, are cut off, and return. The form in which they are killed stays, as `job-without-agent-given-up`. Both now also [hold what the jobs send to lenders](checker-design.md#cutting-off-an-agent), as a job that had not stopped yet could call them again. This has had no second reader |

## The simulator's job has a deputy

**These await a second reading.**

| Change | Why |
|---|---|
| In stories with caretakers, a job is told the members if lenders crash at will, it reaches none, and 450 s have passed | The model was wrong: it lacked the [deputy](bugs/job-without-agent-cannot-find-its-moved-heap.md), which a real job asks every second. Five [seeds](bugs/rare-seeds-of-the-simulator-fail.md) demanded that a job free slabs on lenders that it had no way to find. No check or limit has changed, nor has any seed that ends sooner. A job must still find successors by itself wherever lenders restart in good order |
| `forked-child-ends-a-job-that-wakes-without-etcd` is two tests in `suspension.rs` | The same lenders, heap, timeout and 12 s without etcd. The second forks after the waking. The control, in which the parent reads, is in `without_an_agent.rs` |

## Reproducers that checked nothing

`tests/bugs/check` passed when a reproducer could not run, which hid the next one. It now fails, and prints that reproducer's output.

| Test | Change |
|---|---|
| `runahead-fault-ends-job` | Its untuned control failed in 3 runs of 3. `mincore` showed none of the table local: the sync, which came after the table had been touched, had evicted it. With the sync first, the control passed, but so did the tuned job, 3 of 3: a table that fits is pinned, and no slice runs. The table now has an unused tail of 128 MiB, and the lenders room for that. The control passes and the bug shows, in 5 runs of 5. Its loop, budget and timeout are the same |

## An idle orphan, and a failed renewal

Neither change had been recorded.

| Test | Change |
|---|---|
| `an_idle_orphan_needs_no_lease…` | **Eased** in ce3b56a9, from a grace of 1 s to 3 s, when it gained broken connections. In e7b1a234 it lost its sync and its repeated rival. The first form is **back** under that name. The later one is `an_idle_orphan_without_a_lease_reconnects…`, now with 1 s too |
| `a_failed_renewal_changes_no_entry…` | **Eased** from its start (7a83c204), as any of five tries could pass; from e8b3fe42 on a try could also hang for a minute. It has **one try** now, and a hang fails it. That passed 180 runs of 180 on crowded cores, with no change to the system |

## Steps, workers and sorts get their first forms back

The first three had been eased without a record.

| Test | Had become | Now |
|---|---|---|
| `tiny_children_push_out…` | 280 MiB in 560, as 100 in 200 failed (ee18f8b6) | 100 in 200, since [that was mended](bugs/short-commands-halve-a-jobs-budget.md#common-code-was-still-charged-to-each). The other load is a test of its own |
| `a_step_starts_only_once…` | The best of three tries, and run alone (e8b3fe42) | One try, in the pool, since [a step waits longer](bugs/children-take-a-full-job-over-its-budget.md#a-step-gave-up-after-a-second) |
| `what_a_worker_discards…` | It waited for 240 MiB, not 290 (8066ed38) | 290. Nothing had to be mended: six runs of six reached 324 |
| `a_worker_adopts_its_lines…` | No bound of 30 s, and no load `plain` | `a_worker_without_threads_becomes_small_within_30_seconds…` has both. It took 2 s on crowded cores |
| `attached.c` | 4,096 stores | 196,608, for the test and the reproducer. The test took 112 s on crowded cores, so it starts late, with the others that wait for many round trips |
| `overwrites.c` | Its child allocates now and then | So it still does in the ordinary tests. The expected failure `child-that-never-allocates-stays-local` has all five first loads, and checks their words |
| The bare `MREMAP_DONTUNMAP` | Made only with every signal blocked | `children_move_a_page_by_a_bare_call` makes it after `fork`, after `_Fork`, and with every signal blocked. It must give the stock result, where it had to end the job |
| `workers_that_cannot_be_served` | | **Replaced,** with no second reader yet. That `mremap` works since 6d858516, so its workers slept for ten minutes. The three now fail at a `fork`; the status and the single message are checked as before |
| Five cases of `qsort` | Moved to the soak | **Still not in `make test`.** They keep their loads, and [all time out](bugs/qsort-of-wide-rows-crawls.md#the-five-large-tests) on crowded cores. They are the expected failure `large-qsorts-time-out`, which accepts no other failure |

## A rerun waits for a suspended job

Four tests demanded that a rerun start beside a suspended job, which is [the bug](bugs/replaced-job-publishes-before-it-hears.md).

| Test | Change |
|---|---|
| `a_suspended_script_stays_listed…` | It demands that the rerun has not started before the old job wakes. The rest is as it was |
| `a_rerun_takes_the_memory_and_the_place_of_a_silent_job…` | Likewise. A second form kills the job with its agent, so that the rerun still has to take the memory itself. Both run with one agent only |
| `a_replaced_job_ends_when_it_wakes_although_etcd…` | The old job is also put out of reach, so that its rerun starts. The rest is as it was |
| The checker's `replaced-jobs` | A frozen job is continued once its rerun says that it waits. It is an error if that has started |

## Three tests of agents, put back

| Test | It had been eased to | Now |
|---|---|---|
| `the_script_gets_that_room…` | 600 s for the memory, and for the job's end | 10 s and 30 s again |
| `the_next_step_knows_the_lenders…` | A timeout of 15 s, in d44149c1. **That was not recorded** | 5 s again |
| `the_agents_of_such_jobs_are_called_together` | Five tries, and a look at one call of two. It passed without its fix | One try, and all of three calls must be open at once |

## A child of another user, and the first process's key

None has had a second reader yet.

| Test | Change |
|---|---|
| `child_has_no_thread_or_file_of_ours`; `fork complain` in `a_forked_child_that_has_become_another_user_cannot_end_the_job` | Their child forks after `setuid`, which [now takes a right of its own](bugs/another-users-child-ends-the-job.md#the-device-is-no-longer-lent). So it keeps `CAP_SYS_PTRACE` and `CAP_DAC_OVERRIDE`. The assertions are the same. A new test demands `EPERM` without them |
| `no_child_has_the_clusters_key` | Now `no_process_of_a_job_has…`, and stricter. Its control was that the first process had the key. That must lack it too, and the control reads the key from a file |
| `another-users-child-borrows-userfaultfd` | An ordinary test, `…gets_no_userfaultfd_of_the_jobs`. It makes the same requests, also looks in its own socket, and has a control |

## Readiness, a timeout and resizes, put back

[The second reading](#a-second-reading-at-bbda626a) called these eased. Each has its first form again, and passed five runs of five on crowded cores with no change to the system.

| Test | Now |
|---|---|
| The lone lender | `however_long_they_stay_away…` watches for 30 s. `a_restarted_lender_in_an_emptied_etcd…` is the first case, with its connected job |
| Silent lenders | `a_reserve_timeout_of_one_second…` has the bound of 8 s, and so is an exception to the rule against asserting a speed. The job took 6.03 to 6.04 s at a load of 123, nearly all in timers |
| The resize beside a suspended job | Four tests, one of them with drains. Each reserves 240 MiB, stops all the job's processes, lets the rival in after 20 s, and demands 216 MiB |
| Resizes at once | Three trials |

## Fibers run untuned, and `memcmp` depends on addresses

| Test | Change |
|---|---|
| `nearly-full-stack-is-too-small-once-tuned` | It is `a_tuned_recursion_needs_no_more_of_a_fibers_stack`, with the same program and bound |
| Six ways of `exits.rs` that run on a fiber or a stack for signals | Each runs twice. With [`FARSIDE_TUNED_FIBERS=true`](tuned-frames-on-fibers.md) it is as it was. Without, it must give the stock output, and need have no buffer |
| `a_paused_episode_survives…`, the generated programs, and the last case of `tuned-job-ends-at-unusual-handlers` | They set that variable, so that their fibers still run rewritten loops |
| `comparisons_return_the_stock_builds_values` | It was wrong on a processor without AVX-512, where even the stock binary failed it in a job. glibc's `memcmp` there returns -1 for -7 if its two addresses, or-ed, lie in a page's last 32 bytes. The keys now avoid such places, so half as many differ, over the same memory and with the same number of comparisons. Switching AVX2 off was tried: glibc then gave only the sign, and the test would prove nothing |

## A background subshell

`background-subshell-leaves-its-job` is now `every_step_of_a_background_subshell…`, with the same sizes and both forms. Its second step waits for its input in place of 10 s, and it also demands that the job is still listed.

## A second reading, at af9df4fd

By reading all changes to tests since 902e5cdf, against the first forms in the history.

| Test | Verdict |
|---|---|
| The short checker and its proxy | Back. A block or a tap recalls the relays before it returns, and a tap sees the same connections |
| `job-given-up` | Back, and stricter: it checks that the agents have lived |
| `the_script_gets_that_room…`, the lone lender, silent lenders, both tests of resizes, workers without `mbind` | Back: the same loads and bounds |
| `tiny_children_push_out…`, `a_step_starts_only_once…`, `what_a_worker_discards…`, `an_idle_orphan…`, `the_next_step_knows…`, `a_failed_renewal…`, `attached.c`, the bare `MREMAP_DONTUNMAP` | Back |
| Five cases of `qsort`; `overwrites.c` | **Still eased:** the first loads are only expected failures of the soak |
| `runahead-fault-ends-job` | Sound. The old one could not show its bug, and the loop, the budget and the demand are the same |
| The simulator's deputy | Sound, as a real job has one, and the check is the same. But it is **easier** for the five seeds: they pass because the model changed, and this deputy always reaches etcd |
| `workers_that_cannot_be_served` | The old premise is gone, and the old load must now succeed. As strict about one message from three workers. **Narrower:** its cause is that of `worker_that_cannot_fork` |
| `child_has_no_thread_or_file_of_ours`; `fork complain` | **Eased,** with the product: the child keeps two capabilities, as without them it can no longer fork. So no test has a far grandchild without rights. It cannot be put back |
| Four tests of reruns | The old ones demanded the bug. **Narrower:** `…takes_the_memory_and_the_place…` runs with one agent only |
| The end-to-end tests' `Status` | **Eased** in three places: a `null` passes a demand that a sum is *at least* some size, twice in `repair.rs` and once in `suspension.rs` |
| Tests with fibers | As strict with `FARSIDE_TUNED_FIBERS=true`. The generated programs and `chains.rs` never run without it, which is the default |
| `comparisons_return_the_stock_builds_values` | The old one was wrong, and half as many keys is **lighter.** It still failed by chance: at `-Os`, 5 of 240 general runs compared copies on the stack, and got only signs. Such calls now go to the runtime's aligned copies, and 1,400 of 1,400 runs agreed |
| Reproducers that became tests: limits at an `exec`, many holes, another user's child, a fiber's depth, a waking child, a background subshell, the 17 seeds | As strict |
| Jobs that outlast their first process | No older test was changed for that |

## The control that looked for the cluster's key in the first process

`no_child_has_the_clusters_key` is now `no_process_of_a_job_has_the_clusters_key`. **A second reader's verdict: the change is sound, and the test is as strict as before.**

- The outside reproducer of [that bug](bugs/confined-child-is-given-the-secret.md) stops at its control, which demands the key in the first process. With a key that the program plants as the control, it finds that one copy, and none in its five children or in the first process, before or after `setuid`. At 902e5cdf the same search finds the key in the first process.
- The project's test keeps its four children, adds two first processes, and has a planted key for its control.
- Unlike the reproducer, it never used `setuid` or Landlock: it searches children that keep their rights. Its control lies in static data, so it no longer proves that the search reaches the runtime's own pages.

## Changes after that reading

| Test | Change |
|---|---|
| `a_job_that_its_rerun_could_not_find_ends_although_that_is_over` | **Changed after it had failed:** it hung in 43 of 50 crowded copies. Its new lenders now have new addresses, and 52 of 52 pass. Apparently the old jobs reconnected to the old addresses, so that the rerun waited for them, as it now must. A second reader, from the diff alone, found its assertions the same, and the test **narrower:** nothing covers lenders that return at their old addresses |
| Three lower bounds in `repair.rs` and `suspension.rs` | They could pass on a sum that is unknown, and now cannot. No second reader |
| Both forms of the checker's `job-given-up` | They also hold the jobs' traffic to the lenders, as a late `SIGSTOP` probably failed one run. No second reader for that |
| The outside scenario `jobs-given-up` | It deadlocks, as `--replaces` now waits for a suspended job. It has no replacement yet |

## Hosts and racks

| Test | Change |
|---|---|
| `a_lender_without_a_host_does_not_join_beside_one_whose_host_names_its_machine` | The refusal that it demanded is deleted. In both orders of their starts, the two must now count as one host, for `status` and for a job. The reproducer with an emptied etcd demands the same. No second reader |
| `doctor`'s `only_lenders_that_keep_two_hosts_after_any_loss_are_good`, and `the_largest_rack_decides_what_could_be_repaired` | Their cases moved with the code, to `cluster`'s `placement.rs`. Two hosts of two lenders were good, and now draw a warning. No second reader |

## Sorts

| Test | Change |
|---|---|
| `crawling_qsort_takes_keys_behind_pointers` | It was an expected failure, and is now `qsort_fetches_keys_behind_indices_ahead_of_its_comparisons`. It has the same load and budget, no longer forces the general version, and also bounds the misses. No second reader |

## A second reading, at cb3247b0

By reading the changes against their first forms.

| Test | Verdict |
|---|---|
| Three lower bounds in `repair.rs` and `suspension.rs` | Sound. The bounds are the same, and an unknown sum now fails them |
| Both forms of `job-given-up` | Sound. The cut now covers the jobs' own calls too, which is what the scenario claims. Its load and demands are the same |
| `a_lender_without_a_host_shares_the_host…`, and its form with an emptied etcd | As strict. Both orders remain, and beyond the reproducer's one host they demand that a job is refused |
| `doctor`'s unit test of hosts | All six clusters remain, and two hosts of two lenders are judged more strictly. **Narrower:** four of them now give one verdict, so it no longer tells a failure from a warning, nor checks which host is named |
| `the_largest_rack_decides…` | The bounds of 250 and 100 are held from both sides. **Narrower:** the weakest host's name is not checked |
| `qsort_fetches_keys_behind_indices…` | Stricter: the same load and budget, a bound on misses, and it runs in `make test`. Only the Rust case still forces the general version |

## The end of the trials

| Test | Change |
|---|---|
| `crates/governor/tests/replay.rs`, its three recordings, and the unit tests of `traffic.rs`, `congestion.rs` and the meter's drivers | Deleted with [the trials](escape-from-a-crawl.md). `escape.rs` holds what still applies: a healthy plan is never left however slow the link, a crawl ends, hopeless rivals take a small share, and the plan comes back. Nothing holds that a useless slice is switched off, as it no longer is. No second reader |
| The two unit tests of `modes.rs` | They moved to `ways.rs`, and demand the same of the new policy. No second reader |

## Slow lenders

| Test | Change |
|---|---|
| `a_lender_that_is_late_because_it_carries_more_than_the_others_does_not_lag` | It demanded the bug: that a late lender lags although it moves as much as the others. That one case is reversed, and the other three are the same. No second reader |
| The simulator's story of slow lenders | It allowed four to be named, which was the deleted limit, and now allows fewer than half. It still allows no quick one. No second reader |

## A second reading, at bdbd0c05

| Test | Verdict |
|---|---|
| `replay.rs` and its recordings | They went with the trials. **Looser** where a demand remains: hopeless rivals could cost a good plan 4%, and may now take 15% of a crawling one's time; a healthy plan must lose nothing. No recording of a real job is replayed, and nothing holds that sections which thrash together are mended |
| The two unit tests of `ways.rs` | As strict. They now judge the outcome of a crawl |
| `a_late_lender_lags_only_if…` | Sound. One case is reversed with the rule, and three are the same |
| The simulator's story of slow lenders | **Looser,** with the deleted limit: seven of 16 may be named, for four. Only its case with all lenders slow is affected in earnest. No quick one may be named, as before |
| `job-outlives-its-witnesses` | As strict as a test: the same lenders, and 15 s without etcd |
| `refusing-firewall-lets-a-replaced-job-run` | **Narrower** as a test. It demands that the rerun waits beside witnesses that refuse, but has no living job and no firewall |

## Hot means saturated

| Test | Change |
|---|---|
| The four tests of `crates/store/tests/balancing.rs` | Their lenders kept up, and [such slabs no longer spread](store-hot-means-saturated.md). They now fill slow links, with the same assertions and deadlines. No second reader |
| The store's simulator | Its lenders always say that they are saturated, so that slabs still spread. No second reader |
| `a_site_whose_gathers_follow_from_each_other…` | Went with [the search for chains](store-gathered-objects-stay.md). Its successor demands a narrow stripe for any gathered site, and the test of short batches starts from that stripe. No second reader |

## Learning from a run

| Test | Change |
|---|---|
| `a_job_runs_its_loops_in_the_ways_that_were_cheapest_in_a_recorded_run` | New, and failed in its first whole run, as it asked for more memory than its cluster holds. Its tables shrank from 96 to 40 MiB, and its bound with them. No second reader |

## Extra copies and a reservation

| Test | Change |
|---|---|
| `extra_copies_make_way_for_a_reservation` | It failed in a whole run: its lenders kept up, so its slab [no longer spread](store-hot-means-saturated.md). It now floods slow links, as the store's tests do, with the same sizes, demands and deadline. No second reader |

## A second reading, at 72056f73

By reading each change against its first form, and running what was put back. None needed a change to the system.

| Test | Verdict | Now |
|---|---|---|
| The four tests of `balancing.rs`, and `extra_copies_make_way_for_a_reservation` | Sound. Their old load is what must no longer spread, and a fifth test holds that. The sizes, demands and deadlines are the same, and every reply is checked. Only an imitated link saturates a lender in them, never its core or a real link | As they are |
| Simulated lenders that always claim saturation | The claim is rounded to nothing before it reaches any timeout, so the stories are as strict. But none had a lender that stops being saturated | A further story has a third of the answers deny it |
| `a_job_runs_its_loops_in_the_ways…` | **Eased.** At 40 MiB each table fitted in the budget of 48. The test's lenders were too small, and not its load too large | 96 MiB and its bound again, on lenders of 384 MiB |
| `caretakers_in_a_fleet_ask_only_their_circles…` | **Eased, and that was not recorded.** Its first form [failed with 9% of rounds asking all](lender-caretakers-in-a-fleet.md#wrong-guesses). It then lost no answers, and waited for the job's moves to end | A second story has both back. Once the move has been dealt with, rounds that ask all may not outnumber those that lacked an answer, nor reach a twentieth of the others. They were 8, against 57 and 1,311 |
| `a_crawl_that_no_way_can_end…` | **Eased** by a little: it allowed a slowdown of 1.18, where `replay.rs` had allowed 1.15. The bound of 4% was for a good plan, which must now lose nothing | 1.15 again. Recordings of the old trials cannot be replayed |
| The simulator's story of slow lenders | The bound of four went with its limit. But the new bound, of under half, could not fail: at most six of 16 were slow, or all | A case has ten slow lenders |
| `doctor`'s verdicts on hosts | **Narrower,** as the reading at cb3247b0 says | Two tests tell a failure from a warning, and check which lender or host is named |
| `refusing-firewall-lets-a-replaced-job-run` | **Narrower** as a test | The reproducer is back beside it, with its living job and its firewall, and must pass in `make soak` |

## Two scenarios of the outside check

They are [the project's own](../tests/checker/README.md#overlapping-faults-and-lost-agents) now.

| Outside | Here | What differs |
|---|---|---|
| `faults-overlap-suspended` | `faults-overlap-on-abc`, and four more layouts | The faults, their odds, their lengths and the layouts are the same, but for `some-ways`, which is left out. The outside form objects to any copies on one host. Here that holds only while no fault lasts; meanwhile `status` must count them as under-replicated. In exchange half the crashes take a whole host. The jobs also allocate, which may be refused while faults overlap |
| `agent-lost` | `agent-killed-and-lenders-replaced`, with `stopped` and `gone` | Each way is always played, where the outside form draws one of two. `gone` is its first form, in which no agent returns, and it is checked that none has run |

A second reader found the first as strict as the outside form. The second freed and allocated only small tables while the agent was away; it now does so with 40 MiB, before and after each lender leaves.
At 72056f73 its forms `stopped` and `gone` failed as the outside one does: `status` never again said that the data was safe. [That is mended](bugs/status-counts-unseen-data-as-safe.md#a-slab-that-has-no-witness).

**`stopped` was then changed after it failed** its own check that no agent had run. The forking job's agent had: the kernel wakes an agent when a new process calls on it, by design. That agent is now stopped again
before each lender leaves, and the check is of the other job's agent. The outside form has no such check, and a second reader found this one as strict.

## A class for a header

| Test | Change | Why it is as strict |
|---|---|---|
| `blocks_that_grow_a_little…` | Its small blocks begin at 4,130 bytes, not 4,100 | 4,100 is in [the new class](bugs/rounded-sizes-break-the-sizing-rule.md#a-class-for-a-header), so the heap would begin a fifth smaller, and grow to what it took before. From 4,130 the steps and the bound are the same, and fine classes would still fail it |
| `rounded-sizes-break-the-sizing-rule` | Removed, as it passes | `small_blocks_and_mappings…` has both its sizes' kinds, and seven more |

## The list of holders

| Test | Change |
|---|---|
| `a_failed_renewal_changes_no_entry_that_is_still_there` | A lender now has [a third key](bugs/status-counts-unseen-data-as-safe.md#a-slab-that-has-no-witness). The test counts three where it counted two, and compares all of them as before |

## Later readings

| Test | Verdict |
|---|---|
| `a_failed_renewal_changes_no_entry…`, with a third key | Sound. It still compares every key |
| The fuzzer's transposition | Sound: its first form broke the generator's own bound on trips, and nothing else changed. It is **lighter** than that bound asks, by half. So it seldom runs long enough for an idle core to send its stores |
| The three tests of sweeps that begin on page faults | Sound. The library's governed run is compared as before, and its tile is demanded of a second run. The tile that jumps may now fetch nothing, which is stricter |

## The fuzzer's transposition

Its first form had up to 120,000 trips, where the other idioms have 30,000 because each trip may cost a fault. Under a random plan seed 4 took 59,000 faults there, and overran the limit of five minutes
on cores that were twelve times oversubscribed. No answer was wrong. It now has up to 15,000 trips. The first form was never on the main branch, and no limit or seed has changed.
The shorter form overran that limit too under the same load, with 21,000 faults at 4 ms a wait. The same executable took 12 s on quieter cores, and was right.
Seed 6's run and seed 10's tuning overran it in that campaign too. All three were run once more, unchanged, at a third of the load, and agreed with their stock builds.


## Sweeps begin on page faults

- `libraries::a_loop_over_memory_that_the_untuned_caller_has_allocated_is_rewritten` looked for a tile in the statistics of a governed run, and failed once [such a nest began on page faults](page-faults-first.md). It now compares that run's answer as before, and looks for the tile in a second run without the governor.
- `a_tile_does_not_fetch_a_line_for_each_jump_until_the_next_poll` allowed a line for every other jump. It is now `a_tile_fetches_nothing_for_a_loop_that_jumps`, allows none, and runs without the governor so that the tile runs at all.
- `probes_miss_and_neither_scratch_nor_a_sweep_does` now tests the simulated pager, in which scratch leaves once for each window. The cache that it tested is gone, as is the rule of `the_growth_of_many_vectors_leaves_their_appends_to_cursors`, which went with it.

## Sums that are unknown are numbers again

None of these had failed. `unseen_data.rs` and the end-to-end tests' `Status` now learn from `are_risks_known` what they learned from a `null`, and demand the same.
The former also demands that the sums are numbers, and not 0. `the_status_has_null_for_its_sums…` is now `the_status_says_that_it_does_not_know_its_sums…`.
The unit test `the_calls_that_repeat_setuid_in_every_thread_are_found` went with the search that it tested.

## A job that outlived all its witnesses

`the_next_step_knows_the_lenders_that_have_come…` hung once on crowded cores. It replaces both lenders by ones on other hosts while the jobs are cut off from etcd. So they have no witness left, and stand still after ten seconds, as they must.
The test passed only by finishing sooner. Its new lenders now have the old ones' host names, and still other addresses; its steps, times and demands are the same. With a pause of 15 s added for one run, it passed.

## A second reading, at da7275b0

| Test | Verdict |
|---|---|
| `unseen_data.rs` and the end-to-end tests' `Status`, with numbers for unknown sums | Stricter. An unknown sum still ends no wait for 0, and must now be above 0 in the output |
| `the_calls_that_repeat_setuid…` | It went with its search. But what it guarded against is back: [glibc can abort](attack-on-the-mended-wrong-answers.md#found) in a program without the runtime |
| `the_next_step_knows_the_lenders_that_have_come…` | Sound. Its first form demanded that a job run on without etcd and without any witness, which it must not. The new lenders still have unknown addresses, and the capacity, times and demands are the same |
| `drains_that_race…`, moved into a helper; `parts.c`, with its helper's new argument | Their loads and demands are the same |

## A daemon that outlived its cluster

`process::daemonising` had not failed, but it ended its cluster while the job's daemon still ran. That job then stood still for good, as it must, and each run of the tests left five processes behind.
The test now also waits for the job's end. The agent of such a job takes an eighth of a core while it holds the job still; that is not mended.

## Two changes that were not recorded, before b145d9d3

- 11f3a8b2, a commit on reruns, replaced `mimalloc_takes_no_more…` by a test with no allocator and no bound. Debian's mimalloc is too old to show its bug. **It is weaker, and not put back.** The fix itself was seen to work from outside: 104 MiB for 1,122.
- 185412dd lowered the lead that `a_slice_that_follows_chains…` demands, from 2.5 times the largest batch to the last two batches. **It is weaker, and not put back.**

## For 0.6.0

Each verdict is by somebody who wrote neither the test nor the fix, unless it says otherwise.

| Change | Verdict |
|---|---|
| [All tests have TLS](tests-have-tls.md) | As strict. The checker had lost one series of strangers after TLS is switched on, which is put back |
| The thrashing warning's tests demand a share of the time, and no slowdown | As strict. The test of sleep had one thread, and so missed a pool's; it now has both |
| `the_next_step_knows_the_lenders…` and `a_job_that_its_rerun_could_not_find…` have their first forms again | As strict or stricter. The first also pauses for 12 s |
| In two tests of standstills, the lender that stays in reach is cut off from etcd too | Right: one that reaches etcd now keeps the job running |
| The tour `replaced-jobs` lets a rerun start beside a frozen job whose process has ended. **It had failed** | Looser, but sound. It still fails on seed 1, for another reason |
| `a_cancellation_comes_back_after_etcd_lost_everything` registers its job | It was a little weaker while the job kept its lease, and now drops that at once |
| `a_lender_that_has_missed_the_notice_of_an_exit…` waits for both repairs. **It had failed,** one run in four, as they now come in either order | It also demands at each look that the ended job is never listed. No second reader |
| Two tests of escapes run for 6 s, not 10, with the same allowance | Acceptable: a plan is now tried again after 6.4 s, and a new test bounds long runs |
| Three tests no longer demand that the first process's `exec` is refused | As strict for the new behaviour. `an_exec_without_proc_runs_locally` does not check the heap's release |
| `step-with-threads-has-a-jobs-limits` became an ordinary test | As strict |
| The fuzzer draws whether fibers are tuned | It covers the default now, and tuned fibers half as often |
| The new check of pandas in short memory allows 24 MiB, not 12. **It had failed** for one merge | Eased. That merge is listed as an open bug. No second reader |
| Four tests of exits stall the runtime in `rename`, not `statx`. **They had failed,** as their hook now found the runtime's stand-in, and stalled nothing | As strict: the assertions are the same |
| Two unit tests of witnesses count only those that vote, as the list now has spare ones | The demands are the same. No second reader |
| [The checker's proxy](bugs/checkers-proxy-jams.md) names callers in batches, and has the higher priority. **It had failed** in CI | As strict: no limit, seed, load or rule has changed |
| [The differential test's](bugs/differential-test-fails-on-crowded-cores.md) 300 s stretch with the machine's load, up to four times, and its lenders have the higher priority. **It had failed** twice | **Eased.** Answers and warnings are judged as before. The bound of four is the second reader's |
| The simulator's new story of snapshots lets the first lost writes complete before the crash, and skips the check for leftover copies. **It had failed,** with old values in 3 seeds of 300 | **Eased.** Its first form stays as an expected failure, and the race is a known issue |
| Three tests of TLS's renewals went with their code, for tests of the new records | As strict for two. The third's replacement was not read |
| The governor's simulated reports count the faults that a plan spares; a test that demanded a labouring plan be kept is replaced; `a_line_moves_by_the_run` has its stages in another order, as **it had failed** once | As strict |
| A new test of the ways of splitting a row took the place of `tuned-csv-loops-are-not-foreseen` | It was weaker, so the reproducer is put back beside it |
| `it_sleeps_through_an_injected_latency` is renamed, as a lender now spins there | **Weaker:** the assertion is the same, but no longer reaches the code that notices a crowded core |
| `join`'s counts in `bench/records/core.csv` | Fewer sends and rounds, and 7% more bytes read, for windows. It also takes in 4% more read and 14% more written, which 713d97fa had already. Their cause was not traced |
| The simulator's restart of six lenders of eight begins with one already replaced | **Weaker.** A job cannot tell the old form from a stop for good, which then hung. The old form is an open bug. No second reader |
| Those two stories had a second reader, who found both weaker | The snapshot story now exempts only the resumed lender's slabs, and its expected failure accepts only old values. The restart's first form is back, as an expected failure |
| Two tests of caretakers demanded that a lagging copy counts, and `check_that_no_copy_seems_old` went with that rule | The two are stricter. The check's replacement was narrower. Most stories of absent jobs now end with it, but not those of pauses |
| `…that_would_still_wait` reserves 162 MiB, not 136, and a test of shares has the new bound | As strict: each lender must find as much as before |
| The reproducers of cut mappings and of the last room became tests in `room.rs` | The first is stricter. The second had shrunk from 128 MiB to 120, and is put back |
| `pinning_more_than_the_budget`, and a case of `a_child_that_cannot_be_served…`, demanded status 78 | Those were the bugs. Both now demand that the job goes on |
| Six reproducers of lowered budgets became tests | Sound, but three bound only the size at which the job settles, and not its peak. They were not compared one by one |
| The new test of rewriting workers has lenders of 3.2 GB. **It had hung** on smaller ones, where a worker's allocation was refused | Those were too small by the sizing rule. Such a pool used to pass there, beyond its budget; the changelog says so. **Its budget was also raised from 640 to 720 MiB,** for no recorded reason; 640 passes |
| `a_lone_process_has…` demanded half of the budget for any lone process | Accepted: its values stay for a busy one |
| `the_doctor_fails_just_where_no_job_can_start` has its refusal below 2 GiB | As strict |
| `a_reservation_for_which_lenders_are_missing…` demands 75, not 78. **It had failed** | The 78 was the bug. A new test keeps it for a forgotten lender |
| The four large `qsort`s are back in CI, with their first loads | As strict as their first forms. The smaller crawl's replacement counted only faults, and so missed [a slowdown](bugs/qsort-of-ordered-rows-waits-for-every-few-pages.md), which has a test now |
| `repair-comes-from-few-lenders` is listed as showing sometimes | It is near its mark, and has both passed and failed |
| The forecast's tests have a larger input and new figures, and two reproducers of advice became tests | As strict or stricter |
| The child of the new `a_forecasts_link_carries_what_a_forked_child_reads` begins slowly. **It had failed** once, by passing its budget | Its demand on the link is the same. **It no longer meets that [open bug](bugs/reading-child-passes-the-budget.md),** whose reproducer has its first form. No second reader |
| `only_what_must_move_does` runs alone, and last. **It had failed** once, [on overloaded cores](bugs/late-handler-dirties-a-passed-line.md) | Its counts are the same, but it no longer meets a crowd. No second reader |
| That child's first form is back, and the rewriting workers have 640 MiB again | Stricter |
| The expected failure of the resumed lender gives the job two idle seconds, and plays 600 seeds, not 150. Its bound is 2.7% of them, not 5.3% | Accepted: reads are still checked throughout. It would not notice an undoing of the last fix, but the new test of one channel would |
| `a_cancellation_passes_over_a_namesake…` takes its backup without the mark of an outage | Stricter: that mark made every command wait |
| The reproducers of a slow drain, of a `prlimit` after a spawn and of a lower hard limit became tests | As strict, or stricter |
| Two tests demanded status 75 after a guardian's death. They now kill or stop its agent first | As strict for what is still promised. The old case must now succeed. No test shows that stale notes give 75; 309 random kills gave 75 or a right answer |
| `a_guardian_that_is_killed_while_it_serves_no_child…` waited for the successor, and `orphan-dies-with-its-guardian` no longer showed anything | Both were weaker, and were made strict again |
| `rereading-pool-exceeds-its-budget` reads different parts, as its old case passes; two unit tests of rereading are rescaled | Fair. The old case is in no test, though a new one has a pool share what it rereads |
| The new `a_backup_from_before_a_rolling_restart…` | It can pass without checking anything on a slow machine |
| Two tests of reruns wait for the dead job's gatekeeper before they start new lenders. **One [had hung](bugs/late-gatekeeper-introduces-a-dead-job.md),** once | The demands are the same |
| A second reader saw those two, and the guardian's two that were made strict again | The first two are as strict, but no test shows the stray account now. The idle guardian's no longer forks after the successor has come. The reproducer shows only the lost agent, and not a kill before the notes, which ended 8 jobs in 25 random kills |
| A test of threads and mapped files under a hard limit went with [its fix](bugs/hard-limit-leaves-threads-and-files-an-eighth.md), which had caused two worse bugs | That bug's expected failure stays |
