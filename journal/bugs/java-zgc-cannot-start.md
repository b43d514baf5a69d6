# `mmap` ignored the address that a program asked for, so Java with ZGC could not start

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** "Failed to reserve enough address space", with no word from Farside.
- **Cause:** every large mapping was made far. But mimalloc, V8 and Go suggest addresses too and take any, and their heaps must
  stay far.
- **Fix:** a program that [insists](../../crates/runtime/src/mappings/hints.rs) gets its address, with local memory and a message.
  It insists by giving the far mapping back unused, and asking for the same again, or for 160 addresses in a row.
- **Test:** `stand_ins.rs`: `a_program_that_insists_on_an_address_gets_it`; seen to fail without the fix.
  `a_program_that_only_suggests_an_address_gets_far_memory` guards the other side.
- **Cost:** none expected; not measured.
- **What is left:** a program that asks once, or for only a few addresses, and then gives up, still fails. ZGC's heap is a shared
  mapping, and so local.
- **Attempts to break it:** A second engineer made an ordinary mapping between a program's tries, and it never got its address. Such mappings no longer
  count, and the test has that case.
