# A lender accepted a capacity that left no room for its buffers

**Status:** mended.

- **Found by:** the test from outside, as a suspicion or a known gap.
- **How it showed:** it was suspected: three jobs took lenders 132-146 MiB over `--capacity`, and a capacity equal to the cgroup's limit was
  accepted. So one burst could have had several lenders killed. We did not reproduce the kill, for want of a cgroup to test in.
- **Cause:** each worker could take 160 MiB, and the check at the start counted only the capacity. The rule: all that a lender can take fits
  within its limit.
- **Fix:** `crates/cli/src/lend/workers.rs` fits workers and buffers into half of what the limit leaves, and refuses to start with under 96
  MiB left. The other half is for the kernel's socket buffers; that is an allowance, and not enforced. The limit is what the machine or the cgroup
  has to spare at the start. Lenders that share one still count on the same spare memory for their buffers; `--keep-free` is the guard there.
- **Test:** `a_lender_with_little_room_for_buffers_keeps_to_it_and_goes_on` in `crates/lender/tests/by_hand/strangers.rs`, seen to fail when
  the setting is ignored; and the unit test in `workers.rs`, which is of new code.
- **Cost:** a lender with under 2.5 GiB beside its capacity has fewer than eight threads by default; not measured.
- **Attempts to break it:** A second engineer tried lenders whose `/proc/meminfo` left exactly 96 MiB, under bursts of writes and five faults
  (`lenders-in-small-containers`), and 95 MiB, which is refused; found nothing. That too had no real cgroup, and measured only the resident size after
  each fault.
  A third found that the limit was the machine's whole memory, whatever others used. That is mended: `memory_that_others_use_is_no_room_for_buffers`.
