//! Clusters that are as large as docs/jobs/sizing.md asks, and no larger. They grant all, end every drain, and regain their room for repair.

use farside_wire::{SLAB_UNIT_BYTES, most_heap_bytes, sized_heap_bytes, sized_heap_bytes_with};

use super::{Cluster, MAX_STEPS, host_count};
use crate::protocol::slab_limits;

/// Whether a cluster has the further lender that docs/jobs/sizing.md asks for where hosts are shared.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sizing {
    Full,
    /// A drain may then have to wait until its lender stops, as it must not cost any slab its standby.
    Tight,
}

impl Cluster {
    /// The heap that the rule of docs/jobs/sizing.md allows on the lenders that take copies, in units.
    pub(super) fn sized_units(&self, sizing: Sizing) -> u64 {
        let members = self.living().map(|(index, _)| &self.lenders[index].member).filter(|member| !member.draining);
        let lenders: Vec<_> = members.map(|it| (it.host.as_str(), it.capacity_bytes / SLAB_UNIT_BYTES)).collect();
        match sizing {
            Sizing::Full => sized_heap_bytes(&lenders),
            Sizing::Tight => sized_heap_bytes_with(&lenders, 1),
        }
    }

    /// Whether a job is granted an array, which it cuts into slabs as the cache does.
    pub(super) fn take_array(&mut self, job: usize, units: u64) -> bool {
        let members = self.living().map(|(index, _)| self.lenders[index].member.clone());
        let limits = slab_limits(&members.collect::<Vec<_>>(), 0);
        limits.into_iter().any(|most_bytes| self.take_cut(job, units, most_bytes / SLAB_UNIT_BYTES))
    }

    /// Whether a job is granted an array in slabs of at most `most_units`.
    pub(super) fn take_cut(&mut self, job: usize, units: u64, most_units: u64) -> bool {
        let count = units.div_ceil(most_units);
        self.take(job, &Vec::from_iter((0..count).map(|slab| (units - slab).div_ceil(count))))
    }

    /// The jobs take arrays in any order, until they have all that the rule allows.
    pub(super) fn take_what_the_rule_allows(&mut self, sizing: Sizing) {
        while let left @ 1.. = self.sized_units(sizing).saturating_sub(self.granted_units()) {
            let most_units = (self.sized_units(sizing) >> self.rng.u32(..5)).max(1);
            let (job, units) = (self.rng.usize(..self.jobs.len()), self.rng.u64(1..=most_units).min(left));
            assert!(self.take_array(job, units), "{units} of the last {left} units were refused: {:?}", self.books());
        }
        self.run_until("safe", Self::has_room_for_any_loss);
    }

    /// A drain keeps the room for every repair, for as long as it takes. If it has not ended by then, the lender stops, and it must.
    fn drain_or_stop(&mut self, index: usize) {
        // What was still moving after the last loss is not the drain's doing.
        self.run_until("at rest", |it| {
            it.jobs.iter().all(|job| job.coordinator.is_at_leisure()) && it.has_room_for_any_loss()
        });
        self.lenders[index].member.draining = true;
        self.announce();
        let has_ended = (0..MAX_STEPS).any(|_| {
            self.step();
            assert!(self.has_room_for_any_loss(), "a drain took the room for a repair: {:?}", self.books());
            self.lenders[index].ledger.as_ref().unwrap().needed_bytes() == 0
        });
        if !has_ended {
            let capacity_bytes = std::mem::take(&mut self.lenders[index].member.capacity_bytes);
            self.drain(index);
            self.lenders[index].member.capacity_bytes = capacity_bytes;
        }
    }

    /// The jobs free slabs until `farside drain` would accept this, and take back what they can as soon as it has begun.
    fn drain_once_accepted(&mut self, index: usize) {
        let others = self.living().filter(|&(other, _)| other != index).map(|(other, _)| &self.lenders[other].member);
        let most_bytes = most_heap_bytes(&Vec::from_iter(others.map(|it| (it.host.as_str(), it.capacity_bytes))));
        let units = self.granted_units();
        while self.granted_units() * SLAB_UNIT_BYTES > most_bytes {
            let job = self.rng.choice(&mut self.jobs).unwrap();
            if !job.slabs.is_empty() {
                job.coordinator.handle_release(job.slabs.swap_remove(self.rng.usize(..job.slabs.len())));
            }
        }
        self.lenders[index].member.draining = true;
        self.announce();
        let mut most_units = units;
        while let wanted @ 1.. = (units - self.granted_units()).min(most_units) {
            let job = self.rng.usize(..self.jobs.len());
            most_units = if self.take_array(job, wanted) { wanted } else { wanted / 2 };
        }
        self.drain(index);
        self.run_until("safe", Self::has_room_for_any_loss);
    }

    pub(super) fn replace(&mut self, index: usize) {
        self.lose(index);
        let member = self.lenders[index].member.clone();
        self.join(member.host, member.capacity_bytes / SLAB_UNIT_BYTES);
        self.run_until("safe again", |it| {
            let (_, new) = it.living().last().unwrap();
            assert!(new.used_bytes() + new.slack_bytes() <= new.capacity_bytes(), "copies took promised room");
            it.has_room_for_any_loss()
        });
    }
}

