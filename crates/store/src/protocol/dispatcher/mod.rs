//! One channel's requests: which lenders each goes to, when it may go, and what happens when it fails.
//!
//! A request is either *on links* or *parked*, never both. It leaves its links one by one, by a reply or by the loss
//! of the connection, and only then completes or is parked for another try. So no socket still refers to the memory of
//! a request that has completed.
//!
//! A write goes either to each copy directly, or to one of two, which relays it. All writes to a slab that are in
//! flight together take the same links, and so arrive in order. If one fails, it and every later write to its slab are
//! parked, and go again in their first order once the slab is in a later epoch.
//!
//! Writes that wait for a repair are [held].
//!
//! The unreachable timeout measures a lack of progress, never a request's age. It runs while a request stays parked with
//! nowhere to go, or while it keeps losing connections to a lender that replies neither to an older request nor to one like it:
//! in the same direction, and at least as large. Long before that, such a lender is reported, and so is each connection that is
//! given up for its silence. The lender may well answer the coordinator's pings: a path can drop only large packets, or only
//! new connections.

mod held;
mod lenders;
mod links;
mod replies;
mod rounds;
mod routes;
mod silences;
mod waits;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use arrayvec::ArrayVec;
use farside_wire::data::{Reply, Status};
use farside_wire::handshake::Role;
use farside_wire::{Class, Epoch, JobId, SlabId, Version};
pub(crate) use held::HeldWrite;
use lenders::Lenders;
#[cfg(test)]
pub(crate) use links::FIRST_CREDIT_BYTES;
pub(crate) use links::LinkId;
use links::Queue;
use replies::Load;
pub(crate) use rounds::Part;
use rounds::Round;
use routes::Routes;
use rustc_hash::FxHashMap;
use waits::Waits;

use super::config::Config;
use super::outcome::{Completion, Traffic, Unreachable};
use super::view::{Contact, MAX_COPIES, Notice, Peer, Route, Slab, View, Writing};

/// How often timers are looked at.
const CHECK_PERIOD: Duration = Duration::from_millis(1);
/// This many tries follow each other at once. Later ones wait, twice as long each time.
const PROMPT_TRIES: u32 = 3;
/// The longest such wait is 2 to this power, in milliseconds.
const MAX_BACKOFF_LOG_MS: u32 = 7;
/// A request may time out although its lenders seem well, if it has lost this many connections with no reply between.
const MANY_LOSSES: usize = 8;
/// Its lender is reported as failing after this many such losses, if they span [`Config::failing_after`].
const FAILING_LOSSES: usize = 3;
/// So many lost connections in a row are not held against a request if each had answered others: while it waited, or before
/// that if it was not given up for its silence.
const EXCUSED_LOSSES: u32 = 64;

/// What a dispatcher needs to know of a request's contents.
pub(crate) trait Payload: Sized {
    /// One slab's part of a [round](rounds). A round has hundreds, so this is far smaller than a request.
    type Gather: Copy;

    fn is_write(&self) -> bool;
    /// What it counts as against credit.
    fn bytes(&self) -> u32;
    /// Addresses it, before it is put on links. It is on none at the time.
    fn stamp(&mut self, slab: SlabId, epoch: Epoch, version: Version, tag: u32);
    /// One request, already addressed, that does what these gathers do. For a single one it is an ordinary read.
    fn bundle(parts: &[Part<Self::Gather>], tag: u32) -> Self;
}

struct Pending<P: Payload> {
    payload: P,
    token: u64,
    id: SlabId,
    class: Class,
    /// Its place in the order of submission.
    serial: u64,
    /// Of its latest try.
    epoch: Epoch,
    /// How many [audits](super::write_count) its slab had had by then.
    audits: u64,
    links: usize,
    has_failed: bool,
    failures: u32,
    losses: Losses,
    parked_at: Duration,
    next_try_at: Duration,
    /// It has been named by [`Dispatcher::poll_held`].
    is_held: bool,
    /// It shares its token with the rest of its [round](rounds).
    is_in_round: bool,
    /// If it is a bundle. Its `id` is then the first one's.
    parts: Vec<Part<P::Gather>>,
}

impl<P: Payload> Pending<P> {
    fn load(&self) -> Load {
        Load { is_write: self.payload.is_write(), bytes: self.payload.bytes() }
    }
}

