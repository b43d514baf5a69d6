# A forked child needed etcd after a rolling restart

**Status:** mended.

- **Found by:** a test from outside, of [the guardian](../fork-guardian.md).
- **How it showed:** every lender was restarted beside an idle child. Its next read, while etcd was down, ended the job with status 69.
- **Cause:** the guardian looked for new lenders only after a read had failed, and by then all that it could ask had gone.
- **Fix:** it asks a lender for the members every second while it has snapshots, as a job does. A successor at a known address is asked too.
- **Test:** `a_child_needs_no_etcd_once_all_its_lenders_have_been_replaced` in `tests/e2e/tests/processes/orphans.rs`; seen to fail without the fix.
- **Cost:** one connection a second, for each heap with a child that is older than that.
- **Relatives,** from a second such test: a lender without etcd answers with an empty list, which passed for an answer. The others and the deputy are now asked then, and a successor counts as known even without a list.
