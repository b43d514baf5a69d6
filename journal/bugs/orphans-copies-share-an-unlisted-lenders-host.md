# An orphaned heap took an unlisted lender for a host of its own

**Status:** mended for the lenders that the job had at its start.

- **Found by:** a test from outside, by reading. It then repeated on real processes.
- **How it showed:** a lender is cut off from etcd until it is unlisted, and a process with a forked child dies. The other holder of its heap is lost, and the unlisted lender's host has a second lender.
  The repair went there, so all 94 MiB had both copies on one host, and counted as saved. The child's sync failed all the same, but only because its own pages found no second host.
- **Cause:** a slab's whereabouts name no hosts, and the [new owner](../orphaned-heaps-have-an-owner.md) knew only the present list. It named an unlisted holder's host after the lender's id.
- **Fix:** the [owner](../../crates/supervisor/src/guardian/owner.rs) first lists such holders as they were at the job's start, and then the present members alone. So its store is as the old owner's was, which had seen them leave the list.
- **Not chosen:**
  - To put the host into the whereabouts. That would cover every lender, but each message about a slab would grow by two names of up to 1 KiB.
  - To let an unknown host count as the same as any other. An orphan's sync would fail beside such a lender in a cluster of two, although both copies are good.
- **Test:** `orphans.rs`: `an_orphans_sync_knows_the_host_of_a_lender_that_was_unlisted_before_its_parent_died`. Its steps were seen to give the other outcome without the fix.
- **Wrong turns:** if the other holder dies at once, the owner gets the cut-off lender's own stale list, which has the host. And if the second lender joins first, some copies move to it before the loss. The sync then fails, rightly.
  The first fix did nothing: the guardian's settings had a field for the first members, but the agent had never filled it.
- **Cost:** copies now stay on such a lender while it answers, as a living process's do.
- **What is left:** a lender that both joined and was unlisted between the job's start and the process's death still counts as a host of its own. Its copies move off it as soon as two other hosts have room.
