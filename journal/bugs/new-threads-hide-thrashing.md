# A job that started its threads anew for each batch was never seen to thrash

**Status:** mended.

- **Found by:** a test from outside, in the scenario `budget-grows`. It came with the [count of sleeping threads](../thrashing-is-measured.md).
- **How it showed:** two threads that updated a table at random were joined and started anew every 100 ms. The job gave no warning, did not grow, and was not ended by `--max-thrashing`.
- **Cause:** a period's waits were divided among all threads that had used far memory in it, as if each had lived throughout. Twenty short threads made the job seem 90% asleep.
- **Fix:** they are divided among [the most of them that lived at one time](../../crates/supervisor/src/agent/watch/threads.rs). A thread is known to live from the first to the last time that it was seen,
  by the sampler in far memory, or by the agent in `/proc`.
- **Not chosen:**
  - To add up the threads' lifetimes. A thread that only faults is not sampled while it sleeps. And eight threads that work for 200 ms of each second would count as 1.6 that never sleep.
  - To count those that live at the end of the period. It misses the same eight whenever the report falls into their pause.
- **Tests:** `retries.rs`: `a_job_with_a_new_thread_for_each_batch_thrashes_unless_it_sleeps_between_them`, whose program was seen to go unnoticed without the fix; and two of the count's own.
- **Cost:** the sampler reads the clock once more in each tick.
- **What is left:** a main thread that uses far memory between the batches counts as one more that sleeps, as it does beside lasting threads.
  Batches of 10 ms on crowded cores were not called thrashing either; the cause was not looked for.
