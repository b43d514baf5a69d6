//! The story of a job that is suspended or cut off again and again, at any moment and for any time, while an operator restarts
//! one lender after another: each as soon as `farside status` would say that nothing awaits repair.
//!
//! At every step two hosts have all that was acknowledged, or one after a crash. In the end the job sleeps through a restart of
//! every lender, each of which must end by itself, and then finds its data.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use farside_wire::control::Command;
use farside_wire::{Epoch, Member, SLAB_UNIT_BYTES, SlabId};

use super::{RECOVERY_LIMIT, RIVAL, World};
use crate::protocol::Loss;
use crate::simulator::Tally;
use crate::simulator::caretaker::Rounds;
use crate::simulator::lender::Lender;
use crate::simulator::model::CELLS;
use crate::simulator::network::JOB;

const RESTLESS_TIME: Duration = Duration::from_secs(40);
const FILLING_TIME: Duration = Duration::from_secs(4);
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
/// Lenders of this size are added so that every copy can have a standby. A restart does not make them small.
const LARGE_UNITS: u64 = 100;
/// The lenders in the stories of a repair that is refused.
const LOST: usize = 0;
const SOURCE: usize = 1;
const REFUSING: usize = 2;
const HIDDEN: usize = 3;

pub struct Absence {
    /// By lender.
    rounds: Vec<Rounds>,
    /// Otherwise the job hears of the members only from the lenders.
    has_agent: bool,
    /// A lender has died with copies, and they have not been made again yet.
    awaits_repair: bool,
}

impl World {
    pub fn run_suspended(mut self) -> Tally {
        self.absence = Some(Absence { rounds: Vec::new(), has_agent: !self.network.one_in(4), awaits_repair: false });
        self.may_crash = self.is_reckless;
        let pull_time = Duration::from_millis(self.network.rng.choice([0, 100, 600]).unwrap());
        let (mut leaves_at, mut stopping) = (self.network.later(), None);
        while self.network.now < RESTLESS_TIME {
            self.lenders.iter_mut().for_each(|lender| lender.pull_time = pull_time);
            if self.network.now >= leaves_at {
                leaves_at = self.send_away() + (self.network.later() - self.network.now) / self.network.rng.u32(1..20);
            }
            stopping = match stopping {
                Some((index, deadline)) => (!self.stop(index, deadline)).then_some((index, deadline)),
                None if self.network.one_in(100) && self.seems_repaired() => Some(self.begin_to_stop()),
                None => None,
            };
            if self.network.one_in(4 * self.calm_steps) {
                self.fault();
            }
            if self.network.now >= self.control.thread.away_until {
                self.allocate();
            }
            self.step(true);
        }
        if !self.is_reckless {
            self.restart_all_in_its_absence();
        }
        self.settle();
        self.wait_until("the job to have given back the promises that it does not need", |world| {
            let living = world.lenders.iter().filter(|lender| lender.is_alive);
            living.flat_map(|lender| lender.ledger.promises()).count() <= 2 * world.live_models().len()
        });
        self.network.tally
    }

    /// Adds so many lenders that a caretaker's circle is a small part of all, for any story.
    pub fn in_a_fleet(mut self, lenders: usize) -> Self {
        self.hosts = usize::MAX;
        while self.lenders.len() < lenders {
            self.add_lender(None, 20);
        }
        self.announce();
        self
    }

    /// While the job sleeps and nothing fails, no caretaker asks all lenders. Yet each crash is repaired, with its standbys.
    pub fn run_suspended_in_peace(mut self) -> Tally {
        self.fill();
        self.settle();
        // A job that is suspended in the middle of a move leaves the caretakers something to do.
        let mut calm_since = self.network.now;
        self.wait_until("the job's moves to end", |world| {
            calm_since = if world.trouble().is_some() { world.network.now } else { calm_since };
            world.network.now >= calm_since + FILLING_TIME
        });
        self.suspend(Duration::MAX);
        (self.network.tally, self.network.are_caretakers_prompt) = (Tally::new(), true);
        let until = self.network.now + 2 * FILLING_TIME;
        self.wait_until("some rounds", |world| world.network.now >= until);
        let tally = self.network.tally.clone();
        self.network.are_caretakers_prompt = false;
        self.crash_three_and_wake();
        tally
    }

