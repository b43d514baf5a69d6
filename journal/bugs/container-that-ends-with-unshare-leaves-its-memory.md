# A container that ends with `unshare` leaves its memory

**Status:** open.

- **Found by:** a test from outside.
- **How it shows:** a container runs `farside run --reserve 20MiB bash -c 'true && unshare -r TOOL'`, and ends with it. The reservation stays. If the tool has used far memory, so does its heap. Both go after `--job-grace`, or by `farside cancel --forget`.
- **Cause:** the first process [steps down](../the-first-process-steps-down.md) to enter the namespace. As a step it leaves the goodbye to the agent, which dies with the container. `may_end_its_container` and `end_job` know the first process only by its slot.
- **Fix:** none has been tried. Those two should also take a step that has the first process's id, and the reservation should go back when that exits while small, or becomes a local program. It changes who may free a job's memory, so a mistake would lose data.
- **Test:** `tests/bugs/container-that-ends-with-unshare-leaves-its-memory`, which is expected to fail.
