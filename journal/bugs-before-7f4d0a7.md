# Bugs that checks found up to 7f4d0a7

One line each: what, how it was found, and the subject of the commit that mended it. [Later ones](bugs.md) have a page each.
Lines marked **Open** were so then; those that are not about speed are now in [the list of open bugs](../tests/bugs/README.md), or mended.

- After a raw `MADV_DONTNEED` old data came back, and after a raw `mprotect` or a `pkey_mprotect` of a reservation every store was lost. Found by a test from outside. "Bring a job its system calls on far memory by one gate, however they are made"
- `mprotect` returned 0 and was not enforced on large ranges, and look-ahead read into guard pages in globals and small blocks. Found by a test from outside. [The cure](system-calls-that-change-mappings.md): "Enforce protections on far memory, and give every call that changes a mapping its meaning"
- Protected pages were written back as zeros if a stray read had touched the empty frame that they were copied to. Found by `protection_while_others_read`. "Clear a frame that a stray read has filled before copying protected pages to it"
- `MADV_DONTNEED` lifted a page's protection, and io_uring's `MADVISE` and `process_madvise` dropped only what was local. Found by reading, and mended likewise.
- A direct read was lost if the kernel pinned its pages between a clean line's move and its protection. Found by the cache's `direct_reads_into_far_memory_survive_eviction` (8 runs in 200). "Believe a clean line only when it leaves: a device may have pinned it before it was protected"
- A wrongly planned tile wrote back and remapped a line for every row, for minutes. Found by the checker, with a random plan. "Stop retiring a line that comes straight back, and time a tile's stay without its retirements"
- Mapping a spare line again made the cleaner unmap another, so a working set that just fitted was remapped for ever (55,000 faults in join). Found in a profile of join. "Clean ahead only in return for memory that was taken"
- A few idle lines kept an arena's largest slabs on the lenders for ever. Found by `lenders_get_freed_memory_back_while_the_job_runs`. "Enforce the program's protections, trim arenas each second, and keep thread-locals off the dynamic linker"
- An arena's reserve for growth made the lenders refuse an allocation that fitted. Found by the torture suite. "Enforce the program's protections, trim arenas each second, and keep thread-locals off the dynamic linker"
- A forked child that was ended closed its standard error before it said why. Found by reading the torture suite's output. "Let a forked child's last words reach its standard error"
- Under a program's own jemalloc, the runtime's `mmap` called back into it and deadlocked, and forked children crashed. Found by the torture suite, linked with jemalloc. "Work under a program's own malloc, and keep open streams local for fork"
- `make build` failed on a fresh Debian, whose `protoc` comes without protobuf's own definitions. Found in a bootstrapped root. "Install protobuf's own definitions, without which a fresh Debian cannot build"
- What a playground's command had started outlived a `SIGKILL` of the playground. Found in review; its test now starts such a process. "Clear up all that a killed playground's command started; add the guide to limits"
- On a link of limited bandwidth, a write could be acknowledged before its bytes had crossed. Found by the lender's `the_bandwidth_limit_holds_both_ways`. "Hold a reply until its request has crossed a limited link"
- A narrow object filled its two lenders and stranded the third's memory: 10 slabs granted of a possible 13. Found by the store's `a_full_cluster_refuses_and_accepts_again_with_zeros`. "Add the wire protocol, the lender and the two-copy store"
- On crowded cores a blocking read took 40 ms, as each yield gave away a time slice. Found by the checker. "Stop yielding on a shared core, at both ends"
- A relinked program lost its `-mcmodel`, so one with a huge static array could not be tuned. Found by the build tests. "Honour -mcmodel when relinking, build the profiled program faster, and fuzz flags in far memory"
- Two thrashing tiles each took the other's waits for work, and never gave up. Found by the differential fuzzer. "Let a tile that thrashes notice it: count only the thread's own work, and back off longer after more waste"
- A profiled program with an indirect function (`target_clones`) crashed in the loader, as its resolver called the profiler before it was bound. Found by the build tests. "Leave the resolvers of indirect functions out of the profile"
- Two threads' relaxed atomic stores to one word could reach a slab's copies in different orders, after which reads of it alternated. Found in review, and reproduced by `both_copies_agree_after_threads_scatter_atomically_to_the_same_words`. "Send atomic scatters to a slab one at a time, so that its copies agree"
- Cursors that were once refused a loan faulted for the rest of their loop, however long. Found in review of a pagerank run that never finished; that run was not reproduced. "Let a section that was refused its buffers ask again in the middle of a loop"
- Residents and buffers together could exceed the budget, so that resident lines were evicted and faulted in whole. Found in the same review. "Count buffers against the residents' room, and end a stay that no longer fits beside them"
- A gather's round could move its cursor while a straddling store still waited to enter its lines. Found in review; never seen to happen. "Commit a straddling store before a round moves its gather's cursor"
- Under a random plan, with threads that last one round, a job reached 52.5 MiB resident at `--local-memory 48MiB`; no fault is needed. Found by the checker: `check long`, seed 1014, `rust.random`. "Charge the cursors' table and the scatter's lists to the budget"
- A gather whose scout predicted nothing paid a round trip for every access and never gave up. Found by the checker: `check long`, `read_tile` in `rust.random`. "Bound each thread's loans, try buffers again after a pause, and let a blind gather give up"
- A held line that was evicted all the same came back whole at every fault, unseen by its tile. Found by the sections' model test, which ran for over four minutes. "Fault a line in by pages once it has been evicted against a hint"
- Wrongly planned tiles over 64 cursors thrashed for over two minutes. Found by the checker: `check long`, seeds 1006, 2002 and 3002, `partition` in `c.random` and `rust.random`. [The cure](sections-wrong-tiles.md): "Make a tile pay for its lines with the pages that it uses"
- Under a random plan, replacing a list of 32,768 small objects took minutes on crowded cores. Found by the checker: `check long`, seed 1053, `build_list` in `rust.random`. That run was not reproduced, but under random plan 2 the same operations showed a likely cause: a scout read on through an arena's uncommitted addresses, at a fault for each page. The mend took 343,933 faults down to 608. "Keep a scout within what an arena has committed"
- The pass called the runtime's functions by declarations that LLVM's linker had dropped as unused, so no nest could be rewritten. Found by the first tuning of the core jobs. "Reach the runtime only through fast paths, and hint the sweeps of untuned loops"
- A tile on an arena that the same nest gathered from mapped a whole line for each stray load. Found by running `mutual_friends`. "Let loads join a busier gather of their object, and share the lines of its scans"
- A new-handler ran while the loop that had called `operator new` still held buffered stores. Found by reading which calls the pass trusts. "Empty a loop's buffers before a refused allocation returns"
- The tests' proxies ran out of descriptors under an ordinary user's limit of 1,024, and a live job was then taken for dead. Found by `make test` in a bootstrapped root. "Give the tests' proxies enough descriptors, and never take an error for a death"
  Checked by someone who did not write it: as strict as before. No workload, timing, seed or assertion changed, and an error can no longer satisfy a wait for a death. Jobs that start after a proxy inherit the raised limit, so these tests say nothing of a job under 1,024 descriptors.
