# `--stats FILE` wrote through a symbolic link at `FILE.part`

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** it was suspected, and then shown: with a link at `FILE.part`, `farside run` overwrote the link's target. In a shared
  folder another user can leave one.
- **Cause:** the draft was opened by a name that is easy to guess. The rule: a name that the user did not give is created, never opened. The
  only other draft of that kind is the profile's, which lies in the tuner's private folder.
- **Fix:** what is there is removed, and the draft is created exclusively. If that fails, only the final figures are written, in place.
- **Test:** `the_statistics_are_never_written_through_a_link_that_someone_left_beside_them` in `tests/e2e/tests/supervision/run.rs`; seen to fail
  without the fix.
- **Cost:** one more system call a second.
- **Attempts to break it:** A second engineer tried a link and a folder in the draft's place; neither is written through. Found that with such a
  folder the final figures are written in place, and so follow a link that was put at FILE itself during the run, as a shell's `>` would.
