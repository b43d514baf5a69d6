# More lines on which lld made another program

**Status:** mended.

- **Found by:** a tester of [the fix](lld-links-another-program-than-gnu-ld.md).
- **How it showed:** lld went back to an earlier archive whose definition was weak, or whose rival was a shared library or the system's. Static and partial links, and those with `-flto`, were not looked at.
- **Cause:** the test was a rule of thumb over strong symbols.
- **Fix:** first a model of GNU ld's search, and then [asking both linkers](rivals-beside-a-group-or-in-one-archive.md).
- **Test:** `rivals_that_are_weak_shared_or_static…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** a line that GNU ld cannot link is tried with it first.
- **Attempts to break it:** a tester's notes: a partial link, `-flto`, a shared library and repeated archives gave the stock output. Six lines still make another program:
  under `-static`, beside or in a group, within one archive, with two archives of one name, and with a common symbol
  ([rivals-beside-a-group-or-in-one-archive](rivals-beside-a-group-or-in-one-archive.md)).
