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

/// How many of its `witnesses` a job must hear. With half, both the job and its rerun can do without any minority of them.
fn quorum(witnesses: &[Witness]) -> usize {
    witnesses.len().div_ceil(2).max(1)
}

#[cfg(test)]
mod tests {
    use farside_wire::LenderId;

    use super::*;

    #[test]
    fn the_loss_of_one_of_three_racks_stops_neither_a_job_without_etcd_nor_a_dead_jobs_rerun() {
        let member = |index: u16| Member {
            rack: Some(format!("rack{}", index % 3)),
            ..Member::new(LenderId(index.into()), ([127, 0, 0, 1], index).into(), format!("host{index}"), 0)
        };
        for count in 5..30 {
            let members = Vec::from_iter((0..count).map(member));
            let witnesses = choose(&members);
            for rack in ["rack0", "rack1", "rack2"] {
                let (lost, left): (Vec<_>, Vec<_>) = members.iter().partition(|it| it.rack() == rack);
                assert!(are_enough(left, &witnesses) && !are_enough(lost, &witnesses), "{rack} of {count} hosts");
            }
        }
    }
}
