//! Several jobs race for the last memory of unequal lenders, and then one lender is lost. Every slab must get a new copy.
//!
//! This runs the shipped coordinators and ledgers, with no data and no faults of the network, so that it can afford full
//! clusters. At every step it checks, from the jobs' routes and the lenders' books alone, that the room is there.

mod bounds;
mod hosts;
mod losses;
mod racks;
mod regaining;
mod reserved;
mod restarts;
mod shrinking;
mod sizing;
mod slow_moves;
mod spread;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use farside_lender::ledger::{Ledger, Replica, Step};
use farside_wire::control::{Answer, Command, Outcome, Piece, Pull};
use farside_wire::{JobId, LenderId, Member, SLAB_UNIT_BYTES, Secret, SlabId, most_heap_bytes};

use super::network::address_of;
use crate::protocol::{Action, Config, Coordinator, Loss, Peer, Placement, Slab, View};

pub use bounds::run as run_racing;
pub use losses::run;
pub use racks::{run_lost_at_the_brim, run_sized_in_racks, run_with_a_silent_rack};
pub use reserved::run as run_reserved;
pub use restarts::run as run_with_restarts;
pub use shrinking::run as run_shrinking;
pub use sizing::{
    run as run_sized, run_brim_full, run_brim_full_on_shared_hosts, run_on_two_hosts, run_tight,
    run_tight_with_accepted_drains, run_tight_with_plain_drains,
};

const STEP: Duration = Duration::from_millis(10);
/// Far longer than any repair takes here.
const MAX_STEPS: usize = 6000;
/// A job stops allocating after this many refusals.
const REFUSALS: u32 = 6;

struct Lender {
    member: Member,
    /// `None` once it has died.
    ledger: Option<Ledger<()>>,
    is_silent: bool,
    is_listed: bool,
}

#[derive(Default)]
struct Session {
    number: u64,
    commands: VecDeque<Command>,
    pulls: Vec<(Pull, Arc<Replica<()>>)>,
    answers: VecDeque<Answer>,
}

struct Job {
    id: JobId,
    view: Arc<View>,
    coordinator: Coordinator,
    /// Every job hears of the lenders in the same order, so a [`Peer`] is a lender's index.
    sessions: BTreeMap<Peer, Session>,
    slabs: Vec<Slab>,
    /// As its latest grant left it.
    placement: Placement,
    is_reserving: bool,
    refusals: u32,
    news: Vec<String>,
}

/// A slab, and the indexes of the lenders on its route.
struct Placed {
    job: JobId,
    id: SlabId,
    bytes: u64,
    holders: Vec<usize>,
}

struct Cluster {
    rng: fastrand::Rng,
    now: Duration,
    lenders: Vec<Lender>,
    jobs: Vec<Job>,
    most_slab_units: u64,
    /// While it lasts, every pull fails, also those that the job carries.
    are_pulls_failing: bool,
    /// Each slab's lenders after the latest step, if any lender has a rack.
    last_holders: BTreeMap<(JobId, SlabId), Vec<usize>>,
}

/// Among how many hosts `count` lenders take turns: as `drawn`, unless a loss would then leave one host. Then each has its own.
fn host_count(drawn: usize, count: usize) -> usize {
    if drawn == 1 || (drawn == 2 && count < 4) { usize::MAX } else { drawn }
}

impl Cluster {
    /// Each lender is given as its host and its capacity in units.
    fn new(seed: u64, lenders: &[(usize, u64)], jobs: u64, most_slab_units: u64) -> Self {
        let job = |number| {
            let (id, view) = (JobId(number), Arc::<View>::default());
            let config = Config::new(id, Secret::from_bytes(b""));
            let coordinator = Coordinator::new(Arc::clone(&view), &config, seed ^ number << 32);
            let (sessions, slabs, is_reserving, refusals, news) = Default::default();
            Job { id, view, coordinator, sessions, slabs, placement: Placement::new(0), is_reserving, refusals, news }
        };
        let (rng, jobs) = (fastrand::Rng::with_seed(seed), (0..jobs).map(job).collect());
        let mut cluster = Self {
            rng,
            now: Duration::ZERO,
            lenders: Vec::new(),
            jobs,
            most_slab_units,
            are_pulls_failing: false,
            last_holders: BTreeMap::new(),
        };
        lenders.iter().for_each(|&(host, units)| cluster.join(host.to_string(), units));
        cluster
    }

