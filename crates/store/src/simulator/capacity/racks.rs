//! Lenders in racks: copies and standbys keep apart while there is room, and take what there is when there is not.

use std::collections::{BTreeMap, BTreeSet};

use farside_wire::control::{Command, Help};
use farside_wire::{Member, SLAB_UNIT_BYTES, repairable_bytes};

use super::Cluster;
use super::sizing::Sizing;
use super::spread::LENDER_UNITS;
use crate::protocol::slab_limits;
use crate::simulator::run_in_clusters;

impl Cluster {
    /// Equal lenders on hosts of their own, in racks of these sizes.
    fn in_racks(seed: u64, racks: &[usize], jobs: u64) -> Self {
        let mut cluster = Self::new(seed, &[], jobs, 1);
        for (rack, &lenders) in racks.iter().enumerate() {
            cluster.add_rack(rack, lenders);
        }
        cluster
    }

    fn add_rack(&mut self, rack: usize, lenders: usize) {
        for _ in 0..lenders {
            self.join(self.lenders.len().to_string(), LENDER_UNITS);
            self.lenders.last_mut().unwrap().member.rack = Some(format!("rack{rack}"));
        }
        self.announce();
    }

    fn rack(&self, lender: usize) -> &str {
        self.lenders[lender].member.rack()
    }

    fn are_in_one_rack(&self, lenders: &[usize]) -> bool {
        lenders.iter().all(|&lender| self.rack(lender) == self.rack(lenders[0]))
    }

    fn slabs_within_a_rack(&self) -> usize {
        self.slabs().iter().filter(|slab| self.are_in_one_rack(&slab.holders)).count()
    }

    /// No step has left a slab in one rack by taking a copy off a lender that could have kept it.
    pub(super) fn check_racks(&mut self) {
        if self.lenders.iter().all(|lender| lender.member.rack.is_none()) {
            return;
        }
        let holders = BTreeMap::from_iter(self.slabs().into_iter().map(|slab| ((slab.job, slab.id), slab.holders)));
        for (slab, now) in holders.iter().filter(|(_, now)| self.are_in_one_rack(now)) {
            let before = self.last_holders.get(slab).into_iter().flatten();
            for &left in before.filter(|&&left| self.rack(left) != self.rack(now[0])) {
                let lender = &self.lenders[left];
                let had_to_leave = lender.ledger.is_none() || lender.is_silent || lender.member.draining;
                assert!(had_to_leave, "{slab:?} has left lender {left} for the one rack of {now:?}");
            }
        }
        self.last_holders = holders;
    }

    /// Two to four racks, equal or not, whose lenders may differ in size and share hosts.
    fn in_any_racks(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(!seed);
        let mut cluster = Self::new(seed, &[], rng.u64(1..4), 1);
        let (least_units, spread) = (rng.choice([48, 64, 100, 256]).unwrap(), rng.choice([0, 0, 1, 4]).unwrap());
        let (usual_lenders, are_equal, per_host) = (rng.usize(2..6), rng.bool(), rng.choice([1, 1, 1, 2]).unwrap());
        for rack in 0..rng.choice([2, 2, 3, 4]).unwrap() {
            let lenders = if are_equal { usual_lenders } else { rng.usize(2..8) };
            for lender in 0..lenders {
                let units = least_units + rng.u64(..=least_units * spread / 2);
                cluster.join(format!("{rack}-{}", lender / per_host), units);
                cluster.lenders.last_mut().unwrap().member.rack = Some(format!("rack{rack}"));
            }
        }
        cluster.announce();
        cluster
    }

    /// Returns when all has been repaired, which it never is if a slab had both copies there.
    fn lose_rack(&mut self, rack: usize) {
        let name = format!("rack{rack}");
        for lender in self.lenders.iter_mut().filter(|lender| lender.member.rack() == name) {
            (lender.ledger, lender.is_listed) = (None, false);
        }
        self.run_until("repaired", Self::is_repaired);
        self.announce();
    }
}

/// Racks cost no capacity: the jobs get all that the rule allows, and the room for repair returns after each loss.
pub fn run_sized_in_racks(seed: u64) {
    let mut cluster = Cluster::in_any_racks(seed);
    cluster.take_what_the_rule_allows(Sizing::Full);
    for _ in 0..2 {
        let living = Vec::from_iter(cluster.living().map(|(index, _)| index));
        let index = cluster.rng.choice(living).unwrap();
        if cluster.rng.bool() {
            cluster.drain(index);
        }
        cluster.lose(index);
        let member = cluster.lenders[index].member.clone();
        cluster.join(member.host, member.capacity_bytes / SLAB_UNIT_BYTES);
        cluster.lenders.last_mut().unwrap().member.rack = member.rack;
        cluster.announce();
        cluster.run_until("safe again", Cluster::has_room_for_any_loss);
    }
}

