//! Keeping a slab's copies in two racks.
//!
//! **A slab that is in two racks stays so, for as long as its lenders there answer and do not drain.** Only dropping a copy could
//! end that, and every change [keeps](Replicas::keep_in_two_racks) the last that lies outside the others' rack. So no mistake
//! of those who plan moves, be they for room, for a reservation or for speed, can cost more than a needless pull.
//!
//! A copy that drains must go somewhere. It [joins](Replicas::may_move_to) its partner's rack only if no other has room.

use std::collections::BTreeMap;

use super::{HOPELESS_PULLS, Replicas};
use crate::protocol::coordinator::peers::Peers;
use crate::protocol::view::{Copies, Peer};

/// The largest copy that any one lender of some racks could take.
#[derive(Clone, Copy, Default)]
struct Largest {
    /// As things are.
    unpromised_bytes: u64,
    /// If all promises made way.
    free_bytes: u64,
}

impl Largest {
    fn or(self, other: Self) -> Self {
        Self {
            unpromised_bytes: self.unpromised_bytes.max(other.unpromised_bytes),
            free_bytes: self.free_bytes.max(other.free_bytes),
        }
    }
}

/// The room in each rack.
#[derive(Default)]
pub(in crate::protocol::coordinator) struct RackRooms<'a>(BTreeMap<&'a str, Largest>);

impl<'a> RackRooms<'a> {
    pub fn of(peers: &'a Peers) -> Self {
        let mut racks = BTreeMap::<_, Largest>::new();
        for (_, lender) in peers.iter().filter(|(_, lender)| lender.takes_copies() && !lender.is_stranger) {
            let largest = racks.entry(lender.member.rack()).or_default();
            *largest = largest.or(Largest { unpromised_bytes: lender.room.bytes, free_bytes: lender.room.free_bytes });
        }
        Self(racks)
    }

    fn outside(&self, rack: &str) -> Largest {
        let others = self.0.iter().filter(|&(&other, _)| other != rack);
        others.map(|(_, &largest)| largest).fold(Largest::default(), Largest::or)
    }
}

impl Replicas {
    /// Adds to the copies that a change has `kept`, if those and its `new` one are in one rack, and a copy elsewhere can stay.
    pub(super) fn keep_in_two_racks(&mut self, kept: &mut Copies, new: Option<Peer>, peers: &Peers) {
        let is_elsewhere = |copy: Peer| !peers.share_a_rack(copy, kept[0]);
        if kept.iter().copied().chain(new).any(is_elsewhere) {
            return;
        }
        if let Some(copy) = self.copies.iter().copied().find(|&copy| is_elsewhere(copy) && peers[copy].takes_copies()) {
            self.leaving.retain(|leaving| *leaving != copy);
            kept.push(copy);
        }
    }

    /// Whether a new copy on `target` may take the place of all but those that are `staying`.
    pub(super) fn may_move_to(&self, target: Peer, staying: &[Peer], peers: &Peers) -> bool {
        let is_elsewhere = |lender: Peer| !peers.share_a_rack(lender, target);
        if staying.is_empty() || staying.iter().copied().any(is_elsewhere) {
            return true;
        }
        let mut leaving_elsewhere = self.reachable(peers);
        leaving_elsewhere.retain(|copy| is_elsewhere(*copy));
        if leaving_elsewhere.is_empty() {
            return true;
        }
        // Room that no pull gets to must not hold a drain up for ever.
        let is_room_elsewhere = self.failed_pulls < HOPELESS_PULLS
            && peers.iter().any(|(peer, lender)| {
                let has_room = lender.takes_copies() && !lender.is_stranger && lender.room.bytes >= self.bytes;
                has_room && is_elsewhere(peer) && !self.copies.contains(&peer)
            });
        leaving_elsewhere.iter().all(|&copy| peers[copy].member.draining) && !is_room_elsewhere
    }

    /// Whether it is within one rack, and another has room for a copy.
    pub(super) fn has_room_to_part(&self, rooms: &RackRooms<'_>, peers: &Peers) -> bool {
        self.room_to_part(rooms, peers).is_some_and(|room| room.unpromised_bytes >= self.bytes)
    }

    /// Whether it is within one rack, and another has the memory for a copy only if promises make way.
    pub fn needs_room_to_part(&self, rooms: &RackRooms<'_>, peers: &Peers) -> bool {
        self.room_to_part(rooms, peers)
            .is_some_and(|room| room.unpromised_bytes < self.bytes && room.free_bytes >= self.bytes)
    }

    fn room_to_part(&self, rooms: &RackRooms<'_>, peers: &Peers) -> Option<Largest> {
        (self.is_within_a_rack(peers) && !self.lacks_a_copy(peers)).then(|| rooms.outside(peers.rack(self.copies[0])))
    }

    /// Whether it has two copies, and they share a rack.
    pub fn is_within_a_rack(&self, peers: &Peers) -> bool {
        matches!(self.copies[..], [one, other] if peers.share_a_rack(one, other))
    }
}

/// Makes the first two of these copies lie in different racks, if any of those that `may_be_second` allows that.
pub(super) fn put_two_racks_first(copies: &mut Copies, may_be_second: impl Fn(Peer) -> bool, peers: &Peers) {
    if let Some(place) = copies.iter().position(|&copy| !peers.share_a_rack(copies[0], copy) && may_be_second(copy)) {
        copies.swap(1, place);
    }
}
