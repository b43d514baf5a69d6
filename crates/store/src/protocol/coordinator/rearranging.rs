//! Making room, for whatever needs it: an allocation, a drain, a missing standby, a repair, a second rack.
//!
//! Each of those first takes what room there is by itself. If there is none, the job makes an *effort*, in rounds. A round
//! surveys the lenders' books, and takes the steps that the [layout](super::layout) suggests. If the job's own slabs cannot
//! make the room, it appeals through the lenders to all other jobs. Each of those drops its extra copies, takes one round of
//! steps of its own, and says so. The effort ends when the room is there, when the sum of the heaps shows that no layout would
//! do, or when rounds bring nothing more.
//!
//! Then the job *gives up* on the lenders that are draining. One that keeps its memory may stand by from then on, and may stop all the same.
//! One that must give its memory back is left as its crash would be: into the room that was promised for that, and without new standbys.
//! So is one that is stopping, if its copies still have no room.
//! Last, after a loss, an allocation may do [without standbys](super::shortfall). What would still be refused, be it an
//! allocation or a copy, may [take the memory of abandoned jobs](super::forfeiting).

use std::collections::BTreeMap;
use std::convert::identity;
use std::time::Duration;

use farside_transport::Progress;
use farside_wire::control::{Claim, Command, Help};
use farside_wire::{JobId, can_repair_any_loss, most_heap_bytes};

use super::Coordinator;
use super::layout::{Layout, Round, Rule, Spot};
use super::peers::Lender;
use super::replicas::Replicas;
use super::reservation::Reservation;
use super::shortfall::{Allowance, Shortfall};
use super::survey::Survey;
use crate::protocol::view::{Peer, Slab};

/// Between surveys while copies move, and while only a lender's return could help.
const BRISK_PERIOD: Duration = Duration::from_millis(20);
const SLOW_PERIOD: Duration = Duration::from_millis(250);
/// Jobs that have raced for the last room try again after a random time, of up to this.
const LONGEST_BACKOFF: Duration = Duration::from_secs(2);
/// Placing a large request takes time, which the heartbeats need too. So that period is one for so many slabs.
const SLABS_PER_PERIOD: usize = 64;
/// An effort ends after so many rounds in a row that have brought no progress.
const FRUITLESS_ROUNDS: u32 = 8;
/// Arriving bytes prolong no wait once the cluster has changed more often than this, with no room gained. That allows for two lenders that leave and return.
const MAX_FRESH_STARTS: u32 = 4;
/// The next round begins when no byte of this one's steps has arrived for this long, even if copies are still being made.
const LONGEST_ROUND: Duration = Duration::from_secs(10);
/// A job that has sent a lender nothing for this long is stopped or dead, and is not waited for.
const HELPER_SILENCE: Duration = Duration::from_secs(3);
/// After an appeal, a job listens for the next one for this long, and makes no extra copies.
const ATTENTION: Duration = Duration::from_secs(10);
const ATTENTION_PERIOD: Duration = Duration::from_millis(50);
/// An allocation that might leave a drain no room to move in waits for it, unless that has stood still for this long.
const DRAIN_STANDSTILL: Duration = Duration::from_secs(10);
/// For this long, what an effort has found holds for the next. Refusals come in bursts too.
const MEMORY: Duration = Duration::from_secs(5);
/// After an effort for slabs has failed, the next waits for a second, and twice as long each time, up to 2 to this power.
const MAX_REST_LOG_S: u32 = 5;
/// [Regaining](super::regaining) the room for repair ends after so many rounds in a row that have brought no progress.
const FRUITLESS_REGAINING_ROUNDS: u32 = 32;
/// The rest after a failed effort to part copies doubles up to this power of two seconds. Unequal racks may never allow it, but no
/// job hears when another's room comes free.
const MAX_PARTING_REST_LOG_S: u32 = 8;

struct Effort {
    /// Of the reservation, unless it is for slabs that exist.
    ticket: Option<u64>,
    least_trouble_bytes: u64,
    fruitless_rounds: u32,
    has_asked_for_spares: bool,
    /// It is only for slabs within one rack.
    parts_copies: bool,
}

impl Effort {
    fn new(ticket: Option<u64>) -> Self {
        Self {
            ticket,
            least_trouble_bytes: u64::MAX,
            fruitless_rounds: 0,
            has_asked_for_spares: false,
            parts_copies: false,
        }
    }

    fn count_round(&mut self, trouble_bytes: u64) {
        self.fruitless_rounds = if trouble_bytes < self.least_trouble_bytes { 0 } else { self.fruitless_rounds + 1 };
        self.least_trouble_bytes = self.least_trouble_bytes.min(trouble_bytes);
    }
}