    /// The job is suspended at any moment, as in the middle of a move, and caretakers' answers are lost as usual. Once what it has left
    /// undone is done, a caretaker asks all lenders only after a round that lacked an answer.
    pub fn run_suspended_abruptly(mut self) -> Tally {
        self.fill();
        self.suspend(Duration::MAX);
        let until = self.network.now + 2 * FILLING_TIME;
        self.wait_until("a repair", |world| world.network.now >= until && world.seems_repaired());
        self.wait_for_standbys();
        // A caretaker that has asked all rests for some seconds, and may then ask all once more.
        for _ in 0..2 {
            self.network.tally = Tally::new();
            let until = self.network.now + 5 * FILLING_TIME;
            self.wait_until("some rounds", |world| world.network.now >= until);
        }
        let tally = self.network.tally.clone();
        self.crash_three_and_wake();
        tally
    }

    fn crash_three_and_wake(&mut self) {
        for _ in 0..3 {
            let holders = Vec::from_iter(self.newest_copies().into_values().flatten());
            let Some(holder) = self.network.rng.choice(holders) else { break };
            self.stop(holder, Duration::ZERO);
            self.wait_until("a repair", Self::seems_repaired);
            self.wait_for_standbys();
        }
        self.wait_until_all_are_free_to_stop();
        self.suspend(self.network.now);
        self.settle();
    }

    /// A crash uses up the room for repair of a full cluster. It must return with the capacity, although the job sleeps on.
    pub fn run_suspended_and_full(mut self) -> Tally {
        self.fill();
        self.suspend(Duration::MAX);
        let (index, _) = self.begin_to_stop();
        (self.lenders[index].is_alive, self.absence().awaits_repair) = (false, true);
        self.announce();
        while self.network.now < 3 * FILLING_TIME {
            self.step(false);
        }
        if self.living().into_iter().any(|index| self.lenders[index].ledger.stock(JOB).room.is_overpromised) {
            self.network.count("repair took promised room");
        }
        (0..4).for_each(|_| self.add_lender(None, LARGE_UNITS));
        self.announce();
        self.wait_until("a repair", Self::seems_repaired);
        self.wait_for_standbys();
        self.wait_until_all_are_free_to_stop();
        self.suspend(self.network.now);
        self.settle();
        self.network.tally
    }

    /// All lenders are in one rack. The job is suspended or cut off, and a second rack joins. The job stays away until its copies
    /// are apart and the first rack is lost, or else returns at any moment before.
    pub fn run_away_while_a_rack_joins(mut self) -> Tally {
        self.racks = Some(1);
        self.lenders.iter_mut().for_each(|lender| lender.member.rack = Some("rack0".into()));
        self.wait_for_ever();
        self.fill();
        let first_rack = self.living();
        for newcomer in 0..3 {
            self.add_lender(None, LARGE_UNITS);
            let member = &mut self.lenders.last_mut().unwrap().member;
            (member.host, member.rack) = (format!("new{newcomer}"), Some("rack1".into()));
        }
        if self.network.rng.bool() {
            self.suspend(Duration::MAX);
        } else {
            self.let_job_reach(|_| false);
        }
        self.announce();
        let pull_time = Duration::from_millis(self.network.rng.choice([0, 100, 600]).unwrap());
        self.lenders.iter_mut().for_each(|lender| lender.pull_time = pull_time);
        let (is_restless, mut are_apart) = (self.network.rng.bool(), false);
        self.wait_until("the copies to part", |world| {
            let is_apart = |holders: Vec<usize>| {
                holders.len() == 2 && holders.iter().filter(|holder| first_rack.contains(holder)).count() == 1
            };
            are_apart = world.newest_copies().into_values().all(is_apart);
            are_apart || (is_restless && world.network.one_in(600))
        });
        if are_apart {
            self.wait_for_standbys();
            first_rack.iter().for_each(|&index| self.lenders[index].is_alive = false);
            self.absence().awaits_repair = true;
            self.announce();
            self.wait_until("a repair", Self::seems_repaired);
            self.wait_until_all_are_free_to_stop();
            self.network.count("rack lost");
        } else {
            self.network.count("woke while its copies were parted");
        }
        self.let_job_reach(|_| true);
        self.suspend(self.network.now);
        self.work_for(FILLING_TIME);
        self.recover()
    }

