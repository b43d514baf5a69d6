# Descendants of another user could end the job by using up the gatekeeper's descriptors

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** 400 processes of `nobody` asked to be jobs, and the next `fork` of a job that ran as root ended it with status 78.
- **Cause:** the gatekeeper bounded the files of each process, but all shared one table. The rule: what a stranger can have must not be what the job needs.
- **Fix:** it keeps all such files as [those of many children](many-children-exhaust-descriptors.md) are kept, beyond its limit. It drops a child's
  when that process ends, and those of jobs that have ended whenever another joins, so they are bounded by the processes that live.
- **Test:** `gate.rs`: `no_crowd_of_descendants_uses_up_the_gatekeepers_descriptors`; seen to fail without the fix.
- **Cost:** none expected; not measured.
- **Attempts to break it:** a tester's notes: 200 children of `nobody` with a child each, under a limit of 512 open files, and then another fork of the job; held.
