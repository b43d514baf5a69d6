//! The one case in which a job does without standbys: it has lost a lender, and needs that lender's share of the memory.
//!
//! The room that is set aside is there so that a loss ends no job. If the lenders that are left had to set aside as much
//! again, the loss would end it after all, by a refused allocation. So until the lost capacity is back, a job that would be
//! refused gives up its own standbys instead, and takes them again as far as there is room. It gets no more than it could
//! have had without the loss, and never what was promised to another job.

use std::time::Duration;

use super::peers::{Lender, Peers};
use crate::protocol::view::Peer;

/// A lender that is only silent counts as lost after this long.
const SILENCE: Duration = Duration::from_secs(3);
/// Allocations come in bursts, so standbys that were given up are not sought again for this long.
const WAIVER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Shortfall {
    /// What the lenders had together before the loss, until they have that again.
    whole_bytes: u64,
    waived_until: Duration,
}

impl Shortfall {
    /// Call this before the lender is taken to be down. One that never answered this job was never its to lose.
    pub fn handle_loss(&mut self, peer: Peer, peers: &Peers) {
        if peers[peer].is_up() && !peers[peer].member.draining && peers[peer].served_bytes.is_some() {
            self.whole_bytes = self.whole_bytes.max(capacity_bytes(peers, Lender::is_up));
        }
    }

    /// Whether the job does without standbys now.
    pub fn is_waived(&mut self, peers: &Peers) -> bool {
        if self.whole_bytes > 0 && capacity_bytes(peers, Lender::is_up) >= self.whole_bytes {
            *self = Self::default();
        }
        peers.now < self.waived_until
    }

    /// Begins to do without standbys, if a lender is lost and that has not been tried just now.
    pub fn waive(&mut self, peers: &Peers) -> bool {
        let is_there =
            |it: &Lender| it.is_up() || (it.may_return() && !it.seems_dead() && peers.now < it.suspected_at + SILENCE);
        let begins = !self.is_waived(peers) && capacity_bytes(peers, is_there) < self.whole_bytes;
        if begins {
            self.waived_until = peers.now + WAIVER;
        }
        begins
    }
}

fn capacity_bytes(peers: &Peers, counts: impl Fn(&Lender) -> bool) -> u64 {
    peers.iter().filter(|(_, lender)| counts(lender)).map(|(_, lender)| lender.member.capacity_bytes).sum()
}
