# A sync failed for a lost copy of local memory, which it could have made again

**Status:** mended.

- **Found by:** a test from outside, in which a firewall rejects a lender, and then both ends of the slow repair die.
- **How it showed:** the job's next sync could fail, although the rejected lender was back with all far data. That depended on timing: it did not show in 57 runs at 0e2a4fd6.
- **Cause:** the test supposes that the target has no complete copy. In each of 48 runs that were read, it had one: the 2 MiB for the copy of the local pool, which is mostly zeros and crosses at once. That slab is then lost. A sync replaced such slabs only at its start, and only if new lenders were known by then. A second cause came out of the new test: two dead lenders that had copies, beside their two successors, counted as a cluster that must keep standbys, so no new slab was ever granted.
- **Fix:** such slabs are *expendable*. Once one is out of reach and two hosts answer, its writes and all syncs come back at once, and the sync replaces it and begins again. A dead lender counts towards standbys only while it is listed.
- **Test:** `a_sync_that_begins_with_both_copies_of_local_memory_lost…` in `repair.rs`; seen to fail without the fix.
- **Cost:** none.
