# A killed gatekeeper or guardian ends the job

**Status:** mended in part. The guardian is [replaced](../replacing-the-guardian.md), with [a few exceptions](../replacing-the-guardian.md#what-is-left). The gatekeeper is not.

- **Found by:** a test from outside.
- **How it showed:** the status was 78, which tells a scheduler not to retry. With the agent killed too, the memory stayed lent. An orphan that lost all three helpers hung, and one that lost its guardian could be killed without a word.
- **Cause:** only the gatekeeper has the filter's listener, and only the guardian knows where the snapshots are. An orphan has no thread of ours to notice anything.
- **Fix:** where there is no successor, the status is 75, and the job says goodbye to the lenders. The kernel itself [signals each forked child](../../crates/supervisor/src/guardian/alarm.rs) when the guardian dies, and the handler ends the job with a message.
- **Test:** `an_orphan_that_loses_all_our_processes_ends_and_says_why` in `orphans.rs`, and the older tests of those deaths.
- **Cost:** one more file waits in the socket of each child.
- **Not chosen:** a signal from the child's own socket, which would also come for the guardian's last answers, and could reach the next program. `SIGKILL`, as a pipeline would see one of its processes end.
- **What is left:** a child takes no signal while a system call of its own waits for a page, and gets no alarm once the children outnumber a sixteenth of the limit on open files.
- **Why there is no successor otherwise:** see [the attempts](../replacing-the-guardian.md).
