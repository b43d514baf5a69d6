# Study: sequential access, and userfaultfd as a safety net

A throwaway experiment from before the design, on loopback TCP with 10 µs added, four compute cores and four lender cores
of a shared virtual machine. Every result was checked against a local run. None of it was a whole job.

## Bytes are the cost

Receiving costs the client about 0.16 s of CPU for each GB, and writing two copies about 0.5 s. A loop that does little
else cannot hide that.

| Slowdown, 4 threads | Into a private ring | Mapped in place |
|---|---|---|
| A bare sum | 1.9-3.5x | 3.1-3.5x (2 MiB lines) |
| A scan that hashes each word twice | 0.8x | 1.2-1.4x |
| A 256-way partition | 1.4x (16 KiB for each cursor) | 3.7x (4 KiB pages) |

Reading 16 bytes of each 128 took 1.8-3.1x by whole rows, and 1.6x when the lender picked the fields out; then the lenders'
cores were the limit, and with one thread it was 0.8x. Bare writes took 2.9-3.4x when the client sent both copies, and 3.4x
through a chain. **So move fewer bytes: select fields, keep what is dense, and never move what is dead or unwritten.**

## Remapping costs the same at any size

| Other threads running | 0 | 1 | 3 | 7 |
|---|---|---|---|---|
| `UFFDIO_MOVE` of 4 KiB, µs | 1.0 | 28 | 30 | 50 |
| `UFFDIO_MOVE` of a 2 MiB huge page, µs | 1.1 | 26 | 29 | 47 |

The price is for interrupting the other cores, not for the bytes. Paging through a sum was 116 times slower than local by
4 KiB faults, and 3.3 times by 2 MiB faults with read-ahead. **So lines are large, and the hottest loops use private buffers
that are never remapped.**

## What userfaultfd taught

- Evicting by copy and `MADV_DONTNEED` lost 301,271 increments to three racing writers. Moving the page out first lost none,
  and for 2 MiB took 75 µs against 1,057 µs for write-protecting and copying.
- With `SIGBUS` delivery, or with user-mode faults only, `read`, `write`, `send` and futexes on an absent page fail with
  `EFAULT`. Only a handler thread with kernel-mode faults makes every program work, and that takes a privilege.
- A 4 KiB miss took 34 µs with the handler on the faulting core, and 118 µs with it on another.
- `UFFDIO_MOVE` drops write protection: the first write after it is not trapped.
- A forked child silently reads zeros from absent pages, and afterwards the parent's moves fail with `EBUSY`.
  `MADV_DONTFORK` cures the second and makes the first a crash.
- Page tables stay behind when single pages leave: 32 MiB for 8,192 scattered ones. Dropping the whole aligned 2 MiB frees them.
- Reserving 16 TiB of addresses takes 22 µs.