    fn join(&mut self, host: String, units: u64) {
        let (index, capacity_bytes) = (self.lenders.len(), units * SLAB_UNIT_BYTES);
        let (id, address) = (LenderId(index as u64), address_of(index));
        let member = Member::new(id, address, host, capacity_bytes);
        self.lenders.push(Lender {
            member,
            ledger: Some(Ledger::new(capacity_bytes)),
            is_silent: false,
            is_listed: true,
        });
        self.announce();
    }

    /// Gives the first job other settings, before its first step.
    fn configure(&mut self, change: impl FnOnce(Config) -> Config) {
        let job = &mut self.jobs[0];
        job.coordinator =
            Coordinator::new(Arc::clone(&job.view), &change(Config::new(job.id, Secret::from_bytes(b""))), 1);
        self.announce();
    }

    fn announce(&mut self) {
        for job in &mut self.jobs {
            let listed = self.lenders.iter().filter(|lender| lender.is_listed);
            job.coordinator.handle_members(listed.map(|lender| lender.member.clone()).collect());
        }
    }

    fn step(&mut self) {
        self.step_unchecked();
        self.check_hosts();
        self.check_racks();
    }

    fn step_unchecked(&mut self) {
        self.now += STEP;
        for job in &mut self.jobs {
            job.step(self.now, &self.lenders);
        }
        let jobs = self.jobs.iter().enumerate();
        let busy = jobs.flat_map(|(index, job)| job.sessions.iter().map(move |(&peer, it)| (index, peer, it)));
        let mut turns: Vec<_> = busy
            .flat_map(|(index, peer, it)| std::iter::repeat_n((index, peer), it.commands.len() + it.pulls.len()))
            .collect();
        turns.retain(|(_, peer)| !self.lenders[peer.index()].is_silent);
        self.rng.shuffle(&mut turns);
        for (index, peer) in turns {
            let job = &mut self.jobs[index];
            if let (Some(ledger), true) = (&mut self.lenders[peer.index()].ledger, self.rng.u32(..4) > 0) {
                job.sessions.get_mut(&peer).unwrap().serve_one(job.id, ledger, !self.are_pulls_failing);
            }
        }
    }

    /// Every slab is on two hosts, and no room is promised for a repair that would put it on one.
    fn check_hosts(&self) {
        let host = |index: usize| &self.lenders[index].member.host;
        for job in &self.jobs {
            for route in job.view.read().routes.iter().flatten() {
                let first = host(route.copies[0].index());
                assert!(route.copies.iter().any(|peer| host(peer.index()) != first), "one host has {route:?}");
            }
        }
        for (index, ledger) in self.living() {
            for (_, slab, promise) in ledger.promises() {
                assert!(
                    host(index) != host(usize::try_from(promise.partner.0).unwrap()),
                    "{slab:?} would be on one host"
                );
            }
        }
    }

    /// The jobs allocate, and now and then free, until each has been refused several times.
    fn fill(&mut self, check: impl Fn(&Self)) {
        self.jobs.iter_mut().for_each(|job| job.refusals = 0);
        while self.jobs.iter().any(|job| job.refusals < REFUSALS) {
            for job in self.jobs.iter_mut().filter(|job| !job.is_reserving && job.refusals < REFUSALS) {
                if !job.slabs.is_empty() && self.rng.u32(..8) == 0 {
                    job.coordinator.handle_release(job.slabs.swap_remove(self.rng.usize(..job.slabs.len())));
                }
                let units = self.rng.u64(1..=(self.most_slab_units >> job.refusals).max(1));
                let sizes = vec![units * SLAB_UNIT_BYTES; self.rng.usize(1..4)];
                job.coordinator.handle_reserve(0, &sizes, Placement::new(self.rng.usize(..3)));
                job.is_reserving = true;
            }
            self.step();
            check(self);
        }
    }