- The test that freed memory is not written gave up its lines' residency just before the free, so a late fault handler could rightly clean one while it was alive. Found by `make test` on a loaded machine; with both delays injected it failed 3 runs of 3, and the mended test none. "Keep the lines resident until the free, in the test that freed memory is not written"
- Under `--without hints`, each miss on a would-be resident loaded the whole object again. Found by the differential fuzzer, as runs that passed its time limit. "Admit no resident that the cache will not keep"
- Two would-be residents were loaded over and over, for minutes. Found by the differential fuzzer on a busy machine. "Stop fetching a resident that keeps being displaced"
- No test showed that a lender closes on clients that never read. `clients_that_stop_in_mid_frame…`, made harsher by its author after it hung, was checked by someone else: it is strict (100 clients, 200 MiB, a neighbour served throughout), but its clients stop sending, not reading, and `a_client_that_never_reads…` shows only that one is bounded and harmless. The lender passes the new test unchanged; a deaf client is closed once buffers pass 128 MiB, and until then only parked. Found in review. "Test that a lender sheds clients that never read"
- `join` thrashed in about half of its runs: its gathers used lines in place that their own faults kept mapping again. Found by the benchmark, and traced in review. "Gather from the lenders, not from lines that happen to be mapped"
- A slow loop lost its residents to another bid, as it had not renewed them for 100 ms. Found with the same runs. "Never take a resident from a loop that is only slow"
- Forty jobs that each wrote 2 MiB at once to one healthy lender on a 50 Mbit/s link ended with `Unreachable`: each connection was given up before its write was through. Found by filling the tables of `bench/fleet/hot`. "Never give up on a lender that is slow but moving"
- More large writes at once than a lender's buffers hold displaced each other for ever. Found by reading, and reproduced by `writes_that_would_not_fit_a_lenders_buffers…`. The same commit.
- A lender that fell silent during a reservation looked full of what it had just been asked for, so the allocation was refused instead of waiting for it. Found by `with_no_room_for_repair…` on crowded cores; the cause is inferred from the code. The test is unchanged. The same commit.
- Streams fetched past the ends of short chunks, and the inlined copies of a loop threw away each other's look-ahead. Found by `bench/fleet/mixed`. "Stop a stream's look-ahead where another thread's chunk begins", and "Let the inlined copies of a loop share a frame, and with it their look-ahead"
- **Open.** Among forty jobs of 16 threads in 128 MiB, the joins drop 3.6% of what they prefetch and the worst 5.1%, against a mark of 2% for each job. The other jobs meet it. See [the fleet](fleet-on-one-machine.md#with-the-governor), and for a network of 4 ms, [short chunks](sections-short-chunks.md).
- While a hot slab gained copies, each fence failed the reads under way, until jobs on healthy lenders of 25 Mbit/s ended with `Unreachable`. Found by `bench/fleet/hot`. "Let reads that are under way survive a fence, and probe slow links less often"
- A hot lender that was nearly full was never relieved. Found by `bench/fleet/hot` at its full load. "Cut prefetch turns to the size of demand reads, tell delays by class, and let a full lender's hot slabs leave"
- Tuned `join` thrashed in its probe, at 1 GiB in 82 MiB and with 16 threads in 128 MiB; `bench/fleet/mixed` and the runs on [separate machines](checker-separate-machines.md) found it. One cause was faults that turned drains away. Another showed in 3 runs of 12, which took 85 s for 4: three threads had borrowed all that buffers may have, the budget then shrank, and the fourth thread's scout could not get 1,280 bytes for its records, so each probe waited for its own round trip. None of 16 runs did so afterwards. "Keep a reserve of buffers for threads that came late"
- The checker's "kill another lender if the first held only third copies" was read by someone who did not write it: it only adds kills, and still fails unless a repair is seen.
- A local etcd counted as started once any etcd answered on its port, so two clusters that start together could share one. Found by reading, after `synced_data_survives_a_kill…` lost its etcd in the second in which four other tests ended; that this was the cause is inferred, not reproduced. The test is unchanged. "Give each local etcd a loopback address of its own"
- The torture test's lenders had room for 345 MiB, and `libc_strings` holds 312 to 318 MiB before its arenas' reserves, so an allocation was rightly refused in 1 run of 16. The lenders are larger now; the cases, the cap and the assertions are the same. Found by `make test`. "Give the torture cases lenders that hold them"
- After one end-to-end test failed with `RUST_BACKTRACE=1`, others of its file could be reported as over the cap: a child's peak size starts at its parent's, which the backtrace had grown. It could not hide a failure. "Print no backtrace in a test whose children's sizes are measured"
- `polars_join`'s join phase, at 1 GiB and 8% local, once took 75 s instead of about 6 s. Found while running it. Its scouts do foresee the inserts (2,214 misses in 12 s); the time was waiting for short windows, on cores where a round trip took ten times its due. With indexed gathers, at real-time priority, it takes 4.0 s. The two causes were not separated.
- About one generated program in a thousand passed the fuzzer's time limit under a random plan. In seed 106030 a tile fetched 111 GB, and behind that a scout faulted for minutes, past its loop's end. "Make a tile pay for its lines with the pages that it uses", and "Stop a scout that keeps faulting"
- Under TLS, a thread with less than about 48 KiB of free stack could overflow it when it opened a connection. Found by running [the handshake](transport-tls.md) on ever smaller stacks. "Give the TLS handshake a stack of its own"
- A signal handler that called rewritten code ran the sliver cache's slow paths. That overran a small signal stack, and with a timer of 30 µs four runs of six ended in a segmentation fault, presumably by re-entering the runtime's allocator. Found in review; see `handlers.c`. "Keep signal handlers out of the runtime"
- A profiling run deadlocked when a handler's probe allocated while its thread was inside `malloc`. Found when tuning `slivers.c` hung. The same commit.
- A second signal, just as a set of slivers was unlocked, could leave a postponed one blocked for ever. Found by reading. The same commit.
- **Open.** Handlers use far memory by faults, and each fault on a shared line recalls it. A loop of slivers whose handler touches the same array every 30 µs slows to under 1,100 rows a second, on a busy machine. Found with the same program. It does advance: 10,000 rows took 14 s, against 6 s untuned, and gave the right sum. Listed in the [limits](../docs/reference/limits.md).
- Threads that reached one dynamic OpenMP loop through different inlined copies got chunks of different lengths, and libomp aborted. Found in review; see `orphaned_loop.c`. "Lengthen chunks only where a team has one copy of the loop"
- Long names made the report wider than the window. Found by `report.rs`, in Chromium. "Test the report in a browser, and make it say what stands out; test the refusal of another version"
- `farside report` made an empty page of any JSON object. Found by feeding each command wrong input. "Say what TLS defends; refuse other JSON as statistics, and a count of zero in plain words"
- `a_prefetch_that_a_drain_has_overtaken_is_dropped` once missed its planted bug. Found by `make soak`. It now has five times the rounds, and waits for the late reply in half of them. "Make sure that the overtaken prefetch has arrived before its line is read"
- A stretch that guessed a null base took a vacant cursor for its own, and wrote to a read-only table. Found by the tuned `rollup`, before it was merged. "Never take a vacant cursor for one at a null address"
- Threads that slept through a phase kept their buffers, 40 of 84 MiB, so the next phase's sections got none and thrashed. Found by `order_totals`. "Take back the buffers of threads that sleep through the next phase".
- Rows that rose in steps of kilobytes were planned as a stream, which fetched 122 GB for a column of 0.2 GB. Found by `radix_join` and `filter_sort`. "Index the records of a search, and gather rows that rise but lie far apart".
- Tuned at `--mb 25`, `join` took its batches' buffers for a far site. Found by running it at forty times that size. "Take a batch's buffers for temporaries, however few batches the profiled input has".
- The copy that a call gets of a gathered range was also given to a cursor's fill, whose stores would have been lost. Found by the snapshot `fill.ll`; sixteen generated programs did not notice. "Copy out only the ranges of a gather, not those of a fill".
- Gathering sparse sweeps took a rarely read field out of `rollup`'s selection, and its filter from 0.40 s to 0.71 s. Found by timing the core jobs. "Keep a field behind a filter in the filter's selection"
- A scout that had strayed made a system call at each trip of an inner loop, for a million trips a window. Found by the differential fuzzer, as seed 14 passing its time limit. "Serve random accesses that can be neither buffered nor resident from slivers that all threads share"
- A record's stores through slivers could pass an access to a stack slot that aliased it, on a far stack. Found in review, before it landed. The same commit.
- An arena that a loop with slivers filled stayed resident when it no longer fitted, and thrashed by whole lines. Found by running `components`. "End the stay of an arena that outgrows the budget under a loop with slivers"
- `url_counts`, and the group-by of `polars_join` after its pushes, did not end at 1 GiB with 8% local. Found while measuring [slivers](cache-slivers.md). [No scout foresaw](generality-thrashers.md) a rehash along a list, or the rows of a very large group. "Let scouts run ahead along long linked lists", "Let an inner loop's scout relieve the outer one along a hub"
- **Open.** At 1 GiB in 82 MiB those two end, but take 14x and 12x, and `url_counts` still fetches 9 GB by faults; on a busy machine it had not ended after 60 s. At 4 GiB they take 2.6x and 2.5x. See [the results](generality-thrashers.md).
- Accesses that were sent to one copy on the stack kept their alias metadata, so the optimiser was free to reorder them there. Found in review; no wrong answer was seen. "Drop the alias promises of accesses that go through slivers"
- `word_groups` thrashed at 256 MB in 48 MiB, and did not end in 30 s at 1 GiB. Found by running [the new programs](generality-fourteen-more.md). It now ends in both, in 5 s and 24 s. Several mends came together, and we did not find out which it needed; one was "Read a string's words and its last bytes from one stream"
- **Open.** At 4 GiB `word_groups` took 47 s, 69 s, and once over 90 s, against 23 to 28 s all-local. The first was on an earlier build. We suspect a busy host, but have not shown it.
- Two residents with different limits displaced each other thousands of times a second. Found in a trace of `grown_rank`, minutes after the limits came to differ. "Let residents that keep faulting make room for each other"
- A gather of atomic loads ran in place, by faults, on lines that an earlier phase had left shared. Found by timing `batch_join`. "Recall the shared lines of a gather that needs them to be current"
- Under a random plan, appends to 512 cursors over 16 MiB thrashed for over two minutes, once in 1,803 faults. Found by the checker's [run on 2bb1ea9](checker-last-run.md), and reproduced with random plan 5. There were three causes. The records of requests in flight grew to 35 of 48 MiB; lines that did not all fit [came back whole for ever](cache-fallback.md); and pages were evicted for slivers that could not be had. That plan hung in 4 runs of 12 before, and in none of 12 after. "Bound the requests in flight on a lane, whose records ate the budget", "Serve by pages a line that keeps coming back whole", and "Evict nothing for slivers that the budget cannot give"
- The fuzzer's generator left the parentheses off an index, so some programs had a data race, and seeds 1448 and 1466 failed `make soak`. Found in [the run on 2bb1ea9](checker-last-run.md). Every seventh program now runs under ThreadSanitizer first. "Put the generator's indices in parentheses, so that no thread strays into another's records"
- With the plant `recall-drops-a-dirty-sliver`, one test did not end, and `tests/plants/check` waited half an hour for it. Found in [the run on 2bb1ea9](checker-last-run.md). "End a planted run at its first complaint, and fail a lock that is never released"
- `pagerank` thrashed at 4% local (4 GiB in 164 MiB): its resident shares lost lines to held ones, and faulted them in again. Found by the series on [local share](../docs/reference/performance.md). It did so in 3 runs of 5 before, and in none of 5 after. "Let an old hold yield to a resident, and follow a key through branches"
- A lender that committed its memory held its process's address space locked throughout, for up to 2.6 s on a virtual machine. Lenders in the same process, as in the store's tests, fell silent for so long, and an allocation with a timeout of 1 s was refused. Found by `a_failure_names_the_lenders…` in `make test`, and reproduced in 1 run of 8, during a stall of 1.3 s. In eight runs since, no `mmap` waited over 0.19 s. The test is unchanged. "Commit a lender's memory a unit at a time"
- The table of slivers was sized by the whole cap, and not by what the process had left of it. Beside large globals it took all that buffers may borrow, or was refused. Found by `a_gathered_atomic_load_sees_every_store_that_has_ended`. "Size the table of slivers by what the process has left"
- A loop that began while all that was allocated fitted locally ran its original code to its end. If it filled a table that outgrew the budget, it thrashed. Found by `lists.cpp`. "Let a loop that fills a table change versions when memory runs short"
- A trail asked its survey twice whether a landmark had a successor. If another thread freed that successor's span in between, the job would have aborted. Found by reading; never seen. "Ask a survey only once what follows a landmark"
- Sections that took one object from each other at every iteration were never stopped if each turn took over 3 ms, as a wasted window does with distant lenders. Found by the differential fuzzer, as seed 20014 passing its time limit in a build that counted coverage. With 500 µs of latency its phase had not ended after 22 s, and now takes under one. "Count a quarrel that wastes window after window, however long those take"
- No generated program reached a forecast, a probe of several tables, or a copy or a string in slivers. Found by counting the lines of the pass and the sections that 40 programs ran. "Generate forecasts, probes of several tables and strings under a lock, which the fuzzer never reached"
- An indexed gather that had read a shared line kept its copy over an acquire, although stores to slivers move no version, and so gave stale values. Found in review, minutes after gathers began to read such lines; `shared_lines.rs` now shows it. "Clear an indexed gather that has read a shared line at each acquire"
- Under a random plan, random accesses could pass for a stream's long runs for ever, at a round trip each: a line counted as read once the loop had entered it. Found by running the checker's client under many random plans. Of plans 25, 54 and 118, each had a round that passed 30 s; now none takes 10, and the core jobs are no slower. "Put a stream's runs on trial, so that random accesses cannot pass for long ones"
- A skewed join gained little from a hot slab's copies, as each round asked one of them for everything, and the slab never stopped moving. Found by `bench/fleet/skewed`. "Ask for a window's hot slab in pieces, which can go to different copies", and "Leave a slab where it is once it has all its copies"
- Jobs with endless demand reads left a job that only prefetched a ninth of its share. Found by `bench/fleet/flood` at full size. "Count a job's prefetches as demand while others' demand has no gap"
- Rewritten code bound the runtime's functions at their first call. In a signal handler the loader then overran the small stack. Found by `a_handler_that_calls_rewritten_code…` on a processor whose signal frames leave no slack: 30 runs of 30 failed, and none with `LD_BIND_NOW`. The test is unchanged. "Bind the runtime's functions at the start"
- Every change to an existing test since 2bb1ea9 was read by someone who did not write it: the models, the generator and its coverage, the plants and their runner, the soak, and the unit and end-to-end tests. One had narrowed: the model of a sliver had three stays in place of any number, and has any number again. The quiet updates of the sections' model are made up for by its richer rounds, and its four plants are still caught. The flood's load that missed its mark is kept as it was, as `quick-lines`. Nothing showed a stale atomic load from a gather, so `atomics.rs` and a plant were added. "Test that a gathered atomic load is never stale, and model any number of a sliver's stays again"
- If the only other host was silent for 400 ms, both copies of a slab went to one host, and stayed there. Found by `copies_go_to_different_hosts` on a busy machine, and reproduced by `a_moments_silence…`. Reservations and repairs now wait three seconds for such a host, which is then a job's stall. The first test is unchanged. "Wait a moment for the only other host before putting two copies on one"
- A scout that ran on from list to list was lost at every skipped vertex, early exit or separate block, at a round trip for each access. Found by `sparse_pull` and `communities`. "Scout from the outer loop where lists have gaps"
- A table that was rounded up to a power of two fitted in the profile, and thrashed at full size. Found by `pair_list`; mended in the same commit.
- Cursors and the copies of growing vectors took lines from each other for ever. Found by `top_items`. "Serve pushes onto many growing vectors by cursors"
- **Open.** In the general tier `arg_sort` and `hooking` take over 14x, `dijkstra` over 8x, and `volcano` 6-9x; GAP's `bc`, `sssp` and `tc` take over 11x. See [where the time goes](general-tier.md#where-the-time-goes).
- **Open.** The join of `top_items` fetches 9.3 GB through its streams on 1778434, where it fetched 3.9 GB earlier. Its vectors now lie in lines of their own thread, and streams put runs on trial; neither has been ruled out. Found by timing the corpus again.
- Standard C++ hash tables that themselves lie in a large array thrashed by faults: the library's own code touched each table when it might have to grow. Found by `neighbour_sets`, which takes 3.7x with the stand-ins for that code.
- **Open.** With a hot lender, the real join of `bench/fleet/skewed` took 1.22x as long as the better of its runs without skew, against a mark of 1.1x. Those two differed by a fifth. On 144767f it took 1.14-1.20x, and `bench/fleet/hot` 1.14-1.24x, with a like drift. See [the fleet](fleet-on-one-machine.md).
- The held-out `csv_join` thrashed in its join. Found by [running them all](generality-table.md); it takes 2-4x in the general tier.
- General code faulted in `memchr`, and took a miss for each node of a tree or of a small hash table. Found by [ten new programs](general-tier.md#ten-programs-by-a-stranger); see `speculation/libraries.cpp`.
- **Open.** Two programs are slower than on e79b322, side by side on one machine, in their planned versions: `tickets` sorts in 22 s, not 11-14, and `bfs` takes 14 s, not 9. The first
  waits for the lines of its merge, and is slower still without the governor. Neither has been bisected.
- **Open.** A bounded search on a large grid takes over 22x, and thousands of growing hash tables under locks about 13x; and the governor may keep a loop's general version although its plan is three times as quick once warm. Found likewise.
- The sliver model's return to any number of stays was read by someone who did not write it: it only adds states.
- With `--without credits`, forty jobs that wrote their tables at once over links of 100 Mbit/s ended with `Unreachable`, although no lender had failed: a fence waited for writes on the full link, and so silenced its session. Found by `bench/fleet/flood`; see [the chain](store-slow-is-not-dead.md).
- 256 threads on 24 lenders ran out of descriptors, and the job ended as if its lenders were unreachable. Found by a test from outside; see [the pool](store-pool-of-sockets.md).
- `bench/fleet/hot` had been made about three times easier, by faster links and a longer run. Its old settings are back as `slow-links`, which has since met the marks. See [the verdict](fleet-on-one-machine.md#is-the-benchmark-as-strict-as-it-was).
- **Open.** In a run of one minute, on full links, a hot lender costs 1.13x against a mark of 1.1x. On 8 cores the range of `fast-links` took 1.12x. See [the fleet](fleet-on-one-machine.md#runs-of-a-minute-on-a-steady-baseline).
- **Open.** In the flood through the cache, depth 1 is 2-7% slower than no prefetching. At full size on quiet cores all three loads meet all marks; on a busy machine two had missed the one on throughput. See [the fleet](fleet-on-one-machine.md#all-three-loads-at-full-size).
- One crash in a full cluster ended the job: no lender's tenth of slack held a whole slab. Found by a test from outside. "Set room aside for every slab's repair, and part copies that share a host"
- One crash on slow links ended jobs with "no room", although there was room: pulls timed out, and a moment without a target ended writes that had waited long. Found and mended likewise.
- Copies that a repair had put on one host stayed there, and `status` and `doctor` said that all was well. Found and mended likewise.
- An allocation of over 4 GiB was refused if its large slabs did not fit, although smaller ones would have. Found by reading, and mended likewise.
- A tuned job could thrash for minutes in silence, as only scattered faults were watched; its faults and shared misses had no source line; and a killed job left an empty `--stats` file. Found in review, with `hooking` and `arg_sort`. "Charge far memory's costs to source lines, notice thrashing of any kind, and keep the statistics of a killed job"
- `explain` said "Left alone: 0" of a program whose rewritten loops had accesses that nothing fetched ahead for, and counted a copy twice, so that a loop had 116.7% of the accesses. Found in review. The same commit.
- `cargo farside build --release` compiled line tables and then let cargo's default strip them. Found when the sampler named no line in a Rust job. The same commit.
- **Open.** `explain` lists nothing for `hooking`, whose look-ahead computes every address but is wrong about the one at line 32. Only a run shows those misses. See [the sampler](runtime-sampler.md).
- A job that freed every other 16-byte block of 4 GiB reached 53.5 MiB at `--local-memory 48MiB`, by the heap's bitmaps; one that touched a page of every line had 10 MiB of page tables on top of 41. Found by a test from outside. See [the footprint](cache-footprint.md).
- Without huge pages, each evicted line left an empty page table behind. Socket buffers were neither bounded nor measured. The process was measured through its main thread, which may have exited. Found while mending the last.
- The least budget was 32 MiB in an error and 48 in the documents, and a budget larger than the machine was accepted in silence.
- Scouts, and the runtime's own estimates, set the program's floating-point flags, and trapped if it had enabled traps. Found by a test from outside. "Keep floating-point effects from the program, send overdue atomic stores, and lower coroutines before tuning"
- A relaxed atomic store stayed in a scatter's log for as long as its loop ran without filling that. Found by the same test; the same commit.
- `farside tune` aborted on C++20 coroutines, which nothing had split. Found by the same test; the same commit.
- A scout's read of an untouched page of shared memory allocated that page. Found by testing [each effect of speculation](effects-of-speculation.md); the same commit.
- `farside tune` hung if a signal handler's jump or an asynchronous cancellation left a thread inside the profiler, with a lock held. Found by the differential fuzzer, in the sixth program after it learnt those exits. "Postpone signals while a thread is in the profiler"
- `MSG_ZEROCOPY`, `vmsplice` and `io_uring`'s `SEND_ZC` sent other heap data, as frames that the kernel still referred to were recycled. Found by a test from outside. "Give forked children a true snapshot, and respect the kernel's references to far pages"
- A robust mutex never reported its dead owner, and one with priority inheritance aborted the job. Found and mended likewise.
- A forked child saw states of the heap that never existed. Found and mended likewise.
- `FUTEX_WAKE_OP` failed with `EFAULT`, a dead thread's id was not cleared, and the child of a raw `fork` had no heap. Found by [going through such calls](system-calls-that-keep-references.md), and mended likewise.
- Syncs in a row starved the faults of a line that could not move; and a buffer or `realloc` would have waited for ever for such a line. Found and mended likewise.
- A bare `set_robust_list` lost dead owners, the child of a bare `clone3` crashed, and `O_DIRECT` on a network file system went unseen by `openat2`, by `io_uring` and by inheritance. Found by reading. Each is now [refused](system-calls-by-bare-instructions.md).
- A descriptor with `O_DIRECT` on a network file system went unseen if it arrived over a socket. `recvmsg` and `recvmmsg` now end the job with status 78.
- **Open.** Another process can set `O_DIRECT` on a network file that it shares with the job, unseen. Where `kcmp` is forbidden, a bare call by a child in the job's memory is not seen either. See [what is left](system-calls-that-keep-references.md#what-is-left).
- `siglongjmp` out of a handler lost a loop's buffered stores, and `farside_sync` then returned 0. So did every other way out of a handler. Found by a test from outside; see [exits](exits-from-rewritten-code.md).
- A deferred cancellation acted inside the runtime's own `connect`, `read` or `getrandom`, and left the program's mutex held. Found and mended likewise.
- The runtime took 14 KB of the program's stack: a small thread crashed, and a fiber overwrote its neighbour. Found and mended likewise.
- A handler that a shared library set by its own `syscall` instruction had no stand-in. Found by reading; see [bare instructions](system-calls-by-bare-instructions.md).
- A program could read old values after a fault's handler had thrown or jumped; a new-handler's `longjmp` left signals waiting for ever; a postponed real-time signal could be lost; a handler could interrupt glibc's allocator. Found by reading; see [exits](exits-from-rewritten-code.md#faults).
- **Open.** A handler that is set through glibc's own function, but round ours, is found only each second and at exit. See [exits](exits-from-rewritten-code.md#what-is-left).
- A program with an older runtime hung in `malloc` under a newer `farside run`. They now compare versions first.
- A lender that was out of descriptors left new connections unanswered. It now closes idle ones, and logs it. Lenders that joined while the program held every descriptor were never used. They are now tried again, and the job says so.
- Look-ahead crashed on a hole that `munmap` had made in a global array; a thread read zeros while another mapped a file over far memory; the sampler could bring in pages beyond a stack. Found by reading, and the first two then by tests. "Keep look-ahead out of unmapped holes, readers from zeros under a new file, and the sampler off absent pages"
- Look-ahead did not hear of a hole that the program's own `munmap` instruction made in globals or a stack. The gate now stops it (`bare_holes`). It stops [a shared library's](bugs/library-munmap-crashes-look-ahead.md) too.
- **Open.** A program that handles `SIGSEGV` makes its random stores by page faults, unless the governor finds the general tier quicker. That is right, but costs about 100 µs a store. See [exits](exits-from-rewritten-code.md#faults).
- **Open.** `lists.cpp` in 48 MiB sits at a cliff: with about a line less for data it falls back to page faults, and `trails.rs` (at most 187,500 waits) then fails. On a machine at a load of 100 it waited 3,400-13,000 times on e79b322 (6 runs), 3,400-41,000 times on b973115 (5 runs), and 4,100-288,000 times once [the footprint](cache-footprint.md) was counted too (12 runs, 3 over the limit). The rest of the process had grown from 8 MiB to 10-12. [Part of that is gone](cache-footprint.md#the-rest-of-the-process): twelve runs then waited 3,300-50,000 times, but about 1 MiB of growth remains.
- During a long repair on a slow link, pulls starved the writes of healthy slabs, and jobs ended as if those lenders did not answer. Found by the same test of slow links. "Keep pulls from starving the writes and prefetches of healthy slabs"
- A raw `close_range`, `close` or `dup2` took away the runtime's descriptors, the userfaultfd among them, and far memory then read as zeros. Found by [an attack on the process](attack-on-the-process.md). "Keep a job's descriptors and rights from the program's raw calls, and its helpers from the program's wait"
- A program's own seccomp filter, or a limit of no open files, hung the job or made healthy lenders look dead. Found and mended likewise.
- A job that was a subreaper adopted its own agent and gatekeeper, and a loop of `wait` never ended. Found and mended likewise.
- After `setuid`, every child of a `fork` ended with status 78. Found and mended likewise.
- A handler that the child of a `vfork` set became the parent's. Found and mended likewise.
- `MADV_DONTNEED` on a protected page crashed the runtime if a held robust mutex kept the line split; and ceding a line gave up silently at the first obstacle. Found by the same attack. "Zero protected pages of a line that must stay split, and explain what limits and mappings deny the runtime"
- A limit on the address space made every later `mmap` fail, and running out of mappings aborted the runtime, both unexplained. Found and mended likewise.
- **Open.** A thread whose call is at the gate cannot be stopped by `SIGSTOP` or a debugger, and a program's seccomp filter is tried only with typical arguments. See [what is left](attack-on-the-process.md#what-is-left).
- `farside tune --plan` followed a stale plan, or another program's, in silence. Found by a user. It is now [refused, with what changed](driver-large-programs-and-libraries.md#kept-plans).
- **Open.** A kept plan that is followed after edits elsewhere still shows the old line numbers in `explain` and in the labels of sites.

- A fork that raced with `mprotect` lost a line, and its child ended with status 78. Found by repeating `barrier_with_forks`. "Keep forks out while a change of protection has dirty pages unmapped"
- A drain into a page that another thread had just protected killed the job, as it ran with `SIGSEGV` blocked. Found likewise. "Let a write barrier's handler run when a drain meets a protected page"
- A lender that answered probes but moved no data was never replaced, and hung or ended its jobs. Found by [an attack on the cluster](attack-on-the-cluster.md).
- A repair said "no room" although a draining lender was empty; and `farside drain` began drains that could not end. Found and mended likewise.
- One lender's loss made allocations fail: by other jobs' standbys, by the rule on hosts, by free memory stranded on too few lenders, and in the first seconds of a silence. Found and mended likewise.
- The loss of a small lender let a job take the room for a large one's repair. Found and mended likewise.
- A job's own extra copies of hot slabs made its allocations fail. Found and mended likewise.
- `farside status` and `doctor` left out data that had lost both copies. Found and mended likewise.
- Each restart of a lender cost every running job a socket for good. Found and mended likewise.
- In a full cluster the allocator's bitmaps stayed local, and broke the budget. Found and mended likewise.
- Four lenders could be full at 88% of what three hold twice, so the outside test of the budget (4 GiB of small blocks on four lenders of 3 GiB) was often refused. Found [likewise](attack-on-the-cluster.md#what-is-left). Only [fixed pairs](store-room-for-repair.md#few-lenders) needed that room; one object now gets 98%.
- A core dump showed zeros for far memory that was on the lenders, and old values for stores that a tuned loop had buffered. Found by a new user. See [core dumps](core-dumps.md).
- **Open.** A gdb that declines our script warns, but then shows old values if it attaches inside a loop that buffers stores, and zeros in an unprepared core that was piped to a program. See [why](core-dumps.md#a-live-job-inside-a-tuned-loop).
- Under `nohup`, a test of the playground hung: its children inherited an ignored `SIGHUP`, which the playground rightly honours. The tests now start every process with default signal actions.
- A job could hang in `exit` while another thread forked: `exit` removed our fork handlers between the two halves of a fork, and a lock stayed held. Found by `exit_among_busy_threads` on a loaded machine. The handlers now belong to no library.
- `MADV_DONTNEED` on part of a line fetched those pages, zeroed them and wrote them back; and serving one page woke every thread that waited in its line, so their pages were fetched twice. Found by [tracing DuckDB and polars](cache-engines-by-faults.md).
- A twin that guessed a test of the processor's features ran a kernel that the processor lacked, and the job died of `SIGILL`. Found by a review of the general tier. See [twins](effects-of-speculation.md#twins).
- A tuned library with a few KiB of thread-locals could not be opened by `dlopen`: the general tier's own variable forced them all into the static block. Found likewise. A library now asks the runtime for that variable, at the cost of a call in each function that has a general version.
- numpy's `test_read_write_bool_array` failed in one of two runs of `tests/numpy/check`, as its forked workers ended with status 78. [Children now keep their snapshot](bugs/pandas-process-pool-breaks.md).
- **Open.** Stock DuckDB and polars take 4.4-5.5x at 8 GiB, against an aim of 3x; and DuckDB thrashes at 3 GiB in 246 MiB. See [what is left](cache-engines-by-faults.md#what-is-left).
- `farside drain` did not check for room if the lender held nothing and was only a standby, and then waited in vain. `a_drain_that_would_leave_no_room_for_repair_is_refused` failed in about one run of six, when placement made it so. Promised room now counts.
- A twin took any library's `logf` for the maths library's, and called it: a program that counted its lines of log counted 262,311 for 131,072. Found by reading, and reproduced by `namesake.c`. The types must now fit too.
- `farside tune` hung if a signal came while the program was in `fork`, which holds the allocator's locks: the handler's probe allocated. Found by `turmoil.cpp`, in its second run. Signals now wait during a profiling run's forks.
- An arena reserved half as much again as it held, and could not give part of that back, so allocations that fitted were refused. Found by `files` and `libc_strings` in `make test`. It now reserves ahead at most a sixteenth of the lenders' room. The tests are unchanged.
- The differential fuzzer failed any program whose tuning took ten seconds, as it took the lines of progress for warnings. Found on a busy machine. It now lets lines pass that begin `farside tune: [`; only those do.
- **Open.** One long recursion, such as a depth-first search that is called once, gets no general version, as only loops are governed. It runs by page faults, and `explain` says so.
- gdb's `gcore` wrote 10 GB for a job of 48 MiB, mostly the heap's empty table. Found when `make test` filled a disk. That table is now left out of cores.
- After a kill, writes to all but eight lost slabs waited for a pull to end: 2.6 s in a heap of 80 GB. Found by `bench/real-size/run`. "Let writes go on to every lost slab at once, and queue the pulls at their targets"
- On crowded lenders the governor's trials won by chance, and jobs moved four times the bytes. Found by `bench/fleet/mixed`. "Leave a thrifty nest on its plan while single waits outlast a trial"
- A scan over tens of thousands of objects spent its time on bids for pins. Found by `bench/real-size/run --block-kib 4096`. "Bound the time that bids take when hundreds of objects are pinned"
- **Open.** Heaps of 600 GB in blocks of 4 MiB or 16 KiB did not end in 335 s, where one object took 208. Random probes over tens of thousands of objects are very slow. And the one object stalled for 324 ms on busy cores. See [the real size](scale-the-real-size.md).
- A library that CMake installed could not be tuned, as `llvm-strip` had dropped its bundle. Found by building DuckDB with pip. The section now has a name that it keeps.
- Tuning SQLite took over seven minutes, in LLVM's work on one twin; and a tuned DuckDB was ten times slower than an untuned one. See [engines](plan-engines.md).
- An access through the shared cache to a page that a fault had mapped took a microsecond, in locks and signal masks, unless the whole line was mapped. Found by profiling DuckDB.
- **Open.** A twin still takes such a page for one that has not arrived. Found by reading.
- **Open.** DuckDB that is built with jemalloc and tuned thrashes at 8 GiB in 655 MiB, and so is slower than the stock wheel. See [engines](plan-engines.md#where-the-time-goes).
- On slow or crowded links the governor never left a wrong plan whose loop waited milliseconds for each access. Such a loop moved less than the slack for a loop's start, and so passed for thrifty for ever. Found as a hang by the checker (`check long --seed 9`, cluster 9016). At 5 ms of latency that loop had not ended in 60 s, and now takes 5. "Let the slack for a loop's start run out"

## From the last measurements, on 49eadfa

- With 16 threads, trials at a loop's cold start cost `join` 10-30%; and a loop of tiny writes was excused as waiting for its link. See [the governor](governor.md#a-cold-start-is-no-evidence).
- **Open.** Growing buffers can expel a pinned object for good: `join` at 4% local takes 5x, where e79b322 took 1.7x. See [the laws](governor.md#the-laws-measured).
- **Open.** Tuned, SQLite takes up to 51% longer than untuned, and `union_find` at 32% local nearly four times as long.
- **Open.** `locked_lists`, `shortest_paths` and `linear_join` take 1.5 to 2.6 times as long as on e79b322, and `star_join` now and then takes 6-12x in place of 2x. See [the table](generality-table.md#on-49eadfa).
- **Open.** Four of ten new programs take over 10x.
- **Open.** With 16 threads `join` is probably 20-40% slower than on e79b322, and varies more. See [sixteen threads](scale-sixteen-threads.md#once-more-on-52bc084).
