# A local step with threads aborts if a timer fires while it changes its user

**Status:** open. Its reproducer is `tests/bugs/change-of-user-aborts-under-a-timer`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** A child that runs locally is an ordinary program (docs/reference/limits/processes.md). limits/system-calls.md and CHANGELOG.md now state this abort as a limit. It had no test.

**How it shows.** Under a timer of 1 ms without `SA_RESTART`, 9 of 3,000 calls of `setresuid` fail. With a second thread glibc aborts: status 134, every run.

**Who meets it.** Jobs that start as root, and drop to a user in a static or local step that has a timer or a `SIGCHLD` handler.

**Cause.** Since c24b8063 the filter stops every change to another real user, and a stopped call can be interrupted (*confirmed*: journal/bugs/another-users-child-ends-the-job.md).

**A fix of the kind.** Stop no such call. Have the guardian check its caller's credentials at each request, and take a small child's own userfaultfd out of its reach at the fork, if the job may change its user.

**At 902e5cdf.** Does not show.
