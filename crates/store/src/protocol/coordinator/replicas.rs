//! One slab's copies, and the one way in which they change.
//!
//! A change raises the epoch and holds the slab's writes; fences the copies that are to be kept; has at most one new
//! copy pulled from a fenced one; and only then replaces the route, and frees what is no longer on it. Failover,
//! draining, spreading a hot slab and merely fencing off a broken connection are all such changes. One that fails at
//! any point leaves the old copies on the route, none of which has missed a completed write.
//!
//! Every route spans two hosts, and a write goes to all copies on it. A new copy shares a host only with one that it replaces. Until
//! that is dropped the two count as one, so if the other host is lost meanwhile, writes wait for a repair.
//!
//! A pull takes as long as its slab is large. If every copy on the route is kept, as in a drain, writes that are waiting go on
//! beside it: to those copies and then to the new one. In a repair they wait. The new copy cannot be read until it is complete, so
//! a write would not outlive the source; and the lost lender's copy, which may yet turn out to be the last, would miss it.
//!
//! Where [pulls fail](super::detours), the job carries the pieces from the source to the target. Nothing else differs: it fetches them only
//! after the source's fence, and each only once the target has said that it expects it.

use std::cmp::Reverse;
use std::time::Duration;

use arrayvec::ArrayVec;
use farside_wire::control::{CARRIED_PIECES, Claim, Command, Outcome, Place, Pull};
use farside_wire::{Epoch, Risks, SlabId};

use super::layout::Spot;
use super::peers::{Lender, Peers};
use super::standby::Standbys;
use crate::protocol::view::{Copies, MAX_COPIES, Peer, Route, Slab, Writing};

/// Few, so that each pull is soon done. A source keeps the last of them for a slab that writes are waiting for.
const MAX_PULLS_PER_LENDER: usize = 2;
/// How long a lender that failed to pull is not asked again.
const SHUN_FOR: Duration = Duration::from_millis(500);
/// After so many failed pulls in a row a repair is hopeless, and the time that they took counts towards the unreachable timeout.
const HOPELESS_PULLS: u32 = 4;
/// Whatever is known of its lenders, one in so many tries for a slab is carried: one before its repair is hopeless.
const TRIES_PER_CARRY: u32 = HOPELESS_PULLS - 1;
/// A source may be silent for this many times the patience, and twice as long after each failure until it is hopeless.
/// If it is silent for the job too, the pull is called off sooner.
const PULL_PATIENCES: u32 = 2;
/// A source that still shakes hands may be silent for at least this many times as long in all.
const SILENCE_FACTOR: u32 = 4;
/// A pull may hold writes. So after one has failed that was no repair, the next waits this many times as long as it took.
const REST_FACTOR: u32 = 4;

#[derive(Clone, Copy, Debug)]
struct NewCopy {
    source: Peer,
    target: Peer,
    claim: Claim,
    is_carried: bool,
    began: Duration,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Ordered,
    /// The target has said that the copy exists.
    Begun,
    TakingWrites,
    Complete,
}

#[derive(Debug)]
struct Change {
    kept: Copies,
    unfenced: Copies,
    new: Option<NewCopy>,
}

/// Why a slab needs one more copy.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Repair,
    Drain,
    /// A drain from this lender, which is left as if it had crashed.
    LastDrain(Peer),
    Speed,
}

/// Which of a target's memory a new copy would take.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Memory {
    Unpromised,
    PromisedToThisSlab,
    /// The last resort of a repair. It may be refused, as the job does not know against whose loss that was promised.
    PromisedToOthers,
}

enum Search {
    Found(NewCopy),
    Busy,
    NoRoom,
}

