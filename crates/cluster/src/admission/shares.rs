//! Dividing a reservation among the lenders.
//!
//! A job's shares are a cluster of its own. Large ones are as the rule for sizing asks, so a cluster that is sized by that rule
//! has room for all its jobs' reservations. Whole slabs fit small shares less well, so those have wider margins.

use std::collections::BTreeMap;

use farside_wire::{
    MAX_SMALL_SLAB_BYTES, Member, SLAB_UNIT_BYTES, can_repair_any_loss, large_share_bytes, most_heap_bytes,
    sized_heap_bytes,
};

/// One part in this many more is held than was asked for, against a lender that leaves and for the larger slabs of huge objects.
const MARGIN_DIVISOR: u64 = 8;
/// In a full cluster a job falls back on slabs of 8 MiB. So each share may end in a piece that is too small for a copy and a promise.
const REMNANT_BYTES: u64 = 2 * MAX_SMALL_SLAB_BYTES;
/// A share with no other margin than the rule's is taken to end in at least one part in this many of itself.
const REMNANT_DIVISOR: u64 = 16;

/// Whether a job could reserve `bytes` on these lenders, each a host and a size, if they were empty.
pub fn fits(bytes: u64, lenders: &[(&str, u64)]) -> bool {
    divide_evenly(bytes, lenders).is_some() || bytes <= sized_heap_bytes(lenders)
}

/// How much each lender, given with its room, should hold so that a job can allocate `bytes`. `None` if the room is too little.
///
/// If the room is too little for the usual shares, but meets the rule for sizing, the job holds all of it that it could use.
pub fn divide<'a>(bytes: u64, lenders: &[(&'a Member, u64)]) -> Option<Vec<u64>> {
    let usual = [divide_by_the_rule(bytes, lenders), divide_among_racks(bytes, lenders)];
    if let Some(shares) = usual.into_iter().flatten().min_by_key(|shares| shares.iter().sum::<u64>()) {
        return Some(shares);
    }
    let capacities = Vec::from_iter(lenders.iter().map(|(member, _)| (member.host.as_str(), member.capacity_bytes)));
    // A job that needs whole lenders can use them as any job does, with no remnant.
    let needs_whole_lenders = divide_evenly(bytes, &capacities).is_none();
    // Each of three lenders has a part in every slab, so none is left with a remnant either.
    let are_few = lenders.len() <= 3;
    let least_large_bytes = large_share_bytes(bytes, lenders.len()).unwrap_or(u64::MAX);
    let usable = |&(member, room): &(&'a Member, u64)| {
        let is_exact = needs_whole_lenders || are_few || room >= least_large_bytes;
        let remnant_bytes = if is_exact { 0 } else { REMNANT_BYTES.max(room / REMNANT_DIVISOR) };
        (member.host.as_str(), room.saturating_sub(remnant_bytes))
    };
    let most_bytes = if needs_whole_lenders { u64::MAX } else { with_margin(bytes) + REMNANT_BYTES };
    let fits = bytes <= sized_heap_bytes(&Vec::from_iter(lenders.iter().map(usable)));
    fits.then(|| lenders.iter().map(|&(_, room)| room.min(most_bytes)).collect())
}

/// Whether the large ones among these holds, each after its host, are what the rule for sizing asks for `bytes`.
fn meet_the_rule<'a>(bytes: u64, holds: impl Iterator<Item = (&'a str, u64)>) -> bool {
    let mut holds = Vec::from_iter(holds);
    let Some(least_bytes) = large_share_bytes(bytes, holds.len()) else { return false };
    holds.retain(|&(_, held_bytes)| held_bytes >= least_bytes);
    bytes <= sized_heap_bytes(&holds)
}

/// Large shares that are as even as the room allows. `None` also if one copy would not fit outside each of several racks.
///
/// They are not rounded to whole units: forty such would leave the last job short.
fn divide_by_the_rule(bytes: u64, lenders: &[(&Member, u64)]) -> Option<Vec<u64>> {
    let least_bytes = large_share_bytes(bytes, lenders.len())?;
    let shares_at = |level_bytes: u64| {
        let share = move |room: u64| if room >= least_bytes { room.min(level_bytes) } else { 0 };
        lenders.iter().map(move |&(member, room)| (member.host.as_str(), share(room)))
    };
    let is_enough = |level_bytes| meet_the_rule(bytes, shares_at(level_bytes));
    let level_bytes = Some(least(with_margin(bytes), is_enough)).filter(|&level_bytes| is_enough(level_bytes))?;
    let shares = Vec::from_iter(shares_at(level_bytes).map(|(_, share)| share));
    let mut racks = BTreeMap::<&str, u64>::new();
    for ((member, _), share) in lenders.iter().zip(&shares) {
        *racks.entry(member.rack()).or_default() += share;
    }
    let outside_bytes = racks.values().sum::<u64>() - racks.values().max()?;
    (racks.len() == 1 || outside_bytes >= bytes).then_some(shares)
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
    least(most_bytes.div_ceil(SLAB_UNIT_BYTES), |units| is_enough(units * SLAB_UNIT_BYTES)) * SLAB_UNIT_BYTES
}

