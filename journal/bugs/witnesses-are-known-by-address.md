# Witnesses were known only by their addresses

**Mended.** A job's [witnesses](replaced-job-publishes-before-it-hears.md#witnesses) were addresses, fixed at its start. Neither the job nor its rerun could learn what has become of a lender from its address alone. That showed in three ways.

Each node below had its own namespaces of network, processes and host name, on one bridge, and the partitions were rules of `nft`.

| Case | At 961719c5 | At aa677c28, before witnesses |
|---|---|---|
| A job and three of its six witnesses are behind a firewall that refuses calls | **It runs beside its rerun** until the partition heals. The rerun starts after 73 s with TCP resets, and after 167 s with ICMP's "port unreachable", and says that it presumes the job dead | The same, with resets |
| Three of four lenders are stopped in good order, and replaced at new addresses. Later etcd alone is down for 45 s | The job stands still for 36 s, although four lenders answer. It says that it hears no lender. Its answers are right | It runs on |
| Two of four are replaced so, and their machines switched off. Later the job's machine dies | The rerun waits for the retired lenders, until `farside cancel --forget` | It starts after 31 s |

Where the firewall drops packets, the rerun waits, as it should.

The last two are not rare. [The lenders of Kubernetes](../../deploy/kubernetes/lenders.yaml) listen at their pods' addresses, so one rolling update retires all witnesses of every running job.

## The fix

A witness is now a host. Any lender speaks for it that has its name, or else its first lender's address, since a machine without `--host` boots under a new name.
A rerun waits while a quorum of witnesses have lenders in the roster, and none of those has its order. Lenders that left in good order are not in the roster, so nobody waits for them.

| Option, by reasoning | Verdict |
|---|---|
| Take a refused call for a death, as before | A firewall can refuse too, and the result is a wrong answer. Deleted |
| Tell every lender of a host before it counts | A pod that crashed last month stays in the roster, and would hold up every rerun |
| Hosts by name alone | A rolling reboot would retire all witnesses |
| A list that follows the membership | [Weighed before](replaced-job-publishes-before-it-hears.md#witnesses) |

- **Tests:** `a_job_runs_on_without_etcd_after_all_lenders_have_moved…` and `a_rerun_takes_no_refusal_of_calls_for_a_witnesss_death`. The two reproducers that they replace failed before the fix, and passed after it.
  The second test has dead lenders refuse the calls, where its reproducer had `nft` do so in namespaces, which took root and four minutes.
- **Cost:** a dead job's rerun now also waits if the lenders of a quorum were killed and have not returned. It names them, and `farside cancel --forget`.
- **What is left,** by reading: a host is taken to be cut off whole, or not at all. A job whose witnesses' machines have nearly all been replaced by others still stands still without etcd.
  And just after etcd has lost its data, a witness that has yet to register again passes for retired.
