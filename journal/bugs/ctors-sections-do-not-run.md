# Constructors in `.ctors` did not run

**Status:** mended; but such a program is [not tuned](../../tests/bugs/README.md).

- **Found by:** a tester of the comparison of constructors.
- **How it showed:** with `-fno-use-init-array` the untuned program skipped its constructor.
- **Cause:** GNU ld moves `.ctors` into `.init_array`, and lld does not.
- **Fix:** GNU ld links such a program, as in [the case of rival archives](lld-links-another-program-than-gnu-ld.md).
- **Test:** `what_lld_would_link_otherwise_than_gnu_ld` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** it is served by page faults.
- **Attempts to break it:** a tester's notes: they still do not run under `-static` ([rival-definitions-that-the-link-misses](rival-definitions-that-the-link-misses.md)),
  and in Rust without lld the link now fails ([link-given-to-gnu-ld-fails](link-given-to-gnu-ld-fails.md)).
