//! A change of a slab's copies, from its start to its commit or its failure.

use std::time::Duration;

use farside_wire::Epoch;
use farside_wire::control::{CARRIED_PIECES, Claim, Command, Outcome, Place, Pull};

use super::{Change, HOPELESS_PULLS, NewCopy, Replicas, Stage};
use crate::protocol::coordinator::peers::Peers;
use crate::protocol::view::{Copies, Peer};

/// How long a lender that failed to pull is not asked again.
const SHUN_FOR: Duration = Duration::from_millis(500);
/// Whatever is known of its lenders, one in so many tries for a slab is carried: one before its repair is hopeless.
const TRIES_PER_CARRY: u32 = HOPELESS_PULLS - 1;
/// A source may be silent for this many times the patience, and twice as long after each failure until it is hopeless.
/// If it is silent for the job too, the pull is called off sooner.
const PULL_PATIENCES: u32 = 2;
/// A source that still shakes hands may be silent for at least this many times as long in all.
const SILENCE_FACTOR: u32 = 4;
/// A pull may hold writes. So after one has failed that was no repair, the next waits this many times as long as it took.
const REST_FACTOR: u32 = 4;

impl Replicas {
    /// Lets the writes that are waiting go on beside a pull, if no copy would miss them.
    pub(super) fn let_writes_go_on(&mut self, peers: &Peers) {
        let Some(Change { kept, unfenced, new: Some(new) }) = &mut self.change else { return };
        if self.is_urgent
            && new.stage == Stage::Begun
            && unfenced.is_empty()
            && kept.len() == self.copies.len()
            && peers.one_per_host(kept.clone()).len() >= 2
        {
            (self.floor, new.stage) = (self.epoch, Stage::TakingWrites);
        }
    }

    /// Ends a repair if the lost copy is back. It has missed no write, so a fence is all that it needs.
    /// That is done once, and once more for writes that are waiting, or the slab would never leave a lender that comes and goes.
    pub(super) fn call_off_needless_repair(&mut self, peers: &mut Peers) {
        let is_repair = self.change.as_ref().is_some_and(|change| peers.one_per_host(change.kept.clone()).len() < 2);
        let may_call_off = self.called_off.is_none_or(|was_urgent| self.is_urgent && !was_urgent);
        if is_repair && may_call_off && self.hosts_in_reach(peers) >= 2 {
            self.called_off = Some(self.is_urgent);
            self.abort(peers);
        }
    }

    /// Returns the bytes that were copied, if this completes a change.
    pub fn handle_fenced(&mut self, peer: Peer, epoch: Epoch, peers: &mut Peers) -> Option<u64> {
        let change = self.change.as_mut().filter(|_| epoch == self.epoch)?;
        // A repair that is tried again in its epoch fences its source again. Any one of the answers will do.
        change.unfenced.remove(change.unfenced.iter().position(|&unfenced| unfenced == peer)?);
        if let Some(new) = change.new.filter(|new| new.source == peer) {
            let pull = Pull {
                slab: self.id,
                epoch,
                floor: self.floor,
                version: self.written.version.get(),
                bytes: self.bytes,
                source: peers[peer].member.id,
                address: peers[peer].member.address,
                claim: new.claim,
                // This is all that a source gets which does not even shake hands.
                patience: self.pull_patience(peers).min(peers.failing_after.max(peers.patience * PULL_PATIENCES)),
                longest_silence: self.longest_silence(peer, peers),
                is_carried: new.is_carried,
            };
            peers.send(new.target, Command::Pull(pull));
        }
        self.commit(peers)
    }

    pub fn handle_pulling(&mut self, peer: Peer, epoch: Epoch, peers: &mut Peers) {
        let (first, floor) = (Place { slab: self.id, epoch, index: 0 }, self.floor);
        let Some(new) = self.new_copy(epoch).filter(|new| new.target == peer) else { return };
        new.stage = Stage::Begun;
        if new.is_carried {
            (0..CARRIED_PIECES).for_each(|index| peers.send(new.source, Command::Fetch(first.ahead(index), floor)));
        }
    }

    /// The lender that the piece should go to, if it is still wanted.
    pub fn handle_fetched(&mut self, peer: Peer, place: Place) -> Option<Peer> {
        self.new_copy(place.epoch).filter(|new| new.source == peer).map(|new| new.target)
    }

