# Containers with boot ids of their own passed for machines

**Status:** mended. Virtual machines of one server still need `--host`.

- **Found by:** reading, when [boot ids became hosts](containers-pass-for-hosts.md).
- **How it showed:** LXC and systemd-nspawn mount a file over the kernel's boot id. Two such containers on one machine, without `--host`, counted as two hosts, and nothing said so.
- **Cause:** the lender believed whatever it read at that path.
- **Fix:** one `statfs` tells whether the file is the kernel's. If not, a lender without `--host` refuses to start, and names the cure. On loopback it only warns: such lenders share a machine whatever they are called, and that is how tests feign several.

  | Option | Against it |
  |---|---|
  | Read the kernel's id beneath the mount | That needs privileges which a container lacks |
  | All such containers count as one host | One of them and a lender on the bare machine would still be two |
  | Demand `--host` in virtual machines too | Nearly every cluster in a cloud would stop starting, and its operator cannot know the servers either. Zones go in `--rack` |

- **Test:** `a_container_whose_boot_id_is_a_mount_must_name_its_host`.
- **Cost:** none on bare machines, in virtual ones, or under Docker, Podman and Kubernetes, which show the kernel's file. Lenders in LXC or nspawn need `--host` before they are upgraded.