/// The connections that a request has lost since it last had reason to hope.
#[derive(Clone, Default)]
struct Losses {
    /// The lender of each, and when that was.
    peers: Vec<(Peer, Duration)>,
    first_at: Duration,
    last_at: Duration,
    /// Those that had answered others, and may only have been shed by a crowded lender.
    excusable: u32,
}

impl Losses {
    fn add(&mut self, peer: Peer, now: Duration, mute_since: Duration) {
        let own_last_at = self.peers.iter().rfind(|&&(other, _)| other == peer).map_or(self.last_at, |&(_, at)| at);
        if self.peers.is_empty() || mute_since > own_last_at {
            self.peers.clear();
            self.first_at = now;
        }
        self.peers.push((peer, now));
        self.last_at = now;
    }

    fn blame_lender(&self, failing_after: Duration) -> bool {
        self.peers.len() >= FAILING_LOSSES && self.last_at - self.first_at >= failing_after
    }

    /// One of two copies gets at least half of them. A hot slab has many, and a loss or two on each proves nothing.
    fn are_hopeless(&self, timeout: Duration) -> bool {
        let is_repeated =
            |(peer, _): &(Peer, _)| self.peers.iter().filter(|(other, _)| other == peer).count() >= MANY_LOSSES / 2;
        self.peers.len() >= MANY_LOSSES && self.last_at - self.first_at >= timeout && self.peers.iter().any(is_repeated)
    }
}

/// This channel's incomplete writes to one slab.
#[derive(Default)]
struct Writes {
    on_links: usize,
    /// Of those on links.
    epoch: Epoch,
    /// The link that those are on, if they are relayed.
    relay: Option<LinkId>,
    parked: usize,
    /// The slots of the last of those, in order. They are not in [`Dispatcher::parked`], which has at least one earlier write.
    queued: VecDeque<usize>,
    /// A write of this epoch failed, so none may be sent until a later one.
    failed_in: Option<Epoch>,
    /// The last pass over the parked requests that left one of these parked.
    blocked_in_pass: u64,
}

/// What came of trying to put a request on links.
enum Try {
    Sent,
    Released,
    Waiting,
    /// Waiting, with no end in sight.
    Stuck,
    /// It is to fail without waiting.
    Futile,
}

pub(crate) struct Dispatcher<P: Payload> {
    view: Arc<View>,
    generation: u64,
    patience: Duration,
    unreachable_timeout: Duration,
    failing_after: Duration,
    separates_classes: bool,
    balances: bool,
    relays: bool,
    routes: Routes,
    lenders: Lenders,
    pending: slab::Slab<Pending<P>>,
    writes: FxHashMap<SlabId, Writes>,
    /// By token.
    rounds: FxHashMap<u64, Round>,
    /// Slots in `pending`, in the order of submission.
    parked: Vec<usize>,
    /// Something has happened that may let a parked request go.
    is_stirred: bool,
    pass: u64,
    serial: u64,
    tag: u32,
    now: Duration,
    check_at: Duration,
    /// From which lender a late read was last taken to another copy, and when.
    last_hedge: Option<(Peer, Duration)>,
    waits: Waits,
    gone_down: Vec<Peer>,
    abandoned: Vec<LinkId>,
    notices: Vec<Notice>,
    completions: Vec<Completion>,
    /// Slots of writes that have become held.
    held: Vec<usize>,
    /// What lenders have answered since it was last asked for.
    traffic: Vec<(Peer, Traffic)>,
}

impl<P: Payload> Dispatcher<P> {
    pub fn new(view: Arc<View>, config: &Config, seed: u64) -> Self {
        Self {
            view,
            generation: 0,
            patience: Duration::ZERO,
            unreachable_timeout: config.unreachable_timeout,
            failing_after: config.failing_after(),
            separates_classes: config.credits,
            balances: config.balancing,
            relays: config.relays,
            routes: Routes::default(),
            lenders: Lenders::new(config.credits, config.balancing, seed),
            pending: slab::Slab::new(),
            writes: FxHashMap::default(),
            rounds: FxHashMap::default(),
            parked: Vec::new(),
            is_stirred: false,
            pass: 0,
            serial: 0,
            tag: 0,
            now: Duration::ZERO,
            check_at: Duration::ZERO,
            last_hedge: None,
            waits: Waits::default(),
            gone_down: Vec::new(),
            abandoned: Vec::new(),
            notices: Vec::new(),
            completions: Vec::new(),
            held: Vec::new(),
            traffic: Vec::new(),
        }
    }

