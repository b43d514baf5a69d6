# A tuned job with code at a usual address hung instead of being refused

**Status:** mended.

- **How it showed:** `a_tuned_job_that_dictates_a_usual_address_for_code_is_refused` hung in 2 of 22 runs on busy cores.
- **Cause:** the refusal was left to a thread that looks once a second. Meanwhile the unseen handler ran on the runtime's stack and touched far memory. The fault's handler and that thread both waited for the local heap's lock, which the interrupted code must have held.
- **Fix:** the job is refused when the code is placed, if a rewritten loop has run, and otherwise before the first one does.
- **The other unseen handlers** (a glibc that cannot be diverted, a very deep executable stack) could still hang in that way. They are now looked for by the thread that ends the process, which takes no lock.
- **Test:** the same, unchanged; and `a_handler_that_was_set_unseen_is_refused_if_it_is_stuck_above_the_allocator`, which hung without the second fix.
- **Attempts to break it:** none yet by anyone but its author.
