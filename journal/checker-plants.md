# What the planted bugs showed

All twelve [plants](../tests/plants/README.md) are caught by a check that `make test` runs. Eight were also tried, once
each, against the outside checker's short form.

| Plant | Its own check | The outside checker |
|---|---|---|
| Acknowledge after one copy | simulator | 10 violations: stale reads |
| Read a copy that missed a write | simulator | 169 violations, nearly all wrong reads |
| Repair lands over a newer write | simulator | only as hangs |
| A late prefetch over a newer write | cache's races, after a new test | 1 stale read |
| A hint drops dirty data | cache's races | 224 violations: stale reads |
| A field left out of a selection | sections' model | **missed** |
| No drain at a release | sections' model | 290 violations: stale reads |
| A stale version at an acquire | sections' model | **missed** |

The cache's races missed the late prefetch at first. `a_prefetch_that_a_drain_has_overtaken_is_dropped` now makes that order
of events on purpose.

The checker's clients work on one field at a time, and that plant leaves out the last of several. Why it misses the stale
version was not looked into. So neither kind of check can stand in for the other.

The first run of the sections' model had not ended after four minutes, with nothing planted. Its lines had 9 MiB, so held
lines were evicted, and each fault on one fetched 2 MiB again. Such a line now comes in pages until it is hot. On a busy
machine the test got through 6 of its 48 turns in 40 s before, and 35 after. The same rule for a resident's lines did
`join` no good, and was taken back.
