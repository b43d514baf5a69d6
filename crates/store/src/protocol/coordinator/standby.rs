//! A slab's standbys: for each of its two copies, a third lender that has promised room for a new one, should that be lost.
//! It is never on the other copy's host, and if possible in a third rack. One lender may stand by for both.
//!
//! Why a repair always finds room, in a cluster where every loss leaves two hosts:
//!
//! 1. A slab is granted only when both standbys have made their promise, each naming the lender of its copy.
//! 2. A lender keeps `used + promised against X <= capacity` for every other lender X. It checks that for each copy and
//!    each promise, of any job, one at a time. So there is nothing to race for, and whole slabs are counted, not shares.
//! 3. When X is lost, each of its slabs has a surviving copy and a surviving standby. The slabs that come to one standby
//!    add up to what it has promised against X, and by 2 that is free. Nobody else is given that memory meanwhile.
//! 4. A copy is moved by adding a third and then dropping one. The drop waits for standbys of the two that remain.
//!    If the third is on the host of the one that it replaces, the other still needs its standby, and keeps it throughout.
//!    If nobody else has room, that is the lender which drops its copy; so a drain goes on until that promise has moved too,
//!    or until [making room](super::rearranging) for it has failed. Then the lender may stop, but stands by until it does.
//!
//! A repair uses up promises, and may leave a lender unable to keep those against a second loss. The lender says so, and
//! the slabs look for other standbys. An old promise is given back only when a new one has been made.
//! All this is for a first loss. [`super::shortfall`] says what a job may do after it.

use std::cmp::Reverse;

use farside_wire::control::Command;
use farside_wire::{LenderId, SlabId};

use super::layout::Spot;
use super::peers::{Lender, Peers};
use crate::protocol::view::Peer;

/// A promise that a lender has made, or has been asked for.
#[derive(Clone, Copy, Debug)]
struct Promise {
    lender: Peer,
    ticket: u64,
}

/// The standby for one copy.
#[derive(Debug)]
struct Standby {
    slab: SlabId,
    bytes: u64,
    /// The lenders of that copy, and of the other.
    against: Peer,
    partner: Peer,
    made: Option<Promise>,
    asked: Option<Promise>,
    declined: Vec<Peer>,
}

#[derive(Debug)]
pub(super) struct Standbys {
    slab: SlabId,
    bytes: u64,
    /// For the pair of copies that it was last told of.
    both: Option<[Standby; 2]>,
    /// The lenders to ask next, as part of a rearrangement.
    pub planned: Option<Spot>,
}

impl Standbys {
    pub fn new(slab: SlabId, bytes: u64) -> Self {
        Self { slab, bytes, both: None, planned: None }
    }

    /// The lender that has promised to replace this copy.
    pub fn lender_for(&self, copy: Peer) -> Option<Peer> {
        self.iter().find(|standby| standby.against == copy)?.lender()
    }

    pub fn involves(&self, is_meant: impl Fn(Peer) -> bool) -> bool {
        self.iter().flat_map(|it| it.made.iter().chain(&it.asked)).any(|promise| is_meant(promise.lender))
    }

    pub fn is_asking(&self) -> bool {
        self.iter().any(|standby| standby.asked.is_some())
    }

    /// Whether both promises have been made, or asked for.
    pub fn are_asked_for(&self) -> bool {
        self.are_both(|standby| standby.made.is_some() || standby.asked.is_some())
    }

    /// Whether both promises have been made, and can be relied on.
    pub fn are_sound(&self, peers: &Peers) -> bool {
        self.are_both(|standby| standby.is_sound(peers))
    }

    /// Whether they are sound, and on lenders that stay or are the last resort.
    pub fn are_lasting(&self, peers: &Peers) -> bool {
        self.are_both(|standby| standby.is_lasting(peers))
    }

    /// Whether a copy of this pair could have a standby, and has none that lasts.
    pub fn are_lacking(&self, [one, other]: [Peer; 2], peers: &Peers) -> bool {
        let is_lasting = |standby: &Standby| standby.is_lasting(peers) || !standby.is_possible(peers);
        match &self.both {
            Some(both) => !both.iter().all(is_lasting),
            None => is_possible(one, other, peers) || is_possible(other, one, peers),
        }
    }

    /// Asks for a new slab's standbys at its spot.
    pub fn ask_at(&mut self, spot: Spot, peers: &mut Peers) {
        for standby in self.of(spot.copies, peers) {
            spot.standby_for(standby.against).into_iter().for_each(|lender| standby.ask(lender, peers));
        }
    }

