# After a finished restart, a new step took one stopped lender for several

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a lender had been restarted, and was long back. A second was stopped. In a full cluster, a new step's allocation then waited for 117 s, and said that several lenders were stopping.
- **Cause:** a restart is over once the successor has been known for 5 s, and a new process has known every lender only since its own start.
- **Fix:** the agent notes when it first saw each successor, and tells every process. Dropping the departure would have been shorter, but a successor is also the sign on which an allocation asks for turns.
- **Test:** `a_new_step_does_not_take_a_finished_restart_for_one_that_is_under_way`.
- **Cost:** one more time in each departure.
