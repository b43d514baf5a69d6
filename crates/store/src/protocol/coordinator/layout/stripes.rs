//! Where new slabs go while there is room to choose, so that their object is quick to read and write.
//!
//! An object's slabs are placed a *band* at a time: one on each of a few pairs of [partners](farside_wire::partners). No lender
//! is in two of those pairs if that can be helped, so threads that write side by side wait for different lenders.
//! The next band has the same pairs, as a round of gathers then needs only one lender of each, and a batch of writes one send for each.
//!
//! An object moves on from lenders that have far less room than the median. So at least half of the lenders are always in
//! the draw, and one that is empty counts for no more than the others of that half. An object with a narrow stripe stays
//! until its lenders are crowded, since each further pair costs every round of its gathers another request.

use std::cmp::Reverse;

use super::{Layout, Spot, signed};
use crate::protocol::coordinator::placement::{Placement, is_crowded};
use crate::protocol::view::Peer;

/// A pair gets about this much of one object. What a lender loses of it must all come from the other.
const PAIR_BYTES: i64 = 2 << 30;
/// A band is drawn up to this many times, until it has no lender twice and no more new ones than it must.
const DRAWS: usize = 8;

/// How much a lender is wanted for one object's next slabs. The best comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    /// It has at least the median's room.
    Roomy,
    /// At least three quarters of that.
    Ordinary,
    /// At least half.
    Filling,
    Full,
}

/// One lender, while a band is drawn.
#[derive(Clone, Copy)]
struct Slot {
    is_open: bool,
    /// Other jobs cannot use what is held for this one, so it takes that before what they could.
    is_held: bool,
    standing: Standing,
    /// It has nothing of the object yet.
    is_new: bool,
    /// How many of its partners have, and how many of the band's pairs it is in.
    neighbours: i32,
    uses: usize,
}

impl Layout {
    /// Spots for an object's next slabs. `None` if they do not fit its stripe, or if most lenders are crowded.
    pub fn stripe(&self, sizes: &[u64], placement: &mut Placement, rng: &mut fastrand::Rng) -> Option<Vec<Spot>> {
        let (mut layout, mut advanced) = (self.weighed(1), placement.clone());
        let spots = sizes.iter().map(|&bytes| layout.add_to_stripe(signed(bytes), &mut advanced, rng));
        let mut spots: Vec<Spot> = spots.collect::<Option<_>>()?;
        if let Some(mut pairing) = self.pairing(sizes, &spots, placement, &advanced)
            && self.even_out(&mut pairing, rng)
            && let Some(evener) = self.spots_on(&pairing.slabs)
        {
            (spots, advanced) = (evener, pairing.placement);
        }
        *placement = advanced;
        Some(spots)
    }

    fn add_to_stripe(&mut self, bytes: i64, placement: &mut Placement, rng: &mut fastrand::Rng) -> Option<Spot> {
        let is_any_held = self.shelves.iter().any(|shelf| shelf.held_bytes >= bytes);
        let is_fit =
            |lender: usize| self.is_open(lender, bytes) && (self.shelves[lender].held_bytes >= bytes) == is_any_held;
        let next_pair = placement.next_pair().map(|pair| pair.map(|peer| self.shelf_of(peer)));
        if !next_pair.is_some_and(|pair| pair.into_iter().all(is_fit) && !self.could_be_parted(pair, bytes)) {
            let band = self.next_band(bytes, placement, rng)?;
            placement.begin_band(band.into_iter().map(|pair| pair.map(|lender| self.shelves[lender].peer)).collect());
        }
        let copies = placement.take_pair(bytes.unsigned_abs())?.map(|peer| self.shelf_of(peer));
        self.add_on(copies, bytes)
    }

    /// Spots for slabs of these sizes on these pairs. `None` if they do not fit.
    pub fn spots_on(&self, slabs: &[(u64, [Peer; 2])]) -> Option<Vec<Spot>> {
        let mut layout = self.weighed(1);
        let add = |&(bytes, pair): &(u64, [Peer; 2])| {
            let copies = pair.map(|peer| self.shelf_of(peer));
            self.is_sound_pair(copies).then(|| layout.add_on(copies, signed(bytes)))?
        };
        slabs.iter().map(add).collect()
    }

