# A paused host let a job outgrow two hosts

**Status:** mended for as long as the host is listed, which is 10 s if it loses its lease. After that the cluster has one host, for new jobs too. The finder's script waits that long, and so still shows it.

- **Found by:** a tester of the core.
- **How it showed:** while the only lender of a small second host was paused, a job got three times what two hosts could hold. That stayed on one host, as `farside status` said.
- **Cause:** [the same rule](blip-admits-a-reservation-without-room-for-repair.md): on one host, copies need not part.
- **Fix:** a second host counts while it may return. Counting it for good was not tried: one small lender that came and went would cap every running job.
- **Test:** `a_second_host_that_is_away…` in the store's simulator; seen to fail without the fix. `tests/bugs/unlisted-host-lets-a-job-outgrow-two-hosts` is expected to fail.
- **Cost:** such an allocation waits until the host answers or is unlisted.
- **Attempts to break it:** none yet by anyone but its author.
