//! The authority on where a job's slabs are. A heap has one writer, so no consensus is needed: just this, and
//! [catching up](catching_up) after a silence.

mod adoption;
mod backlog;
mod catching_up;
mod detours;
mod draft;
mod events;
mod forfeiting;
mod heat;
mod holds;
mod layout;
mod load;
mod pace;
mod peers;
mod placement;
mod rearranging;
mod regaining;
mod relays;
mod releases;
mod replicas;
mod reservation;
mod restarts;
mod shortfall;
mod standby;
mod standstill;
mod survey;
mod syncs;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use adoption::{Adoption, Flush};
use backlog::Backlog;
use events::Events;
use farside_wire::control::{Answer, Command, Outcome};
use farside_wire::{JobId, Member, Risks, SilentJobs, SlabId};
use heat::Heat;
use pace::Pace;
pub(crate) use peers::{Action, Loss};
use peers::{Lender, Peers};
pub use placement::Placement;
pub(crate) use placement::slab_limits;
use rearranging::Rearranging;
use relays::Relays;
use releases::Releases;
use replicas::{RackRooms, Replicas, find};
use reservation::{Progress, Reservation};
use shortfall::Shortfall;
use syncs::Syncs;

use super::config::{Config, HEARTBEAT_PERIOD, QUICK_HEARTBEAT_PERIOD, Reserved};
use super::outcome::{Refused, Unreachable};
use super::view::{Notice, Peer, Slab, View, Writing};

/// The longest that [`Coordinator::advance`] should be put off while a timer is about to end, and otherwise.
const WATCHFUL_TICK: Duration = Duration::from_millis(10);
const IDLE_TICK: Duration = QUICK_HEARTBEAT_PERIOD;
/// How often every slab is looked at, for room that has come free and for the count of risks.
const REVIEW_PERIOD: Duration = HEARTBEAT_PERIOD;
/// Lenders that declined to stand by, and show no new room, are asked again once in this many reviews.
const REVIEWS_PER_RETRY: u64 = 8;
/// A lender's list of the members may be this far behind one that the job has just been given.
const LENDERS_LAG: Duration = Duration::from_millis(900);

/// The end of a reservation: its slabs, and its placement after them.
pub(crate) type Grant = Result<(Vec<Slab>, Placement), Refused>;

pub(crate) struct Coordinator {
    view: Arc<View>,
    unreachable_timeout: Duration,
    heap: JobId,
    is_child: bool,
    limit_bytes: Option<u64>,
    count_reserved: fn(Reserved) -> u64,
    /// The size of all slabs.
    granted_bytes: u64,
    peers: Peers,
    /// By [`Slab`]. `None` for handles that are free, or still being reserved.
    slabs: Vec<Option<Replicas>>,
    free_handles: Vec<Slab>,
    /// As the lenders were last told.
    releases: Releases,
    /// A slab has been released whose lender is away, so the others are told before the next review.
    is_release_unheard: bool,
    /// The slabs that may not be settled are in one of these, or in both.
    unsettled: BTreeSet<Slab>,
    backlog: Backlog,
    reservations: Vec<Reservation>,
    /// One of them has waited its whole timeout, and the job has been cut off ever since. Further ones are refused at once:
    /// Python answers a refusal with thousands more.
    has_waited_in_vain: bool,
    grants: Vec<(u64, Grant)>,
    syncs: Syncs,
    flushes: Vec<Flush>,
    /// Until an orphaned heap has been taken over.
    adoption: Option<Adoption>,
    heat: Heat,
    /// `None` without balancing.
    pace: Option<Pace>,
    relays: Relays,
    events: Events,
    shortfall: Shortfall,
    rearranging: Rearranging,
    /// What a lender has said that the members are. The job's agent may be dead, stopped, or cut off from the directory.
    heard_members: Option<Vec<Member>>,
    /// Whether the latest review found that the job needs lenders which it does not reach, until that is polled.
    lacks_lenders: Option<bool>,
    /// When the members were last set.
    members_at: Duration,
    reviews: u64,
    review_at: Duration,
    /// The lenders that are stopping are not asked to make way again before then.
    restarts: restarts::Restarts,
    rng: fastrand::Rng,
}