#[derive(Debug)]
pub(super) struct Replicas {
    pub id: SlabId,
    pub bytes: u64,
    epoch: Epoch,
    /// The latest epoch in which writes were let go. Any complete copy that is no older holds them all, whoever has made it.
    floor: Epoch,
    pub copies: Copies,
    /// How many copies it should have: two, unless it is hot.
    pub wanted: usize,
    /// Lenders so hot that it should move off them, if there is room to spare; or the one that a rearrangement moves it off.
    pub leaving: Copies,
    is_rearranging: bool,
    /// Writes are waiting for it.
    pub is_urgent: bool,
    /// A change has failed to bring its copies into `epoch`, or a write of `epoch` may be astray.
    needs_fence: bool,
    pub standbys: Standbys,
    /// The latest search for a target found none with room, or found all of them busy.
    lacks_room: bool,
    is_queued: bool,
    /// The lenders that have had no room for it since the last review.
    refusals: Vec<Peer>,
    failed_pulls: u32,
    rests_until: Duration,
    /// Since it last had all its copies in reach, the time in which nothing could be done for it, as of `planned_at`.
    hopeless_for: Duration,
    planned_at: Option<Duration>,
    change: Option<Change>,
}

impl Replicas {
    pub fn new(id: SlabId, bytes: u64, copies: Copies, standbys: Standbys) -> Self {
        Self {
            id,
            bytes,
            epoch: Epoch::default(),
            floor: Epoch::default(),
            copies,
            wanted: 2,
            leaving: Copies::new(),
            is_rearranging: false,
            is_urgent: false,
            needs_fence: false,
            standbys,
            lacks_room: false,
            is_queued: false,
            refusals: Vec::new(),
            failed_pulls: 0,
            rests_until: Duration::ZERO,
            hopeless_for: Duration::ZERO,
            planned_at: None,
            change: None,
        }
    }

    /// A repair may take any time, and so may the wait for its turn. Only the time without either counts against `timeout`.
    pub fn route(&self, peers: &Peers, timeout: Duration) -> Route {
        let reachable = self.reachable(peers).len();
        let new = self.change.as_ref().and_then(|change| change.new);
        let filling = new.filter(|new| new.stage == Stage::TakingWrites).map(|new| new.target);
        let writing = if filling.is_some() || (self.is_at_rest() && reachable == self.copies.len()) {
            Writing::Open
        } else if self.hopeless_for >= timeout && self.is_hopeless(peers) {
            Writing::Stuck
        } else {
            Writing::Held
        };
        let (copies, lacks_room) = (self.copies.clone(), self.awaits_room(peers));
        Route { id: self.id, bytes: self.bytes, epoch: self.epoch, copies, filling, writing, lacks_room }
    }

    /// Whether it has as many copies as it should, on lenders that stay.
    pub fn has_its_copies(&self, peers: &Peers) -> bool {
        self.is_at_rest() && self.copies.len() == self.wanted && self.staying(peers) == self.copies
    }

    /// Whether there is nothing to do for it before the next review.
    pub fn is_settled(&self, peers: &Peers) -> bool {
        self.has_its_copies(peers) && !self.is_queued
    }

    /// Whether it needs a pull for which its lenders are too busy, and no write is waiting for it.
    pub fn only_awaits_its_turn(&self, peers: &Peers) -> bool {
        self.is_queued && self.change.is_none() && !self.is_urgent && !self.is_hopeless(peers)
    }

    /// Sorts first the slabs that writes are waiting for, and then those that have lost a copy.
    pub fn precedence(&self, peers: &Peers) -> impl Ord + use<> {
        (!self.is_urgent, self.hosts_in_reach(peers) >= 2)
    }

    /// Whether it has one copy, and no lender on another host has room for a second, not even one that is silent for now.
    pub fn awaits_room(&self, peers: &Peers) -> bool {
        let may_have_room = |(peer, lender): (Peer, &Lender)| {
            lender.may_return()
                && !lender.seems_dead()
                && lender.room.free_bytes >= self.bytes
                && !self.copies.iter().any(|&it| it == peer || (peers[it].is_up() && peers.share_a_host(it, peer)))
        };
        self.lacks_room && self.hosts_in_reach(peers) == 1 && !peers.iter().any(may_have_room)
    }

