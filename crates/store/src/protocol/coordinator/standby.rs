//! A slab's standby: a third lender that has promised room for a new copy, should either of the two be lost.
//!
//! Why a repair always finds room, in a cluster of three lenders or more:
//!
//! 1. A slab is granted only when a standby has made its promise, naming the lenders of both copies.
//! 2. A lender keeps `used + promised against X <= capacity` for every other lender X. It checks that for each copy and
//!    each promise, of any job, one at a time. So there is nothing to race for, and whole slabs are counted, not shares.
//! 3. When X is lost, each of its slabs has a surviving copy and a surviving standby. The slabs that come to one standby
//!    add up to what it has promised against X, and by 2 that is free. Nobody else is given that memory meanwhile.
//! 4. A copy is moved by adding a third and then dropping one. The drop waits for a standby of the two that remain.
//!    If nobody else has room, that is the lender which drops its copy; so a drain goes on until that promise has moved too,
//!    or until [making room](super::rearranging) for it has failed. Then the lender may stop, but stands by until it does.
//!
//! A repair uses up promises, and may leave a lender unable to keep those against a second loss. The lender says so, and
//! the slabs look for other standbys. An old promise is given back only when a new one has been made.
//! All this is for a first loss. [`super::shortfall`] says what a job may do after it.

use std::cmp::Reverse;

use farside_wire::SlabId;
use farside_wire::control::Command;

use super::peers::{Lender, Peers};
use crate::protocol::view::Peer;

/// A promise that a lender has made, or has been asked for.
#[derive(Clone, Copy, Debug)]
struct Promise {
    lender: Peer,
    pair: [Peer; 2],
    ticket: u64,
}

#[derive(Debug)]
pub(super) struct Standby {
    slab: SlabId,
    bytes: u64,
    made: Option<Promise>,
    asked: Option<Promise>,
    declined: Vec<Peer>,
    /// The lender to ask next, as part of a rearrangement.
    pub planned: Option<Peer>,
}

impl Standby {
    pub fn new(slab: SlabId, bytes: u64) -> Self {
        Self { slab, bytes, made: None, asked: None, declined: Vec::new(), planned: None }
    }

    /// The lender that has promised.
    pub fn lender(&self) -> Option<Peer> {
        self.made.map(|promise| promise.lender)
    }

    pub fn involves(&self, is_meant: impl Fn(Peer) -> bool) -> bool {
        self.made.iter().chain(&self.asked).any(|promise| is_meant(promise.lender))
    }

    pub fn is_asking(&self) -> bool {
        self.asked.is_some()
    }

    /// Whether a promise has been made that can be relied on.
    pub fn is_sound(&self, peers: &Peers) -> bool {
        self.lender().is_some_and(|peer| peers[peer].is_up() && !peers[peer].room.is_overpromised)
    }

    /// Whether the cluster has a third lender at all, and the job has not waived its standbys.
    pub fn is_possible(pair: [Peer; 2], peers: &Peers) -> bool {
        let is_third = |(peer, it): (Peer, &Lender)| (it.takes_copies() || it.lingers()) && !pair.contains(&peer);
        !peers.are_standbys_waived && peers.iter().any(is_third)
    }

    /// Asks for a new slab's standby. What lenders have said of their room is only a hint, so it is false only when
    /// every one of them has declined.
    pub fn ask_anyone(&mut self, pair: [Peer; 2], peers: &mut Peers, rng: &mut fastrand::Rng) -> bool {
        if self.made.is_none() && self.asked.is_none() && Self::is_possible(pair, peers) {
            let lender =
                self.choose(pair, |peer, lender| lender.takes_copies() && !self.declined.contains(&peer), peers, rng);
            self.asked = lender.map(|lender| self.ask(lender, pair, peers));
        }
        self.made.is_some() || self.asked.is_some()
    }

    /// Asks this lender to be a new slab's standby.
    pub fn ask_of(&mut self, lender: Peer, pair: [Peer; 2], peers: &mut Peers) {
        self.asked = Some(self.ask(lender, pair, peers));
    }

    /// Whether it is sound, and on a lender that stays or is the last resort.
    pub fn is_lasting(&self, peers: &Peers) -> bool {
        self.is_sound(peers) && self.lender().is_some_and(|peer| peers[peer].takes_promises())
    }

