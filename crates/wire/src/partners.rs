//! Which lenders share slabs while there is room to choose.
//!
//! Two lenders that fail together lose data only if they share a slab. So each has a few *partners*, the same for every job.
//! The lenders stand in a ring, in an order that their addresses decide, and partners are neighbours there. So a lender that
//! restarts keeps its partners, one that joins or leaves changes only its neighbours', and the lenders of an arc can be paired in many ways.

use crate::{Member, are_two_hosts};

/// A lender has this many partners on either side. See journal/store-one-placer.md.
const PARTNERS_EACH_WAY: usize = 4;

/// Each two partners once or twice, by their places in the list. They never share a host, nor a rack if there are two.
pub fn partners(members: &[&Member]) -> Vec<[usize; 2]> {
    let mut ring: Vec<usize> = (0..members.len()).collect();
    // Addresses that are close tend to fail together.
    ring.sort_by_cached_key(|&index| *blake3::hash(members[index].address.to_string().as_bytes()).as_bytes());
    let has_racks = are_two_hosts(members.iter().map(|member| member.rack()));
    let domain = |index: usize| if has_racks { members[index].rack() } else { &members[index].host };
    let onwards = |(place, &one): (usize, &usize)| {
        let others = ring[place..].iter().chain(&ring[..place]);
        let elsewhere = others.filter(move |&&other| domain(other) != domain(one));
        elsewhere.take(PARTNERS_EACH_WAY).map(move |&other| [one, other])
    };
    ring.iter().enumerate().flat_map(onwards).collect()
}
