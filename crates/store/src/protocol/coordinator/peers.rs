//! The job's sessions with the lenders, and its opinion of each.
//!
//! Only this module suspects a lender, and only when it has asked and had no answer in time, or failed twice to get
//! through, or when the lender takes no data. The time allowed follows the slowest answers that any lender has lately given. A suspect is asked again and
//! again, and is trusted as soon as it answers: a lender is *gone* only when that has been proved to the job.
//!
//! TCP repeats a lost packet after 200 ms, and again after 600, which is longer than the least patience. So while an answer is late the
//! job *knocks*: it opens a fresh connection, on which the lender speaks first. A paused lender does not, and is noticed as soon as ever.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use farside_wire::control::{Answer, Books, Command, Outcome, Padding, Room, SESSIONS_PER_GENERATION};
use farside_wire::{Epoch, LenderId, Member, SlabId, are_two_hosts, partners, unify_hosts};

use super::detours::Detours;
use super::load::Load;
use super::standstill::Standstill;
use crate::protocol::config::{Config, HEARTBEAT_PERIOD, LEAST_PATIENCE, QUICK_HEARTBEAT_PERIOD};
use crate::protocol::view::{Contact, Copies, Peer, Slab, View};

const MAX_PATIENCE: Duration = Duration::from_secs(10);
/// Patience is this many times the slowest recent answer.
const PATIENCE_FACTOR: u32 = 4;
/// A suspect gets up to this many times the patience, so that a network far slower than was thought can be learnt.
const MAX_SUSPECT_FACTOR: u32 = 8;
/// A lender whose answer is late is knocked at so many times in one patience. A knock's packets may be lost too.
const KNOCKS_PER_PATIENCE: u32 = 4;
/// The session with a lender that answers knocks may be silent for this many times as long: for TCP's third repeat, after 1.4 s.
const LIVING_FACTOR: u32 = 4;
/// A heartbeat goes to about this many [bystanders](Lender::is_bystander) at most, in turns. Or a cluster's upkeep would be its jobs
/// times its lenders.
const BYSTANDERS_PER_BEAT: usize = 128;
/// No lender is believed if it says that a request takes longer.
const MAX_SLOWEST_REQUEST: Duration = Duration::from_secs(3600);

/// What the coordinator wants done with its connections.
#[derive(Debug)]
pub(crate) enum Action {
    /// Open a session. Commands for the peer wait until its handshake is done.
    Connect(Peer, Contact, u64),
    Send(Peer, Command),
    /// Open a further connection, and report if the lender says anything on it. That proves nothing, and only prolongs a wait.
    Knock(Peer, Contact),
    /// Close the session, and report nothing more of it.
    Disconnect(Peer),
}

/// How a session ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Loss {
    /// It broke, or could not be opened.
    Broken,
    /// Nothing listens at the address.
    Refused,
    /// No answer came in time.
    Silent,
    /// Another lender has answered at its address. It may have been restarted, or the network may lead astray for a while.
    Displaced(LenderId),
    /// The lender has proved that it has none of the job's slabs.
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Health {
    Up,
    Suspect,
    Gone,
}

#[derive(Debug)]
pub(super) struct Lender {
    /// As it is listed, unless it says that it is shrinking. The list may be late, or the directory away.
    pub member: Member,
    listed_capacity_bytes: u64,
    is_listed_as_draining: bool,
    pub is_listed: bool,
    /// It was never listed, and has only answered at another's address. That way to it may not last, so it is given no copy.
    pub is_stranger: bool,
    /// Among those that are listed.
    pub partners: BTreeSet<Peer>,
    /// It is draining, and the others were found to lack room for all that the job needs. So the job's promises there do not hold it up.
    pub is_given_up: bool,
    /// It was given up once more: even with it standing by, its copies have no room elsewhere.
    pub is_given_up_again: bool,
    /// Whether it has been told so in this session.
    was_let_go: bool,
    /// Likewise, of the [releases](super::releases) so far.
    pub knows_releases: bool,
    /// The latest [`Command::Shares`]. `None` if that may have been lost.
    pub told_shares: Option<Vec<(LenderId, u64)>>,
    /// How much of all jobs' data it shares with each other lender, as of its latest books.
    shared: BTreeMap<LenderId, u64>,
    surveyed_at: Option<Duration>,
    /// For each [`Command::Survey`] that it has yet to answer, whether only that is wanted of it.
    surveys: VecDeque<bool>,
    /// It is listed as draining, but takes copies for want of a lost lender. See [`super::shortfall`].
    is_recalled: bool,
    /// When it last took copies, or had fewer than before.
    pub emptied_at: Duration,
    health: Health,
    /// As it last said, less what it has been asked for since.
    pub room: Room,
    /// As it last said.
    pub account: Option<u64>,
    pub served_bytes: Option<u64>,
    pub slowest_request: Duration,
    shed_connections: Option<u64>,
    /// When that last grew, if that was lately.
    shed_at: Option<Duration>,
    /// The pulls that it is the source of, and the target of.
    pub pulls_out: usize,
    pub pulls_in: usize,
    /// It is no target for pulls until then.
    pub shunned_until: Duration,
    /// It is asked for no promise until then. See [`super::regaining`].
    pub vacated_until: Duration,
    /// The job's copies on it, those being made included.
    copies: usize,
    /// For each other lender, the room that the job has asked this one to keep against its loss.
    pub promised: BTreeMap<Peer, u64>,
    /// Commands to drop a copy or a promise that it has not confirmed, oldest first.
    frees: VecDeque<Command>,
    pub has_session: bool,
    /// It has lost a session, and has not been asked since whether its copies still have all their writes.
    pub is_unverified: bool,
    /// Data has stalled on the way to it or from it, and it has not answered a [`Command::Probe`] since.
    owes_probe: bool,
    /// A [`Command::CatchUp`] is unanswered.
    is_catching_up: bool,
    /// Writes may be relayed from it and to it.
    pub relays: bool,
    /// In how many more recent periods than not it has lagged, and whether that keeps it out of relays, or has made it slow. See [`super::pace`].
    pub lags: u32,
    pub is_doubted: bool,
    pub is_slow: bool,
    /// What it was last told by [`Command::FindSlow`].
    pub was_found_slow: bool,
    pub load: Load,
    /// Sessions lost since its last answer.
    strikes: u32,
    was_refused: bool,
    /// When it was last taken to be up.
    pub suspected_at: Duration,
    /// When the job first heard of it.
    pub known_since: Duration,
    /// When it first said that it has been told to stop, if its `room` says so.
    pub stopping_since: Duration,
    /// Answers that are due at once, which a pull's is not. For each, the latest liveness probe before its command was sent.
    awaited: VecDeque<u64>,
    /// The latest liveness probe since which it was asked something, and has answered.
    answered_liveness_probe: u64,
    /// When it last answered.
    pub answered_at: Duration,
    /// When it last answered, or began to be awaited.
    quiet_since: Duration,
    knocked_at: Duration,
    /// When it last answered a knock.
    alive_at: Duration,
    retry_at: Duration,
}

