//! How a fleet's slabs are spread: which lenders share any, what an empty one draws, and what a rack's loss leaves.

use std::collections::{BTreeMap, BTreeSet};

use farside_wire::SLAB_UNIT_BYTES;

use super::Cluster;
use crate::protocol::Placement;

pub(super) const LENDER_UNITS: u64 = 256;

impl Cluster {
    /// Equal lenders, so many to a host, on which the jobs take `heap_units` in turns.
    fn fleet(seed: u64, lenders: usize, per_host: usize, jobs: u64, heap_units: u64) -> Self {
        let lenders = Vec::from_iter((0..lenders).map(|index| (index / per_host, LENDER_UNITS)));
        let mut cluster = Self::new(seed, &lenders, jobs, 1);
        cluster.take_in_turns(heap_units);
        cluster
    }

    /// The jobs take arrays until all their heaps have `heap_units`.
    pub(super) fn take_in_turns(&mut self, heap_units: u64) {
        let mut turns = (0..self.jobs.len()).cycle();
        while let left @ 1.. = heap_units - self.granted_units() {
            let units = self.rng.u64(1..=LENDER_UNITS).min(left);
            assert!(self.take_array(turns.next().unwrap(), units), "{:?}", self.books());
        }
    }

    /// What each two lenders share, if anything.
    fn shared_bytes(&self) -> BTreeMap<BTreeSet<usize>, u64> {
        let mut shared = BTreeMap::new();
        self.slabs().into_iter().for_each(|it| *shared.entry(BTreeSet::from_iter(it.holders)).or_default() += it.bytes);
        shared
    }

    /// Returns the lenders of each slab.
    fn take_object(&mut self, slabs: usize, width: usize) -> Vec<Vec<usize>> {
        self.jobs[0].coordinator.handle_reserve(0, &vec![SLAB_UNIT_BYTES; slabs], Placement::new(width));
        self.jobs[0].is_reserving = true;
        self.run_until("answered", |it| !it.jobs[0].is_reserving);
        let (job, tables) = (&self.jobs[0], self.jobs[0].view.read());
        let routes = job.slabs[job.slabs.len() - slabs..].iter().flat_map(|slab| &tables.routes[slab.index()]);
        routes.map(|route| route.copies.iter().map(|peer| peer.index()).collect()).collect()
    }
}

#[test]
fn under_forty_jobs_at_most_a_tenth_of_all_pairs_share_data_also_after_repairs() {
    for percent in [50, 80, 94] {
        let mut cluster = Cluster::fleet(1, 120, 1, 40, 120 * LENDER_UNITS * percent / 200);
        for losses in [0, 3] {
            (0..losses).for_each(|index| cluster.replace(index));
            let shared = cluster.shared_bytes();
            // A repair lasts as long as the partner with the most to send takes.
            let most_from_one = |lost| shared.iter().filter(|it| it.0.contains(&lost)).map(|it| *it.1).max();
            let slowest: u64 = cluster.living().filter_map(|(lost, _)| most_from_one(lost)).sum();
            let part = slowest as f64 / (2 * shared.values().sum::<u64>()) as f64;
            println!(
                "{percent}% full, {losses} replaced: {} pairs, one source sends {part:.2} of a loss",
                shared.len()
            );
            assert!(shared.len() <= 120 * 119 / 2 / 10);
            assert!(percent < 80 || part <= 0.25, "that is over twice an even share of eight partners");
        }
    }
}

#[test]
fn an_empty_lender_draws_at_most_three_times_its_share() {
    for (lenders, percent) in [(16, 66), (16, 80), (120, 66), (120, 80)] {
        for (slabs, width) in [(1, 0), (24, 0), (4, 1)] {
            let mut cluster = Cluster::fleet(1, lenders, 1, 2, lenders as u64 * LENDER_UNITS * percent / 200);
            cluster.join("new".into(), LENDER_UNITS);
            let objects = (0..6 * lenders / slabs).flat_map(|_| cluster.take_object(slabs, width));
            let copies: Vec<usize> = objects.flatten().collect();
            let drawn = copies.iter().filter(|&&lender| lender == lenders).count();
            let share = (drawn * (lenders + 1)) as f64 / copies.len() as f64;
            println!("{lenders} lenders, {percent}% full, {slabs} slabs of width {width}: {share:.1} times its share");
            assert!(share <= 3.0);
        }
    }
}