/// The least number that `is_enough`, or else `most`.
fn least(most: u64, is_enough: impl Fn(u64) -> bool) -> u64 {
    let (mut too_few, mut enough) = (0, most);
    while enough - too_few > 1 {
        let middle = too_few.midpoint(enough);
        if is_enough(middle) { enough = middle } else { too_few = middle }
    }
    enough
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
    let holds = Vec::from_iter(holds);
    let usable =
        Vec::from_iter(holds.iter().map(|&(host, held_bytes)| (host, held_bytes.saturating_sub(REMNANT_BYTES))));
    most_heap_bytes(&usable) >= with_margin(bytes) || meet_the_rule(bytes, holds.into_iter())
}

/// What each lender should hold, after some have left. None is to hold less than it does.
///
/// The shares allow for one loss, and the room beside them is then due to other jobs. So newcomers take the lost shares,
/// and no share grows until so many have gone that not even two copies would fit. A lender that has shrunk is no such loss: jobs
/// still insist on room for repair, so the others make up for it at once.
pub fn top_up(bytes: u64, shares: &[Share]) -> Vec<u64> {
    let raised = |level: u64| shares.iter().map(move |it| (it.host, it.held_bytes.max(it.most_bytes.min(level))));
    let (needed, largest) = (with_margin(bytes), shares.iter().map(|it| it.held_bytes).max().unwrap_or(0));
    // Beside one more of the largest, they would meet the rule for sizing.
    let lost_share = ("", largest);
    let have_two_copies = raised(largest).map(|it| it.1.saturating_sub(REMNANT_BYTES)).sum::<u64>() >= 2 * needed
        || meet_the_rule(bytes, raised(largest).chain([lost_share]));
    let is_tolerable = shares.iter().all(|it| !it.is_cut) && have_two_copies;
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
        // Small shares have remnants.
        assert_eq!([120, 134].map(|room| shares(400, room)), [None, None]);
        assert_eq!(shares(400, 136), Some(vec![136 * MIB; 8]));
    }

    fn members(count: u64, capacity_bytes: u64, racks: u64) -> Vec<Member> {
        let member = |host: u64| Member {
            rack: (racks > 0).then(|| (host % racks).to_string()),
            ..Member::new(farside_wire::LenderId(host), ([127, 0, 0, 1], 1).into(), host.to_string(), capacity_bytes)
        };
        (0..count).map(member).collect()
    }

    #[test]
    fn a_cluster_that_is_sized_by_the_rule_has_room_for_forty_reservations() {
        for (count, bytes, racks) in [(20, 600 << 30, 0), (120, 16 << 30, 0), (120, 600 << 30, 2), (250, 600 << 30, 5)]
        {
            let capacity_bytes = u64::div_ceil(40 * bytes * 21, 10 * (count - 1)).next_multiple_of(SLAB_UNIT_BYTES);
            let members = members(count, capacity_bytes, racks);
            let mut lenders = Vec::from_iter(members.iter().map(|member| (member, capacity_bytes)));
            for job in 0..40 {
                let shares = divide(bytes, &lenders).unwrap_or_else(|| panic!("job {job} waits on {count} lenders"));
                assert!(cover(bytes, members.iter().map(|it| it.host.as_str()).zip(shares.iter().copied())));
                lenders.iter_mut().zip(shares).for_each(|((_, room), share)| *room -= share);
            }
            assert_eq!(divide(bytes, &lenders), None);
        }
    }

    #[test]
    fn a_reservation_takes_the_last_room_although_that_is_too_little_for_its_margins() {
        const MIB: u64 = 1 << 20;
        let members = members(3, 256 * MIB, 0);
        let shares = |room| divide(128 * MIB, &Vec::from_iter(members.iter().map(|member| (member, room * MIB))));
        assert_eq!([126, 140].map(shares), [None, Some(vec![140 * MIB; 3])]);
    }

    #[test]
    fn large_shares_do_not_grow_at_the_first_loss() {
        let members = members(20, u64::MAX / 64, 0);
        let held = divide(16 << 30, &Vec::from_iter(members.iter().map(|it| (it, it.capacity_bytes)))).unwrap();
        let share = |(member, &held_bytes): (&Member, _)| Share {
            host: member.host.clone().leak(),
            held_bytes,
            most_bytes: member.capacity_bytes,
            is_cut: false,
        };
        let shares = Vec::from_iter(members.iter().zip(&held).map(share));
        assert_eq!(top_up(16 << 30, &shares[1..]), held[1..]);
        assert!(top_up(16 << 30, &shares[2..])[0] > held[0]);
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
