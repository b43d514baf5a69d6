//! The lenders on whose word a job may run without etcd. Its entry names them, so its rerun knows them.
//!
//! **Invariant:** a job needs a yes from a [`quorum`] of them, and its rerun a no from so many that no quorum is left.
//! [Spare](Witness::is_spare) ones have no part in that. A claim is on record with a quorum of all, so that it outlasts any minority's crash.

use std::collections::{BTreeMap, BTreeSet};

use farside_wire::{LenderId, Member};

use crate::directory::Witness;

/// Each is asked every few seconds while etcd is down, by every job.
const MAX_WITNESSES: usize = 8;
/// With fewer, a rerun cannot do without any. So lenders that drain make up this number.
pub(super) const MIN_WITNESSES: usize = 3;

/// Picks lenders on different hosts, from as many racks as it can, and keeps the `present` ones where that is as good.
///
/// One on the job's `own_hosts` would be cut off whenever the job is. No rack gets over half of the [voters], since etcd may be lost with it.
pub fn choose(
    members: &[Member],
    present: &[Witness],
    own_hosts: &[String],
    random: &mut fastrand::Rng,
) -> Vec<Witness> {
    // The present voters come first, and then the spare witnesses.
    let newness = |lender: &Member| {
        present.iter().find(|witness| witness.lender == Some(lender.id)).map_or(2, |witness| u8::from(witness.is_spare))
    };
    let mut candidates = Vec::from_iter(members);
    random.shuffle(&mut candidates);
    candidates.sort_by_key(|lender| (lender.draining, newness(lender)));
    let mut hosts = BTreeSet::from_iter(own_hosts);
    candidates.retain(|lender| hosts.insert(&lender.host));
    candidates.truncate(candidates.iter().filter(|lender| !lender.draining).count().max(MIN_WITNESSES));

    let mut counts = BTreeMap::<&str, usize>::new();
    candidates.sort_by_cached_key(|&lender| {
        let turn = *counts.entry(lender.rack()).and_modify(|count| *count += 1).or_default();
        (turn, newness(lender))
    });
    candidates.truncate(MAX_WITNESSES);
    let mut spare = Vec::new();
    // The racks have taken turns, so the last candidate is in the largest.
    while let Some(last) = candidates.last() {
        let elsewhere = candidates.iter().filter(|lender| lender.rack() != last.rack()).count();
        if elsewhere == 0 || elsewhere >= quorum(candidates.len()) {
            break;
        }
        spare.extend(candidates.pop());
    }

    let mut chosen = Vec::from_iter(candidates.into_iter().map(Witness::from));
    chosen.extend(spare.into_iter().map(|lender| Witness { is_spare: true, ..Witness::from(lender) }));
    chosen.sort_by_key(|witness| witness.lender);
    chosen
}

/// The `members`, less each that is silent although a lender in service on its host is `answering`. A crashed one keeps its lease for a while.
pub fn without_superseded(members: &[Member], answering: &BTreeSet<LenderId>) -> Vec<Member> {
    let in_service = members.iter().filter(|lender| answering.contains(&lender.id) && !lender.draining);
    let hosts = BTreeSet::from_iter(in_service.map(|lender| &lender.host));
    members.iter().filter(|lender| answering.contains(&lender.id) || !hosts.contains(&lender.host)).cloned().collect()
}

