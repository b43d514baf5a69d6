//! The lenders on whose word a job may run without etcd. They are chosen at its start and named in its entry, so its rerun knows them.
//!
//! **Invariant:** a job needs a [`quorum`] of its witnesses, and a rerun waits until fewer than that lack its order. So lenders that
//! are cut off together with the job never keep it running beside the rerun.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use farside_cluster::host;
use farside_wire::Member;

/// Each is asked every few seconds while etcd is down, by every job.
const MAX_WITNESSES: usize = 8;

/// Picks lenders on different hosts, and in as many racks as it can. One on this machine would be cut off whenever the job is.
pub fn choose(members: &[Member]) -> Vec<SocketAddr> {
    let mut hosts = BTreeSet::from([host::name(), host::boot_name().unwrap_or_default()]);
    let mut candidates = members.to_vec();
    fastrand::shuffle(&mut candidates);
    candidates.sort_by_key(|lender| lender.draining);
    candidates.retain(|lender| hosts.insert(lender.host.clone()));
    let mut counts = BTreeMap::<String, usize>::new();
    candidates.sort_by_cached_key(|lender| {
        *counts.entry(lender.rack().to_owned()).and_modify(|count| *count += 1).or_default()
    });
    candidates.iter().take(MAX_WITNESSES).map(|lender| lender.address).collect()
}

/// How many of its `witnesses` a job must hear. Of three or more, neither the job nor its rerun depends on any one.
pub fn quorum(witnesses: &[SocketAddr]) -> usize {
    witnesses.len() / 3 + 1
}
