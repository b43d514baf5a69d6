# The guardian's notes used up their user's descriptors in flight

**Status:** mended. A regression of 5ec3b469.

- **Found by:** a test from outside, of [the guardian's notes](../replacing-the-guardian.md).
- **How it showed:** one user, not root, ran six jobs with 70 forked children each, under a soft limit of 1,024 open files. Up to three ended with status 78: "cannot give the child of a fork its far memory: Too many references".
- **Cause:** the kernel counts the files in all of a user's sockets against the sender's soft limit. Each child has two parked, and each guardian added up to 320 at a fork. We had thought of one job only. Root is exempt, so no test saw it.
- **Fix:** notes go [in parts of 16 files](../../crates/supervisor/src/guardian/notes.rs), each only once the agent has taken the last. And a file that the kernel refuses at a fork is [offered again for two seconds](../../crates/launch/src/forks.rs), so a part on its way ends no job, whatever the hard limit is.
- **Tests:** `the_notes_of_a_large_pool_keep_few_files_in_sockets…` and `a_fork_waits_while_its_user_briefly_has_too_many_files_in_sockets`; both seen to fail without the fix.
- **A slip in the first fix,** found by reading: the heaps were listed in the order of a hash map, which a new heap could change between two parts. A successor could then have mixed up two parents' sockets. They are now sorted. It was never seen, and has no test.
- **Cost:** with more than three or four children, notes are current later, by about 10 ms for each further part. A guardian that is killed meanwhile is not replaced. A user who stays over the limit has its job ended two seconds later.
- **What is left:** a program's own `SCM_RIGHTS` can be refused if its user is within 16 files of the limit for each job that is just sending a part. A step that starts just then stays local. A stopped agent leaves its part there until it goes on.

| Not chosen | Why |
|---|---|
| Send again under a raised soft limit | It does nothing under a hard limit of 1,024, and lets our files crowd out the user's other programs |
| Ask the kernel how many there are, by sending under a lowered limit | The limit is the whole guardian's, so its other threads could be refused a socket. A process for that purpose would come and go at each fork |
| Offer every file of Farside's again, not only a fork's | Built first. While a user stayed over the limit, each step of a script took 8 s to start, where it had simply run locally |
| Send only the files that are new | Each would need a name that outlives a successor |