/// What all rounds have achieved, since there was last no need for any. It outlasts the efforts, which begin afresh at every change of the cluster.
#[derive(Default)]
struct AllRounds {
    /// A round that only brings again what another has lost adds nothing.
    arrivals: Progress,
    least_trouble_bytes: Option<u64>,
    /// Since the trouble last shrank.
    fresh_starts: u32,
}

impl AllRounds {
    fn count_round(&mut self, trouble_bytes: u64) {
        if self.least_trouble_bytes.is_none_or(|least_bytes| trouble_bytes < least_bytes) {
            (self.least_trouble_bytes, self.fresh_starts) = (Some(trouble_bytes), 0);
        }
    }

    /// Whether these bytes are worth waiting on for. Lenders that keep leaving undo the moves to them, and the repairs bring bytes too.
    fn note_arrivals(&mut self, arrived_bytes: u64, now: Duration) -> bool {
        self.arrivals.note(arrived_bytes, now) && self.fresh_starts <= MAX_FRESH_STARTS
    }
}

/// What an allocation asks for, and of how full a cluster.
#[derive(Clone, Copy)]
struct Request {
    rule: Rule,
    /// All heaps, with it.
    heap_bytes: u64,
    slab_bytes: u64,
}

#[derive(Default)]
pub(super) struct Rearranging {
    pub survey: Option<Survey>,
    survey_at: Duration,
    /// The next one is to be [locked](Survey::begin_locked).
    pub needs_lock: bool,
    effort: Option<Effort>,
    /// Of the latest round's steps, if there has been one.
    round: Option<Progress>,
    all_rounds: AllRounds,
    /// Each lender's latest [`Books::arrived_bytes`](farside_wire::control::Books::arrived_bytes).
    arrived_bytes: BTreeMap<Peer, u64>,
    /// The latest appeal has asked the other jobs to move copies.
    has_asked_for_steps: bool,
    appealed_at: Option<Duration>,
    /// When it last planned a round of steps, for itself or for another job.
    planned_at: Option<Duration>,
    /// For each job that a lender has asked to help, its count of commands there, and when that last grew.
    helpers: BTreeMap<(Peer, JobId), (u64, Duration)>,
    /// The latest request for which rounds did not make room, and when that was.
    failure: Option<(Request, Duration)>,
    /// All heaps, when a request was last about to be refused.
    seen_heap_bytes: u64,
    /// The latest review found slabs that need room, and their effort has not ended since.
    pub are_slabs_waiting: bool,
    /// That effort has failed, and this one has followed it.
    regaining: Option<Effort>,
    failures_for_slabs: u32,
    rests_until: Duration,
    /// The same for efforts to part copies, whose failures must hold up no repair.
    failed_partings: u32,
    /// How many slabs lay within one rack at the last review.
    unparted_slabs: usize,
    parting_rests_until: Duration,
    /// It has taken a round for another job, and has yet to say that this is over.
    owes_word: bool,
    /// The lender that brought the latest appeal, and when.
    attention: Option<(Peer, Duration)>,
    listened_at: Duration,
}

impl Rearranging {
    /// The cluster has changed, so what failed before may succeed.
    pub fn start_afresh(&mut self) {
        (self.effort, self.regaining, self.failure, self.failures_for_slabs, self.rests_until) = Default::default();
        (self.failed_partings, self.parting_rests_until) = Default::default();
        self.all_rounds.fresh_starts += 1;
    }

    /// A reservation needs room. What is under way already gets the time of a round.
    pub fn begin(&mut self, now: Duration) {
        self.survey_at = now;
        self.begin_round(now);
    }

    fn begin_round(&mut self, now: Duration) {
        self.round.insert(Progress::default()).excuse(now);
    }

    fn has_round_stood_still(&self, limit: Duration, now: Duration) -> bool {
        self.round.is_none_or(|round| round.has_stood_still(limit, now))
    }

    pub fn handle_review(&mut self, are_slabs_waiting: bool, now: Duration) {
        self.are_slabs_waiting = are_slabs_waiting && now >= self.rests_until;
        if !are_slabs_waiting {
            (self.regaining, self.failures_for_slabs, self.rests_until) = Default::default();
            self.effort.take_if(|effort| effort.ticket.is_none());
        }
    }

    /// Whether an effort to part copies may begin or go on.
    pub fn review_parting(&mut self, unparted_slabs: usize, now: Duration) -> bool {
        // Some have found room, so there may be more.
        if unparted_slabs < std::mem::replace(&mut self.unparted_slabs, unparted_slabs) {
            self.failed_partings = 0;
            self.parting_rests_until = self.parting_rests_until.min(now + Duration::from_secs(2));
        }
        unparted_slabs > 0 && now >= self.parting_rests_until
    }

