# One link carries most of a repair, while the other lenders idle

**Status:** open. Its reproducer is `tests/bugs/repair-comes-from-few-lenders`.

**Found by:** a test from outside, at b145d9d3.

**Promise:** none on speed. But writers wait for repairs, and a second death meanwhile can lose data (promises.md, 1).

**How it shows:** nine of 30 lenders are killed and replaced. Copies came from 2 to 5 sources; the busiest gave 34-70%. Three times one *target* took 75-90%. Each repair lasted as long as that one link needed: 3.8 to 7.1 times what eight even partners would.
On 120 machines, 10 GiB took 17 s. One source sent over a third, at its link's limit; all three timed-out pulls were from it (`one-lost-packet-fails-a-pull`).

**Who meets it:** every loss.

**Cause** (*confirmed* by lenders' counters): an object keeps a pair for 2 GiB, and sees only its own pairs' bytes (store/src/protocol/coordinator/layout/stripes.rs:17,100). Every job then chooses the source's emptiest partner, counting only its own pulls (replicas/search.rs:101).

**A fix of the kind:** lenders report the bytes shared with each partner; choose the least. Keep an object's *read* copies on few lenders, and rotate its second copies over their partners. Draw targets at random, weighted by room. Eight partners then allow 3.8 s there (estimate).

**At 902e5cdf:** shows.