    pub fn count_risks(&self, risks: &mut Risks, peers: &Peers) {
        let hosts = self.reachable(peers).into_iter().map(|peer| peers[peer].member.host.as_str());
        risks.count(self.bytes, &hosts.collect::<ArrayVec<_, MAX_COPIES>>(), self.standbys.are_sound(peers));
    }

    /// Gives up its standby, unless it is about to need it, or that would free nothing.
    pub fn waive_standby(&mut self, peers: &mut Peers) {
        let is_safe = peers.one_per_host(self.copies.iter().copied().filter(|&it| peers[it].takes_copies())).len() >= 2;
        if is_safe && self.standbys.involves(|peer| peers[peer].takes_copies()) {
            self.standbys.release(peers);
        }
    }

    /// It no longer wants extra copies.
    pub fn cool(&mut self) {
        self.wanted = 2;
        if !self.is_rearranging {
            self.leaving.clear();
        }
    }

    /// Whether it has found no room for a copy that it must have, not even in the slack.
    pub fn needs_room_for_a_copy(&self, peers: &Peers) -> bool {
        self.awaits_room(peers) || (self.lacks_room && self.copies.iter().any(|&peer| peers[peer].is_abandoned()))
    }

    /// Whether it has found no room for something: a copy, or a standby that lasts.
    /// Without a standby it keeps a copy that it should drop.
    pub fn needs_room(&self, peers: &Peers) -> bool {
        let Some(&pair) = peers.one_per_host(self.copies.clone()).first_chunk() else { return false };
        let lacks_standby = self.standbys.are_lacking(pair, peers);
        let is_away = self.lost(peers).is_some() && !self.awaits_room(peers);
        !is_away && (self.lacks_room || lacks_standby || self.copies.len() > self.wanted)
    }

    /// Where it is, if a rearrangement may move it now.
    pub fn spot(&self, peers: &Peers) -> Option<Spot> {
        let copies: [Peer; 2] = self.copies[..].try_into().ok()?;
        let is_still = !self.is_busy() && !self.is_queued && self.wanted == 2 && self.leaving.is_empty();
        let is_pair = !peers.share_a_host(copies[0], copies[1]);
        let is_movable = is_still && is_pair && (self.lost(peers).is_none() || self.awaits_room(peers));
        let standby = |copy| self.standbys.lender_for(copy).filter(|&peer| peers[peer].is_up());
        is_movable.then(|| Spot { copies, standbys: copies.map(standby) })
    }

    /// Starts a step of a rearrangement: from its [`Self::spot`], to one that has at least one of the same copies.
    pub fn move_to(&mut self, goal: Spot, claim: Claim, peers: &mut Peers) {
        self.refusals.clear();
        if self.lost(peers).is_some() {
            // A repair finds the room by itself.
            return;
        }
        if let Some(&target) = goal.copies.iter().find(|peer| !self.copies.contains(peer)) {
            let source = self.copies.iter().copied().min_by_key(|&peer| peers[peer].pulls_out).expect("it has two");
            let new = self.order(source, target, claim, peers);
            if new.is_carried && peers.detours.is_busy(false) {
                return;
            }
            self.leaving = self.copies.iter().copied().filter(|peer| !goal.copies.contains(peer)).collect();
            self.is_rearranging = true;
            self.start(self.copies.clone(), Some(new), peers);
        } else {
            self.standbys.release_unsound(goal, peers);
        }
        self.standbys.planned = Some(goal);
    }

    /// Whether its lenders' books are about to change.
    pub fn is_busy(&self) -> bool {
        self.change.is_some() || self.standbys.is_asking() || self.standbys.planned.is_some()
    }

    /// Forgets who had no room. True if that may let it be made safer.
    pub fn review(&mut self, peers: &Peers) -> bool {
        self.refusals.clear();
        !self.standbys.are_lasting(peers)
    }

