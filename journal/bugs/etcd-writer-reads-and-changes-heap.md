# Someone who could only write to etcd read and changed a job's heap

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** with each lender's entry rewritten to a stranger's address, a running job sent its heap through the stranger. Every
  user of a playground's machine could do that.
- **Cause:** entries were believed as they stood. The rule: only the secret gives a right in the cluster. The same held for a false host,
  exit, cancellation, drain or capacity; and junk keys grew every lender's and agent's copy of etcd.
- **Fix:** every value but a quota is signed with the secret, together with its key (`crates/directory/src/signed.rs`). Others count as
  absent, and are not kept. `farside doctor` names lenders that are listed without the secret. The playground's etcd listens only on sockets
  in its private folder. A writer can still delete entries and put back old ones: SECURITY.md says what that allows.
- **Test:** `nothing_that_is_written_without_the_secret_is_believed` in `crates/directory/tests/etcd.rs`, and
  `only_its_lenders_listen_on_ports_and_all_else_lies_in_a_private_folder` in `tests/e2e/tests/cluster/playground.rs`; both seen to fail without the
  fix.
- **Cost:** the values in etcd have a new form, so all machines upgrade together. `farside cancel` and `farside quota` need the secret. A
  playground's `FARSIDE_CLUSTER` is now `unix:PATH`. Time not measured.
- **Attempts to break it:** A second engineer tried, under load, every overheard value under every other key, bare and empty (the checker's
  `etcd-entries-forged`, which ends the jobs of 7f4d0a7); 400 replays, deletions and damaged entries after a rolling restart; damaged answers from
  etcd; an upgrade, and a change of the secret, over old entries. Found nothing. Forged quotas and a purpose-built false server were not tried.
