//! Dividing a reservation among the lenders.

use std::collections::BTreeMap;

use farside_wire::{Member, SLAB_UNIT_BYTES, can_repair_any_loss, most_heap_bytes, sized_heap_bytes};

/// One part in this many more is held than was asked for, against a lender that leaves and for the larger slabs of huge objects.
const MARGIN_DIVISOR: u64 = 8;
/// In a full cluster a job falls back on slabs of 8 MiB. So each share may end in a piece that is too small for a copy and a promise.
const REMNANT_BYTES: u64 = 16 << 20;

/// Whether a job could reserve `bytes` on these lenders, each a host and a size, if they were empty.
pub fn fits(bytes: u64, lenders: &[(&str, u64)]) -> bool {
    divide_evenly(bytes, lenders).is_some() || bytes <= sized_heap_bytes(lenders)
}

/// How much each lender, given with its room, should hold so that a job can allocate `bytes`. `None` if the room is too little.
///
/// A job that the rule for sizing allows may need so much of the cluster that the margins could never be had. It then holds all
/// the room that there is, once that rule is met by the room.
pub fn divide(bytes: u64, lenders: &[(&Member, u64)]) -> Option<Vec<u64>> {
    let capacities = Vec::from_iter(lenders.iter().map(|(member, _)| (member.host.as_str(), member.capacity_bytes)));
    if divide_evenly(bytes, &capacities).is_some() {
        return divide_among_racks(bytes, lenders);
    }
    let rooms = Vec::from_iter(lenders.iter().map(|&(member, room)| (member.host.as_str(), room)));
    (bytes <= sized_heap_bytes(&rooms)).then(|| rooms.iter().map(|&(_, room)| room).collect())
}

/// Shares that are as even as the room allows, with their margins. Each lender is given by its host and its room.
fn divide_evenly(bytes: u64, lenders: &[(&str, u64)]) -> Option<Vec<u64>> {
    divide_above(bytes, lenders, &vec![0; lenders.len()])
}

/// Succeeds whenever [`divide_evenly`] would. But one copy of the heap is held outside the rack that would get the most, as far as
/// the other racks have room. Even shares would leave a small rack too little to keep the copies apart.
fn divide_among_racks(bytes: u64, lenders: &[(&Member, u64)]) -> Option<Vec<u64>> {
    let hosts = Vec::from_iter(lenders.iter().map(|&(member, room)| (member.host.as_str(), room)));
    let even_shares = divide_evenly(bytes, &hosts)?;
    let mut racks = BTreeMap::<&str, u64>::new();
    for ((member, _), share) in lenders.iter().zip(&even_shares) {
        *racks.entry(member.rack()).or_default() += share.saturating_sub(REMNANT_BYTES);
    }
    let (&largest_rack, &inside_bytes) = racks.iter().max_by_key(|&(_, bytes)| bytes)?;
    let needed_bytes = with_margin(bytes);
    if racks.values().sum::<u64>() - inside_bytes >= needed_bytes {
        return Some(even_shares);
    }
    let outside = |level_bytes: u64| {
        let share = |&(member, room): &(&Member, u64)| {
            if member.rack() == largest_rack { 0 } else { room.saturating_sub(REMNANT_BYTES).min(level_bytes) }
        };
        Vec::from_iter(lenders.iter().map(share))
    };
    let level_bytes = least_level(needed_bytes, |level_bytes| outside(level_bytes).iter().sum::<u64>() >= needed_bytes);
    divide_above(bytes, &hosts, &outside(level_bytes))
}

/// Divides as evenly as it can without giving any lender less than its floor. Those leave out the remnants.
fn divide_above(bytes: u64, lenders: &[(&str, u64)], floors: &[u64]) -> Option<Vec<u64>> {
    let needed_bytes = with_margin(bytes);
    let shares = |level_bytes: u64| {
        let share = |(&(host, room), &floor): (&(_, u64), &u64)| {
            (host, room.saturating_sub(REMNANT_BYTES).min(level_bytes.max(floor)))
        };
        Vec::from_iter(lenders.iter().zip(floors).map(share))
    };
    let is_enough = |level_bytes| most_heap_bytes(&shares(level_bytes)) >= needed_bytes;
    let level_bytes = least_level(needed_bytes, is_enough);
    let holds = shares(level_bytes).into_iter().map(|(_, share)| if share > 0 { share + REMNANT_BYTES } else { 0 });
    is_enough(level_bytes).then(|| holds.collect())
}

fn with_margin(bytes: u64) -> u64 {
    bytes + bytes / MARGIN_DIVISOR
}