    fn run_until(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) {
        let is_reached = (0..MAX_STEPS).any(|_| {
            self.step();
            is_done(self)
        });
        assert!(
            is_reached,
            "never {what}: {:?} {:#?}",
            self.books(),
            Vec::from_iter(self.jobs.iter().map(|job| &job.news))
        );
    }

    fn slabs(&self) -> Vec<Placed> {
        let mut slabs = Vec::new();
        for job in &self.jobs {
            slabs.extend(job.view.read().routes.iter().flatten().map(|route| {
                let holders = route.copies.iter().map(|peer| peer.index()).collect();
                Placed { job: job.id, id: route.id, bytes: route.bytes, holders }
            }));
        }
        slabs
    }

    fn living(&self) -> impl Iterator<Item = (usize, &Ledger<()>)> {
        self.lenders.iter().enumerate().filter_map(|(index, lender)| Some((index, lender.ledger.as_ref()?)))
    }

    /// The invariant: whichever lender is lost, each slab that is left with one copy has a place, and they all fit at once.
    fn has_room_for_any_loss(&self) -> bool {
        let sound: BTreeSet<_> = self.living().flat_map(|(_, it)| it.sound_promises()).collect();
        let is_sound = |slab: &Placed| {
            slab.holders.iter().all(|&it| sound.contains(&(slab.job, slab.id, self.lenders[it].member.id)))
        };
        self.slabs().iter().all(|slab| slab.holders.len() > 2 || is_sound(slab)) && self.has_room_for_loss_of(|_| true)
    }

    fn has_room_for_loss_of(&self, may_be_lost: impl Fn(usize) -> bool) -> bool {
        let host = |lender: LenderId| &self.lenders[usize::try_from(lender.0).unwrap()].member.host;
        let mut standbys = BTreeMap::new();
        for (index, ledger) in self.living() {
            standbys
                .extend(ledger.promises().map(|(job, slab, it)| ((job, slab, it.against, host(it.partner)), index)));
        }
        let mut coming_bytes = BTreeMap::<(usize, usize), u64>::new();
        for slab in self.slabs() {
            let [one, other] = slab.holders[..] else { continue };
            for [lost, partner] in [[one, other], [other, one]].into_iter().filter(|&[lost, _]| may_be_lost(lost)) {
                let key = (slab.job, slab.id, self.lenders[lost].member.id, &self.lenders[partner].member.host);
                let Some(&standby) = standbys.get(&key) else { return false };
                assert!(!slab.holders.contains(&standby));
                // A copy that is being made there, or was just given up, is in the lender's used bytes already.
                if !self.lenders[standby].ledger.as_ref().unwrap().holds(slab.job, slab.id) {
                    *coming_bytes.entry((standby, lost)).or_default() += slab.bytes;
                }
            }
        }
        coming_bytes.into_iter().all(|((standby, _), bytes)| {
            let ledger = self.lenders[standby].ledger.as_ref().unwrap();
            ledger.used_bytes() + bytes <= ledger.capacity_bytes()
        })
    }

    fn is_repaired(&self) -> bool {
        self.slabs().iter().all(|slab| slab.holders.iter().all(|&holder| self.lenders[holder].ledger.is_some()))
    }

    fn lose(&mut self, index: usize) {
        self.lenders[index].ledger = None;
        self.run_until("repaired", Self::is_repaired);
    }