    pub fn handle_request(&mut self, slab: Slab, class: Class, token: u64, payload: P) {
        let Some(id) = self.route(slab).map(|route| route.id) else {
            return self.completions.push(Completion { token, result: Ok(()) });
        };
        let is_write = payload.is_write();
        self.count_traffic(id, is_write, payload.bytes());
        let class = if self.separates_classes || is_write { class } else { Class::Demand };
        let slot = self.add(token, id, class, payload);
        let is_behind = is_write && self.writes.entry(id).or_default().parked > 0;
        if is_behind {
            self.park_behind(slot);
        } else if !matches!(self.try_send(slot), Try::Sent) {
            self.park(slot);
        }
    }

    fn count_traffic(&mut self, id: SlabId, is_write: bool, bytes: u32) {
        if self.balances {
            self.notices.extend(self.routes.count(id, is_write, bytes));
        }
    }

    /// Returns the slot of a new request, which is neither on links nor parked yet.
    fn add(&mut self, token: u64, id: SlabId, class: Class, payload: P) -> usize {
        self.serial += 1;
        let (epoch, links, has_failed, failures, losses, parked_at, next_try_at) = Default::default();
        let serial = self.serial;
        self.pending.insert(Pending {
            payload,
            token,
            id,
            class,
            serial,
            epoch,
            audits: 0,
            links,
            has_failed,
            failures,
            losses,
            parked_at,
            next_try_at,
            is_held: false,
            is_in_round: false,
            parts: Vec::new(),
        })
    }

    /// The link's oldest request has been answered by each of the link's lenders, and nothing was damaged.
    ///
    /// # Panics
    /// If a write reached past its slab's end: the caller's idea of its own memory is then wrong.
    pub fn handle_replies(&mut self, link: LinkId, replies: &[Reply]) {
        assert_eq!(replies.len(), link.peers().count());
        let credit_bytes = replies.iter().map(|reply| reply.credit_bytes).min().unwrap_or(0);
        let slot = self.lenders.pop(link, credit_bytes, replies[0].delay_us);
        let request = &self.pending[slot];
        self.lenders.note_reply(link, request.serial, request.load(), self.now);
        let is_done = replies.iter().all(|reply| match (reply.status, request.payload.is_write()) {
            (Status::OutOfRange, true) => panic!("a write reached past the end of {:?}", Slab::of(request.id)),
            // A speculative read may find its handle reused for a smaller slab. Nobody will look at its result.
            // The rest of a bundle is still wanted.
            (Status::OutOfRange, false) => request.parts.is_empty(),
            (Status::Done, _) => true,
            (Status::UnknownSlab | Status::WrongEpoch, _) => false,
        });
        if is_done {
            let bytes = request.payload.bytes().into();
            self.waits.handle_reply(link, bytes, request.serial, self.serial);
            let (fetched_bytes, written_bytes) = if request.payload.is_write() { (0, bytes) } else { (bytes, 0) };
            self.traffic.extend(link.peers().map(|peer| (peer, Traffic { fetched_bytes, written_bytes })));
        } else if !request.payload.is_write() && request.parts.is_empty() {
            // Usually the route has moved on, and this is ignored. If not, a fence finds out what the lender has.
            self.notices.push(Notice::Fence(request.id, request.epoch));
        }
        self.leave_link(slot, is_done);
    }

    /// Bytes of the link's oldest request, or of its reply, have moved.
    pub fn handle_progress(&mut self, link: LinkId) {
        self.lenders.queue_mut(link).note_progress();
        self.waits.handle_progress(link);
    }

    /// The link's requests wait for a socket or for the window of writes. Its lenders have not been asked, so this is not their silence.
    pub fn handle_unasked(&mut self, link: LinkId) {
        self.lenders.queue_mut(link).note_progress();
        self.waits.handle_unasked(link);
    }

    /// The caller leaves the links alone, until it next lets time pass.
    pub fn handle_leaving(&mut self) {
        self.waits.was_left_alone = true;
    }

    /// The link's connection is closed. Requests that come later will need a new one.
    pub fn handle_loss(&mut self, link: LinkId) {
        self.lenders.queue_mut(link).note_closed();
        self.lose(link);
    }

    fn lose(&mut self, link: LinkId) {
        if let Some(tail) = link.tail {
            self.lenders.shun_relay(link.peer, tail, self.now);
        }
        self.doubt(link);
        self.clear(link);
    }

