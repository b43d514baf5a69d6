//! Repairs, drains and moves to a second rack, for a heap whose process is silent: suspended, cut off, or gone.
//!
//! Each lender has a caretaker. While it keeps anything for a job that sends it no commands, it asks other lenders
//! what they have of that job. As long as that shows all in order, it asks only its *circle*: its partners, and the lenders that share
//! its slabs. Otherwise it asks all lenders, [plans](slab) its own part, and hands out repair requests. So the circle is only a hint:
//! nothing is done on the strength of it. See journal/lender-caretakers-in-a-fleet.md.
//! A job may reach only some lenders. A slab is left to it if one of those has a copy that is not frozen; it freezes what it cannot repair.
//! It has no sockets and no clock, so that the simulator runs it.
//!
//! Caretakers need no agreement, with each other or with a job that may wake at any moment:
//!
//! 1. **A complete copy in an epoch holds every write that has completed in that epoch or before.** That is so of the job's own
//!    copies. A caretaker *freezes* a copy before it is cloned. From then on that copy acknowledges no write of its epoch, so none
//!    completes that the clone lacks, and none that was in flight lands late. The clone has the same epoch, and is frozen too.
//! 2. **So the epoch alone tells the job which copies are good:** those that are no older than its *floor*, the latest epoch in
//!    which it has let writes go. Each lender keeps a list of what its caretaker has changed, for the job to catch up on.
//!    Only the job thaws a copy, by a fence into a later epoch.
//! 3. **A copy is dropped only when two others, on two hosts, are frozen and no older,** or newer and in the job's hands.
//!    Its caretaker first *marks* it, and counts
//!    the others in a later round, leaving out the marked ones of its own epoch. Of any caretakers that race, the last to mark
//!    therefore counts two copies that remain. The job, for its part, drops a complete copy only if it is below the floor.
//! 4. **An older copy is refreshed where it lies,** if no lender has room for a clone. It stays complete in its own epoch until that is done.
//! 5. **A slab that any lender knows to be released is dropped,** and not repaired. Its id is never used again.
//!    So is a whole heap that any lender knows to have ended.
//! 6. **A clone has its source's [version](farside_wire::Version),** so the job knows one that comes from a lender whose memory has gone back.
//!    Among the copies of one epoch, caretakers count none that [lags](Held::lags_behind) behind another. They refresh it.
//!
//! A wrong belief that a job or a lender is away costs some copying, and the job a fence.

mod slab;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use crate::repair_requests::{Condition, Held, RepairRequest, Stock, Task};
use farside_wire::{JobId, LenderId, Member, SlabId, partners};
use rangemap::RangeSet;
use slab::{Planner, Sighting, Site};

/// A job that has sent a lender no command for this long is silent there. A running job sends each one every second.
pub const SILENCE: Duration = Duration::from_secs(2);
/// A lender that does not answer a caretaker within this time counts as lost, for that round.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// The rest after a round, for each lender that it asks and for at least [`FEW_LENDERS`]. It is shorter while copies are on the move.
const IDLE_REST: Duration = Duration::from_millis(100);
const BUSY_REST: Duration = Duration::from_millis(5);
/// No circle is much smaller, so of this many lenders all are always asked.
const FEW_LENDERS: usize = 10;

/// One lender's caretaker.
#[derive(Debug)]
pub struct Caretaker {
    id: LenderId,
    /// The last that were listed. They hold while the directory is away.
    members: Vec<Member>,
    /// Its own among those, once they have been needed.
    partners: Option<BTreeSet<LenderId>>,
    /// The lenders that had something of its slabs when all were last asked.
    sharers: BTreeSet<LenderId>,
    circle: BTreeSet<LenderId>,
    /// How many the latest round has asked.
    asked: usize,
    /// The latest round has found something to do, or to wait for. So the next asks all.
    is_troubled: bool,
    jobs: Vec<JobId>,
    was_leaving: bool,
    /// When the next round is due, and how soon it may be if anything changes.
    due_at: Duration,
    soonest_at: Duration,
    /// Who has been asked for a copy or a promise, since the last round with nothing to do.
    tried: BTreeSet<(JobId, SlabId, LenderId)>,
    rng: fastrand::Rng,
}

impl Caretaker {
    /// It does nothing until it has been told of the members.
    pub fn new(id: LenderId) -> Self {
        Self {
            id,
            members: Vec::new(),
            partners: None,
            sharers: BTreeSet::new(),
            circle: BTreeSet::new(),
            asked: 0,
            is_troubled: false,
            jobs: Vec::new(),
            was_leaving: false,
            due_at: Duration::ZERO,
            soonest_at: Duration::ZERO,
            tried: BTreeSet::new(),
            rng: fastrand::Rng::with_seed(id.0),
        }
    }

