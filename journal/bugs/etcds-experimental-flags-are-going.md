# `make-config` set flags that etcd is removing

**Status:** mended, by reading. Only etcd 3.4 was run.

- **Found by:** reading etcd's documents. 3.6 deprecates the two experimental flags for lease checkpoints, and 3.7 drops them. Elections would then start the time of every entry anew.
- **Fix:** `make-config --etcd-version` writes the feature gate for 3.6 and later. etcd's source says that checkpoints are always persisted from 3.6 on, so the second gate, which is deprecated too, is left out.
- **Test:** `make_config_asks_for_lease_checkpoints…` in `deployment.rs` reads what is written for each version.
- **Not chosen:** both spellings in one file, as 3.6 refuses to start with a gate and its flag. Only the gate, as Debian's etcd, which the guide installs, is older and would ignore it.
  Asking the installed etcd, as the script runs on another machine, before any is installed.