    /// Keeps standbys for the `pair` of a slab's `copies` that are to last. True if the others may be dropped.
    pub fn tend(&mut self, pair: [Peer; 2], copies: &[Peer], peers: &mut Peers, rng: &mut fastrand::Rng) -> bool {
        let planned = self.planned.take();
        for standby in self.of(pair, peers) {
            let is_possible = standby.is_possible(peers);
            let is_left = |it: &Lender| it.is_abandoned() || (it.member.draining && !it.lingers() && !is_possible);
            if standby.lender().is_some_and(|peer| is_left(&peers[peer])) {
                standby.release(peers);
            }
            if standby.asked.is_none() && is_possible {
                standby.improve(planned.and_then(|spot| spot.standby_for(standby.against)), copies, peers, rng);
            }
        }
        // A copy on the partner's host is no substitute for a standby, so its drop need not wait for one.
        let has_substitute = |it: &Standby| copies.iter().any(|&copy| it.is_elsewhere(copy, peers));
        self.are_both(|standby| standby.is_sound(peers) || !standby.is_possible(peers) || !has_substitute(standby))
    }

    pub fn declined(&self) -> impl Iterator<Item = &Peer> {
        self.iter().flat_map(|standby| &standby.declined)
    }

    /// Lets the lenders that have declined be asked again.
    pub fn forget_declines(&mut self) {
        self.iter_mut().for_each(|standby| standby.declined.clear());
    }

    pub fn handle_answer(&mut self, ticket: u64, is_promised: bool, peers: &mut Peers) {
        self.iter_mut().for_each(|standby| standby.handle_answer(ticket, is_promised, peers));
    }

    /// The session with a lender has ended. A promise that it has made outlives that.
    pub fn handle_loss(&mut self, peer: Peer, peers: &mut Peers) {
        for standby in self.iter_mut() {
            if let Some(promise) = standby.asked.take_if(|promise| promise.lender == peer) {
                standby.give_back(promise, peers);
            }
        }
    }

    pub fn release(&mut self, peers: &mut Peers) {
        self.iter_mut().for_each(|standby| standby.release(peers));
    }

    /// Gives back the promise that the lender has made against that loss. False if there is none.
    pub fn release_at(&mut self, lender: Peer, against: LenderId, peers: &mut Peers) -> bool {
        let standby = self.iter_mut().find(|it| it.lender() == Some(lender) && peers[it.against].member.id == against);
        standby.map(|standby| standby.release(peers)).is_some()
    }

    /// Gives back the promises that are not sound, and for which the goal has no lender.
    pub fn release_unsound(&mut self, goal: Spot, peers: &mut Peers) {
        for standby in self.iter_mut() {
            if goal.standby_for(standby.against).is_none() && !standby.is_sound(peers) {
                standby.release(peers);
            }
        }
    }

    /// Those of this pair. Any for another pair are given back, but for that of a copy whose partner has moved within its host.
    fn of(&mut self, [one, other]: [Peer; 2], peers: &mut Peers) -> &mut [Standby; 2] {
        let mut kept = None;
        for mut old in
            self.both.take_if(|both| both.iter().any(|it| ![one, other].contains(&it.against))).into_iter().flatten()
        {
            let partner = if old.against == one { other } else { one };
            if [one, other].contains(&old.against) && peers.share_a_host(old.partner, partner) {
                kept = Some(Standby { partner, ..old });
            } else {
                old.release(peers);
            }
        }
        let (slab, bytes) = (self.slab, self.bytes);
        let new = |(against, partner)| {
            kept.take_if(|it| it.against == against).unwrap_or_else(|| Standby {
                slab,
                bytes,
                against,
                partner,
                made: None,
                asked: None,
                declined: Vec::new(),
            })
        };
        self.both.get_or_insert_with(|| [(one, other), (other, one)].map(new))
    }

    fn are_both(&self, holds: impl Fn(&Standby) -> bool) -> bool {
        self.both.as_ref().is_some_and(|both| both.iter().all(holds))
    }

    fn iter(&self) -> impl Iterator<Item = &Standby> {
        self.both.iter().flatten()
    }

    fn iter_mut(&mut self) -> impl Iterator<Item = &mut Standby> {
        self.both.iter_mut().flatten()
    }
}

/// Whether any lender could replace the copy on `against`, and the job has not waived its standbys.
fn is_possible(against: Peer, partner: Peer, peers: &Peers) -> bool {
    let is_third = |(peer, it): (Peer, &Lender)| {
        (it.takes_copies() || it.lingers() || it.shrinks()) && peer != against && !peers.share_a_host(peer, partner)
    };
    !peers.are_standbys_waived && peers.iter().any(is_third)
}

impl Standby {
    fn lender(&self) -> Option<Peer> {
        self.made.map(|promise| promise.lender)
    }

    fn is_possible(&self, peers: &Peers) -> bool {
        is_possible(self.against, self.partner, peers)
    }

    fn is_sound(&self, peers: &Peers) -> bool {
        self.lender().is_some_and(|peer| peers[peer].is_up() && !peers[peer].room.is_overpromised)
    }

    fn is_lasting(&self, peers: &Peers) -> bool {
        self.is_sound(peers) && self.lender().is_some_and(|peer| peers[peer].takes_promises())
    }

