# A member with `.ctors` that was never linked forbade tuning

**Status:** mended.

- **Found by:** a tester of [the fix](rivals-beside-a-group-or-in-one-archive.md) that asks both linkers.
- **How it showed:** the line went to GNU ld.
- **Cause:** all members were searched.
- **Fix:** only those that it takes are.
- **Test:** `members_of_one_name_and_old_constructors…` in `tests/e2e/tests/toolchain/relinking.rs`; seen to fail without the fix.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: a taken member with `.ctors` held in an ordinary archive; in a thin one its constructor no longer runs
  ([thin-archives-ctors-do-not-run](thin-archives-ctors-do-not-run.md)).
