# A leftover guardian killed other jobs' processes

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** about one in 100 short pipelines, in any job on the machine, had a process killed by `SIGKILL`. One guardian was sending that to a dead child's id every 10 ms.
- **Cause:** the guardian took a child for alive while its memory existed. A reader that waited for a page had kept that memory, so the job never ended, and whoever got the id was killed.
- **Fix:** it keeps a handle on each child, and signals and writes only through that. When Farside ends a job, a child whose process has ended is forgotten.
- **Test:** `orphans.rs`, `a_job_ends_although_a_reader_keeps_its_dead_orphans_memory`. It was not run without the fix, as it would kill strangers.
- **Cost:** one more descriptor in the guardian for each child.