    fn add_on(&mut self, copies: [usize; 2], bytes: i64) -> Option<Spot> {
        let spot = self.spot_by(copies, |standby, [against, partner]| {
            let shelf = &self.shelves[standby];
            // Its copy would join the partner's, and it should outlive the accident in which the other is lost.
            let (joins_rack, shares_rack) =
                (self.share_a_rack([standby, partner]), self.share_a_rack([standby, against]));
            let exposure = (joins_rack, shares_rack, self.share_a_host(standby, against));
            // One that is no partner would make a new pair.
            let is_stranger = !self.are_partners([standby, partner]);
            let added_bytes = shelf.added_slack_bytes(against, bytes);
            (!shelf.can_promise(against, bytes), exposure, added_bytes, is_stranger, Reverse(shelf.room_bytes()))
        });
        let spot = spot.filter(|&spot| self.fits(spot, bytes))?;
        self.add(spot, bytes);
        Some(self.peers_of(spot))
    }

    pub(super) fn is_open(&self, lender: usize, bytes: i64) -> bool {
        let shelf = &self.shelves[lender];
        let left_bytes = u64::try_from(shelf.room_bytes() - bytes);
        shelf.takes_copies
            && !shelf.is_slow
            && left_bytes.is_ok_and(|left| !is_crowded(left, shelf.capacity_bytes.unsigned_abs()))
    }

    /// The lenders outside this one's rack that have room for a copy, even if they are slow or crowded.
    fn with_room_elsewhere(&self, lender: usize, bytes: i64) -> impl Iterator<Item = usize> {
        let has_room =
            move |other: usize| self.shelves[other].takes_copies && self.shelves[other].room_bytes() >= bytes;
        (0..self.shelves.len()).filter(move |&other| !self.share_a_rack([lender, other]) && has_room(other))
    }

    /// Whether the pair is in one rack, although another has room.
    fn could_be_parted(&self, pair: [usize; 2], bytes: i64) -> bool {
        self.share_a_rack(pair) && self.with_room_elsewhere(pair[0], bytes).next().is_some()
    }

    fn next_band(&self, bytes: i64, placement: &Placement, rng: &mut fastrand::Rng) -> Option<Vec<[usize; 2]>> {
        let mut slots = self.slots(bytes, placement)?;
        let lenders = self.shelves.iter().filter(|shelf| shelf.takes_copies).count();
        if 2 * slots.iter().filter(|slot| slot.is_open).count() <= lenders {
            return None;
        }
        let lasts = |&pair: &[usize; 2]| {
            // Neither can stand by for the other, so a pair that shared ever more would leave too much to be set aside.
            let shared_bytes = signed(placement.shared_bytes(pair.map(|lender| self.shelves[lender].peer)));
            let is_any_held = slots.iter().any(|slot| slot.is_held);
            shared_bytes < PAIR_BYTES
                && !self.could_be_parted(pair, bytes)
                && pair.iter().all(|&lender| {
                    let Slot { is_open, is_held, standing, .. } = slots[lender];
                    let has_room = standing != Standing::Full && self.shelves[lender].room_bytes() > shared_bytes;
                    is_open && is_held == is_any_held && (has_room || placement.is_narrow())
                })
        };
        let kept: Vec<_> = placement.band().iter().map(|pair| pair.map(|it| self.shelf_of(it))).filter(lasts).collect();
        kept.as_flattened().iter().for_each(|&lender| self.slot(lender, &mut slots));
        let pairs = placement.pairs(lenders);
        let (mut best, mut least_flaws) = (None, (usize::MAX, usize::MAX));
        let old_lenders = slots.iter().filter(|slot| !slot.is_new && slot.standing != Standing::Full).count();
        for _ in 0..DRAWS {
            let (mut band, mut taken) = (kept.clone(), slots.clone());
            while band.len() < pairs {
                band.push(self.draw_pair(bytes, &mut taken, placement, rng)?);
            }
            let repeats = taken.iter().map(|slot| slot.uses * slot.uses.saturating_sub(1)).sum();
            let flaws = (repeats, slots.iter().zip(&taken).filter(|(then, now)| then.is_new && !now.is_new).count());
            if flaws < least_flaws {
                (best, least_flaws) = (Some(band), flaws);
            }
            if flaws <= (0, (2 * pairs).saturating_sub(old_lenders)) {
                break;
            }
        }
        best
    }

