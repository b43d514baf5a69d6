# The tests that had been eased by 7f4d0a7

Each is back in its first form, unless that form is wrong. [Changed tests](changed-tests.md) has the verdicts of second readers.

## Put back

- `repair.rs`: 64 + 104 MiB, in both orders. `descriptors.rs`: 170 MiB. The simulator's small replacements in `whatever_is_granted…`.
- `many_sites_and_threads…` has its first bound, for which an arena now commits a 128th ahead instead of a 64th. The soak demands again that copies part in a full cluster.
- The guides' lenders have 128 MiB, and those for a hundred million small blocks 1,200.
- `speculation.rs` frees its tree. A million rows run in the soak.
- `changing_pages_next_to_a_held_mutex`: `mlock` must succeed.
- The checker: three scenarios lose two lenders of 160 MiB; jobs write during the drains of `tls-switched-on`; updates cover 64 blocks; one round in four is shared;
  and the short form has `bit-flip-during-updates` and `drain-taken-back`.

## Not put back

A second reader has confirmed each of these, except the simulator's.

| Test | Why its first form is wrong |
|---|---|
| `torture.rs` on lenders of 256 MiB; the drain of three in `fleet.rs`; `footprint.rs`'s two heaps of 2 GiB on four lenders of 1,200 MiB | Two copies do not fit the lenders that one loss leaves, so the refusal is promised |
| The fuzzer, if a job says that it thrashes or a tuning prints its progress | Both are true and documented, and depend on how busy the machine is. Outputs, statuses and time limits are judged as before |
| `atomics.rs`, `crowding.rs` and `shared_lines.rs` of the sections, with the governor on | They assert what a section does while it runs, and the governor may rightly switch it off. The model test runs under the restless governor |
| The simulator's `a_loss_takes_nothing…_standbys`, which is back as an expected failure | The job is owed 88 units, which leave 4 free, and the other job's standbys need 6. `another_jobs_standbys_are_not_taken…` makes its assertions at its own 84 units |
| A ranked list among 16 generated programs | Timed trials decide it. A campaign of 200 must have one |
| The checker's `kill_until_repair` | It only adds kills, and only while no repair is needed |
| A tile that must go on | That choice rests on which mode is faster |
| Two programs of `tuned.rs` that thrash | They run whole in the soak, as they take minutes |
| The flood's modest job without credits | No mark applies to it |

## Tests that could pass without checking

- Those that need cores, `unshare -m`, swap or a forbidden system call say that they were skipped, and `make test` counts them.
- The job whose descriptors are closed unseen must start, and [end with status 78](bugs/broken-job-ends-with-71.md).
- The job that runs out of mappings [must go on](bugs/full-map-count-ends-job.md), and the late child must give its local result.
- `sync-with-one-lender` is [explained](bugs/sync-returns-0-with-one-copy.md), and a budget beyond the machine [is refused](bugs/budget-beyond-the-machine.md).