impl Lender {
    fn new(member: Member, is_listed: bool, now: Duration) -> Self {
        Self {
            room: Room { bytes: member.capacity_bytes, free_bytes: member.capacity_bytes, ..Room::default() },
            listed_capacity_bytes: member.capacity_bytes,
            is_listed_as_draining: member.draining,
            member,
            is_listed,
            is_stranger: !is_listed,
            partners: BTreeSet::new(),
            is_given_up: false,
            is_given_up_again: false,
            is_recalled: false,
            was_let_go: false,
            knows_releases: false,
            told_shares: Some(Vec::new()),
            shared: BTreeMap::new(),
            surveyed_at: None,
            surveys: VecDeque::new(),
            emptied_at: now,
            health: Health::Up,
            account: None,
            served_bytes: None,
            slowest_request: Duration::ZERO,
            shed_connections: None,
            shed_at: None,
            pulls_out: 0,
            pulls_in: 0,
            shunned_until: Duration::ZERO,
            vacated_until: Duration::ZERO,
            copies: 0,
            promised: BTreeMap::new(),
            frees: VecDeque::new(),
            has_session: false,
            is_unverified: false,
            owes_probe: false,
            is_catching_up: false,
            relays: true,
            lags: 0,
            is_doubted: false,
            is_slow: false,
            was_found_slow: false,
            load: Load::default(),
            strikes: 0,
            was_refused: false,
            suspected_at: Duration::ZERO,
            known_since: now,
            stopping_since: now,
            awaited: VecDeque::new(),
            answered_liveness_probe: 0,
            answered_at: Duration::ZERO,
            quiet_since: Duration::ZERO,
            knocked_at: Duration::ZERO,
            alive_at: Duration::ZERO,
            retry_at: Duration::ZERO,
        }
    }

    pub fn is_up(&self) -> bool {
        self.health == Health::Up
    }

    pub fn takes_copies(&self) -> bool {
        self.is_up() && !self.member.draining
    }

    /// Whether it is draining, but keeps its memory for as long as it runs. It is not lost yet.
    pub fn lingers(&self) -> bool {
        self.is_up()
            && self.member.draining
            && self.room.shrinks_to_bytes.is_none()
            && !(self.is_given_up && self.is_given_up_again)
    }

    /// Whether it answers, and means to give back everything. Mostly it has been told to stop, and another will take its place.
    pub fn is_stopping(&self) -> bool {
        self.is_up() && self.member.draining && self.member.capacity_bytes == 0
    }

    /// Whether it takes copies, or would if it had room: it is draining only until it fits a smaller capacity.
    pub fn is_in_service(&self) -> bool {
        let stays = self.member.capacity_bytes > 0 && self.room.shrinks_to_bytes.is_some_and(|bytes| bytes > 0);
        self.takes_copies() || (self.is_up() && stays)
    }

    /// Whether it is draining only until it fits a smaller capacity, and the job still counts on its promises.
    pub fn shrinks(&self) -> bool {
        self.is_up() && !self.is_given_up && self.room.shrinks_to_bytes.is_some_and(|bytes| bytes > 0)
    }

    /// Whether it stands by for the slabs that nobody else has room for, until it stops.
    pub fn is_last_standby(&self) -> bool {
        self.is_given_up && self.lingers()
    }

    pub fn takes_promises(&self) -> bool {
        self.takes_copies() || self.is_last_standby()
    }

    /// Whether it is left as if it had crashed.
    pub fn is_abandoned(&self) -> bool {
        self.is_given_up && !self.lingers()
    }

