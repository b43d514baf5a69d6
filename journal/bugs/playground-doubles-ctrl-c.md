# Under `farside playground --`, one Ctrl-C reached the job twice

**Status:** mended.

- **Found by:** a test from outside, at b145d9d3.
- **How it showed:** in 7 runs of 10, a script that caught `KeyboardInterrupt` to save its work got a second one inside that handler. It saved nothing, and its status was 130.
- **Cause:** the terminal signals the whole foreground group, and the playground passed the same signal on. It also killed the command 3 s later, whatever that made of it.
- **Fix:** a `SIGINT` that the kernel has sent is [left to a child in the same group](../../crates/cli/src/commands/playground/family.rs), as under a shell. The playground ends when its command does.
  A command that has left the group, as `timeout` does, is told as before.
- **Test:** `ctrl_c_reaches_the_command_once_and_leaves_it_time_to_clean_up`; seen to fail without the fix.
- **Cost:** Ctrl-C no longer stops a playground whose command ignores it. `SIGTERM` still does.
- **What is left:** a signal that a process sends to the whole group cannot be told from one to the playground alone, and is still passed on.
