# Each process has a home, and things have the field's names

## The problem

A review of 902e5cdf found the stack of crates sound, but for two. `cli` had grown by half, to 10,900 lines, and held the commands, two daemons and the cluster's logic.
`runtime` had 63 modules side by side. And the code had a private language, in which a reader could not guess what a *notebook*, a *deputy* or an *errand* was.

## The move

| Was | Is |
|---|---|
| The crate `directory` | `cluster/src/directory` |
| `cli/src/run/admission`, `run/listing`, `reservations` | `cluster/src/admission` |
| `cli/src/{http,metrics,health}` | `cluster/src/monitoring` |
| `cli/src/{cluster,jobs,roll_call,bridge,placement,host,risks,values,variables,transient}` | `cluster/src` |
| The crate `guardian` | `supervisor/src/guardian` |
| `cli/src/run/{gate,succession,deputy}` | `supervisor/src/gatekeeper` |
| `cli/src/run/{mark,processes,detached,notebook}`, `family`, `tools` | `supervisor/src/os` |
| Most of the rest of `cli/src/run` | `supervisor/src/agent` |
| Each command | `cli/src/commands` |
| `runtime`'s modules | Ten folders, which [ARCHITECTURE.md](../ARCHITECTURE.md#the-crates) lists |

Two ways were weighed. A move by hand on a branch would have had to be merged with some forty fixes to the same files. So a script made it, and was tried on the unmended tree and run again on the mended one.
The second run took about a minute, and needed five new modules to be placed and one doc comment.

The script's first forms were wrong in two ways: it rewrote a `use super::*` inside a macro, and it made lines public that only *used* a private item.
Some 45 items had been `pub` in a program, and needed a doc comment in a library.

## The names

Older entries of this journal use the names on the left.

| Was | Is |
|---|---|
| succession, notebook, deputy | restart, checkpoint, fallback |
| commons, seat, estate | shared job state, process slot, orphaned heap |
| clerk, and its errand | descriptor thread, and its task |
| annex | overflow table; in a lender, overflow area |
| hearsay, errand, roll call | gossip, repair request, liveness probe |
| `MOST_`, `FEWEST_` | `MAX_`, `MIN_` |

A plain replacement would have been wrong for *errand* and *annex*, each of which meant two things. Fields such as `most_heap_bytes` keep their names, as some are keys of files that users read.

## Not done

There are still several readers of `/proc`, three wrappers of userfaultfd, and three ways to pass descriptors. The end-to-end tests are not grouped yet.
