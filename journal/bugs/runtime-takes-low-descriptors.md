# The runtime's threads opened descriptors at the program's lowest free number

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** `close(1); dup(file)` returned another number while a child ran. Writes were lost, or the job aborted.
- **Cause:** the runtime made each descriptor in the program's table, and moved it up only afterwards. The rule: once the
  program runs, the runtime takes no low number in its table, not even for a moment.
- **Fix:** a thread with a table of its own, the [clerk](../../crates/shelter/src/descriptor_thread.rs), opens every file. The gatekeeper puts
  those that last at a sheltered number. That covers sockets to lenders and to children, reads of `/proc`, the last statistics,
  the check before an `exec`, and glibc's search for the main stack. The check of `O_DIRECT` now opens nothing.
- **Test:** `descriptors.rs`: `serving_children_takes_none_of_the_programs_numbers` and `new_sockets_take_none_of_the_programs_numbers`;
  seen to fail without the fix.
- **Cost:** one more thread. A socket that is made after the start takes a round trip to the clerk and one to the gatekeeper; not measured.
- **What is left:** a program with over 4,096 open files shares its numbers with the shelter. The handler that prepares a core dump
  still opens a file itself.
- **Attempts to break it:** A second engineer took the lowest number 400,000 times while two threads forked, and forked with
  descriptors 0 and 2 closed. Each number was the expected one.
