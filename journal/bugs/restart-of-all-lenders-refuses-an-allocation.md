# An orderly restart of all lenders ended every job that allocated

**Status:** mended. This first fix served only a heap that two lenders can hold: see also [larger ones](lenders-turns-stop-after-two-successors.md), and [writes during a repair](write-waits-for-ever-when-all-lenders-stop-during-a-repair.md).

- **Found by:** a test from outside.
- **How it showed:** four lenders got SIGTERM together. Each stayed, as it might have a last copy. The job's next `malloc` failed with "no lender is in service", within its reservation. A program that retried was refused for ever, as the lenders waited for its end.
- **Cause:** an allocation waited only while one host was in service and had the room. And a stopping lender counted on no other that was stopping, so none could go first.
- **Fix:** an allocation also waits while fewer than two hosts are in service and some lender is stopping, and tells those lenders so. After that, one that is out of time may count on the others' copies.
  It first says that it is going, and then asks them again; nobody counts on one that is going. So of two that try at once, one sees the other. The successors then take the repairs, and the rest follow.
- **Test:** `tests/e2e/tests/cluster/restarts.rs`.
- **Cost:** a lender that leaves with copies asks the others twice. During such turns some data has one copy, as after any stop that runs out of time. If nobody starts the lenders again, the allocation waits as it does for a second host. A job that allocates nothing keeps both copies, as before.

| Option | Against it |
|---|---|
| Only wait | The crash becomes a deadlock |
| The highest id goes first | A lower one may be leaving already, on the strength of the higher's copy, before that ran out of time |
| Take turns after any appeal for room | Tried: a job also appeals to move its copies off them, so the second test lost a lender. The request is a command of its own |
| Take turns unasked | After `systemctl stop` on all machines, a job that could have finished would wait for a second host for ever |
| Allocate on the stopping lenders | They have given their memory back, and the restart would wait for the job's end |