    /// Whether memory has lately been short, for this job or another.
    pub fn is_room_short(&self, now: Duration) -> bool {
        self.attention.map(|(_, at)| at).max(self.appealed_at).is_some_and(|at| now < at + ATTENTION)
    }

    /// Whether copies have lately been moved to make room, which other moves would take.
    pub fn is_making_room(&self, now: Duration) -> bool {
        self.planned_at.is_some_and(|at| now < at + ATTENTION)
    }

    /// Whether a job that is alive has not yet answered an appeal.
    fn awaits_helpers(&mut self, survey: &Survey, now: Duration) -> bool {
        let before = std::mem::take(&mut self.helpers);
        for (&peer, books) in &survey.books {
            for &(job, commands) in &books.helpers {
                let unchanged = before.get(&(peer, job)).filter(|seen| seen.0 == commands);
                self.helpers.insert((peer, job), unchanged.copied().unwrap_or((commands, now)));
            }
        }
        !self.has_round_stood_still(LONGEST_ROUND + HELPER_SILENCE, now)
            && self.helpers.values().any(|&(_, at)| now < at + HELPER_SILENCE)
    }
}

impl Coordinator {
    /// Takes the next step of an effort, or of the help that another job has asked for. True while there is either.
    pub(super) fn rearrange(&mut self) -> bool {
        let now = self.peers.now;
        if self.rearranging.owes_word && !self.is_moving() {
            self.rearranging.owes_word = false;
            if self.peers.iter().any(|(_, it)| matches!(it.room.appeal, Some(Help::MakeWay { .. }))) {
                self.tell_shares();
            }
            for peer in self.appealing_lenders() {
                self.peers[peer].room.appeal = None;
                self.peers.send(peer, Command::Helped);
            }
        }
        if let Some((peer, at)) = self.rearranging.attention
            && (self.rearranging.listened_at + ATTENTION_PERIOD..at + ATTENTION).contains(&now)
        {
            self.rearranging.listened_at = now;
            self.peers.probe(peer);
        }
        if let Some(survey) = self.rearranging.survey.take_if(|survey| survey.has_ended()) {
            if survey.is_locked_against(self.heap) {
                self.rearranging.survey_at = now + SLOW_PERIOD.mul_f64(self.rng.f64());
            } else if survey.is_complete(&self.peers) {
                self.rearranging.survey_at = now + BRISK_PERIOD;
                self.act_on(&survey);
                self.recount(&survey);
            }
            survey.unlock(&mut self.peers);
        }
        let ticket = self.reservations.iter().find(|it| it.is_waiting_for_room).map(|it| it.ticket);
        let has_cause = ticket.is_some() || self.rearranging.are_slabs_waiting || !self.appealing_lenders().is_empty();
        if !has_cause {
            self.rearranging.all_rounds = AllRounds::default();
        }
        let recounts: Vec<u64> = self.reservations.iter().filter(|it| it.awaits_recount).map(|it| it.ticket).collect();
        let is_due = !recounts.is_empty() || (has_cause && now >= self.rearranging.survey_at);
        if is_due && self.rearranging.survey.is_none() {
            if self.rearranging.regaining.is_some() {
                self.tell_shares();
            }
            let begin =
                if std::mem::take(&mut self.rearranging.needs_lock) { Survey::begin_locked } else { Survey::begin };
            self.rearranging.survey = Some(begin(ticket, recounts, &mut self.peers));
        }
        has_cause || is_due
    }

    /// Settles the reservations that were waiting for this survey.
    fn recount(&mut self, survey: &Survey) {
        let (now, heap_bytes) = (self.peers.now, survey.heap_bytes(&self.peers));
        for reservation in &mut self.reservations {
            if !(reservation.awaits_recount && survey.recounts.contains(&reservation.ticket)) {
                continue;
            }
            if reservation.most_heap_bytes.take().is_some_and(|most_bytes| heap_bytes > most_bytes) {
                reservation.withdraw_from(|_| true, &mut self.peers);
                reservation.is_waiting_for_room = true;
                // Its rivals may have given all back too.
                let longest_pause = (now - reservation.began).clamp(SLOW_PERIOD, LONGEST_BACKOFF);
                self.rearranging.survey_at = now + longest_pause.mul_f64(self.rng.f64());
            }
            (reservation.awaits_recount, reservation.was_recounted) = (false, true);
        }
    }

