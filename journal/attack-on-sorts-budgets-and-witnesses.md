# An attack on the new sorts, budgets, racks and witnesses

One hour, by someone who wrote none of them, on 16 cores with a load of 60 to 440. So no time here is a measure of speed.
Most of it was at 961719c5. The text keys, narrow gathers, hinted columns and the bound on sends were tried in a merge of their branches, shortly before they landed.

## Found

| What | State |
|---|---|
| A replaced job ran beside its rerun behind a firewall that refuses calls. A rolling update of pods made a job stand still without etcd, and its rerun wait for ever | [Mended](bugs/witnesses-are-known-by-address.md) |
| A depth-first sort that may call `delete` shows a program's own `operator delete` another order, if a move frees something | It landed as b899ec80, and was taken back in 1cda41de |
| A `qsort` of `char *` by `strcmp` fetched nothing ahead | Mended in 98bb84aa |
| While a job's agent is stopped, two lenders are drained and then killed. `status --json` then gives `null` for `under_replicated_bytes`, for all of two minutes, although the others hold two copies of everything. So the outside scenario `agent-lost` failed on seed 77002, at bdbd0c05. No answer was wrong | Mended. Drained lenders counted among the [two silent hosts that could hide a slab](bugs/status-counts-unseen-data-as-safe.md) |
| With a `PROT_NONE` guard behind its indices, a `qsort` took 117,190 single misses in 96 MiB. Without the guard, it took 547 in 64 MiB | Open. The cause was not looked for |
| `qsort`s of small groups between writes to their rows, and a comparator that itself sorts bytes of its row, had not ended after two minutes in 32 MiB | Open. Not compared with an older build |
| Four `farside budget +100MiB` at once added 200, and two said after 30 s that the job had not answered, although it had | [Mended](rescuing-a-job.md#changing-the-budget) |
| `farside budget NAME 48MiB` for a job that thrashes under a ceiling succeeds, and says that it now has 128 MiB. The ceiling stays unless `--max` is given | [Mended](rescuing-a-job.md#changing-the-budget) |

## Held

| What | Load |
|---|---|
| The outside check of the promises, on a new seed | 55 of 56 scenarios: 7,533 answers and 255 faults. In the other a `qsort` [crawled](bugs/qsort-of-wide-rows-crawls.md). `jobs-given-up` was left out, as it [deadlocks](changed-tests.md#changes-after-that-reading) |
| 18 of its scenarios and two of budgets, on the merge | 4,054 answers and 138 faults |
| `std::stable_sort` | 47 sorts of elements of 1 to 512 bytes, at up to 18 lengths, by comparators with NaNs, cycles, state, effects and exceptions. At `-O1`, `-O2`, `-Os` and `-flto` |
| `qsort` | Comparators that write, call `read`, divide, jump out or read the array; in threads, a child and a signal's handler |
| Picked addresses | Builds and walks of sparse rows, backwards, packed, and from three threads |
| Text keys and narrow gathers | Inserts and edits of keys in the loop, texts of over 256 bytes, misaligned rows, and three threads on different fields of the same rows. Lenders were paused in turn, and one was killed |
| Hinted columns | Partitions of 64 to 200 bytes, misaligned, then poked, moved, discarded and scanned with another stride; under the same faults |
| `farside budget` | Orders between 56 MiB and 4 GiB to tuned jobs of up to 16 threads, and to a pool, under faults. Single processes came down within 6 s. The pool once still had 140 MiB of 128 after 2 s |
| `--local-memory-max` | A job that lacked 300 MiB stayed below its ceiling of 128 |
| Racks | 30 losses of a whole rack, of two or four, whenever `status` said that one is survived; some while jobs and agents were stopped |
| Caretakers' circles | 20 lenders, suspended jobs and 66 overlapping faults |
| Witnesses, in namespaces | etcd down alone, with a dead lender, with a killed agent, and after restarts in place: no stand of over 0.1 s. Partitions that drop packets: no job ran beside its rerun |
| `--learn-from` | Another program's file, absurd costs, and a job that was killed with its container. An empty or cut file is refused with status 78 |

## Wrong guesses

Two differences were the tests' own. One assignment read the sort's uninitialised buffer, and one `madvise` rounded an address, which differs between allocators. A first firewall also dropped its own refusals, and so hid the bug.

## Not tried

Growth under a cgroup's limit, Python and Rust, the shared verdict on slow lenders, and links between real machines.
