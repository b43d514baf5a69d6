# A bare `fork` in a forked child made a process without a heap

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** the call succeeded, and the grandchild died of `SIGSEGV` without a message.
- **Cause:** the gatekeeper let the calls of every process but the job proceed. The rule: a fork that the runtime has not prepared
  is refused.
- **Fix:** a child that the job serves makes itself known to the gatekeeper, which fails its bare `fork`, `clone` without
  `CLONE_VM`, and `clone3` with `ENOSYS`, as in the job itself. They are refused, not made to work.
- **Test:** `bare_fork_in_a_child` in `tests/programs/torture/snapshots.c`; seen to fail without the fix.
- **Cost:** one more round trip to the gatekeeper for each fork.
- **Attempts to break it:** a second engineer had a `CLONE_VM` child of the forked child make the calls. **Found, and mended** where `kcmp` is allowed:
  its child crashed in the same way. The test has that case now.
