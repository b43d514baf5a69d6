//! Dividing a reservation among the lenders.

use farside_wire::{SLAB_UNIT_BYTES, can_repair_any_loss, most_heap_bytes};

/// One part in this many more is held than was asked for, against a lender that leaves and for the larger slabs of huge objects.
const MARGIN_DIVISOR: u64 = 8;
/// In a full cluster a job falls back on slabs of 8 MiB. So each share may end in a piece that is too small for a copy and a promise.
const REMNANT_BYTES: u64 = 16 << 20;

/// How much each lender, given by its host and its room, should hold so that a job can allocate `bytes`. The shares are as
/// even as the room allows. `None` if the room is too little.
pub fn divide(bytes: u64, lenders: &[(&str, u64)]) -> Option<Vec<u64>> {
    let bytes = bytes + bytes / MARGIN_DIVISOR;
    let shares = |units: u64| {
        lenders.iter().map(move |&(host, room)| (host, room.saturating_sub(REMNANT_BYTES).min(units * SLAB_UNIT_BYTES)))
    };
    let is_enough = |units| most_heap_bytes(&shares(units).collect::<Vec<_>>()) >= bytes;
    let (mut too_few, mut enough) = (0, bytes.div_ceil(SLAB_UNIT_BYTES));
    if !is_enough(enough) {
        return None;
    }
    while enough - too_few > 1 {
        let units = too_few.midpoint(enough);
        if is_enough(units) { enough = units } else { too_few = units }
    }
    Some(shares(enough).map(|(_, share)| if share > 0 { share + REMNANT_BYTES } else { 0 }).collect())
}

/// One lender's part in a running job's reservation.
pub struct Share<'a> {
    pub host: &'a str,
    pub held_bytes: u64,
    /// What it has room to hold.
    pub most_bytes: u64,
    /// The lender stays, but has shrunk too far to keep all that it was holding.
    pub is_cut: bool,
}

/// Whether with these holds, each after its host, a job can allocate `bytes`.
pub fn cover<'a>(bytes: u64, holds: impl Iterator<Item = (&'a str, u64)>) -> bool {
    let usable = Vec::from_iter(holds.map(|(host, held_bytes)| (host, held_bytes.saturating_sub(REMNANT_BYTES))));
    most_heap_bytes(&usable) >= bytes + bytes / MARGIN_DIVISOR
}

