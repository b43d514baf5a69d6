//! One slab's copies, and the one way in which they change.
//!
//! A change raises the epoch and holds the slab's writes; fences the copies that are to be kept; has at most one new
//! copy pulled from a fenced one; and only then replaces the route, and frees what is no longer on it. Failover,
//! draining, spreading a hot slab and merely fencing off a broken connection are all such changes. One that fails at
//! any point leaves the old copies on the route, none of which has missed a completed write.

use std::cmp::Reverse;
use std::time::Duration;

use farside_wire::control::{Command, Pull};
use farside_wire::{Epoch, SlabId};

use super::peers::Peers;
use crate::protocol::view::{Copies, MAX_COPIES, Peer, Route, Slab, Writing};

/// Few, so that each pull is soon done. A source keeps the last of them for a slab that writes are waiting for.
const MAX_PULLS_PER_LENDER: usize = 2;
/// How long a lender that failed to pull is not asked again.
const SHUN_FOR: Duration = Duration::from_millis(500);
/// After so many failed pulls in a row, writes start to count the slab as unreachable.
const HOPELESS_PULLS: u32 = 4;
/// A source may be silent for this many times the patience. If it is for the job too, the pull is called off sooner.
const PULL_PATIENCES: u32 = 2;

#[derive(Clone, Copy, Debug)]
struct NewCopy {
    source: Peer,
    target: Peer,
    is_done: bool,
}

#[derive(Debug)]
struct Change {
    kept: Copies,
    unfenced: Copies,
    new: Option<NewCopy>,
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
    pub copies: Copies,
    /// How many copies it should have: two, unless it is hot.
    pub wanted: usize,
    /// Lenders so hot that it should move off them, if there is room to spare.
    pub leaving: Copies,
    /// Writes are waiting for it.
    pub is_urgent: bool,
    /// Its copies are not known to be in `epoch`, or a write of `epoch` may be astray.
    needs_fence: bool,
    lacks_room: bool,
    failed_pulls: u32,
    change: Option<Change>,
}

impl Replicas {
    pub fn new(id: SlabId, bytes: u64, copies: Copies) -> Self {
        let (epoch, leaving, is_urgent, needs_fence, lacks_room, failed_pulls, change) = Default::default();
        Self { id, bytes, epoch, copies, wanted: 2, leaving, is_urgent, needs_fence, lacks_room, failed_pulls, change }
    }

    pub fn route(&self, peers: &Peers) -> Route {
        let reachable = self.reachable(peers).len();
        let writing = if !self.needs_fence && reachable == self.copies.len() {
            Writing::Open
        } else if reachable == 0 || (reachable == 1 && (self.lacks_room || self.failed_pulls >= HOPELESS_PULLS)) {
            Writing::Stuck
        } else {
            Writing::Held
        };
        Route { id: self.id, bytes: self.bytes, epoch: self.epoch, copies: self.copies.clone(), writing }
    }

    /// Whether its copies are as they should be.
    pub fn is_settled(&self, peers: &Peers) -> bool {
        !self.needs_fence && self.copies.len() == self.wanted && self.copies.iter().all(|&peer| self.stays(peer, peers))
    }

    pub fn request_fence(&mut self, failed_in: Epoch) {
        // A change that is under way has a later epoch than any write, and ends in a fence anyway.
        self.needs_fence |= failed_in == self.epoch;
    }

