# A prefetch that failed ended a job that might never have read that data

**Status:** mended for every request that is sent ahead. Open for a page fault of a runahead slice.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** with both copies out of reach for the whole timeout, a job ended with status 69 over data that it had only prefetched.
- **Cause:** every failed read ended the job. The rule: prefetches change only speed.
- **Fix:** a failed fetch of a line that no thread is waiting for is dropped (the event `FetchFailed`, which is in the model check). That covers read-ahead and tiles.
  A stream or a gather whose read has failed is cleared before the loop can see it, and a sector stays empty. Only the read for the access that the loop is at ends the job.
  After a failure, loops read nothing ahead for five seconds, lest each round wait the whole timeout.
- **What is left:** a slice may read a few unbuffered pages in place. A fault's handler cannot tell that from the program's own read, and has no way to make a load fail.
  A trial read before each view was weighed, but views of small objects and of whole lines outlast it. A whole cure would end the slice or the twin by a signal when its fault's read fails. That has not been built.
- **Test:** `crates/cache/tests/failed_prefetch.rs` and `crates/sections/tests/failed_reads.rs`; seen to fail without the fix.
- **Cost:** a tuned job whose data is lost for good ends [a little after](sync-outwaits-its-timeout.md) its `--unreachable-timeout`. One small allocation for each of a buffer's reads; not measured.
- **Attempts to break it:** A second engineer found the three kinds of read that the first fix had left, and mended them. With one read ahead in 50 made to fail, and
  its memory filled with garbage, the sections' model found no wrong byte. Nobody else has tried the second fix.
  A tester's notes: about 100 outages of all lenders, of 1.3-1.9 timeouts, inside tuned and randomly planned loops, compared with a local run. 73 were survived and 30
  ended with 69; no answer was wrong. Twice a round under a random plan without the governor took over 40 s on crowded cores; not pursued.