    /// The lenders that bring another job's appeal. A lost lender's last word stays on record, and must not count.
    pub(super) fn appealing_lenders(&self) -> Vec<Peer> {
        self.peers.iter().filter(|(_, it)| it.is_up() && it.room.appeal.is_some()).map(|(peer, _)| peer).collect()
    }

    /// Whether the books are still changing by the job's own doing.
    fn is_moving(&self) -> bool {
        let mut unsettled = self.unsettled.iter().filter_map(|slab| self.slabs[slab.index()].as_ref());
        !self.rearranging.has_round_stood_still(LONGEST_ROUND, self.peers.now) && unsettled.any(Replicas::is_busy)
    }

    /// Has the round, and all that wait for its room, go on for as long as bytes arrive while its steps are under way.
    fn follow_steps(&mut self, survey: &Survey, awaits_helpers: bool) {
        let (now, this) = (self.peers.now, &mut self.rearranging);
        this.arrived_bytes.extend(survey.books.iter().map(|(&peer, books)| (peer, books.arrived_bytes)));
        // Repairs and drains bring bytes too. They must not put off the next round, which they may be waiting for.
        let mut unsettled = self.unsettled.iter().filter_map(|slab| self.slabs[slab.index()].as_ref());
        let has_steps =
            (awaits_helpers && this.has_asked_for_steps) || unsettled.any(|slab| slab.standbys.planned.is_some());
        let Some(round) = this.round.as_mut().filter(|_| has_steps) else { return };
        let arrived_bytes = this.arrived_bytes.values().sum();
        round.note(arrived_bytes, now);
        if this.all_rounds.note_arrivals(arrived_bytes, now) {
            for reservation in self.reservations.iter_mut().filter(|it| it.is_waiting_for_room) {
                reservation.began = now;
            }
            self.peers.room_is_coming_until = now + LONGEST_ROUND;
        }
    }

    fn act_on(&mut self, survey: &Survey) {
        let awaits_helpers = self.rearranging.awaits_helpers(survey, self.peers.now);
        self.follow_steps(survey, awaits_helpers);
        let is_moving = self.is_moving();
        let may_begin_round = !(awaits_helpers || is_moving);
        // A lender that has only just fallen silent would make the books misleading.
        let may_begin_round = may_begin_round && !Shortfall::is_impending(&self.peers);
        let waiting = self.reservations.iter().position(|it| it.is_waiting_for_room);
        if let Some(index) = waiting.filter(|&index| Some(self.reservations[index].ticket) == survey.ticket) {
            let mut reservation = self.reservations.remove(index);
            if self.make_room_for(&mut reservation, survey, may_begin_round)
                || (!reservation.is_spare && self.forfeit_for(&mut reservation, survey))
                || self.await_second_host(&mut reservation, survey)
            {
                self.reservations.insert(index, reservation);
            } else {
                self.refuse(&reservation, survey.silent_jobs());
            }
        } else if waiting.is_none() && self.rearranging.are_slabs_waiting && may_begin_round {
            self.make_room_for_slabs(survey);
        }
        if !self.rearranging.owes_word {
            self.help(survey, is_moving);
        }
    }

    /// Whether a second host, or the lenders' restart, might be all that it lacks, and the job waits for one.
    fn lacks_only_a_host(&self, reservation: &Reservation, survey: &Survey) -> bool {
        let fits = || reservation.bytes() <= survey.usable(&self.peers).map(|(_, books)| books.free_bytes).sum();
        self.awaits_restarts(reservation.bytes(), reservation.was_told_of) || (self.awaits_any_host() && fits())
    }

    /// False if it must be refused.
    fn await_second_host(&mut self, reservation: &mut Reservation, survey: &Survey) -> bool {
        let waits = !reservation.is_spare
            && self.lacks_only_a_host(reservation, survey)
            && self.prolong_wait(&mut reservation.began);
        if waits {
            self.rearranging.survey_at = self.peers.now + SLOW_PERIOD;
            if !std::mem::replace(&mut reservation.was_told_of, true) {
                self.events.handle_waiting_allocation(reservation.bytes(), &self.peers);
            }
            self.ask_for_an_allocations_room();
        }
        waits
    }

