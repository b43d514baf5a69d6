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
//! A pull takes as long as its slab is large. If every copy on the route is kept, as in a drain, writes that are waiting go on beside it:
//! to those copies, and to the new one. In a repair they wait. Nothing proves that the lost lender is dead, as a firewall may be what refuses
//! its callers. So it misses no write, and its copy alone outlives both the source and the target.
//!
//! Where [pulls fail](super::detours), the job carries the pieces from the source to the target. Nothing else differs: it fetches them only
//! after the source's fence.
//!
//! If no lender in the job's reach can take a repair, the copy that is left is *entrusted* to the lenders' caretakers, who may reach one.
//! The job goes on asking the lenders that have refused. It does so in one epoch, since each new one outdates the caretakers' clones.

mod change;
mod orphaned;
mod racks;
mod search;

use std::sync::Arc;
use std::time::Duration;

use arrayvec::ArrayVec;
use farside_wire::control::Claim;
use farside_wire::{Epoch, Risks, SlabId};
pub(super) use racks::RackRooms;
use racks::put_two_racks_first;

use super::layout::Spot;
use super::peers::{Lender, Peers};
use super::standby::Standbys;
use crate::protocol::view::{Copies, MAX_COPIES, Peer, Route, Slab, Writing};
use crate::protocol::write_count::WriteCount;

/// After so many failed pulls in a row a repair is hopeless, and the time that they took counts towards the unreachable timeout.
const HOPELESS_PULLS: u32 = 4;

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
    /// The dispatchers raise it.
    written: Arc<WriteCount>,
    pub copies: Copies,
    /// How many copies it should have: two, unless it is hot.
    pub wanted: usize,
    /// Lenders that it should move off if there is room to spare, as they are hot, slow or in the other copy's rack; or the one that a
    /// rearrangement moves it off.
    pub leaving: Copies,
    is_rearranging: bool,
    /// Writes are waiting for it.
    pub is_urgent: bool,
    /// See [`Placement::expendable`](super::Placement::expendable).
    pub is_expendable: bool,
    /// A change has failed to bring its copies into `epoch`, or a write of `epoch` may be astray.
    needs_fence: bool,
    /// The change that began `epoch` was refused by its target. So no write, no new copy and no pending pull has that epoch.
    is_epoch_unused: bool,
    pub standbys: Standbys,
    /// The latest search for a target found none with room, or found all of them busy.
    lacks_room: bool,
    is_queued: bool,
    /// The copies that have been left to the caretakers in this epoch.
    entrusted: Copies,
    /// The lenders that have had no room for it, until a [review](Self::review) forgets that.
    refusals: Vec<Peer>,
    failed_pulls: u32,
    /// If a repair has been called off, and no new copy has been made since: whether writes were waiting for the latest.
    called_off: Option<bool>,
    rests_until: Duration,
    /// Since it last had all its copies in reach, the time in which nothing could be done for it, as of `planned_at`.
    hopeless_for: Duration,
    planned_at: Option<Duration>,
    /// And the time that went into pulls which failed.
    failing_for: Duration,
    /// Since when it has lacked a copy, and has not just been waiting for a second host.
    lacking_since: Option<Duration>,
    change: Option<Change>,
}

impl Replicas {
    pub fn new(id: SlabId, bytes: u64, copies: Copies, standbys: Standbys) -> Self {
        Self {
            id,
            bytes,
            epoch: Epoch::default(),
            floor: Epoch::default(),
            written: Arc::default(),
            copies,
            wanted: 2,
            leaving: Copies::new(),
            is_rearranging: false,
            is_urgent: false,
            is_expendable: false,
            needs_fence: false,
            is_epoch_unused: false,
            standbys,
            lacks_room: false,
            is_queued: false,
            entrusted: Copies::new(),
            refusals: Vec::new(),
            failed_pulls: 0,
            called_off: None,
            rests_until: Duration::ZERO,
            hopeless_for: Duration::ZERO,
            planned_at: None,
            failing_for: Duration::ZERO,
            lacking_since: None,
            change: None,
        }
    }

