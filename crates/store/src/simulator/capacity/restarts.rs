//! Lenders are restarted, one at a time or many at once, and the jobs hear of each step late. No allocation may be refused.

use std::time::Duration;

use farside_lender::caretaker::last_copy_bytes;
use farside_wire::SLAB_UNIT_BYTES;

use super::sizing::Sizing;
use super::{Cluster, host_count};
use crate::protocol::{Config, Notice, Placement};

impl Cluster {
    /// For a short time or a long one, the jobs free slabs and take new ones. Together they never have more than `most_units`.
    fn churn(&mut self, most_units: u64) {
        let (most_slabs, longest) = (most_units / self.jobs.len() as u64, self.rng.choice([1, 5, 50, 500]).unwrap());
        for _ in 0..self.rng.u32(..longest) {
            for job in self.jobs.iter_mut().filter(|job| !job.is_reserving) {
                if job.slabs.len() as u64 == most_slabs {
                    job.coordinator.handle_release(job.slabs.swap_remove(self.rng.usize(..job.slabs.len())));
                }
                job.coordinator.handle_reserve(0, &[SLAB_UNIT_BYTES], Placement::new(0));
                job.is_reserving = true;
            }
            self.step();
            assert!(self.jobs.iter().all(|job| job.refusals == 0), "a slab was refused: {:?}", self.books());
        }
    }
}

pub fn run(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(!seed);
    let count = rng.usize(3..7);
    let hosts = host_count(rng.choice([1, 2, count]).unwrap(), count);
    let mut cluster =
        Cluster::new(seed, &Vec::from_iter((0..count).map(|index| (index % hosts, 48))), rng.u64(1..4), 1);
    let most_units = cluster.sized_units(Sizing::Tight) >> rng.u32(..2);
    (0..50).for_each(|_| cluster.step());
    for index in 0..3 {
        cluster.churn(most_units);
        if rng.bool() {
            (cluster.lenders[index].member.draining, cluster.lenders[index].member.capacity_bytes) = (true, 0);
            cluster.announce();
            cluster.churn(most_units);
        }
        if rng.bool() {
            cluster.lenders[index].ledger.as_mut().unwrap().resize(0);
            cluster.churn(most_units);
        }
        cluster.lenders[index].ledger = None;
        cluster.churn(most_units);
        cluster.lenders[index].is_listed = false;
        if rng.bool() {
            cluster.announce();
            cluster.churn(most_units);
        }
        cluster.join((index % hosts).to_string(), 48);
        cluster.churn(most_units);
        cluster.run_until("safe again", |it| it.is_repaired() && it.has_room_for_any_loss());
    }
}

/// The capacity of each lender in a restart of many.
const UNITS: u64 = 64;

impl Cluster {
    /// One job with its default patience, and a heap of so many slabs of two units.
    fn with_a_waiting_job(seed: u64, lenders: usize, slabs: usize) -> Self {
        let mut cluster = Self::new(seed, &Vec::from_iter((0..lenders).map(|host| (host, UNITS))), 1, 2);
        cluster.configure(|config| Config { awaits_second_host: true, ..config });
        (0..50).for_each(|_| cluster.step());
        assert!(cluster.take(0, &vec![2; slabs]));
        cluster
    }

    /// The first so many lenders are told to stop, and their time has run out.
    fn stop_together(&mut self, count: usize) {
        for lender in &mut self.lenders[..count] {
            (lender.member.draining, lender.member.capacity_bytes) = (true, 0);
            if let Some(ledger) = &mut lender.ledger {
                ledger.is_stopping = true;
            }
        }
        self.announce();
        self.let_one_leave();
        (0..150).for_each(|_| self.step_unchecked());
    }

    /// Ends a lender that a job has asked to make way, if it has no last copy.
    fn let_one_leave(&mut self) -> Option<usize> {
        let job = self.jobs[0].id;
        for ledger in self.lenders.iter_mut().flat_map(|it| &mut it.ledger).filter(|it| it.is_stopping) {
            ledger.resize(0);
        }
        let stocks = Vec::from_iter(self.living().map(|(index, ledger)| (index, ledger.stock(job))));
        let (leaver, _) = self.living().find(|&(index, ledger)| {
            let others = Vec::from_iter(stocks.iter().filter(|(other, _)| *other != index).map(|(_, stock)| stock));
            ledger.is_successor_awaited && last_copy_bytes(&ledger.stock(job), &others, |_| true) == 0
        })?;
        (self.lenders[leaver].ledger, self.lenders[leaver].is_listed) = (None, false);
        self.announce();
        Some(leaver)
    }