    fn help(&mut self, survey: &Survey, was_moving: bool) {
        let lenders = self.appealing_lenders();
        let Some(help) = lenders.iter().filter_map(|&peer| self.peers[peer].room.appeal).max() else { return };
        self.rearranging.attention = Some((lenders[0], self.peers.now));
        self.rearranging.owes_word = true;
        if matches!(help, Help::Rearrange { uses_draining_lenders: true, .. }) {
            self.give_up_on(|lender, _| lender.lingers());
        }
        let has_dropped = self.drop_extra_copies();
        if !(was_moving || self.is_moving()) {
            self.rearranging.begin_round(self.peers.now);
            if self.is_cluster_whole(survey) && self.move_into_holds(survey) {
                // The books have yet to show that.
            } else if matches!(help, Help::MakeWay { .. }) {
                // The appeal may be older than a loss or a drain, which need the promises that it would cost.
                if self.is_cluster_whole(survey) {
                    self.help_to_regain(survey);
                }
            } else if help != Help::DropSpares && !has_dropped && !Shortfall::is_impending(&self.peers) {
                let rule = match self.rule() {
                    // The appeal may be for a repair, and slack that nobody is owed must not be in its way.
                    Rule::CopiesOnly(None) => Rule::CopiesOnly(self.shortfall.lost(&self.peers)),
                    // A loss has left too little for all standbys. No copy could make way for a repair, if each had to find its own.
                    Rule::Standbys
                        if self.shortfall.applies(&self.peers)
                            && !survey.might_fit(survey.heap_bytes(&self.peers), &self.peers) =>
                    {
                        Rule::CopiesOnly(self.shortfall.lost(&self.peers))
                    }
                    rule => rule,
                };
                self.take_round(survey, rule, &[], identity);
            }
        }
    }

    /// What new slabs, and the steps of a round, must leave room for.
    fn rule(&self) -> Rule {
        match (self.peers.are_standbys_waived, self.shortfall.expects_standbys(&self.peers)) {
            (true, _) => {
                Rule::CopiesOnly(self.shortfall.lost(&self.peers).filter(|_| self.shortfall.applies(&self.peers)))
            }
            (false, true) => Rule::Standbys,
            (false, false) => Rule::CopiesOnly(None),
        }
    }

    /// False if it must be refused.
    fn make_room_for(&mut self, reservation: &mut Reservation, survey: &Survey, may_begin_round: bool) -> bool {
        let (now, rule, bytes, peers) = (self.peers.now, self.rule(), reservation.bytes(), &self.peers);
        let sizes = reservation.sizes();
        let heap_bytes = survey.heap_bytes(peers) + bytes;
        let request = Request { rule, heap_bytes, slab_bytes: sizes.iter().copied().max().unwrap_or(0) };
        let allowance = self.shortfall.allowance(bytes, survey, peers);
        let Allowance { is_held, is_due, is_repairable, may_waive, repairable_bytes, .. } = allowance;
        let is_waived = peers.are_standbys_waived;
        let has_two_lenders = !can_repair_any_loss(peers.hosts(Lender::takes_promises));
        let moving = peers.iter().filter(|(_, it)| it.is_last_standby() && now < it.emptied_at + DRAIN_STANDSTILL);
        let moving_bytes: u64 = moving.map(|(_, lender)| lender.room.used_bytes).sum();
        let awaits_drain = moving_bytes > 0 && heap_bytes + moving_bytes / 2 > self.shortfall.whole_bytes();
        if awaits_drain && is_repairable && !reservation.is_overdue(now) {
            self.rearranging.survey_at = now + SLOW_PERIOD;
            return !reservation.is_spare;
        }
        let has_memory = 2 * bytes <= survey.usable(peers).map(|(_, books)| books.free_bytes).sum();
        let could_fit = has_memory
            && match rule {
                _ if is_waived => may_waive,
                Rule::Standbys if has_two_lenders => false,
                _ => is_held || (is_repairable && survey.might_fit(heap_bytes, peers)),
            };
        self.rearranging.survey_at += BRISK_PERIOD * u32::try_from(sizes.len() / SLABS_PER_PERIOD).unwrap_or(u32::MAX);
        // A job that only allocates what it could have with standbys must get them back, however often it does that.
        let needs_waiver = is_waived && may_waive && (has_two_lenders || heap_bytes > repairable_bytes);
        if needs_waiver {
            self.shortfall.waive(&mut self.peers);
        }
        let layout = Layout::new(&survey.books, rule, |peer| reservation.is_barred(peer), &self.peers);
        if has_memory
            && (if is_waived { may_waive } else { is_repairable })
            && let Some(spots) = layout
                .stripe(&sizes, &mut reservation.placement, &mut self.rng)
                .or_else(|| layout.place(&sizes, &mut self.rng))
        {
            reservation.take(&spots, rule.lost(), &mut self.peers);
            reservation.most_heap_bytes = allowance.most_heap_bytes(is_waived);
            self.rearranging.effort = None;
            return true;
        }
        if is_waived && may_waive {
            self.shortfall.waive(&mut self.peers);
        }
        let has_failed = self.rearranging.failure.is_some_and(|(failed, at)| {
            let is_as_hard = heap_bytes >= failed.heap_bytes && request.slab_bytes >= failed.slab_bytes;
            (now < at + MEMORY || at >= reservation.began) && failed.rule == rule && is_as_hard
        });
        let may_move = could_fit && !has_failed;
        let is_last_chance = !is_waived && !may_move && (has_two_lenders || !reservation.is_spare);
        if is_last_chance && is_due && self.give_up_on(|lender, _| lender.lingers()) {
            self.rearranging.begin(now);
            return true;
        } else if is_last_chance && may_waive {
            self.shortfall.waive(&mut self.peers);
            self.slabs.iter_mut().flatten().for_each(|replicas| replicas.waive_standby(&mut self.peers));
            self.rearranging.effort = None;
            self.rearranging.begin(now);
            return true;
        }
        if reservation.is_spare {
            return false;
        }
        let is_cornered = !may_move || self.peers.is_cut_off();
        if is_waived && is_due && is_cornered && self.shortfall.applies(&self.peers) && self.set_recalled(true) {
            self.rearranging.begin(now);
            return true;
        }
        if !reservation.is_overdue(now) {
            if !may_begin_round || self.strive(Some(reservation.ticket), survey, rule, &sizes, may_move) {
                return true;
            } else if may_move {
                self.rearranging.failure = Some((request, now));
                return true;
            }
        }
        // A slab that another job is moving counts for half as much again, and one that it has only asked for may be given back.
        // So only books that stand still are believed.
        let has_changed =
            std::mem::replace(&mut self.rearranging.seen_heap_bytes, heap_bytes - bytes) != heap_bytes - bytes;
        let whole_bytes = self.shortfall.whole_bytes();
        let is_close =
            heap_bytes <= whole_bytes / 8 * 9 || (bytes <= whole_bytes && heap_bytes - bytes > self.granted_bytes);
        let is_unsure = has_changed && is_close && now < reservation.began + LONGEST_ROUND;
        self.rearranging.survey_at = now + SLOW_PERIOD;
        let may_wait = reservation.may_wait(&self.peers) && !self.lacks_only_a_host(reservation, survey);
        may_wait || (has_memory && (is_unsure || self.shortfall.is_provisional(&self.peers)))
    }

