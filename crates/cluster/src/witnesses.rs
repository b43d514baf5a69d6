//! The hosts on whose lenders' word a job may run without etcd. They are chosen at its start and named in its entry, so its rerun knows them.
//!
//! **Invariant:** a job needs a [`quorum`] of its witnesses, and a rerun waits until fewer than that lack its order. So lenders that
//! are cut off together with the job never keep it running beside the rerun.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;

use farside_wire::{Member, Secret};

use crate::cluster::{self, QUERY_TIMEOUT};
use crate::directory::{JobRecord, Witness};
use crate::host;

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
    let witness = |Member { id, host, address, .. }| Witness { host, address, lender: Some(id) };
    candidates.into_iter().take(MAX_WITNESSES).map(witness).collect()
}

/// Names another of a witness's lenders wherever the named one is no longer among the `members`.
pub fn follow(members: &[Member], witnesses: &mut [Witness]) {
    for index in 0..witnesses.len() {
        let own = members.iter().filter(|lender| of(lender, witnesses) == Some(&witnesses[index]));
        let lenders = Vec::from_iter(own.map(|lender| Some(lender.id)));
        if !lenders.is_empty() && !lenders.contains(&witnesses[index].lender) {
            witnesses[index].lender = lenders[0];
        }
    }
}

/// Tells the witnesses that the job has [unseen processes](JobRecord::has_unseen_processes), and says whether a quorum has heard it.
///
/// It calls all the `known` lenders. The entry in etcd may name any that is `listed`, so one that is silent keeps its witness from counting.
pub fn tell_of_unseen_processes(job: &JobRecord, known: &[Member], listed: &[Member], secret: &Secret) -> bool {
    let lenders = Vec::from_iter(known.iter().filter(|lender| of(lender, &job.witnesses).is_some()));
    let tell = |it: &Member| farside_lender::exchange_unseen(it, secret, job.id, true, QUERY_TIMEOUT);
    let (mut told, mut doubtful) = (Vec::new(), Vec::new());
    for (&lender, answer) in lenders.iter().zip(cluster::ask_all(lenders.iter().copied(), tell)) {
        match answer.map_err(|error| error.kind()) {
            Ok(_) => told.push(lender),
            Err(ErrorKind::TimedOut | ErrorKind::WouldBlock) if listed.iter().any(|it| it.id == lender.id) => {
                doubtful.push(of(lender, &job.witnesses));
            }
            Err(_) => {}
        }
    }
    told.retain(|lender| !doubtful.contains(&of(lender, &job.witnesses)));
    are_enough(told, &job.witnesses)
}

/// Whether the job may have [told](tell_of_unseen_processes) its witnesses so, in place of etcd.
///
/// Lenders forget that when they restart. So only those that the job's entry names can deny it, and they must leave no quorum over.
pub fn may_have_heard_of_unseen_processes(job: &JobRecord, roster: &[Member], secret: &Secret) -> bool {
    let lenders = Vec::from_iter(roster.iter().filter(|lender| of(lender, &job.witnesses).is_some()));
    let ask = |it: &Member| farside_lender::exchange_unseen(it, secret, job.id, false, QUERY_TIMEOUT);
    let mut doubtful = Vec::from_iter(&job.witnesses);
    for (lender, answer) in lenders.iter().zip(cluster::ask_all(lenders.iter().copied(), ask)) {
        match answer {
            Ok(true) => return true,
            Ok(false) => doubtful.retain(|witness| witness.lender != Some(lender.id)),
            Err(_) => {}
        }
    }
    doubtful.len() >= quorum(&job.witnesses)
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
