# The long checks after 7f4d0a7

All ran on one machine of 32 cores. Unless it says otherwise, that had three to five times more work than cores. **No answer was wrong, and no data was lost.**

| Check | Commit | Result |
|---|---|---|
| The long checker, seeds 2 and 3 | 7b92213 | Passed |
| Seed 1 | 7b92213 | **Failed:** two clusters took over two minutes for a round of `deal`. [That cause](bugs/starved-loop-crawls-until-its-next-poll.md) is mended |
| Seed 9 | 7b92213 | **Failed:** so did one under a random plan, mostly in page faults, of which it had made 150,000. Open |
| Seeds 1 and 9 | eae9f39 | **Failed:** three such rounds of `deal`, in 2,266 faults. Untuned it also writes twelve times its data, and here all that passes through the checker's proxy. Two more clusters failed by [a mistake of the checker's](changed-tests.md) |
| Seeds 1 and 9, with two to three times more work than cores | 7acb6c6 | Passed: 2,214 faults. Nothing that causes the crawl had changed, so it stays open |
| The tours, and the short checker under TLS | 39e8d65 | Passed |
| 500 generated programs of the family `shapes`, from 710000 | 7b92213 | All agree |
| 253 of the family `loops`, from 700000, at a low priority | 7b92213 | **One failed:** 700080 thrashed past its time limit under a random plan. It ends at 39e8d65, at the usual priority |
| 75 programs of `loops` and 95 of `shapes`, from 820000 | cb27181 | All agree |
| The fuzz targets, long, seed 3 | b90d6f5 | Passed |
| numpy's tests | b90d6f5 | 47,179 passed, as they do locally |
| The simulator | to 1c7d4d9 | 100,000 seeds of two stories, and 7,500 to 27,500 of the other eight, over several builds. One seed failed, and was mended |
| The simulator, 100,000 seeds of all ten stories | 46506f0 | **Four failed**, as they do at eae9f39, and each cut a share of 5,000 seeds short. [Three are mended](bugs/failed-repair-delays-a-drain.md); [so is 84841](bugs/shed-connection-counts-against-a-new-write.md), since |
| The same, the first 50,000 seeds | 7acb6c6 | Passed |
| The planted bugs of the simulator, the cache and the sections | 39e8d65 | 18 of 18 caught. Those of the differential fuzzer and the checker were not run |
| The storm | 39e8d65 | Met its marks on a quiet machine: a pause of 36 ms, and 82% in its worst second. Beside other work it had missed them: 134 ms and 55% |
| The flood, with credits, beside a little other work | 39e8d65 | All three loads met their marks |
| The hot lender's `one-minute`, beside other work | 39e8d65 | **Missed:** 1.13x against 1.1x, as at 7f4d0a7, with links 88% full. Its load [had to be mended](changed-tests.md) first |
| `mixed` | 39e8d65 | 40 of 40 jobs right. **Missed:** 1.5% of the prefetched bytes were unused, against 1%, and 4% of the joins' |
| `mixed`, beside the whole test suite | b54ce87 | 40 of 40 jobs right. **Missed:** 1.8%, and 4.6% of the joins' |
| The hot lender's `one-minute`, likewise | b54ce87 | **Missed:** 1.07x for a key and 1.57x for a range. The cores were the bottleneck, with links only 67% full |
| `make demo`, and the guide to Slurm | eae9f39 | Passed |

## After ee383114, on crowded cores

| Check | Commit | Result |
|---|---|---|
| 97 reproducers of older, mended bugs | ee383114 | 95 passed. One needs swap, and one demands two copies on one host |
| The long checker, seed 7 | aba46a92 | 1,228 faults, and no wrong answer. **Failed** in `job-given-up`, whose cut [was not complete](changed-tests.md); so mended, that cluster passed |

## The fleet's loads after patches and slow lenders, on five cores

Each ran once, between cbfed3af and 769f60a3, far below its size and on a crowded machine. The marks are for the full sizes, so these runs prove little.

