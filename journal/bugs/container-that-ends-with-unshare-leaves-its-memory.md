# A container that ended with `unshare` left its memory

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** a container ran `farside run --reserve 20MiB bash -c 'true && unshare -r TOOL'`, and ended with it. The reservation stayed, and so did the tool's heap, until `--job-grace` had passed.
- **Cause:** the first process [steps down](../the-first-process-steps-down.md) to enter the namespace. As a step it left the goodbye to the agent, which dies with the container. The rules for a container's end knew the first process only by its slot.
- **Fix:** [they know it by its id](../../crates/runtime/src/job/container.rs) once it has stepped down. So it says goodbye for its own heap, on the same terms as before: no other process may be far.
  It has the reservation given back when it exits, small or far, or becomes a local program, if it is the job's last process.
- **Test:** `a_container_that_ends_with_a_last_command_in_a_namespace_leaves_nothing`, with a small, a static and a far tool; seen to fail without the fix.
- **Cost:** one load at the exit of any other step.
- **What is left:** a tool that a signal kills leaves both, as any killed container does.