    /// The cluster's lenders. A list that leaves out this one is ignored.
    pub fn handle_members(&mut self, members: &[Member]) {
        if self.members != members && members.iter().any(|member| member.id == self.id) {
            (self.members, self.partners, self.due_at) = (members.to_vec(), None, self.soonest_at);
        }
    }

    /// Takes the `jobs` that are silent here, and the lenders that are `known_sharers` of their slabs. If a round is due, it returns whom
    /// to ask for their stock of each, this lender included.
    pub fn begin_round(
        &mut self,
        jobs: &[JobId],
        known_sharers: impl Iterator<Item = LenderId>,
        is_leaving: bool,
        now: Duration,
    ) -> Option<Vec<Member>> {
        if (jobs, is_leaving) != (&self.jobs, self.was_leaving) {
            (self.jobs, self.was_leaving, self.due_at) = (jobs.to_vec(), is_leaving, self.soonest_at);
        }
        if jobs.is_empty() {
            self.is_troubled = false;
            self.sharers.clear();
            self.circle.clear();
        }
        if now < self.due_at || jobs.is_empty() || self.members.is_empty() {
            return None;
        }
        let partners = self.partners.get_or_insert_with(|| partners_of(self.id, &self.members));
        self.circle = known_sharers.chain(partners.iter().chain(&self.sharers).copied()).chain([self.id]).collect();
        let asks_all = self.is_troubled || is_leaving || self.members.len() <= FEW_LENDERS;
        // The whole circle may have missed a release, or the job's end. Any other lender can tell of that.
        let outsider = self.members[self.rng.usize(..self.members.len())].id;
        let is_asked = |member: &&Member| asks_all || member.id == outsider || self.circle.contains(&member.id);
        let asked = Vec::from_iter(self.members.iter().filter(is_asked).cloned());
        self.asked = asked.len();
        Some(asked)
    }

    /// Whether it will go on asking this lender while all is in order.
    pub fn is_in_circle(&self, lender: LenderId) -> bool {
        self.circle.contains(&lender)
    }

    /// Takes the stocks of the lenders that have answered, each in the order of the jobs, and returns each lender's repair requests.
    ///
    /// This lender's own must have been run before the next round begins. The others may arrive at any time, or never.
    pub fn end_round(
        &mut self,
        stocks: &[(Member, Vec<Stock>)],
        now: Duration,
    ) -> BTreeMap<LenderId, Vec<RepairRequest>> {
        let has_asked_all = self.asked == self.members.len();
        let Plan { mut repair_requests, is_busy, is_lacking, sharers } = self.plan(stocks);
        let is_idle = repair_requests.is_empty() && !is_busy;
        if is_idle || !has_asked_all {
            self.tried.clear();
        }
        self.is_troubled = !is_idle || is_lacking;
        if has_asked_all {
            self.sharers = sharers;
        } else if self.is_troubled {
            // What seems to be missing may be outside the circle.
            repair_requests.clear();
            return repair_requests;
        }
        let lenders = u32::try_from(self.asked.max(FEW_LENDERS)).unwrap_or(u32::MAX);
        self.soonest_at = now + BUSY_REST * lenders;
        // A circle costs little, and a crash should not wait for the rest that all lenders are due.
        let next_lenders = if self.is_troubled { self.asked } else { self.circle.len() };
        let idle_rest = IDLE_REST * u32::try_from(next_lenders.max(FEW_LENDERS)).unwrap_or(u32::MAX);
        self.due_at = if is_busy { self.soonest_at } else { self.soonest_at.max(now + idle_rest) };
        repair_requests
    }

