# A program that named `sbrk`'s memory by 32-bit offsets from its data died of SIGSEGV

**Status:** mended for programs that count from `end`.

- **Found by:** a test from outside, at b145d9d3.
- **How it showed:** built with `-no-pie`, it kept `sbrk(n) - end` in 32 bits. The job ended with 139, and no message.
- **Cause:** a job's break is far, 64 TiB from its data. The kernel's is kept only for a program that shows that it relies on that, and this one showed it in no call.
- **Fix:** at its first `sbrk`, [the code of an executable without PIE is searched](../../crates/runtime/src/system_calls/program_break.rs) for the address of `end`. If that is there, and [its symbols have `end`](last-global-array-keeps-the-break-local.md), the program keeps the kernel's break, and the job says that this heap is local.
  An executable with an allocator in the place of `malloc`, or with over 4 MiB of code, is not searched.
- **Test:** `a_program_that_counts_from_the_end_of_its_data_keeps_its_break`; seen to fail without the fix.
- **Cost:** such an executable that calls `sbrk` and uses `end` for something else, as a statically linked collector may, has a local heap that used to be far. It gets the message.
- **What is left:** a program that counts from another of its variables, or from `_end`, cuts pointers to 32 bits, is stripped, or is position-independent. Nothing shows that before it crashes.

| Option | Verdict |
|---|---|
| Every executable without PIE keeps the kernel's break | It mends more, but takes far memory from those that work today |
| The kernel's break at first, and the far one beyond a part of the budget | The jump breaks programs that count from their first break, which work today |
| **Look for `end`** | Built |
