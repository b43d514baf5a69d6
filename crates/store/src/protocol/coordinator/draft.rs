//! The pairs that a large reservation means to use, before it asks for any copy.
//!
//! All that a lender shares with one partner is repaired over that partner's link. So a job first tells the lenders of its draft what
//! it means them to [share](farside_wire::control::Command::Shares), and asks what all jobs do. If a pair has more than others,
//! the draft is [paired anew](super::layout::Layout::even_out), and told again. A lender answers in turn, so of two jobs that draw one
//! pair at the same moment, at least one hears of the other.

use super::layout::{Layout, Pairing, Spot};
use super::peers::Peers;
use super::placement::Placement;

/// A draft is told so many times at most. Each costs a round trip, and only jobs that race need more than two.
const MAX_ROUNDS: u32 = 16;

pub(super) struct Draft {
    pub pairing: Pairing,
    rounds: u32,
    is_told: bool,
}

impl Draft {
    pub fn new(pairing: Pairing) -> Self {
        Self { pairing, rounds: 0, is_told: false }
    }

    /// Asks its lenders what they share, unless it has. They have just been told of the draft.
    pub fn ask(&mut self, peers: &mut Peers) {
        if !std::mem::replace(&mut self.is_told, true) {
            self.rounds += 1;
            for peer in self.pairing.new_lenders() {
                peers.ask_for_shares(peer);
            }
        }
    }

    pub fn is_answered(&self, peers: &Peers) -> bool {
        self.is_told && !self.pairing.new_lenders().into_iter().any(|peer| peers[peer].owes_shares())
    }

    /// Pairs it anew, by the answers. True if it has to be told again.
    pub fn revise(&mut self, layout: &Layout, rng: &mut fastrand::Rng) -> bool {
        self.pairing.note_told();
        let has_changed = layout.even_out(&mut self.pairing, rng);
        self.is_told = !has_changed || self.rounds >= MAX_ROUNDS;
        !self.is_told
    }

    /// Its spots, and the object's placement with them. `None` if they no longer fit.
    pub fn finish(self, layout: &Layout) -> Option<(Vec<Spot>, Placement)> {
        Some((layout.spots_on(&self.pairing.slabs)?, self.pairing.placement))
    }
}
