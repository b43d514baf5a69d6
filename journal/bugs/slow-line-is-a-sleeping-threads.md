# A slow Python job blames the line at which another thread sleeps

**Status:** open. Its reproducer is `tests/bugs/slow-line-is-a-sleeping-threads`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** For Python the warning "names your script's line and what that has called" (docs/jobs/slow-jobs.md). `--stats` and `rehearse` give the same lines.

**How it shows.** Every time. A pyarrow group-by is at `job.py:12`. Add a thread that only calls `time.sleep(600)`, and the three costliest lines are all that sleep's, `job.py:6`. DuckDB's threads are misplaced likewise.
In a notebook under papermill the costliest line was ipykernel's `parentpoller.py:62`, for a `read_parquet`.

**Who meets it.** Jobs with a heartbeat or a poller, and notebooks, whenever a library's own threads do the work.

**Cause** (confirmed by the control). `crates/supervisor/src/agent/watch/python.rs:70,79` gives a thread without Python frames the place of the *first* Python thread, which is the newest. Line 111 passes over only those that wait in `threading.py`.

**A fix of the kind.** Prefer the thread whose innermost frame is in the package that owns the sampled code, and otherwise the main thread.

**At 902e5cdf.** Not tried.