    fn plan(&mut self, stocks: &[(Member, Vec<Stock>)]) -> Plan {
        let mut plan = Plan::default();
        let repair_requests = &mut plan.repair_requests;
        let own = stocks.iter().find(|(member, _)| member.id == self.id).and_then(|(_, stocks)| stocks.first());
        let mut owed_bytes = own.and_then(|stock| stock.owed_bytes).unwrap_or(0);
        let partners = self.partners.get_or_insert_with(|| partners_of(self.id, &self.members));
        for (index, &job) in self.jobs.iter().enumerate() {
            let sites: Vec<Site<'_>> = stocks
                .iter()
                .map(|(member, stocks)| Site::new(member, &stocks[index], partners.contains(&member.id)))
                .collect();
            let Some(own) = sites.iter().position(|site| site.member.id == self.id) else { continue };
            if sites.iter().all(|site| site.stock.is_heard) {
                continue;
            }
            if sites.iter().any(|site| site.stock.has_ended) {
                repair_requests.entry(self.id).or_default().push(RepairRequest { job, task: Task::End });
                continue;
            }
            let released = released(sites.iter().map(|site| site.stock));
            let mut sightings = Sighting::of_slabs_at(own, &sites);
            let mut unheeded = released.clone();
            sites[own].stock.released.iter().for_each(|known| unheeded.remove(known.clone()));
            // A clone that was ordered before the release may have come after it.
            let remains = sightings.extract_if(.., |seen| released.contains(&seen.slab.serial()));
            unheeded.extend(remains.map(|seen| seen.slab.serial()..seen.slab.serial() + 1));
            for run in unheeded {
                repair_requests
                    .entry(self.id)
                    .or_default()
                    .push(RepairRequest { job, task: Task::Release(run.start, run.end) });
            }
            plan.sharers.extend(sightings.iter().flat_map(Sighting::sites).map(|site| sites[site].member.id));
            let mut planner = Planner::new(job, own, sites, owed_bytes, &mut self.tried, &mut self.rng);
            sightings.iter().for_each(|sighting| planner.plan(sighting));
            plan.is_busy |= planner.is_busy;
            plan.is_lacking |= planner.is_lacking;
            owed_bytes = planner.owed_bytes;
            for (lender, task) in planner.tasks {
                repair_requests.entry(lender).or_default().push(RepairRequest { job, task });
            }
        }
        plan
    }
}

/// What follows from one round's stocks, for all jobs.
#[derive(Default)]
struct Plan {
    repair_requests: BTreeMap<LenderId, Vec<RepairRequest>>,
    /// See [`Planner::is_busy`].
    is_busy: bool,
    /// See [`Planner::is_lacking`].
    is_lacking: bool,
    sharers: BTreeSet<LenderId>,
}

fn partners_of(lender: LenderId, members: &[Member]) -> BTreeSet<LenderId> {
    let pairs = partners(&Vec::from_iter(members)).into_iter().map(|pair| pair.map(|place| members[place].id));
    pairs.filter(|pair| pair.contains(&lender)).flatten().collect()
}

/// The size of the copies in a lender's `own` stock that may be the last of their slabs, by the stocks of the `others` that answered.
/// Only the copies of a lender that `counts` can take their place.
pub fn last_copy_bytes(own: &Stock, others: &[&Stock], counts: impl Fn(&Stock) -> bool) -> u64 {
    let released = released(others.iter().copied().chain([own]));
    let own_copies = BTreeMap::from_iter(own.copies.iter().map(|copy| (copy.slab, copy)));
    let mut newest = BTreeMap::new();
    for stock in others.iter().filter(|stock| counts(stock)) {
        // A job that both hear checks its copies by itself, and may have written since the other was asked.
        let is_tended = own.is_heard && stock.is_heard;
        for copy in &stock.copies {
            let is_old = !is_tended && own_copies.get(&copy.slab).is_some_and(|own| copy.lags_behind(own));
            let epoch = newest.entry(copy.slab).or_insert(None);
            *epoch = (copy.condition.is_complete() && !copy.is_doomed && !is_old).then_some(copy.epoch).max(*epoch);
        }
    }
    let is_last = |copy: &&Held| {
        copy.condition.is_complete()
            && !released.contains(&copy.slab.serial())
            && newest.get(&copy.slab).copied().flatten() < Some(copy.epoch)
    };
    own.copies.iter().filter(is_last).map(|copy| copy.bytes).sum()
}

fn released<'a>(stocks: impl Iterator<Item = &'a Stock>) -> RangeSet<u64> {
    stocks.flat_map(|stock| &stock.released).filter(|run| !run.is_empty()).cloned().collect()
}

#[cfg(test)]
mod tests {
    use farside_wire::control::{Command, Pull, Room};
    use farside_wire::{Epoch, SLAB_UNIT_BYTES, Version};

    use super::*;
    use crate::ledger::Ledger;

