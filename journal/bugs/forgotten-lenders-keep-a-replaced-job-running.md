# Lenders that are forgotten by mistake keep a replaced job running

**Status:** open. No rule can mend it without breaking a promise.

- **Found by:** reading, when `farside drain --forget` [was made to count](one-crashed-lender-blocks-a-rerun-in-unequal-racks.md#a-lender-that-never-comes-back) as a witness's no.
- **How it shows:** a job is cut off from etcd, together with half of its witnesses. An operator takes those for dead, and forgets them. A rerun then starts, while the old job runs on their word. Both can publish, until the partition heals.
- **Cause:** the operator's word is false, and nothing on the operator's side can know that.
- **Test:** `a_job_whose_living_witnesses_are_forgotten_never_runs_beside_its_rerun` in the simulator of reruns, which is expected to fail.

## Why there is no cure

Take three histories.

| | The job and those lenders | etcd and the rest | Must |
|---|---|---|---|
| A | live, and are cut off | are down | The job goes on: it is promised to outlive any outage of etcd |
| B | are dead | get `drain --forget`, and a rerun | The rerun starts: that is what the command is for |
| C | live, and are cut off | get `drain --forget`, and a rerun | The two do not overlap |

No message crosses the cut. So the job's side sees the same in C as in A, and goes on. The other side sees the same in C as in B, and starts the rerun. One of the three has to lose.
Nor is there a safe part of the mark to keep. A rerun needs it only if the silent witnesses are a quorum, and that is just when they can keep the job running.

| Option | Against it |
|---|---|
| A job stands still after some hours without etcd, and a mark counts only after as long | It breaks A for healthy jobs, and B for those hours |
| Marks count for nothing, so that B takes `farside cancel --forget` too | That was a bug of its own. And whoever takes the lenders for dead takes the job for dead, with the same overlap |
| A mark counts only if the job's machine refuses calls at its agent's port | A dead machine does not refuse, and [a firewall does](../../tests/bugs/refusing-firewall-lets-a-replaced-job-run/run) |

The command does what can be done. It refuses a lender that has a lease or answers, it names each job whose rerun will no longer wait, and the mark goes with the job's next word to etcd.
