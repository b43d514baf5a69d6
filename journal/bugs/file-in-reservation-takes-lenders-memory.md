# A file in a reservation took lenders' memory

**Status:** mended.

- **Found by:** a test of stock programs from outside, at 1a2f8d8f.
- **How it showed:** mapping a file of 4 GiB into reserved addresses failed with `ENOMEM`.
- **Cause:** only a committed line could be ceded to the kernel.
- **Fix:** a vacant one can be too. If it is committed later, for other pages, it keeps the file's.
- **Test:** `file_in_a_reservation` in `advice.rs`, in a first process, a step and a worker; seen to fail without the fix. And `tuned_loops_see_such_a_file`.
- **Cost:** each 2 MiB of such a file still has a line's record in local memory.
