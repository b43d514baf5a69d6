# After a restore of etcd, the rerun of a job that had ended waited for an operator

**Status:** mended for lenders that have left in good order.

- **Found by:** a test from outside.
- **How it showed:** etcd was backed up while a job ran. Over an hour after its end the lenders were restarted in turn, and then etcd was restored. A rerun on another machine waited for ever.
- **Cause:** the restore brought the job's entry back, and took its witnesses' farewells away. The new lenders had never heard of the job, and kept farewells only for silent jobs that they knew.
- **Fix:** a lender remembers every farewell until 30 days after etcd last had it, and writes back those that a silent job names.
- **Test:** `a_farewell_comes_back_when_a_backup_brings_back_a_job_that_names_that_lender`. The simulator's lenders had always remembered them all, so it could not show this.
- **Cost:** none for a job. A lender keeps a second copy of the farewells, and looks through them at each sweep.
- **What is left:** if half of the witnesses have crashed since, or the backup has the job in a static step, a rerun on another machine still waits for `farside cancel --forget` while the old machine is up.