    pub fn request_fence(&mut self, failed_in: Epoch) {
        // If the write went to a copy that is being filled, the fence follows when that is complete.
        self.needs_fence |= failed_in == self.epoch;
    }

    /// Starts the change that brings it closer to being settled, if one can be started now.
    pub fn plan(&mut self, peers: &mut Peers, rng: &mut fastrand::Rng) {
        if self.change.is_none() {
            self.plan_change(peers, rng);
        }
        self.let_writes_go_on(peers);
        let is_waiting_in_vain = self.change.is_none() && self.is_hopeless(peers);
        if let Some(then) = std::mem::replace(&mut self.planned_at, is_waiting_in_vain.then_some(peers.now)) {
            self.hopeless_for += peers.now - then;
        }
        if !self.lacks_a_copy(peers) {
            self.hopeless_for = Duration::ZERO;
        }
    }

    fn let_writes_go_on(&mut self, peers: &Peers) {
        if let Some(Change { kept, unfenced, new: Some(new @ NewCopy { stage: Stage::Begun, .. }) }) = &mut self.change
            && self.is_urgent
            && unfenced.is_empty()
            && kept.len() == self.copies.len()
            && peers.one_per_host(kept.clone()).len() >= 2
        {
            (new.stage, self.floor) = (Stage::TakingWrites, self.epoch);
        }
    }

    fn plan_change(&mut self, peers: &mut Peers, rng: &mut fastrand::Rng) {
        if self.is_rearranging && (self.copies.len() <= 2 || self.staying(peers).len() < 2) {
            // The step has been taken, or has failed.
            (self.is_rearranging, self.leaving, self.standbys.planned) = Default::default();
        }
        let (reachable, staying) = (self.reachable(peers), self.staying(peers));
        let abandoned = reachable.iter().copied().find(|&peer| peers[peer].is_abandoned());
        let kept = if staying.len() >= 2 { &staying } else { &reachable };
        let counted = peers.one_per_host(kept.clone());
        self.standbys.planned.take_if(|_| counted.len() < 2);
        let may_drop_copies = match counted[..] {
            [] => return,
            [_] => false,
            [first, second, ..] => {
                // The lender that is left can stand by, unless it has promised too much. Then the drop is what mends that.
                let is_overpromised =
                    |&peer: &Peer| peer != first && peer != second && peers[peer].room.is_overpromised;
                let may_do_without =
                    self.is_rearranging || abandoned.is_some() || reachable.iter().any(is_overpromised);
                self.standbys.tend([first, second], &self.copies, peers, rng)
                    || (may_do_without && !self.standbys.is_asking())
            }
        };
        // Reads that go to a hot lender hold their threads up. So its copy waits for the new standby, but for no further pull.
        if staying.len() >= 2 && self.copies.iter().any(|peer| self.leaving.contains(peer)) {
            if may_drop_copies {
                return self.start(staying, None, peers);
            } else if self.standbys.is_asking() && !self.needs_fence && reachable == self.copies {
                return;
            }
        }
        let purpose = if counted.len() < 2 {
            Some(Purpose::Repair)
        } else if peers.one_per_host(kept.iter().copied().filter(|&peer| !peers[peer].member.draining)).len() < 2 {
            Some(abandoned.map_or(Purpose::Drain, Purpose::LastDrain))
        } else {
            (staying.len() < self.wanted).then_some(Purpose::Speed)
        };
        let search = purpose.map(|purpose| self.search(purpose, kept, &staying, peers, rng));
        (self.lacks_room, self.is_queued) =
            (matches!(search, Some(Search::NoRoom)), matches!(search, Some(Search::Busy)));
        if self.lacks_room && staying.len() < self.wanted {
            self.wanted = staying.len().max(2);
            if staying.len() < 2 {
                self.leaving.clear();
            }
        }
        if let Some(Search::Found(new)) = search {
            self.start(kept.clone(), Some(new), peers);
        } else if may_drop_copies && staying.len() >= self.wanted && self.copies.len() > self.wanted {
            self.start(staying.into_iter().take(self.wanted).collect(), None, peers);
        } else if counted.len() >= 2 && (self.needs_fence || reachable != self.copies) {
            // Two copies are enough to let writes go on meanwhile.
            self.start(reachable, None, peers);
        }
    }