    /// The job is suspended while it carries a copy between lenders that cannot reach each other. Then they can again.
    pub fn run_suspended_while_carrying(mut self) -> Tally {
        self.fill();
        self.sever_all_lenders();
        self.begin_to_stop();
        let is_filling =
            |it: &Lender| it.ledger.used_bytes() > it.ledger.complete_copies().map(|(.., copy)| copy.bytes()).sum();
        while self.network.now < RESTLESS_TIME && !(self.lenders.iter().any(is_filling) && self.network.one_in(100)) {
            self.step(true);
        }
        self.network.severed.clear();
        self.restart_all_in_its_absence();
        self.settle();
        self.network.tally
    }

    /// The job is suspended during a repair. The source crashes, and the lender that was lost returns.
    pub fn run_suspended_in_a_repair(mut self) -> Tally {
        self.wait_for_ever();
        let source = loop {
            self.lose_lenders_for_a_while();
            match self.repair() {
                Some(repair) if self.network.one_in(30) => break repair.source,
                _ if self.network.now >= RESTLESS_TIME => return self.recover(),
                _ => {}
            }
        };
        self.absence = Some(Absence { rounds: Vec::new(), has_agent: true, awaits_repair: true });
        self.lenders[source].is_alive = false;
        self.restart_all_in_its_absence();
        self.settle();
        self.network.tally
    }

    /// As above, but the target crashes, and none is in reach but the source and the one that was lost. The job sleeps until
    /// those are two copies again, or wakes at any moment before.
    pub fn run_suspended_with_a_stale_copy(mut self) -> Tally {
        self.wait_for_ever();
        let repair = loop {
            self.lose_lenders_for_a_while();
            match self.repair() {
                Some(repair) if self.network.one_in(30) => break repair,
                _ if self.network.now >= RESTLESS_TIME => return self.recover(),
                _ => {}
            }
        };
        self.absence = Some(Absence { rounds: Vec::new(), has_agent: true, awaits_repair: true });
        self.suspend(Duration::MAX);
        self.lenders[repair.target].is_alive = false;
        let holders = [repair.source, repair.lost];
        for index in self.living().into_iter().filter(|index| !holders.contains(index)) {
            self.lenders[index].paused_until = Duration::MAX;
        }
        self.announce();
        let is_restless = self.network.rng.bool();
        self.wait_until("a stale copy to be refreshed", |world| {
            let newest = world.newest_copies().remove(&repair.slab).unwrap_or_default();
            let is_refreshed = world.span_two_hosts(newest);
            if is_refreshed {
                world.network.count("stale copy refreshed");
            }
            is_refreshed || (is_restless && world.network.one_in(1000))
        });
        self.lenders.iter_mut().for_each(|lender| lender.paused_until = Duration::ZERO);
        self.suspend(self.network.now);
        self.work_for(FILLING_TIME);
        self.settle();
        self.network.tally
    }

    /// The job runs on, but reaches only a few machines, while every lender is restarted.
    pub fn run_partly_cut_off(mut self) -> Tally {
        self.wait_for_ever();
        self.fill();
        (0..4).for_each(|_| self.add_lender(None, LARGE_UNITS));
        self.announce();
        let pull_time = Duration::from_millis(self.network.rng.choice([0, 100, 600]).unwrap());
        for (turn, index) in self.living().into_iter().enumerate() {
            if turn == 0 || self.network.one_in(6) {
                let count = self.network.rng.choice([1, 1, 2, 3]).unwrap();
                let reached = Vec::from_iter((0..count).map(|_| self.network.rng.usize(..self.network.outages.len())));
                self.let_job_reach(|machine| reached.contains(&machine));
            }
            self.lenders.iter_mut().for_each(|lender| lender.pull_time = pull_time);
            let time = self.network.later() - self.network.now;
            self.work_for(time);
            self.wait_until("a repair", Self::seems_repaired);
            let deadline = if self.network.rng.bool() { Duration::ZERO } else { self.network.now + STOP_TIMEOUT };
            self.lenders[index].member.draining = true;
            self.announce();
            self.wait_until("a drain", |world| world.stop(index, deadline));
        }
        self.wait_until("a repair", Self::seems_repaired);
        self.let_job_reach(|_| true);
        self.recover()
    }

