# A suspended job stopped counting towards its owner's quota

**Status:** mended.

- **Found by:** the test from outside, at 7f4d0a7.
- **How it showed:** 160 MiB were reserved under a quota of 100.
- **Cause:** a job's only entry in etcd ended with its lease. A lease shows that a job lives; its lapse shows nothing.
- **Fix:** a job that has started has a second entry, without a lease. It counts, in quotas and in `farside status`, while any lender keeps anything for it
  ([`jobs.rs`](../../crates/cluster/src/jobs.rs)). If etcd loses its data, [the lenders write that entry again](silent-job-unlisted-after-etcd-is-wiped.md).
- **Test:** `leases.rs`, `a_suspended_job_keeps_its_reservation…`; seen to fail without the fix.
- **Cost:** a new key in etcd, a new state `silent` in `status`, and a list of holders in a lender's report. While a job is silent, listing the jobs asks every lender.
- **Attempts to break it:** a second engineer read the fix, and ran no attack of their own on it. The two tests of `leases.rs` that it changed are as strict as before:
  one now also demands the state `running`, and the other waits for `silent` where it waited for no entry, and demands no entry at its end.
