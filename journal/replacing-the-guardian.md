# Replacing a killed guardian, and why not the gatekeeper

## The problem

A killed agent is replaced, and no program notices. [A killed guardian or gatekeeper ended the job](bugs/killed-helper-ends-the-job.md) with status 75.
For the guardian that was so even if it had nothing to do, as in most jobs at most times: the next `fork` failed, hours later.

## What is built: a guardian that serves no child is replaced

Such a guardian has nothing but one socket for each program. So [the agent](../crates/supervisor/src/agent/guardian.rs) keeps a copy of each, and hands them to a successor. What a program sends meanwhile waits there.

The agent must know whether the dead one had taken anything out of a socket. The guardian [raises an event counter](../crates/supervisor/src/guardian/occupation.rs) before it reads a message, and lowers it when it keeps no snapshot and owes no answer.

| Option | Verdict |
|---|---|
| Go by the list of orphaned heaps | A parent lists its heap before it sends anything, so a fork just after the death would end the job. And a question that was read and not answered is on no list |
| The guardian sends the agent a message | That wakes the agent at each fork, and blocks while it is stopped |
| The program asks its agent for a new socket | More code in the runtime, inside `fork`, where little is allowed |

- **Cost:** one descriptor of the agent's for each program, and two system calls for each burst of forks. A fork just after the death waits up to 250 ms. The death of a guardian that does serve children reaches their parent up to as much later.
- **What went wrong:** the counter took the last but one of the guardian's sixteen low descriptors, and `forks_need_no_descriptors…` failed. That test is known to fail beside copies of itself, so we nearly took it for noise.
- **Test:** `a_guardian_that_is_killed_while_it_serves_no_child_is_replaced` in `orphans.rs`.

## The gatekeeper

We had written that the kernel never offers again a call that a dead gatekeeper has taken. A small program with a copy of the listener, whose first holder is killed just after it has received a call, shows more:

| The successor | Result |
|---|---|
| Polls the listener | The call is not offered again |
| Finds the call in shared memory, into which the dead one had received it, and answers by its id | The caller gets that answer |
| Answers `ERESTARTNOINTR`, to have the call made anew | The program sees `errno` 513, unless a signal is pending |

So no call need be lost. But a successor cannot tell whether a job has already carried one out, and an `munmap` or `mremap` must not be made twice. It would need every given call, verdict and socket, noted before each step.
The gatekeeper also keeps the agent's notes and each child's userfaultfd, is the tracer that every process has named by its id, and holds the runtime's file under a path with that id. A copy of the listener elsewhere would also turn today's prompt end into a hang whenever the successor fails. We stopped there.