    /// Whether a job is granted slabs of so many units.
    fn take(&mut self, job: usize, units: &[u64]) -> bool {
        let sizes: Vec<u64> = units.iter().map(|units| units * SLAB_UNIT_BYTES).collect();
        self.jobs[job].coordinator.handle_reserve(0, &sizes, Placement::new(0));
        (self.jobs[job].is_reserving, self.jobs[job].refusals) = (true, 0);
        self.run_until("answered", |it| !it.jobs[job].is_reserving);
        self.jobs[job].refusals == 0
    }

    /// Returns when the lender has no copies, and no promises that would keep it from stopping.
    fn drain(&mut self, index: usize) {
        self.lenders[index].member.draining = true;
        self.announce();
        self.run_until("drained", |it| it.lenders[index].ledger.as_ref().unwrap().needed_bytes() == 0);
    }

    /// Each living lender's host, and its capacity, copies and slack in units.
    fn books(&self) -> Vec<(&str, [u64; 3])> {
        let units =
            |it: &Ledger<()>| [it.capacity_bytes(), it.used_bytes(), it.slack_bytes()].map(|it| it / SLAB_UNIT_BYTES);
        self.living().map(|(index, ledger)| (self.lenders[index].member.host.as_str(), units(ledger))).collect()
    }

    /// What the lenders could hold if they had these sizes.
    fn most_heap_units(&self, units: impl Iterator<Item = u64>) -> u64 {
        most_heap_bytes(&Vec::from_iter(self.lenders.iter().map(|lender| lender.member.host.as_str()).zip(units)))
    }

    fn granted_units(&self) -> u64 {
        self.slabs().iter().map(|slab| slab.bytes / SLAB_UNIT_BYTES).sum()
    }
}

impl Job {
    fn step(&mut self, now: Duration, lenders: &[Lender]) {
        self.coordinator.set_time(now);
        for (&peer, session) in &mut self.sessions {
            session.answers.drain(..).for_each(|answer| self.coordinator.handle_answer(peer, &answer));
            if lenders[peer.index()].ledger.is_none() {
                self.coordinator.handle_loss(peer, Loss::Refused);
            }
        }
        self.coordinator.advance();
        self.news.extend(self.coordinator.poll_news());
        while let Some(action) = self.coordinator.poll_action() {
            match action {
                Action::Connect(peer, _, number) => {
                    _ = self.sessions.insert(peer, Session { number, ..Session::default() })
                }
                Action::Send(peer, command) => self.sessions.get_mut(&peer).unwrap().commands.push_back(command),
                // No packet is lost here, so a lender that is late would not answer it.
                Action::Knock(..) => {}
                Action::Disconnect(peer) => _ = self.sessions.remove(&peer),
            }
        }
        if let Some((_, grant)) = self.coordinator.poll_grant() {
            self.is_reserving = false;
            match grant {
                Ok((slabs, placement)) => {
                    self.slabs.extend(slabs);
                    self.placement = placement;
                }
                Err(_) => self.refusals += 1,
            }
        }
    }
}

impl Session {
    fn serve_one(&mut self, job: JobId, ledger: &mut Ledger<()>, fills_copies: bool) {
        ledger.open_session(job, self.number);
        if let (Some(Command::Pull(pull)), false) = (self.commands.front_mut(), fills_copies) {
            pull.is_carried = false;
        }
        match self.commands.pop_front().map(|command| ledger.handle_command(job, self.number, command, |_| Some(()))) {
            Some(Step::Answer(answer)) => self.answers.push_back(answer),
            Some(Step::Pull(pull, copy)) => self.pulls.push((pull, copy)),
            Some(Step::Fetch(place, _)) => {
                self.answers.push_back(ledger.answer(job, Outcome::Fetched(place, Piece::default())))
            }
            Some(Step::Deliver(place, _, copy)) => self.answers.push_back(ledger.finish_piece(job, place, &copy)),
            Some(step) => unreachable!("{step:?}"),
            None => self
                .answers
                .extend(self.pulls.pop().map(|(pull, copy)| ledger.finish_pull(job, &pull, &copy, fills_copies))),
        }
    }
}