    /// Returns the bytes that were copied, if this completes a change.
    pub fn handle_fenced(&mut self, peer: Peer, epoch: Epoch, peers: &mut Peers) -> Option<u64> {
        let change = self.change.as_mut().filter(|_| epoch == self.epoch)?;
        change.unfenced.retain(|unfenced| *unfenced != peer);
        if let Some(new) = change.new.filter(|new| new.source == peer) {
            let pull = Pull {
                slab: self.id,
                epoch,
                bytes: self.bytes,
                source: peers[peer].member.id,
                address: peers[peer].member.address,
                claim: new.claim,
                patience: self.pull_patience(peers),
                longest_silence: self.longest_silence(peer, peers),
                is_carried: new.is_carried,
            };
            peers.send(new.target, Command::Pull(pull));
        }
        self.commit(peers)
    }

    pub fn handle_pulling(&mut self, peer: Peer, epoch: Epoch, peers: &mut Peers) {
        let first = Place { slab: self.id, epoch, index: 0 };
        let Some(new) = self.new_copy(epoch).filter(|new| new.target == peer) else { return };
        new.stage = Stage::Begun;
        if new.is_carried {
            (0..CARRIED_PIECES).for_each(|index| peers.send(new.source, Command::Fetch(first.ahead(index))));
        }
    }

    /// The lender that the piece should go to, if it is still wanted.
    pub fn handle_fetched(&mut self, peer: Peer, place: Place) -> Option<Peer> {
        self.new_copy(place.epoch).filter(|new| new.source == peer).map(|new| new.target)
    }

    /// Returns the bytes that were copied, if this completes a change.
    pub fn handle_delivered(&mut self, peer: Peer, place: Place, peers: &mut Peers) -> Option<u64> {
        let (bytes, further) = (self.bytes, place.ahead(CARRIED_PIECES));
        let new = self.new_copy(place.epoch).filter(|new| new.target == peer)?;
        if further.is_within(bytes) {
            peers.send(new.source, Command::Fetch(further));
        } else if !place.ahead(1).is_within(bytes) {
            new.stage = Stage::Complete;
        }
        self.commit(peers)
    }

    /// Returns the bytes that were copied, if this completes a change.
    pub fn handle_pulled(&mut self, peer: Peer, epoch: Epoch, outcome: &Outcome, peers: &mut Peers) -> Option<u64> {
        let new = self.new_copy(epoch).filter(|new| new.target == peer)?;
        if matches!(outcome, Outcome::Pulled(..)) {
            new.stage = Stage::Complete;
        } else if matches!(outcome, Outcome::NoRoomToPull(..)) {
            self.refusals.push(peer);
            self.abort(peers);
        } else {
            let new = *new;
            self.fail(new, peers);
        }
        self.commit(peers)
    }

    /// The session with a lender has ended, so what it was asked will not be answered.
    pub fn handle_loss(&mut self, peer: Peer, peers: &mut Peers) {
        self.standbys.handle_loss(peer, peers);
        let takes_part = |change: &Change| change.kept.contains(&peer) || change.new.is_some_and(|n| n.target == peer);
        let is_carried_by = |new: &NewCopy| new.is_carried && [new.source, new.target].contains(&peer);
        if let Some(new) = self.change.as_ref().and_then(|change| change.new).filter(is_carried_by) {
            self.fail(new, peers);
        } else if self.change.as_ref().is_some_and(takes_part) {
            self.abort(peers);
        }
    }

