# `farside status` said that data had one copy while a lender was drained in good order

**Status:** mended.

- **Found by:** a tester of the operator's tools, and one who followed leads from reading the code.
- **How it showed:** about one report in fifteen raised the alarm, with all lenders up and two copies of everything.
- **Cause:** the lenders' reports are not of one moment, and only copies of the newest epoch count. One copy was seen before a move's
  fence and the other after it.
- **Fix:** `status` and `doctor` ask again, up to three times, and keep the alarm only for the slabs that lack a copy every time.
  If a lender stops answering meanwhile, the alarm stands.
- **Test:** `a_copy_that_was_seen_just_before_its_fence_is_a_second_copy` in `crates/lender/src/report.rs`; seen to fail without the further looks.
- **Cost:** up to four rounds of reports in place of one, while some data lacks a copy.
- **Attempts to break it:** a tester's notes: 1,113 reports during eight orderly restarts under load raised no alarm of one copy (30 said that room for repair was
  missing). A real loss beside a stopped job still raised it.
