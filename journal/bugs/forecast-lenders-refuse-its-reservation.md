# The lenders that `farside rehearse --scale` names refuse the `--reserve` that it names

**Status:** mended, since a reservation that the sizing rule allows [is admitted](sized-cluster-refuses-a-reservation.md). Its reproducer is `tests/bugs/forecast-lenders-refuse-its-reservation`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** It "says which budget, reservation and lenders a larger input needs" (CHANGELOG.md; docs/jobs/rehearsing.md; promise 189).

**How it shows.** Every time. The verdict is `--reserve 1638MiB`, and "lenders with 3.4 GiB in all, one lender more". On that empty cluster, of 5 or of 9 lenders, the job does not start:
"even the empty cluster has no room", status 78. With a fifth more it runs. By the sums, so it is at any size: the manual's own example needs 736 GiB, not 686.8.

**Who meets it.** Whoever sizes a cluster by the forecast.

**Cause** (confirmed). `crates/cli/src/commands/rehearse/forecast.rs:15` reckons 2.1 bytes for each one reserved. Admission adds an eighth (`crates/cluster/src/admission/shares.rs:6,13`), so it needs 2.25, and 16 MiB for each lender.

**A fix of the kind.** Take the figure from admission's own sum. The rule of 2.1 in docs/jobs/sizing.md is likewise too small for any job that gives `--reserve`.

**At 902e5cdf.** There is no forecast.
