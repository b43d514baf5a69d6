# Ten more programs, and what their first run showed

**The question.** `bench/programs/unseen` had guided the work on cliffs and on the general tier, and its median had fallen from 6.8x to about 3.4x. Did that carry over to programs that nobody had studied?

**It did not.** [Ten new ones](../bench/programs/README.md#first-runs) ran once each on a quiet machine, at 4 GiB with 8% local and 4 threads, four at a time. Every run that ended was right.

| | e301a37: all-local, far, s | Slowdown | 44a6401d | Slowdown |
|---|---|---|---|---|
| `audience-reach` | 6.5, 29.2 | 4.5 | 6.7, 49.6 | 7.5 |
| `basket-affinity` | 7.4, 20.0 | 2.7 | 6.9, 24.9 | 3.6 |
| `call-rating` | 4.6, 18.9 | 4.1 | 4.2, 19.4 | 4.6 |
| `click-sessions` | 2.2, 11.7 | 5.4 | 2.1, 12.2 | 5.7 |
| `customer-dedup` | 7.8, 30.9 | 4.0 | 7.9, 46.9 | 5.9 |
| `fraud-rings` | 6.8, 32.9 | 4.8 | 7.5, over 75.0 | over 10.0 |
| `order-revenue` | 5.2, 16.5 | 3.2 | 5.8, 15.8 | 2.7 |
| `seller-trust` | 8.7, 26.9 | 3.1 | 6.0, 20.0 | 3.3 |
| `stock-ledger` | 5.1, over 51.0 | over 10.0 | 5.6, over 56.0 | over 10.0 |
| `trade-marks` | 3.3, 7.3 | 2.2 | 3.4, 8.7 | 2.5 |
| Median | | 4.0 | | **5.2** |

Four were a quarter slower or more than before the pager and the tier were rebuilt. The mark is a median of 3x, with all within 10x.

## `customer-dedup`: twins ran past their thread's chunk

Figures here and in the next two sections are single runs on 8 cores of a busy machine, where like runs differ by a third. Every answer that we compared was right.

A twin guessed its way past OpenMP's call for the next chunk. A trace of passes showed that a shallower loop then became the strands' boundary, which left a pass with one strand, and the real run with misses.
A twin now stops there, as it does at the end of buffered input. At 2 GiB:

| | `match`, s | Spines' steps, millions | Later passes | Whole run, s |
|---|---|---|---|---|
| e301a37 | 6.8 | | | 18.8 |
| Before | 11.9, 10.8 | 591 | 6,348 | 27.6, 30.1 |
| The call blocks the twin | 6.3 | 284 | 4,491 | 19.3 |
| And a blocked spine counts no later loop | 6.7 | 147 | 1,113 | 21.1 |

The second step gained counts, but no time that we could measure. The program of `a_twin_stops_at_the_end_of_its_threads_chunk` has 26 to 57 misses, against 938 to 998.

**At 4 GiB it is about level with e301a37, and no better:** 34.9, 23.6 and 28.0 s, against 27.0, 29.8 and 27.3, in pairs. `generate` was slower in all three, at 3.2 to 4.1 s against 2.5 to 2.8; we did not look for the cause.
After the first pair we blamed `cluster`, a union-find in one thread. But that took 14.1, 9.6 and 10.3 s, against 7.6, 10.6 and 13.1.
A sector there costs about 4,000 cycles of looking ahead, against a mark of 0.4 µs for all its work. We did not find the cause. A trace shows some windows cut short after most of their misses were taken for barren.

On programs that did not guide the change, at 1 GiB: `title_similarity` took 6.9 s against 7.9. `mule_rank` took 29.7 s, and was stopped at 35 without the change; but its `build_graph` took 17.3 s against 13.5, and it thrashes either way.

## `stock-ledger`: polls that left no time for the loop

Its `replay` took 3.2 s at 2 GiB, and was not done after 38 s at 4 GiB. A gather goes through 360 objects, of which only some can be pinned. Each poll bid again for half of them, under the lock that all threads share.
The profile had 130 thread-seconds in the runtime, mostly at loops' headers, and much of it in waits for a lock. Once those bids take a millisecond, the next poll is due as the last one ends; and the governor counts that time as the program's own.

A gather now stops at its first refusal in a poll, except for the object that it is using, and goes through the objects in random order. `replay` then took 9.6 and 4.7 s, against 2.3 all local, and the whole run 25.1 and 11.5 s.
No test covers this, as no count shows it.

## `call-rating`: not mended

At 4 GiB it took 13.3 s, of which `dedup` is 8.8, against 1.3 all local. That loop fills a lock-free set by compare-and-swap, and spends 16 thread-seconds looking ahead. We changed nothing for it.
A run that shared its cores with a build took 57 s.

## `fraud-rings`: a trial that could not end

**Its time had two modes.** At 4 GiB with 4 threads, one run took 34.9 s, against 34.7 on e301a37. Another was still sorting after 50 s, with 60% of its samples in twins and sectors.

**The cause.** An unplanned loop in the parallel quicksort was blamed for all of its thread's waits, which were mostly those of the planned partition. So it earned a trial of its general version.
By our reading, an iteration then held a whole branch of the recursion, and general code calls general code. Recordings show that soon after such a trial no thread reported again, so the governor could not go back.

**The fix.** A general version would take over the planned nests under it, at 200 ns or more an iteration. So while those run faster than that in a thread, its unplanned loops count as drivers, and earn no such trial.

| 1,200 MiB in 100 MiB, three seeds side by side on 8 cores | Before | After |
|---|---|---|
| Runs in which reports ceased, and the sort had not ended after 45 s | 2 of 3 | 0 of 3; the sorts took 14.7-15.0 s |
| Overhead that counted towards that trial | 0.15 and 0.23 s just before it | Under 0.01 s |

**This removes the reason for the trial, and not the trap.** General code still cannot be left in the middle of a callee. The fix was not timed at 4 GiB, nor on `bench/programs/unseen`. `trade-marks` and `click-sessions` were not looked at.

## `audience-reach`: tiles over small blocks

Its `reach` phase visits bitmaps of some 30 KB that lie all over an arena. A tile fetched a whole line for each, and more ahead if the jumps went one way. e301a37 did so too. Our guess is that the governor never left the tiles because ten sections shared the blame.
**Commit b7774af1 was not adopted,** as it has no test, the end-to-end tests did not run on it, and it costs `spill_join`. In it a planned tile leaves an arena's line to faults, unless the loop comes from the line beside it or enters at its near end. Single runs at 4 GiB, on a busy machine:

| | Seconds | Of which `reach` | GiB read | GiB written |
|---|---|---|---|---|
| e301a37 | 26.7 | 16.9 | 43 | 10.0 |
| 034f8518 | 29.9 | 18.9 | 50 | 9.8 |
| **With the rule** | 25.6 | 14.4 | 10.5 | 6.0 |
| With it also for the tiles that the governor gives to other sections | 27.8, 24.4 | 15.6, 14.2 | 10.8, 10.5 | 5.9, 5.6 |
| 034f8518, **not tuned** | 19.6 | 7.8 | 13.7 | 5.8 |

So the 49.6 s above did not recur, and tuning still makes this program slower: general code and its loads remain in the profile.

**What it costs.** These ran at 1 GiB with the wider rule. `tag_groups` took about 15% longer, so that rule was narrowed; it was not run again. `spill_join` read 2 to 23% more, and took 9.1, 8.0, 5.6 and 8.9 s against 6.0, 6.7, 5.4 and 9.6.
Its tiles are planned, so that loss probably remains. `chunked_frame`, `csv_frame`, `string_frame`, `string_join` and `mutual_friends` read the same, and `tag_index` 14% less. `bench/programs/unseen` was not run.

## `basket-affinity`: no cause found

One run each took 26.4 s at e301a37 and 28.4 s at 034f8518, with the same bytes and the same time in the runtime. Misses in `to_csc` took 1.1 s against 0.2. Nothing was changed.