    /// The lender has said that it has no copy, or no good one. Its caretaker has moved that, and the others will tell where.
    pub fn handle_missing(&mut self, peer: Peer, peers: &mut Peers) {
        let place = self.copies.iter().position(|&copy| copy == peer);
        if place.is_some() || self.change.as_ref().and_then(|change| change.new).is_some_and(|new| new.target == peer) {
            self.abort(peers);
        }
        place.into_iter().for_each(|place| peers.forget(self.copies.remove(place)));
    }

    /// The lender has a complete copy in `epoch`, which the job may not know of, or which may be frozen.
    pub fn adopt(&mut self, peer: Peer, epoch: Epoch, peers: &mut Peers) {
        if epoch < self.floor {
            self.handle_missing(peer, peers);
            return peers.send_surely(peer, Command::Free { slab: self.id, floor: Some(self.floor) });
        }
        self.abort(peers);
        self.epoch = self.epoch.next();
        if !self.copies.contains(&peer) {
            if self.copies.is_full() {
                let Some(place) = self.copies.iter().position(|&copy| !peers[copy].is_up()) else {
                    return peers.send_surely(peer, Command::Free { slab: self.id, floor: Some(self.epoch) });
                };
                peers.free(self.copies.remove(place), self.id, Some(self.floor));
            }
            peers.charge(peer, 0);
            self.copies.push(peer);
        }
        // So that it can be read, even if no change can begin. No write goes in this epoch.
        self.fence(peer, peers);
    }

    pub fn release(mut self, peers: &mut Peers) {
        self.abort(peers);
        self.standbys.release(peers);
        self.copies.iter().for_each(|&peer| peers.free(peer, self.id, None));
    }

    fn fence(&self, peer: Peer, peers: &mut Peers) {
        peers.send(peer, Command::Fence { slab: self.id, epoch: self.epoch, floor: self.floor });
    }

    /// The one that is being made, if that was ordered in `epoch`.
    fn new_copy(&mut self, epoch: Epoch) -> Option<&mut NewCopy> {
        self.change.as_mut()?.new.as_mut().filter(|_| epoch == self.epoch)
    }

    /// The next try goes the other way: through the job after a pull, and by a pull after that.
    fn fail(&mut self, NewCopy { source, target, is_carried, began, .. }: NewCopy, peers: &mut Peers) {
        let took = peers.now - began;
        if self.lacks_a_copy(peers) {
            // One of the first may have gone well for a long time, and then met with an accident.
            let is_early = self.failed_pulls < HOPELESS_PULLS;
            self.hopeless_for += if is_early { took.min(self.longest_silence(source, peers)) } else { took };
        } else {
            self.rests_until = peers.now + took * REST_FACTOR;
        }
        self.failed_pulls += 1;
        peers[target].shunned_until = peers.now + SHUN_FOR;
        if is_carried {
            [source, target].into_iter().for_each(|peer| peers.detours.forget(peer));
        } else {
            peers.detours.handle_failed_pull([source, target], took, peers.now);
        }
        self.abort(peers);
    }

    fn pull_patience(&self, peers: &Peers) -> Duration {
        peers.patience * (PULL_PATIENCES << self.failed_pulls.min(HOPELESS_PULLS))
    }

    fn longest_silence(&self, source: Peer, peers: &Peers) -> Duration {
        peers.failing_after.max(self.pull_patience(peers) * SILENCE_FACTOR) + peers[source].slowest_request
    }

    fn is_at_rest(&self) -> bool {
        !self.needs_fence && self.change.is_none()
    }

    /// A lender whose copy has to be replaced.
    fn lost(&self, peers: &Peers) -> Option<Peer> {
        self.copies.iter().copied().find(|&peer| !peers[peer].is_up())
    }

    /// Whether one is lost, or has been moved by its lender and not found yet.
    fn lacks_a_copy(&self, peers: &Peers) -> bool {
        self.lost(peers).is_some() || self.hosts_in_reach(peers) < 2
    }

    fn reachable(&self, peers: &Peers) -> Copies {
        self.copies.iter().copied().filter(|&peer| peers[peer].is_up()).collect()
    }