    /// The job asks a lender that refuses its repair again at every review. The caretakers' clone takes longer than several reviews.
    pub fn run_with_a_refusing_target(mut self) -> Tally {
        self.lose_a_lender_beside_a_refusing_one();
        self.wait_until("a repair", Self::seems_repaired);
        let until = self.network.now + RESTLESS_TIME;
        while self.network.now < until {
            self.step(true);
            assert!(self.seems_repaired(), "the job has outdated the clone");
        }
        self.let_job_reach(|_| true);
        self.recover()
    }

    /// The lender that refused has room at last, at any stage of the caretakers' clone. Writes must go on after that repair.
    pub fn run_with_a_relenting_target(mut self) -> Tally {
        self.lose_a_lender_beside_a_refusing_one();
        let has_faults = self.network.rng.bool();
        while !self.network.one_in(2000) {
            if has_faults && self.network.one_in(4 * self.calm_steps) {
                self.fault();
            }
            self.step(true);
        }
        self.lenders[REFUSING].ledger.reclaim(RIVAL);
        self.lenders[REFUSING].pull_time = Duration::from_millis(self.network.rng.choice([0, 600]).unwrap());
        self.work_for(FILLING_TIME);
        if !has_faults {
            self.wait_until("the writes to complete", |world| world.submitted.is_empty());
        }
        self.let_job_reach(|_| true);
        self.recover()
    }

    /// The job is left with its last copy, and one lender whose free memory is promised to a rival. Another is beyond its reach.
    fn lose_a_lender_beside_a_refusing_one(&mut self) {
        self.absence = Some(Absence { rounds: Vec::new(), has_agent: true, awaits_repair: false });
        self.lenders.clear();
        self.network.outages.clear();
        self.hosts = usize::MAX;
        (0..2).for_each(|_| self.add_lender(None, 3));
        self.wait_for_ever();
        self.control.coordinator.handle_reserve(0, &[SLAB_UNIT_BYTES], self.placement.clone());
        self.reserving += 1;
        self.work_for(FILLING_TIME);

        (0..2).for_each(|_| self.add_lender(None, 3));
        let others = [LOST, SOURCE, HIDDEN].map(|index| self.lenders[index].member.id);
        let Lender { ledger, member, .. } = &mut self.lenders[REFUSING];
        ledger.open_session(RIVAL, 1);
        for against in others {
            let (slab, bytes, partner) = (SlabId(against.0), member.capacity_bytes, member.id);
            ledger.handle_command(RIVAL, 1, Command::StandBy { slab, bytes, against, partner, ticket: 0 }, |_| None);
        }
        self.let_job_reach(|machine| machine != HIDDEN);
        self.lenders[HIDDEN].pull_time = Duration::from_secs(10);
        (self.lenders[LOST].is_alive, self.absence().awaits_repair) = (false, true);
        self.announce();
    }

    /// The job frees its slabs while a lender is paused, and is suspended before that returns.
    pub fn run_suspended_after_frees(mut self) -> Tally {
        self.wait_for_ever();
        self.fill();
        let paused = self.network.rng.usize(..self.lenders.len());
        self.lenders[paused].paused_until = Duration::MAX;
        let freed = Vec::from_iter(self.view.read().routes.iter().flatten().map(|route| route.id));
        self.live_models().into_iter().for_each(|model| self.release(model));
        self.allocate();
        self.work_for(FILLING_TIME);
        if freed.iter().any(|&slab| self.lenders[paused].ledger.holds(JOB, slab)) {
            self.network.count("release missed");
        }
        self.suspend(Duration::MAX);
        // Nothing that the job has sent is still on its way.
        self.network.connections.values_mut().for_each(|connection| connection.stalled_until = Duration::MAX);
        self.lenders[paused].paused_until = Duration::ZERO;
        self.wait_until("the freed slabs to go", |world| {
            !world.lenders.iter().any(|lender| freed.iter().any(|&slab| lender.ledger.holds(JOB, slab)))
        });
        self.network.connections.values_mut().for_each(|connection| connection.stalled_until = Duration::ZERO);
        self.restart_all_in_its_absence();
        self.recover()
    }

    /// A job without an agent sleeps while every lender is replaced by one at a new address.
    pub fn run_suspended_without_successors(mut self) {
        self.fill();
        self.absence().has_agent = false;
        self.suspend(Duration::MAX);
        let old = self.living();
        (0..4).for_each(|_| self.add_lender(None, LARGE_UNITS));
        self.network.connections.values_mut().for_each(|connection| connection.stalled_until = Duration::MAX);
        for index in old {
            self.lenders[index].is_alive = false;
            self.absence().awaits_repair = true;
            self.announce();
            self.wait_until("a repair", Self::seems_repaired);
        }
        self.suspend(self.network.now);
        self.wait_until("the job to find its heap", |world| world.is_repaired());
    }

