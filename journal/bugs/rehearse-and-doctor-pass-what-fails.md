# `rehearse` and `doctor` passed what would fail

**Status:** mended.

- **Found by:** a test of the tools from outside.
- **How it showed:** a run at five times its budget passed, and so did one that hung in a smaller budget. The doctor passed a hard `ulimit -v`, and a path with a space.
- **Cause:** a rehearsal compared sizes only if children were large, and took a stopped run for a slow one. The doctor had checks of its own.
- **Fix:** every run is judged by its peak, and a stopped one gives status 3. The doctor calls `farside run`'s own check of the runtime, and tries the reservation and the filter.
- **Test:** `rehearse.rs`, `a_job_whose_globals…` and `a_hang_in_a_smaller_budget…`; `addresses.rs`, `the_doctor_fails_just_where_no_job_can_start`.
- **Cost:** none.
- **Attempts to break it:** a test from outside found that a run was refused the room that the last run's orphan still held. Each run now waits for the last one's job to end: `a_run_waits_for_the_child_that_the_last_one_has_left`.
