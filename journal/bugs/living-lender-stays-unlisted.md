# A healthy lender stayed out of the list

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** after another had run for 3 s with its `--advertise`, no job could start.
- **Cause:** a lender wrote its entry only when its record changed or its lease was new.
- **Fix:** [an address belongs to the lender that answers there](../../crates/cli/src/commands/lend/presence.rs). One whose entry is gone or replaced calls its own address, and writes the entry again. A newcomer waits while another answers. A waiting job restores its entry too.
- **Test:** `an_address_stays…` and `deleted_entries…` in `etcd_lists.rs`. Seen to fail without the fix.
- **Cost:** up to 3 s at the start of a lender whose `--advertise` is silent.
- **Not chosen:** restoring the entry in any case. Two lenders would then take turns for ever.
