# A piped script that was a word of its own failed the link

**Status:** mended.

- **Found by:** a tester of [the fix](piped-version-script-fails-the-link.md) for the form with `=`.
- **How it showed:** `-Wl,--version-script,/dev/stdin` was found empty.
- **Cause:** only one spelling was looked at.
- **Fix:** both are, and `-T`.
- **Test:** `rivals_beside_a_group_or_in_one_archive…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Eight spellings of piped scripts and lists all linked, with the stock build's output and number of exports.
