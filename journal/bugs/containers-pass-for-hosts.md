# Lenders in containers on one machine passed for separate hosts

**Status:** mended. Runtimes that hide the kernel's boot id have [a page of their own](mounted-boot-ids-pass-for-machines.md).

- **Found by:** a test from outside.
- **How it showed:** two machines ran two lenders each, in containers and without `--host`. One machine died with both copies of some slabs, and the job ended with status 69.
- **Cause:** the default host was the name from `uname`, of which each container has its own.
- **Fix:** the default host is made from `/proc/sys/kernel/random/boot_id`, which is the kernel's. Lenders agree on it without a word between them, so the order of their starts and the state of etcd cannot matter.
  It changes at a reboot, which is harmless, as nothing that a lender holds outlasts one. The lender's entry also has the name, for people to read.
- **Test:** `tests/e2e/tests/cluster/hosts.rs`. All three were seen to fail without the fix.

| Option | Against it |
|---|---|
| A newcomer takes the host of a listed lender with its boot id | Two that start together each see nobody. |
| The first to write `machines/BOOT-ID` in etcd names the machine | In an emptied etcd a newcomer is first, while running jobs still know its neighbour by the old name. |
| Readers of the roster give all lenders of one boot id the least of their names | A host's name would change when a lender joins. Jobs and caretakers remember members, and compare old entries with new ones. |
| A host of two parts, a name to show and an id to compare | Right, but hosts are compared as strings in some sixty places, and cross the wire. |
| **The boot id is the host** | Messages and metrics show `boot-…` in place of a name. |

The last option opens a hole of its own. A lender with `--host node7` and one without `--host` on the machine `node7` used to be one host, and so were an upgraded lender and its older neighbour.
An explicit name has to be taken as it is, since lenders on other machines may share it. At first, whichever of the two joined second stopped, and said to give both the same `--host`.
That check read etcd once, after the lender was listed, and [missed a neighbour](#attempts-to-break-it) that an emptied etcd had yet to hear of again.

**What is left,** by reading: LXC and systemd-nspawn mount a boot id of their own over the kernel's, and a virtual machine has its own kernel. Those still need `--host`.
Virtual machines that were resumed from one snapshot share a boot id, and count as one host, which is the safe mistake.

## Attempts to break it

A lender with `--host` set to its machine's name was paused, etcd was emptied, and a neighbour without `--host` joined. The first was listed again, and both stayed up as two hosts; `farside doctor` said that all data has copies on two hosts.
Before the fix they were one host.

| Option | Against it |
|---|---|
| Run the check whenever the roster changes, and have one of the two drain | A job that still remembers the first lender can pair the two before either has looked. The roster need never list both. |
| A lock on the machine, such as an abstract socket | A pod with `--host=$(NODE_NAME)` and a lender on the bare node share no namespace. |
| `--host` with the machine's own name means its boot id | A virtual machine that is given its server's name would then be another host. |
| **Whoever compares hosts unifies all the members that it knows** | A host's name can change while a job runs. |

The last was chosen, although the table above had turned its like down. Only one who knows both lenders can pair them, so the rule needs no agreement, and no order of events defeats it.
Each member carries its machine's name, and `unify_hosts` gives the named lender the other's boot id. That direction keeps the machine's containers in the same host. The directory applies it to the roster, and a job to every lender that it remembers.
A job already repaired any slab whose copies count as one, so a name that changes needed nothing new. The refusal is deleted: the two are simply one host, as they were before the boot id.

The two new tests in `hosts.rs` were seen to fail without this. A `--host` that is *not* the machine's name is still believed, also beside a lender without one: that is how several hosts are tried on one machine.
