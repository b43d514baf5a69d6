//! Where a slab's next copy comes from, and where it goes.

use std::cmp::Reverse;

use farside_wire::are_two_hosts;
use farside_wire::control::Claim;

use super::{Purpose, Replicas, Search};
use crate::protocol::coordinator::peers::{Lender, Peers};
use crate::protocol::view::{MAX_COPIES, Peer};

/// Few, so that each pull is soon done. A source keeps the last of them for a slab that writes are waiting for.
const MAX_PULLS_PER_LENDER: usize = 2;
/// A repair has one more from each source, so that its link stays full while another source shares one of its targets.
const MAX_REPAIRS_PER_SOURCE: usize = MAX_PULLS_PER_LENDER + 1;
/// A sixteenth, as [`Lender::emptiness`] counts.
const AMPLE_EMPTINESS: u64 = 1 << 12;
/// None of a source's partners gets more than one in so many of its repairs, while strangers have ample room for the rest.
const MIN_TARGETS: usize = 4;

/// Which of a target's memory a new copy would take.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Memory {
    Unpromised,
    PromisedToThisSlab,
    /// The last resort of a repair. It may be refused, as the job does not know against whose loss that was promised.
    PromisedToOthers,
}

impl Replicas {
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
        if lender.is_stranger {
            return None;
        }
        let may_take_slack = matches!(purpose, Purpose::Repair | Purpose::LastDrain(_));
        // A copy on a draining lender must move again, but is better than none.
        if !(lender.takes_copies()
            || (purpose == Purpose::Repair && lender.is_up() && (is_standby || lender.member.draining)))
        {
            return None;
        }
        if purpose == Purpose::Speed {
            // A copy that is only for speed must not take memory that an allocation could need.
            let spare_bytes = if self.wanted > 2 { lender.member.capacity_bytes / 4 } else { 0 };
            let has_spare = lender.room.bytes >= self.bytes + spare_bytes;
            // A second rack counts for more than speed.
            let is_quick_enough = !lender.is_slow
                || (self.wanted == 2 && self.is_within_a_rack(peers) && !peers.share_a_rack(peer, self.copies[0]));
            (has_spare && is_quick_enough && !self.leaving.contains(&peer)).then_some(Memory::Unpromised)
        } else if lender.room.bytes >= self.bytes {
            Some(Memory::Unpromised)
        } else if self.refusals.contains(&peer) {
            None
        } else if lender.room.is_overpromised && lender.room.free_bytes < self.bytes {
            // Slabs that asked their full standbys anew at each review would never be at rest, so no room would be made for them.
            None
        } else if is_standby && (may_take_slack || !lender.room.is_overpromised) {
            Some(Memory::PromisedToThisSlab)
        } else {
            (may_take_slack && lender.room.free_bytes >= self.bytes).then_some(Memory::PromisedToOthers)
        }
    }

    /// Looks for a source among the copies to be `kept`, and a target for one more.
    pub(super) fn search(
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
        let Some(source) = source else { return Search::Busy };
        // Every write waits for a slow copy.
        let is_urgent = self.is_urgent || self.leaving.iter().any(|&peer| peers[peer].is_slow);
        let max_pulls = if purpose == Purpose::Repair { MAX_REPAIRS_PER_SOURCE } else { MAX_PULLS_PER_LENDER };
        if peers[source].pulls_out + usize::from(!is_urgent) >= max_pulls {
            return Search::Busy;
        }
        let others = if purpose == Purpose::Repair { kept } else { staying };
        let leaves_one_rack = |peer: Peer| !others.is_empty() && others.iter().all(|&it| peers.share_a_rack(it, peer));
        // A move that is not needed never leaves the slab less safe than it could be.
        let needs_two_racks = purpose == Purpose::Speed && are_two_hosts(peers.racks(Lender::takes_copies));
        let candidates = peers.iter().filter(|&(peer, _)| {
            !self.copies.contains(&peer)
                && kept.len() < MAX_COPIES
                && !others.iter().any(|&it| peers.share_a_host(it, peer))
        });
        let candidates = candidates.filter(|&(peer, _)| !(needs_two_racks && leaves_one_rack(peer)));
        let candidates =
            candidates.filter_map(|(peer, lender)| Some((peer, lender, self.memory_on(peer, purpose, peers)?)));
        let candidates = candidates.filter(|&(peer, ..)| self.may_move_to(peer, others, peers));
        let is_shunned = |lender: &Lender| peers.now < lender.shunned_until;
        let is_partner = |lender: &Lender| others.iter().any(|it| lender.partners.contains(it));
        let prefers_partners = match purpose {
            Purpose::Repair => {
                let ample = candidates.clone().filter(|(_, lender, _)| lender.emptiness() >= AMPLE_EMPTINESS);
                let partners = ample.clone().filter(|(_, lender, _)| is_partner(lender)).count();
                partners >= MIN_TARGETS || ample.count() == partners || rng.usize(..MIN_TARGETS) < partners
            }
            Purpose::Speed => self.wanted == 2,
            Purpose::Drain | Purpose::LastDrain(_) => true,
        };
        let target = candidates.min_by_key(|&(peer, lender, memory)| {
            // All the jobs on a lost, draining or hot lender move at once, and know nothing of each other's pulls. If each took the
            // emptiest, one link would carry it all. So emptiness counts only where room is short.
            let emptiness = if purpose == Purpose::Speed { 0 } else { lender.emptiness().min(AMPLE_EMPTINESS) };
            let is_last_resort =
                (memory == Memory::PromisedToOthers, lender.member.draining, leaves_one_rack(peer), lender.is_slow);
            let is_no_partner = prefers_partners && !is_partner(lender);
            (is_shunned(lender), is_last_resort, is_no_partner, lender.pulls_in, Reverse(emptiness), rng.u32(..))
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
}
