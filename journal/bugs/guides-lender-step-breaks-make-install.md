# The guide's step for a lender broke an installation on the same machine

**Status:** mended.

- **Found by:** a tester of the operator's tools.
- **How it showed:** no job started there, and `farside doctor` passed.
- **Cause:** it put a lone `farside` in place of the link that `make install` had made.
- **Fix:** the guide says `make install`, and the doctor always looks for the runtime.
- **Test:** `the_doctor_takes_neither_reserved…` in `tests/e2e/tests/operating.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** none yet by anyone but its author.