    /// Keeps a standby for the `pair` of a slab's `copies` that are to last. True if the others may be dropped.
    pub fn tend(&mut self, pair: [Peer; 2], copies: &[Peer], peers: &mut Peers, rng: &mut fastrand::Rng) -> bool {
        let is_outdated = |promise: &Promise| !pair.iter().all(|peer| promise.pair.contains(peer));
        let is_possible = Self::is_possible(pair, peers);
        let is_left =
            |lender: &Lender| lender.is_abandoned() || (lender.member.draining && !lender.lingers() && !is_possible);
        let holds_up_drain = self.lender().is_some_and(|peer| is_left(&peers[peer]));
        if holds_up_drain || self.made.iter().chain(&self.asked).any(is_outdated) {
            self.release(peers);
        }
        let planned = self.planned.take().filter(|&peer| peers[peer].takes_promises() && !pair.contains(&peer));
        if self.asked.is_none() && is_possible {
            let is_needed = !self.is_sound(peers);
            let may_have_room = |peer: Peer, lender: &Lender| {
                let is_untried = !self.declined.contains(&peer);
                if lender.room.is_overpromised || lender.is_abandoned() {
                    false
                } else if is_needed && lender.is_up() && copies.contains(&peer) {
                    // A lender that is about to drop its copy can always promise that copy's room.
                    is_untried
                } else {
                    (lender.takes_promises() || (is_needed && lender.lingers()))
                        && (lender.room.bytes >= self.bytes || (self.may_fit(pair, lender) && is_untried))
                }
            };
            let lender = planned
                .filter(|&peer| Some(peer) != self.lender())
                .or_else(|| (!self.is_lasting(peers)).then(|| self.choose(pair, may_have_room, peers, rng))?);
            self.asked = lender.map(|lender| self.ask(lender, pair, peers));
        }
        !is_possible || self.is_sound(peers)
    }

    pub fn declined(&self) -> &[Peer] {
        &self.declined
    }

    /// Lets the lenders that have declined be asked again.
    pub fn forget_declines(&mut self) {
        self.declined.clear();
    }

    pub fn handle_answer(&mut self, ticket: u64, is_promised: bool, peers: &mut Peers) {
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

    /// The session with a lender has ended. A promise that it has made outlives that.
    pub fn handle_loss(&mut self, peer: Peer, peers: &mut Peers) {
        if let Some(promise) = self.asked.take_if(|promise| promise.lender == peer) {
            self.give_back(promise, peers);
        }
    }

    pub fn release(&mut self, peers: &mut Peers) {
        for promise in [self.made.take(), self.asked.take()].into_iter().flatten() {
            self.give_back(promise, peers);
        }
        self.declined.clear();
    }

    /// What this job would have been promised by the lender against the loss of either of the pair, with this slab.
    fn promised_with_this(&self, pair: [Peer; 2], lender: &Lender) -> u64 {
        pair.iter().filter_map(|peer| lender.promised.get(peer)).max().unwrap_or(&0) + self.bytes
    }

    fn may_fit(&self, pair: [Peer; 2], lender: &Lender) -> bool {
        self.promised_with_this(pair, lender) <= lender.room.free_bytes
    }

    /// How much more the lender would have to keep free, as far as this job's own slabs tell.
    fn added_slack(&self, pair: [Peer; 2], lender: &Lender) -> u64 {
        self.promised_with_this(pair, lender).saturating_sub(lender.promised.values().copied().max().unwrap_or(0))
    }

    /// Prefers a third host, and then a lender whose slack is there already for the loss of other lenders.
    fn choose(
        &self,
        pair: [Peer; 2],
        is_eligible: impl Fn(Peer, &Lender) -> bool,
        peers: &Peers,
        rng: &mut fastrand::Rng,
    ) -> Option<Peer> {
        let candidates = peers.iter().filter(|&(peer, lender)| {
            !pair.contains(&peer) && Some(peer) != self.lender() && is_eligible(peer, lender)
        });
        let best = candidates.min_by_key(|(_, lender)| {
            let shares_host = pair.iter().any(|&peer| peers[peer].member.host == lender.member.host);
            let added_bytes = self.added_slack(pair, lender);
            let is_doubtful = (lender.member.draining, !self.may_fit(pair, lender));
            (is_doubtful, shares_host, added_bytes, Reverse(lender.room.bytes), rng.u32(..))
        });
        best.map(|(peer, _)| peer)
    }

    fn ask(&self, lender: Peer, pair: [Peer; 2], peers: &mut Peers) -> Promise {
        let (added_bytes, ticket) = (self.added_slack(pair, &peers[lender]), peers.next_ticket());
        peers[lender].room.bytes = peers[lender].room.bytes.saturating_sub(added_bytes);
        pair.iter().for_each(|&peer| *peers[lender].promised.entry(peer).or_default() += self.bytes);
        let copies = pair.map(|peer| peers[peer].member.id);
        peers.send(lender, Command::StandBy { slab: self.slab, bytes: self.bytes, copies, ticket });
        Promise { lender, pair, ticket }
    }

    fn give_back(&self, promise: Promise, peers: &mut Peers) {
        self.uncount(promise, peers);
        peers.send_surely(promise.lender, Command::StandDown { slab: self.slab });
    }

    fn uncount(&self, Promise { lender, pair, .. }: Promise, peers: &mut Peers) {
        for peer in pair {
            *peers[lender].promised.get_mut(&peer).expect("it was counted when it was asked for") -= self.bytes;
        }
    }
}