    /// All that was admitted has been offered to the sockets.
    pub fn handle_flush(&mut self) {
        self.lenders.end_batch();
    }

    /// Lets time pass. Only time in which the links were attended to should count.
    ///
    /// The caller then closes the connections that [`Self::poll_abandoned`] names, before anything else.
    pub fn handle_time(&mut self, now: Duration) {
        self.now = now;
        self.follow_view();
        while let Some(peer) = self.gone_down.pop() {
            for link in self.lenders.links_through(peer) {
                self.abandoned.push(link);
                self.clear(link);
            }
        }
        if now >= self.check_at {
            self.check_at = now + CHECK_PERIOD;
            self.is_stirred = true;
            self.judge_silences();
        }
        if std::mem::take(&mut self.is_stirred) && !self.parked.is_empty() {
            self.retry_parked();
        }
        self.waits.handle_time(now, self.lenders.busy(), &mut self.notices);
    }

    pub fn poll_abandoned(&mut self) -> Option<LinkId> {
        self.abandoned.pop()
    }

    pub fn poll_notices(&mut self) -> std::vec::Drain<'_, Notice> {
        self.notices.drain(..)
    }

    /// Appends the completions, and returns the payload that each lender read and wrote for them.
    pub fn poll_completions(&mut self, completions: &mut Vec<Completion>) -> std::vec::Drain<'_, (Peer, Traffic)> {
        completions.append(&mut self.completions);
        self.traffic.drain(..)
    }

    pub fn has_completions(&self) -> bool {
        !self.completions.is_empty()
    }

    /// How long the caller may sleep on its sockets before it lets time pass again. The coordinator's news can wait that long too.
    ///
    /// Waking at a fixed rate would cost the most when the cores are shortest, as every thread then waits on many sockets.
    pub fn next_check(&self) -> Duration {
        let probes = self.lenders.busy().iter().map(|&link| self.lenders.queue(link).next_probe(self.now));
        probes.min().filter(|_| self.parked.is_empty()).unwrap_or_default().max(CHECK_PERIOD)
    }

    pub fn in_flight(&self) -> usize {
        self.pending.len() + self.completions.len()
    }

    /// The links that have requests.
    pub fn busy_links(&self) -> &[LinkId] {
        self.lenders.busy()
    }

    /// Whom the link's connection goes to, and as what.
    pub fn destination(&self, link: LinkId, job: JobId) -> (&Contact, Role) {
        let tail = link.tail.map(|tail| self.lenders.contact(tail));
        let role = tail.map_or(Role::Data(job, link.class), |tail| Role::Relay(job, tail.id, tail.address));
        (self.lenders.contact(link.peer), role)
    }

    /// How many of the link's requests, from the oldest on, have the credit to be sent.
    pub fn admitted(&self, link: LinkId) -> usize {
        self.lenders.queue(link).admitted()
    }

    /// An admitted request, by its place on the link.
    pub fn payload(&mut self, link: LinkId, place: usize) -> &mut P {
        &mut self.pending[self.lenders.queue(link).slot(place)].payload
    }

    /// Orders busy links by when their oldest requests were submitted.
    pub fn seniority(&self, link: LinkId) -> u64 {
        self.pending[self.lenders.queue(link).slot(0)].serial
    }

    fn follow_view(&mut self) {
        if self.view.generation() != self.generation {
            let tables = self.view.read();
            (self.generation, self.patience, self.is_stirred) = (self.view.generation(), tables.patience, true);
            self.lenders.update(&tables.contacts, &mut self.gone_down);
        }
    }

    /// The current route, all of whose lenders are known.
    fn route(&mut self, slab: Slab) -> Option<&Route> {
        loop {
            self.follow_view();
            self.routes.get(slab, self.generation, &self.view);
            if self.view.generation() == self.generation {
                return self.routes.get(slab, self.generation, &self.view);
            }
        }
    }

    fn try_send(&mut self, slot: usize) -> Try {
        let id = self.pending[slot].id;
        let Some(&Route { epoch, ref written, ref copies, filling, writing, .. }) =
            self.route(Slab::of(id)).filter(|r| r.id == id)
        else {
            return Try::Released;
        };
        let (audits, mut version, mut copies) = (written.audits(), written.version.get(), copies.clone());
        let request = &mut self.pending[slot];
        let mut links = ArrayVec::<LinkId, MAX_COPIES>::new();
        if request.payload.is_write() {
            let writes = self.writes.get_mut(&id).expect("an incomplete write is counted");
            let is_fenced = writes.failed_in.is_none_or(|failed| epoch > failed);
            // Or a steady stream of writes would keep its relay for ever.
            let may_relay =
                writes.relay.is_none_or(|relay| relay.peers().all(|peer| self.lenders.contact(peer).relays));
            let is_in_step = writes.on_links == 0 || (writes.epoch == epoch && may_relay);
            let are_up = copies.iter().chain(&filling).all(|&peer| self.lenders.contact(peer).is_up);
            if !(writing == Writing::Open && are_up && is_fenced && is_in_step) {
                return match writing {
                    Writing::Open | Writing::Held => Try::Waiting,
                    Writing::Stuck => Try::Stuck,
                    Writing::Replaceable => Try::Futile,
                };
            }
            copies.extend(filling);
            // This channel's earlier writes arrive first. A copy that has lost one must not make up its count with this.
            version = version.after_writes(epoch, writes.on_links);
            if writes.on_links == 0 {
                // A relay spares the job a send, and costs the write a hop.
                let pair = <[Peer; 2]>::try_from(&copies[..]).ok();
                let pair = pair.filter(|_| self.relays && request.class != Class::Demand);
                writes.relay = pair.and_then(|pair| self.lenders.relay(pair, self.now));
            }
            (writes.on_links, writes.epoch, writes.failed_in) = (writes.on_links + 1, epoch, None);
            match writes.relay {
                Some(relay) => links.push(relay),
                None => links.extend(copies.iter().map(|&peer| LinkId::direct(Class::WriteBack, peer))),
            }
        } else {
            let Some(peer) = self.lenders.choose_for(id, &copies, request.class, self.now) else { return Try::Stuck };
            links.push(LinkId::direct(request.class, peer));
        }
        self.tag = self.tag.wrapping_add(1);
        request.payload.stamp(id, epoch, version, self.tag);
        (request.epoch, request.audits, request.links, request.has_failed) = (epoch, audits, links.len(), false);
        for link in links {
            self.lenders.push(link, slot, request.payload.bytes().into());
        }
        Try::Sent
    }

    fn clear(&mut self, link: LinkId) {
        let (&Queue { oldest_answered, advanced, .. }, mut is_failing) = (self.lenders.queue(link), false);
        let may_be_shed = link.peers().any(|peer| self.lenders.contact(peer).sheds);
        for (place, slot) in self.lenders.clear(link).enumerate() {
            let request = &mut self.pending[slot];
            let has_moved_up = oldest_answered < request.serial;
            let mute_since = self.lenders.mute_since(link, (!has_moved_up).then(|| request.load()));
            let losses = &mut request.losses;
            // A connection that answered others says little against it: a crowded lender sheds those.
            let has_hope = mute_since > losses.last_at;
            losses.excusable = if has_hope { 0 } else { losses.excusable.saturating_add((place < advanced).into()) };
            if may_be_shed {
                *losses = Losses::default();
            } else if place >= advanced || has_hope || losses.excusable > EXCUSED_LOSSES {
                losses.add(link.peer, self.now, mute_since);
                is_failing |= losses.blame_lender(self.failing_after) && mute_since <= losses.first_at;
            }
            self.leave_link(slot, false);
        }
        // A relay does not tell which of its lenders is at fault.
        self.notices.extend((is_failing && link.tail.is_none()).then_some(Notice::Failing(link.peer)));
    }

    fn leave_link(&mut self, slot: usize, mut is_done: bool) {
        let request = &mut self.pending[slot];
        request.links -= 1;
        request.has_failed |= !is_done;
        if request.payload.is_write() {
            let writes = self.writes.get_mut(&request.id).expect("an incomplete write is counted");
            if request.links == 0 && !request.has_failed && writes.failed_in.is_none() {
                is_done =
                    self.routes.count_acknowledged_write(request.id, request.epoch, request.audits, &mut self.notices);
            }
            if !is_done && writes.failed_in.replace(request.epoch).is_none() {
                self.notices.push(Notice::Fence(request.id, request.epoch));
            }
            if request.links == 0 {
                writes.on_links -= 1;
                // An earlier write will go again, and must not end up on top of this one.
                request.has_failed |= writes.failed_in.is_some();
                self.is_stirred |= writes.parked > 0;
            }
        }
        if request.links == 0 && request.has_failed {
            request.failures += 1;
            let backoff_log_ms = request.failures.checked_sub(PROMPT_TRIES).map(|log| log.min(MAX_BACKOFF_LOG_MS));
            request.next_try_at = self.now + Duration::from_millis(backoff_log_ms.map_or(0, |log| 1 << log));
            if request.parts.is_empty() { self.park(slot) } else { self.unbundle(slot) }
        } else if request.links == 0 {
            self.complete(slot, Ok(()));
        }
    }

    fn park(&mut self, slot: usize) {
        let request = &mut self.pending[slot];
        request.parked_at = self.now;
        if let Some(writes) = self.writes.get_mut(&request.id).filter(|_| request.payload.is_write()) {
            writes.parked += 1;
            if writes.parked == 1 {
                self.notices.push(Notice::Waiting(request.id));
            }
        }
        let serial = request.serial;
        let place = self.parked.partition_point(|&other| self.pending[other].serial < serial);
        self.parked.insert(place, slot);
        self.is_stirred = true;
    }

    fn retry_parked(&mut self) {
        self.pass += 1;
        let mut parked = std::mem::take(&mut self.parked);
        if !parked.is_empty() && self.view.read().is_unsure {
            parked.iter().for_each(|&slot| self.pending[slot].parked_at = self.now);
        }
        parked.retain(|&slot| !self.unpark(slot));
        if !self.parked.is_empty() {
            // Those have come to the front of their slabs' queues.
            parked.append(&mut self.parked);
            parked.sort_by_key(|&slot| self.pending[slot].serial);
        }
        self.parked = parked;
    }

    /// Sends or completes a parked request, if its time has come.
    fn unpark(&mut self, slot: usize) -> bool {
        let (id, is_write) = (self.pending[slot].id, self.pending[slot].payload.is_write());
        if is_write && self.must_withdraw(slot) {
            self.uncount_parked(slot);
            self.withdraw(slot);
            return true;
        }
        let request = &self.pending[slot];
        if is_write && self.writes[&id].blocked_in_pass == self.pass {
            return false;
        }
        let is_hopeless = request.losses.are_hopeless(self.unreachable_timeout);
        let patience =
            self.unreachable_timeout / if is_write || request.token & Completion::IMPATIENT == 0 { 1 } else { 8 };
        let is_overdue = is_hopeless || self.now - request.parked_at >= patience;
        let attempt = if is_hopeless {
            Try::Stuck
        } else if self.now < request.next_try_at {
            Try::Waiting
        } else {
            self.try_send(slot)
        };
        let stays = matches!((&attempt, is_overdue), (Try::Waiting, _) | (Try::Stuck, false));
        if is_write && stays {
            self.writes.get_mut(&id).expect("an incomplete write is counted").blocked_in_pass = self.pass;
        } else if is_write {
            self.uncount_parked(slot);
        }
        match attempt {
            Try::Released => {
                self.writes.entry(id).and_modify(|writes| writes.failed_in = None);
                self.complete(slot, Ok(()));
            }
            Try::Stuck | Try::Futile if !stays => {
                let result = self.blame(id, is_write).map_or(Ok(()), Err);
                self.complete(slot, result);
            }
            Try::Sent | Try::Waiting | Try::Stuck | Try::Futile => {}
        }
        !stays
    }

    /// `None` if the slab was released.
    fn blame(&mut self, id: SlabId, is_write: bool) -> Option<Unreachable> {
        let route = self.route(Slab::of(id)).filter(|route| route.id == id)?.clone();
        Some(self.view.read().blame(&route, is_write))
    }

    fn complete(&mut self, slot: usize, result: Result<(), Unreachable>) {
        let Pending { payload, token, id, is_in_round, .. } = self.pending.remove(slot);
        if is_in_round {
            return self.complete_in_round(token, result);
        }
        if payload.is_write() && matches!(self.writes[&id], Writes { on_links: 0, parked: 0, failed_in: None, .. }) {
            self.writes.remove(&id);
        }
        self.completions.push(Completion { token, result });
    }

    fn doubt(&mut self, link: LinkId) {
        for peer in link.peers() {
            self.lenders.shun(peer, self.now);
            self.notices.push(Notice::Quiet(peer));
        }
    }
}

