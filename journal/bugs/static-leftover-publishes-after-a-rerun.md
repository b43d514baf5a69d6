# A static program of a replaced job published after its rerun

**Status:** mended. Where it cannot be known whether such a program lives, the rerun now waits and says so.

- **Found by:** reading, after [the subshell's case](background-subshell-leaves-its-job.md#attempts-to-break-it) was mended.
- **How it showed:** a job's agent and gatekeeper were both killed, and only a static program was left. A rerun on another machine presumed the job dead after 17 s. The old program then wrote its result.
- **Cause:** the job shows life by its port, which each program holds open through a mapping that the runtime makes. A program without the runtime has none. That also goes for setuid and Go programs, and under `--children local`.
- **Fix:** the job puts on record that it has such *unseen* processes, [before it starts one](../../crates/launch/src/unseen.rs). The [record](../../crates/supervisor/src/agent/unseen.rs) is in its entry, or with a quorum of its witnesses if etcd does not answer.
  It is taken out of the entry a few seconds after the last has ended. A rerun that finds it, and no other life, starts only if it can see the job's processes and has killed them, or if the job's machine is silent.
  With the helpers dead, such an `exec` fails with `ENOSYS`, as the loading of any other program does.
- **Tests:** three `…static_step…` in `background_steps.rs`. The two that guard the fault were seen to fail without the fix.
- **Cost:** the first such `exec` after a pause waits for one write to etcd, and for three seconds in an outage. The agent lists the job's processes every two seconds once it has had children.
  If all of a job is killed at once during such a step, and its machine stays up, a rerun elsewhere waits for `farside cancel --forget`. That is the price of not knowing.

## Why the program cannot show life itself

With no process of ours left, only the kernel can answer a rerun, and only by a socket that something keeps open. So the program must hold a reference to a file.

| Option, by reasoning | Why not |
|---|---|
| A mapping | It ends at the `exec`. To make it afterwards takes `ptrace`, which Yama and setuid programs forbid |
| A descriptor | It is the only reference to a file that outlasts an `exec`, and daemons close them all. The gate could refuse that, but `closefrom` loops until the last has gone. A stranger's program could also accept the agent's calls |
| The kernel kills it with the gatekeeper: `PTRACE_O_EXITKILL` | No debugger or `strace` could attach, and every signal would pass through the gatekeeper |
| The same by `O_ASYNC` on a pipe, or `PR_SET_PDEATHSIG` | Neither follows a fork, and a pipeline's reader could see its feed end first |
| The gate stops its writes, which fail once the gatekeeper is dead | Microseconds for each write, and stores to a mapped file escape |
| A namespace or a cgroup for each job | Both need privileges |
| Every rerun waits if the old machine is up and has reported no exit | Sound, but then each `SIGKILL` of any job needs an operator |

## What is left

- A job that has lost its helpers and is also out of reach looks dead, as [a frozen one](replaced-job-publishes-before-it-hears.md#a-frozen-job-has-no-cure) does. The rerun says that it presumes so.

## Attempts to break it

A tester started the step in 23 ways. Four were on record only when the agent next looked, after two to four seconds: an `exec` through `syscall`, one by a bare instruction of a static or a dynamic program, and another user's program.
The gatekeeper now announces each bare `exec`, and whatever asks it to: a runtime that could not reach the agent, and a child that has given up the shared state. Other stopped calls wait for that one write. The test is `a_step_that_does_not_join…`.

A job whose agent has failed to start 35 times in a row goes on without one, and its port was then closed. So even a subshell showed no life. The gatekeeper now tells the lenders first, if it reaches them and etcd just then.
A first version left the port open if they did not hear it. A job that was cut off then passed for suspended for good, and never gave up its memory; `no_rival_gets_the_room…` caught that.
A rerun on the job's machine kills such a job once it has been silent for a term. The test is `a_small_step_of_a_job_that_gets_no_further_agent…`.

## Witnesses that restart

What lenders were told in place of etcd was lost with them, and the rerun took their successors' "no" for proof. `farside status` did not even ask before it removed a dead job's entry, after which a rerun found nothing to wait for.

The entry now names one lender of each witness by its id, and the agent keeps that current. [Only those lenders can deny](../../crates/cluster/src/reruns/witnesses.rs) that they were told.
If the others make a quorum, the job counts as one with unseen processes. The status leaves such a job out, as before, but its entry stays for the rerun and for `farside cancel --forget`.

| Option, by reasoning | Verdict |
|---|---|
| Such a program starts only once etcd has the record | It deletes the lenders' part, but an outage of etcd alone would stop the job |
| Lenders pass the word to etcd when that returns | They can crash first. Rarer, and as silent |
| Name the lenders once, at the job's start | One rolling update would put every long job in doubt for good |
| **Name them anew while the job reaches etcd** | Chosen. No further message, and an entry that is stale errs towards waiting |

- **Tests:** `…although_all_witnesses_that_knew_of_it_have_restarted`, and `witnesses_that_restarted_while_a_job_ran…` for the cost.
- **Cost:** if a job is killed with its helpers, its machine stays up, and half of its witnesses restart or fall silent before a rerun on another machine, that waits for `farside cancel --forget`, and says so.

## A bare `exec` in an inner job

The outer job's gatekeeper stops that call, and knows no inner job's state. The inner agent found the program only at its next two looks, within four seconds.
A message from that gatekeeper would not do: it goes on letting calls through when the inner job's helpers are dead, and nobody is left to write the record.
So an inner job is on record from its start to its end, and its agent no longer looks. Its processes announce their local programs to the outer job.
The price is that of any such record. The test is the last case of `a_step_that_does_not_join…`.
