//! A lender's entry in the list of members, and what it says of the lenders that fail together.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::LenderId;

/// A lender, as the directory lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The id that the lender drew when it started.
    pub id: LenderId,
    /// Where jobs and other lenders reach it.
    pub address: SocketAddr,
    /// Its machine: its `--host`, or else a name made from its kernel's boot id. A slab's two copies never share a host.
    pub host: String,
    /// What its machine or container is called, if `host` is made from a boot id.
    pub hostname: Option<String>,
    /// Hosts that may fail together. A slab's two copies go to different racks where those have room.
    pub rack: Option<String>,
    /// All that it lends, the slack for repair included.
    pub capacity_bytes: u64,
    /// It gets no new slabs, and jobs move their copies off it.
    pub draining: bool,
}

impl Member {
    /// A bound on its size in a message: each name has up to 256 characters of four bytes.
    pub const MAX_ENCODED_BYTES: usize = 3 * 256 * 4 + 64;

    /// A lender in service, on a host that its operator has named.
    pub fn new(id: LenderId, address: SocketAddr, host: impl Into<String>, capacity_bytes: u64) -> Self {
        Self { id, address, host: host.into(), hostname: None, rack: None, capacity_bytes, draining: false }
    }

    /// Its rack. A host that has none counts as a rack of its own.
    pub fn rack(&self) -> &str {
        self.rack.as_ref().unwrap_or(&self.host)
    }
}

/// Makes one host of a machine that some lenders know by its boot id, and others by a `--host` that is its name.
/// And puts all lenders of a host in one rack, whichever of them names it.
///
/// Whoever compares hosts calls this on all the members that it knows, since no two lists need ever have had both.
pub fn unify_hosts<'a>(members: impl IntoIterator<Item = &'a mut Member>) {
    let mut members = Vec::from_iter(members);
    let mut boot_names = BTreeMap::<String, Vec<String>>::new();
    for member in &members {
        if let Some(hostname) = &member.hostname {
            boot_names.entry(hostname.clone()).or_default().push(member.host.clone());
        }
    }
    for (hostname, boot_names) in boot_names {
        if members.iter().all(|member| member.host != hostname) {
            continue;
        }
        // The boot id prevails, as the machine's containers go by it too. Of several machines with this name, any may be meant.
        let host = boot_names.iter().min().expect("each name came with one");
        for member in members.iter_mut().filter(|member| member.host == hostname || boot_names.contains(&member.host)) {
            member.hostname.get_or_insert_with(|| hostname.clone());
            member.host.clone_from(host);
        }
    }
    let racks = BTreeMap::from_iter(members.iter().filter_map(|it| Some((it.host.clone(), it.rack.clone()?))));
    for member in members {
        member.rack = racks.get(&member.host).cloned();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each lender is its `--host`, or `BOOT/HOSTNAME`.
    fn members(lenders: &str) -> Vec<Member> {
        let member = |text: &str| {
            let (host, hostname) = text.split_once('/').map_or((text, None), |(host, name)| (host, Some(name.into())));
            Member { hostname, ..Member::new(LenderId(0), ([127, 0, 0, 1], 1).into(), host, 0) }
        };
        lenders.split(' ').map(member).collect()
    }

    fn unified(mut members: Vec<Member>) -> String {
        unify_hosts(&mut members);
        Vec::from_iter(members.into_iter().map(|member| member.host)).join(" ")
    }

    #[test]
    fn a_host_that_names_a_machine_is_that_machine_with_all_its_containers() {
        assert_eq!(unified(members("node b1/node b1/pod other b2/far")), "b1 b1 b1 other b2");
    }

    #[test]
    fn machines_of_one_name_are_one_host_only_if_a_lender_goes_by_that_name() {
        assert_eq!(unified(members("b2/vm b1/vm")), "b2 b1");
        assert_eq!(unified(members("b2/vm b1/vm b2/pod vm")), "b1 b1 b1 b1");
    }

    #[test]
    fn all_lenders_of_a_host_are_in_the_rack_that_one_of_them_names() {
        let mut members = members("a a b");
        members[0].rack = Some("left".into());
        unify_hosts(&mut members);
        assert_eq!(Vec::from_iter(members.iter().map(Member::rack)), ["left", "left", "b"]);
    }

    #[test]
    fn a_unified_member_passes_its_host_on_to_a_later_namesake() {
        let mut earlier = members("node b1/node");
        unify_hosts(&mut earlier);
        assert_eq!(unified([&earlier[..1], &members("node")].concat()), "b1 b1");
    }
}