    /// What the first lender orders for its marked copy of a slab, if two others have frozen ones. Each is given by its rack.
    fn task_for_a_marked_copy(racks: [&str; 3]) -> Task {
        let site = |(id, rack): (u16, &str)| {
            let member = Member::new(LenderId(id.into()), ([127, 0, 0, 1], id).into(), id.to_string(), SLAB_UNIT_BYTES);
            let condition = if id == 1 { Condition::Marked } else { Condition::Frozen };
            let stock = Stock {
                is_heard: false,
                was_reclaimed: false,
                has_ended: false,
                owed_bytes: None,
                room: Room::default(),
                copies: vec![Held {
                    arrived_bytes: SLAB_UNIT_BYTES,
                    slab: SlabId(0),
                    bytes: SLAB_UNIT_BYTES,
                    epoch: Epoch(0),
                    version: Version(0),
                    is_refreshing: false,
                    cloned_into: None,
                    condition,
                    is_doomed: false,
                }],
                released: Vec::new(),
                promises: Vec::new(),
            };
            (Member { rack: Some(rack.to_owned()), ..member }, vec![stock])
        };
        let stocks = Vec::from_iter((1..).zip(racks).map(site));
        let mut caretaker = Caretaker::new(LenderId(1));
        caretaker.handle_members(&Vec::from_iter(stocks.iter().map(|(member, _)| member.clone())));
        caretaker.begin_round(&[JobId(1)], std::iter::empty(), false, Duration::ZERO).unwrap();
        caretaker.end_round(&stocks, Duration::ZERO)[&LenderId(1)][0].task
    }

    #[test]
    fn a_marked_copy_stays_if_it_has_become_the_last_outside_a_rack() {
        assert!(matches!(task_for_a_marked_copy(["a", "a", "b"]), Task::Doom(.., true)));
        assert!(matches!(task_for_a_marked_copy(["a", "b", "b"]), Task::Mark(.., false)));
    }

    const JOB: JobId = JobId(1);

    /// The stock of a lender whose job is silent, and whose one copy has admitted a write at each of these counts of completed ones.
    fn stock_after_writes(completed: &[u64]) -> Stock {
        let (mut ledger, slab) = (Ledger::new(4 * SLAB_UNIT_BYTES), SlabId(0));
        ledger.open_session(JOB, 1);
        ledger.handle_command(JOB, 1, Command::Reserve { slab, bytes: SLAB_UNIT_BYTES, replaces: None }, |_| Some(()));
        for &count in completed {
            ledger.admit_write(JOB, slab, Epoch(0), Version(count)).unwrap();
        }
        let mut stock = Stock { is_heard: false, ..ledger.stock(JOB) };
        stock.copies[0].condition = Condition::Frozen;
        stock
    }

    #[test]
    fn a_stopping_lender_counts_on_no_copy_that_lacks_even_its_last_write() {
        let (own, old) = (stock_after_writes(&[0, 1]), stock_after_writes(&[0]));
        assert_eq!(last_copy_bytes(&own, &[&stock_after_writes(&[0, 1])], |_| true), 0);
        assert_eq!(last_copy_bytes(&own, &[&old], |_| true), SLAB_UNIT_BYTES);
        assert_eq!(last_copy_bytes(&old, &[&own], |_| true), 0);

        // A job that runs has written on since the other was asked.
        let [own, earlier] = [own, old].map(|stock| Stock { is_heard: true, ..stock });
        assert_eq!(last_copy_bytes(&own, &[&earlier], |_| true), 0);
    }

    #[test]
    fn a_copy_does_not_lag_behind_one_that_was_pulled_from_it() {
        let source = Held { epoch: Epoch(1), ..stock_after_writes(&[0, 1]).copies[0] };
        assert!(!source.lags_behind(&Held { version: Version::start_of(Epoch(1)), ..source }));
    }

    #[test]
    fn a_draining_lender_refreshes_two_copies_that_lack_its_last_write_before_it_gives_up_its_own() {
        let tasks_beside = |completed: &[u64]| {
            let mut own = Stock { owed_bytes: Some(SLAB_UNIT_BYTES), ..stock_after_writes(&[0, 1]) };
            own.copies[0].condition = Condition::Marked;
            let empty = Stock { copies: Vec::new(), ..stock_after_writes(&[]) };
            let site = |(id, stock): (u16, Stock)| {
                (Member::new(LenderId(id.into()), ([127, 0, 0, 1], id).into(), id.to_string(), 0), vec![stock])
            };
            let stocks = [own, stock_after_writes(completed), stock_after_writes(completed), empty];
            let stocks = Vec::from_iter((1..).zip(stocks).map(site));
            let mut caretaker = Caretaker::new(LenderId(1));
            caretaker.handle_members(&Vec::from_iter(stocks.iter().map(|(member, _)| member.clone())));
            caretaker.begin_round(&[JOB], std::iter::empty(), true, Duration::ZERO).unwrap();
            let requests = caretaker.end_round(&stocks, Duration::ZERO).into_iter();
            Vec::from_iter(requests.flat_map(|(lender, all)| all.into_iter().map(move |it| (lender.0, it.task))))
        };
        assert!(matches!(tasks_beside(&[0, 1])[..], [(1, Task::Doom(.., true))]));
        let tasks = tasks_beside(&[0]);
        assert!(matches!(tasks[..], [(2, Task::Clone(Pull { version: Version(2), .. })), (3, Task::Clone(_))]));
    }
}
