# Reruns, and etcd in a large cluster

[The study of failures](study-failures.md) found these.

## A dead job blocked its own rerun

Lenders [cannot tell](bugs/killed-container-keeps-its-memory.md) a dead job from one that is cut off. The scheduler can, so `farside run --replaces` says it.
It ends a living job too: a lease outlasts its machine by 10 s, and a rerun may come sooner. The new job registers with the old one's place first, and only then frees the memory, or the next in the queue would get it.

A program that crashes together with its container [now frees its memory itself](bugs/crash-in-a-container-keeps-its-memory.md).

## Work that grew with the square of the fleet

| | Before | Now, one run | By |
|---|---|---|---|
| Leases asked of etcd for each job, on 60 lenders | 45-57 | 3.0 | Lenders announce an exit in turn, a second apart, and only if nobody has |
| Cores of 240 lenders beside a dead one; 0.25 without | 1.45 | 0.25 | The roster is parsed only when it has changed, and at most once in 4 ms for each member |

A lender also no longer mirrors the roster a second time to find its orders. With 1,000 lenders its list may be 4 s old, which is more than a job allows for when it takes that list.
Neither 1,000 lenders nor 200 jobs at once were run again.

A first version parsed only when the mirror was marked as changed. The agent's wait takes that mark off, so it never saw a change; the directory's tests caught that.

## Writes during a repair

These [go on again](store-patches.md).

## Attempts to break it

**What held.** A rerun got the memory of a job that was writing, suspended, dead or past an `exec`, also beside a paused lender, and the place of one that waited. It left another owner's job of that name alone.
One that could not start, for a wrong path or too large a reservation, ended nothing. A job that exited without its agent had its memory back within 3 s of the return of a paused lender, or of etcd.

**What broke.** [Two reruns at once](bugs/two-reruns-both-run.md), which is mended. A living job lost its memory 0.2 s before it was killed, and meanwhile advised adding a lender; now the rerun waits up to 2 s for its end, which has no test. These are open:

- A job that is suspended in the queue has no entry after 10 s, so it is not found. When it wakes it now looks for a later job that replaces it, by the machines' clocks, but misses one that has ended.
- A job that waits in the queue, or is stopped while its agent runs, is killed before it says why.
- Without its agent, the old job says that its memory was taken, and ends with status 69 only after `--unreachable-timeout`.

Not tried: a job whose network is really cut, and exits among more than three lenders.
