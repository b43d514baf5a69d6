# One crash gives away a cut-off orphan's heap

**Status:** mended.

- **Found by:** a test from outside of the fixes to leases and reservations.
- **How it showed:** an orphan had no lease, and no lender could call its agent. One lender crashed, and another job took its heap, in 3 tries of 4.
- **Cause:** [its guardian kept a connection](orphan-without-a-lease-loses-its-heap.md) to only one lender.
- **Fix:** it keeps one to each holder of a slab.
- **Test:** `an_idle_orphan_needs_no_lease_to_keep_what_it_has_inherited` in `leases.rs` demands both connections.
- **Cost:** if an idle orphan's machine dies, it counts as connected until TCP's keepalive ends: its memory came free after 157 s, against 20.
