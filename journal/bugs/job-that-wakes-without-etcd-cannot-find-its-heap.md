# A job that woke while etcd was down could not find a heap that had moved

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** all lenders were replaced at new addresses beside a suspended job. It woke during an outage of etcd, and ended with status 69 after its timeout.
- **Cause:** the timeout ran although the job had no way yet to know where its data was.
- **Fix:** after a gap of two seconds in its clock, no read or write times out until the job finds that it lacks no lender, or [its deputy](job-without-agent-cannot-find-its-moved-heap.md) has read etcd (`store/src/control/waking.rs`). It says that it waits. A list from the agent does not count, as it may have lain in a socket since before the suspension.
- **Test:** `a_resumed_job_outwaits_an_outage_of_etcd` in `without_an_agent.rs`.
- **Cost:** a job that wakes after its whole cluster was shut down waits, and says so, until it is ended.
- **At first** it gave up after an hour, which lost a heap that was whole. See `a_job_that_lacks_its_lenders_waits…`. Allocations and syncs may still fail meanwhile, which loses nothing.