    /// Whether it might take copies if only it could be reached.
    pub fn may_return(&self) -> bool {
        self.health == Health::Suspect && !self.member.draining && (self.is_listed || self.copies > 0)
    }

    /// Whether it neither answers nor seems dead. It may have lost its lease for the same reason.
    pub fn is_silent(&self) -> bool {
        self.health == Health::Suspect && !self.member.draining && !self.seems_dead()
    }

    /// Whether it has yet to answer [`Peers::ask_for_shares`].
    pub fn owes_shares(&self) -> bool {
        self.surveys.contains(&true)
    }

    /// Takes in its books. True if they were asked for only by [`Peers::ask_for_shares`].
    pub fn handle_books(&mut self, books: &Books) -> bool {
        self.surveyed_at = Some(self.answered_at);
        self.shared.clone_from(&books.shared);
        self.surveys.pop_front() == Some(true)
    }

    pub fn has_copies(&self) -> bool {
        self.copies > 0
    }

    /// Whether nothing of the job's depends on it, so that its answers only hint at its room.
    fn is_bystander(&self) -> bool {
        self.takes_copies() && !self.has_copies() && self.promised.values().all(|&bytes| bytes == 0)
    }

    /// A firewall or a wrong route can feign this, so it only shortens waits.
    pub fn seems_dead(&self) -> bool {
        self.was_refused
    }

    /// The part of its memory that is free for new slabs, out of 2^16.
    pub fn emptiness(&self) -> u64 {
        (self.room.bytes << 16) / self.member.capacity_bytes.max(1)
    }

    /// True if it has begun or ceased to drain.
    fn update_member(&mut self) -> bool {
        self.is_recalled &= self.is_listed_as_draining && self.listed_capacity_bytes > 0;
        let is_draining = (self.is_listed_as_draining && !self.is_recalled) || self.room.shrinks_to_bytes.is_some();
        self.member.capacity_bytes = self.listed_capacity_bytes.min(self.room.shrinks_to_bytes.unwrap_or(u64::MAX));
        self.is_given_up &= is_draining;
        std::mem::replace(&mut self.member.draining, is_draining) != is_draining
    }

    /// Since when it has shown no sign of life, on its session or off it.
    fn unheard_since(&self) -> Duration {
        self.quiet_since.max(self.alive_at)
    }

    fn contact(&self) -> Contact {
        Contact {
            id: self.member.id,
            address: self.member.address,
            is_up: self.is_up(),
            is_copying: self.pulls_in + self.pulls_out > 0 || self.is_slow,
            relays: self.relays && !self.is_doubted && !self.is_slow,
            sheds: self.shed_at.is_some(),
            slowest_request: self.slowest_request,
        }
    }
}

pub(super) struct Peers {
    view: Arc<View>,
    lenders: Vec<Lender>,
    actions: VecDeque<Action>,
    session: u64,
    ticket: u64,
    /// That of the latest slab.
    pub serial: u64,
    liveness_probe: u64,
    /// The liveness probe that began with the job's goodbye.
    goodbye: Option<u64>,
    pub slowest_answer: Duration,
    least_patience: Duration,
    pub patience: Duration,
    /// See [`Config::failing_after`].
    pub failing_after: Duration,
    /// See [`Config::awaits_second_host`].
    pub awaits_second_host: bool,
    pub standstill: Standstill,
    /// Until then, copies are known to be moving to make room. A repair that lacks room is not waiting in vain.
    pub room_is_coming_until: Duration,
    /// No lender is asked to stand by for now. See [`super::shortfall`].
    pub are_standbys_waived: bool,
    has_holds: bool,
    pub detours: Detours,
    pub now: Duration,
    beat_at: Duration,
    beats: usize,
}

impl std::ops::Index<Peer> for Peers {
    type Output = Lender;

    fn index(&self, peer: Peer) -> &Lender {
        &self.lenders[peer.index()]
    }
}

impl std::ops::IndexMut<Peer> for Peers {
    fn index_mut(&mut self, peer: Peer) -> &mut Lender {
        &mut self.lenders[peer.index()]
    }
}

impl Peers {
    pub fn new(view: Arc<View>, config: &Config) -> Self {
        let (least_patience, failing_after) = (config.least_patience, config.failing_after());
        view.change(|tables| tables.patience = least_patience);
        let (lenders, actions, ticket, slowest_answer, now, beat_at) = Default::default();
        Self {
            view,
            lenders,
            actions,
            session: u64::from(config.generation) * SESSIONS_PER_GENERATION,
            ticket,
            serial: 0,
            liveness_probe: 0,
            goodbye: None,
            slowest_answer,
            least_patience,
            failing_after,
            patience: least_patience,
            awaits_second_host: config.awaits_second_host,
            standstill: Standstill::default(),
            room_is_coming_until: Duration::ZERO,
            are_standbys_waived: false,
            has_holds: config.reserved_bytes > 0,
            detours: Detours::default(),
            now,
            beat_at,
            beats: 0,
        }
    }

