//! The hosts on whose lenders' word a job may run without etcd. They are chosen at its start and named in its entry, so its rerun knows them.
//!
//! **Invariant:** a job needs a [`quorum`] of its witnesses, and a rerun waits until fewer than that lack its order. So lenders that
//! are cut off together with the job never keep it running beside the rerun.

use std::collections::{BTreeMap, BTreeSet};

use farside_cluster::directory::Witness;
use farside_cluster::host;
use farside_wire::Member;

/// Each is asked every few seconds while etcd is down, by every job.
const MAX_WITNESSES: usize = 8;

/// Picks lenders on different hosts, and in as many racks as it can. One on this machine would be cut off whenever the job is.
pub fn choose(members: &[Member]) -> Vec<Witness> {
    let mut hosts = BTreeSet::from([host::name(), host::boot_name().unwrap_or_default()]);
    let mut candidates = members.to_vec();
    fastrand::shuffle(&mut candidates);
    candidates.sort_by_key(|lender| lender.draining);
    candidates.retain(|lender| hosts.insert(lender.host.clone()));
    let mut counts = BTreeMap::<String, usize>::new();
    candidates.sort_by_cached_key(|lender| {
        *counts.entry(lender.rack().to_owned()).and_modify(|count| *count += 1).or_default()
    });
    candidates.into_iter().take(MAX_WITNESSES).map(|Member { host, address, .. }| Witness { host, address }).collect()
}

/// The witness that a lender speaks for. It is never more than one.
pub fn of<'a>(lender: &Member, witnesses: &'a [Witness]) -> Option<&'a Witness> {
    let by_address = || witnesses.iter().find(|it| it.address == lender.address);
    witnesses.iter().find(|it| it.host == lender.host).or_else(by_address)
}

/// Whether these lenders speak for a quorum.
pub fn are_enough<'a>(lenders: impl IntoIterator<Item = &'a Member>, witnesses: &[Witness]) -> bool {
    let spoken_for = lenders.into_iter().filter_map(|lender| of(lender, witnesses));
    BTreeSet::from_iter(spoken_for.map(|witness| &witness.host)).len() >= quorum(witnesses)
}

/// How many of its `witnesses` a job must hear. Of three or more, neither the job nor its rerun depends on any one.
fn quorum(witnesses: &[Witness]) -> usize {
    witnesses.len() / 3 + 1
}
