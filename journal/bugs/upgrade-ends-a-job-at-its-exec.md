# Installing another version ended a job at its next `exec`

**Status:** mended.

- **Found by:** the author of [an earlier fix](reinstalling-ends-waiting-jobs.md), by reading.
- **How it showed:** status 78, for a job that was waiting for its reservation, or whose script went on to its next program.
- **Cause:** each program loaded the runtime by its path. The rule: a job's agent, gate and runtime are of one version.
- **Fix:** the job [keeps the file open](../../crates/launch/src/runtime.rs). Once the path leads elsewhere, the next program preloads it by that descriptor.
- **Test:** `a_job_keeps_its_runtime_when_another_is_installed` in `tests/e2e/tests/supervision/scheduling.rs`; seen to fail without the fix.
- **Cost:** one descriptor for each job.
- **What is left:** a job that was started by an older version is not helped. One whose `exec` falls in the very millisecond of the installation is still refused.
- **Attempts to break it:** a tester's notes: With the runtime replaced, a job stayed on far memory through 200 `exec`s, `env -i`, its own preloads, closed descriptors, a
  failed `exec`, a low limit on files, a change of user, mount and PID namespaces and a nested job, and children inherited nothing. But the runtime's name then led to
  another descriptor, so gdb showed false values, or hung and emptied the job's pipe, even after an installation of the same version
  ([reinstall-hides-the-runtime-from-gdb](reinstall-hides-the-runtime-from-gdb.md)); and without `/proc` an `exec` silently leaves the job, as it did before
  ([exec-without-proc-silently-leaves-the-job](exec-without-proc-silently-leaves-the-job.md)).