    /// Asks the `planned` lender, or else any that seems to have room if the present promise is not lasting.
    fn improve(&mut self, planned: Option<Peer>, copies: &[Peer], peers: &mut Peers, rng: &mut fastrand::Rng) {
        let is_needed = !self.is_sound(peers);
        let may_have_room = |peer: Peer, lender: &Lender| {
            let is_untried = !self.declined.contains(&peer);
            if lender.room.is_overpromised || lender.is_abandoned() || peers.now < lender.vacated_until {
                false
            } else if is_needed && lender.is_up() && copies.contains(&peer) {
                // A lender that is about to drop its copy can always promise that copy's room.
                is_untried
            } else {
                (lender.takes_promises() || (is_needed && lender.lingers()))
                    && (lender.room.bytes >= self.bytes || (self.may_fit(lender) && is_untried))
            }
        };
        let planned = planned.filter(|&peer| peers[peer].takes_promises() && self.could_ask(peer, peers));
        if let Some(lender) =
            planned.or_else(|| (!self.is_lasting(peers)).then(|| self.choose(may_have_room, peers, rng))?)
        {
            self.ask(lender, peers);
        }
    }

    fn handle_answer(&mut self, ticket: u64, is_promised: bool, peers: &mut Peers) {
        let Some(promise) = self.asked.take_if(|promise| promise.ticket == ticket) else { return };
        if !is_promised {
            self.uncount(promise, peers);
            if !self.declined.contains(&promise.lender) {
                self.declined.push(promise.lender);
            }
        } else if let Some(old) = self.made.replace(promise) {
            self.give_back(old, peers);
        }
    }

    fn release(&mut self, peers: &mut Peers) {
        for promise in [self.made.take(), self.asked.take()].into_iter().flatten() {
            self.give_back(promise, peers);
        }
        self.declined.clear();
    }

    /// Whether a copy there would outlive this one, and be a second beside its partner.
    fn is_elsewhere(&self, peer: Peer, peers: &Peers) -> bool {
        peer != self.against && !peers.share_a_host(peer, self.partner)
    }

    fn could_ask(&self, peer: Peer, peers: &Peers) -> bool {
        self.is_elsewhere(peer, peers) && Some(peer) != self.lender()
    }

    /// What this job would have been promised by the lender against the same loss, with this slab.
    fn promised_with_this(&self, lender: &Lender) -> u64 {
        lender.promised.get(&self.against).unwrap_or(&0) + self.bytes
    }

    fn may_fit(&self, lender: &Lender) -> bool {
        self.promised_with_this(lender) <= lender.room.free_bytes
    }

    /// How much more the lender would have to keep free, as far as this job's own slabs tell.
    fn added_slack(&self, lender: &Lender) -> u64 {
        self.promised_with_this(lender).saturating_sub(lender.promised.values().copied().max().unwrap_or(0))
    }

    /// Prefers a third rack and host, then a partner of the other copy's lender, and then a lender whose slack is there already for the loss of other lenders.
    fn choose(
        &self,
        is_eligible: impl Fn(Peer, &Lender) -> bool,
        peers: &Peers,
        rng: &mut fastrand::Rng,
    ) -> Option<Peer> {
        let candidates =
            peers.iter().filter(|&(peer, lender)| self.could_ask(peer, peers) && is_eligible(peer, lender));
        let best = candidates.min_by_key(|&(peer, lender)| {
            let [joins_rack, shares_rack] = [self.partner, self.against].map(|copy| peers.share_a_rack(peer, copy));
            let exposure = (joins_rack, shares_rack, peers.share_a_host(peer, self.against));
            let is_doubtful = (lender.member.draining, !self.may_fit(lender));
            let is_stranger = !lender.partners.contains(&self.partner);
            (is_doubtful, exposure, self.added_slack(lender), is_stranger, Reverse(lender.room.bytes), rng.u32(..))
        });
        best.map(|(peer, _)| peer)
    }

    fn ask(&mut self, lender: Peer, peers: &mut Peers) {
        let (added_bytes, ticket) = (self.added_slack(&peers[lender]), peers.next_ticket());
        peers[lender].room.bytes = peers[lender].room.bytes.saturating_sub(added_bytes);
        *peers[lender].promised.entry(self.against).or_default() += self.bytes;
        let [against, partner] = [self.against, self.partner].map(|peer| peers[peer].member.id);
        peers.send(lender, Command::StandBy { slab: self.slab, bytes: self.bytes, against, partner, ticket });
        self.asked = Some(Promise { lender, ticket });
    }

    fn give_back(&self, promise: Promise, peers: &mut Peers) {
        self.uncount(promise, peers);
        peers.send_surely(
            promise.lender,
            Command::StandDown { slab: self.slab, against: peers[self.against].member.id },
        );
    }

    fn uncount(&self, promise: Promise, peers: &mut Peers) {
        *peers[promise.lender].promised.get_mut(&self.against).expect("it was counted when it was asked for") -=
            self.bytes;
    }
}