| Load | Size | Seen |
|---|---|---|
| The storm | 1.5 GiB, 2 threads, 6 lenders | Met its marks: a pause of 21 ms, and 80% in its worst second |
| The hot lender's `one-minute` | 10 jobs, 30 lenders | **Missed:** 1.30x and 1.23x. The busiest lender served 5.0%, which is the least that 16 copies allow among 30 |
| The flood's `records` | 6 jobs, 18 lenders | Met two marks. **Missed** the wait of demand reads: 185 ms at depth 1 and 16 at depth 8, but 2.4-4.1 deeper, against 2.05. The cause was not found |
| The same | 40 jobs, 120 lenders, twice | **Collapsed:** reads waited for seconds, in one run even with no prefetching. 640 threads shared the five cores. No older commit was run beside it |
| The flood's `lines` | 3 jobs of 8 threads, 12 lenders | 90-101 MB/s and waits of 10-14 ms with prefetching, and nothing unused. Without it 109 MB/s, so the throughput **missed**. Cut off before the modest job. An earlier run, beside the large `records`, collapsed too |
| `mixed` | 6 jobs of 4 threads, 18 lenders | 6 of 6 right through a kill. **Missed:** 2.8% of the prefetched bytes were unused, and 5% of one join's |

## The packages' own tests

`tests/numpy/check --tuned`, just before 00d6e31a, on four crowded cores. The outcomes were the stock wheels' for numpy's `lib`, `linalg` and `ma`, pandas' `reshape` and `libs`, and `test_unchanged`.
So they were for all 15,832 passing tests of `scipy.sparse`, but that run was stopped as it thrashed in pytest's last collections. `_core` was stopped after 18 minutes, at 7% of its tests, in `gc.collect`; it had exceeded its budget.
`groupby` was stopped at a quarter, `test_algos` before its verdict, and the other three did not run. All sixteen of the given Python jobs were right with the tuned folder, at 400 MB in 384 MiB.

### Every part, at ee383114 and after

The check's load and limits are unchanged. It ran in parts, with two to fifteen times more work than cores. One folder, tuned at ee383114, served all tuned runs. **No test's outcome differed from the stock wheels'.**
*Mended* means with [the fix of the budget](bugs/children-take-a-full-job-over-its-budget.md).

| Part | Build | Tests that passed | Seconds | Verdict |
|---|---|---|---|---|
| numpy's `lib`, `linalg`, `ma` | Mended | 4,702, 459, 4,368 | 73, 68, 41 | Passed |
| `scipy.sparse` | ee383114 | 15,832 | 798 | Passed |
| pandas' `indexing`, `test_algos`, `test_take`, `test_sorting` | ee383114 | 4,894, 639, 106, 141 | 391, 101, 6, 7 | Passed |
| pandas' `reshape`, `libs`; `test_unchanged` | Mended | 2,927, 1,137, 6 | 396, 9, 20 | Passed |
| pandas' `groupby` | ee383114 | 23,159 | over 3,306 | All tests had ended alike, within the budget. **Stopped** by hand in pytest's last collections, to free memory |
| `_core`, untuned | ee383114 | 35,152 | over 3,096 | All tests had ended alike. **Stopped** likewise, and **over its budget** |
| `_core` | Mended | 7% of them | over 1,441 | **Stopped** in the collector. It had a raised priority for its last nine minutes, which did not help |
| `_core`, in 640 MiB with as much ballast | Mended | 35,152 | 286 | Passed, with 28.9 GB fetched |
| `_core`, all collected, but only groups of tests that start children, and without the last collections | Mended | 960 | 177 | Passed, with a peak of 178.5 MiB |

**The collector's thrashing is no regression.** Side by side and untuned, 1a2f8d8f and ee383114 had each done about 4,800 tests of `_core` after 19 minutes, and fetched 19.8 and 21.1 GB.
pytest's heap is 450 MiB, and dozens of tests have the collector follow every pointer in it, with about 100 MiB of cache. That took half a minute or more each time.
Freezing those objects, a larger budget or smaller parts would each end it, and each would lighten the load. So the check stays as it is, and has still to pass in one run on a quiet machine.

## At 1bbe475d and after

| Check | Commit | Result |
|---|---|---|
| The tuned packages' own tests, whole and unchanged, three parts at a time and at a raised priority | 1bbe475d | Passed in one run of 37 minutes: all 13 parts, 93,522 tests. `_core` took 1,808 s |
| The planted bugs | 15469635 | 34 of 34 caught. The check first failed with nothing planted: its list of tests that should panic lacked one, and now comes from the source |
| The simulator, 84,000 of its 100,000 seeds | 1bbe475d | **[17 failed](bugs/rare-seeds-of-the-simulator-fail.md)** |
| Generated programs: 150 of `loops` and 150 of `shapes`, from 1000, of the soak's 7,500 | 636262fc | All agree |

These ran once for each commit, at full size, on an idle machine of 32 cores. **Each misses a mark, at both commits.**