    /// Returns the bytes that were copied, if this completes a change.
    pub fn handle_delivered(&mut self, peer: Peer, place: Place, peers: &mut Peers) -> Option<u64> {
        let (bytes, further, floor) = (self.bytes, place.ahead(CARRIED_PIECES), self.floor);
        let new = self.new_copy(place.epoch).filter(|new| new.target == peer)?;
        if further.is_within(bytes) {
            peers.send(new.source, Command::Fetch(further, floor));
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
            self.is_epoch_unused = true;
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
        if self.copies.contains(&peer) {
            // A repair may take room that was refused to a drain.
            self.refusals.clear();
        }
        self.entrusted.retain(|it| *it != peer);
        let involves = |new: NewCopy| [new.source, new.target].contains(&peer);
        let takes_part = |change: &Change| change.kept.contains(&peer) || change.new.is_some_and(involves);
        let is_carried_by = |new: &NewCopy| new.is_carried && involves(*new);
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
        if !self.copies.contains(&peer) {
            if self.copies.is_full() {
                let Some(place) = self.copies.iter().position(|&it| !peers[it].is_up()) else {
                    return peers.send_surely(peer, Command::Free { slab: self.id, floor: Some(self.epoch) });
                };
                peers.free(self.copies.remove(place), self.id, Some(self.floor));
            }
            peers.charge(peer, 0);
            self.copies.push(peer);
        }
        // So that it can be read, even if no change can begin. A new epoch would outdate the clones that the job cannot reach.
        if epoch < self.epoch {
            self.entrusted.retain(|it| *it != peer);
            self.fence(peer, peers);
        } else {
            self.verify(peer, peers);
        }
    }

    /// Has the lender say so if its copy lacks a completed write.
    pub fn verify(&self, peer: Peer, peers: &mut Peers) {
        peers.send(peer, Command::Verify { slab: self.id, floor: self.floor, version: self.written.begin_audit() });
    }

    pub(super) fn entrust(&mut self, copies: Copies, peers: &mut Peers) {
        for &peer in copies.iter().filter(|peer| !self.entrusted.contains(peer)) {
            peers.send(
                peer,
                Command::Entrust {
                    slab: self.id,
                    epoch: self.epoch,
                    floor: self.floor,
                    version: self.written.begin_audit(),
                },
            );
        }
        (self.entrusted, self.needs_fence) = (copies, true);
    }

    pub fn release(mut self, peers: &mut Peers) {
        self.abort(peers);
        self.standbys.release(peers);
        self.copies.iter().for_each(|&peer| peers.free(peer, self.id, None));
    }

    fn fence(&self, peer: Peer, peers: &mut Peers) {
        peers.send(
            peer,
            Command::Fence { slab: self.id, epoch: self.epoch, floor: self.floor, version: self.written.begin_audit() },
        );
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
            self.failing_for += if is_early { took.min(self.longest_silence(source, peers)) } else { took };
        } else {
            self.rests_until = peers.now + took * REST_FACTOR;
        }
        self.failed_pulls += 1;
        peers[target].shunned_until = peers.now + SHUN_FOR;
        if is_carried {
            [source, target].into_iter().for_each(|peer| peers.detours.forget(peer));
            peers.standstill.handle_failed_carrying();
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

    pub(super) fn order(&self, source: Peer, target: Peer, claim: Claim, peers: &Peers) -> NewCopy {
        let is_carried = (self.failed_pulls + 1).is_multiple_of(TRIES_PER_CARRY)
            || peers.detours.is_needed([source, target], peers.now);
        NewCopy { source, target, claim, is_carried, began: peers.now, stage: Stage::Ordered }
    }

    pub(super) fn start(&mut self, mut kept: Copies, new: Option<NewCopy>, peers: &mut Peers) {
        self.keep_in_two_racks(&mut kept, new.map(|new| new.target), peers);
        let route = kept.iter().copied().chain(new.map(|new| new.target));
        assert!(peers.one_per_host(route).len() >= 2, "a route has copies on two hosts");
        let is_repair = peers.one_per_host(kept.clone()).len() < 2;
        if std::mem::take(&mut self.is_epoch_unused) && is_repair {
            // The source may be frozen in this epoch, so writes wait for a fence after the repair.
            self.needs_fence = true;
        } else {
            (self.epoch, self.needs_fence) = (self.epoch.next(), false);
        }
        self.entrusted.clear();
        kept.iter().for_each(|&peer| self.fence(peer, peers));
        if let Some(new) = new {
            new.begin(peers);
            peers.charge(new.target, self.bytes);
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
            self.called_off = None;
        }
        self.floor = self.epoch;
        let dropped = self.copies.iter().filter(|peer| !kept.contains(peer));
        dropped.for_each(|&peer| peers.free(peer, self.id, Some(self.floor)));
        (self.copies, self.is_urgent) = (kept, false);
        (self.hopeless_for, self.failing_for) = Default::default();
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
    fn begin(self, peers: &mut Peers) {
        peers.detours.carried += usize::from(self.is_carried);
        peers[self.source].pulls_out += 1;
        peers[self.target].pulls_in += 1;
    }

    fn end(self, peers: &mut Peers) {
        peers.detours.carried -= usize::from(self.is_carried);
        peers[self.source].pulls_out -= 1;
        peers[self.target].pulls_in -= 1;
    }
}

#[cfg(test)]
mod tests {
    use farside_wire::SlabId;

    use super::*;
    use crate::protocol::coordinator::peers::Loss;
    use crate::protocol::coordinator::standby::Standbys;
    use crate::protocol::view::Writing;

    #[test]
    fn writes_wait_for_a_repair_whose_lost_lender_has_returned_only_the_second_time() {
        let (mut peers, id) = (Peers::with_lenders(&[1; 3]), SlabId(0));
        let mut slab = Replicas::new(id, 0, (0..2).map(Peer).collect(), Standbys::new(id, 0));
        let goes_on = [(); 2].map(|()| {
            let new = slab.order(Peer(0), Peer(2), Claim::Unpromised, &peers);
            slab.start([Peer(0)].into_iter().collect(), Some(new), &mut peers);
            slab.is_urgent = true;
            slab.plan(&mut peers, &mut fastrand::Rng::with_seed(1));
            slab.change.take().is_some_and(|change| change.new.is_some())
        });
        assert_eq!(goes_on, [false, true]);
    }

    #[test]
    fn a_repair_that_no_write_waits_for_is_called_off_once_too() {
        let (mut peers, id) = (Peers::with_lenders(&[1; 3]), SlabId(0));
        let mut slab = Replicas::new(id, 0, (0..2).map(Peer).collect(), Standbys::new(id, 0));
        let goes_on = [false, false, true, true].map(|is_urgent| {
            let new = slab.order(Peer(0), Peer(2), Claim::Unpromised, &peers);
            slab.start([Peer(0)].into_iter().collect(), Some(new), &mut peers);
            slab.is_urgent = is_urgent;
            slab.plan(&mut peers, &mut fastrand::Rng::with_seed(1));
            slab.change.take().is_some_and(|change| change.new.is_some())
        });
        assert_eq!(goes_on, [false, true, false, true]);
    }

    #[test]
    fn a_route_promises_a_fence_only_if_its_lost_lenders_return_would_not_open_it() {
        let (mut peers, id) = (Peers::with_lenders(&[1; 3]), SlabId(0));
        let mut slab = Replicas::new(id, 0, (0..2).map(Peer).collect(), Standbys::new(id, 0));
        let all_up = Peers::with_lenders(&[1; 3]);
        peers.handle_loss(Peer(1), Loss::Silent);
        for has_write_failed in [false, true] {
            if has_write_failed {
                slab.request_fence(slab.epoch);
            }
            let route = slab.route(&peers, Duration::MAX);
            assert!(route.awaits_repair && route.awaits_fence == has_write_failed);
            assert_eq!(slab.route(&all_up, Duration::MAX).writing == Writing::Open, !route.awaits_fence);
        }
    }

    #[test]
    fn a_slab_rests_after_a_failed_move_but_not_after_a_failed_repair() {
        let rests = |is_repair: bool| {
            let (mut peers, id) = (Peers::with_lenders(&[1; 3]), SlabId(0));
            let mut slab = Replicas::new(id, 0, (0..2).map(Peer).collect(), Standbys::new(id, 0));
            if is_repair {
                peers.handle_loss(Peer(1), Loss::Silent);
            }
            let new = slab.order(Peer(0), Peer(2), Claim::Unpromised, &peers);
            peers.now += Duration::from_mins(4);
            slab.fail(new, &mut peers);
            slab.rests_until > peers.now
        };
        assert!(rests(false) && !rests(true));
    }
}
