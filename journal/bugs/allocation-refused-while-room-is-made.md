# An allocation was refused while copies were moving to make room for it

**Found by** a test from outside: four full lenders were joined by two large ones on links of 300 KiB/s.

**How it showed.** An array that fitted was refused after 80 to 92 s, whatever `--unreachable-timeout` said.

**Cause.** A round of making room ended after 10 s even if its copies were moving, and counted as fruitless. Eight of those ended the effort. The allocation's own deadline ignored progress too.

**Fix.** Lenders' books count the bytes that arrive for new copies. A round, and the deadline of all that wait for it, run from the last such byte while the round's steps are under way, in this job or in those that it has asked.
A repair that waits for that room no longer counts the time as spent in vain, which could have ended the job. That was found by reading, and has no test.

The first mend passed in the simulator and failed the test from outside. A pull under `--bandwidth` took a whole piece at once and then slept for it, so twelve pulls showed no byte for 20 s. It now counts them as they cross.

**Tests.** `an_allocation_waits_while_the_jobs_own_copies_move_slowly_to_make_room` and the same for another job's copies. They have not been run without the fix; the test from outside failed before it, and passes now. `an_allocation_is_refused_if_the_copies_that_would_make_room_stand_still` holds the other side.

**Cost.** None where a round's moves take under 10 s. The protocol is now 18.
