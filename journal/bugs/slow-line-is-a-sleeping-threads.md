# A slow Python job blames the line at which another thread sleeps

**Status:** mended.

**Found by:** a test from outside, at b145d9d3.

**Promise.** For Python the warning "names your script's line and what that has called" (docs/jobs/slow-jobs.md). `--stats` and `rehearse` give the same lines.

**How it shows.** Every time. A pyarrow group-by is at `job.py:12`. Add a thread that only calls `time.sleep(600)`, and the three costliest lines are all that sleep's, `job.py:6`. DuckDB's threads are misplaced likewise.
In a notebook under papermill the costliest line was ipykernel's `parentpoller.py:62`, for a `read_parquet`.

**Who meets it.** Jobs with a heartbeat or a poller, and notebooks, whenever a library's own threads do the work.

**Cause** (confirmed by the control). `crates/supervisor/src/agent/watch/python.rs:70,79` gives a thread without Python frames the place of the *first* Python thread, which is the newest. Line 111 passes over only those that wait in `threading.py`.

**Fix.** A thread without Python frames is charged to a thread whose innermost frame is in the package that owns the sampled code. Failing that, threads are ranked: one that runs or waits in a call,
one inside the standard library, one that the kernel shows asleep on a time, a descriptor or a child, and one in `threading.py`. The oldest comes first among equals.
To prefer the main thread was not enough: it may be the one that sleeps, and DuckDB is called with no frame of its own.

**Test.** `a_librarys_threads_are_charged_to_the_python_thread_that_called_it_and_not_to_a_sleeping_one`.

**Cost.** The agent reads one more small file for each Python thread at each look, if there are several. The job does nothing more.

**What is left.** An older thread that waits on a bare lock, straight from the script, looks like the caller of a library that has no Python frames, [if that caller only waits too](slow-line-is-an-older-thread-waiting-on-a-lock.md).

**At 902e5cdf.** Not tried.
