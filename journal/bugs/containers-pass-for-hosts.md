# Lenders in containers on one machine passed for separate hosts

**Status:** mended, except under runtimes that hide the kernel's boot id, and for [mixed settings in an emptied etcd](#attempts-to-break-it).

- **Found by:** a test from outside.
- **How it showed:** two machines ran two lenders each, in containers and without `--host`. One machine died with both copies of some slabs, and the job ended with status 69.
- **Cause:** the default host was the name from `uname`, of which each container has its own.
- **Fix:** the default host is made from `/proc/sys/kernel/random/boot_id`, which is the kernel's. Lenders agree on it without a word between them, so the order of their starts and the state of etcd cannot matter.
  It changes at a reboot, which is harmless, as nothing that a lender holds outlasts one. The lender's entry also has the name, for people to read.
- **Test:** `tests/e2e/tests/hosts.rs`. All three were seen to fail without the fix.

| Option | Against it |
|---|---|
| A newcomer takes the host of a listed lender with its boot id | Two that start together each see nobody. |
| The first to write `machines/BOOT-ID` in etcd names the machine | In an emptied etcd a newcomer is first, while running jobs still know its neighbour by the old name. |
| Readers of the roster give all lenders of one boot id the least of their names | A host's name would change when a lender joins. Jobs and caretakers remember members, and compare old entries with new ones. |
| A host of two parts, a name to show and an id to compare | Right, but hosts are compared as strings in some sixty places, and cross the wire. |
| **The boot id is the host** | Messages and metrics show `boot-…` in place of a name. |

The last option opens a hole of its own. A lender with `--host node7` and one without `--host` on the machine `node7` used to be one host, and so were an upgraded lender and its older neighbour.
An explicit name has to be taken as it is, since lenders on other machines may share it. So whichever of the two joins second stops, and says to give both the same `--host`.
That check reads etcd once, after the lender is listed. It misses a neighbour that an emptied etcd has yet to hear of again.

**What is left,** by reading: LXC and systemd-nspawn mount a boot id of their own over the kernel's, and a virtual machine has its own kernel. Those still need `--host`.
Virtual machines that were resumed from one snapshot share a boot id, and count as one host, which is the safe mistake.

## Attempts to break it

A lender with `--host` set to its machine's name was paused, etcd was emptied, and a neighbour without `--host` joined. The first was listed again, and both stayed up as two hosts; `farside doctor` said that all data has copies on two hosts.
Before the fix they were one host. It is **open**: the check should also run whenever the roster changes.