#[cfg(test)]
mod tests {
    use farside_wire::{LenderId, Secret};

    use super::*;

    pub(super) struct Write(pub u32);

    impl Payload for Write {
        type Gather = ();

        fn is_write(&self) -> bool {
            true
        }

        fn bytes(&self) -> u32 {
            self.0
        }

        fn stamp(&mut self, _: SlabId, _: Epoch, _: Version, _: u32) {}

        fn bundle(_: &[Part<()>], _: u32) -> Self {
            unreachable!("writes are never bundled")
        }
    }

    pub(super) fn contact(slowest_request: Duration) -> Contact {
        let (id, address) = (LenderId(0), ([127, 0, 0, 1], 1).into());
        Contact { id, address, is_up: true, is_copying: false, relays: false, sheds: false, slowest_request }
    }

    /// One that is open, with copies on the first two lenders.
    pub(super) fn route(slab: u32, epoch: u32) -> Route {
        Route {
            id: Slab(slab).id(1),
            bytes: 0,
            epoch: Epoch(epoch),
            floor: Epoch(0),
            written: Arc::default(),
            copies: (0..2).map(Peer).collect(),
            filling: None,
            writing: Writing::Open,
            lacks_room: false,
            awaits_repair: false,
            awaits_fence: false,
        }
    }

