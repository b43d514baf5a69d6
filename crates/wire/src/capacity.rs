//! How much a cluster can hold, given that a slab's two copies never share a host.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crate::SLAB_UNIT_BYTES;

/// One part in this many of a cluster is not granted. After a loss, slabs that had filled it exactly would have no room to move in,
/// and would seldom fit so well again. Three lenders need no margin, as each of them has a part in every slab.
const MARGIN_DIVISOR: u64 = 40;

/// Slabs of at most this size find room in a cluster that is nearly full.
pub const MAX_SMALL_SLAB_BYTES: u64 = 8 << 20;
/// But an allocation is not cut into more than this many for it.
pub const MAX_SMALL_SLABS: usize = 4096;
/// No [large share](large_share_bytes) is smaller. The rule for sizing counts on 32 slabs for each lender.
pub const MIN_LARGE_SHARE_BYTES: u64 = 32 * MAX_SMALL_SLAB_BYTES;
/// A job with large shares makes no slab larger than one part in this many of one.
/// With quarters, the simulator refused one reservation in a hundred its last array: see journal/cluster-reservations.md.
pub const SLABS_PER_LARGE_SHARE: u64 = 8;

/// The names of jobs that hold memory and are not heard from. It is shown as a sentence to follow a refusal, if there are any.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SilentJobs(pub Vec<String>);

impl fmt::Display for SilentJobs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        let cure = "If one is dead, `farside run --replaces` or `farside cancel --forget` frees its memory";
        write!(f, ". Silent jobs hold some of the room: {}. {cure}", self.0.join(", "))
    }
}

/// Whether lenders on these hosts could hold two copies.
pub fn are_two_hosts<'a>(hosts: impl IntoIterator<Item = &'a str>) -> bool {
    let mut hosts = hosts.into_iter();
    hosts.next().is_some_and(|first| hosts.any(|host| host != first))
}

/// Whether two hosts are left, whichever of these lenders is lost. That takes three hosts, or two with two lenders each.
pub fn can_repair_any_loss<'a>(hosts: impl IntoIterator<Item = &'a str>) -> bool {
    let mut lenders = BTreeMap::<&str, usize>::new();
    for host in hosts {
        *lenders.entry(host).or_default() += 1;
        if lenders.len() > 2 {
            return true;
        }
    }
    lenders.len() == 2 && lenders.values().all(|&count| count >= 2)
}

/// Whether there is room for all these copies as things lie, with nothing else moved. Each is the host that it must avoid, and a size.
/// Each lender is its host, and its room. A very tight fit may be missed.
pub fn can_place_copies<'a>(copies: &[(&str, u64)], lenders: impl IntoIterator<Item = (&'a str, u64)>) -> bool {
    let (mut copies, mut lenders) = (copies.to_vec(), Vec::from_iter(lenders));
    copies.sort_by_key(|&(_, bytes)| bytes);
    // For each host, its room and the copies that cannot use it. Where that sum is largest, room is likeliest to go to waste.
    let mut waste = BTreeMap::<&str, u64>::new();
    copies.iter().chain(&lenders).for_each(|&(host, bytes)| *waste.entry(host).or_default() += bytes);
    copies.into_iter().rev().all(|(avoided, bytes)| {
        let fitting = lenders.iter_mut().filter(|(host, room_bytes)| *host != avoided && *room_bytes >= bytes);
        let Some((host, room_bytes)) = fitting.max_by_key(|it| waste[it.0]) else { return false };
        *room_bytes -= bytes;
        [*host, avoided].into_iter().for_each(|host| *waste.entry(host).or_default() -= bytes);
        true
    })
}

/// The most heap of which hosts with `total_bytes` could keep two copies. The largest holds at most one copy of each slab.
fn twice_bytes(total_bytes: u64, largest_bytes: u64) -> u64 {
    (total_bytes / 2).min(total_bytes - largest_bytes)
}

/// The most heap that these lenders, each a host and a size, could hold on two hosts. Whole slabs may fit less.
pub fn two_copies_bytes<'a>(lenders: impl IntoIterator<Item = (&'a str, u64)>) -> u64 {
    let mut hosts = BTreeMap::<&str, u64>::new();
    for (host, bytes) in lenders {
        *hosts.entry(host).or_default() += bytes;
    }
    twice_bytes(hosts.values().sum(), hosts.into_values().max().unwrap_or(0))
}

/// The most heap for which jobs find two copies on the lenders that a loss has `left`, wherever its slabs lay, if none is larger
/// than `slab_bytes`.
///
/// Each lender may end with a piece that is too small for a slab. And copies need room to move in, or the last free memory may be
/// on the very host that has the last single copies.
pub fn repairable_bytes(left: &[(&str, u64)], slab_bytes: u64) -> u64 {
    let most_bytes = two_copies_bytes(left.iter().copied());
    let in_whole_slabs = two_copies_bytes(left.iter().map(|&(host, bytes)| (host, bytes.saturating_sub(slab_bytes))));
    in_whole_slabs.min(most_bytes - margin_bytes(most_bytes, left.len()))
}

