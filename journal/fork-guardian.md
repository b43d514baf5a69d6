# A guardian process serves forked children, straight from the lenders

## The problem

Threads of the parent [served a child's faults](runtime-fork.md). So a child froze while its parent was stopped, and died with it: `step | awk` printed a wrong total with status 0.
An exit had to wait for children, copy their snapshots into local memory, which undid their syncs, or feign its own end. An exit that we could not see lost their work, so we refused
forks beside any bare system call, as in libgomp. Ten open bugs had this one cause.

## Options

All but the last were rejected on paper.

| Option | Verdict |
|---|---|
| Run the runtime's threads as a second process in the same memory (`CLONE_VM`) | It survives a kill, but the program's threads die or stop while they hold the locks of lines and lanes. The kernel's killer takes all who share the memory. |
| The child reads the lenders itself | It needs a thread, which breaks `unshare` and keeps its rights, and a key. The kernel's own accesses cannot wait for a signal handler. |
| Copy the snapshot at the fork, locally or into a heap of the child's | The whole heap, for each `fork` that is followed by `exec`. |
| The agent serves | It may die and be replaced, and its state would be irreplaceable. |
| The gatekeeper serves | Every stopped call would wait behind faults, and a nested job has another job's gatekeeper. |
| A successor takes over the dead parent's store | It does nothing for a parent that is only stopped, and needs the coordinator's state at every instant. |
| Copy-on-write slabs on the lenders | The cleanest, and no message would race with a death. It changes the protocol, the ledger and repair. |
| A process that is told where each line lies, and only reads | Chosen. Caretakers already repair a silent heap, so it needs no coordinator. |

## How it works

- **Before the system call** the parent freezes its lines, waits for their write-backs, and sends [the guardian](../crates/supervisor/src/guardian/mod.rs) each line's place. So nothing is left to say if it dies inside the fork.
  The freeze is made inside glibc's `_Fork`, after all of the library's locks have been taken, as a thread that holds one may need an eviction. It replaced the spans of the fork's clock, and the copies of pages that a fork had missed.
- **Before a place changes** the keeper copies the line, as before, and now sends the new place. The guardian hears its socket out after each read, and reads again if the place has moved. The parent waits for no answer.
- **Copies move** by the parent or by caretakers. The guardian [looks for them](../crates/supervisor/src/guardian/copies.rs) only when a read fails, by asking each lender for its stock. A child's sync asks the same, and counts hosts.
- **After the parent** its heap is an [estate](../crates/launch/src/orphaned_heaps.rs): the job lasts, and the guardian frees each slab that no snapshot needs. It has since become [that heap's owner](orphaned-heaps-have-an-owner.md).
- **The child's side** is as it was: a userfaultfd, a window, and no thread or key.

## Wrong guesses

- That a read in the floor's epoch would find any good copy. A lender refuses an epoch that is older than its copy's first, so the stock has to name it.
- That a socket delivers all that was sent before it reports its peer's death. If the peer left a message unread, the reset comes first. Stopping there would have lost a dead parent's last move.
- That our handler could thaw the parent. glibc first reads its list of handlers, which may be far, and that fault needed an eviction. An older test then hung in 2 of 4 runs on busy cores. So did a `clone` that had the child's id written to far memory; such words now stay mapped.
- That the gatekeeper could go on killing unserved children at once. After the guardian's death it raced with the agent, and a pipeline could end with status 0. It now waits 30 s.
- That nothing else relied on the wait at an exit. The playground killed the orphans of its command, so it now gives them 10 s.

## What it costs

- One more process for each job, and three threads fewer in each of its programs.
- A fork waits for the write-backs in flight, so also for a repair that they wait for, and other threads cannot evict meanwhile. It sends about 60 bytes for each line on the lenders.
- An orphan's snapshot stays on the lenders, and keeps its job and its reservation, for as long as the orphan lives. It used to become local memory.
- A killed guardian ends a job that has such children, with status 78. Nothing replaces its state.
- A child's reads no longer count in `--stats`.
