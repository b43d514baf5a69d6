# After a reboot, a rerun waited for ever on the very machine

**Status:** mended.

- **Found by:** a test from outside.
- **How it showed:** the old job had died during a static step. Its rerun advised to rerun it on that machine.
- **Cause:** the machine refused the old port, and so passed for one that had stayed up.
- **Fix:** a machine with the job's host name and address, and another boot id, has none of its processes. The address alone would not do: containers on different machines share theirs.
- **Test:** `a_job_is_of_an_earlier_boot_only_under_this_machines_name_and_address`.
- **Cost:** none. A rerun on another machine still waits.