    fn make_room_for_slabs(&mut self, survey: &Survey) {
        let peers = &self.peers;
        let lacking = self.slabs.iter().flatten().filter(|slab| slab.needs_room_for_a_copy(peers));
        let least_bytes = lacking.map(|slab| slab.bytes).min();
        let (rule, could_fit) = match least_bytes {
            Some(bytes) => {
                let free_bytes: u64 = survey.usable(peers).map(|(_, books)| books.free_bytes).sum();
                (Rule::CopiesOnly(self.shortfall.lost(peers)), bytes <= free_bytes)
            }
            None if !self.slabs.iter().flatten().any(|slab| slab.needs_room(peers)) => {
                return self.make_room_to_part(survey);
            }
            None => (self.rule(), survey.might_fit(survey.heap_bytes(peers), peers)),
        };
        self.rearranging.effort.take_if(|effort| effort.parts_copies);
        let may_regain = could_fit && rule == Rule::Standbys && self.is_cluster_whole(survey);
        let regaining = self.rearranging.regaining.take().filter(|_| may_regain);
        let was_regaining = regaining.is_some();
        if regaining.is_some_and(|effort| self.go_on_regaining(effort, survey)) {
            return;
        }
        // Every other effort is for the room that there would be without the abandoned jobs.
        let looks_further = least_bytes.is_some() && self.rearranging.failures_for_slabs % 2 == 1;
        let further = self.prospect(0, survey).filter(|_| looks_further).map(|it| survey.with_prospect(it));
        let has_failed = was_regaining || !self.strive(None, further.as_ref().unwrap_or(survey), rule, &[], could_fit);
        if has_failed && may_regain && !was_regaining {
            self.rearranging.regaining = Some(Effort::new(None));
            self.ask_for_way(survey, &BTreeMap::new(), None);
        } else if has_failed && !(least_bytes.is_some() && self.forfeit_for_copies(survey)) {
            let this = &mut self.rearranging;
            this.rests_until = self.peers.now + Duration::from_secs(1 << this.failures_for_slabs.min(MAX_REST_LOG_S));
            (this.are_slabs_waiting, this.failures_for_slabs) = (false, this.failures_for_slabs + 1);
            self.give_up_on_draining_lenders(survey);
        }
    }

