# A command failed while etcd's leader hung

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** `farside run` ended with 75, 4 s after a new leader had been elected.
- **Cause:** a read that a follower had passed to the old leader was never answered, and a new connection got no second try.
- **Fix:** a new connection asks again every second, and waits out an election. With several members it gets two tries.
- **Test:** `a_command_outlasts…` in `deployment.rs`. Seen to fail without the fix.
- **Cost:** without a quorum a command fails after about 10 s, not at once.
