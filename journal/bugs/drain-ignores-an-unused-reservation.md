# A drain or a resize took what a job had reserved

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** three of five lenders were drained beside a job that had yet to allocate its `--reserve`. It was then refused within that.
- **Cause:** only slabs were counted.
- **Fix:** both commands add what running jobs have reserved and not allocated, and refuse if that would not fit. After a drain, two copies must fit; after a resize, their repair too, as jobs then insist on it.
- **Test:** `neither_a_drain_nor_a_resize…` in `shared_reservations.rs`.
- **Cost:** such a drain is refused. A lender whose machine runs short still shrinks.
