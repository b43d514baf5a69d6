# Under `ulimit -s unlimited` no job started

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** nine jobs in ten hung before `main`, and the tenth blamed `ulimit -v`.
- **Cause:** with no limit on the stack, the kernel put the libraries inside the far range. The rule: nothing but far memory
  ever has a far address, in a job, in its children, or in a tuned program that runs locally.
- **Fix:** the far range has moved from `1 << 44` to `4 << 44`, which none of the kernel's layouts reaches. If it is taken all the
  same, as with a finite stack limit of tens of TiB, the job says so before it joins the gate. No limit is changed.
- **Test:** `process.rs`: `a_job_runs_in_each_of_the_kernels_layouts`; seen to fail without the fix. `vm.mmap_rnd_bits=32` is argued
  in `crates/abi/src/lib.rs`, and was not run.
- **Cost:** programs that were tuned before must be tuned again, as the range is a constant in their loops.
- **Attempts to break it:** A second engineer ran a job that forks under `setarch -L`, `-R`, both with an unlimited stack, and
  stacks of 128 KiB and 1 TiB. Found nothing.