#[test]
fn an_object_lies_on_few_pairs_that_have_no_lender_in_common() {
    for (seed, lenders) in (0..40).zip([16, 17, 30, 120].into_iter().cycle()) {
        let mut cluster = Cluster::fleet(seed, lenders, 1, 1, 0);
        for (width, pairs) in [(4, 4), (0, 8)] {
            let object = cluster.take_object(40, width);
            assert_eq!(BTreeSet::from_iter(&object).len(), pairs);
            assert_eq!(BTreeSet::from_iter(object.iter().flatten()).len(), 2 * pairs, "{object:?}");
        }
    }
}

#[test]
fn a_fleet_that_is_sized_for_the_loss_of_a_rack_repairs_it() {
    for (seed, (lenders, per_host)) in (0..12).zip([(16, 4), (24, 4), (40, 10), (12, 4)].into_iter().cycle()) {
        let heap_units = (lenders - per_host) as u64 * LENDER_UNITS * 10 / 21;
        let mut cluster = Cluster::fleet(seed, lenders, per_host, 3, heap_units);
        cluster.lenders[..per_host].iter_mut().for_each(|lender| lender.ledger = None);
        cluster.run_until("repaired", Cluster::is_repaired);
    }
}

#[test]
fn a_large_object_moves_on_to_other_pairs_so_that_a_repair_has_many_sources() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, &Vec::from_iter((0..60).map(|host| (host, 1 << 19))), 1, 1);
        cluster.jobs[0].coordinator.handle_reserve(0, &[1 << 30; 40], Placement::new(4));
        cluster.run_until("granted", |it| it.jobs[0].slabs.len() == 40);
        let shared = cluster.shared_bytes();
        assert!(shared.values().all(|&bytes| bytes <= 2 << 30), "seed {seed}: {shared:?}");
    }
}

/// Forty jobs ask at the same moment for objects of `pair_units` on each of eight pairs, until the lenders are `percent` full.
fn racing_fleet(seed: u64, percent: u64, pair_units: u64) -> Cluster {
    let mut cluster = Cluster::fleet(seed, 120, 1, 40, 0);
    let mut objects = 120 * LENDER_UNITS * percent / 200 / (8 * pair_units);
    while objects > 0 {
        for job in cluster.jobs.iter_mut().take(objects.try_into().unwrap()) {
            job.coordinator.handle_reserve(0, &[pair_units / 4 * SLAB_UNIT_BYTES; 32], Placement::new(0));
            job.is_reserving = true;
            objects -= 1;
        }
        cluster.run_until("answered", |it| it.jobs.iter().all(|job| !job.is_reserving));
    }
    cluster
}

#[test]
fn no_partner_has_to_send_much_of_a_loss_although_jobs_allocate_at_once() {
    for (percent, pair_units) in [(85, 16), (94, 16)] {
        let cluster = racing_fleet(1, percent, pair_units);
        let shared = cluster.shared_bytes();
        let most_from_one = |lost| shared.iter().filter(|it| it.0.contains(&lost)).map(|it| *it.1).max();
        let slowest: u64 = cluster.living().filter_map(|(lost, _)| most_from_one(lost)).sum();
        let part = slowest as f64 / (2 * shared.values().sum::<u64>()) as f64;
        println!(
            "{percent}% full in runs of {pair_units}: {} pairs, one source sends {part:.2} of a loss",
            shared.len()
        );
        // Twice an even share of eight partners.
        assert!(part <= 0.25 && shared.len() <= 120 * 119 / 2 / 10);
    }
}

#[test]
fn an_empty_lender_is_the_target_of_little_more_of_a_repair_than_others() {
    let mut cluster = racing_fleet(1, 66, 32);
    let (mut drawn_bytes, mut lost_bytes) = (0, 0);
    for _ in 0..6 {
        cluster.join(format!("new-{}", cluster.lenders.len()), LENDER_UNITS);
        let used_bytes = |cluster: &Cluster| BTreeMap::from_iter(cluster.living().map(|it| (it.0, it.1.used_bytes())));
        let (before, new) = (used_bytes(&cluster), cluster.lenders.len() - 1);
        let members = Vec::from_iter(cluster.lenders.iter().map(|lender| &lender.member));
        let mut beside = farside_wire::partners(&members).into_iter().filter(|pair| pair[0] == new).map(|pair| pair[1]);
        let lost = beside.find(|lender| before.get(lender) > Some(&0)).unwrap();
        cluster.lose(lost);
        drawn_bytes += used_bytes(&cluster)[&new];
        lost_bytes += before[&lost];
    }
    println!("it drew {drawn_bytes} of {lost_bytes}");
    assert!(drawn_bytes <= lost_bytes / 4);
}