    /// Whether too few hosts take copies for any new slab.
    pub fn is_cut_off(&self) -> bool {
        !are_two_hosts(self.hosts(Lender::takes_copies))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Peer, &Lender)> + Clone {
        (0..).map(Peer).zip(&self.lenders)
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// All jobs' heaps, as the lenders last said. It errs on the high side while a lender is away, whose copies are made again.
    pub fn heap_bytes(&self) -> u64 {
        let present =
            self.lenders.iter().filter(|lender| lender.is_up() || (lender.may_return() && lender.has_copies()));
        present.map(|lender| lender.room.used_bytes).sum::<u64>() / 2
    }

    /// Has the lenders that linger take copies, unless they are stopping; or has them drain again. False if that changes nothing.
    pub fn set_recalled(&mut self, is_recalled: bool) -> bool {
        let mut has_changed = false;
        for lender in self.lenders.iter_mut().filter(|it| if is_recalled { it.lingers() } else { it.is_recalled }) {
            lender.is_recalled = is_recalled;
            has_changed |= lender.update_member();
        }
        has_changed
    }

    /// Whether a lender may run out of time, or be due a pull's heartbeat, so soon.
    pub fn has_timer_within(&self, time: Duration) -> bool {
        let is_due = |it: &Lender| !it.awaited.is_empty() && self.now + time >= it.unheard_since() + self.patience;
        self.lenders.iter().any(|lender| (is_due(lender) && lender.is_up()) || lender.pulls_in > 0)
    }

    /// When the last heartbeat was sent.
    pub fn last_beat(&self) -> Duration {
        self.beat_at.saturating_sub(HEARTBEAT_PERIOD)
    }

    /// Whether a lender has yet to say what it holds for the job. It soon will, or be a suspect.
    pub fn awaits_holds(&self) -> bool {
        self.has_holds && self.lenders.iter().any(|lender| lender.takes_copies() && lender.served_bytes.is_none())
    }

    /// The host of each lender that counts.
    pub fn hosts(&self, counts: impl Fn(&Lender) -> bool) -> impl Iterator<Item = &str> {
        self.lenders.iter().filter(move |lender| counts(lender)).map(|lender| lender.member.host.as_str())
    }

    pub fn host(&self, peer: Peer) -> &str {
        &self[peer].member.host
    }

    pub fn share_a_host(&self, one: Peer, other: Peer) -> bool {
        self.host(one) == self.host(other)
    }

    pub fn rack(&self, peer: Peer) -> &str {
        self[peer].member.rack()
    }

    /// That is always so of lenders that share a host.
    pub fn share_a_rack(&self, one: Peer, other: Peer) -> bool {
        self.rack(one) == self.rack(other)
    }

    /// The rack of each lender that counts.
    pub fn racks(&self, counts: impl Fn(&Lender) -> bool) -> impl Iterator<Item = &str> {
        self.lenders.iter().filter(move |lender| counts(lender)).map(|lender| lender.member.rack())
    }

    /// The first of these copies on each host. Those fail together, so they count as one.
    pub fn one_per_host(&self, copies: impl IntoIterator<Item = Peer>) -> Copies {
        let mut firsts = Copies::new();
        for copy in copies {
            if !firsts.iter().any(|&first| self.share_a_host(first, copy)) {
                firsts.push(copy);
            }
        }
        firsts
    }

    pub fn set_members(&mut self, members: Vec<Member>) {
        let were_listed: Vec<bool> = self.lenders.iter_mut().map(|l| std::mem::take(&mut l.is_listed)).collect();
        if members.iter().any(|member| self.lenders.iter().all(|lender| lender.member.id != member.id)) {
            // The newcomer may have the room.
            self.lenders.iter_mut().for_each(|lender| lender.is_given_up = false);
        }
        for member in members {
            match self.lenders.iter_mut().find(|lender| lender.member.id == member.id) {
                Some(lender) => {
                    (lender.listed_capacity_bytes, lender.is_listed_as_draining) =
                        (member.capacity_bytes, member.draining);
                    (lender.member, lender.is_listed, lender.is_stranger) = (member, true, false);
                    lender.update_member();
                }
                None => self.lenders.push(Lender::new(member, true, self.now)),
            }
        }
        self.unify_hosts();
        self.find_partners();
        self.publish();
        for peer in (0..).map(Peer).take(self.lenders.len()) {
            // The job keeps a session with every lender: only one that has answered is the job's to lose, and one that holds
            // a reservation must see that the job lives.
            if !self[peer].has_session || (were_listed.get(peer.index()) == Some(&true) && !self[peer].is_listed) {
                self.probe(peer);
            }
        }
    }

    fn unify_hosts(&mut self) {
        unify_hosts(self.lenders.iter_mut().map(|lender| &mut lender.member));
    }

    fn find_partners(&mut self) {
        let listed = self.iter().filter(|(_, lender)| lender.is_listed);
        let (listed, members): (Vec<Peer>, Vec<&Member>) = listed.map(|(peer, lender)| (peer, &lender.member)).unzip();
        let pairs = partners(&members);
        self.lenders.iter_mut().for_each(|lender| lender.partners.clear());
        for [one, other] in pairs.into_iter().map(|pair| pair.map(|place| listed[place])) {
            self[one].partners.insert(other);
            self[other].partners.insert(one);
        }
    }

    /// Finds a lender that the job has had. If it is unknown, it has left, and is not called unless it is listed again.
    pub fn remember(&mut self, member: Member) -> Peer {
        if let Some((peer, _)) = self.iter().find(|(_, lender)| lender.member.id == member.id) {
            return peer;
        }
        self.lenders.push(Lender {
            health: Health::Suspect,
            strikes: 1,
            ..Lender::new(member.clone(), false, self.now)
        });
        self.unify_hosts();
        self.publish();
        self.remember(member)
    }

    /// Calls a lender that is not listed, unless it is in a session or gone.
    pub fn introduce(&mut self, member: Member) {
        let id = member.id;
        if self.lenders.iter().all(|lender| lender.member.id != id) {
            self.lenders.push(Lender::new(member, false, self.now));
            self.unify_hosts();
            self.publish();
        }
        let is_due = |it: &Lender| it.member.id == id && !it.is_listed && !it.has_session && it.health != Health::Gone;
        let due = self.iter().find(|(_, lender)| is_due(lender)).map(|(peer, _)| peer);
        due.into_iter().for_each(|peer| self.send(peer, Command::Ping));
    }

    /// Goes on after the news up to this serial number. `None` if there was no more.
    pub fn catch_up(&mut self, peer: Peer, noted: Option<u64>) {
        self[peer].is_catching_up = noted.is_some();
        noted.into_iter().for_each(|noted| self.send(peer, Command::CatchUp(noted)));
    }

    /// Sends a command to a lender that is up.
    pub fn send(&mut self, peer: Peer, command: Command) {
        if !self[peer].has_session {
            self.connect(peer);
        }
        let (now, liveness_probe) = (self.now, self.liveness_probe);
        let lender = &mut self[peer];
        if !matches!(command, Command::Pull(_)) {
            if lender.awaited.is_empty() {
                lender.quiet_since = now;
            }
            lender.awaited.push_back(liveness_probe);
        }
        if command == Command::Survey {
            lender.surveys.push_back(false);
        }
        self.actions.push_back(Action::Send(peer, command));
    }

    /// Asks a lender how much it shares with each other, if it is up.
    pub fn ask_for_shares(&mut self, peer: Peer) {
        if self[peer].is_up() {
            self.send(peer, Command::Survey);
            *self[peer].surveys.back_mut().expect("it has just been sent") = true;
        }
    }

    /// How much of all jobs' data two lenders share, as the one that has said so last knew.
    pub fn shared_bytes(&self, [one, other]: [Peer; 2]) -> u64 {
        let (teller, other) =
            if self[one].surveyed_at >= self[other].surveyed_at { (one, other) } else { (other, one) };
        self[teller].shared.get(&self[other].member.id).copied().unwrap_or(0)
    }

    /// Makes sure that an answer is being waited for.
    pub fn probe(&mut self, peer: Peer) {
        if self[peer].is_up() && self[peer].awaited.is_empty() {
            self.send(peer, Command::Ping);
        }
    }

    /// Has the lender show that large packets still pass. If they do not, it is silent, and stays a suspect until they do.
    pub fn demand_probe(&mut self, peer: Peer) {
        if !std::mem::replace(&mut self[peer].owes_probe, true) {
            self.send(peer, Command::Probe(Padding));
        }
    }

    pub fn set_relays(&mut self, pair: [Peer; 2], relays: bool) {
        pair.into_iter().for_each(|peer| self[peer].relays = relays);
        self.publish();
    }

    /// Only answers to commands that are sent from now on count for the liveness probe with this number.
    pub fn next_liveness_probe(&mut self) -> u64 {
        self.liveness_probe += 1;
        self.liveness_probe
    }

    /// Whether each lender that holds copies, and is taken to be up, has answered. It asks those that were not asked yet.
    pub fn have_holders_answered(&mut self, liveness_probe: u64) -> bool {
        self.have_answered(liveness_probe, Lender::has_copies)
    }

    /// The same of any chosen lenders. One that has news has not answered until that has been heard.
    pub fn have_answered(&mut self, liveness_probe: u64, is_chosen: impl Fn(&Lender) -> bool) -> bool {
        let is_missing = |it: &Lender| it.is_up() && is_chosen(it) && it.answered_liveness_probe < liveness_probe;
        let missing: Vec<Peer> = self.iter().filter(|(_, lender)| is_missing(lender)).map(|(peer, _)| peer).collect();
        for &peer in &missing {
            if self[peer].awaited.back().is_none_or(|&asked_after| asked_after < liveness_probe) {
                self.send(peer, Command::Ping);
            }
        }
        missing.is_empty()
    }

    /// Tells the lenders that it has sessions with.
    pub fn say_goodbye(&mut self) {
        self.goodbye = Some(self.next_liveness_probe());
        for peer in (0..).map(Peer).take(self.lenders.len()) {
            if self[peer].has_session {
                self.send(peer, Command::Goodbye);
            }
        }
    }

    /// The listed lenders, and those of an old or partial list that the job has never heard of. `None` if there are no such.
    pub fn listed_with_newcomers(&self, gossip: &[Member]) -> Option<Vec<Member>> {
        let is_known = |new: &Member| {
            self.lenders.iter().any(|it| it.member.id == new.id || (it.member.address == new.address && it.is_up()))
        };
        let new = Vec::from_iter(gossip.iter().filter(|it| !is_known(it)));
        let listed = self.lenders.iter().filter(|it| it.is_listed).map(|it| &it.member);
        let old = listed.filter(|old| new.iter().all(|new| new.address != old.address));
        (!new.is_empty()).then(|| old.chain(new.iter().copied()).cloned().collect())
    }

    /// `None` before the goodbye, and then whether all that are up have heard it.
    pub fn is_goodbye_heard(&self) -> Option<bool> {
        let is_awaited = |lender: &Lender, goodbye| lender.is_up() && lender.awaited.contains(&goodbye);
        self.goodbye.map(|goodbye| !self.lenders.iter().any(|lender| is_awaited(lender, goodbye)))
    }

    /// Counts a copy that the lender is about to be asked for. Each is ended by [`Self::free`] or [`Self::forget`].
    pub fn charge(&mut self, peer: Peer, bytes: u64) {
        let lender = &mut self[peer];
        lender.copies += 1;
        lender.room.bytes = lender.room.bytes.saturating_sub(bytes);
        lender.room.free_bytes = lender.room.free_bytes.saturating_sub(bytes);
        lender.room.held_bytes = lender.room.held_bytes.map(|held_bytes| held_bytes.saturating_sub(bytes));
    }

    /// Ends a copy that the lender has said it does not have.
    pub fn forget(&mut self, peer: Peer) {
        self[peer].copies -= 1;
    }

    /// Has the lender drop its copy. See [`Command::Free`] for the `floor`.
    pub fn free(&mut self, peer: Peer, slab: SlabId, floor: Option<Epoch>) {
        self.forget(peer);
        self.send_surely(peer, Command::Free { slab, floor });
    }

    /// Sends a command that gives memory back: now, or first thing in a later session.
    pub fn send_surely(&mut self, peer: Peer, command: Command) {
        if self[peer].has_session {
            self.send(peer, command.clone());
        }
        if self[peer].health != Health::Gone {
            self[peer].frees.push_back(command);
        }
    }

    /// An id for this handle that no lender knows.
    pub fn new_id(&mut self, slab: Slab) -> SlabId {
        self.serial += 1;
        slab.id(self.serial)
    }

    /// A number by which the answer to one command is told from those to earlier ones like it.
    pub fn next_ticket(&mut self) -> u64 {
        self.ticket += 1;
        self.ticket
    }

    pub fn handle_handshake(&mut self, peer: Peer) {
        self[peer].quiet_since = self.now;
    }

    pub fn handle_knock_answered(&mut self, peer: Peer) {
        self[peer].alive_at = self.now;
    }

    /// True if the lender was a suspect until now, or has begun or ceased to drain.
    pub fn handle_answer(&mut self, peer: Peer, answer: &Answer) -> bool {
        let lender = &mut self.lenders[peer.index()];
        if !answer.outcome.may_come_late() {
            // The news may be that a copy has gone.
            let liveness_probe = lender.awaited.pop_front().filter(|_| !answer.room.has_news);
            lender.answered_liveness_probe = liveness_probe.unwrap_or(lender.answered_liveness_probe);
            // An answer that only knocks have saved tells of its own connection, and must not make the job slower to notice a pause.
            let taken = self.now - lender.quiet_since;
            if taken < self.patience || lender.alive_at <= lender.quiet_since {
                self.slowest_answer = self.slowest_answer.max(taken);
            }
        }
        lender.frees.pop_front_if(|oldest| match answer.outcome {
            Outcome::Freed(slab) => matches!(*oldest, Command::Free { slab: freed, .. } if freed == slab),
            Outcome::StoodDown(slab, against) => *oldest == Command::StandDown { slab, against },
            _ => false,
        });
        lender.owes_probe &= !matches!(answer.outcome, Outcome::Probed(_));
        if lender.owes_probe && lender.awaited.is_empty() {
            // Only now, or the frees at the start of a session would be lost in one packet with it.
            self.send(peer, Command::Probe(Padding));
        }
        if answer.room.has_news && !self[peer].is_catching_up {
            self.catch_up(peer, Some(0));
        }
        let lender = &mut self.lenders[peer.index()];
        if lender.owes_probe && !lender.is_up() {
            return false;
        }
        lender.is_given_up &= answer.room.shrinks_to_bytes.is_some() == lender.room.shrinks_to_bytes.is_some();
        if !(lender.member.draining || lender.is_recalled) || answer.room.used_bytes < lender.room.used_bytes {
            lender.emptied_at = self.now;
        }
        if answer.room.is_stopping && !lender.room.is_stopping {
            lender.stopping_since = self.now;
        }
        (lender.room, lender.quiet_since, lender.strikes, lender.was_refused) = (answer.room, self.now, 0, false);
        (lender.served_bytes, lender.answered_at) = (Some(answer.served_bytes), self.now);
        lender.load.handle_count(
            answer.served_bytes.saturating_add(answer.written_bytes),
            self.now,
            HEARTBEAT_PERIOD / 2,
        );
        let was_suspect = std::mem::replace(&mut lender.health, Health::Up) == Health::Suspect;
        if !lender.is_listed && !lender.is_stranger {
            lender.is_listed_as_draining = answer.room.is_draining;
        }
        let has_changed = lender.update_member();
        lender.shed_at.take_if(|at| self.now >= *at + 2 * HEARTBEAT_PERIOD);
        if lender.shed_connections.replace(answer.shed_connections).is_some_and(|old| old < answer.shed_connections) {
            lender.shed_at = Some(self.now);
        }
        let slowest_request = round_up(answer.slowest_request);
        if std::mem::replace(&mut lender.slowest_request, slowest_request) != slowest_request || was_suspect {
            self.publish();
        }
        was_suspect || has_changed
    }

    /// Ends the session. No command that is unanswered now will be answered.
    pub fn handle_loss(&mut self, peer: Peer, loss: Loss) {
        let lender = &mut self.lenders[peer.index()];
        let was_up = lender.is_up();
        // If only the session is at fault, a new one is tried first. But knocks are small, and say nothing of large packets.
        let is_alive = lender.alive_at > lender.quiet_since && self.now < lender.alive_at + self.patience;
        let loss = if loss == Loss::Silent && is_alive && !lender.owes_probe { Loss::Broken } else { loss };
        let is_displaced = matches!(loss, Loss::Displaced(_));
        self.actions.extend(lender.has_session.then_some(Action::Disconnect(peer)));
        (lender.has_session, lender.was_refused) = (false, loss == Loss::Refused || is_displaced);
        (lender.was_let_go, lender.knows_releases, lender.told_shares, lender.is_catching_up) = Default::default();
        lender.was_found_slow = false;
        lender.awaited.clear();
        lender.surveys.clear();
        lender.is_unverified = true;
        lender.strikes = lender.strikes.saturating_add(1);
        if loss == Loss::Gone || (is_displaced && !lender.is_listed && lender.copies == 0) {
            lender.health = Health::Gone;
            lender.frees.clear();
        } else if loss != Loss::Broken || lender.strikes > 1 {
            lender.health = Health::Suspect;
        }
        let pause = if lender.copies > 0 { QUICK_HEARTBEAT_PERIOD } else { HEARTBEAT_PERIOD };
        lender.retry_at = self.now + if was_up { Duration::ZERO } else { pause };
        if was_up != lender.is_up() {
            lender.suspected_at = self.now;
            // Its repair comes before any drain.
            self.lenders.iter_mut().for_each(|other| other.is_given_up = false);
            self.publish();
        }
    }

    /// Leaves a suspect unasked for a while, since its answer would prove nothing.
    pub fn ignore(&mut self, peer: Peer, time: Duration) {
        self[peer].retry_at = self.now.saturating_add(time);
    }

    /// Sends heartbeats and opens sessions that are due, and returns the lenders that have run out of time.
    pub fn watch(&mut self) -> Vec<Peer> {
        let now = self.now;
        let beat = (now >= self.beat_at).then(|| self.begin_beat());
        let patience = (self.slowest_answer * PATIENCE_FACTOR).min(MAX_PATIENCE).max(self.least_patience);
        if std::mem::replace(&mut self.patience, patience) != patience {
            self.view.change(|tables| tables.patience = patience);
        }

        let mut silent = Vec::new();
        for peer in (0..).map(Peer).take(self.lenders.len()) {
            let lender = &mut self[peer];
            if lender.has_session && lender.was_let_go != lender.is_given_up {
                lender.was_let_go = lender.is_given_up;
                self.send(peer, Command::LetGo(self[peer].is_given_up));
            }
            let lender = &self[peer];
            let quiet = now - lender.quiet_since;
            // Frees wait until it is listed again. Calling all that have ever left would use up the sockets.
            let is_wanted = lender.is_listed || lender.copies > 0;
            if !lender.awaited.is_empty() {
                let limit = patience * (lender.strikes + 1).min(MAX_SUSPECT_FACTOR);
                let knock_at = lender.unheard_since().max(lender.knocked_at) + patience / KNOCKS_PER_PATIENCE;
                if now - lender.unheard_since() >= limit || quiet >= limit * LIVING_FACTOR {
                    silent.push(peer);
                } else if lender.is_up() && now >= knock_at {
                    self.actions.push_back(Action::Knock(peer, lender.contact()));
                    self[peer].knocked_at = now;
                }
            } else if lender.has_session {
                let is_its_turn = |turns| !lender.is_bystander() || (peer.index() + self.beats).is_multiple_of(turns);
                let is_beat = beat.is_some_and(is_its_turn);
                if is_beat || (lender.pulls_in + lender.pulls_out > 0 && quiet >= QUICK_HEARTBEAT_PERIOD) {
                    self.send(peer, Command::Ping);
                }
            } else if lender.strikes > 0 && lender.health != Health::Gone && is_wanted && now >= lender.retry_at {
                self.send(peer, Command::Ping);
            }
        }
        silent
    }

    /// Returns how many heartbeats it takes to ask every bystander.
    fn begin_beat(&mut self) -> usize {
        (self.beat_at, self.beats) = (self.now + HEARTBEAT_PERIOD, self.beats + 1);
        self.slowest_answer -= self.slowest_answer / 8;
        self.lenders.iter().filter(|lender| lender.is_bystander()).count().div_ceil(BYSTANDERS_PER_BEAT).max(1)
    }

    /// Opens a session, which begins with the frees that may have been lost.
    fn connect(&mut self, peer: Peer) {
        self.session += 1;
        self[peer].has_session = true;
        self.actions.push_back(Action::Connect(peer, self[peer].contact(), self.session));
        for command in self[peer].frees.clone() {
            self.send(peer, command);
        }
    }

    /// Tells the dispatchers how the lenders stand, if that is news.
    pub fn publish(&self) {
        let contacts = self.lenders.iter().map(Lender::contact);
        if !contacts.clone().eq(self.view.read().contacts.iter().copied()) {
            self.view.change(|tables| tables.contacts = contacts.collect());
        }
    }
}

/// To a power of two of seconds, or down to nothing if it is too short to matter.
fn round_up(time: Duration) -> Duration {
    let seconds = time.min(MAX_SLOWEST_REQUEST).as_secs() + 1;
    if time < LEAST_PATIENCE { Duration::ZERO } else { Duration::from_secs(seconds.next_power_of_two()) }
}

#[cfg(test)]
mod tests {
    use farside_wire::{JobId, SLAB_UNIT_BYTES, Secret};

