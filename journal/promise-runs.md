# The checks of the promises, up to 1a2f8d8f

The first 65 promises are what the brief and the documents said at commit 7f4d0a7. They were listed by someone who wrote none of the code. Their numbers, wording and limits
are frozen: rewording a document takes none off the list. Only the verdicts change. A bare file name is in `docs/`, and **WEAKER** marks a limit that leaves less than the brief asks for.

| Run | What | Commit | Seed | Size |
|---|---|---|---|---|
| A | A C++ client under faults, with every answer compared to its stock build's. That checker is not part of this project. | 186a037 | 4101 | 37 clusters, 139 faults, 11,105 answers |
| B | The same. | 6347cd6 | 5207 | 37 clusters, 138 faults, 6,396 answers |
| C | [The checker's](../tests/checker/README.md) further checks, with C, Rust and Python clients: `tests/checker/check further --seed 52` | 6347cd6 | 52 | 24 clusters, 120 faults, 31,893 operations |
| D | Only those scenarios of A and B that had broken 22, 34 and 37, and one more on room, after 87befde had changed how room is made. | 5537ad5 | 4101, 5207, 6301-6303 | 18 clusters, 47 faults |
| E | As A, with the new placement, and after the fixes for bad lenders. | 807e126 | 7309 | 37 clusters, 130 faults, 11,085 answers |
| F | The same. | f9d4024 | 7511 | 37 clusters, 139 faults, 13,762 answers |
| G | As C. | 807e126 | 73 | 24 clusters, 130 faults, 35,758 operations |
| H | Eight scenarios of A on room, drains, reservations and 16 threads. | 807e126 | 7401-7405 | 40 clusters, 98 faults, 5,364 answers |
| I | New scenarios for A's checker, written against the cluster's fixes: up to 120 lenders, old lists of members, lost large packets, resizes. | 807e126, f9d4024, 4cb1bb9 | various | About 100 clusters |
| J | As A, twice, after the last fixes. Only 50 was broken. | 471bcc0 | 9137, 9241 | 74 clusters, 269 faults, 14,336 answers |
| K | As C, after the last fixes, without the scenario for 13. Nothing was broken. | 471bcc0 | 91 | 23 clusters, 129 faults, 30,616 operations |
| L | As A. Only 50 was broken. | 42b093a | 11213 | 37 clusters, 135 faults, 6,179 answers |
| M | As K. No answer was wrong. One cluster failed by [a mistake of the checker's](real-software.md#the-checkers-own-mistake). | 04d1ff7 | 113 | 23 clusters, 127 faults, 27,291 operations |
| N | As A. Nothing was broken. | a95ba7f | 12329 | 37 clusters, 129 faults, 7,807 answers |
| O | Single runs by hand, and [software that nobody here wrote](real-software.md), on a busy machine and mostly without faults. | 42b093a to a95ba7f | | |
| P | As A three times, as K, the checker's tours, and a tester's own rig with a network namespace for each node. Nothing was broken by the first three. | 7513b4a | 13577-13579, 13911, 13912 | Over 130 clusters, about 1,300 faults, 159,000 answers |
| Q | Testers who read the code and tried its weakest places, with single programs and faults. Their finds are in [the journal](bugs.md). | 7513b4a to 07c6569 | | |
| R | As A twice, and as K, after all but two small fixes. Nothing was broken. | 07c6569 | 14731, 15902, 58213 | 97 clusters, 399 faults, 55,245 answers |
| S | As A twice, as K, the short checker, and a tester's own loads. The checkers broke nothing. | 7b92213 | 16411, 16412, 61417, 61418 | 178 clusters, 1,455 faults |
| T | As Q, for the core, users' programs and the operator's tools, and then against each fix. | 7b92213 to 39e8d65 | | |
| U | The long checker, on a machine with four times more work than cores. No answer was wrong. Three clusters, of seeds 1 and 9, broke 49. | 7b92213 | 1, 2, 3, 9 | Over 4,000 faults |
| V | As K, the tours, the short checker under TLS, and as A before and after the last fixes. Nothing was broken. | 39e8d65, a44d82b | 17321, 17322, 71329-71331 | 115 clusters, 576 faults |
| W | As A twice, as K, and a tester's own loads. The checkers broke nothing. In one of those loads a job had no room for repair 60 s after a replacement; the cause is not proven. | eae9f39 | 18101, 18102, 81203 | 142 clusters, 1,003 faults |
| X | As Q, for the core, users' programs and the operator's tools, and then against each fix. | eae9f39 to 7acb6c6 | | |
| Y | As K, and as A before and after the last fixes. Nothing was broken. | 0cad88d, 7acb6c6 | 19317, 20411, 91417 | 98 clusters, 402 faults |
| Z | The long checker, twice. On a machine with four times more work than cores, three clusters broke 49; with less, none did. No answer was wrong. | eae9f39, 7acb6c6 | 1, 9 | 4,480 faults |
| AA | As A, before, between and after the last fixes. No answer was wrong. `copies-part-again` failed each time, as it demands the two copies on one host that 12 now forbids. The other 36 scenarios broke nothing. | 5c9b1e9, 72d8bff, eb14cb4 | 23117, 23419, 23911 | 111 clusters, 413 faults, 25,496 answers |
| AB | New scenarios for A's checker, also with a client from the stock compiler: suspended jobs in rolling restarts, packed writes, rounds of random reads, short extents, large sorts, a stop without room, and one of two hosts away. Nothing was broken. | adb730c, 5c9b1e9, 72d8bff, eb14cb4 | 23001, 23002, 23201, 23202, 23501, 23502, 23701 | 43 clusters, 213 faults, 7,626 answers |
| AC | As C. Nothing was broken. | 5c9b1e9 | 23301 | 24 clusters, 132 faults, 37,837 operations |
| AD | The checker's tours, Python's included. Then `restarts-while-suspended`, `restarts-while-cut-off`, `compressible-cells`, `job-given-up` and `host-lost`. Nothing was broken. | 72d8bff | 23302, 23304 | 6 clusters, 204 faults, 28,352 operations |
| AE | The short checker, before and after the last fixes. Nothing was broken. | 72d8bff, eb14cb4 | 23303, 23801 | 26 clusters, 152 faults, 48,284 operations |
| AF | 97 outside reproducers of bugs that were mended by e301a37: 94 passed. One fails on hosts `a b b` when `a` is lost, as it too needs two copies on one host. One needs swap and one 16 cores, and did not run. | adb730c, 5c9b1e9 | | |
| AG | As A. No answer was wrong. Three clusters broke 49, and `copies-part-again` failed as in AA. | df1f1ec | 31107 | 37 clusters, 138 faults, 3,245 answers |
| AH | The short checker, the further checks, the five long tours, and only the first ten clusters of the long checker. No answer was wrong. Two short clusters and `agents-paused` broke 49. The last further cluster, under TLS, was stopped unjudged. | df1f1ec | 31201-31204 | 51 clusters, 419 faults |
| AI | The five shorter tours. No answer was wrong. `zero-pages` broke 49, in the usual load after its last fault. | df1f1ec | 31301-31305 | 5 clusters, 48 faults, 17,028 operations |
| AJ | As AF: 91 of 97 passed. Three are as in AF. Three ran into their time limits on crowded cores, and passed when run once more with less beside them. | df1f1ec | | |
| AK | After all but one fix: the short checker, `python-job`, `general-tier` and the five shorter tours. Nothing was broken. | 87c8509 | 31801, 31811-31817 | 20 clusters, 192 faults, 44,641 operations |
| AL | Nine scenarios of A, with the three that had broken 49 in AG. Nothing was broken. | 87c8509 | 31907 | 9 clusters, 38 faults, 1,092 answers |
| AM | After the last fix, on 32 shared cores: the short checker and `general-tier`. Nothing was broken. | 40d2150 | 31951, 31952 | 14 clusters, 109 faults, 23,222 operations |
| AN | As A. Only `copies-part-again` failed, as in AA. | e25f57c | 41107 | 37 clusters, 132 faults, 7,622 answers |
| AO | [New scenarios](checker-second-failures.md) for A's checker: second failures during a repair, a slow lender, growth logs, and crashes in a container. No answer was wrong. One cluster broke 49. | e25f57c | 41201-41203, 41211-41215, 41401 | 39 clusters, 256 faults, 9,281 answers |
| AP | The short checker, the further checks and all tours, with the random plans of seed 41001. No answer was wrong. Two further clusters broke 49. | e25f57c | 41301-41303 | 48 clusters, 425 faults, 102,757 operations |
| AQ | Clients as steps of shell scripts and as forked workers: 18 scenarios of A and AO (two without a script), the short checker, `python-job` and `forked-workers`. Nothing was broken. | 844da4b | 41501, 41511, 41601-41603 | 33 clusters, 218 faults, 24,727 answers |
| AR | After two fixes for 49: 23 scenarios of A, those of AO, three of AQ, the short checker, the further checks and Python. Nothing was broken. | 6f478fe | 41707, 41711, 41721, 41731-41733, 41741-41744 | 86 clusters, 525 faults, 60,983 answers |
| AS | After the last fixes: second failures, suspended jobs and drains, and `general-tier`. Nothing was broken. | 6c3cb6e | 41801, 41802, 41811, 41812 | 8 clusters, 78 faults |
| AT | As A. Only `copies-part-again` failed, as in AA. | 355c0cd | 51107 | 37 clusters, 136 faults, 5,342 answers |
| AU | The short checker, the further checks, all tours, and 20 clusters of the long checker, which was then stopped. No answer was wrong. `few-partners` broke 14. | 355c0cd | 51301-51304 | 68 clusters, 641 faults |
| AV | [New scenarios](checker-silent-lenders.md) for A's checker: silent lenders, refreshed copies, released patches. Nothing was broken. | 355c0cd | 51201-51203 | 18 clusters, 48 faults, 1,128 answers |
| AW | Seeds that had broken 49, once each on crowded cores: all of AG, AP's two clusters, and one of the long checker's. None broke it. Only `copies-part-again` failed. | 355c0cd | 31107, 41302006, 41302018, 9018 | 40 clusters, 190 faults |
| AX | As AF, twice: 90 and then 91 of 97 passed. See below. | 355c0cd, 178488d | | |
| AY | After the last changes for speed: as A, and as AV. No answer was wrong. `copies-part-again` failed, and so did one new scenario, which had killed both copies by mistake. | 178488d | 52107, 52201, 52202 | 49 clusters, 172 faults, 9,592 answers |
| AZ | The short checker, the further checks, all tours, and 294 faults of the long checker's 1,000. Nothing was broken. | 178488d | 52301-52304 | 71 clusters, 721 faults, 185,060 operations |
| BA | After a fix to `qsort`: as A, the short checker, and two new scenarios, with the mistaken one corrected. Only `copies-part-again` failed. | 8072341 | 53107, 53301, 52201-52204 | 58 clusters, 235 faults, 29,245 answers |
| BB | As A, with all its scenarios. Three had findings, [below](#run-bb). | about 3e481348 | 52711 | 57 clusters, 285 faults, 12,652 answers |

AA to AE did not break 1 to 5, 10 to 12, 14 to 50, 52, 53, 56, 61 or 62, as far as their scenarios reach; the open bugs in the verdicts stand. They did not check 13, speed, the tools of 51 to 65, or alerts.
Other testers broke 3 in the [new sorts](sorts.md), and 28 by [a partition's wider window](bugs/partition-exceeds-budget-when-lenders-go.md). Both were mended by eb14cb4; these runs had missed them.

AG to AM saw no wrong answer and no loss. Of the promises that AA to AE reach, they broke only 49, and **that remains open**: AK to AM had other seeds and less crowded cores, so they do not show it mended.
AG to AJ shared five cores, with a dozen clusters or more at once. [The journal](checker-shortcuts.md) has the details.
Not run after df1f1ec: the further checks, the long checker, three tours, 28 scenarios of A, and the reproducers. No run had tuned Python packages.

AN to AS saw no wrong answer, and no loss that the documents do not allow. Of the promises that AA to AE reach, and 13, they broke only 49, three times, all under random plans on crowded cores. **That remains open:**
two causes were dealt with, but a request in AR still took 51 s. AG's `stalled-repair-loses-target` with seed 31107 held twice, once on a core that it shared with nine busy loops; its earlier failure is still not explained.
Not run: the long checker, the reproducers and tuned Python packages; nor, after e25f57c, eight tours and eleven scenarios of A.

AT to BA saw no wrong answer, and no loss that the documents do not allow. None broke 49, which stays open as it depends on timing. Three failures are **not mended**:
`few-partners` in AU, probably by [a jam of the checker's proxy](checker-silent-lenders.md#what-failed); and in AX [a pool of workers that thrashes](bugs/far-workers-thrash-in-a-small-budget.md), and one rehearsal whose cluster was too small.
Also in AX, hosts `a b b` failed as in AF, three reproducers could not run (four the first time), and one passed its time limit the first time, on crowded cores.
Another tester broke 71 with a tuned `qsort`, which these runs had missed, and mended it in 8072341.
Not run: the whole long checker, the other seeds of U, Z, AH, AI and AO, the fleet's loads, the simulator's long run and tuned Python packages. Nothing after 8072341 was checked.

*Held* means only that the runs named did not break it. The runs of A and K in P and R broke none. *Not checked* means by these runs; other tests may cover it. The bugs that were found in other ways are in
[the journal](bugs.md). Names in a verdict are scenarios of run C, which `tests/checker/check only NAME` repeats. `make soak SOAK=checker-further` runs them all,
and fails for as long as one of them is marked **Broken** here.

## The brief

| # | Promise | Source | Limit | Verdict |
|---|---|---|---|---|
| 1 | Once a sync has returned, earlier writes are on two lenders, and survive any one crash, pause or partition. | brief; README.md; promises.md | Only in memory, while the job lives. **WEAKER:** stacks, globals and some small blocks have no copies; a sync waits only for "the slabs that were written"; a stopped job repairs nothing. | Held: A, B, C, E, F, G, J, K, L, M, N. Broken in Q by [racing stores](bugs/racy-stores-leave-two-different-copies.md), and mended. Broken for [the pool of a job without far memory](bugs/sync-skips-a-small-pool.md), and mended |
| 2 | Every read returns the latest write: never stale or torn. | brief; promises.md | Programs with data races; faulty RAM. **WEAKER:** a debugger, a core and a fault's handler may see old values. | Held: A, B, C, E, F, G, J, K, L, M, N. Broken in Q behind [foreign allocators](bugs/prebuilt-operator-new-runs-behind-buffers.md), and mended but for rare settings, which are [open](../tests/bugs/README.md) |
| 3 | Prefetches, hints and field selection change only speed. Tuned, untuned, random plans and `--without` give the same answers. | brief; promises.md | No bound on the cost of a wrong plan. **WEAKER:** tuned frames are larger, so a deep recursion may crash. | Held: A, B, C, E, F, G, J, K, L, M, N. **Broken** in Q in many ways. Most are mended; a few are [open](../tests/bugs/README.md). Broken in T by [the first](bugs/override-is-lost-for-an-indirect-library.md) and [the second link](bugs/init-array-entry-is-dropped.md), and mended |
| 4 | With both copies out of reach, a read waits or fails clearly. It never guesses. | brief; promises.md | The failure ends the whole job. | Held: A, B, C, E, F, G, J, K, L, M, N |
| 5 | A full cluster refuses an allocation; it never overcommits. | brief; promises.md | **WEAKER:** after a loss, a job is granted the room for the next repair; jemalloc goes on in local memory. | Held: A, B, C, E, F, G, J, K, L, M, N. Broken in Q by [jobs that race after a loss](bugs/racing-jobs-overcommit-after-a-loss.md), and mended. Broken in X by [a replacement](bugs/replacement-is-counted-beside-the-dead-lender.md), and mended |
| 6 | Prefetch floods: with 40 nodes x 16 threads x 64 prefetches, more prefetching does not slow the system. | brief | **WEAKER:** "speed is measured, never promised". The journal's joins drop 3.6% of their prefetches, against its own mark of 2%. | Not checked: speed |
| 7 | Eviction storms: the end of a 10 GB section does not stall the next phase for seconds. | brief | **WEAKER:** as for 6. | Not checked: speed |
| 8 | Hot lenders: a skewed key does not send 30% of fetches to one lender. | brief | **WEAKER:** as for 6. The journal measures 1.13-1.22x against its own mark of 1.1x. | Extra copies appeared, and were right: A, B. Speed not checked |
| 9 | Jobs finish within 1.5x of all-local, with 8% local. | brief; README.md | **WEAKER:** "not met yet": 1.3-1.9x for the core jobs, and a median of 6.8x for new programs. | Not met, by the README's own account |

## Failures

| # | Promise | Source | Limit | Verdict |
|---|---|---|---|---|
| 10 | One lender's loss never ends a job or fails its sync, synced or not, however full the cluster or slow its links. | promises.md; README.md | Two lenders cannot repair. Not a host with several lenders in a full cluster. | Held: A, B, C, E, F, G, J, K, L, M, N. Broken in I after a resize, and [mended](bugs/shrink-lets-job-overcommit-and-one-crash-ends-it.md) since. Also in I: a job that grows after a lender was stopped for good [may end at the first crash](bugs/graceful-lender-stop-refuses-allocations.md). Broken in Q where [lenders cannot reach each other](bugs/sync-confirms-beside-a-lender-that-cannot-be-copied.md), and mended. Broken in X by [a blip](bugs/blip-admits-a-reservation-without-room-for-repair.md) and as 5, 14 and 34 were, and mended |
| 11 | A sync never succeeds with only one copy. | promises.md |  | Held: A, B, C, E, F, G, J, K, L, M, N. Broken in Q by [a first sync](bugs/first-sync-succeeds-without-lenders.md), and mended |
| 12 | The two copies never share a host. | promises.md; cluster.md | As `--host` names them. | Held: A, B, E, F, J, L, N. Broken in X by [a second host that is away](bugs/paused-host-lets-a-job-outgrow-two-hosts.md), and mended |
| 13 | Writes go on while a dead lender's slabs are copied. | promises.md | [Withdrawn](bugs/rejected-lenders-copy-is-useless-after-a-broken-repair.md), as it could lose data. | Broken in C and G, `writes-during-a-repair`, and [mended](bugs/writes-wait-for-a-repair.md) but for a flood of scattered writes. Held since: AP, AR, AU, AZ |
| 14 | Lost copies are made again, and then a second lender may fail. | promises.md | A stopped job repairs nothing. | Held: A, B, C, E, F, G, J, K, L, M, N. Broken in Q by [a full standard error](bugs/full-stderr-pipe-stops-repair.md), and mended. Broken in X by [a reservation](bugs/reservation-takes-the-room-that-repairs-need.md), and mended. **Broken** once in AU, on starved cores; the cause is not proven |
| 15 | A lender that returns with old memory is never believed, and an empty one never answers for what it had. | promises.md |  | Held: A, B, E, F, J, L, N |
| 16 | Damaged frames are never used, and half a write is never applied. | promises.md; SECURITY.md | Checksums stop accidents only. | Held: A, B, E, F, J, L, N |
| 17 | New memory is zero, and no job sees another's. | promises.md; SECURITY.md | Anyone with the secret can read any heap. | Held: A, B, E, F, J, L, N |
| 18 | The job goes on if a copy returns within `--unreachable-timeout`. Otherwise it ends with 69 and names the lenders; it never hangs. | promises.md |  | Held: E, F, G, J, K, L, M, N. Broken in C, `addresses-mixed-up`, and [mended](bugs/misrouted-connection-loses-living-lender.md) since. Broken in X by [a wait for each allocation](bugs/refusals-each-wait-a-timeout.md), and mended |

## Capacity

| # | Promise | Source | Limit | Verdict |
|---|---|---|---|---|
| 19 | A refusal is `ENOMEM` or `bad_alloc`, and the program goes on. All that was granted can be used; after a free, more is granted. | promises.md | Small blocks are refused only when their arena must grow. | Held: A, B, E, F, J, L, N. **Broken** in T: [memory that is given back can stay reserved](bugs/freed-memory-keeps-its-slabs.md). Mended since for the job itself; for other jobs it is partly [open](../tests/bugs/README.md) |
| 20 | With three lenders or more, all that is granted has room set aside for its repair, and gets it again when a lost lender is replaced. | promises.md; cluster.md | One lender at a time. Waived for a job that has lost a lender. | Held: A, B, E, F, H, J, L, N. Broken in I after a resize, and mended since, as 10 was. Broken in Q by [shrinking](bugs/shrinking-one-of-three-leaves-no-room-for-repair.md), and mended. Broken in X as 10 was, and mended |
| 21 | No lender holds more than its capacity. | promises.md |  | Held: A, B, E, F, J, L, N |
| 22 | Nothing is refused while there is room and at most one lender has failed. | promises.md; sizing.md | A job never moves another job's copies. Lenders with room for few slabs waste more. | Held: B, D, E, F, H, J, L, N. Broken in A, which refused 203 MiB of heaps on four lenders of 160 MiB. In I, a job that started while a small third lender was away [was held to what the three could repair](bugs/pause-lets-job-overcommit-and-one-crash-ends-it.md). **Broken** in T, as 19 and 50 are. **Broken** in the simulator [beside a used reservation](bugs/no-room-is-made-beside-a-used-reservation.md), and partly mended |

## The cluster

| # | Promise | Source | Limit | Verdict |
|---|---|---|---|---|
| 23 | Without etcd, running jobs allocate, fail over and repair. | promises.md; cluster.md | No job starts and no lender joins. | Held: B, C, E, F, G, H, J, K, L, M, N. Broken in A, and [mended](bugs/refusal-waits-whole-timeout-without-etcd.md) since. Broken in T by [an `exec` while lenders had no leases](bugs/exec-without-lenders-leases-gets-no-memory.md), and mended |
| 24 | All register again when etcd returns, even with an empty or old disk. | promises.md | Quotas are lost with its data. | Held: A, B, E, F, J, L, N; with an old disk, C. Broken in Q by [a late write to etcd](bugs/paused-etcd-member-unlists-restarted-lender.md), and mended |
| 25 | A stopped job keeps its memory, however long. | promises.md; cluster.md |  | Held: A, B, E, F, J, L, N. **Broken** in Q [after a reset](bugs/suspended-job-loses-heap-after-short-outage.md); mended, but for a job whose agent cannot be called |
| 26 | A job that is cut off keeps its memory. | promises.md | For `--job-grace`. | Held: A, B, E, F, J, L, N |
| 27 | An ended job's memory comes back at once. | promises.md | Only if etcd and its machine are up. | Held: A, B, C, E, F, G, J, K, L, M, N. **Broken** for [a killed container](bugs/killed-container-keeps-its-memory.md). Broken in X by [an exit in a blip](bugs/heap-that-ends-in-a-blip-is-kept-for-an-hour.md), and mended |
| 28 | `--local-memory` bounds the peak resident size, with page tables and socket buffers. | promises.md; limits.md | 48 MiB at least, 128 for 16 threads. **WEAKER:** stacks, globals, children and bursts in sockets can exceed it. | Held: A, B, C, E, F, G, J, K, L, M, N. **Broken** for memory at fixed addresses, which is [open](../tests/bugs/README.md). Broken by [kept fields](bugs/kept-fields-hold-the-budget-up.md) and [strands](bugs/strands-outgrow-the-slack.md), and mended; AG to AI missed both. **Broken** by a mapped file that has been read, which is open |
| 29 | A lender that answers probes but moves no data counts as lost. | promises.md | After up to 30 s; tried again later. | Held: A, B, E, F, J, L, N |
| 30 | A slow lender is not taken for dead. | promises.md | It must answer a probe in 10 s, or sooner. | Held: A, B, E, F, J, L, N |
| 31 | Garbage, strangers and broken clients do not stop a lender, or grow its memory. | promises.md; SECURITY.md | Floods can. | Held: A, B, E, F, J, L, N; at the metrics port, C |
| 32 | `farside status` tells when everything has two copies again. | promises.md | It sees only what lenders see. | Held: A, B, E, F, J, L, N |
| 33 | With `--tls` nothing can be read or changed on the way, 1 to 5 hold, and it can be switched on under running jobs. | promises.md; SECURITY.md | Every lender needs it. | Held: A, B, C, E, F, G, J, K, L, M, N |
| 34 | A drained lender ends up empty, with two copies throughout; a drain is refused only, and at once, if room is lacking. `--cancel` and `--forget` work. | promises.md; cluster.md | The others need room for its copies and for repair. | Held: B, D, E, F, H, J, L, N. Broken in A: a drain was refused after a healed partition, and two neither ended nor were refused. Broken in T by [a drain that was called off](bugs/drain-and-its-order-part-ways.md), and mended. Broken in X by [a blip](bugs/drain-in-a-blip-leaves-no-room-for-repair.md), and mended |
| 35 | A lender that is resized or sent SIGTERM gives memory back, with two copies throughout. | promises.md; cluster.md | Not without room, or etcd. It stops regardless at `--stop-timeout`. | Held: E, F, G, J, K, L, M, N. Broken in C, `agents-paused` and `only-jobs-lack-etcd`, and [mended](bugs/killed-helper-rolling-restart-loses-data.md) since |
| 36 | A lender shrinks when its machine runs short. | cluster.md | As for 35. | Held: C, with a stand-in for `/proc/meminfo` |
| 37 | No other job's allocation takes reserved memory. The hold lasts through `exec`, and without etcd. | promises.md; cluster.md | A repair may take it, and a lender that leaves takes its share. | Held: A, D, E, F, H, J, L, N. Broken in B: after a loss, another job was granted reserved room. Broken in Q by [a lender that joined](bugs/joining-lender-breaks-a-reservation.md), and mended. Broken in X by [an `exec` in a blip](bugs/exec-in-a-blip-loses-the-reservation.md) and [a second host](bugs/second-host-breaks-a-reservation.md), and mended. **Broken** by [an `exec` after a loss](bugs/exec-after-a-loss-forgets-the-allowance.md) |
| 38 | Reservations are served in order, and an impossible one is refused with 78. | cluster.md | Jobs without one do not queue. | Held: A, B, E, F, J, L, N. Broken in Q by [a pause of etcd](bugs/queue-is-shuffled-by-a-pause-of-etcd.md), and mended. Broken in T by [a lender out of reach](bugs/unreachable-lender-blocks-the-queue.md), and mended. Broken in X by [a new secret](bugs/waiting-job-outlives-a-new-secret-for-ever.md), and mended |
| 39 | A quota bounds its owner's reservations, and each job's allocations. | cluster.md | A job names its own owner. | Held: A, B, E, F, J, L, N. Broken in Q for [a waiting job](bugs/waiting-job-keeps-an-old-quota.md), and mended |
| 40 | `farside cancel` ends a job, and returns when it has gone. | cluster.md | Not its children. | Held: A, B, E, F, J, L, N. **Broken** in Q [in containers](bugs/cancel-kills-another-containers-job.md); mended, but for nested jobs |
| 41 | `/health`, the metrics, the alerts and `farside doctor` tell the state that the guide describes. | cluster.md |  | Held for `/health`, and that metrics are served: C. In O, `farside doctor` named a dead lender, a wrong secret and another version, and every metric that an alert names is served. No alert was evaluated. **Broken** in T: [a full cluster raised no alert](bugs/full-cluster-raises-no-alert.md). Mended, as are [the doctor beside a full etcd](bugs/doctor-passes-a-full-etcd.md) and [the health of a queued job](bugs/queued-job-fails-its-health-check.md) |

## The job's process

| # | Promise | Source | Limit | Verdict |
|---|---|---|---|---|
| 42 | `--stats` is there however the job ends. | slow-jobs.md; `run --help` | Up to a second old. | Held: A, B, E, F, J, L, N |
| 43 | `farside run` passes on input, output, signals and the exit status. | `run --help` | 69 and 78 are also Farside's own. | Held: A, B, E, F, J, L, N. Broken in Q [during waits](bugs/waiting-sync-or-malloc-ignores-sigterm.md), and mended |
| 44 | A forked child sees the heap as it was at the fork. | limits.md | **WEAKER:** it ends with 78 if it reads what the parent has changed, or fetches half the budget. | Held: A, B, E, F, J, L, N; and beyond its limit, C. Before 7c18d9c, `forked-workers` failed. **Broken** for the child of a crashed job, which is [open](../tests/bugs/README.md) |
| 45 | Signal handlers run, within about 10 ms, and see the right data. | limits.md | A fault's handler must leave in one of a few ways. | Held for the data: A, B. In O, tuned loops delayed a signal by 6 ms at the median and 175 ms at most, on overloaded cores where a local run had 0.8 and 21 ms |
| 46 | `mprotect`, `madvise`, `mremap`, `mlock` and `MAP_FIXED` work on far memory. | limits.md | A few calls fail with an `errno`. | Held: A, B, E, F, J, L, N; `mlock` and `MAP_FIXED`, O. `MAP_FIXED_NOREPLACE` fails with `EEXIST` even where far memory was just unmapped |
| 47 | System calls read and write far memory. | promises.md; limits.md | Some direct and asynchronous I/O is refused. | Held: A, B, E, F, J, L, N. Broken in T by [a linked library's wrappers](bugs/linked-librarys-close-is-skipped.md), and mended |
| 48 | Any dynamically linked program runs unchanged. What cannot be done is refused with an `errno`, or 78 and a message: never silently. | README.md; limits.md; python.md | Not static, setuid or non-glibc programs, nor sanitizers. | Held: A, B, C, E, F, G, J, K, L, M, N. Broken in O by `setpriv --reuid --regid`, and [mended](bugs/dropping-privileges-with-capabilities-aborts.md) since. **Broken** by several rare calls, which are [open](../tests/bugs/README.md) |
| 49 | No request waits two minutes while its data is in reach, whatever the plan. | promises.md | The page itself says that this fails under some random plans. | Held: A, B, E, F, J, L, N. **Broken** in U and Z. [One cause](bugs/starved-loop-crawls-until-its-next-poll.md) is mended; a crawl under a random plan is [partly mended](bugs/wrong-plan-crawls-on-slow-round-trips.md). **Broken** in AH and AI by [appends to many cursors under page faults](bugs/many-cursors-make-tables.md), which is mended; and in AG by tuned random updates on starved cores. **Broken** in AO and AP by [rival accesses](bugs/rival-accesses-crawl-until-the-next-poll.md), which is partly mended, and by [idle tiles](bugs/idle-tiles-starve-slow-faults.md) |
| 50 | Lenders need 2.1 times the heaps plus the largest lender; the allocator reserves about 50 MiB ahead. | sizing.md | 2.3 times with four lenders; untouched memory counts. | Held: N. Broken in A, B, E, F, H, J and L, where a tuned program with a few megabytes reserved 96 to 136 MiB, and [mended](bugs/tuned-small-heap-reserves-too-much.md) since. **Broken** in T by [the rounding of sizes](bugs/rounded-sizes-break-the-sizing-rule.md). Mended since for large blocks; otherwise it is [open](../tests/bugs/README.md) |

## Tools, libraries and security

| # | Promise | Source | Limit | Verdict |
|---|---|---|---|---|
| 51 | The compilers accept all of clang's options, and what they build can be tuned without a rebuild. | cmake.md; `tune --help` | clang 22 only. | **Broken** in O, in small ways: [what only GNU ld can link](bugs/some-compiler-options-are-refused.md), and `-fveclib` with `-flto`, cannot be tuned. 39 other sets of options held. [`.incbin`](bugs/included-binary-file-is-read-again.md) and [Intel's syntax](bugs/intel-assembly-that-also-parses-as-att.md) were broken, and are mended |
| 52 | Rust programs work alike, with `farside::sync()` and `try_reserve`. | rust.md | A stable Rust on LLVM 22. | Held: C, G, K, M |
| 53 | Stock Python and its wheels keep promises 1 to 5 and the budget. | python.md | **WEAKER:** `multiprocessing` by `fork` may end with 78. | Held: C, with numpy and forked workers |
| 54 | A built or tuned program or library also works without `farside run`. | README.md; libraries.md | It needs the runtime library. | Held in O, but for a library that calls `farside_sync`, which is [mended](bugs/library-that-syncs-cannot-load-outside-a-job.md) since |
| 55 | A kept plan is refused if its code has changed; an interrupted tuning puts the library back. | libraries.md | Line numbers go stale. | Held: O. After `SIGKILL` it is the next tuning that puts the library back. Broken in T by [a library that was built again](bugs/tune-puts-back-a-stale-library.md), and mended |
| 56 | A job stays the job across `exec`; its children are local, and it says so once. | limits.md; python.md |  | Held across `exec`: C; for its children, O. Broken in X [without `/proc`](bugs/exec-without-proc-silently-leaves-the-job.md), which is now refused |
| 57 | A relaxed atomic store is seen within tens of milliseconds; looking ahead traps on nothing, and leaves `errno` and the floating-point flags alone. | promises.md |  | Held: O, in one program. Its stores were seen within 5 ms |
| 58 | A job that thrashes, exceeds its budget, or loses a lender says so, with the line to blame. | slow-jobs.md; limits.md | Only severe cases. | Held: O |
| 59 | `farside rehearse` exits with 0 only if both runs succeed with the same output. | rehearsing.md |  | Held: O, for seven ways to fail or differ. Not checked since the command was rewritten, and the promise weakened |
| 60 | gdb and core dumps show true values, or none. | debugging.md | **WEAKER** (than 2): false values without the script. | Held: O, for an idle job and for its core. Not checked inside a tuned loop, where [a late debugger can show old values](bugs/debugger-shows-false-values.md) |
| 61 | A stranger without the secret gets nothing, and the secret is never sent, logged or put in etcd. | SECURITY.md | Not the network without TLS. | Held: C, G, K, M |
| 62 | Someone who can write to etcd cannot read a heap, or make a job compute wrongly. | SECURITY.md | They can destroy a job. | Held: C, G, K, M |
| 63 | A job's children inherit none of its rights to userfaultfd, and gain no privileges. | SECURITY.md | The filter is no sandbox. | Held in O for descriptors: a started program had none of Farside's. Privileges not checked |
| 64 | Peers of different versions refuse each other; no bytes from the network, profile or plan crash their reader. | promises.md |  | Held in O for versions 12 and 13, both ways. The readers not checked. Broken in Q by [programs of an earlier release](bugs/program-tuned-before-an-upgrade-answers-wrongly.md), and mended |
| 65 | The packages, the cluster guide and the Slurm script work as written; `make test` passes. | install.md; cluster.md; slurm.md |  | Broken in T by [the Slurm script](bugs/scancel-keeps-far-memory-for-an-hour.md), [the lender's step](bugs/guides-lender-step-breaks-make-install.md) and [an upgrade](bugs/upgrade-by-package-does-nothing.md), and mended. The package's systemd unit held |

## Promised since e301a37

These were listed from the documents at eb14cb4, again by someone who wrote none of the code. Two promises above became stricter, and are reworded: 1 lost the limit that both copies may share a host, and 12 now says never.

| # | Promise | Source | Limit | Verdict |
|---|---|---|---|---|
| 66 | Repairs and drains go on while a job is suspended or cut off, through any number of restarts. This lifts "a stopped job repairs nothing" in 1 and 14. | promises.md; cluster.md | The lenders must reach each other, and the room must be free. | Held: AB, AD |
| 67 | A lender that stops with copies unmoved exits with status 1. | cluster.md | | Held: AB |
| 68 | A silent job keeps its heap beyond `--job-grace`, until its room is needed. | promises.md; cluster.md | | That a job which has lost its heap never reads on held: AD. How long it keeps the heap was not checked |
| 69 | Without a second host, an allocation is refused and a write waits. | promises.md; cluster.md | | Held for syncs and writes: AA, AB. The refusal was not checked |
| 70 | 1, 2 and 16 hold for packed writes, for one request to each lender in a round, and for pages that leave by the run. | promises.md; CHANGELOG.md | | Held: AB, AD. In AB's scenario for packing, the jobs sent 0.58 of the bytes that they wrote. That requests were joined was not observed |
| 71 | `qsort` compares the same pairs as glibc's, and a tuned stable sort gives the stock order. | limits.md | **WEAKER** (than 3): a stable sort needs a consistent order. | The order held, for consistent comparators and with room on the lenders: AB. [Broken otherwise](sorts.md), and mended |
| 72 | Mapped data files that take half of the budget are paged out when the heap needs the room. | limits.md | Only files that the job owns or may write to, that nobody else has mapped, and not on tmpfs. | Not checked |
| 73 | If a silent job and a live one share a name, `farside cancel` means the live one, and `--forget` the silent one. | cluster.md | | Not checked |
| 74 | A tuned program follows a rounding mode that any library sets. A link of files with and without `-flto` keeps the stock order of constructors. | limits.md; CHANGELOG.md | | Not checked |
| 75 | A library's bare `syscall` instructions are seen: its handlers see a tuned loop's stores, its mappings are far, and its exit keeps a child's output. | limits.md; CHANGELOG.md | Less under a hard limit on the stack. | Not checked |

## Promised since 286d7bf

These were listed from the documents at 87c8509, by someone who wrote none of the code. Names in a verdict are the checker's tours.

| # | Promise | Source | Limit | Verdict |
|---|---|---|---|---|
| 76 | A field that is scanned again is kept in spare budget, and 1 to 3 and 28 still hold. | CHANGELOG.md | | Held: `kept-fields` in AI, AK. But see 28 |
| 77 | Pages of zeros are neither fetched nor written again, and 2 and 17 still hold. | CHANGELOG.md | Under page faults. | The answers and the fetches held: `zero-pages` in AI, AK. The writes were not counted |
| 78 | Tuned loops do not wait for their writes to new arrays, and 1 to 3 still hold. | CHANGELOG.md | | Held for C: `appends-in-flight` in AI, AK |
| 79 | Loops follow long chains in fewer rounds, and 3 still holds. | CHANGELOG.md | | The answers held: `general-tier` and `changing-tiers` in AH, and the former in AK, AM. Their chains are short, and no statistic shows a suspended strand |
| 80 | A lender shares data with about eight others. A new or restarted one does not draw all new memory. | CHANGELOG.md; glossary.md | While there is room to choose. | The first held without hot slabs' extra copies: `few-partners` in AI, AK. The second was not checked |
| 81 | `--replaces` ends its owner's jobs of that name, dead or alive, and takes their memory and their place in the queue. | cluster.md | | Held for busy and frozen jobs: `replaced-jobs` in AI, AK. Broken by [two reruns at once](bugs/two-reruns-both-run.md), and mended. **Broken** for a job that is suspended in the queue, which is [open](../tests/bugs/README.md) |
| 82 | A job ends with 75 if it could not start and a retry may help, or at `--reserve-timeout`; and with 71 at `--max-thrashing`. | schedulers.md | Five seconds of each bout do not count. | Not checked |
| 83 | `--local-memory auto` takes 95% of what the cgroup has left, less 128 MiB. | schedulers.md | It does not know of other jobs. | Not checked |
| 84 | `farside status --history` lists a week's jobs, with their statuses and peaks. | schedulers.md | Up to a thousand; not those that end without etcd. | Not checked |
| 85 | `farside status` and `farside doctor` warn if the loss of a host could not be repaired. | sizing.md | Nothing is refused for it. | Not checked |
| 86 | Python's `farside.sync()` keeps 1, and `farside.stats()` gives the figures so far. | install.md | | Not checked: the Python client calls `farside_sync` itself |
| 87 | `farside tune --packages` writes only to its folder and its cache. It uses no build whose training answers differ, and Python uses none for a package that has changed. | python.md | Only packages with recipes are compared. | Not checked. An ended tuning [left processes behind](bugs/ended-tuning-leaves-processes-behind.md), which is mended |
| 88 | The manifests for Kubernetes need no root and no capabilities. | kubernetes.md | The device plugin is privileged. No real cluster was tried. | Not checked |
| 89 | Jobs' exits do not flood etcd, and a dead lender does not keep the others busy. | CHANGELOG.md | | Not checked |
| 90 | For Python, 58 names the script's line. `farside rehearse` gives the figure for `--reserve`, and fails a job whose children exceed the budget. | slow-jobs.md; rehearsing.md | Children may use 32 MiB. | Not checked |

## Promised since 1229e50

These were listed from the documents at 6f478fe, by someone who wrote none of the code that they describe.

| # | Promise | Source | Limit | Verdict |
|---|---|---|---|---|
| 91 | A repair's new copy has every write. If its source dies and the lost lender returns, nothing is lost; and the stale copy alone is never believed. | promises.md | See 1 under [what was weakened](#weakened-since-1229e50). | Held, also for suspended jobs: AO, AQ, AR, AS. Broken by [a drain](bugs/drain-drops-a-patch.md), which others found by reading, and mended |
| 92 | Within about ten seconds a job names a lender that is three times as slow, and moves off it. `farside status` and `farside doctor` name it too. | cluster.md | At most four lenders, or a quarter; only if there is room. | Held for a link of 2 MB/s, named after 4 to 6 s: AO, AQ. The doctor was not checked. Others saw a healthy lender named on starved cores, and mended that; AY and AZ named none in a cluster that had no slow one |
| 93 | A program that crashes as a container's first process, or as its child, frees its far memory at once. | CHANGELOG.md | Not if the container is killed. | Held for the first process, also with a lender away: AO, AQ, AR |
| 94 | Appends to growing vectors are logged, and 1 to 3 still hold. | how-it-works.md | | Held for C++: AO, AQ, AR. Others broke 19 by the blocks that it kept, which is mended |
| 95 | Every program that a job starts, and every forked worker, has a far heap for which 1 to 5 hold, under the job's name, reservation and quota. | limits.md; python.md | Many kinds of child stay local. | Held for C, C++, Rust and Python: AQ; for C++, AR |
| 96 | A job's processes share one budget. | limits.md | **WEAKER** (than 28): see below. | Sampled, not judged. Shell steps kept to it; a parent and its worker took 97 MiB of 88: AQ. Forked workers can [thrash in it](bugs/far-workers-thrash-in-a-small-budget.md): AX |
| 97 | `farside cancel` ends all of a job's processes. | cluster.md | | Held for one script, whose reservation went to the next job: AQ |
| 98 | A late read goes to the other copy. Repairs and drains are compressed. | CHANGELOG.md | | The answers held: AN to AS. Neither was observed |
| 99 | A rerun waits up to 2 s for the job that it replaces. Large code is paged out. A tuned numpy keeps its wheel's arithmetic. | cluster.md; limits.md; python.md | | Not checked |

## Promised since 168598a

These were listed from the documents at 355c0cd, by someone who wrote none of the code.

| # | Promise | Source | Limit | Verdict |
|---|---|---|---|---|
| 100 | A lender that is paused or cut off misses no write, so its pause adds no risk. | promises.md; limits.md | Not behind a firewall that rejects. Its copy goes when the repair is complete. | Held: AV, BA. The same scenario loses data at 168598a |
| 101 | Lenders refresh a suspended job's stale copy, if no other has room. | promises.md, as part of 66 | | Held, also for jobs that wake meanwhile: AV, AY |
| 102 | 1 to 3 hold while threads evict side by side, and for pages that come back with no traffic. | CHANGELOG.md | | The answers held: AT to BA. Neither was observed |
| 103 | 3 and 71 hold for tuned sorts of indices, pointers and strings, and for short `qsort`, `strcpy` and `%s`. | CHANGELOG.md | | Not checked. Others broke it, and mended that |
| 104 | Tuned packages replace some of pyarrow's functions on text, with the same values. | python.md | The chunks may differ. | Not checked |

## Weakened since e301a37

The documents now promise less in these places. The tables above keep the earlier wording.

| # | What is taken back | Source |
|---|---|---|
| 3 | If its comparator is no consistent order, as `<` is not for NaNs, a tuned stable sort can give another result when memory is short. | limits.md |
| 3, 60 | [A result counts as right](what-counts-as-a-wrong-answer.md) if the language allows it and some stock setting gives it. So the last bit of Rust's `powf`, larger frames on fibers, and old values in a debugger are limits, and no longer open bugs. | limits.md |
| 10, 20, 22 | [Two copies never share a host](store-two-hosts-always.md). So a cluster of one host runs no job, and one of two hosts stops writing while either is away, which ends a job after `--unreachable-timeout`. Room for repair takes three hosts, or two of two lenders each. | promises.md; cluster.md |
| 27 | A job that is killed with its agent keeps its memory after `--job-grace` too, until the room is needed. That is the price of 68. | promises.md |
| 33, 65 | The upgrade to protocol 15 cannot roll. | CHANGELOG.md |
| 34 | A drain that was accepted may wait for room, if the lender shares its host and jobs fill the cluster meanwhile. | cluster.md |
| 44, 48 | Once its heap has outgrown the budget, a `fork` ends a job with status 78 if its `-no-pie` executable holds a bare system call, as Go's do. Under a hard limit on the stack, so does one in a library, such as libgomp. | limits.md |
| 48 | `int 0x80` and x32's calls fail with `ENOSYS`. A job ends with status 78 at its first eviction if it has neither `mbind` nor huge pages and a network file system is loaded, and a tuned one may if it dictates certain addresses for code. | limits.md |
| 50 | Allow one more of the largest lender where a host has several. The lenders outside any one host must hold 1.05 times the heaps. | sizing.md |
| 51 | A program with constructors in files with and without `-flto` can be tuned only if lld links it. | limits.md |

## Weakened since 286d7bf

| # | What is taken back | Source |
|---|---|---|
| 3, 53 | A numpy from `farside tune --packages` differs from its wheel in corners, such as NaN as an unsigned integer, and can raise where the wheel does not. Other rebuilt packages may round differently. | python.md |
| 14 | A repair has fewer sources, so data can have one copy for longer: [about three times](store-one-placer.md), by count. | CHANGELOG.md |
| 20 | On shared hosts that are nearly full, moves after a loss can take other jobs' room for repair for a while. | README.md |
| 28, 50 | A forked child can take twice the budget locally, besides what it writes, and the whole heap again on the lenders. | sizing.md |
| 43, 48 | Statuses 71 and 75 are Farside's own too, and some refusals that were 78 are now 75. | schedulers.md |
| 45 | Where a loop follows long chains, a signal can wait for several hundred round trips. | limits.md |
| 49 | An untuned program that appends to thousands of places can thrash worse than with release 0.2.1. | README.md |
| 50 | To outlive a host with several lenders, count the largest host in place of the largest lender. | sizing.md |
| 59 | A far run that passes its time limit, and so one that hangs, does not fail the rehearsal if a run in another budget succeeds. | rehearsing.md |
| 75 | Under a hard limit on the stack, a job also runs as if untuned if a library may place code by a bare instruction. | limits.md |

## Weakened since 1229e50

Two entries above no longer apply: tuned numpy's corners, and the untuned appends that thrashed.

| # | What is taken back | Source |
|---|---|---|
| 1, 14 | A pause counts as a failure until each slab that was written meanwhile has been copied, even if the lender has returned. Until then the slab is lost if the repair's source and its target both die. That used to be survived. | promises.md; limits.md |
| 1 | No sync saves a child's first 8 MiB. | limits.md |
| 18 | After a pause, reads can wait for a repair whose source is away, although the paused lender is back. | promises.md |
| 20 | On shared hosts that are nearly full, the room for repair may not return after a loss. It used to be taken "for a while". | README.md |
| 21 | During a repair a lender may take a quarter as much again as its buffers, beside its capacity. | cluster.md |
| 28 | Each far process needs about 30 MiB, even beyond the budget, and inherited memory can exceed it too. So can mapped files, for some milliseconds. | limits.md |
| 44 | A child sees its inherited heap only while its own parent lives, which may now be less long than the job. | limits.md |
| 48, 56 | Children are no longer local, so a job's limits and refusals apply to them, and they use its reservation and quota. One that cannot start some 40 threads ends with status 78. `--children local` restores the old way. | CHANGELOG.md; limits.md |
| 61, 63 | The agent gives the secret to the job's children. A forked child is free of Farside's threads only until it has grown or started a thread. | SECURITY.md; limits.md |
| 66 | While a job is suspended, a slab whose repair has lost its target can stay at one copy, if no other lender has room. | tests/bugs |

## Weakened since 168598a

Three entries of the last table are **restored**: 66, and for a lender that is only silent, 1 and 14, and 18. The last two still apply behind a firewall that rejects.

| # | What is taken back | Source |
|---|---|---|
| 13 | Writes wait for their slab's repair if the lost lender is silent, as after a loss of power. That is 13's first limit again, and the price of 100. | promises.md; limits.md |
| 8 | A lender whose link is full at under five times the mean load is not relieved. | tests/bugs |
| 92 | In two seeds of the simulator a slow lender still has copies after 30 s. | tests/bugs |

The limits were split into several pages, and the README's known issues cut to five. Compared by the sentence, one limit that still holds was lost, and is back: behind such a firewall, reads can wait for a repair whose source is away.

## Run BB

No answer was wrong, and 54 of 57 scenarios held. The machine was crowded at first, with a load of 105. Nothing was run again.

| Scenario | Finding | Judgement |
|---|---|---|
| `family` | 10: a sync of all workers failed with `ENOMEM`. Later the job ended with 78, for want of room for the old bytes of a line that a child may read. | The heaps had grown to 874 MiB on five lenders of 448, above the 779 of the sizing rule. So the refusals were true. That such a write ends the job stands as a finding. Whether the workers' syncs, which now take room, made the difference was not tried. |
| `sorts-and-appends` | 49: a `qsort` of 64-byte rows had no answer after 180 s, while the lenders moved 5 GiB in 15 s. | [An open bug](bugs/qsort-of-wide-rows-crawls.md). |
| `jobs-given-up` | 18: a request had no answer after 125 s. | The scenario stops the old job, and continues it only once its rerun has started. `--replaces` now waits for a suspended job, and said so. The scenario needs a replacement that is as strict. |

The judge crashed on a `null` sum in `child-syncs-alone`. A copy that adds `null` as 0 to its two estimates of the heap, and is otherwise the same, found nothing there.
The run was before the status [began to ask agents](bugs/status-counts-unseen-data-as-safe.md#attempts-to-break-it).

## Run BC

The outside check, whole and unchanged, at 79026bdb, on the new seed 100947. It took nine minutes with six clusters at a time, at a load of 100 to 480.
**None of its 15,675 answers, under 290 faults, was wrong, and no data was lost.** 55 of 57 scenarios held, among them `family`, `agent-lost` and all five with overlapping faults. Neither of the others was run again unchanged.

| Scenario | Finding | Judgement |
|---|---|---|
| `sorts-and-appends` | 49: a `qsort` had no answer after 180 s, while the lenders moved 2.8 GiB in 15 s. | A crawl, like [that of wide rows](bugs/qsort-of-wide-rows-crawls.md) in run BB. It is open. |
| `jobs-given-up` | 18: a request had no answer after 125 s. | As in run BB: the scenario continues the old job only once its rerun has started, and the rerun said that it waits for a suspended job. |

A copy of `jobs-given-up` continues the stopped processes after 8 s, and differs in nothing else. It held on seeds 100947 to 100949: 319 answers and 9 faults. Its change has had no second reader.

`family` holding on this seed does not mend it on seed 91723, where [syncs still lack room](narrowing-snapshots.md#what-is-left).
The project's own checker, and the outside reproducers, are among [the long checks](long-checks.md#at-79026bdb).

## With TLS, at b145d9d3 and 19a26dbd

Of 92 scenarios, 82 held at b145d9d3 on seed 731905, and 85 at 19a26dbd on seed 480217. The seeds differ, and the machine was crowded. The later run showed no wrong answer and no loss.
`jobs-replaced`, `orphan-outlives-two-racks`, `reruns-after-etcds-loss` and `host-fails-during-a-move` had failed, and held on that seed and on 480218.

| Still fails | Promise | Cause |
|---|---|---|
| `sorts-and-appends` | 49 | `qsort` of wide rows crawls |
| `budget-falls-far` | 49 | Inserts thrash. It held at b145d9d3: see [the governor](every-verdict-expires.md#what-is-left) |
| `jobs-given-up` | 18 | The scenario expects a rerun beside a suspended job, which waits |
| `helper-killed-for-good` | 105 | A killed guardian ends the job |
| `frees-make-room-for-others`, `orphan-syncs-beside-hidden-lender`, `orphan-in-a-full-cluster` | 22, 10, 20 | [Open bugs](../tests/bugs/README.md) |

**The rig had to be changed for the later run.** It tells lenders apart by a preloaded `connect`. From 8c5ffe6f on, their pulls and caretakers dialled by a bare system call, so faults between lenders missed their repairs, and `sync-after-loss` failed three times in three.
With a library that also sees those calls it held, and so did 37 scenarios that were run again.

That was a side effect: to make several calls at once, the commit took the transport's `tcp::connect`, which jobs and relays already used. That function now calls the C library, so a preloaded `connect` sees all of a lender's calls, its relays' too, which it did not at b145d9d3.
A job's calls stay unseen, as the runtime has a `connect` of its own that is no cancellation point. The test is `crates/transport/tests/interposed.rs`.

## With TLS, at 9f495ad4

Five scenarios ran at a time, on four cores. **No answer was wrong.** Seed 77413 had 19,054 answers, 425 faults and 1,094 syncs.

| Seed | Held, of 92 | Failed |
|---|---|---|
| 77413 | 84 | The seven above, and `witnesses-fall-silent`: in a full cluster, [a parent's store ended the job](bugs/synced-snapshot-without-room-ends-the-job.md). `budget-falls-far` held when it ran alone |
| 77413001 | 82 | `sorts-and-appends`, `helper-killed-for-good`, `frees-make-room-for-others` and the two of orphans. Five have no verdict |

Those five were stopped, or not run, because the rig's proxy keeps two polling threads for each connection that it holds. In `racks-lost` it reached thousands. We infer that caretakers call each silent lender about 4.5 times a second.

## With TLS, at 01e3fd62 and caf385b7

**No answer was wrong, and no data was lost.** A second checker compared the first two seeds' 43,656 answers with the stock model.

| Commit | Seed | Held, of 92 | Failed |
|---|---|---|---|
| 01e3fd62 | 40611 | 90 | `helper-killed-for-good` and `frees-make-room-for-others`, which are open bugs |
| 01e3fd62 | 40612 | 88 | Those, [`budget-grows`](bugs/new-threads-hide-thrashing.md) and [`etcd-down-after-upgrade`](bugs/crashed-witness-outlasts-its-successor-on-the-same-host.md), which are mended since |
| caf385b7 | 51977 | 88 | The first two, and `faults-overlap`. `jobs-given-up`, which is known to be wrong, was stopped at 1,550 threads |

In `faults-overlap`, two copies shared a host for a moment, as the other host failed during a move. They counted as under-replicated. The promise allows that, but this scenario's judge does not. It showed in 2 runs of 5, and in 2 of 7 at 01e3fd62.
The last run was stopped three times, at over 4,000 threads, and its other scenarios then ran in smaller groups. One small fix, 73bae150, came after it.
