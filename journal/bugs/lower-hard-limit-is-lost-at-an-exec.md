# Under a hard limit, a script's lower one was lost at its next `exec`

**Status:** mended.

- **Found by:** a test from outside, of the [start under a hard limit](../a-hard-limit-on-addresses.md).
- **How it showed:** in a job that began under `ulimit -v 4000000`, a script set `ulimit -v 900000`. Its steps saw a hard limit of 4000000, and could raise their soft one to that.
- **Cause:** the kernel's hard limit has to stay at the job's, as the next runtime needs all of it. The program's own was only noted in memory, which an `exec` drops.
- **Fix:** [it ends the value of the variable](../../crates/runtime/src/c_library/limits.rs) by which the next program joins the job. A step that stays local after all gives it to the kernel.
- **Test:** `a_scripts_lower_hard_limits_outlast_each_kind_of_exec`; seen to fail without the fix.
- **Cost:** none. The variable is unchanged unless a program has lowered a hard limit under the job's.
- **Not chosen:** giving the kernel the true limit at the `exec`, as every later step would then be local. A variable of its own, as the runtime must take just two entries out of the environment.