    /// A repair may take any time, and so may the wait for its turn. Only the time without either counts against `timeout`.
    pub fn route(&self, peers: &Peers, timeout: Duration) -> Route {
        let reachable = self.reachable(peers).len();
        let new = self.change.as_ref().and_then(|change| change.new);
        let filling = new.filter(|new| new.stage == Stage::TakingWrites).map(|new| new.target);
        let failing_for = if self.failed_pulls >= HOPELESS_PULLS { self.failing_for } else { Duration::ZERO };
        let writing = if filling.is_some() || (self.is_at_rest() && reachable == self.copies.len()) {
            Writing::Open
        } else if self.is_expendable && reachable == 0 && !peers.is_cut_off() {
            Writing::Replaceable
        } else if self.awaits_second_host(peers) {
            Writing::Held
        } else if (self.hopeless_for + failing_for >= timeout && self.is_hopeless(peers))
            || self.has_stood_still_for(timeout, peers)
        {
            Writing::Stuck
        } else {
            Writing::Held
        };
        let (copies, lacks_room) = (self.copies.clone(), self.awaits_room(peers));
        Route {
            id: self.id,
            bytes: self.bytes,
            epoch: self.epoch,
            floor: self.floor,
            written: Arc::clone(&self.written),
            copies,
            filling,
            writing,
            lacks_room,
            awaits_repair: writing == Writing::Held && self.hosts_in_reach(peers) == 1 && !self.is_hopeless(peers),
            awaits_fence: writing != Writing::Open && !self.is_at_rest(),
        }
    }

    fn awaits_second_host(&self, peers: &Peers) -> bool {
        peers.awaits_second_host && self.lacks_room && self.hosts_in_reach(peers) == 1
    }

    /// A crowded source gets as much longer as it says that its requests take.
    fn has_stood_still_for(&self, time: Duration, peers: &Peers) -> bool {
        self.lacking_since.zip(peers.standstill.since()).is_some_and(|(own, all)| {
            let slowest_request = self.reachable(peers).iter().map(|&peer| peers[peer].slowest_request).sum();
            peers.now - own.max(all) >= time.saturating_add(slowest_request)
        })
    }

    /// Whether it has as many copies as it should, on lenders that stay.
    pub fn has_its_copies(&self, peers: &Peers) -> bool {
        self.is_at_rest() && self.copies.len() == self.wanted && self.staying(peers).len() == self.wanted
    }

    /// Whether there is nothing to do for it before the next review.
    pub fn is_settled(&self, peers: &Peers) -> bool {
        self.has_its_copies(peers) && !self.is_queued
    }

    /// Whether it needs a pull for which its lenders are too busy, and no write is waiting for it.
    pub fn only_awaits_its_turn(&self, peers: &Peers) -> bool {
        self.is_queued && self.change.is_none() && !self.is_urgent && !self.is_hopeless(peers)
    }

    /// Whether a new copy is being filled, at the first try. That fails if its bytes stand still.
    pub fn is_being_copied(&self) -> bool {
        let new = self.change.as_ref().and_then(|change| change.new);
        self.failed_pulls == 0 && new.is_some_and(|new| new.stage != Stage::Ordered)
    }

    /// Whether it has room for a new copy, and that is being filled or waits for its turn.
    pub fn is_on_its_way(&self) -> bool {
        !self.lacks_room && (self.is_being_copied() || (self.is_queued && self.failed_pulls == 0))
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
        let is_safe =
            peers.one_per_host(self.reachable(peers).into_iter().filter(|&it| peers[it].takes_copies())).len() >= 2;
        if is_safe && self.standbys.involves(|peer| peers[peer].takes_copies()) {
            self.standbys.release(peers);
        }
    }