    /// Moves promises out of the way of copies that should go to another rack. It comes after all other needs, and gives up nothing.
    fn make_room_to_part(&mut self, survey: &Survey) {
        let now = self.peers.now;
        let unparted_slabs = self.unparted_slabs();
        // A lender may stay drained for days, and needs no room once it is empty.
        let are_drains_over =
            survey.books.iter().all(|(&peer, books)| self.peers[peer].takes_copies() || books.used_bytes == 0);
        let is_possible = self.rule() == Rule::Standbys && survey.unrepaired_bytes(&self.peers) == 0 && are_drains_over;
        if self.rearranging.review_parting(unparted_slabs, now) && is_possible {
            let effort = self.rearranging.effort.take().filter(|effort| effort.parts_copies);
            self.rearranging.effort = Some(effort.unwrap_or(Effort { parts_copies: true, ..Effort::new(None) }));
            if self.strive(None, survey, Rule::Standbys, &[], true) {
                return;
            }
            self.rearranging.failed_partings = (self.rearranging.failed_partings + 1).min(MAX_PARTING_REST_LOG_S);
            self.rearranging.parting_rests_until = now + Duration::from_secs(1 << self.rearranging.failed_partings);
        }
        self.rearranging.handle_review(false, now);
    }

    /// How many slabs lie within one rack.
    pub(super) fn unparted_slabs(&self) -> usize {
        self.slabs.iter().flatten().filter(|slab| slab.is_within_a_rack(&self.peers)).count()
    }

    /// Whether nothing awaits repair, and no lender drains.
    fn is_cluster_whole(&self, survey: &Survey) -> bool {
        survey.unrepaired_bytes(&self.peers) == 0 && survey.books.keys().all(|&peer| self.peers[peer].takes_copies())
    }

    /// False if the effort is over.
    fn go_on_regaining(&mut self, mut effort: Effort, survey: &Survey) -> bool {
        let kept_bytes: u64 = survey.books.values().flat_map(|books| &books.kept).map(|it| it.1).sum();
        effort.count_round((2 * survey.heap_bytes(&self.peers)).saturating_sub(kept_bytes));
        let goes_on = effort.fruitless_rounds < FRUITLESS_REGAINING_ROUNDS;
        if goes_on {
            self.rearranging.begin_round(self.peers.now);
            self.regain(survey, effort.fruitless_rounds);
            self.rearranging.regaining = Some(effort);
        }
        goes_on
    }

    pub(super) fn movable(&self) -> (Vec<Slab>, Vec<(u64, Spot)>) {
        self.slabs.iter().flatten().filter_map(|it| Some((Slab::of(it.id), (it.bytes, it.spot(&self.peers)?)))).unzip()
    }

    pub(super) fn take_steps(&mut self, handles: &[Slab], steps: &[(usize, Spot)], claim: Claim) {
        for &(index, goal) in steps {
            let slab = handles[index];
            self.slabs[slab.index()].as_mut().expect("it was just listed").move_to(goal, claim, &mut self.peers);
            self.unsettled.insert(slab);
            self.publish(slab);
        }
    }

    /// One that only shrinks is in no hurry, so it keeps what the cluster could not repair without it.
    fn give_up_on_draining_lenders(&mut self, survey: &Survey) {
        // The room for repair serves one loss at a time, and a real one comes first.
        if survey.unrepaired_bytes(&self.peers) > 0 {
            return;
        }
        let members = survey.books.keys().map(|&peer| &self.peers[peer].member);
        let sizes: Vec<_> = members.map(|member| (member.host.as_str(), member.capacity_bytes)).collect();
        let could_fit = survey.heap_bytes(&self.peers) <= most_heap_bytes(&sizes);
        let is_stuck = |&(_, lender): &(Peer, &Lender)| {
            lender.is_last_standby() && lender.has_copies() && lender.member.capacity_bytes == 0
        };
        let stuck = self.peers.iter().find(is_stuck).map(|(peer, _)| peer);
        // The room that was promised serves one of them at a time.
        if let Some(peer) = stuck
            && !self.peers.iter().any(|(_, lender)| lender.is_abandoned() && lender.has_copies())
        {
            self.peers[peer].is_given_up_again = true;
            self.rearranging.start_afresh();
            self.unsettle(|_| true);
        }
        self.give_up_on(|lender, has_shrunk| lender.member.draining && (could_fit || lender.lingers() || !has_shrunk));
    }

    /// False if that changes nothing.
    pub(super) fn set_recalled(&mut self, is_recalled: bool) -> bool {
        let has_changed = self.peers.set_recalled(is_recalled);
        if has_changed {
            self.rearranging.start_afresh();
            self.unsettle(|_| true);
        }
        has_changed
    }