    /// Whether a large write fails, after so many rounds in which two connections answer a small one and are then closed.
    fn is_given_up(losses: u32, small_is_answered_first: bool) -> bool {
        let (view, peers, step) = (Arc::<View>::default(), [0, 1].map(Peer), Duration::from_millis(200));
        let config = Config { unreachable_timeout: 10 * step, ..Config::new(JobId(1), Secret::from_bytes(b"")) };
        let (mut dispatcher, mut completions) = (Dispatcher::new(Arc::clone(&view), &config, 0), Vec::new());
        let reply = Reply { tag: 0, status: Status::Done, credit_bytes: u32::MAX, delay_us: 0 };
        let links = peers.map(|peer| LinkId::direct(Class::WriteBack, peer));
        for round in 1..=losses {
            let routes = vec![Some(route(0, round)), Some(route(1, 0))];
            view.change(|it| (it.contacts, it.routes, it.patience) = (vec![contact(step); 2], routes, step));
            dispatcher.handle_request(Slab(1), Class::WriteBack, 0, Write(8));
            if small_is_answered_first {
                links.into_iter().for_each(|link| dispatcher.handle_replies(link, &[reply]));
            }
            if round == 1 {
                dispatcher.handle_request(Slab(0), Class::WriteBack, 1, Write(100_000));
            }
            dispatcher.handle_time(step * round);
            for link in links {
                if !small_is_answered_first {
                    dispatcher.handle_replies(link, &[reply]);
                }
                dispatcher.handle_loss(link);
            }
        }
        dispatcher.poll_completions(&mut completions);
        let failed = completions.iter().filter(|completion| completion.result.is_err());
        let tokens = Vec::from_iter(failed.map(|completion| completion.token));
        assert!(matches!(tokens[..], [] | [1]), "{tokens:?}");
        tokens == [1]
    }

