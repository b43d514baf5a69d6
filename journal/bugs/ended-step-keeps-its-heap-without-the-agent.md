# Without the agent, an ended step kept its heap

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a child with 250 MiB exited while the agent was dead or stopped. Its parent was then refused that much.
- **Cause:** only the agent freed a child's heap.
- **Fix:** [the deputy](job-without-agent-cannot-find-its-moved-heap.md) frees the heap of a process that still has its seat 50 ms after its end, and takes it out of the job's limit.
- **Test:** `an_ended_steps_heap_comes_back_although_the_agent_is_dead_or_stopped` in `without_an_agent.rs`.
- **Cost:** none.
- **Not chosen:** having each process free its own heap, which misses those that are killed.
- **What is left:** the deputy needs etcd to find the lenders, and does not see an `exec`. An allocation within those 50 ms may still be refused.