    /// `is_meant` is also told whether the lender has shrunk. False if the job had given up on them all before.
    pub(super) fn give_up_on(&mut self, is_meant: impl Fn(&Lender, bool) -> bool) -> bool {
        let is_new = |&(peer, lender): &(Peer, &Lender)| {
            lender.is_up() && !lender.is_given_up && is_meant(lender, self.shortfall.has_shrunk(peer, &self.peers))
        };
        let lenders: Vec<Peer> = self.peers.iter().filter(is_new).map(|(peer, _)| peer).collect();
        lenders
            .iter()
            .for_each(|&peer| (self.peers[peer].is_given_up, self.peers[peer].is_given_up_again) = (true, false));
        if !lenders.is_empty() {
            self.rearranging.start_afresh();
            self.unsettle(|_| true);
        }
        !lenders.is_empty()
    }

    /// Begins the next round of an effort, in which copies move only if that `may_help`. False if the effort is over.
    pub(super) fn strive(
        &mut self,
        ticket: Option<u64>,
        survey: &Survey,
        rule: Rule,
        sizes: &[u64],
        may_help: bool,
    ) -> bool {
        let now = self.peers.now;
        self.rearranging.begin_round(now);
        if self.drop_extra_copies() {
            return true;
        }
        let effort = self.rearranging.effort.take().filter(|effort| effort.ticket == ticket);
        let mut effort = effort.unwrap_or(Effort::new(ticket));
        if !may_help {
            // A round may outlast the memory of its own appeal, and must not be followed by another.
            let is_news =
                !effort.has_asked_for_spares && self.rearranging.appealed_at.is_none_or(|at| now >= at + MEMORY);
            if is_news {
                self.appeal(|_| Help::DropSpares, survey);
            }
            // A reservation goes on to strive for the abandoned jobs' room, and those rounds must add up.
            self.rearranging.effort =
                (is_news || ticket.is_some()).then_some(Effort { has_asked_for_spares: is_news, ..effort });
            return is_news;
        }
        if effort.fruitless_rounds >= FRUITLESS_ROUNDS {
            return false;
        }
        let manner = if effort.parts_copies {
            Layout::parting_copies
        } else if effort.fruitless_rounds >= FRUITLESS_ROUNDS / 2 {
            Layout::out_of_a_dead_end
        } else {
            identity
        };
        let Round { trouble_bytes, overflow_bytes, wanted_bytes, .. } = self.take_round(survey, rule, sizes, manner);
        if overflow_bytes > 0 {
            let uses_draining_lenders = self.peers.iter().any(|(_, lender)| lender.is_last_standby());
            self.appeal(|peer| Help::Rearrange { uses_draining_lenders, bytes: wanted_bytes[&peer] }, survey);
        }
        effort.count_round(trouble_bytes);
        self.rearranging.all_rounds.count_round(trouble_bytes);
        self.rearranging.effort = Some(effort);
        true
    }

    pub(super) fn appeal(&mut self, help: impl Fn(Peer) -> Help, survey: &Survey) {
        self.rearranging.appealed_at = Some(self.peers.now);
        self.rearranging.has_asked_for_steps = survey.books.keys().any(|&peer| help(peer) != Help::DropSpares);
        survey.books.keys().for_each(|&peer| self.peers.send(peer, Command::Appeal(help(peer))));
    }

    fn take_round(&mut self, survey: &Survey, rule: Rule, sizes: &[u64], manner: fn(Layout) -> Layout) -> Round {
        self.rearranging.planned_at = Some(self.peers.now);
        let (handles, slabs) = self.movable();
        let lay_out = |books| Layout::new(books, rule, |_| false, &self.peers);
        let layout = manner(lay_out(&survey.books)).with_prospect(survey.prospect.as_ref().map(lay_out));
        let others_bytes = |peer: Peer| match self.peers[peer].room.appeal {
            Some(Help::Rearrange { bytes, .. }) => bytes,
            Some(Help::DropSpares | Help::MakeWay { .. }) | None => 0,
        };
        let round = layout.round(&slabs, sizes, others_bytes, &mut self.rng);
        let claim = match rule {
            Rule::CopiesOnly(Some(lost)) => Claim::Shortfall(self.peers[lost].member.id),
            Rule::CopiesOnly(None) | Rule::Standbys => Claim::Unpromised,
        };
        self.take_steps(&handles, &round.steps, claim);
        round
    }

    /// Copies that are only for speed make way. False if there are none.
    fn drop_extra_copies(&mut self) -> bool {
        let mut has_extras = false;
        for replicas in self.slabs.iter_mut().flatten().filter(|replicas| replicas.wanted > 2) {
            replicas.cool(&self.peers);
            has_extras = true;
            self.heat.forget(replicas.id);
            self.unsettled.insert(Slab::of(replicas.id));
        }
        has_extras
    }
}
