# A job refuses some calls, or ends, where a stock program goes on

**Status:** open.

- **Found by:** reading the limits.
- **How it showed:** see the two tests. Each case has a message.
- **Cause:** the runtime needs descriptors for a fork, and code of its own before and after a fork or an `exec`. The kernel cannot wait for a fault in a robust list.
- **Fix:** none tried. A job that had reached `vm.max_map_count` did go on, and could fork.
- **Test:** [two](../../tests/bugs/job-ends-at-a-limit/run) [expected failures](../../tests/bugs/job-refuses-stock-calls/run).
- **Cost:** none.
