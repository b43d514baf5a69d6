# Under `farside playground --`, one Ctrl-C reaches the job twice

**Status:** open. Its reproducer is `tests/bugs/playground-doubles-ctrl-c`.

**Found by:** a test from outside, at b145d9d3.

**Promise.** Stock programs "run as they are"; "put `farside playground --` before" `farside run` to get a cluster (README.md).

**How it shows.** 7 runs of 10. A script catches `KeyboardInterrupt` and saves its work. A second one arrives inside that handler, so nothing is saved, and the status is 130. With the playground off the job's terminal it always saves.

**Who meets it.** Newcomers who stop a trial run. Many tools take a second Ctrl-C as the order to skip their clean-up.

**Cause** (inferred). The terminal signals the whole foreground group, and `crates/cli/src/commands/playground/family.rs:61` passes the same signal on again. The two merge only if they come close together.

**A fix of the kind.** Do not pass on a signal that the kernel sent (`SI_KERNEL`). By reading, `playground/mod.rs:35` also gives the clean-up only 3 s. And a Ctrl-C leaves `rehearse`'s temporary folder behind, with its copies of the outputs (seen).

**At 902e5cdf.** Shows.