    use super::*;

    impl Peers {
        /// Lenders of so many units, on hosts of their own.
        pub fn with_lenders(units: &[u64]) -> Self {
            let mut peers = Self::new(Arc::default(), &Config::new(JobId(1), Secret::from_bytes(b"")));
            units.iter().for_each(|&units| peers.join(units, false));
            peers
        }

        /// One more is listed, and all have just answered.
        pub fn join(&mut self, units: u64, draining: bool) {
            let (id, address) = (LenderId(self.lenders.len() as u64), ([127, 0, 0, 1], 1).into());
            let new = Member { draining, ..Member::new(id, address, id.to_string(), units * SLAB_UNIT_BYTES) };
            self.set_members(self.lenders.iter().map(|it| it.member.clone()).chain([new]).collect());
            self.now += HEARTBEAT_PERIOD;
            self.lenders.iter_mut().for_each(|it| (it.served_bytes, it.answered_at) = (Some(0), self.now));
        }
    }

    #[test]
    fn a_lender_that_is_lost_again_between_sessions_is_disconnected_once() {
        let mut peers = Peers::with_lenders(&[1]);
        [Loss::Broken, Loss::Silent].into_iter().for_each(|loss| peers.handle_loss(Peer(0), loss));
        assert_eq!(peers.actions.iter().filter(|it| matches!(it, Action::Disconnect(_))).count(), 1);
    }