    /// Starts the change that brings it closer to being settled, if one can be started now.
    pub fn plan(&mut self, peers: &mut Peers, rng: &mut fastrand::Rng) {
        let reachable = self.reachable(peers);
        if self.change.is_some() || reachable.is_empty() || self.is_settled(peers) {
            return;
        }
        let staying: Copies = reachable.iter().copied().filter(|&peer| self.stays(peer, peers)).collect();
        if staying.len() >= self.wanted {
            return self.start(staying.into_iter().take(self.wanted).collect(), None, peers);
        }
        let kept = if staying.len() >= 2 { &staying } else { &reachable };
        let search = self.search(kept, &staying, peers, rng);
        self.lacks_room = matches!(search, Search::NoRoom);
        if self.lacks_room {
            self.wanted = staying.len().max(2);
            if staying.len() < 2 {
                self.leaving.clear();
            }
        }
        match search {
            Search::Found(new) => self.start(kept.clone(), Some(new), peers),
            // Two copies are enough to let writes go on meanwhile.
            _ if reachable.len() >= 2 && (self.needs_fence || reachable != self.copies) => {
                self.start(reachable, None, peers);
            }
            Search::Busy | Search::NoRoom => {}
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
                is_repair: change.kept.len() < 2,
                patience: peers.patience * PULL_PATIENCES,
            };
            peers.send(new.target, Command::Pull(pull));
        }
        self.commit(peers)
    }

    /// Returns the bytes that were copied, if this completes a change.
    pub fn handle_pulled(&mut self, peer: Peer, epoch: Epoch, is_done: bool, peers: &mut Peers) -> Option<u64> {
        let new = self.change.as_mut()?.new.as_mut().filter(|new| new.target == peer && epoch == self.epoch)?;
        new.is_done = is_done;
        if !is_done {
            self.failed_pulls += 1;
            peers[peer].shunned_until = peers.now + SHUN_FOR;
            self.abort(peers);
        }
        self.commit(peers)
    }

    /// The session with a lender has ended, so what it was asked will not be answered.
    pub fn handle_loss(&mut self, peer: Peer, peers: &mut Peers) {
        let takes_part = |change: &Change| change.kept.contains(&peer) || change.new.is_some_and(|n| n.target == peer);
        if self.change.as_ref().is_some_and(takes_part) {
            self.abort(peers);
        }
    }

    pub fn release(mut self, peers: &mut Peers) {
        self.abort(peers);
        self.copies.iter().for_each(|&peer| peers.free(peer, self.id));
    }

    fn reachable(&self, peers: &Peers) -> Copies {
        self.copies.iter().copied().filter(|&peer| peers[peer].is_up()).collect()
    }

    fn stays(&self, peer: Peer, peers: &Peers) -> bool {
        peers[peer].is_up() && !peers[peer].member.draining && !self.leaving.contains(&peer)
    }

    /// Looks for a source among the copies to be `kept`, and a target for one more.
    fn search(&self, kept: &[Peer], staying: &[Peer], peers: &Peers, rng: &mut fastrand::Rng) -> Search {
        let source =
            kept.iter().copied().min_by_key(|peer| (self.leaving.contains(peer), peers[*peer].pulls_out, rng.u32(..)));
        let max_pulls = MAX_PULLS_PER_LENDER - usize::from(!self.is_urgent);
        let Some(source) = source.filter(|&peer| peers[peer].pulls_out < max_pulls) else {
            return Search::Busy;
        };
        let is_for_speed = kept.iter().filter(|&&peer| !peers[peer].member.draining).count() >= 2;
        let candidates = peers.iter().filter(|(peer, lender)| {
            let room_bytes = match is_for_speed {
                _ if kept.len() < 2 => lender.room.repair_bytes,
                false => lender.room.bytes,
                // A copy that is only for speed must not take memory that an allocation could need.
                true => lender.room.bytes.saturating_sub(lender.member.capacity_bytes / 4),
            };
            let is_willing = lender.takes_copies() && peers.now >= lender.shunned_until;
            let is_cool = !is_for_speed || !self.leaving.contains(peer);
            is_willing && is_cool && room_bytes >= self.bytes && !self.copies.contains(peer) && kept.len() < MAX_COPIES
        });
        let target = candidates.min_by_key(|(_, lender)| {
            let shares_host = staying.iter().any(|&peer| peers[peer].member.host == lender.member.host);
            // All the jobs on a hot lender move at once, and would make the emptiest one the next.
            let emptiness = if is_for_speed { 0 } else { lender.emptiness() };
            (shares_host, lender.pulls_in, Reverse(emptiness), rng.u32(..))
        });
        match target {
            None => Search::NoRoom,
            Some((_, lender)) if lender.pulls_in >= MAX_PULLS_PER_LENDER => Search::Busy,
            Some(_) if peers.awaits_other_host(source) => Search::Busy,
            Some((target, _)) => Search::Found(NewCopy { source, target, is_done: false }),
        }
    }

    fn start(&mut self, kept: Copies, new: Option<NewCopy>, peers: &mut Peers) {
        assert!(kept.len() + usize::from(new.is_some()) >= 2, "a route has two copies");
        (self.epoch, self.needs_fence) = (self.epoch.next(), true);
        for &peer in &kept {
            peers.send(peer, Command::Fence { slab: self.id, epoch: self.epoch });
        }
        if let Some(NewCopy { source, target, .. }) = new {
            peers.charge(target, self.bytes);
            peers[source].pulls_out += 1;
            peers[target].pulls_in += 1;
        }
        self.change = Some(Change { unfenced: kept.clone(), kept, new });
    }

    fn commit(&mut self, peers: &mut Peers) -> Option<u64> {
        let is_ready = |change: &mut Change| change.unfenced.is_empty() && change.new.is_none_or(|new| new.is_done);
        let Change { mut kept, new, .. } = self.change.take_if(is_ready)?;
        if let Some(new) = new {
            new.end(peers);
            kept.push(new.target);
            self.failed_pulls = 0;
        }
        self.copies.iter().filter(|peer| !kept.contains(peer)).for_each(|&peer| peers.free(peer, self.id));
        (self.copies, self.needs_fence, self.is_urgent) = (kept, false, false);
        Some(if new.is_some() { self.bytes } else { 0 })
    }

    fn abort(&mut self, peers: &mut Peers) {
        if let Some(new) = self.change.take().and_then(|change| change.new) {
            new.end(peers);
            peers.free(new.target, self.id);
        }
    }
}

impl NewCopy {
    fn end(self, peers: &mut Peers) {
        peers[self.source].pulls_out -= 1;
        peers[self.target].pulls_in -= 1;
    }
}

/// `None` if the slab has been released.
pub(super) fn find(slabs: &mut [Option<Replicas>], id: SlabId) -> Option<&mut Replicas> {
    slabs.get_mut(Slab::of(id).index())?.as_mut().filter(|replicas| replicas.id == id)
}
