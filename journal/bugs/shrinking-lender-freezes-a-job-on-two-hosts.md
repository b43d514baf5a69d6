# On two hosts, a lender that shrank froze a job

**Status:** mended.

- **Found by:** a test from outside. b145d9d3 has it too.
- **How it showed:** one of two lenders was resized to less than it held. A `malloc` then waited "for a second host" without end, and so did a write beside a forked child. The lender waited for the job to free memory.
- **Cause:** a lender that shrinks is listed as draining, and so did not count as a host. A lack of room passed for a lack of hosts, which is waited for.
- **Fix:** one that answers, and is to keep some capacity, counts as a host that is full: for that wait, and in a refusal, by which the cache tells an outage.
- **Test:** `an_allocation_is_refused_while_one_of_two_lenders_has_more_than_it_is_to_lend`.
- **Cost:** none for a plain job. An allocation that used to outwait a passing shortage on such a lender's machine is now refused, as it is among three hosts.
- **What is left:** a lender that is to lend nothing at all looks like one that is being restarted, and is waited for.
