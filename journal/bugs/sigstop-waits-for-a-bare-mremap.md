# `SIGSTOP` did not stop a thread in a bare `mremap`

**Status:** mended.

- **Found by:** its author, as the cost of [an earlier fix](handler-takes-a-withdrawn-verdict.md).
- **How it showed:** whoever waited for the stop waited until `SIGCONT`.
- **Cause:** the call could not be withdrawn, as a handler that ran before its new start might have been given its result. The rule: a handler finds a call either complete or not begun.
- **Fix:** the call is withdrawn like any other. A handler's stand-in that finds its thread about to start a call again [claims the result](../../crates/runtime/src/interruptions.rs) from the gatekeeper, and puts it into the interrupted registers. That holds for `mmap` and `munmap` too, and for a handler that jumps away.
- **Test:** `gate.rs`: `a_job_stops_in_the_middle_of_bare_calls` makes its `mremap` again; `after_a_stop_a_handler_does_not_get…` also sends two signals together. The first hung before the fix, as its expected failure showed, and the second fails if the claim is left out.
- **Cost:** one request to the gatekeeper for such a handler.
- **What is left:** a second signal that arrives within the stand-in's first few dozen instructions is handled before the claim. Its handler would have to make the very same call, on the addresses that the first has freed.
- **Attempts to break it:** none yet by anyone but its author.