/// The heaps grow for as long as `farside status` would say that the loss of a certain rack or host is repaired. So it must be.
pub fn run_lost_at_the_brim(seed: u64) {
    let mut cluster = Cluster::in_any_racks(seed);
    let chosen = cluster.rng.choice(&cluster.lenders).unwrap().member.clone();
    let loses_a_rack = !seed.is_multiple_of(4);
    let is_lost = |member: &Member| member.host == chosen.host || (loses_a_rack && member.rack == chosen.rack);
    let members = Vec::from_iter(cluster.lenders.iter().map(|lender| lender.member.clone()));
    let left = Vec::from_iter(members.iter().filter(|it| !is_lost(it)).map(|it| (it.host.as_str(), it.capacity_bytes)));
    let [slab_bytes, _] = slab_limits(&members, 0);
    let most_units = (repairable_bytes(&left, slab_bytes) / SLAB_UNIT_BYTES).min(cluster.sized_units(Sizing::Full));
    while let left_units @ 1.. = most_units - cluster.granted_units() {
        let (job, units) = (cluster.rng.usize(..cluster.jobs.len()), cluster.rng.u64(1..=most_units).min(left_units));
        assert!(cluster.take_array(job, units), "{:?}", cluster.books());
    }
    if cluster.slabs().iter().any(|slab| slab.holders.iter().all(|&holder| is_lost(&members[holder]))) {
        // Then `status` says so.
        return;
    }
    for lender in cluster.lenders.iter_mut().filter(|lender| is_lost(&lender.member)) {
        lender.ledger = None;
    }
    cluster.run_until("repaired", Cluster::is_repaired);
}

/// Two equal racks are nearly as full as the rule allows. One is silent for a while, so repairs fill the other.
pub fn run_with_a_silent_rack(seed: u64) {
    let lenders = 3 + usize::try_from(seed % 3).unwrap();
    let mut cluster = Cluster::in_racks(seed, &[lenders; 2], 1 + seed / 3 % 3);
    cluster.take_in_turns(cluster.sized_units(Sizing::Full) * (90 + seed % 10) / 100);
    cluster.lenders[..lenders].iter_mut().for_each(|lender| lender.is_silent = true);
    (0..500).for_each(|_| cluster.step());
    cluster.lenders.iter_mut().for_each(|lender| lender.is_silent = false);
    // Repairs that have begun may still end.
    (0..100).for_each(|_| cluster.step_unchecked());
    cluster.last_holders.clear();
    cluster.run_until("parted", |it| it.slabs_within_a_rack() == 0 && it.has_room_for_any_loss());
}

#[test]
fn promises_make_way_for_copies_to_part() {
    run_in_clusters(0..30, run_with_a_silent_rack);
}

#[test]
fn racks_of_any_shape_grant_what_the_rule_allows() {
    run_in_clusters(0..100, run_sized_in_racks);
}

#[test]
fn a_loss_that_status_calls_survivable_is_repaired() {
    run_in_clusters(0..200, run_lost_at_the_brim);
}

#[test]
fn an_appeal_moves_no_copy_into_a_hold_in_its_partners_rack() {
    for seed in 0..5 {
        let mut cluster = Cluster::in_racks(seed, &[9, 3], 1);
        // Even shares, of which the small rack's are too little.
        cluster.hold(0, 40);
        cluster.take_in_turns(180);
        for _ in 0..500 {
            cluster.send_as_stranger(0, Command::Appeal(Help::DropSpares));
            cluster.step();
        }
        assert_eq!(cluster.slabs_within_a_rack(), 0);
        cluster.lose_rack(0);
    }
}

#[test]
fn two_equal_racks_that_are_sized_by_the_rule_grant_large_arrays_and_keep_their_copies_apart() {
    run_in_clusters(0..30, |seed| {
        let mut cluster = Cluster::in_racks(seed, &[5, 5], 1);
        let arrays = 3 + seed % 6;
        let units = cluster.sized_units(Sizing::Full) / arrays;
        for array in 0..arrays {
            assert!(cluster.take_array(0, units), "array {array} of {arrays} was refused: {:?}", cluster.books());
        }
        cluster.run_until("parted", |it| it.slabs_within_a_rack() == 0);
    });
}

#[test]
fn new_slabs_take_a_slow_rack_rather_than_share_one() {
    let mut cluster = Cluster::in_racks(0, &[6, 2], 1);
    (6..8).for_each(|lender| cluster.send_as_stranger(lender, Command::FindSlow(true)));
    (0..500).for_each(|_| cluster.step());
    cluster.take_in_turns(LENDER_UNITS);
    assert_eq!(cluster.slabs_within_a_rack(), 0);
}

#[test]
fn an_object_that_began_in_one_rack_goes_on_in_two() {
    let mut cluster = Cluster::in_racks(0, &[4], 1);
    assert!(cluster.take(0, &[1; 3]));
    cluster.add_rack(1, 4);
    let job = &mut cluster.jobs[0];
    job.slabs.drain(..).for_each(|slab| job.coordinator.handle_release(slab));
    job.coordinator.handle_reserve(0, &[SLAB_UNIT_BYTES; 16], job.placement.clone());
    cluster.run_until("granted", |it| it.jobs[0].slabs.len() == 16);
    assert_eq!(cluster.slabs_within_a_rack(), 0);
}