    /// When the session ends with a lender that answers no ping, and answers knocks until `paused_at`; and whether it is still up.
    fn end_of_a_silent_session(paused_at: Duration) -> (Duration, bool) {
        let mut peers = Peers::with_lenders(&[1]);
        let began = peers.now;
        peers.handle_handshake(Peer(0));
        while peers.watch().is_empty() {
            while let Some(action) = peers.poll_action() {
                if matches!(action, Action::Knock(..)) && peers.now < began + paused_at {
                    peers.handle_knock_answered(Peer(0));
                }
            }
            peers.now += Duration::from_millis(10);
        }
        peers.handle_loss(Peer(0), Loss::Silent);
        (peers.now - began, peers[Peer(0)].is_up())
    }

    #[test]
    fn a_lender_that_answers_knocks_stays_up_and_one_that_pauses_is_a_suspect_within_the_patience() {
        assert_eq!(end_of_a_silent_session(Duration::ZERO), (LEAST_PATIENCE, false));
        assert_eq!(end_of_a_silent_session(LEAST_PATIENCE * 9 / 8), (2 * LEAST_PATIENCE, false));
        assert_eq!(end_of_a_silent_session(Duration::from_hours(1)), (LEAST_PATIENCE * LIVING_FACTOR, true));
    }

    /// The pings that each lender gets in eight heartbeats, if only the first has a copy, and only the second a promise.
    fn pings_among(lenders: usize) -> Vec<usize> {
        let (mut peers, mut pings) = (Peers::with_lenders(&vec![1; lenders]), vec![0; lenders]);
        peers[Peer(0)].copies = 1;
        peers[Peer(1)].promised.insert(Peer(0), SLAB_UNIT_BYTES);
        for _ in 0..8 {
            peers.lenders.iter_mut().for_each(|lender| lender.awaited.clear());
            peers.actions.clear();
            peers.now += HEARTBEAT_PERIOD;
            assert!(peers.watch().is_empty());
            while let Some(Action::Send(peer, Command::Ping)) = peers.poll_action() {
                pings[peer.index()] += 1;
            }
        }
        pings
    }

    #[test]
    fn only_in_a_large_cluster_are_lenders_with_nothing_of_the_job_asked_in_turns() {
        assert_eq!(pings_among(120), [8; 120]);
        assert_eq!(pings_among(1000), [[8; 2].as_slice(), &[1; 998]].concat());
    }

    #[test]
    fn a_newcomer_shares_the_host_of_an_unlisted_lender_that_names_its_machine() {
        let mut peers = Peers::with_lenders(&[1]);
        let newcomer = Member::new(LenderId(1), ([127, 0, 0, 1], 2).into(), "boot-1", 0);
        peers.set_members(vec![Member { hostname: Some(peers.host(Peer(0)).into()), ..newcomer }]);
        assert!(peers.share_a_host(Peer(0), Peer(1)));
    }

    #[test]
    fn a_job_may_reserve_slabs_for_ever() {
        let mut peers = Peers::new(Arc::default(), &Config::new(JobId(1), Secret::from_bytes(b"")));
        peers.serial = u64::from(u32::MAX) - 1;
        let [before, after] = [(); 2].map(|()| peers.new_id(Slab(0)));
        assert!(before != after && Slab::of(before) == Slab::of(after));
    }
}
