# `farside status --json` called data safe that it had not seen

**Status:** mended, but for the cases at the end.

- **Found by:** a test from outside.
- **How it showed:** one of two lenders died, and `under_replicated_bytes` was 160 MiB. The other was paused, and the figure fell to 0. Scripts wait for that 0 before they restart the next lender.
- **Cause:** the sum covered the slabs that answering lenders know of. One whose copies and standbys are all silent is in no report. `farside doctor` and a lender's `/ready` had the same sum.
- **Fix:** [one judgement](../../crates/cluster/src/risks.rs) for all three. If no lender answers, the sums are `null`. A job's agent lists the size of the job's slabs with its other figures.
  While two hosts are silent, or fewer than two answer, whatever is missing from that size counts as having no copy in reach.
- **Test:** `tests/e2e/tests/unseen_data.rs`. Three were seen to fail without the fix; the fourth holds the case that the first option below would break.

| Option | Against it |
|---|---|
| `null` whenever two hosts are silent | A dead lender stays in the roster. After two deaths a week apart, both repaired, every script would wait for good. And it misses the likeliest case: one of two lenders has restarted empty, so it answers, and only the other is silent. Also `not None` is true in Python. |
| Believe a lender that refuses connections to hold nothing | Two dead lenders with a slab's only copies would give 0. |
| Each heartbeat carries the heap's size | The freshest, and it needs no agent. But it changes the protocol, so the upgrade could not roll. |
| Compare with the listed size always | That is up to 10 s old, so each `free` in a healthy cluster would show as data at risk. |
| **Compare when both copies could be hidden** | In those states a `free` raises the figure for some seconds, and so does an allocation that waits. Both err on the safe side. |

`farside drain` needed no change: it ends on the drained lender's own report. A job's metrics come from the job, which knows all its slabs, and the port answers 503 while its first process is stopped.

**What is left,** by reading. Each needs a slab without a standby that answers:

- it was allocated since the agent's last look, and the two silent hosts have both its copies;
- it had lost one copy already, the only silent host has the other, and two other hosts answer;
- its lenders are in no roster, as etcd has lost its data, and either two other hosts answer or its job is not listed again either.
