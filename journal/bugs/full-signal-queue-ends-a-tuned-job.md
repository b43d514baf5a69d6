# A job ended if a real-time signal had to wait, and the queue of signals was full

**Status:** mended for one signal, and open for two.

- **Found by:** reading.
- **How it showed:** status 78, under `ulimit -i 0`.
- **Cause:** a signal that finds its thread in a tuned loop is sent again, and the kernel refused that.
- **Fix:** the thread keeps the signal's information, and sends [a reminder](../../crates/runtime/src/signalling/signal_queue.rs) that needs no place in the queue.
- **Test:** `a_signal_that_cannot_be_queued_again_still_comes` in `tests/e2e/tests/tuning/exits.rs`. It replaces a test that demanded the status.
- **Cost:** none.
- **What is left,** as `tests/bugs/two-real-time-signals-end-a-job` shows: a thread keeps one such signal. The job still ends if a second must wait before the first has been handled, as when a handler that allocates is interrupted.