    #[test]
    fn a_large_write_that_always_finds_a_small_one_ahead_of_it_is_given_up_in_the_end() {
        assert!(is_given_up(999, false) && is_given_up(999, true));
    }

    #[test]
    fn connections_that_had_answered_before_a_write_came_may_be_shed_under_it() {
        assert!(!is_given_up(EXCUSED_LOSSES / 2, true));
    }

    #[test]
    fn a_lenders_reply_counts_although_another_loses_a_connection_after_it() {
        let (mut losses, at) = (Losses::default(), Duration::from_secs);
        losses.add(Peer(0), at(1), at(0));
        losses.add(Peer(1), at(3), at(0));
        losses.add(Peer(0), at(4), at(2));
        assert_eq!(losses.first_at, at(4));
    }

    #[test]
    fn losses_are_hopeless_on_two_lenders_but_not_on_as_many_lenders_as_losses() {
        let are_hopeless = |lenders| {
            let mut losses = Losses::default();
            (0..8_u32)
                .for_each(|n| losses.add(Peer(n % lenders), Duration::from_secs(1 + u64::from(n)), Duration::ZERO));
            losses.are_hopeless(Duration::from_secs(1))
        };
        assert!(are_hopeless(1) && are_hopeless(2) && !are_hopeless(8));
    }
}
