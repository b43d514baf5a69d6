# An `exec` after a loss forgets what the job was due

**Status:** open.

- **Found by:** a tester of the core, as a lead, and one of the cluster's fixes.
- **How it showed:** one of four lenders of 200 MiB died, and a job called `exec`. It then got 192 MiB, where it would have had 288, and less than it had reserved.
- **Cause:** the allowance for a loss counts the lenders that have answered the process. The next program never knew the dead one.
- **Fix:** none. Letting all held memory do without standbys was rejected: in a whole cluster a job could then spend its room for repair. The agent would have to hand the allowance on.
- **Test:** `tests/bugs/exec-after-a-loss-forgets-the-allowance` is expected to fail.
- **Cost:** none.
- **Attempts to break it:** a tester's notes: Its expected failure shows the bug. Nothing else was tried.
