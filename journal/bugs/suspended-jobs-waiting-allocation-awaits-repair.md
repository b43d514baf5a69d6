# An allocation that waited in a suspended job awaited repair for as long as it slept

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** all lenders were restarted, an allocation waited, and its process got `SIGSTOP`. Once the lenders were back, `under_replicated_bytes` stayed at that allocation's size, in 7 of 7 tries. That stops a rolling restart which goes by `status`.
- **Cause:** with two hosts lost, a job's size is compared with the lenders' reports. It includes open requests, as a half-granted slab could stand in for a hidden one. But it also included those that wait for room, which no lender has.
- **Fix:** the store tells a third figure, of the slabs that some lender has been asked for, and the agent gives that. It is stored before the requests are sent. A quota still counts all.
- **Test:** `an_allocation_that_waits_in_a_suspended_job_awaits_no_repair`.
- **Cost:** one more number in each process slot.
- **What is left:** a job that is suspended just between a request and its answer, to lenders that are then lost, still counts until it wakes.
