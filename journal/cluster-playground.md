# A playground that leaves nothing behind

A stray lender holds its whole capacity, so "nothing is left running" has to hold after `SIGKILL` too, when the playground
can run no code.

| Means | What it misses |
|---|---|
| Stop the children on the way out | `SIGKILL`. |
| One process group | A kill of the playground alone. And Ctrl-C would strike the lenders before the job that uses them. |
| `PR_SET_PDEATHSIG` on each child | Whatever the user's command has started, and the folder with the secret and etcd's log. |
| A PID namespace | It needs privileges, and the process ids in `farside status` would mean nothing outside. |
| **Two processes, each a subreaper, with `PR_SET_PDEATHSIG` below them** | A process that left its group, if both are killed at once. |

The first version was the third row with a janitor for the folder: a shell that waits for a pipe to close. It passed its
test, but only because the test's command started nothing. Now the process that the user starts has a *keeper* below it, and
whichever outlives the other kills and reaps every descendant.

When there are at least as many cores as lenders, each lender is pinned to its own share, as it would have its own machine.
With fewer, each gets one thread and the kernel places them.
