# `explain` showed old lines for a plan that was kept across edits

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** after lines were added above a loop, `farside tune --plan` gave its accesses and sites their old numbers.
- **Cause:** a plan holds source lines, and was fitted to the new code only by its functions' names. The rule: what Farside shows
  is about the program as it is.
- **Fix:** a kept plan takes its lines from the new code. A site in a library's code loses the line of its caller if anything has moved.
- **Test:** `a_kept_plan_survives_edits_elsewhere_and_no_others` in `tests/e2e/tests/toolchain/builds.rs`; its commands were seen to show old
  lines without the fix.
- **Cost:** following a kept plan reads each module once more. Not measured.
- **Attempts to break it:** a tester's notes: lines were added in two places, and the kept plan then showed the same lines as a fresh tuning, in the summary and in
  `explain`. After the file was renamed the summary showed the new name.