| Load | 1a2f8d8f | 1bbe475d |
|---|---|---|
| The storm: the worst second after a freed section, against 70% | 56% | 54%. Its other marks are met |
| `mixed`: prefetched bytes unused, against 1% | 2.4%, and 49% of one join's | 3.2%, and 48%, on a disturbed host. 40 of 40 jobs were right at both |
| The hot lender's `one-minute`: a key and a range, against 1.1x | 1.08x and 1.37x; links 83% full | 1.10x and 1.10x; links 87% full, against 90% |
| The flood's `records`: demand reads' worst p99 wait, against twice the idle one | 741 ms against 5.8, at one depth | 262 ms against 4.1; it misses at four depths. `lines` and `quick-lines` meet their marks |

Not run at these commits: the long checker and its tours, the hot lender's two longer cases, the long fuzzers, the soak's slow tests, the long open bugs as a whole, Slurm, Kubernetes and the alerts.

## At 79026bdb

All ran once, within 40 minutes, on one machine of 32 cores. Its load was 80 to 250, and 10 to 150 for the fleet's loads. **No answer was wrong, and no data was lost.**
[The outside check of the promises](promise-runs.md#run-bc) has its own entry.

### Outside reproducers

| Group | Result |
|---|---|
| Wrong answers of 902e5cdf | 9 of 9. The one of [NaNs' signs](bugs/tuned-nan-has-another-sign.md), which is apart, still shows |
| A fleet's faults | 3 of 3 |
| Tools | 2 of 3. **`py-spy` still hangs** without `--nonblocking`, which is [an open bug](../tests/bugs/README.md) |
| All older, mended bugs | 177 of 181, in 12 minutes with nine at a time. The tuned packages take five more |

The other four are as at 0c93a12f:

- One needs swap, and did not run.
- One demands two copies on one host, and fails as it did at 902e5cdf.
- One could not check, as its control looks for the cluster's key in the first process, which [no longer has it](changed-tests.md#the-control-that-looked-for-the-clusters-key-in-the-first-process).
- `etcd-writer-reads-and-changes-heap` could not check. It opens a relay for each value in etcd that names a lender, and jobs' entries now name their witnesses, so it bound a port twice.
  A copy that opens one relay for each lender, and still rewrites every such value, passed.

### The soak

| Part | Size | Seconds | Result |
|---|---|---|---|
| `checker`, seed 1 | Whole: 60 clusters, 1,185 faults, 291,303 operations | 566 | Passed |
| `checker-further`, seed 1 | Whole: 33 clusters, 328 faults | 237 | Passed |
| `checker-tls`, seed 1 | Whole: 13 clusters, 76 faults | 68 | Passed |
| `checker-tours`, seed 1 | Whole: 12 clusters, 248 faults | 140 | **Failed** in `replaced-jobs`; see below |
| `faults-overlap-on-abc`, seed 801027, which [had failed](attack-on-the-mended-wrong-answers.md#found) | One cluster | 58 | Passed |
| `simulator` | 500 seeds of every story, from 4,000,000, of its 100,000; and the 18 rare seeds | 387, 24 | Passed. A seed takes about 3 s of one core, so the whole part would take over 80 hours of one |
| `differential` | 56 programs of `loops` and 71 of `shapes`, from 930000, of its 7,500 | 879 | All agree |
| `fuzz`, seed 1 | A quarter: 4.6 million inputs | 100 | Passed |
| `open-bugs` | The 20 long ones that show always or never | 310 | As listed: 19 show, and the firewall's does not |
| `numpy` | `lib`, `linalg` and `ma`: 9,529 tests | 67 | Passed |
| `slurm`, `kubernetes`, `alerts` | Whole | 74, 5, 21 | Passed |

**`replaced-jobs` said that a rerun had started beside a frozen job.** The lenders' logs show that the old job had ended, with its message of a cancellation, 0.2 s before the rerun's program began.
So its agent ran, although the tour had sent it `SIGSTOP`. The kernel wakes an agent when its link has news, and that job was under a second old; but what woke it was not seen.
The tour should demand that the old job has ended, and not that the rerun waits. It is unchanged, and was not run again. At 43d1da0b it failed on another seed, [for a reservation that waited](attack-on-the-mended-wrong-answers.md#found).

### The fleet's loads

They had their full sizes and their defences on, but only 16 cores, beside other work on the other 16.

| Load | Result |
|---|---|
| The storm | **Met its marks:** pauses of 26 and 42 ms, and 75% and 87% in the worst second |
| The hot lender's `one-minute` | **Missed:** 1.13x for a key and for a range, against 1.1x, with links 88% full, against 90%. The busiest lender served 1% |
| The flood's `records` | **Missed two marks.** Demand reads' p99 wait was 66 ms at depth 8 and 1,247 ms from depth 512, against twice 3.4. Throughput fell 15% beyond its best depth, against 10%. Both are worse than at 1bbe475d, on an idle machine |
| The flood's `lines` | Met its marks. `quick-lines` was cut off after four minutes, before its last depth and its verdict |

**Not run:** the planted bugs, numpy's `_core`, the tuned packages' own tests, the soak's slow tests, both parts of polars, the long open bugs that show only sometimes, the hot lender's two longer cases, the loads without their defences, and `mixed`.

## The fleet's loads with TLS, at 9f495ad4

Each ran once, at full size, on an idle machine of 32 cores. No answer was wrong.

| Load | Result |
|---|---|
| The flood's `lines` and `quick-lines` | Met all their marks |
| The flood's `records` | **Missed the demand wait:** 4.9 to 9.7 ms at four depths and 441 ms at depth 512, against twice 2.05. Throughput and the modest job met theirs |
| The hot lender's `one-minute` | **Missed:** 1.13x and 1.12x, against 1.1x, with links 84% full, against 90%. The busiest lender served 1% |
| `tests/networks/writers` | 55 MiB/s together with 4, 10 and 20 jobs. **A lender dropped one connection** with ten. The forty had not ended when the run was cut off at 400 s |

What stands in the way, as far as these runs show:

- **The hot lender loses its time in the first ten seconds,** at 19% and 65% of its speed, and then has 98 to 100%. The mark allows a loss of 5.5 s, and it is 6 to 7.
  Forty jobs must each copy a slab off the same two links of 100 Mbit/s, after two looks have agreed that those are hot. Nothing was tried.
- **Both loads are short of cores with TLS.** The hot lender's took 24 of the 32 on average, and `records` 18, in bursts. [The flood's mark needs cores to spare](fleet-on-one-machine.md#straight-through-the-store). That this is the cause was not shown.

Since then, the causes have been measured for [the flood](bugs/needless-copies-delay-demand-reads.md), [the writers](lender-write-storms.md#dropped-connections-at-ten-jobs) and [the hot lender](store-hot-means-saturated.md#where-the-first-ten-seconds-go). Each still misses a mark.

## At ccf3964f and 410ebb9a

All ran once, beside other work. **No answer was wrong, and no data was lost.**

| Check | Result |
|---|---|
| The outside reproducers of b145d9d3, but for those of advice and crawls | 65 of 70. A small step still takes four times as long, and [a worker's sync](bugs/workers-sync-is-refused-because-of-a-plan.md) was refused. Three could not check |
| The older, mended ones | 150 passed before the run was stopped, without those of packages and scale. Four ended as at 79026bdb |
| The store's simulator | 1,000 seeds of every story, of its 100,000: passed |
| The simulator of reruns | Cut off after 400 s, with 100,000 seeds and again with 10,000. **No verdict** |
| The planted bugs | Five no longer applied, and were written anew. Four of those ran, and were caught |

**Not run:** the simulator of risks, the other planted bugs, generated programs under faults, the long checker, the soak's full and lossy networks, the packages' own tests, and `mixed`.

## The last runs before 0.6.0

All ran once, beside other work. **No answer was wrong, and no data was lost.** The store and the choice of witnesses changed after 01e3fd62.

| Check | Commit | Result |
|---|---|---|
| The outside reproducers of b145d9d3 | caf385b7 | 76 of 80. A small step takes three to four times as long, `py-spy` fails, and [a short loop stayed on page faults](bugs/long-sweep-never-leaves-page-faults.md#what-is-left). One looks too early to check anything, and our copy of it passes. Two of the 76 could check only in a second run |
| The older, mended ones, without those of packages and scale | 73bae150 | 174 passed. Four could not check. The one that demands two copies on one host fails, as it must |
| The simulators of reruns and of risks | 01e3fd62 | 100,000 seeds of each story: passed. Built with optimisation, they take 20 minutes and 48 s on one core |
| That of reruns, with a new story | c0d7b5ec | 5,000 seeds of each: passed |
| The store's simulator | caf385b7 | 1,500 new seeds of every story, of its 100,000: passed |
| The planted bugs that the simulators, the cache and the sections must catch | 6564618d | 40 of 40 were caught |
| Generated programs | 73bae150 | 72 new ones, of the soak's 7,500: all agree |
| The wheel | 73bae150 | It installs in a new environment, and runs and syncs a job outside the checkout |

**Not run:** the 15 planted bugs that need a release build each, generated programs under faults, the long checker, the soak's full and lossy networks, the packages' own tests, and `mixed`.