    /// Each lender that leaves has a successor two seconds later.
    fn take_turns_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let (mut absent, deadline) = (Vec::new(), self.now + Duration::from_secs(100));
        while !is_done(self) {
            assert!(self.now < deadline, "the turns have stopped: {:?}", self.books());
            absent.extend(self.let_one_leave().map(|index| (index, self.now + Duration::from_secs(2))));
            for (index, _) in Vec::from_iter(absent.extract_if(.., |(_, back_at)| *back_at <= self.now)) {
                self.join(self.lenders[index].member.host.clone(), UNITS);
            }
            self.step_unchecked();
        }
    }
}

#[test]
fn an_allocation_waits_for_as_many_turns_of_a_restart_as_it_needs() {
    for seed in 0..5 {
        for (lenders, stopping, slabs) in [(4, 4, 14), (8, 8, 65), (8, 6, 65)] {
            let mut cluster = Cluster::with_a_waiting_job(seed, lenders, slabs);
            cluster.stop_together(stopping);
            if stopping < lenders {
                // While two hosts serve, the turns begin once a lender has come back.
                (cluster.lenders[0].ledger, cluster.lenders[0].is_listed) = (None, false);
                cluster.join("0".into(), UNITS);
            }
            cluster.jobs[0].coordinator.handle_reserve(0, &[2 * SLAB_UNIT_BYTES; 20], Placement::new(0));
            cluster.jobs[0].is_reserving = true;
            cluster.take_turns_until(|it| !it.jobs[0].is_reserving);
            assert_eq!(cluster.jobs[0].refusals, 0, "seed {seed}, {stopping} of {lenders}: {:?}", cluster.books());
        }
    }
}

#[test]
fn an_allocation_is_refused_and_costs_no_copy_if_stopped_lenders_never_return() {
    for (lenders, stopping, slabs) in [(5, 3, 45), (8, 6, 65)] {
        let mut cluster = Cluster::with_a_waiting_job(0, lenders, slabs);
        cluster.stop_together(stopping);
        // The second is not made to wait all over again.
        for seconds in [130, 20] {
            let deadline = cluster.now + Duration::from_secs(seconds);
            cluster.jobs[0].coordinator.handle_reserve(0, &[2 * SLAB_UNIT_BYTES; 5], Placement::new(0));
            (cluster.jobs[0].is_reserving, cluster.jobs[0].refusals) = (true, 0);
            while cluster.jobs[0].is_reserving {
                assert!(cluster.now < deadline, "{stopping} of {lenders}: no answer");
                cluster.let_one_leave();
                cluster.step_unchecked();
            }
            assert_eq!(cluster.jobs[0].refusals, 1);
            assert_eq!(cluster.living().count(), lenders, "a lender was sent away");
        }
    }
}

#[test]
fn a_restart_of_all_lenders_during_a_repair_takes_turns_for_a_write_or_a_sync_and_not_before() {
    for is_write in [true, false] {
        let mut cluster = Cluster::with_a_waiting_job(0, 2, 10);
        (cluster.lenders[0].ledger, cluster.lenders[0].is_listed) = (None, false);
        cluster.join("0".into(), UNITS);
        cluster.run_until("half repaired", |it| it.living().all(|(_, ledger)| ledger.complete_copies().count() > 0));
        cluster.stop_together(3);
        assert!(!cluster.is_repaired() && cluster.let_one_leave().is_none());
        if is_write {
            for slab in cluster.slabs() {
                cluster.jobs[0].coordinator.handle_notice(Notice::Waiting(slab.id));
            }
        } else {
            cluster.jobs[0].coordinator.handle_sync(0);
        }
        cluster.take_turns_until(Cluster::is_repaired);
    }
}