/// The least size in whole units that `is_enough`, or else `most_bytes` in whole units.
fn least_level(most_bytes: u64, is_enough: impl Fn(u64) -> bool) -> u64 {
    let (mut too_few, mut enough) = (0, most_bytes.div_ceil(SLAB_UNIT_BYTES));
    while enough - too_few > 1 {
        let units = too_few.midpoint(enough);
        if is_enough(units * SLAB_UNIT_BYTES) { enough = units } else { too_few = units }
    }
    enough * SLAB_UNIT_BYTES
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
    most_heap_bytes(&usable) >= with_margin(bytes)
}

/// What each lender should hold, after some have left. None is to hold less than it does.
///
/// The shares allow for one loss, and the room beside them is then due to other jobs. So newcomers take the lost shares,
/// and no share grows until so many have gone that not even two copies would fit. A lender that has shrunk is no such loss: jobs
/// still insist on room for repair, so the others make up for it at once.
pub fn top_up(bytes: u64, shares: &[Share]) -> Vec<u64> {
    let raised = |level: u64| shares.iter().map(move |it| (it.host, it.held_bytes.max(it.most_bytes.min(level))));
    let (needed, largest) = (with_margin(bytes), shares.iter().map(|it| it.held_bytes).max().unwrap_or(0));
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
    let level_bytes = least_level(needed + REMNANT_BYTES, |level_bytes| cover(bytes, raised(level_bytes)));
    raised(level_bytes).map(|it| it.1).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Divides 80 units, which are 90 with the margin. Rooms and shares are given without their remnants.
    fn units(lenders: &[(&str, u64)]) -> Option<Vec<u64>> {
        let lenders: Vec<_> =
            lenders.iter().map(|&(host, room)| (host, room * SLAB_UNIT_BYTES + REMNANT_BYTES)).collect();
        Some(
            divide_evenly(80 * SLAB_UNIT_BYTES, &lenders)?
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

    /// Divides the same 80 units among hosts, each given by its rack and its room.
    fn units_in_racks(lenders: &[(&str, u64)]) -> Option<Vec<u64>> {
        let member = |(host, &(rack, _)): (usize, &(&str, u64))| Member {
            rack: Some(rack.to_owned()).filter(|rack| !rack.is_empty()),
            ..Member::new(farside_wire::LenderId(0), ([127, 0, 0, 1], 1).into(), host.to_string(), 0)
        };
        let members = Vec::from_iter(lenders.iter().enumerate().map(member));
        let rooms = lenders.iter().map(|&(_, room)| room * SLAB_UNIT_BYTES + REMNANT_BYTES);
        let shares = divide_among_racks(80 * SLAB_UNIT_BYTES, &Vec::from_iter(members.iter().zip(rooms)))?;
        Some(shares.iter().map(|share| share.saturating_sub(REMNANT_BYTES) / SLAB_UNIT_BYTES).collect())
    }

    #[test]
    fn a_small_rack_holds_one_whole_copy_as_far_as_it_has_room() {
        let beside_eight = |room| units_in_racks(&[&[("a", 999); 8][..], &[("b", room); 2]].concat()).unwrap();
        assert_eq!(beside_eight(999), [17, 17, 17, 17, 17, 17, 17, 17, 45, 45]);
        assert_eq!(beside_eight(30), [19, 19, 19, 19, 19, 19, 19, 19, 30, 30]);
        assert_eq!(beside_eight(0), [26, 26, 26, 26, 26, 26, 26, 26, 0, 0]);
    }

    #[test]
    fn shares_stay_even_without_racks_in_one_rack_and_in_equal_racks() {
        for [one, other] in [["", ""], ["a", "a"], ["a", "b"]] {
            assert_eq!(units_in_racks(&[[(one, 999); 5], [(other, 999); 5]].concat()), Some(vec![20; 10]));
        }
    }

    #[test]
    fn a_job_that_the_sizing_rule_allows_holds_a_cluster_that_has_no_room_for_the_margins() {
        const MIB: u64 = 1 << 20;
        let member =
            |host: u8| Member::new(farside_wire::LenderId(0), ([127, 0, 0, 1], 1).into(), host.to_string(), 240 * MIB);
        let members = Vec::from_iter((0..8).map(member));
        let empty = Vec::from_iter(members.iter().map(|member| (member.host.as_str(), member.capacity_bytes)));
        assert_eq!([800, 802].map(|mebibytes| fits(mebibytes * MIB, &empty)), [true, false]);
        let shares =
            |mebibytes, room| divide(mebibytes * MIB, &Vec::from_iter(members.iter().map(|it| (it, room * MIB))));
        assert_eq!(shares(800, 240), Some(vec![240 * MIB; 8]));
        assert_eq!(shares(800, 238), None);
        // One that could have its margins waits for them.
        assert_eq!(shares(400, 120), None);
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
