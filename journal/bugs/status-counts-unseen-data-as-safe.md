# `farside status --json` called data safe that it had not seen

**Status:** mended. Its comparison of sizes has since been [redesigned](../risks-count-lost-hosts.md).

- **Found by:** a test from outside.
- **How it showed:** one of two lenders died, and `under_replicated_bytes` was 160 MiB. The other was paused, and the figure fell to 0. Scripts wait for that 0 before they restart the next lender.
- **Cause:** the sum covered the slabs that answering lenders know of. One whose copies and standbys are all silent is in no report. `farside doctor` and a lender's `/ready` had the same sum.
- **Fix:** [one judgement](../../crates/cluster/src/risks/judgement.rs) for all three. If no lender answers, the sums are `null`. A job's agent lists the size of the job's slabs with its other figures.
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

## A slab that has no witness

A slab from the job's last second, or since it was cut off from etcd, was still missed if its lenders and its standbys were restarted empty at once, while another lender knew the job.
A test showed that a surviving standby does not help either: its caretaker drops the promise for a slab that has no copy left.

**Nothing can tell that it is lost.** Take two histories. In both, a job is cut off from all but those lenders, and is then suspended with its agent, and those lenders restart. In one of them it has allocated a slab
just before. etcd and every living lender have the same state in both. More witnesses only enlarge the set that must be lost, and a size in each heartbeat only shortens the second.

**But one can tell that it may be.** A slab is on two hosts before it is used. So it can vanish without a trace only if two hosts are lost between two looks that found nothing at risk.
The status already gave `null` for two silent hosts. The fault was that a restart overwrites the dead lender's entry in the roster, and with it the count.

So each lender also enters itself in a [list of holders](../../crates/cluster/src/directory/holders.rs), by its id. Whoever finds nothing at risk (`status`, `doctor`, `/ready`) strikes off those that did not answer.
Beside a job whose agent does not answer, two hosts that are gone and not struck off give `null`. A living lender that is struck off enters itself again, and all of them write back what etcd loses of the list.

A rolling restart that waits for 0 strikes each lender off by that very look. A lender that is drained and struck off no longer counts although it stays in the roster. That mends the outside scenario
`agent-lost`, in which the status stayed `null` after two lenders had been drained and killed in turn.

The price: after two crashes between which nobody looked, the status is `null` beside a job whose agent does not answer, until it does or the job ends. A lender with `--metrics` looks by itself when it starts.
So does one that has to leave with copies unmoved: without that, `a_lender_stays_past_its_timeout_with_a_last_copy_and_leaves_once_another_has_one` waited for good.

| Option | Against it |
|---|---|
| Each successor vouches for itself, in the background | A script that restarts the next lender as soon as it reads 0 would outrun it, and then wait for good. |
| A tombstone when an entry is overwritten | A lender that died, was repaired and then restarted would count as a new loss. |
| Believe any lender that is struck off to hold nothing | One that is only cut off can take new slabs from a job that is cut off with it. |
| **A list from which a clean look strikes lenders off** | `status` writes to etcd. If it cannot, later answers err towards `null`. |

## Numbers again, in place of `null`

Wherever this page says `null`, the status now gives numbers. The released manual has the three sums as numbers, and `null` broke scripts that followed it in two ways.
The outside checker's judge crashed on a sum, and two of its waits, written as `not status["under_replicated_bytes"]`, took `null` for safe: the very fault that it was to mend.

| Option | Verdict |
|---|---|
| Exit with an error | A script that only lists the lenders would fail in an outage, when it is needed most |
| The largest integer | It overflows the shell's arithmetic, and ruins every graph |
| **All that the jobs are listed with, and at least 1** | Chosen. It fails every test for 0 or for falsehood, and is about what could be lost. `are_risks_known` tells it from a measurement |

`same_host_bytes` counts what the answering lenders show, as it did in the release. The new `same_rack_bytes` and `survives` stay `null`.

## A request that waits

The agent's size included the slabs that a job was only asking for. If the job was suspended while an allocation waited, no lender ever saw those. The status then showed them at risk until the job was continued, and a rolling restart hung. The checker found it in one cluster of 33.
The entry now lists what has been granted, and the agent tells both sizes. Requests count only once two hosts have been lost since the last clean look, as a slab that is half granted could then stand in for a hidden one.
So that wait remains after two such losses. The test is `an_allocation_that_a_suspended_job_was_waiting_for…`.