/// The most heap that these lenders, each a host and a size, could hold on two hosts: now, and again after the loss of any
/// one lender that leaves two hosts. Whole slabs may fit less.
pub fn most_heap_bytes(lenders: &[(&str, u64)]) -> u64 {
    let mut hosts = BTreeMap::<&str, (usize, u64)>::new();
    for &(host, bytes) in lenders {
        let (count, sum) = hosts.entry(host).or_default();
        (*count, *sum) = (*count + 1, *sum + bytes);
    }
    let mut sums: Vec<u64> = hosts.values().map(|&(_, sum)| sum).collect();
    sums.sort_unstable_by(|a, b| b.cmp(a));
    let [first, second, ..] = sums[..] else { return 0 };
    let total_bytes: u64 = sums.iter().sum();
    let after_loss = lenders.iter().filter_map(|&(host, bytes)| {
        let (count, sum) = hosts[host];
        let largest_bytes = if sum == first { second.max(first - bytes) } else { first };
        (hosts.len() > 2 || count > 1).then(|| twice_bytes(total_bytes - bytes, largest_bytes))
    });
    after_loss.fold(twice_bytes(total_bytes, first), u64::min)
}

/// The most heap that these lenders, each a host and a size, are to be given.
pub fn grantable_bytes(lenders: &[(&str, u64)]) -> u64 {
    let most_bytes = most_heap_bytes(lenders);
    most_bytes - margin_bytes(most_bytes, lenders.len())
}

/// The heap that the manual's rule for sizing allows on these lenders, each a host and a size. Jobs are granted that much in
/// arrays of any size and order.
pub fn sized_heap_bytes(lenders: &[(&str, u64)]) -> u64 {
    let hosts = BTreeSet::from_iter(lenders.iter().map(|&(host, _)| host));
    sized_heap_bytes_with(lenders, if hosts.len() < lenders.len() { 2 } else { 1 })
}

/// The heap that this rule allows, if it leaves out the largest lender so many times.
pub fn sized_heap_bytes_with(lenders: &[(&str, u64)], spare_lenders: u64) -> u64 {
    let sizes = lenders.iter().map(|&(_, bytes)| bytes);
    let usable_bytes = sizes.clone().sum::<u64>().saturating_sub(spare_lenders * sizes.max().unwrap_or(0));
    let tenths = if lenders.len() == 4 { 23 } else { 21 };
    // A host may have more than the others can match.
    usable_bytes.min(2 * most_heap_bytes(lenders)) * 10 / tenths
}

/// The size from which a lender's share of a reservation is *large*, so that it needs no more margin than the rule for sizing has.
/// `None` if the reservation is too small for so many lenders, or its smallest slabs are too large.
pub fn large_share_bytes(reserved_bytes: u64, lenders: usize) -> Option<u64> {
    let even_bytes = reserved_bytes.saturating_mul(2).checked_div(lenders as u64)?;
    let small_slab_bytes = (reserved_bytes / MAX_SMALL_SLABS as u64).max(MAX_SMALL_SLAB_BYTES);
    (even_bytes / small_slab_bytes >= MIN_LARGE_SHARE_BYTES / MAX_SMALL_SLAB_BYTES).then_some(even_bytes)
}

/// The part of the most heap that so many lenders could hold which is not granted.
pub fn margin_bytes(heap_bytes: u64, lenders: usize) -> u64 {
    if lenders > 3 { heap_bytes / SLAB_UNIT_BYTES / MARGIN_DIVISOR * SLAB_UNIT_BYTES } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_need_whole_room_on_another_host() {
        assert!(!can_place_copies(&[("a", 4)], [("a", 9), ("b", 3), ("c", 3)]));
        assert!(can_place_copies(&[("a", 2), ("a", 2), ("c", 2)], [("a", 2), ("b", 4)]));
    }

    #[test]
    fn two_copies_and_their_repair_need_two_hosts() {
        let judge = |hosts: &str| {
            let lenders: Vec<_> = hosts.split_whitespace().map(|host| (host, 100)).collect();
            (most_heap_bytes(&lenders), can_repair_any_loss(hosts.split_whitespace()))
        };
        assert_eq!(["", "a", "a a a a"].map(judge), [(0, false); 3]);
        assert_eq!(["a b", "a a b", "a a a b"].map(judge), [(100, false); 3]);
        assert_eq!(["a b c", "a a b b", "a a b c"].map(judge), [(100, true); 3]);
        assert_eq!(["a b c d", "a a a b b b", "a a b b c c"].map(judge), [(150, true), (200, true), (250, true)]);
        assert_eq!(most_heap_bytes(&[("a", 100), ("a", 30), ("b", 100)]), 30);
    }
}