/// What each lender should hold, after some have left. None is to hold less than it does.
///
/// The shares allow for one loss, and the room beside them is then due to other jobs. So newcomers take the lost shares,
/// and no share grows until so many have gone that not even two copies would fit. A lender that has shrunk is no such loss: jobs
/// still insist on room for repair, so the others make up for it at once.
pub fn top_up(bytes: u64, shares: &[Share]) -> Vec<u64> {
    let raised = |level: u64| shares.iter().map(move |it| (it.host, it.held_bytes.max(it.most_bytes.min(level))));
    let (needed, largest) = (bytes + bytes / MARGIN_DIVISOR, shares.iter().map(|it| it.held_bytes).max().unwrap_or(0));
    let is_tolerable = shares.iter().all(|it| !it.is_cut)
        && raised(largest).map(|it| it.1.saturating_sub(REMNANT_BYTES)).sum::<u64>() >= 2 * needed;
    // A reservation on two lenders needs no room for repair, but one with a small part on a third would.
    let holders = || raised(0).filter(|it| it.1 > 0);
    let is_good_as_it_is = !can_repair_any_loss(holders().map(|it| it.0)) && cover(bytes, holders());
    let mut holds = Vec::from_iter(raised(0));
    if is_tolerable && (!is_good_as_it_is || cover(bytes, raised(largest))) {
        let mut heirs = Vec::from_iter(raised(largest).enumerate());
        heirs.sort_by_key(|&(at, (_, bytes))| bytes - shares[at].held_bytes);
        while let Some((at, hold)) =
            heirs.pop().filter(|&(at, hold)| hold != holds[at] && !cover(bytes, holds.iter().copied()))
        {
            holds[at] = hold;
        }
    }
    if is_tolerable {
        return holds.into_iter().map(|it| it.1).collect();
    }
    let (mut too_few, mut enough) = (0_u64, (needed + REMNANT_BYTES).div_ceil(SLAB_UNIT_BYTES));
    while enough > too_few + 1 {
        let units = too_few.midpoint(enough);
        if cover(bytes, raised(units * SLAB_UNIT_BYTES)) { enough = units } else { too_few = units }
    }
    raised(enough * SLAB_UNIT_BYTES).map(|it| it.1).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Divides 80 units, which are 90 with the margin. Rooms and shares are given without their remnants.
    fn units(lenders: &[(&str, u64)]) -> Option<Vec<u64>> {
        let lenders: Vec<_> =
            lenders.iter().map(|&(host, room)| (host, room * SLAB_UNIT_BYTES + REMNANT_BYTES)).collect();
        Some(
            divide(80 * SLAB_UNIT_BYTES, &lenders)?
                .iter()
                .map(|share| (share - REMNANT_BYTES) / SLAB_UNIT_BYTES)
                .collect(),
        )
    }

    #[test]
    fn shares_cover_two_copies_and_a_repair() {
        assert_eq!(units(&[("a", 999), ("b", 999)]), Some(vec![90; 2]));
        assert_eq!(units(&["a", "b", "c"].map(|host| (host, 999))), Some(vec![90; 3]));
        assert_eq!(
            units(&["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"].map(|host| (host, 999))),
            Some(vec![20; 10])
        );
        assert_eq!(units(&[("a", 999), ("b", 999), ("c", 999), ("d", 20)]), Some(vec![80, 80, 80, 20]));
    }

    /// Tops up the same 80 units, given each lender's hold and room.
    fn topped_up(lenders: &[(u64, u64)]) -> Vec<u64> {
        let bytes = |units| if units > 0 { units * SLAB_UNIT_BYTES + REMNANT_BYTES } else { 0 };
        let share =
            |(host, &(held, most))| Share { host, held_bytes: bytes(held), most_bytes: bytes(most), is_cut: false };
        let shares = Vec::from_iter(["a", "b", "c", "d"].into_iter().zip(lenders).map(share));
        top_up(80 * SLAB_UNIT_BYTES, &shares)
            .iter()
            .map(|it| it.saturating_sub(REMNANT_BYTES) / SLAB_UNIT_BYTES)
            .collect()
    }

    #[test]
    fn a_newcomer_takes_a_lost_share_and_the_others_grow_only_after_a_second_loss() {
        assert_eq!(topped_up(&[(60, 999), (60, 999), (60, 999), (0, 999)]), [60; 4]);
        assert_eq!(topped_up(&[(60, 999), (60, 999), (60, 999), (0, 20)]), [60, 60, 60, 20]);
        assert_eq!(topped_up(&[(60, 999); 3]), [60; 3]);
        assert_eq!(topped_up(&[(45, 999); 3]), [90; 3]);
        assert_eq!(topped_up(&[(0, 999); 4]), [60; 4]);
        assert_eq!(topped_up(&[(90, 999), (90, 999), (90, 999), (0, 999)]), [90, 90, 90, 0]);
        assert_eq!(topped_up(&[(90, 999), (90, 999), (0, 20)]), [90, 90, 0]);
    }

    #[test]
    fn room_on_too_few_lenders_or_hosts_is_no_room() {
        assert_eq!(units(&[]), None);
        assert_eq!(units(&[("a", 999); 10]), None);
        assert_eq!(units(&[("a", 999), ("b", 999), ("c", 50)]), None);
        assert_eq!(units(&[("a", 999), ("a", 999), ("a", 999), ("b", 50)]), None);
    }
}