/// Puts an `answering` lender in the place of each silent witness, if its host has one, or else its rack. The others stay.
///
/// So every rack keeps its number of voters, whether the silent ones have left for good or are only out of reach.
pub fn substitute(present: &[Witness], answering: &[Member], known: &[Member], own_hosts: &[String]) -> Vec<Witness> {
    let mut list = present.to_vec();
    for (place, old) in present.iter().enumerate() {
        if answering.iter().any(|lender| old.lender == Some(lender.id)) {
            continue;
        }
        let rack = known.iter().find(|lender| lender.host == old.host).map(Member::rack);
        let is_free = |host: &String| !own_hosts.contains(host) && list.iter().all(|witness| witness.host != *host);
        let candidates = answering
            .iter()
            .filter(|it| !it.draining && (it.host == old.host || (Some(it.rack()) == rack && is_free(&it.host))));
        if let Some(new) = candidates.min_by_key(|lender| lender.host != old.host) {
            list[place] = Witness { is_spare: old.is_spare, ..Witness::from(new) };
        }
    }
    if list != present {
        list.sort_by_key(|witness| witness.lender);
    }
    list
}

/// Those whose yes or no counts.
pub fn voters(witnesses: &[Witness]) -> Vec<Witness> {
    witnesses.iter().filter(|witness| !witness.is_spare).cloned().collect()
}

/// How many of so many witnesses a job must hear. With half, both the job and its rerun can do without any minority of them.
pub fn quorum(witnesses: usize) -> usize {
    witnesses.div_ceil(2).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many hosts in each rack.
    fn members(racks: &[u16]) -> Vec<Member> {
        let hosts = racks.iter().enumerate().flat_map(|(rack, &hosts)| (0..hosts).map(move |_| rack));
        let member = |(rack, index): (usize, u16)| Member {
            rack: Some(format!("rack{rack}")),
            ..Member::new(LenderId(index.into()), ([127, 0, 0, 1], index).into(), format!("host{index}"), 0)
        };
        hosts.zip(0..).map(member).collect()
    }

    fn count_in(rack: &str, members: &[Member], witnesses: &[Witness]) -> usize {
        members.iter().filter(|it| it.rack() == rack && witnesses.iter().any(|witness| witness.host == it.host)).count()
    }

    #[test]
    fn the_loss_of_one_of_three_racks_stops_neither_a_job_without_etcd_nor_a_dead_jobs_rerun() {
        for count in 5..30 {
            let members = members(&[count / 3, (count + 1) / 3, count.div_ceil(3)]);
            let witnesses = voters(&choose(&members, &[], &[], &mut fastrand::Rng::new()));
            for rack in ["rack0", "rack1", "rack2"] {
                let (lost, quorum) = (count_in(rack, &members, &witnesses), quorum(witnesses.len()));
                assert!(witnesses.len() - lost >= quorum && lost < quorum, "{rack} of {count} hosts");
            }
        }
    }

    #[test]
    fn a_silent_lender_makes_way_only_for_one_on_its_host_that_answers() {
        let member = |(id, host): (u16, &str)| Member::new(LenderId(id.into()), ([127, 0, 0, 1], id).into(), host, 1);
        let [crashed, successor, alone] = [(1, "a"), (2, "a"), (3, "b")].map(member);
        let answering = BTreeSet::from([successor.id]);
        let all = [crashed.clone(), successor.clone(), alone.clone()];
        assert_eq!(without_superseded(&all, &answering), [successor.clone(), alone]);
        assert_eq!(without_superseded(&all[..1], &answering), all[..1]);
        let beside_a_drain = [crashed, Member { draining: true, ..successor }];
        assert_eq!(without_superseded(&beside_a_drain, &answering), beside_a_drain);
    }

    #[test]
    fn the_largest_of_unequal_racks_is_not_needed_and_the_choice_lasts() {
        for racks in [&[3, 2][..], &[20, 1], &[1, 20, 1], &[2, 1], &[9, 3]] {
            let (members, mut random) = (members(racks), fastrand::Rng::new());
            let chosen = choose(&members, &[], &[], &mut random);
            let witnesses = voters(&chosen);
            for rack in ["rack0", "rack1"] {
                assert!(witnesses.len() - count_in(rack, &members, &witnesses) >= quorum(witnesses.len()), "{racks:?}");
            }
            assert_eq!(choose(&members, &chosen, &[], &mut random), chosen);
        }
    }
}