    fn stays(&self, peer: Peer, peers: &Peers) -> bool {
        peers[peer].is_up() && !peers[peer].member.draining && !self.leaving.contains(&peer)
    }

    /// The copies that are to stay, each on a host of its own.
    fn staying(&self, peers: &Peers) -> Copies {
        peers.one_per_host(self.copies.iter().copied().filter(|&peer| self.stays(peer, peers)))
    }

    fn hosts_in_reach(&self, peers: &Peers) -> usize {
        peers.one_per_host(self.reachable(peers)).len()
    }

    pub fn is_hopeless(&self, peers: &Peers) -> bool {
        let reachable = self.hosts_in_reach(peers);
        reachable == 0 || (reachable == 1 && (self.lacks_room || self.failed_pulls >= HOPELESS_PULLS))
    }

    /// The memory that a lender seems to have for a new copy.
    fn memory_on(&self, peer: Peer, purpose: Purpose, peers: &Peers) -> Option<Memory> {
        let is_replaced = |copy: Peer| match purpose {
            Purpose::Repair => !peers[copy].is_up(),
            Purpose::Drain | Purpose::LastDrain(_) => peers[copy].member.draining,
            Purpose::Speed => true,
        };
        let is_standby =
            self.copies.iter().any(|&copy| is_replaced(copy) && self.standbys.lender_for(copy) == Some(peer));
        let lender = &peers[peer];
        let may_take_slack = matches!(purpose, Purpose::Repair | Purpose::LastDrain(_));
        // A copy on a draining lender must move again, but is better than none.
        if !(lender.takes_copies()
            || (purpose == Purpose::Repair && lender.is_up() && (is_standby || lender.member.draining)))
        {
            return None;
        }
        if purpose == Purpose::Speed {
            // A copy that is only for speed must not take memory that an allocation could need.
            let has_spare = lender.room.bytes >= self.bytes + lender.member.capacity_bytes / 4;
            (has_spare && !self.leaving.contains(&peer)).then_some(Memory::Unpromised)
        } else if lender.room.bytes >= self.bytes {
            Some(Memory::Unpromised)
        } else if self.refusals.contains(&peer) {
            None
        } else if is_standby && (may_take_slack || !lender.room.is_overpromised) {
            Some(Memory::PromisedToThisSlab)
        } else {
            (may_take_slack && lender.room.free_bytes >= self.bytes).then_some(Memory::PromisedToOthers)
        }
    }

    /// Looks for a source among the copies to be `kept`, and a target for one more.
    fn search(
        &self,
        purpose: Purpose,
        kept: &[Peer],
        staying: &[Peer],
        peers: &Peers,
        rng: &mut fastrand::Rng,
    ) -> Search {
        if purpose != Purpose::Repair && peers.now < self.rests_until {
            return Search::Busy;
        }
        let source =
            kept.iter().copied().min_by_key(|peer| (self.leaving.contains(peer), peers[*peer].pulls_out, rng.u32(..)));
        let Some(source) =
            source.filter(|&peer| peers[peer].pulls_out + usize::from(!self.is_urgent) < MAX_PULLS_PER_LENDER)
        else {
            return Search::Busy;
        };
        let others = if purpose == Purpose::Repair { kept } else { staying };
        let candidates = peers.iter().filter(|&(peer, _)| {
            !self.copies.contains(&peer)
                && kept.len() < MAX_COPIES
                && !others.iter().any(|&it| peers.share_a_host(it, peer))
        });
        let candidates =
            candidates.filter_map(|(peer, lender)| Some((peer, lender, self.memory_on(peer, purpose, peers)?)));
        let is_shunned = |lender: &Lender| peers.now < lender.shunned_until;
        let target = candidates.min_by_key(|&(_, lender, memory)| {
            // All the jobs on a hot lender move at once, and would make the emptiest one the next.
            let emptiness = if purpose == Purpose::Speed { 0 } else { lender.emptiness() };
            let is_last_resort = (memory == Memory::PromisedToOthers, lender.member.draining);
            let is_stranger = purpose != Purpose::Speed && !others.iter().any(|it| lender.partners.contains(it));
            (is_shunned(lender), is_last_resort, is_stranger, lender.pulls_in, Reverse(emptiness), rng.u32(..))
        });
        match target {
            None => Search::NoRoom,
            Some((_, lender, _)) if is_shunned(lender) || lender.pulls_in >= MAX_PULLS_PER_LENDER => Search::Busy,
            Some((target, _, memory)) => {
                let id = |peer: Peer| peers[peer].member.id;
                let claim = match (purpose, memory, self.lost(peers)) {
                    (_, Memory::Unpromised, _) => Claim::Unpromised,
                    (Purpose::Repair, _, Some(lost)) => Claim::Repair(id(lost)),
                    (Purpose::LastDrain(left), Memory::PromisedToThisSlab, _) => Claim::Repair(id(left)),
                    (Purpose::LastDrain(left), ..) => Claim::Shortfall(id(left)),
                    _ => Claim::Unpromised,
                };
                let new = self.order(source, target, claim, peers);
                if new.is_carried && peers.detours.is_busy(self.is_urgent) { Search::Busy } else { Search::Found(new) }
            }
        }
    }