    /// A job without an agent is cut off, and frees its slabs. Every lender that it knows is replaced at a new address, so the
    /// caretakers keep those slabs until the job has found the newcomers.
    pub fn run_freeing_while_all_lenders_move(mut self) -> Tally {
        self.wait_for_ever();
        self.fill();
        (self.absence().has_agent, self.is_reckless) = (false, true);
        self.let_job_reach(|_| false);
        self.live_models().into_iter().for_each(|model| self.release(model));
        let old = self.living();
        (0..4).for_each(|_| self.add_lender(None, LARGE_UNITS));
        for index in old {
            self.lenders[index].is_alive = false;
            self.announce();
            self.wait_until("a repair", Self::seems_repaired);
        }
        if !self.newest_copies().is_empty() {
            self.network.count("release missed");
        }
        self.let_job_reach(|_| true);
        self.wait_until("the freed slabs to go", |world| world.newest_copies().is_empty());
        self.network.tally
    }

    /// A lender is hidden from a running job, and then drained.
    pub fn run_draining_a_hidden_lender(mut self) -> Tally {
        self.wait_for_ever();
        self.fill();
        (0..4).for_each(|_| self.add_lender(None, LARGE_UNITS));
        self.let_job_reach(|machine| machine != 0);
        let time = self.network.later() - self.network.now;
        self.work_for(time);
        self.lenders[0].member.draining = true;
        self.announce();
        self.wait_until("a drain", |world| world.stop(0, Duration::MAX));
        self.let_job_reach(|_| true);
        self.recover()
    }

    /// A lender crashes while the job is suspended, and no lender reaches another.
    pub fn run_suspended_and_apart(mut self, has_bridge: bool) -> Tally {
        self.network.has_bridge = has_bridge;
        self.fill();
        self.suspend(Duration::MAX);
        (0..4).for_each(|_| self.add_lender(None, LARGE_UNITS));
        self.sever_all_lenders();
        let holder = self.newest_copies().into_values().flatten().next().unwrap_or(0);
        self.stop(holder, Duration::ZERO);
        self.announce();
        self.wait_until("a repair", Self::seems_repaired);
        self.restart_all_in_its_absence();
        self.recover()
    }

    fn sever_all_lenders(&mut self) {
        let machines = 0..self.network.outages.len();
        self.network.severed = machines.flat_map(|one| (0..one).map(move |other| [one, other])).collect();
    }

    /// The job has an agent, and works for a while without any fault.
    pub(super) fn fill(&mut self) {
        self.absence = Some(Absence { rounds: Vec::new(), has_agent: true, awaits_repair: false });
        (self.is_reckless, self.may_crash) = (false, false);
        while self.network.now < FILLING_TIME {
            self.allocate();
            self.step(true);
        }
    }

    pub(super) fn work_for(&mut self, time: Duration) {
        let until = self.network.now + time;
        while self.network.now < until {
            self.step(true);
        }
    }

    fn let_job_reach(&mut self, is_reached: impl Fn(usize) -> bool) {
        for (machine, outage) in self.network.outages.iter_mut().enumerate() {
            let until = if is_reached(machine) { Duration::ZERO } else { Duration::MAX };
            (outage.from_job, outage.to_job) = (until, until);
        }
    }

    fn restart_all_in_its_absence(&mut self) {
        self.suspend(Duration::MAX);
        self.lenders.iter_mut().for_each(|lender| lender.member.draining = false);
        (0..4).for_each(|_| self.add_lender(None, LARGE_UNITS));
        self.announce();
        for index in self.living() {
            self.wait_until("a repair", Self::seems_repaired);
            let deadline = if self.network.one_in(3) { Duration::ZERO } else { Duration::MAX };
            self.lenders[index].member.draining = true;
            self.announce();
            self.wait_until("a drain", |world| world.stop(index, deadline));
        }
        self.wait_until("a repair", Self::seems_repaired);
        self.wait_for_standbys();
        self.wait_until_all_are_free_to_stop();
        self.suspend(self.network.now);
        if !self.absence().has_agent {
            self.network.count("woke with no lender that it knew");
        }
    }