    /// By shelf. `None` if no lender takes copies.
    fn slots(&self, bytes: i64, placement: &Placement) -> Option<Vec<Slot>> {
        let mut emptiness: Vec<f64> =
            self.shelves.iter().filter(|it| it.takes_copies).map(|it| it.emptiness()).collect();
        emptiness.sort_unstable_by(f64::total_cmp);
        let median = *emptiness.get(emptiness.len() / 2)?;
        let slot = |lender: usize| {
            let shelf = &self.shelves[lender];
            let standing = match shelf.emptiness() / median {
                ..0.5 => Standing::Full,
                0.5..0.75 => Standing::Filling,
                0.75..1.0 => Standing::Ordinary,
                _ => Standing::Roomy,
            };
            let (is_open, is_held) = (self.is_open(lender, bytes), shelf.held_bytes >= bytes);
            Slot { is_open, is_held, standing, is_new: true, neighbours: 0, uses: 0 }
        };
        let mut slots: Vec<Slot> = (0..self.shelves.len()).map(slot).collect();
        placement.lenders().for_each(|peer| self.slot(self.shelf_of(peer), &mut slots));
        slots.iter_mut().for_each(|slot| slot.uses = 0);
        Some(slots)
    }

    fn slot(&self, lender: usize, slots: &mut [Slot]) {
        slots[lender].uses += 1;
        if std::mem::take(&mut slots[lender].is_new) {
            self.shelves[lender].partners.iter().for_each(|&partner| slots[partner].neighbours += 1);
        }
    }

    fn draw_pair(
        &self,
        bytes: i64,
        slots: &mut [Slot],
        placement: &Placement,
        rng: &mut fastrand::Rng,
    ) -> Option<[usize; 2]> {
        let first = (0..slots.len()).filter(|&lender| slots[lender].is_open).min_by_key(|&lender| {
            let slot = slots[lender];
            // Of the object's own lenders, the one with the least choice chooses first.
            (
                !slot.is_held,
                slot.rank(),
                (!slot.is_new).then_some(slot.neighbours),
                slot.is_new.then_some(slot.standing),
                rng.u32(..),
            )
        })?;
        self.slot(first, slots);
        let others = (0..slots.len()).filter(|&lender| slots[lender].is_open && !self.share_a_host(first, lender));
        // Among many lenders, an empty one would be the favourite of all its partners.
        let evens_out = 2 * self.shelves[first].partners.len() >= slots.len();
        let mut second = others.min_by_key(|&lender| {
            let (slot, pair) = (slots[lender], [first, lender]);
            let shared_bytes = signed(placement.shared_bytes(pair.map(|it| self.shelves[it].peer)));
            let is_unfit =
                (self.share_a_rack(pair), !slot.is_held, !self.are_partners(pair), slot.standing == Standing::Full);
            (
                is_unfit,
                shared_bytes / PAIR_BYTES,
                slot.rank(),
                shared_bytes,
                evens_out.then_some(slot.standing),
                rng.u32(..),
            )
        })?;
        if self.share_a_rack([first, second]) {
            // Only slow or crowded lenders have room elsewhere, if any has. A second rack counts for more.
            let elsewhere =
                self.with_room_elsewhere(first, bytes).min_by_key(|&lender| (slots[lender].uses, rng.u32(..)));
            second = elsewhere.unwrap_or(second);
        }
        self.slot(second, slots);
        Some([first, second])
    }
}

impl Slot {
    /// The object's own lenders come before new ones, and then those beside them, which can be paired with them in more ways.
    fn rank(self) -> impl Ord {
        let as_new = (self.standing.max(Standing::Ordinary), Reverse(self.neighbours));
        (self.standing == Standing::Full, self.uses, self.is_new.then_some(as_new))
    }
}
