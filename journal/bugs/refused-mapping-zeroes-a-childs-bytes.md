# A `MAP_FIXED` that a full cluster refused a forked child left zeros behind

**Status:** mended in part.

- **Found by:** a test from outside, once, in a load that checks itself. Reading gave the cause, and it then repeated every time.
- **How it showed:** a child mapped inherited memory anew, and got `ENOMEM`. The part that it had rewritten before then read as zeros, and the rest as before: 16 MiB of 48 in the test.
- **Cause:** the [adopted lines](../../crates/runtime/src/mappings/adoption.rs) of the range were discarded first, so that dead bytes are not fetched. Only then was room reserved for the other lines.
- **Fix:** the room is reserved first. A process's own heap already had that order.
- **Test:** `pools.rs`: `a_mapping_that_a_full_cluster_refuses_a_child_leaves_the_old_bytes`; its program was seen to fail without the fix.
- **Cost:** none. The same steps run in another order.
- **What is left, by reading only:** the discard also comes before two other failures. The kernel may have run out of mappings; or the new mapping is not writable, and the kernel is using a page of an adopted line.
  To discard later would fetch every byte that an allocator gives up.
