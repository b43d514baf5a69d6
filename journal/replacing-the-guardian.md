# Replacing a killed guardian, and why not the gatekeeper

## The problem

A killed agent is replaced, and no program notices. [A killed guardian or gatekeeper ended the job](bugs/killed-helper-ends-the-job.md) with status 75.
For the guardian that was so even if it had nothing to do, as in most jobs at most times: the next `fork` failed, hours later.

## First: a guardian that serves no child is replaced

Such a guardian has nothing but one socket for each program. So [the agent](../crates/supervisor/src/agent/guardian.rs) keeps a copy of each, and hands them to a successor. What a program sends meanwhile waits there.

The agent must know whether the dead one had taken anything out of a socket. The guardian raised an event counter before it read a message, and lowered it when it kept no snapshot and owed no answer. The next section's shared page has taken that over.

| Option | Verdict |
|---|---|
| Go by the list of orphaned heaps | A parent lists its heap before it sends anything, so a fork just after the death would end the job. And a question that was read and not answered is on no list |
| The guardian sends the agent a message | That wakes the agent at each fork, and blocks while it is stopped |
| The program asks its agent for a new socket | More code in the runtime, inside `fork`, where little is allowed |

- **Cost:** one descriptor of the agent's for each program, and two system calls for each burst of forks. A fork just after the death waits up to 250 ms. The death of a guardian that does serve children reaches their parent up to as much later.
- **What went wrong:** the counter took the last but one of the guardian's sixteen low descriptors, and `forks_need_no_descriptors…` failed. That test is known to fail beside copies of itself, so we nearly took it for noise.
- **Test:** `a_guardian_that_is_killed_while_it_serves_no_child_is_replaced` in `orphans.rs`.

## Then: notes for one that serves children

After each change the guardian sends its agent [all that it knows, and a copy of each file](../crates/supervisor/src/guardian/notes.rs). A successor starts from those. It empties the windows, and wakes every child that waits for a page.

We had held that notes cannot suit it, as it learns of a change by a read that cannot be undone. But they need not always be current: the agent only has to know whether they are.
So the two share [a page](../crates/supervisor/src/guardian/occupation.rs) with a version, which rises before any change has an effect, and a mark that stands during each read. If the notes name another version, or the mark stands, the job ends with 75 as before.

| The job, with its guardian killed at a random moment | Right | Ended with 75 |
|---|---|---|
| A child sleeps; or reads; or reads as an orphan; or eight read | 40 | 0 |
| The parent overwrites a line every 40 ms beside it | 10 | 0 |
| A brief child every 20 ms | 9 | 1 |
| `orphan-dies-with-its-guardian`, which kills it just after the fork | 20 | 0 |

- **A new child is noted before it is answered,** if the notes have only one part, or it could outrun them. The successor cannot know whether that answer went, so it sends one that a running child never reads.
  The answer's three messages go in one system call. Otherwise a child could run on without its parked userfaultfd, and read zeros once all helpers were killed.
- **Whole notes, not a log.** A log of the messages would have to repeat what the guardian has decided between them, and the parent must not hear twice that a snapshot is released.
  Whole notes take time in proportion to the heap, so each is followed by a pause twenty times as long, and of at least 10 ms. A quiet guardian may be 100 ms ahead of that.
- **A parent's death is no change.** A successor sees the closed socket too, and its store is of a later generation.
- **Not chosen:** a process that shares the guardian's table of descriptors, which is a fifth process again. `pidfd_getfd` by the agent, which Docker forbids.
- **Cost:** a job that never forks beside evicted memory pays nothing. One that does wakes its agent up to 100 times a second more, and the agent holds up to 320 more descriptors.
  A loop of forks took 2.97, 3.17 and 2.56 ms for each, against 2.67, 2.77 and 2.71, in turns on a shared machine.
- **Tests:** `a_child_keeps_its_snapshot_although_one_guardian_after_another_is_killed` and the two after it, in `orphans.rs`.

### What is left

The job still ends with 75 if its guardian serves children, and is killed:

- during a fork, a sync or a wait for room, or in the pause after a burst of changes, as while workers adopt many lines;
- before the last [part of its notes](bugs/guardians-notes-use-up-the-users-descriptors-in-flight.md) has gone;
- with notes of over 320 files, which is 80 to 100 children, or of over a sixteenth of the hard limit on open files;
- while it holds rescued snapshots in its own memory;
- after the agent that started it, or after a change that a stopped agent has not taken in. `orphan-dies-with-its-guardian` now kills that agent first, as its first form had come to pass.

## What was tried before: a standby

Notes like the agent's seemed not to suit it. Its state is a table of every line of every snapshot, and four descriptors for each child. And it learns of a child's `madvise` by a read that cannot be undone, after which the child goes on.

So we tried a `fork` as the note. After 50 ms without a change the guardian forks a *standby*, which has all its memory and descriptors, and waits for its death. It kills that before it reads the next message.
Events are read into a shared page, so the standby gives up if the last one was a change. Otherwise it starts new readers and owners, empties the windows, and wakes all who wait for a page.
The commit is "Try a forked standby for a guardian that serves children". The guardian was killed at a random moment, six times for each job:

| The job | Right | Ended with 75 |
|---|---|---|
| A child sleeps; or reads; or reads as an orphan | 18 | 0 |
| The parent overwrites a line every 40 ms beside it | 5 | 1 |
| A brief child every 20 ms, so there is never a standby | 4 | 2 |
| `orphan-dies-with-its-guardian`, which kills it just after the fork; three runs | 0 | 3 |

The last two rows are from the first build, whose standby could not read at all. The pages that hold the cluster's secret are wiped in a fork, so every lender turned it away, and the job hung.

It was taken back:

- It does not cover the moments at which a pool is busiest. Each worker's adoption or discard is a change.
- Every job with a lasting child would have a fifth process, and up to ten forks of the guardian a second, for a rare accident.
- It has to undo the wiping of the secret, and copies the locks of an owner's running thread. A standby that hangs is worse than status 75.
- It lacks the overflow tables, so it would be wrong for a guardian with more children than descriptors.

A design without such gaps would have the parent write its reports to a file that a successor can read again, and would keep each child's mappings in shared memory.

## The gatekeeper

We had written that the kernel never offers again a call that a dead gatekeeper has taken. A small program with a copy of the listener, whose first holder is killed just after it has received a call, shows more:

| The successor | Result |
|---|---|
| Polls the listener | The call is not offered again |
| Finds the call in shared memory, into which the dead one had received it, and answers by its id | The caller gets that answer |
| Answers `ERESTARTNOINTR`, to have the call made anew | The program sees `errno` 513, unless a signal is pending |

So no call need be lost. But a successor cannot tell whether a job has already carried one out, and an `munmap` or `mremap` must not be made twice. It would need every given call, verdict and socket, noted before each step.
The gatekeeper also keeps the agent's notes and each child's userfaultfd, is the tracer that every process has named by its id, and holds the runtime's file under a path with that id. A copy of the listener elsewhere would also turn today's prompt end into a hang whenever the successor fails. We stopped there.

Notes like the guardian's would answer the first objection: a gatekeeper with a call in hand would not be replaced. The others stand. Every job would also pay, as each program and each fork changes what the gatekeeper knows, and its agent would have to keep a second copy of its own notes. That has not been built.
