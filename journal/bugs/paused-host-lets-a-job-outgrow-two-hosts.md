# A paused host lets a job outgrow two hosts

**Status:** open.

- **Found by:** a tester of the core.
- **How it showed:** while the only lender of a small second host was paused, a job got three times what two hosts could hold. That stayed on one host, as `farside status` said. One lender's crash is still survived.
- **Cause:** on one host copies need not part, so the absence raises the bound.
- **What was tried:** counting a second host for as long as it may return. That only delayed the grant until the host was unlisted. And a tester found that it refused
  allocations which fitted, while the lenders of a dead host were unlisted one by one. It was undone. Counting the host for good would let one small lender that came and went cap every running job.
- **Test:** `tests/bugs/unlisted-host-lets-a-job-outgrow-two-hosts` is expected to fail.
- **Attempts to break it:** A tester's notes: One new bug: when both lenders of a small second host were killed, an allocation that fitted was refused while only one of
  them was still listed. When they fell silent instead, it waited up to 4 s and was granted.
  A tester's notes: With the fix undone, the case that had refused an allocation beside a dying host passes, and the expected failure still shows this bug.
