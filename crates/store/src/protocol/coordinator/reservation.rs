//! Getting two copies of each of some slabs, or none.
//!
//! All lenders are asked at once. Each is the authority on its own room, and answers at once, so jobs that compete for
//! the last of it are each granted or refused, and none waits for another.

use std::collections::BTreeMap;
use std::time::Duration;

use arrayvec::ArrayVec;
use farside_wire::SlabId;
use farside_wire::control::Command;

use super::peers::Peers;
use super::placement::Placement;
use crate::protocol::view::Peer;

/// One slab of a reservation.
pub(super) struct Part {
    pub id: SlabId,
    pub bytes: u64,
    /// Among its object's slabs.
    number: usize,
    /// The lenders that were asked, and whether each has granted its copy.
    pub holders: ArrayVec<(Peer, bool), 2>,
}

pub(super) enum Progress {
    Waiting,
    Granted,
    Refused,
}

pub(super) struct Reservation {
    pub ticket: u64,
    pub placement: Placement,
    pub parts: Vec<Part>,
    /// The smallest size that each lender has refused.
    refusals: BTreeMap<Peer, u64>,
    /// Until then it may wait for lenders to come back.
    deadline: Duration,
}

impl Reservation {
    pub fn new(
        ticket: u64,
        slabs: impl Iterator<Item = (SlabId, u64)>,
        mut placement: Placement,
        deadline: Duration,
        peers: &Peers,
    ) -> Self {
        let part = |(id, bytes)| Part { id, bytes, number: placement.next_slab(peers), holders: ArrayVec::new() };
        Self { ticket, parts: slabs.map(part).collect(), placement, refusals: BTreeMap::new(), deadline }
    }

    pub fn handle_answer(&mut self, peer: Peer, id: SlabId, is_granted: bool, peers: &mut Peers) {
        let Some(part) = self.parts.iter_mut().find(|part| part.id == id) else { return };
        let Some(place) = part.holders.iter().position(|&holder| holder == (peer, false)) else { return };
        if is_granted {
            part.holders[place].1 = true;
        } else {
            part.holders.remove(place);
            peers.forget(peer);
            let smallest = self.refusals.entry(peer).or_insert(part.bytes);
            *smallest = part.bytes.min(*smallest);
        }
    }

    /// Gives back what the lender has or may have granted. Nothing has been written yet, so nothing is lost.
    pub fn withdraw_from(&mut self, is_left: impl Fn(Peer) -> bool, peers: &mut Peers) {
        for Part { id, bytes, holders, .. } in &mut self.parts {
            for &(peer, _) in holders.iter().filter(|(peer, _)| is_left(*peer)) {
                peers.free(peer, *id);
                // A silent lender must not look full, and so not worth waiting for, of what we asked of it ourselves.
                peers[peer].room.bytes = peers[peer].room.bytes.saturating_add(*bytes);
            }
            holders.retain(|(peer, _)| !is_left(*peer));
        }
    }

    /// Asks for the copies that nobody has been asked for.
    pub fn advance(&mut self, peers: &mut Peers, rng: &mut fastrand::Rng) -> Progress {
        for part in &mut self.parts {
            while !part.holders.is_full() {
                let partner = part.holders.first().map(|&(peer, _)| peer);
                if peers.now < self.deadline && partner.is_some_and(|partner| peers.awaits_other_host(partner)) {
                    return Progress::Waiting;
                }
                let has_refused = |peer| self.refusals.get(&peer).is_some_and(|&smallest| smallest <= part.bytes);
                let Some(peer) = self.placement.choose(part.number, part.bytes, partner, has_refused, peers, rng)
                else {
                    let may_wait = peers.now < self.deadline && is_worth_waiting(part.bytes, peers);
                    return if may_wait { Progress::Waiting } else { Progress::Refused };
                };
                part.holders.push((peer, false));
                peers.charge(peer, part.bytes);
                peers.send(peer, Command::Reserve { slab: part.id, bytes: part.bytes });
            }
        }
        let is_granted = self.parts.iter().flat_map(|part| &part.holders).all(|&(_, is_granted)| is_granted);
        if is_granted { Progress::Granted } else { Progress::Waiting }
    }
}

/// A pause or a partition should cost a job time, not an allocation. But a full cluster with a dead lender is full.
fn is_worth_waiting(bytes: u64, peers: &Peers) -> bool {
    let is_cut_off = peers.iter().filter(|(_, lender)| lender.takes_copies()).count() < 2;
    let mut absent = peers.iter().filter(|(_, lender)| lender.may_return() && lender.room.bytes >= bytes);
    absent.any(|(_, lender)| is_cut_off || !lender.seems_dead())
}