    pub(super) fn wait_for_standbys(&mut self) {
        self.wait_until("a standby for each copy", |world| {
            let living = world.lenders.iter().filter(|lender| lender.is_alive);
            let promised: BTreeSet<_> = living.flat_map(|it| it.ledger.sound_promises()).collect();
            let has_standbys = |(&slab, holders): (&SlabId, &Vec<usize>)| {
                holders.iter().all(|&index| promised.contains(&(JOB, slab, world.lenders[index].member.id)))
            };
            world.newest_copies().iter().all(has_standbys)
        });
    }

    pub(super) fn wait_until(&mut self, what: &str, mut holds: impl FnMut(&mut Self) -> bool) {
        while !holds(self) {
            let stocks =
                || Vec::from_iter(self.living().into_iter().map(|it| (it, self.lenders[it].ledger.stock(JOB))));
            assert!(self.network.now < RECOVERY_LIMIT, "waited in vain for {what}: {:#?}", stocks());
            self.step(false);
        }
    }

    /// Returns when the job is back.
    fn send_away(&mut self) -> Duration {
        let limit_ms = self.network.rng.choice([3_000, 6_000, 20_000]).unwrap();
        let until = self.network.now + Duration::from_millis(self.network.rng.u64(..limit_ms));
        if self.network.one_in(4) {
            for outage in &mut self.network.outages {
                (outage.from_job, outage.to_job) = (until, if self.network.rng.bool() { until } else { outage.to_job });
            }
        } else {
            self.suspend(until);
        }
        until
    }

    pub(super) fn suspend(&mut self, until: Duration) {
        self.control.thread.away_until = until;
        self.channels.iter_mut().for_each(|channel| channel.thread.away_until = until);
    }

    /// Returns the lender, and when it stops at the latest.
    fn begin_to_stop(&mut self) -> (usize, Duration) {
        let living = self.living();
        let index = self.network.rng.choice(living).unwrap_or(0);
        self.lenders[index].member.draining = true;
        self.announce();
        (index, if self.network.one_in(3) { Duration::ZERO } else { self.network.now + STOP_TIMEOUT })
    }

    /// Replaces a draining lender once it is empty of the job's copies and promises, or at its deadline. False until then.
    fn stop(&mut self, index: usize, deadline: Duration) -> bool {
        let is_empty = self.lenders[index].ledger.holders().all(|job| job != JOB);
        if !is_empty && (self.network.now < deadline || !(self.is_reckless || self.seems_repaired())) {
            return false;
        }
        if self.network.now < self.control.thread.away_until {
            self.network.count(if is_empty {
                "drain ended in the job's absence"
            } else {
                "crash in the job's absence"
            });
        }
        self.absence().awaits_repair |= !is_empty;
        self.lenders[index].is_alive = false;
        self.fill_vacancy(self.lenders[index].machine);
        self.announce();
        true
    }

    /// Breaks the connections to a machine, and starts a lender there unless it has one.
    fn fill_vacancy(&mut self, machine: usize) {
        let old = self.network.connections.iter().filter(|(_, connection)| connection.machine == machine);
        Vec::from_iter(old.map(|(&id, _)| id)).into_iter().for_each(|id| self.network.cut(id, Loss::Broken));
        if self.living().iter().all(|&other| self.lenders[other].machine != machine) {
            let is_large = |it: &Lender| it.member.capacity_bytes >= LARGE_UNITS * SLAB_UNIT_BYTES;
            let was_large = self.lenders.iter().any(|it| it.machine == machine && is_large(it));
            if was_large && self.network.now < RESTLESS_TIME {
                self.network.count("large lender restarted early");
            }
            self.add_lender(
                Some(machine),
                if was_large || self.network.now >= RESTLESS_TIME { LARGE_UNITS } else { 3 },
            );
        }
    }

    /// The directory speaks to the lenders, and to the job's agent.
    pub(super) fn list_members(&mut self) {
        let members = self.members();
        self.lenders.iter_mut().for_each(|lender| lender.ledger.members.clone_from(&members));
        if self.absence().has_agent {
            self.control.coordinator.handle_members(members);
        }
    }