    fn order(&self, source: Peer, target: Peer, claim: Claim, peers: &Peers) -> NewCopy {
        let is_carried = (self.failed_pulls + 1).is_multiple_of(TRIES_PER_CARRY)
            || peers.detours.is_needed([source, target], peers.now);
        NewCopy { source, target, claim, is_carried, began: peers.now, stage: Stage::Ordered }
    }

    fn start(&mut self, kept: Copies, new: Option<NewCopy>, peers: &mut Peers) {
        let route = kept.iter().copied().chain(new.map(|new| new.target));
        assert!(peers.one_per_host(route).len() >= 2, "a route has copies on two hosts");
        (self.epoch, self.needs_fence) = (self.epoch.next(), false);
        kept.iter().for_each(|&peer| self.fence(peer, peers));
        if let Some(NewCopy { source, target, is_carried, .. }) = new {
            peers.detours.carried += usize::from(is_carried);
            peers.charge(target, self.bytes);
            peers[source].pulls_out += 1;
            peers[target].pulls_in += 1;
        }
        self.change = Some(Change { unfenced: kept.clone(), kept, new });
    }

    fn commit(&mut self, peers: &mut Peers) -> Option<u64> {
        let is_ready = |change: &mut Change| {
            change.unfenced.is_empty() && change.new.is_none_or(|new| new.stage == Stage::Complete)
        };
        let Change { mut kept, new, .. } = self.change.take_if(is_ready)?;
        if let Some(new) = new {
            new.end(peers);
            kept.push(new.target);
            self.failed_pulls = 0;
        }
        self.floor = self.epoch;
        self.copies
            .iter()
            .filter(|peer| !kept.contains(peer))
            .for_each(|&it| peers.free(it, self.id, Some(self.floor)));
        (self.copies, self.is_urgent) = (kept, false);
        self.hopeless_for = Duration::ZERO;
        Some(if new.is_some() { self.bytes } else { 0 })
    }

    fn abort(&mut self, peers: &mut Peers) {
        self.needs_fence = true;
        if let Some(new) = self.change.take().and_then(|change| change.new) {
            new.end(peers);
            peers.free(new.target, self.id, Some(self.floor));
        }
    }
}

impl NewCopy {
    fn end(self, peers: &mut Peers) {
        peers.detours.carried -= usize::from(self.is_carried);
        peers[self.source].pulls_out -= 1;
        peers[self.target].pulls_in -= 1;
    }
}

/// `None` if the slab has been released.
pub(super) fn find(slabs: &mut [Option<Replicas>], id: SlabId) -> Option<&mut Replicas> {
    slabs.get_mut(Slab::of(id).index())?.as_mut().filter(|replicas| replicas.id == id)
}
