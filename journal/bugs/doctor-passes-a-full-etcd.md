# `farside doctor` passed an etcd that refused every write

**Status:** mended.

- **Found by:** a tester of the operator's tools, as a lead.
- **How it showed:** with etcd's alarm `NOSPACE` on, no job could start, and the doctor found nothing wrong.
- **Cause:** it only read.
- **Fix:** it also writes a key that nobody reads, and that lasts a few seconds.
- **Test:** `the_doctor_fails_an_etcd_that_takes_no_writes` in `tests/e2e/tests/cluster/operating.rs`; seen to fail without the fix.
- **Cost:** the doctor needs the right to write to etcd, as every job does.
- **Attempts to break it:** a tester's notes: On four shapes of cluster the doctor failed while etcd's alarm was raised, and passed before and after. It held.
