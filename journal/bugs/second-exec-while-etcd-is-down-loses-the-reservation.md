# A second `exec` while etcd was down lost the reservation

**Status:** mended.

- **Found by:** a tester of [that fix](exec-beside-a-silent-lender-leaves-a-ghost-job.md).
- **How it showed:** etcd was down, and a job called `exec` twice, the second time in a blip. It got none of its reservation.
- **Cause:** the second handover waited for all of the first one's thread, which waited for etcd.
- **Fix:** it waits only for the first handover.
- **Test:** `a_handover_does_not_wait_for_etcd…` in `tests/e2e/tests/supervision/scheduling.rs`; its finder's script failed without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: A tester reran the finder's script in both forms, and tried five `exec`s around a blip (with etcd down and up) and four with
  a lender cut off at each. It held: a greedy job got none of the reservation, and all memory was freed at the exit.
