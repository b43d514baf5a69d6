# Witnesses are known only by their addresses

**Open.** A job's [witnesses](replaced-job-publishes-before-it-hears.md#witnesses) are addresses, fixed at its start. Neither the job nor its rerun can learn what has become of a lender from its address alone. That shows in three ways.

Each node below had its own namespaces of network, processes and host name, on one bridge, and the partitions were rules of `nft`.

| Case | At 961719c5 | At aa677c28, before witnesses |
|---|---|---|
| A job and three of its six witnesses are behind a firewall that refuses calls | **It runs beside its rerun** until the partition heals. The rerun starts after 73 s with TCP resets, and after 167 s with ICMP's "port unreachable", and says that it presumes the job dead | The same, with resets |
| Three of four lenders are stopped in good order, and replaced at new addresses. Later etcd alone is down for 45 s | The job stands still for 36 s, although four lenders answer. It says that it hears no lender. Its answers are right | It runs on |
| Two of four are replaced so, and their machines switched off. Later the job's machine dies | The rerun waits for the retired lenders, until `farside cancel --forget` | It starts after 31 s |

Where the firewall drops packets, the rerun waits, as it should.

The last two are not rare. [The lenders of Kubernetes](../../deploy/kubernetes/lenders.yaml) listen at their pods' addresses, so one rolling update retires all witnesses of every running job.

The reproducers are [`refusing-firewall-lets-a-replaced-job-run`](../../tests/bugs/refusing-firewall-lets-a-replaced-job-run/run) and [`job-outlives-its-witnesses`](../../tests/bugs/job-outlives-its-witnesses/run).

## What might mend it

Not built: let the witnesses be *hosts*. Any lender of such a host could renew the permit, and a rerun would wait until it has given its order to the lenders of enough of them.
That outlasts a rolling update, and takes no refusal for a death. But a rerun would also wait where those lenders have really been killed, and a host with several lenders needs a rule.