/// Two hosts of three lenders, filled as the rule says: either host holds 1.05 times the heap without one of its lenders.
pub fn run_on_two_hosts(seed: u64) {
    let mut cluster = Cluster::new(seed, &Vec::from_iter((0..6).map(|index| (index % 2, 128))), 2, 1);
    while let left @ 1.. = (2 * 128 * 20 / 21_u64).saturating_sub(cluster.granted_units()) {
        let (job, units) = (cluster.rng.usize(..2), cluster.rng.u64(1..=left));
        assert!(cluster.take_array(job, units), "{units} of the last {left} units were refused");
    }
    (0..3).for_each(|index| cluster.replace(index));
}

pub fn run(seed: u64) {
    play(seed, Sizing::Full, Cluster::drain);
}

pub fn run_tight(seed: u64) {
    play(seed, Sizing::Tight, Cluster::drain_or_stop);
}

/// Every drain must end although its lender does not stop, even one that `farside drain` would refuse.
pub fn run_tight_with_plain_drains(seed: u64) {
    play(seed, Sizing::Tight, Cluster::drain);
}

/// Each drain that would be accepted must end, although its lender does not stop, and the jobs fill the cluster again meanwhile.
pub fn run_tight_with_accepted_drains(seed: u64) {
    play(seed, Sizing::Tight, Cluster::drain_once_accepted);
}

/// One seed's layout: shared hosts or not, equal lenders or not, some of them late, and several jobs.
fn play(seed: u64, sizing: Sizing, drain: fn(&mut Cluster, usize)) {
    let mut rng = fastrand::Rng::with_seed(!seed);
    let (count, least_units) = (rng.usize(3..13), rng.choice([64, 96, 128, 500]).unwrap());
    let (hosts, spread) = (rng.choice([1, 2, 3, count, count]).unwrap(), rng.choice([0, 0, 1, 4]).unwrap());
    let sizes: Vec<_> = (0..count).map(|_| least_units + rng.u64(..=least_units * spread / 2)).collect();
    let early = if rng.bool() { count } else { rng.usize(3..=count) };
    let lenders: Vec<_> = (0..count).map(|index| index % host_count(hosts, early)).zip(sizes).collect();
    let mut cluster = Cluster::new(seed, &lenders[..early], rng.u64(1..5), 1);
    cluster.take_what_the_rule_allows(sizing);
    lenders[early..].iter().for_each(|&(host, units)| cluster.join(host.to_string(), units));
    cluster.take_what_the_rule_allows(sizing);
    for _ in 0..3 {
        let living: Vec<_> = cluster.living().map(|(index, _)| index).collect();
        let index = *rng.choice(&living).unwrap();
        if rng.bool() {
            drain(&mut cluster, index);
        }
        cluster.replace(index);
    }
}

/// Unequal lenders are filled until they refuse slabs of any size, also after each loss. The room for repair returns.
pub fn run_brim_full(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(!seed);
    let count = rng.usize(4..8);
    let hosts = host_count(rng.choice([1, 2, count, count]).unwrap(), count);
    let lenders: Vec<_> = (0..count).map(|index| (index % hosts, rng.choice([64, 64, 96, 160]).unwrap())).collect();
    let mut cluster = Cluster::new(seed, &lenders, rng.u64(1..3), 1);
    for units in [32, 8, 2] {
        let job = rng.usize(..cluster.jobs.len());
        while cluster.take_array(job, units) {}
        let index = cluster.living().nth(rng.usize(..count)).unwrap().0;
        if rng.u32(..3) == 0 {
            cluster.lose(index);
            [8, 2].into_iter().for_each(|units| while cluster.take_array(job, units) {});
            cluster.replace(index);
        }
    }
    for _ in 0..3 {
        let index = cluster.living().nth(rng.usize(..count)).unwrap().0;
        cluster.replace(index);
    }
}

/// A few equal lenders on three hosts are filled until they refuse, and then replaced. The room for repair returns.
pub fn run_brim_full_on_shared_hosts(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(!seed);
    let count = rng.usize(4..9);
    let mut cluster = Cluster::new(seed, &Vec::from_iter((0..count).map(|index| (index % 3, 64))), rng.u64(1..4), 1);
    for units in [18, 2] {
        while cluster.take_array(rng.usize(..cluster.jobs.len()), units) {}
    }
    for _ in 0..3 {
        let index = cluster.living().nth(rng.usize(..count)).unwrap().0;
        cluster.replace(index);
    }
}

#[test]
fn two_jobs_get_seven_eighths_of_four_lenders_in_either_order() {
    for seed in 0..40 {
        let mut cluster = Cluster::new(seed, &[(0, 64), (1, 64), (2, 64), (3, 64)], 2, 1);
        let [first, second] = if seed % 2 == 0 { [32, 52] } else { [52, 32] };
        assert!(cluster.take_array(0, first) && cluster.take_array(1, second), "seed {seed}: {:?}", cluster.books());
    }
}

#[test]
fn tiny_lenders_that_join_late_are_used_up() {
    for seed in 0..5 {
        let mut cluster = Cluster::new(seed, &Vec::from_iter((0..34).map(|host| (host, 4))), 1, 1);
        while cluster.take(0, &[1]) {}
        (34..50).for_each(|host| cluster.join(host.to_string(), 4));
        while cluster.granted_units() < cluster.sized_units(Sizing::Full) {
            assert!(cluster.take(0, &[1]), "seed {seed}: {:?}", cluster.books());
        }
    }
}

#[test]
fn a_brim_full_cluster_of_unequal_lenders_regains_its_room_for_repair() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, &[(0, 160), (1, 96), (2, 64), (3, 64)], 1, 1);
        for units in [32, 8, 2] {
            while cluster.take_array(0, units) {}
        }
        (1..4).for_each(|index| cluster.replace(index));
        cluster.lose(0);
    }
}
