# Checking second failures, and trees of processes, from outside

**The problem.** No outside scenario demanded that a job outlive the death of a [patch's](store-patches.md) source under load, or ran a client as a script's step. So new ones were written for the C++ checker,
which is not part of this project. [The verdicts](promise-runs.md) are runs AN to AS. Up to about a dozen clusters shared seven cores, at times with a compiler.

| Scenario, with repairs slowed to 2 MB/s for each connection | Demand | Result |
|---|---|---|
| One lender is away, another dies, and the first returns | Nothing is lost | Held |
| The same while the jobs are stopped, and then a third dies once the status is clean | The same | Held; one request took 133 s |
| Seven faults that overlap, of which one is a crash | The same | Held |
| All but the stale lender die | Never an old value | All 26 jobs ended with status 69 |

**A first draft often missed.** It asked for the status before the second fault, which took three seconds with a lender away, and by then most repairs had ended. Without that, a job had not yet
reported its repair done in 22 of 25 cases. AO counts both drafts.

## What broke: three requests of over two minutes

All were under random plans. Two came from [rival accesses](bugs/rival-accesses-crawl-until-the-next-poll.md), and one, by its figures, from [idle tiles](bugs/idle-tiles-starve-slow-faults.md).
Each of the three clusters passed once with its seed after the first fix. That proves little, as they depend on timing: the third passed without its own fix.

- **Rivals still cost.** After both fixes a fill took 51 s and wrote 5.7 GB. Each report may allow 256 more conflicts.
- **Not explained.** In one replay of six, a stream that met random addresses waited for 204 thread-seconds, and the governor did not leave it. The pause after a lost trial, of 32 times its loss, is a guess at the cause.

A tuned step of a shell script used only 30 MiB of a budget of 56. Why was not looked into.
