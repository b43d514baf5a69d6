# Lenders repaired slabs that a suspended job had freed

**Status:** mended.

- **Found by:** a test from outside, at 1a2f8d8f.
- **How it showed:** a job frees a table while a lender is paused, and is suspended. The lender returns, and its 120 MiB of freed slabs are copied into the room for repair. Two later crashes, 28 s apart, end the job.
- **Cause:** a release was told once, to the slab's own lenders. They remembered 64, and caretakers heeded those only for half-made copies.
- **Fix:** each second the job tells every lender the gaps between its living slabs' serial numbers, as far as they are new to that session; at once, if a released slab's lender is away.
  A lender drops what it has of those. Caretakers take the union of all that they see, and keep it, so newcomers learn it too. The serial number has 40 bits in place of 32, so that it need not wrap.
- **Rejected:** a longer list of ids, which has no bound. There is at most one gap for each living slab.
- **Test:** the simulator's `slabs_that_were_freed_while_their_lender_was_away…`.
- **Cost:** one small command for each lender, in a second in which slabs were released. A heap has at most 16 million slabs, which is 32 TiB or more.