impl Coordinator {
    pub fn new(view: Arc<View>, config: &Config, seed: u64) -> Self {
        Self {
            peers: Peers::new(Arc::clone(&view), config),
            view,
            unreachable_timeout: config.unreachable_timeout,
            heap: config.job,
            is_child: config.is_child,
            limit_bytes: config.limit_bytes,
            count_reserved: config.count_reserved,
            granted_bytes: 0,
            slabs: Vec::new(),
            free_handles: Vec::new(),
            releases: Releases::new(),
            is_release_unheard: false,
            unsettled: BTreeSet::new(),
            backlog: Backlog::default(),
            reservations: Vec::new(),
            has_waited_in_vain: false,
            grants: Vec::new(),
            syncs: Syncs::default(),
            flushes: Vec::new(),
            adoption: (config.generation > 0).then(Adoption::default),
            heat: Heat::default(),
            pace: config.balancing.then(Pace::default),
            relays: Relays::default(),
            events: Events::default(),
            shortfall: Shortfall::default(),
            rearranging: Rearranging::default(),
            members_at: Duration::ZERO,
            heard_members: None,
            lacks_lenders: None,
            reviews: 0,
            review_at: Duration::ZERO,
            restarts: restarts::Restarts::default(),
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn handle_members(&mut self, members: Vec<Member>) {
        self.peers.set_members(members);
        (self.heard_members, self.members_at) = (None, self.peers.now);
        self.rearranging.start_afresh();
        self.unsettle(|_| true);
    }

    pub fn handle_whole(&mut self, whole: farside_wire::Whole) {
        self.shortfall.inherit(whole, &mut self.peers);
    }

    fn publish_outlook(&self) {
        let outlook = self.shortfall.outlook(&self.peers);
        if *self.view.read().outlook != outlook {
            self.view.change(|tables| tables.outlook = Arc::new(outlook));
        }
    }

    pub fn handle_reserve(&mut self, ticket: u64, sizes: &[u64], placement: Placement) {
        self.reserve(ticket, sizes, placement, false);
    }

    /// For slabs that the job can do without. Nothing is moved or given up for them.
    pub fn handle_reserve_spare(&mut self, ticket: u64, sizes: &[u64], placement: Placement) {
        self.reserve(ticket, sizes, placement, true);
    }

    fn reserve(&mut self, ticket: u64, sizes: &[u64], placement: Placement, is_spare: bool) {
        let bytes: u64 = sizes.iter().sum();
        let reserved = self.reserved();
        let jobs_bytes = (self.count_reserved)(Reserved { bytes: reserved.bytes + bytes, ..reserved });
        if self.limit_bytes.is_some_and(|limit_bytes| jobs_bytes > limit_bytes) {
            return self.grants.push((ticket, Err(Refused { limit_bytes: self.limit_bytes, ..self.refusal(bytes) })));
        }
        let usable = self.peers.iter().filter(|(_, lender)| {
            lender.takes_copies() || lender.lingers() || lender.may_return() || lender.is_silent()
        });
        let is_hopeless = self.has_waited_in_vain && self.peers.is_cut_off();
        let copies = if self.peers.awaits_second_host && self.peers.is_cut_off() { 1 } else { 2 };
        let has_heard_of_lenders = self.peers.iter().next().is_some();
        let most_bytes = usable.map(|(_, lender)| lender.member.capacity_bytes).sum::<u64>() / copies;
        // Only its first answer says whether a lender without capacity is being restarted.
        let is_unsure = self.peers.iter().any(|(_, lender)| lender.is_stopping() && lender.served_bytes.is_none());
        let is_too_large = has_heard_of_lenders && bytes > most_bytes && !is_unsure;
        if is_hopeless || (is_too_large && !self.awaits_restarts(bytes, false)) {
            return self.grants.push((ticket, Err(self.refusal(bytes))));
        }
        let slabs: Vec<_> = sizes.iter().map(|&bytes| (self.new_id(), bytes)).collect();
        self.reservations.push(Reservation::new(
            ticket,
            slabs.into_iter(),
            placement,
            is_spare,
            self.unreachable_timeout,
            &self.peers,
        ));
    }

    /// Asks whether every slab has two complete copies, now or later. [`Self::poll_sync`] has the answer.
    pub fn handle_sync(&mut self, ticket: u64) {
        self.syncs.begin(ticket, self.peers.now);
    }

    /// The job is about to exit.
    pub fn handle_goodbye(&mut self) {
        self.peers.say_goodbye();
    }

    pub fn has_said_goodbye(&self) -> bool {
        self.peers.is_goodbye_heard() == Some(true)
    }

    pub fn handle_release(&mut self, slab: Slab) {
        if let Some(replicas) = self.slabs.get_mut(slab.index()).and_then(Option::take) {
            self.granted_bytes -= replicas.bytes;
            self.is_release_unheard |= replicas.lacks_a_copy(&self.peers);
            replicas.release(&mut self.peers);
            self.backlog.remove(slab);
            self.publish(slab);
            self.free_handles.push(slab);
        }
    }

    pub fn handle_notice(&mut self, notice: Notice) {
        match notice {
            // Every channel reports a busy lender again and again, and each ping would make it busier.
            Notice::Quiet(peer) if self.peers.now < self.peers[peer].answered_at + self.peers.patience / 2 => {}
            Notice::Quiet(peer) => self.peers.probe(peer),
            Notice::Stalled(peer) if self.can_do_without(peer) => self.peers.demand_probe(peer),
            Notice::Stalled(_) => {}
            Notice::RelayStalled(pair) => {
                if self.relays.handle_stall(pair, &mut self.peers) {
                    self.events.handle_stalled_relay(pair, &self.peers);
                }
            }
            Notice::Failing(peer) => self.handle_failing(peer),
            Notice::Fence(id, epoch) => {
                if let Some(replicas) = find(&mut self.slabs, id) {
                    replicas.request_fence(epoch);
                    self.unsettled.insert(Slab::of(id));
                }
            }
            Notice::Waiting(id) => {
                if let Some(replicas) = find(&mut self.slabs, id) {
                    replicas.is_urgent = true;
                    self.unsettled.insert(Slab::of(id));
                }
            }
            Notice::Read(id, bytes) => self.heat.handle_read(id, bytes),
            Notice::Written(id) => self.heat.handle_written(id),
            Notice::Waited(peer, wait) => self.pace.iter_mut().for_each(|pace| pace.handle_wait(peer, wait)),
        }
    }

    /// The store's thread has got a core so long after it was due.
    pub fn handle_own_delay(&mut self, delay: Duration) {
        self.pace.iter_mut().for_each(|pace| pace.handle_own_delay(delay));
    }

    /// The lender has proved who it is.
    pub fn handle_handshake(&mut self, peer: Peer) {
        self.peers.handle_handshake(peer);
    }

    /// The lender has spoken on the connection of an [`Action::Knock`].
    pub fn handle_knock_answered(&mut self, peer: Peer) {
        self.peers.handle_knock_answered(peer);
    }

    pub fn handle_answer(&mut self, peer: Peer, answer: &Answer) {
        // An earlier answer of the same batch may have ended the session.
        if !self.peers[peer].has_session {
            return;
        }
        if self.peers[peer].account.replace(answer.room.account).is_some_and(|old| old != answer.room.account) {
            self.handle_closed_account(peer);
        }
        self.heat.handle_answer(peer, answer);
        if self.peers.handle_answer(peer, answer) {
            self.events.handle_return(peer, &self.peers);
            self.rearranging.start_afresh();
            self.unsettle(|replicas| replicas.copies.contains(&peer) || replicas.standbys.involves(|it| it == peer));
        }
        if std::mem::take(&mut self.peers[peer].is_unverified) {
            self.verify_copies(peer);
        }
        let (slabs, peers) = (&mut self.slabs, &mut self.peers);
        if matches!(answer.outcome, Outcome::Receiving | Outcome::Delivered(_) | Outcome::Pulled(..)) {
            peers.standstill.handle_progress(peers.now);
        }
        let copied_bytes = match answer.outcome {
            Outcome::Members(ref members) => {
                let is_current = !members.is_empty() && peers.now >= self.members_at + LENDERS_LAG;
                self.heard_members = is_current.then(|| members.clone());
                None
            }
            Outcome::Gossip(ref members) => {
                self.heard_members = self.heard_members.take().or_else(|| peers.listed_with_newcomers(members));
                None
            }
            Outcome::Books(ref books) => {
                let is_for_a_draft = peers[peer].handle_books(books);
                if !is_for_a_draft && let Some(survey) = &mut self.rearranging.survey {
                    survey.handle_books(peer, books);
                }
                None
            }
            Outcome::Reached(lender) => {
                self.relays.handle_reached(peer, lender, peers);
                None
            }
            Outcome::Pong
            | Outcome::Receiving
            | Outcome::Probed(_)
            | Outcome::Freed(_)
            | Outcome::StoodDown(..)
            | Outcome::Held
            | Outcome::NotHeld => None,
            Outcome::Reserved(id) | Outcome::Refused(id) => {
                let is_granted = answer.outcome == Outcome::Reserved(id);
                self.reservations.iter_mut().for_each(|r| r.handle_answer(peer, id, is_granted, peers));
                None
            }
            Outcome::Fenced(id, epoch) => find(slabs, id).and_then(|slab| slab.handle_fenced(peer, epoch, peers)),
            Outcome::Pulling(id, epoch) => {
                find(slabs, id).into_iter().for_each(|slab| slab.handle_pulling(peer, epoch, peers));
                None
            }
            Outcome::Fetched(place, ref piece) => {
                if let Some(target) = find(slabs, place.slab).and_then(|slab| slab.handle_fetched(peer, place)) {
                    peers.send(target, Command::Deliver(place, piece.clone()));
                    self.events.handle_carrying([peer, target], peers);
                }
                None
            }
            Outcome::Delivered(place) => {
                find(slabs, place.slab).and_then(|slab| slab.handle_delivered(peer, place, peers))
            }
            Outcome::Pulled(id, epoch) | Outcome::NoRoomToPull(id, epoch) | Outcome::NotPulled(id, epoch) => {
                find(slabs, id).and_then(|slab| slab.handle_pulled(peer, epoch, &answer.outcome, peers))
            }
            Outcome::Promised(id, ticket) | Outcome::Declined(id, ticket) => {
                let is_promised = matches!(answer.outcome, Outcome::Promised(..));
                if let Some(replicas) = find(slabs, id) {
                    replicas.standbys.handle_answer(ticket, is_promised, peers);
                    self.unsettled.insert(Slab::of(id));
                } else if let Some(standbys) = self.reservations.iter_mut().find_map(|r| r.standbys(id)) {
                    standbys.handle_answer(ticket, is_promised, peers);
                }
                None
            }
            Outcome::Missing(id, _) => {
                if let Some(replicas) = find(slabs, id) {
                    replicas.handle_missing(peer, peers);
                    self.unsettled.insert(Slab::of(id));
                }
                None
            }
            Outcome::News(ref news) => return self.handle_news(peer, news),
        };
        if let Some(bytes) = copied_bytes.filter(|&bytes| bytes > 0) {
            self.events.handle_copied(bytes);
            self.view.change(|tables| tables.repaired_bytes += bytes);
        }
    }

    /// The session with a lender has ended.
    pub fn handle_loss(&mut self, peer: Peer, loss: Loss) {
        if loss == Loss::Gone && self.peers[peer].has_copies() {
            self.events.handle_reclaimed();
        }
        self.shortfall.observe(&self.peers);
        self.rearranging.survey.iter_mut().for_each(|survey| survey.handle_loss(peer));
        self.peers.handle_loss(peer, loss);
        for reservation in &mut self.reservations {
            reservation.withdraw_from(|holder| holder == peer, &mut self.peers);
        }
        self.unsettle(|replicas| replicas.copies.contains(&peer) || replicas.standbys.involves(|it| it == peer));
        for replicas in self.slabs.iter_mut().flatten() {
            replicas.handle_loss(peer, &mut self.peers);
        }
        if !self.peers[peer].is_up() {
            let held = self.slabs.iter().flatten().filter(|replicas| replicas.copies.contains(&peer));
            self.events.handle_loss(peer, held.map(|replicas| replicas.bytes).sum(), &self.peers);
        }
        if let Loss::Displaced(successor) = loss {
            self.handle_successor(peer, successor);
        }
    }

    /// Tells the time, before the events that happened at it. Only time in which the sessions were attended to counts.
    pub fn set_time(&mut self, now: Duration) {
        self.peers.now = now;
    }

    /// Acts on the time and on all events so far. Returns how soon it should be called again at the latest.
    pub fn advance(&mut self) -> Duration {
        let sleep = self.do_what_is_due();
        (self.count_reserved)(self.reserved());
        sleep
    }

    fn do_what_is_due(&mut self) -> Duration {
        for peer in self.peers.watch() {
            self.handle_loss(peer, Loss::Silent);
        }
        self.pursue_flushes();
        for pair in self.relays.advance(&mut self.peers) {
            self.events.handle_stalled_relay(pair, &self.peers);
        }
        let whole_bytes = self.shortfall.whole_bytes();
        self.shortfall.observe(&self.peers);
        if self.shortfall.whole_bytes() != whole_bytes || self.peers.now >= self.review_at {
            self.publish_outlook();
        }
        self.has_waited_in_vain &= self.peers.is_cut_off();
        self.restarts.review(&self.peers);
        self.peers.are_standbys_waived = self.shortfall.is_waived(&self.peers);
        if !self.peers.are_standbys_waived {
            self.set_recalled(false);
        }
        let may_spread = !self.rearranging.is_room_short(self.peers.now);
        self.unsettled.extend(self.heat.balance(&mut self.slabs, &mut self.peers, may_spread));
        if self.peers.now >= self.review_at {
            self.review();
        }
        if std::mem::take(&mut self.is_release_unheard) {
            self.tell_releases();
        }
        let single_bytes = self.mend();
        self.pursue_syncs(single_bytes);
        for reservation in std::mem::take(&mut self.reservations) {
            self.pursue(reservation);
        }
        self.tell_drafts();
        if self.rearrange() || self.peers.has_timer_within(IDLE_TICK) { WATCHFUL_TICK } else { IDLE_TICK }
    }

    /// For how long answers may gather before they are looked at: longer where they are slow anyway. Looking at every session for each
    /// pong would cost the square of the number of lenders.
    pub fn leisure(&self) -> Duration {
        if self.is_at_leisure() { WATCHFUL_TICK.max(self.peers.slowest_answer / 4) } else { Duration::ZERO }
    }

    /// Whether no answer is awaited that anybody is in a hurry for.
    pub fn is_at_leisure(&self) -> bool {
        self.peers.is_goodbye_heard().is_none()
            && self.reservations.is_empty()
            && self.rearranging.survey.is_none()
            && self.syncs.is_empty()
            && self.flushes.is_empty()
            && self.unsettled.is_empty()
            && self.backlog.is_empty()
    }

    /// Those of the lenders that need a session whether or not they are listed.
    pub fn addresses_in_use(&self) -> impl Iterator<Item = SocketAddr> {
        self.peers.iter().filter(|(_, it)| it.has_session || it.has_copies()).map(|(_, it)| it.member.address)
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.peers.poll_action()
    }

    pub fn poll_grant(&mut self) -> Option<(u64, Grant)> {
        self.grants.pop()
    }

    /// One lender is asked for the members at each review.
    pub fn poll_members(&mut self) -> Option<Vec<Member>> {
        self.heard_members.take()
    }

    /// Says once for each review whether the job needs lenders that it does not reach.
    pub fn poll_lack_of_lenders(&mut self) -> Option<bool> {
        self.lacks_lenders.take()
    }

    pub fn poll_sync(&mut self) -> Option<(u64, Result<(), Unreachable>)> {
        self.syncs.ended.pop()
    }

    /// What the job's user should be told.
    pub fn poll_news(&mut self) -> std::vec::Drain<'_, String> {
        self.events.lines.drain(..)
    }

    /// Not if another lender that holds copies is lost already. Then the trouble may be the job's own, and this lender may
    /// have a last copy.
    fn can_do_without(&self, peer: Peer) -> bool {
        self.peers[peer].is_up() && !self.slabs.iter().flatten().any(|slab| slab.lacks_a_copy(&self.peers))
    }

    /// Takes a lender that moves no data for lost.
    fn handle_failing(&mut self, peer: Peer) {
        if self.can_do_without(peer) {
            self.peers.demand_probe(peer);
            self.handle_loss(peer, Loss::Silent);
            // Time to copy its slabs elsewhere, but not so long that a request which needs it back times out.
            self.peers.ignore(peer, 2 * self.peers.failing_after);
        }
    }

    fn reserved(&self) -> Reserved {
        let with =
            |bytes: fn(&Reservation) -> u64| self.granted_bytes + self.reservations.iter().map(bytes).sum::<u64>();
        Reserved {
            bytes: with(Reservation::bytes),
            asked_bytes: with(Reservation::asked_bytes),
            granted_bytes: self.granted_bytes,
        }
    }

    fn refusal(&self, bytes: u64) -> Refused {
        let is_cut_off = self.peers.is_cut_off();
        let silent_lenders =
            self.peers.iter().filter(|(_, it)| it.may_return() || (is_cut_off && it.is_silent())).count();
        let answering_hosts = self.peers.hosts(Lender::is_in_service).collect::<BTreeSet<_>>().len();
        Refused { bytes, silent_lenders, answering_hosts, limit_bytes: None, silent_jobs: SilentJobs::default() }
    }

    fn review(&mut self) {
        (self.reviews, self.review_at) = (self.reviews + 1, self.peers.now + REVIEW_PERIOD);
        for peer in self.pace.as_mut().map(|pace| pace.review(&mut self.peers)).unwrap_or_default() {
            self.events.handle_slow(peer, &self.peers);
        }
        let mut rack_rooms = RackRooms::of(&self.peers);
        let unparted_slabs = self.unparted_slabs();
        let may_part = self.rearranging.review_parting(unparted_slabs, self.peers.now);
        let needs_room =
            |it: &Replicas| it.needs_room(&self.peers) || (may_part && it.needs_room_to_part(&rack_rooms, &self.peers));
        let are_slabs_waiting = self.slabs.iter().flatten().any(|it| needs_room(it) && !it.is_busy());
        self.rearranging.handle_review(are_slabs_waiting, self.peers.now);
        if self.rearranging.is_making_room(self.peers.now) {
            // That room is meant for something else, or the rounds themselves part the copies.
            rack_rooms = RackRooms::default();
        }
        let mut risks = Risks::default();
        for replicas in self.slabs.iter_mut().flatten() {
            replicas.count_risks(&mut risks, &self.peers);
            if self.reviews.is_multiple_of(REVIEWS_PER_RETRY) {
                replicas.standbys.forget_declines();
            }
            if replicas.review(self.rearranging.are_slabs_waiting, &rack_rooms, &self.peers) {
                self.unsettled.insert(Slab::of(replicas.id));
            }
        }
        self.tell_releases();
        self.tell_shares();
        self.tell_moves();
        if self.peers.now >= self.members_at + LENDERS_LAG {
            let up: Vec<Peer> = self.peers.iter().filter(|(_, it)| it.is_up()).map(|(peer, _)| peer).collect();
            self.rng.choice(up).into_iter().for_each(|peer| self.peers.send(peer, Command::ListMembers));
        }
        self.lacks_lenders =
            Some(self.peers.is_cut_off() || self.slabs.iter().flatten().any(|it| it.is_hopeless(&self.peers)));
        self.events.handle_review(&risks, &self.peers);
        if self.view.read().risks != risks {
            self.view.change(|tables| tables.risks = risks);
        }
    }

    /// A lender that drains sees nothing until a whole slab is freed, and would take a slow move for none.
    fn tell_moves(&mut self) {
        let slabs = || self.slabs.iter().flatten();
        if !slabs().any(Replicas::is_being_copied) {
            return;
        }
        let holders = slabs().filter(|replicas| replicas.is_on_its_way()).flat_map(|replicas| replicas.copies.clone());
        let is_draining = |&peer: &Peer| self.peers[peer].is_up() && self.peers[peer].member.draining;
        for peer in BTreeSet::from_iter(holders.filter(is_draining)) {
            self.peers.send(peer, Command::NoteMoves);
        }
    }

    fn new_id(&mut self) -> SlabId {
        let slab = self.free_handles.pop().unwrap_or_else(|| {
            self.slabs.push(None);
            Slab(u32::try_from(self.slabs.len() - 1).expect("the cluster's capacity bounds the handles"))
        });
        self.peers.new_id(slab)
    }

    fn pursue(&mut self, mut reservation: Reservation) {
        match reservation.advance(&self.shortfall, &mut self.peers, &mut self.rng) {
            Progress::Waiting => self.reservations.push(reservation),
            // After a loss the first try cannot succeed, or not for long.
            Progress::NoRoom if reservation.is_spare && !self.is_a_lender_missed() => {
                self.refuse(&reservation, SilentJobs::default())
            }
            Progress::NoRoom => {
                reservation.is_waiting_for_room = true;
                self.reservations.push(reservation);
                self.rearranging.begin(self.peers.now);
            }
            Progress::Granted => {
                self.granted_bytes += reservation.bytes();
                let usable = self.peers.iter().filter(|(_, lender)| lender.takes_copies());
                let room_bytes = usable.map(|(_, lender)| lender.room.bytes).sum();
                self.view.change(|tables| {
                    tables.peak_reserved_bytes = tables.peak_reserved_bytes.max(self.granted_bytes);
                    tables.room_bytes = room_bytes;
                });
                let slabs = reservation.parts.iter().map(|part| Slab::of(part.id)).collect();
                for part in reservation.parts {
                    let (slab, copies) = (Slab::of(part.id), part.holders.iter().map(|&(peer, _)| peer).collect());
                    let replicas = Replicas::new(part.id, part.bytes, copies, part.standbys);
                    self.slabs[slab.index()].insert(replicas).is_expendable = reservation.placement.is_expendable;
                    self.unsettled.insert(slab);
                    self.publish(slab);
                }
                self.grants.push((reservation.ticket, Ok((slabs, reservation.placement))));
            }
        }
    }

    fn tell_drafts(&mut self) {
        if self.reservations.iter().any(|reservation| reservation.has_untold_pairs) {
            self.tell_shares();
            for reservation in &mut self.reservations {
                reservation.has_untold_pairs = false;
                if let Some(draft) = &mut reservation.draft {
                    draft.ask(&mut self.peers);
                }
            }
        }
    }

    fn is_a_lender_missed(&self) -> bool {
        self.shortfall.applies(&self.peers) || self.peers.iter().any(|(_, lender)| lender.lingers())
    }

    /// The reservation has nothing.
    fn refuse(&mut self, reservation: &Reservation, silent_jobs: SilentJobs) {
        self.has_waited_in_vain |= self.peers.now - reservation.began >= self.unreachable_timeout;
        self.free_handles.extend(reservation.parts.iter().map(|part| Slab::of(part.id)));
        self.grants.push((reservation.ticket, Err(Refused { silent_jobs, ..self.refusal(reservation.bytes()) })));
    }

    fn pursue_syncs(&mut self, single_bytes: u64) {
        if single_bytes == 0 {
            self.peers.standstill.handle_progress(self.peers.now);
            return self.syncs.call_the_roll(&mut self.peers);
        }
        let blame = |writing| {
            let tables = self.view.read();
            let mut routes = self.unsettled.iter().filter_map(|slab| tables.routes.get(slab.index())?.as_ref());
            routes.find(|route| route.writing == writing).map(|route| tables.blame(route, true))
        };
        if !self.syncs.is_empty() {
            blame(Writing::Replaceable).iter().for_each(|error| self.syncs.fail(error));
            self.syncs.await_repair(self.peers.now, self.unreachable_timeout, || blame(Writing::Stuck));
        }
    }

    fn unsettle(&mut self, is_affected: impl Fn(&Replicas) -> bool) {
        let affected = self.slabs.iter().flatten().filter(|replicas| is_affected(replicas));
        self.unsettled.extend(affected.map(|replicas| Slab::of(replicas.id)));
    }

    /// Starts what changes it can, the most pressing first, and publishes how things stand.
    /// Returns the size of the slabs that have fewer than two copies in reach.
    fn mend(&mut self) -> u64 {
        self.unsettled.extend(self.backlog.next_turn());
        let mut slabs: Vec<Slab> = self.unsettled.iter().copied().collect();
        slabs.sort_by_cached_key(|slab| {
            self.slabs[slab.index()].as_ref().map(|replicas| replicas.precedence(&self.peers))
        });
        let (mut risks, mut lacks_room) = (Risks::default(), false);
        let mut is_room_awaited = false;
        for slab in slabs {
            self.backlog.remove(slab);
            if let Some(replicas) = &mut self.slabs[slab.index()] {
                replicas.plan(&mut self.peers, &mut self.rng);
                if replicas.only_awaits_its_turn(&self.peers) {
                    let mut own_risks = Risks::default();
                    replicas.count_risks(&mut own_risks, &self.peers);
                    self.backlog.insert(slab, own_risks.under_replicated_bytes);
                    self.unsettled.remove(&slab);
                } else {
                    replicas.count_risks(&mut risks, &self.peers);
                }
                if replicas.awaits_room(&self.peers) {
                    lacks_room = true;
                    is_room_awaited |= replicas.is_urgent || !self.syncs.is_empty();
                }
            }
            if self.slabs[slab.index()].as_ref().is_none_or(|replicas| replicas.is_settled(&self.peers)) {
                self.unsettled.remove(&slab);
            }
            self.publish(slab);
        }
        let single_bytes = risks.under_replicated_bytes + self.backlog.under_replicated_bytes();
        self.events.handle_progress(single_bytes, lacks_room, self.peers.now);
        if is_room_awaited {
            self.ask_for_successors();
        }
        self.peers.publish();
        single_bytes
    }

    fn publish(&self, slab: Slab) {
        let route =
            self.slabs[slab.index()].as_ref().map(|replicas| replicas.route(&self.peers, self.unreachable_timeout));
        if self.view.read().routes.get(slab.index()) != Some(&route) {
            self.view.set_route(slab, route, self.slabs.len());
        }
    }
}
