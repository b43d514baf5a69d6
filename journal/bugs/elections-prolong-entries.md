# Each of etcd's elections prolonged every entry

**Status:** mended.

- **Found by:** reading.
- **How it showed:** it has not been seen. With an election every week, the history would grow for ever.
- **Cause:** a new leader starts the time of each lease anew.
- **Fix:** `make-config` switches etcd's checkpoints of leases on. It needs both settings: with only the first, etcd 3.4.23 panics at its start.
- **Test:** `deployment.rs` runs etcd with them. No test waits for a checkpoint, which takes five minutes.
- **Cost:** existing clusters must add two lines.