    pub(super) fn run_caretakers(&mut self) {
        if self.network.one_in(200) {
            self.list_members();
        }
        if let Some(members) = self.control.coordinator.poll_members() {
            self.control.coordinator.handle_members(members);
        }
        self.run_fallback();
        let rounds = &mut self.absence.as_mut().unwrap().rounds;
        rounds.extend(self.lenders[rounds.len()..].iter().map(|lender| Rounds::new(lender.member.id)));
        for (index, rounds) in rounds.iter_mut().enumerate() {
            let lender = &mut self.lenders[index];
            lender.ledger.is_draining = lender.member.draining;
            if lender.is_alive && self.network.one_in(20) {
                rounds.caretaker.handle_members(&lender.ledger.members);
            }
            rounds.step(index, &mut self.lenders, &mut self.network);
        }
        if self.absence().awaits_repair && self.seems_repaired() {
            self.absence().awaits_repair = false;
        }
        for model in self.live_models().into_iter().filter(|_| !self.is_reckless) {
            let hosts = if self.absence.as_ref().is_some_and(|it| it.awaits_repair) || self.has_stale_copy(model) {
                1
            } else {
                2
            };
            self.check_hosts(model, &self.models[model].completed, hosts, |index| self.lenders[index].is_alive);
        }
    }

    /// Lenders that crash at will can leave a job without an agent nobody to call. Its fallback then reads the directory for it.
    /// It does so here only as a last resort, so that it covers for no failure to find a successor.
    fn run_fallback(&mut self) {
        let is_alone = || !self.view.read().contacts.iter().any(|contact| contact.is_up);
        let is_last_resort = self.is_reckless && self.network.now >= RECOVERY_LIMIT / 2 && is_alone();
        if is_last_resort && self.control.coordinator.poll_lack_of_lenders() == Some(true) {
            self.network.count("fallback read the directory");
            self.control.coordinator.handle_members(self.members());
        }
    }

    fn members(&self) -> Vec<Member> {
        self.living().into_iter().map(|index| self.lenders[index].member.clone()).collect()
    }

    /// So many hosts have all of a slab's writes up to `floor`, on lenders that count.
    pub(super) fn check_hosts(&self, model: usize, floor: &[u32; CELLS], hosts: usize, counts: impl Fn(usize) -> bool) {
        let (model, tables) = (&self.models[model], self.view.read());
        let route = tables.routes.get(model.slab.index()).and_then(Option::as_ref);
        let Some(route) = route.filter(|_| model.is_checked) else { return };
        let lenders = self.lenders.iter().enumerate().filter(|&(index, _)| counts(index));
        let is_whole = |it: &Lender| it.cells(route.id).is_some_and(|cells| model.accepts(&cells, floor));
        let holders = lenders.filter(|(_, it)| is_whole(it));
        let found: BTreeSet<_> = holders.map(|(_, lender)| &lender.member.host).collect();
        assert!(found.len() >= hosts, "only {found:?} hold {model:?}, on {route:?}");
    }

    /// For each slab, the living lenders that have its newest complete copies.
    pub(super) fn newest_copies(&self) -> BTreeMap<SlabId, Vec<usize>> {
        let mut newest = BTreeMap::<SlabId, (Epoch, Vec<usize>)>::new();
        for index in self.living() {
            let copies = self.lenders[index].ledger.copies();
            for (_, slab, copy) in copies.filter(|&(job, ..)| job == JOB) {
                let (epoch, holders) = newest.entry(slab).or_default();
                if copy.epoch() > *epoch {
                    (*epoch, *holders) = (copy.epoch(), Vec::new());
                }
                holders.extend((copy.epoch() == *epoch && copy.is_complete() && !copy.is_doomed()).then_some(index));
            }
        }
        newest.retain(|&slab, _| self.living().into_iter().any(|index| self.lenders[index].cells(slab).is_some()));
        newest.into_iter().map(|(slab, (_, holders))| (slab, holders)).collect()
    }

    /// As `farside status` judges it, which knows nothing of what the job believes.
    fn seems_repaired(&mut self) -> bool {
        self.newest_copies().into_values().all(|holders| self.span_two_hosts(holders))
    }

    pub(super) fn living(&self) -> Vec<usize> {
        (0..self.lenders.len()).filter(|&index| self.lenders[index].is_alive).collect()
    }

    fn absence(&mut self) -> &mut Absence {
        self.absence.as_mut().unwrap()
    }
}
