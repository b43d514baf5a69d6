# Packages, Slurm and rehearsals

## Packages

**Two Debian packages, not one.** The compiler's tools need LLVM 22 and clang; a lender or a compute node needs neither. The package never
restarts a lender, though that is Debian's habit on an upgrade: a restarted lender is empty, and a fleet-wide upgrade would lose both copies.

**The wheel has no Python in it.** The usual way is a console script that finds the binary and calls `exec`. That interpreter would ignore
`SIGPIPE` and `SIGXFSZ`, and the job would inherit this. So the binary and the runtime library are both in the wheel's `scripts` folder, which pip
copies to `bin/`; `farside` already looks for the runtime beside itself. The cost is a library in `bin/`.

One short script packs all three with `dpkg-deb` and `zipfile`. `cargo-deb` and `maturin` were not tried: each would be another tool to install
for a layout of two files. `tests/e2e/tests/toolchain/packages.rs` unpacks the Debian packages, builds a program, deletes them, and runs that program and Python with the wheel's `farside`.

## Slurm

`tests/slurm/check` runs the guide's own batch script on Debian's Slurm 22.05. The program is linked with a wrapper that waits after
loading its data, so each fault finds the job with its heap on the lenders, and nothing depends on timing.

Slurm retries by itself when a node dies, but not when a job fails, so the script requeues on status 69. Each attempt writes a file of its own and renames it,
because a node that Slurm has given up may only be cut off. The check uses Slurm's polling of memory, not its cgroups, so that it changes nothing outside its folder.

## `farside rehearse`

It times both runs from outside, and starts the playground between them: the cluster's size depends on the local run's peak, and committing the lenders' memory
must not count as slowdown. A differing output is far more often the job's fault (a printed time, the order of threads) than ours, so it runs the job
locally again before it blames anyone. A compared file must have been rewritten by each run, or the first run's file would always match.
