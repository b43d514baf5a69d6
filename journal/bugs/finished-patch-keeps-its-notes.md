# A finished patch kept its notes

**Status:** mended.

- **Found by:** a tester, by reading.
- **How it showed:** notes of small writes stayed for as long as their slab. They used up the lender's allowance, after which writes waited for each later repair.
- **Cause:** such notes went only when their piece landed, and a piece that has been written whole is never asked for.
- **Fix:** the end of a pull replaces all notes by one.
- **Test:** `a_finished_copy_keeps_no_notes…` in the lender's ledger, which fails without the fix.
- **Cost:** none.
