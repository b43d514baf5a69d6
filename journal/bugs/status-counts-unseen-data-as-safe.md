# `farside status --json` called data safe that it had not seen

**Status:** mended, but for [a case that has no witness](#what-is-left).

- **Found by:** a test from outside.
- **How it showed:** one of two lenders died, and `under_replicated_bytes` was 160 MiB. The other was paused, and the figure fell to 0. Scripts wait for that 0 before they restart the next lender.
- **Cause:** the sum covered the slabs that answering lenders know of. One whose copies and standbys are all silent is in no report. `farside doctor` and a lender's `/ready` had the same sum.
- **Fix:** [one judgement](../../crates/cluster/src/risks.rs) for all three. If no lender answers, the sums are `null`. A job's agent lists the size of the job's slabs with its other figures.
  While two hosts are silent, or fewer than two answer, whatever is missing from that size counts as having no copy in reach.
- **Test:** `tests/e2e/tests/cluster/unseen_data.rs`. Three were seen to fail without the fix; the fourth holds the case that the first option below would break.

| Option | Against it |
|---|---|
| `null` whenever two hosts are silent | A dead lender stays in the roster. After two deaths a week apart, both repaired, every script would wait for good. And it misses the likeliest case: one of two lenders has restarted empty, so it answers, and only the other is silent. Also `not None` is true in Python. |
| Believe a lender that refuses connections to hold nothing | Two dead lenders with a slab's only copies would give 0. |
| Each heartbeat carries the heap's size | The freshest, and it needs no agent. But it changes the protocol, so the upgrade could not roll. |
| Compare with the listed size always | That is up to 10 s old, so each `free` in a healthy cluster would show as data at risk. |
| **Compare when both copies could be hidden** | In those states a `free` raises the figure for some seconds, and so does an allocation that waits. Both err on the safe side. |

`farside drain` needed no change: it ends on the drained lender's own report. A job's metrics come from the job, which knows all its slabs, and the port answers 503 while its first process is stopped.

## Attempts to break it

That first fix left three cases, each with a slab whose standby does not answer either. All three gave a wrong figure when they were tried, and are now tests in the same file:

- the slab was allocated since the agent last listed the size, which can be long ago if the job is cut off from etcd;
- it had lost one copy already, the only silent host has the other, and two other hosts answer;
- its lenders are in no roster, as etcd has lost its data.

The cause was the listed size's age: it could be neither trusted nor always compared. So the agent now tells the present size at its port, to whoever has the secret.
It is asked whenever a lender is silent, fewer than two hosts answer, or the listed size exceeds what the lenders show. It is asked before and after the lenders, and the larger size counts.
A job that seems to miss something gets three such looks. An empty roster gives `null`.

| Option | Against it |
|---|---|
| Ask every agent, always | A firewall, or a suspended job, would cost each status 3 s. Calls also pile up in a stopped agent's queue. |
| Ask the job for its own count of such slabs | A stopped first process does not answer, while its agent does. |
| **Ask the agents of the jobs that are in doubt** | An allocation that waits counts as missing while a lender is silent, which is the safe side. |

## A job that is suspended with its agent

Then there is only the listed size. That lacked what the job had allocated in its last 10 s, and was not compared while all listed lenders answered.
With both lenders restarted empty, the status gave 0 for 64 MiB without any copy.

The planned cure, the size in each heartbeat, would not have mended that: the lenders that had heard it were the ones that restarted.
Only the job and a slab's own lenders can know of the newest slab. So the status now says that it does not know:

- the sums are `null` beside a job whose agent does not answer, if no lender that answers knows that job, or if two hosts are silent;
- its listed size is compared even if all lenders answer, unless the job is seen to run;
- the agent lists a new size within a second, so that freed memory seldom passes for lost.

Three tests hold that. The price: a rolling update waits, until the job is resumed or cancelled, beside a suspended job that has no far memory and whose last lender has been restarted,
or that freed some in its last second. Neither can be told from a loss.

| Option | Against it |
|---|---|
| `null` beside every suspended job | Lenders could not be restarted in turn beside one, which caretakers exist for. |
| `null` once two lenders are younger than the job's entry | The same, from the second restart on. |
| An allocation waits until its size is listed | Jobs would stand still while etcd is away. |
| A newcomer vouches for itself once it has seen the cluster whole | Two that join together beside a suspended job never could. |

## What is left

A slab from the job's last second, or since it was cut off from etcd, is missed if both its lenders and both its standbys are restarted empty at once, but for at most one that is silent, while
another lender still knows the job. That is a loss of several hosts together, of which nobody but the suspended job has a record. The job ends with an error when it reads the slab.
