//! Which lenders a new slab goes to.

use std::cmp::Reverse;

use super::peers::{Lender, Peers};
use crate::protocol::view::Peer;

/// Wider stripes only make batches smaller.
const MAX_USEFUL_PAIRS: usize = 8;
/// An object moves on from a lender that has this many times less room than another, so that all fill up together.
/// Otherwise the last free memory would be on a single lender, where no slab can have two copies.
const MAX_IMBALANCE: u64 = 2;

/// The pairs of lenders that one object is striped over.
#[derive(Clone, Debug)]
pub struct Placement {
    width: usize,
    pairs: Vec<[Option<Peer>; 2]>,
    /// How many slabs have been placed.
    placed: usize,
}

impl Placement {
    /// Slab `i` of the object will go to pair `i % width`, or elsewhere if that has no room. Width 0 is as wide as is
    /// useful.
    pub fn new(width: usize) -> Self {
        Self { width, pairs: Vec::new(), placed: 0 }
    }

    /// How many pairs a width stands for, among so many lenders.
    pub(crate) fn pairs_for(width: usize, lenders: usize) -> usize {
        match width {
            // With an odd few, each lender is in two pairs, so that none is left out.
            0 if lenders % 2 == 1 && lenders < MAX_USEFUL_PAIRS => lenders,
            0 => (lenders / 2).clamp(1, MAX_USEFUL_PAIRS),
            width => width,
        }
    }

    /// The pair of the object's next slab.
    pub(super) fn next_pair(&mut self, peers: &Peers) -> usize {
        if self.pairs.is_empty() {
            let lenders = peers.iter().filter(|(_, lender)| lender.takes_copies()).count();
            self.pairs = vec![[None; 2]; Self::pairs_for(self.width, lenders)];
        }
        self.placed += 1;
        (self.placed - 1) % self.pairs.len()
    }

    /// A lender for a copy of a slab of `pair`, whose other copy may be on `partner` already.
    ///
    /// What lenders have said of their room is only a hint. The only ones never chosen are those that `has_refused`.
    pub(super) fn choose(
        &mut self,
        pair: usize,
        bytes: u64,
        partner: Option<Peer>,
        has_refused: impl Fn(Peer) -> bool,
        peers: &Peers,
        rng: &mut fastrand::Rng,
    ) -> Option<Peer> {
        let usable = peers.iter().filter(|(_, lender)| lender.takes_copies());
        let partner_host = partner.map(|partner| &peers[partner].member.host);
        let is_elsewhere = |lender: &Lender| Some(&lender.member.host) != partner_host;
        let has_other_hosts = usable.clone().any(|(_, lender)| is_elsewhere(lender));
        let candidates = usable.filter(|&(peer, lender)| {
            Some(peer) != partner && !has_refused(peer) && (is_elsewhere(lender) || !has_other_hosts)
        });
        let most_empty = candidates.clone().map(|(_, lender)| lender.emptiness()).max()?;
        let is_roomy = |lender: &Lender| lender.room.bytes >= bytes && lender.emptiness() * MAX_IMBALANCE >= most_empty;

        let side = usize::from(partner.is_some_and(|partner| self.pairs[pair][1] != Some(partner)));
        let usual = self.pairs[pair][side];
        let (chosen, _) = candidates.min_by_key(|&(peer, lender)| {
            let uses = self.pairs.as_flattened().iter().filter(|&&used| used == Some(peer)).count();
            let fits = lender.room.bytes >= bytes;
            (!fits, !is_roomy(lender), Some(peer) != usual, uses, Reverse(lender.emptiness()), rng.u32(..))
        })?;
        self.pairs[pair][side] = Some(chosen);
        Some(chosen)
    }
}