#[test]
fn a_drain_waits_for_the_other_rack_after_a_failed_pull() {
    for seed in 0..5 {
        let mut cluster = Cluster::in_racks(seed, &[2, 4], 1);
        cluster.take_in_turns(LENDER_UNITS / 2);
        (cluster.are_pulls_failing, cluster.lenders[0].member.draining) = (true, true);
        cluster.announce();
        (0..10).for_each(|_| cluster.step());
        cluster.are_pulls_failing = false;
        cluster.run_until("drained", |it| {
            assert_eq!(it.slabs_within_a_rack(), 0, "seed {seed}");
            it.lenders[0].ledger.as_ref().unwrap().needed_bytes() == 0
        });
    }
}

#[test]
fn copies_part_although_a_job_that_has_no_room_keeps_appealing() {
    let mut cluster = Cluster::in_racks(0, &[4], 1);
    cluster.take_in_turns(LENDER_UNITS / 2);
    for step in 0..3000 {
        if step == 300 {
            cluster.add_rack(1, 4);
        } else if step % 500 == 0 {
            cluster.send_as_stranger(0, Command::Appeal(Help::DropSpares));
        }
        cluster.step();
    }
    assert_eq!(cluster.slabs_within_a_rack(), 0);
}

#[test]
fn forty_jobs_outlive_one_rack_after_another() {
    for (seed, percent) in [(0, 50), (1, 75)] {
        let mut cluster = Cluster::in_racks(seed, &[10; 12], 40);
        cluster.take_in_turns(120 * LENDER_UNITS * percent / 200);
        for rack in [3, 7] {
            assert_eq!(cluster.slabs_within_a_rack(), 0);
            cluster.lose_rack(rack);
        }
        assert_eq!(cluster.slabs_within_a_rack(), 0);
    }
}

#[test]
fn a_cluster_that_is_sized_for_its_largest_rack_keeps_all_copies_apart_and_repairs_that_rack() {
    let shapes: [&[usize]; 5] = [&[4, 4, 4], &[6, 3, 3], &[5, 4, 2, 1], &[4; 6], &[4, 4]];
    for (seed, racks) in (0..20).zip(shapes.into_iter().cycle()) {
        let mut cluster = Cluster::in_racks(seed, racks, 3);
        cluster.take_in_turns(racks[1..].iter().sum::<usize>() as u64 * LENDER_UNITS * 10 / 21);
        assert_eq!(cluster.slabs_within_a_rack(), 0, "seed {seed}");
        cluster.lose_rack(0);
    }
}

#[test]
fn a_nearly_full_cluster_keeps_all_copies_apart() {
    for seed in 0..6 {
        let mut cluster = Cluster::in_racks(seed, &[4; 4], 3);
        cluster.take_in_turns(15 * LENDER_UNITS * 10 / 21);
        assert_eq!(cluster.slabs_within_a_rack(), 0, "seed {seed}");
    }
}

#[test]
fn standbys_are_in_a_third_rack() {
    let mut cluster = Cluster::in_racks(0, &[4; 3], 3);
    cluster.take_in_turns(3 * LENDER_UNITS);
    for (index, ledger) in cluster.living() {
        for (.., promise) in ledger.promises() {
            let [against, partner] = [promise.against, promise.partner].map(|id| usize::try_from(id.0).unwrap());
            assert_eq!(BTreeSet::from([index, against, partner].map(|lender| cluster.rack(lender))).len(), 3);
        }
    }
}

#[test]
fn copies_share_the_last_rack_and_part_again_when_another_returns() {
    for seed in 0..10 {
        let mut cluster = Cluster::in_racks(seed, &[4, 4], 3);
        cluster.take_in_turns(LENDER_UNITS * 3 / 2);
        cluster.lose_rack(0);
        cluster.add_rack(0, 4);
        let is_settled = |it: &Cluster| it.slabs().iter().all(|slab| slab.holders.len() == 2);
        cluster.run_until("parted", |it| it.slabs_within_a_rack() == 0 && is_settled(it));
        cluster.lose_rack(1);
    }
}

#[test]
fn copies_come_to_rest_in_racks_that_cannot_keep_them_apart() {
    run_in_clusters(0..8, |seed| {
        let mut cluster = Cluster::in_any_racks(seed);
        cluster.take_what_the_rule_allows(Sizing::Full);
        (0..9000).for_each(|_| cluster.step());
        let settled = cluster.last_holders.clone();
        (0..4000).for_each(|_| cluster.step());
        assert!(cluster.last_holders == settled, "copies still move: {:?}", cluster.books());
    });
}

#[test]
fn a_small_rack_costs_no_capacity_and_causes_no_endless_moves() {
    for seed in 0..5 {
        let mut cluster = Cluster::in_racks(seed, &[7, 1], 3);
        cluster.take_in_turns(7 * LENDER_UNITS * 10 / 21);
        let holders =
            |it: &Cluster| BTreeMap::from_iter(it.slabs().into_iter().map(|it| ((it.job, it.id), it.holders)));
        (0..2000).for_each(|_| cluster.step());
        let settled = holders(&cluster);
        (0..1000).for_each(|_| cluster.step());
        assert!(holders(&cluster) == settled, "seed {seed}: copies still move");
    }
}
