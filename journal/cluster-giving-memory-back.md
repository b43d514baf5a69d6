# A lender gives memory back

**The problem.** A lender committed its capacity at the start and kept it until it exited, even after a drain. Its machine's owner could only kill it,
which costs every job a repair and leaves data with one copy meanwhile.

**Who moves the data.** Only a job can copy its slabs, because only it orders their writes. These options were weighed on paper; only the last was built.

| Option | Verdict |
|---|---|
| The lender drops copies, and jobs repair them | Quickest, but data has one copy for a while, and two lenders that run short together lose it. |
| The lender's answers say how much it is over, and each job moves its share | Exact, and works without etcd. But it is a second way of leaving a lender, beside the drain, and needs its own rules for standbys. |
| **The lender lists itself as draining until it fits** | Chosen. The store is unchanged, so the simulator's and the checker's drains cover it. Jobs may move more than was needed, and nothing moved while etcd was down, until [its answers said so too](bugs/allocation-refused-during-a-restart.md). |

The ledger needs one rule: the capacity never falls below what copies use and repairs were promised. So a lender that is over its target has no room for anything new,
and shrinks as each copy leaves. The pool releases free units with `MADV_DONTNEED`, and keeps their addresses.

**A drained lender keeps its capacity on the books.** The obvious design sets it to nothing. That would undo [a mend](attack-on-the-cluster.md): of three lenders one is drained
and another dies, and the repair has only the drained one to go to. So a drained lender releases its pages but still offers what its machine can afford, and commits memory before it accepts such a copy.
That is done under the ledger's lock, so the lender answers nothing else meanwhile, and the job may give up on a large slab. The memory then stays for 10 s, for the next try. `giving_back.rs` tests the sequence, but only with small slabs.

**What "short" means.** `MemAvailable`, or a cgroup's limit less its use without cached files, whichever is less. Pressure stall information would tell only once the machine's own work is already waiting.
The floor of 1/32, the gap above it and the calm minute are judgements, not measurements. The playground switches the floor off, since its lenders share one machine.

**Not done.** A lender cannot grow beyond the capacity that it started with. Several lenders on one machine each give back the whole deficit. The end-to-end test feeds the lender a `meminfo` file, and does not fill a machine.
