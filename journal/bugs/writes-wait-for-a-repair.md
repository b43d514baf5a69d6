# After a crash, a write waits for its slab's repair

**Status:** open. The ways below were weighed on paper; none was built.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** the checker's `writes-during-a-repair` holds up the copying, and the writes wait as long. That breaks the saved promise 13.
- **Cause:** [a write must outlive one crash](write-during-repair-has-one-copy.md), and the lost lender's copy must stay whole, since a lender that seems dead may have the last one.
- **Write to the survivor and the repair's target:** that was the old design. The target cannot be read until it is complete, and the lost lender's copy misses the write. If the survivor then dies and the
  other returns, no copy is whole. It would be safe if the target kept a note of every written byte, for up to 128 MiB a slab outside its capacity, and could finish its copy from the stale lender around those.
- **Wait only for the pieces that the write touches:** the target then has those whole, and needs a bit for each. But one scatter touches them all; the write still waits for as long as the copying stands still;
  and the rest of the slab must again come from the stale lender.
- **Why neither was built:** both make a lender that has missed writes a source, and an incomplete copy the only holder of acknowledged bytes, across failed pulls and new targets. Today no
  incomplete or stale copy is ever read or relied on, and that is the whole argument that a read returns the latest write. It is possible, but it is a new protocol, and it would buy only time.
- **What bounds the wait:** a slab that a write waits for is repaired before all others, so the write waits for little more than that slab: about 1 s for the largest, at 25 Gbit/s.
- **Test:** `tests/bugs/writes-wait-for-a-repair`, an expected failure.
- **Cost:** none; nothing was changed.
