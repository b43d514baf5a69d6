# Every small step took ten times as long

**Status:** mended in part. A step takes about a third of the time that it did, which is still [three to four times](../dormant-steps.md#a-second-round-of-cuts) a stock one's: `tests/bugs/small-step-costs-several-stock-ones`.

- **Found by:** a test from outside.
- **How it showed:** 600 calls of `basename` and `date` took 0.7 s by themselves, and 7 s as a job.
- **Cause:** each step started and ended 92 threads, and a whole cache. It also built the tables of an instruction decoder, and made hundreds of `dlsym` calls.
- **Fix:** a step is [dormant](../dormant-steps.md) until it needs far memory. That page has [the figures](../dormant-steps.md#cost).
- **Test:** no test asserts a speed. `a_small_step_takes_one_process_id` in `tests/e2e/tests/processes/dormant_steps.rs` shows that no thread is started; seen to fail without the fix.