    /// It no longer wants extra copies.
    pub fn cool(&mut self, peers: &Peers) {
        self.wanted = 2;
        if !self.is_rearranging {
            self.leaving.retain(|peer| peers[*peer].is_slow);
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
            let staying: Copies = goal.copies.into_iter().filter(|&copy| copy != target).collect();
            if !self.may_move_to(target, &staying, peers) || (new.is_carried && peers.detours.is_busy(false)) {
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

    /// Forgets who had no room. True if that may let it be made safer or faster.
    ///
    /// A mere drain remembers while it waits for its turn, or for the room that is being made. Otherwise a large one would ask in
    /// vain without a pause, and no room is made for slabs that are busy.
    pub fn review(&mut self, is_room_being_made: bool, rack_rooms: &RackRooms<'_>, peers: &Peers) -> bool {
        let is_pressing = self.lacks_a_copy(peers) || self.copies.iter().any(|&peer| peers[peer].is_abandoned());
        if is_pressing || !(self.is_queued || is_room_being_made) {
            self.refusals.clear();
        }
        let is_plain = !self.is_rearranging && self.wanted == 2;
        if is_plain {
            self.leaving = self.copies.iter().copied().filter(|&peer| peers[peer].is_slow).collect();
            if self.leaving.is_empty() && self.has_room_to_part(rack_rooms, peers) {
                self.leaving.push(self.copies[1]);
            }
        }
        !self.standbys.are_lasting(peers) || (is_plain && !self.leaving.is_empty())
    }

    pub fn request_fence(&mut self, failed_in: Epoch) {
        // If the write went to a copy that is being filled, the fence follows when that is complete.
        self.needs_fence |= failed_in == self.epoch;
    }

    /// Starts the change that brings it closer to being settled, if one can be started now.
    pub fn plan(&mut self, peers: &mut Peers, rng: &mut fastrand::Rng) {
        self.call_off_needless_repair(peers);
        if self.change.is_none() {
            self.plan_change(peers, rng);
        }
        self.let_writes_go_on(peers);
        let is_room_coming = self.lacks_room && peers.now < peers.room_is_coming_until;
        let is_waiting_in_vain = self.change.is_none() && self.is_hopeless(peers) && !is_room_coming;
        if let Some(then) = std::mem::replace(&mut self.planned_at, is_waiting_in_vain.then_some(peers.now)) {
            self.hopeless_for += peers.now - then;
        }
        self.lacking_since.get_or_insert(peers.now);
        if !self.lacks_a_copy(peers) || self.awaits_second_host(peers) {
            (self.hopeless_for, self.failing_for, self.lacking_since) = Default::default();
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
        let mut best_first = kept.clone();
        best_first.sort_by_key(|peer| (!staying.contains(peer), peers[*peer].is_abandoned()));
        let mut counted = peers.one_per_host(best_first);
        put_two_racks_first(&mut counted, |copy| !peers[copy].is_abandoned(), peers);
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
            // No room is made for speed.
            self.lacks_room = purpose != Some(Purpose::Speed);
        }
        if let Some(Search::Found(new)) = search {
            self.start(kept.clone(), Some(new), peers);
        } else if may_drop_copies && staying.len() >= self.wanted && self.copies.len() > self.wanted {
            self.start(staying.into_iter().take(self.wanted).collect(), None, peers);
        } else if may_drop_copies && self.lacks_room && self.copies.len() > 2 {
            // A drain has overtaken an earlier move. Room is made only for a slab that has a spot, and so just two copies.
            self.start(counted.into_iter().take(2).collect(), None, peers);
        } else if counted.len() >= 2 && (self.needs_fence || reachable != self.copies) {
            // Two copies are enough to let writes go on meanwhile.
            self.start(reachable, None, peers);
        } else if counted.len() < 2 && self.lacks_room {
            self.entrust(reachable, peers);
        }
    }

    fn is_at_rest(&self) -> bool {
        !self.needs_fence && self.change.is_none()
    }

    /// A lender whose copy has to be replaced.
    fn lost(&self, peers: &Peers) -> Option<Peer> {
        self.copies.iter().copied().find(|&peer| !peers[peer].is_up())
    }

    /// Whether one is lost, or has been moved by its lender and not found yet.
    pub fn lacks_a_copy(&self, peers: &Peers) -> bool {
        self.lost(peers).is_some() || self.hosts_in_reach(peers) < 2
    }

    fn reachable(&self, peers: &Peers) -> Copies {
        self.copies.iter().copied().filter(|&peer| peers[peer].is_up()).collect()
    }

    fn stays(&self, peer: Peer, peers: &Peers) -> bool {
        peers[peer].is_up() && !peers[peer].member.draining && !self.leaving.contains(&peer)
    }

    /// The copies that are to stay, each on a host of its own. The first two are in different racks, if any two are.
    fn staying(&self, peers: &Peers) -> Copies {
        let mut staying = peers.one_per_host(self.copies.iter().copied().filter(|&peer| self.stays(peer, peers)));
        put_two_racks_first(&mut staying, |_| true, peers);
        staying
    }

    fn hosts_in_reach(&self, peers: &Peers) -> usize {
        peers.one_per_host(self.reachable(peers)).len()
    }

    pub fn is_hopeless(&self, peers: &Peers) -> bool {
        let reachable = self.hosts_in_reach(peers);
        reachable == 0 || (reachable == 1 && (self.lacks_room || self.failed_pulls >= HOPELESS_PULLS))
    }
}

/// `None` if the slab has been released.
pub(super) fn find(slabs: &mut [Option<Replicas>], id: SlabId) -> Option<&mut Replicas> {
    slabs.get_mut(Slab::of(id).index())?.as_mut().filter(|replicas| replicas.id == id)
}
