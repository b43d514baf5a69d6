//! Lenders in racks: copies and standbys keep apart while there is room, and take what there is when there is not.

use std::collections::{BTreeMap, BTreeSet};

use super::Cluster;
use super::spread::LENDER_UNITS;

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

    fn slabs_within_a_rack(&self) -> usize {
        self.slabs()
            .iter()
            .filter(|slab| slab.holders.iter().all(|&it| self.rack(it) == self.rack(slab.holders[0])))
            .count()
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
