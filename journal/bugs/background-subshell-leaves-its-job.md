# A background step outlived its job

**Status:** mended, but for the processes under "What is left".

- **Found by:** two tests from outside.
- **How it showed:** a launcher ran `( step; step ) &` and exited. The second step was local and unlisted, and ran on beside the rerun. Under a hard `ulimit -x`, a rerun missed even an orphan of a job that still ran.
- **Cause:** a job ended with the last process that had a seat, and a forked subshell has none. Orphans were known only by the limit on file locks, and the failure to set that was ignored.
- **Fix:** a job lasts as long as any process wears its [mark](../../crates/supervisor/src/os/mark.rs). The mark is on two limits, file locks and real time, so either may be in use. If both have hard limits, the job is refused.
  An exiting process ends the job itself only if it has looked and found no other. An outer job's mark stays on the second limit, so it also finds an inner job's orphans.
- **Tests:** `background_steps.rs`. Each was seen to fail without the fix.
- **Cost:** a daemon that a script leaves behind now keeps the job listed, and its reservation held. [That was the reason](../a-tree-of-processes.md) for the old rule; a wrong answer weighs more.
  The exit of a job that has had children reads the limits of all the machine's processes twice. If that takes over 50 ms, it halts the program's other threads.
  A job that leaves a helper behind no longer says goodbye to the lenders. If its agent is killed at that moment, its memory stays, as after `docker kill`.

## Options, all by reasoning

| Option | Why not |
|---|---|
| End the job when the filter's listener hangs up | That is exact, but it names no process to kill, an inner job has no listener, and an exiting process cannot ask whether it is the last. From memory, kernels before 6.11 also count zombies, so a container that reaps none would never see its job end |
| Under a hard limit, choose a mark below it | Under `ulimit -x 1000`, one pair of jobs in a thousand would kill each other's processes |
| Kill what is left when the first process ends | Launchers and daemons would lose their work without a word |
| Leave every end to the agent | In a container, or under Slurm, that dies with the job, which would then keep its memory |

## What was tried later: waiting for the listener too

The commit is "Try ending a job only once its filter's listener has hung up". The marks still name whom to kill, but the agent reports the end only when the gatekeeper has seen that.
`unmarked-orphan-outlives-its-job` then passed: the rerun waited for the orphan. So did 17 of the 18 tests in `background_steps.rs`.

But `a_rerun_that_a_job_has_submitted_itself…` hung until it was given up, after four minutes. That rerun is behind the old job's filter, so each waits for the other. The listener does not say who is left.
To skip the wait beside an inner job would mend that case. But the zombies of kernels before 6.11, which we could not test, would hold up plain jobs. It was taken back.

## In a container

The child of a container's first process still says goodbye whatever it leaves, since the container mostly ends next. If it does not, later steps are local. They do stay in the job:
lenders now [announce an exit](../../crates/cli/src/commands/lend/goodbyes.rs) only if the agent does not answer at its port.

## What is left

An orphan is missed if it has lost both marks and then starts no dynamically linked program, or if it is another user's and the job is not root's, as after `sudo`. So is any under another namespace's `/proc`.
A statically linked program that is all that is left of a job whose agent and gatekeeper have both been killed shows no life. A rerun on its machine kills it; one elsewhere [now waits](static-leftover-publishes-after-a-rerun.md).

## Attempts to break it

- **A script that submitted its own rerun lost it without a word. Mended.** `( sleep 3; farside run --replaces OWN-NAME ... ) &` ran at 902e5cdf. Now the old job still lived, and its agent killed the rerun as one of its steps.
  So the agent first reads the notes of its reruns, and spares whoever wears such a job's mark. The first version hung, as the rerun could be the very process that held the old job open.
  If etcd takes over 2 s just then, or the agent dies, the rerun is still killed. The test is `a_rerun_that_a_job_has_submitted_itself…`.
- **A job that a script submits waits for ever for that script's reservation. Mended.** Both forms that we tried ran at 902e5cdf. It says that it waits, and `--replaces` is a way out.
  A waiting `farside run` could be left out of the job, but a rerun would then miss it, and a subshell around it would still hold the job. So the outer job gives its reservation back, once its first process has ended, no step of it uses far memory, and a job that it has submitted has been waiting for a second.
  Later steps of it take memory as they go; under a quota they get none. Doing so at the first process's end would have taken the reservation from every launcher's steps.
  The empty holds are sent again each second while the other waits, as that one restores the holds of any entry that it has read. The test is `a_submitted_job_gets_the_reservation…`.
- **A subshell outlives its agent and gatekeeper. Mended.** With both killed, it has no thread of ours to end it and no connection to show life, so its rerun starts after 17 s beside it.
  A first process or a step that had been started by `exec` ended in the same case. So did all four forms when only the gatekeeper was killed.
  Now each program maps a page of the agent's listening socket, which forks inherit. So the port stays open for as long as any of them lives, and a rerun waits as for a suspended job.
  A rerun on the same machine finds that the gatekeeper's [named socket](../../crates/supervisor/src/os/beacon.rs) has gone, and kills all that wears the mark. The test is `a_subshell_whose_helpers_are_all_killed…`.

  | Option, by reasoning | Why not |
  |---|---|
  | A third helper | `killall farside` takes that too |
  | A pipe whose closing has the kernel kill each leftover, armed by the agent | It misses whatever was forked since the agent's last look, and a pipeline's reader could see its feed end first |
  | The same, armed by each forked child | A descriptor and six system calls for every fork, and the same pipeline |
  | An inherited descriptor of the port | Daemons close those, and any process could accept the agent's calls with it |

  A step holds the socket for a moment as it starts, and could keep it. It could already end the job through the shared state.
- **What held:** `farside cancel` ended six kinds of orphan within 4 s: after `setsid`, `su` and `env -i`, with `SIGTERM` ignored or trapped, and a chain of forks. 32 statuses of 32 were right. A daemon held neither the caller's pipe nor its `flock`.

## A step that keeps handing over to a child

A static step that forked and exited every 4 ms was missed by both listings of `/proc`, on a crowded machine. Its job was reported to have ended, so a rerun started at once, and the step published after it.
Listing twice had only made that rarer. Ids are handed out in order, and a child has its own before its parent is gone. So each search now [goes on through the new ids](../../crates/shelter/src/newcomers.rs) until there are none,
and acts on each process as it finds it. That serves the job's end, the exit's own look, the record of unseen processes, and stopping. The exit lists `/proc` once, not twice.
The test is `a_step_that_hands_over_to_a_child…`. It relies on the last field of `/proc/loadavg`, which some sandboxes feign.
