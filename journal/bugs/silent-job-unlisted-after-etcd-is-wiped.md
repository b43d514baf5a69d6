# A silent job was unlisted once etcd had lost its data

**Status:** mended.

- **Found by:** an engineer, while mending or attacking other fixes.
- **How it showed:** by reading, and then in a test. The job held memory, but `farside status` did not show it, it counted towards no quota, and `farside cancel --forget` could not name it.
- **Cause:** only a job's agent wrote its entry, and that was stopped or dead. The rule: a job stays listed for as long as it holds anything.
- **Fix:** each lender remembers the entries of the jobs for which it keeps something, and writes one back when etcd has neither it nor a notice of the job's exit. That covers an old backup too.
- **Test:** `a_silent_job_is_listed_again…` in `tests/e2e/tests/cluster/leases.rs`; seen to fail without the fix.
- **Cost:** none expected; not measured. A lender that never saw the entry, as it joined while etcd was away, cannot restore it.
- **Attempts to break it:** a tester's notes: etcd was wiped twice under a stopped job and agent, which stayed listed with its reservation. Then it was forgotten while a
  lender was paused, and etcd wiped again: no ghost entry, and all memory came back.
