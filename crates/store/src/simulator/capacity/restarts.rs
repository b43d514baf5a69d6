//! Lenders are restarted, one at a time or many at once, and the jobs hear of each step late. No allocation may be refused.

use std::sync::Arc;
use std::time::Duration;

use farside_lender::caretaker::last_copy_bytes;
use farside_lender::ledger::Ledger;
use farside_wire::{LONGEST_RESTART, LenderId, Member, SLAB_UNIT_BYTES, Secret};

use super::sizing::Sizing;
use super::{Cluster, Lender, host_count};
use crate::protocol::{Config, Coordinator, Notice, Placement};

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

    /// The lenders that are stopping say whether they are overdue, given when their `--stop-timeout` ends.
    fn hold_to(&mut self, stop_deadline: Duration) {
        for ledger in self.lenders.iter_mut().flat_map(|it| &mut it.ledger).filter(|it| it.is_stopping) {
            ledger.is_overdue = self.now >= stop_deadline + LONGEST_RESTART;
        }
    }

    fn leave(&mut self, index: usize) {
        (self.lenders[index].ledger, self.lenders[index].is_listed) = (None, false);
        self.announce();
    }

    fn ask_for(&mut self, slabs: usize) {
        self.jobs[0].coordinator.handle_reserve(0, &vec![2 * SLAB_UNIT_BYTES; slabs], Placement::new(0));
        (self.jobs[0].is_reserving, self.jobs[0].refusals) = (true, 0);
    }

    /// Goes on for a `time`, or until the job has its answer. True if it has.
    fn is_answered_within(&mut self, time: Duration, stop_deadline: Duration) -> bool {
        let end = self.now + time;
        while self.jobs[0].is_reserving && self.now < end {
            self.hold_to(stop_deadline);
            self.let_one_leave();
            self.step_unchecked();
        }
        !self.jobs[0].is_reserving
    }

    /// The job's process ends, and the next knows only what the agent tells it.
    fn begin_next_step(&mut self) {
        let (job, now) = (&mut self.jobs[0], self.now);
        let whole = job.view.read().outlook.whole.clone();
        let config = Config::new(job.id.heap(2), Secret::from_bytes(b""));
        (job.id, job.view) = (config.job, Arc::default());
        let config = Config { awaits_second_host: true, is_child: true, ..config };
        job.coordinator = Coordinator::new(Arc::clone(&job.view), &config, 1);
        job.coordinator.set_time(now);
        job.sessions.clear();
        self.announce();
        self.jobs[0].coordinator.handle_whole(whole);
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
        self.leave(leaver);
        Some(leaver)
    }

    /// A new lender takes the host and the address of one that has left.
    fn start_successor(&mut self, index: usize) {
        let old = self.lenders[index].member.clone();
        let member = Member::new(LenderId(self.lenders.len() as u64), old.address, old.host, UNITS * SLAB_UNIT_BYTES);
        let ledger = Some(Ledger::new(member.capacity_bytes));
        self.lenders[index].is_listed = false;
        self.lenders.push(Lender { member, ledger, is_silent: false, is_listed: true });
        self.announce();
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

/// The allocation must be granted. With `has_help`, an operator restarts the first lender by force.
fn allocate_during_a_restart(lenders: usize, stopping: usize, slabs: usize, has_help: bool) {
    for seed in 0..5 {
        let mut cluster = Cluster::with_a_waiting_job(seed, lenders, slabs);
        cluster.stop_together(stopping);
        if has_help {
            (cluster.lenders[0].ledger, cluster.lenders[0].is_listed) = (None, false);
            cluster.join("0".into(), UNITS);
        }
        cluster.ask_for(20);
        cluster.take_turns_until(|it| !it.jobs[0].is_reserving);
        assert_eq!(cluster.jobs[0].refusals, 0, "seed {seed}, {stopping} of {lenders}: {:?}", cluster.books());
    }
}

#[test]
fn an_allocation_waits_for_as_many_turns_of_a_restart_as_it_needs() {
    allocate_during_a_restart(4, 4, 14, false);
    allocate_during_a_restart(8, 8, 65, false);
    allocate_during_a_restart(8, 6, 65, true);
}

/// An open bug: see journal/bugs/allocation-waits-for-lenders-that-never-return.md.
#[test]
#[should_panic(expected = "the turns have stopped")]
fn the_turns_begin_by_themselves_if_six_of_eight_lenders_restart() {
    allocate_during_a_restart(8, 6, 65, false);
}

#[test]
fn an_allocation_is_refused_and_costs_no_copy_if_stopped_lenders_never_return() {
    for (lenders, stopping, slabs) in [(5, 3, 45), (8, 6, 65)] {
        let mut cluster = Cluster::with_a_waiting_job(0, lenders, slabs);
        let stop_deadline = cluster.now;
        cluster.stop_together(stopping);
        // The second is not made to wait all over again, nor is the next step's.
        for (seconds, is_next_step) in [(130, false), (20, false), (20, true)] {
            if is_next_step {
                cluster.begin_next_step();
            }
            cluster.ask_for(5);
            let is_answered = cluster.is_answered_within(Duration::from_secs(seconds), stop_deadline);
            assert!(is_answered, "{stopping} of {lenders}: no answer");
            assert_eq!(cluster.jobs[0].refusals, 1);
            assert_eq!(cluster.living().count(), lenders, "a lender was sent away");
        }
    }
}

#[test]
fn an_allocation_waits_for_lenders_that_are_within_their_stop_timeout() {
    let (mut cluster, stop_timeout) = (Cluster::with_a_waiting_job(0, 4, 30), 2 * LONGEST_RESTART);
    let stop_deadline = cluster.now + stop_timeout;
    cluster.stop_together(2);
    cluster.ask_for(5);
    assert!(!cluster.is_answered_within(stop_timeout, stop_deadline));
    for index in 0..2 {
        cluster.leave(index);
        cluster.join(index.to_string(), UNITS);
        cluster.run_until("repaired", Cluster::is_repaired);
    }
    assert!(cluster.is_answered_within(LONGEST_RESTART, stop_deadline));
    assert_eq!(cluster.jobs[0].refusals, 0);
}

#[test]
fn an_allocation_waits_for_restarts_until_an_explicit_timeout_and_no_longer() {
    const TIMEOUT: Duration = Duration::from_secs(40);
    const SLACK: Duration = Duration::from_secs(5);
    for (lenders, stopping, slabs) in [(4, 2, 30), (4, 4, 30), (2, 1, 5)] {
        for do_return in [true, false] {
            let case = format!("{stopping} of {lenders}, {do_return}");
            let mut cluster = Cluster::new(0, &Vec::from_iter((0..lenders).map(|host| (host, UNITS))), 1, 2);
            cluster.configure(|config| Config { unreachable_timeout: TIMEOUT, ..config });
            (0..50).for_each(|_| cluster.step());
            assert!(cluster.take(0, &vec![2; slabs]));
            let stop_deadline = cluster.now + 10 * TIMEOUT;
            cluster.stop_together(stopping);
            cluster.ask_for(5);
            assert!(!cluster.is_answered_within(TIMEOUT - SLACK, stop_deadline), "{case}");
            if do_return {
                (0..stopping).for_each(|host| cluster.join(host.to_string(), UNITS));
            }
            let rest = if do_return { TIMEOUT } else { 2 * SLACK };
            assert!(cluster.is_answered_within(rest, stop_deadline), "{case}");
            assert_eq!(cluster.jobs[0].refusals, u32::from(!do_return), "{case}");
            // The next is not made to wait all over again.
            cluster.ask_for(5);
            assert!(cluster.is_answered_within(SLACK, stop_deadline), "{case}");
        }
    }
}

#[test]
fn an_allocation_with_an_explicit_timeout_waits_for_one_of_two_lenders_that_has_left() {
    const TIMEOUT: Duration = Duration::from_secs(40);
    for do_return in [true, false] {
        let mut cluster = Cluster::new(0, &[(0, UNITS), (1, UNITS)], 1, 2);
        cluster.configure(|config| Config { unreachable_timeout: TIMEOUT, ..config });
        (0..50).for_each(|_| cluster.step());
        assert!(cluster.take(0, &[2; 5]));
        cluster.stop_together(1);
        cluster.leave(0);
        (0..150).for_each(|_| cluster.step_unchecked());
        cluster.ask_for(5);
        assert!(!cluster.is_answered_within(TIMEOUT / 2, cluster.now), "it was refused at once");
        if do_return {
            cluster.start_successor(0);
        }
        assert!(cluster.is_answered_within(TIMEOUT, cluster.now));
        assert_eq!(cluster.jobs[0].refusals, u32::from(!do_return));
    }
}

#[test]
fn a_new_step_waits_for_lenders_that_have_left_and_only_for_the_rest_of_their_time() {
    const REST: Duration = Duration::from_secs(30);
    for (staying, do_return) in [(2, true), (2, false), (0, true), (0, false)] {
        let mut cluster = Cluster::with_a_waiting_job(0, 4, 1);
        // The agent lists them for a little longer, so the step finds that they refuse, as dead ones do.
        for lender in &mut cluster.lenders[staying..] {
            lender.ledger = None;
        }
        cluster.begin_next_step();
        for lender in &cluster.lenders[staying..] {
            cluster.jobs[0].coordinator.handle_departure(&lender.member, REST);
        }
        cluster.ask_for(35);
        assert!(!cluster.is_answered_within(REST / 2, cluster.now), "{staying} stay");
        (staying..4).for_each(|index| cluster.leave(index));
        assert!(!cluster.is_answered_within(REST / 2 - Duration::from_secs(1), cluster.now), "{staying} stay");
        if do_return {
            (staying..4).for_each(|index| cluster.start_successor(index));
        }
        assert!(cluster.is_answered_within(REST, cluster.now), "{staying} stay");
        assert_eq!(cluster.jobs[0].refusals, u32::from(!do_return), "{staying} stay");
    }
}

#[test]
fn a_job_that_begins_while_lenders_are_stopping_waits_for_them_and_only_for_their_time() {
    for do_return in [true, false] {
        let mut cluster = Cluster::new(0, &Vec::from_iter((0..4).map(|host| (host, UNITS))), 1, 2);
        cluster.stop_together(2);
        // It has never seen those two lend.
        cluster.jobs[0].view.change(|tables| tables.outlook = Arc::default());
        cluster.begin_next_step();
        let stop_deadline = cluster.now;
        cluster.ask_for(35);
        assert!(!cluster.is_answered_within(LONGEST_RESTART / 2, stop_deadline), "it was refused at once");
        for index in (0..2).filter(|_| do_return) {
            cluster.leave(index);
            cluster.start_successor(index);
        }
        assert!(cluster.is_answered_within(LONGEST_RESTART, stop_deadline));
        assert_eq!(cluster.jobs[0].refusals, u32::from(!do_return));
    }
}

#[test]
fn a_waiting_allocation_is_not_refused_before_the_successors_hold_its_reservation() {
    let mut cluster = Cluster::new(0, &Vec::from_iter((0..4).map(|host| (host, UNITS))), 1, 2);
    cluster.hold(0, UNITS - 4);
    (0..50).for_each(|_| cluster.step());
    (2..4).for_each(|index| cluster.leave(index));
    cluster.begin_next_step();
    for lender in &cluster.lenders[2..] {
        cluster.jobs[0].coordinator.handle_departure(&lender.member, LONGEST_RESTART);
    }
    cluster.ask_for(35);
    assert!(!cluster.is_answered_within(Duration::from_secs(10), cluster.now));
    (2..4).for_each(|index| cluster.start_successor(index));
    assert!(cluster.is_answered_within(LONGEST_RESTART, cluster.now));
    assert_eq!(cluster.jobs[0].refusals, 0);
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

#[test]
fn a_rolling_restart_does_not_put_off_the_refusal_of_what_can_never_fit() {
    for keeps_addresses in [true, false] {
        let mut cluster = Cluster::with_a_waiting_job(0, 4, 5);
        for index in 0..3 {
            cluster.stop_together(index + 1);
            let lender = cluster.lenders[index].member.clone();
            cluster.ask_for(1000);
            let is_answered = cluster.is_answered_within(Duration::from_secs(2), cluster.now);
            assert!(is_answered, "it waits for lender {index}, {keeps_addresses}");
            assert_eq!(cluster.jobs[0].refusals, 1);
            cluster.run_until("drained", |it| {
                it.living().all(|(at, its)| at != index || its.complete_copies().count() == 0)
            });
            cluster.leave(index);
            cluster.jobs[0].coordinator.handle_departure(&lender, LONGEST_RESTART);
            if keeps_addresses {
                cluster.start_successor(index);
            } else {
                cluster.join(lender.host, UNITS);
            }
            (0..100).for_each(|_| cluster.step_unchecked());
        }
    }
}

/// Two of four hosts have each lost a lender to a stop, and have `others` at other addresses. The new step has seen none of that.
fn step_after_two_stops(others: usize) -> Cluster {
    let mut cluster = Cluster::with_a_waiting_job(0, 4, 0);
    for index in 0..2 {
        cluster.leave(index);
        (0..others).for_each(|_| cluster.join(index.to_string(), UNITS));
    }
    cluster.jobs[0].view.change(|tables| tables.outlook = Arc::default());
    cluster.begin_next_step();
    for lender in &cluster.lenders[..2] {
        cluster.jobs[0].coordinator.handle_departure(&lender.member, LONGEST_RESTART);
    }
    cluster
}

#[test]
fn a_new_step_does_not_wait_for_lenders_that_have_come_back_at_other_addresses() {
    for have_come_back in [true, false] {
        let mut cluster = step_after_two_stops(have_come_back.into());
        cluster.ask_for(1000);
        assert_eq!(cluster.is_answered_within(LONGEST_RESTART / 2, cluster.now), have_come_back);
    }
}

/// An open bug: see journal/bugs/new-job-is-refused-while-lenders-restart.md.
#[test]
#[should_panic(expected = "it was refused at once")]
fn a_new_job_waits_for_lenders_that_have_left_neighbours_on_their_hosts() {
    let mut cluster = step_after_two_stops(1);
    cluster.ask_for(55);
    assert!(!cluster.is_answered_within(LONGEST_RESTART / 2, cluster.now), "it was refused at once");
}
