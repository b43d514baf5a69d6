# A program that names `sbrk`'s memory by 32-bit offsets from its data dies of SIGSEGV

**Status:** open. Its reproducer is `tests/bugs/break-is-not-beside-the-data`.

**Found by:** a test from outside, at b145d9d3.

It is built with `-no-pie`, and never calls `brk`. docs/limits/memory.md says that `sbrk`'s memory is not next to the program's data; the fix for Maxima covers only a program that gives `brk` such an address, or runs without randomised addresses.

The job ends with 139 and no message. Few programs do this. The cause is *inferred* from that page.
