# The doctor called data safe that it had not seen

**Status:** mended, in words. `farside status --json` still has sums of 0 then, beside lenders of which none is `up`.

- **Found by:** a tester of the operator's tools.
- **How it showed:** with no lender answering, the doctor said that all had two copies and that TLS was off, and `status` that nothing awaited repair.
- **Cause:** no reports were taken for no risks.
- **Fix:** both say that nothing is known.
- **Test:** `neither_the_doctor_nor_the_status…` in `tests/e2e/tests/cluster/operating.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: The finder's case passes, and the doctor still passes healthy clusters of four shapes. It held.
