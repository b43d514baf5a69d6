//! Whether the lenders in service are on enough hosts, and which failure they survive, in the words that `run`, `status` and `doctor` share.

use std::collections::{BTreeSet, HashMap};
use std::fmt;

use farside_lender::Report;
use farside_wire::{Member, Risks, are_two_hosts, repairable_bytes};
use serde::Serialize;

use crate::values::show_size;

/// Why lenders on these hosts can hold nothing, and the cure.
pub fn obstacle(hosts: &[&str]) -> Option<String> {
    match hosts {
        [] | [_] => Some(format!(
            "two copies need two lenders on different hosts, and the cluster has {} in service. Add some with `farside lend`",
            hosts.len()
        )),
        [first, rest @ ..] => rest.iter().all(|host| host == first).then(|| {
            format!(
                "two copies need two hosts, and every lender in service is on {first}, so allocations are refused and writes wait. \
                 Start `farside lend` on another machine. For a trial on one machine, give each lender a --host of its own"
            )
        }),
    }
}

/// What may fail all at once. The smallest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Domain {
    /// One process.
    Lender,
    /// All lenders of a machine.
    Host,
    /// All lenders with one `--rack`.
    Rack,
}

impl Domain {
    /// The name of the one that the lender is in.
    fn of(self, member: &Member) -> String {
        match self {
            Self::Lender => member.address.to_string(),
            Self::Host => member.host.clone(),
            Self::Rack => member.rack().to_owned(),
        }
    }
}

impl fmt::Display for Domain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Lender => "lender",
            Self::Host => "host",
            Self::Rack => "rack",
        })
    }
}

/// Which single failure the jobs survive: they lose nothing, and their writes go on.
#[derive(Debug, PartialEq, Eq)]
pub struct Tolerance {
    /// The largest such failure, whichever lender, host or rack it strikes.
    pub survives: Option<Domain>,
    /// Why they would not survive the next larger, and the cure. A cluster that has never named two racks needs none.
    pub weakness: Option<String>,
}

/// The sizes that [`Tolerance`] depends on, each counting one copy.
#[derive(Clone, Copy, Default)]
struct Heaps {
    bytes: u64,
    same_rack_bytes: u64,
    largest_slab_bytes: u64,
}

impl Tolerance {
    /// Judges the lenders that are `serving`, by the `reports` of all that answer and the `risks` that follow from those.
    pub fn assess(serving: &[&Member], reports: &[(&Member, &Report)], risks: Option<Risks>) -> Self {
        let copies = reports.iter().flat_map(|(_, report)| &report.copies);
        let slabs: HashMap<_, _> = copies.map(|copy| ((copy.job, copy.slab), copy.bytes)).collect();
        let heaps = Heaps {
            bytes: slabs.values().sum(),
            same_rack_bytes: same_rack_bytes(reports),
            largest_slab_bytes: slabs.values().copied().max().unwrap_or(0),
        };
        let tolerance = Self::of(serving, heaps);
        if tolerance.survives.is_some() && risks != Some(Risks::default()) {
            let weakness = "some data may lack its second copy, or the room for its repair";
            return Self { survives: None, weakness: Some(weakness.into()) };
        }
        tolerance
    }

    fn of(serving: &[&Member], heaps: Heaps) -> Self {
        let racks = BTreeSet::from_iter(serving.iter().map(|member| &member.rack));
        let mut survives = None;
        for domain in [Domain::Lender, Domain::Host].into_iter().chain((racks.len() > 1).then_some(Domain::Rack)) {
            if let Some(weakness) = weakness(domain, serving, heaps) {
                return Self { survives, weakness: Some(weakness) };
            }
            survives = Some(domain);
        }
        Self { survives, weakness: None }
    }
}

impl fmt::Display for Tolerance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.survives, &self.weakness) {
            (Some(Domain::Rack), _) => write!(f, "jobs survive the loss of any one rack"),
            (Some(domain), None) => {
                write!(f, "jobs survive the loss of any one {domain}. For a rack's, give each lender its --rack")
            }
            (Some(domain), Some(weakness)) => write!(f, "jobs survive the loss of any one {domain}, but {weakness}"),
            (None, weakness) => {
                write!(f, "jobs may not survive a lender's loss: {}", weakness.as_deref().unwrap_or(""))
            }
        }
    }
}

/// The size of the slabs whose copies are all in one rack.
pub fn same_rack_bytes(reports: &[(&Member, &Report)]) -> u64 {
    Report::same_host_bytes(reports.iter().map(|&(member, report)| (member.rack(), report)))
}

/// Why jobs would not survive the loss of some such domain, and the cure.
fn weakness(domain: Domain, serving: &[&Member], heaps: Heaps) -> Option<String> {
    if !are_two_hosts(serving.iter().map(|member| member.host.as_str())) {
        return Some("two copies need two hosts".into());
    } else if domain == Domain::Rack {
        if let Some(member) = serving.iter().find(|member| member.rack.is_none()) {
            return Some(format!(
                "{} has no --rack, so both copies may be in one. Restart it with one",
                member.address
            ));
        } else if heaps.same_rack_bytes > 0 {
            let size = show_size(heaps.same_rack_bytes);
            return Some(format!("{size} has both copies in one rack. It moves when another rack has room"));
        }
    }
    let names = Vec::from_iter(serving.iter().map(|member| domain.of(member)));
    for name in BTreeSet::from_iter(&names) {
        let others = serving.iter().zip(&names).filter(|&(member, own)| own != name && member.capacity_bytes > 0);
        let left = Vec::from_iter(others.map(|(member, _)| (member.host.as_str(), member.capacity_bytes)));
        if !are_two_hosts(left.iter().map(|&(host, _)| host)) {
            return Some(format!(
                "the loss of {domain} {name} would leave one host, and stop all writes. Add a host elsewhere"
            ));
        }
        // For a single lender's loss the room is set aside, slab by slab.
        let is_one_lender = names.iter().filter(|&own| own == name).count() == 1;
        let most_bytes = repairable_bytes(&left, heaps.largest_slab_bytes);
        if !is_one_lender && heaps.bytes > most_bytes {
            let [heaps, most] = [heaps.bytes, most_bytes].map(show_size);
            return Some(format!(
                "if all of {domain} {name} were lost, the others could repair only {most} of heaps, and jobs have {heaps}. Add lenders elsewhere"
            ));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use farside_wire::LenderId;

    use super::Domain::{Host, Lender, Rack};
    use super::*;

    /// Each lender has 100 bytes, and is a letter for its host, with a digit for its rack if it has one.
    fn tolerance(lenders: &str, bytes: u64, same_rack_bytes: u64) -> Tolerance {
        let member = |(port, text): (u16, &str)| Member {
            rack: Some(text[1..].to_owned()).filter(|rack| !rack.is_empty()),
            ..Member::new(LenderId(0), ([127, 0, 0, 1], port).into(), &text[..1], 100)
        };
        let members = Vec::from_iter((1..).zip(lenders.split(' ')).map(member));
        Tolerance::of(&Vec::from_iter(&members), Heaps { bytes, same_rack_bytes, largest_slab_bytes: 0 })
    }

    fn survived(lenders: &str, bytes: u64, same_rack_bytes: u64) -> Option<Domain> {
        tolerance(lenders, bytes, same_rack_bytes).survives
    }

    #[test]
    fn only_a_single_host_is_an_obstacle_to_jobs() {
        assert!(obstacle(&["a"]).is_some());
        assert!(obstacle(&["a", "a", "a"]).is_some_and(|text| text.contains("--host")));
        assert_eq!([&["a", "b"][..], &["a", "a", "b"]].map(obstacle), [None, None]);
    }

    #[test]
    fn a_weakness_names_what_must_not_be_lost() {
        for (lenders, bytes, name) in
            [("a a b", 0, "lender 127.0.0.1:3 "), ("a a b b b c c d", 251, "host b "), ("a a a b b c", 101, "host a ")]
        {
            let weakness = tolerance(lenders, bytes, 0).weakness.unwrap();
            assert!(weakness.contains(name), "{weakness}");
        }
    }

    #[test]
    fn a_failure_is_survived_only_if_it_leaves_two_hosts() {
        let judge = |lenders| survived(lenders, 0, 0);
        assert_eq!(["a", "a a a", "a b", "a a b"].map(judge), [None; 4]);
        assert_eq!(["a a b b", "a1 a1 b2 b2"].map(judge), [Some(Lender); 2]);
        assert_eq!(["a b c", "a1 b1 c1", "a1 b1 c2", "a1 b1 c2 d2 e"].map(judge), [Some(Host); 4]);
        assert_eq!(["a1 b2 c3", "a1 b1 c2 d2"].map(judge), [Some(Rack); 2]);
    }

    #[test]
    fn the_largest_host_or_rack_decides_what_could_be_repaired() {
        assert_eq!([250, 251].map(|bytes| survived("a a b b b c c d", bytes, 0)), [Some(Host), Some(Lender)]);
        assert_eq!([100, 101].map(|bytes| survived("a a a b b c", bytes, 0)), [Some(Host), Some(Lender)]);
        assert_eq!([150, 151].map(|bytes| survived("a1 b1 c1 d2 e2 f3", bytes, 0)), [Some(Rack), Some(Host)]);
    }

    #[test]
    fn the_room_for_a_racks_repair_is_counted_in_whole_slabs() {
        let member = |port: u16| Member {
            rack: Some((port % 2).to_string()),
            ..Member::new(LenderId(0), ([127, 0, 0, 1], port).into(), port.to_string(), 330 << 20)
        };
        let members = Vec::from_iter((1..=8).map(member));
        let survived = |mebibytes: u64| {
            let heaps = Heaps { bytes: mebibytes << 20, same_rack_bytes: 0, largest_slab_bytes: 10 << 20 };
            Tolerance::of(&Vec::from_iter(&members), heaps).survives
        };
        assert_eq!([640, 642, 660].map(survived), [Some(Rack), Some(Host), Some(Host)]);
    }

    #[test]
    fn one_slab_within_a_rack_rules_a_racks_loss_out() {
        assert_eq!(survived("a1 b1 c2 d2", 1, 1), Some(Host));
    }
}
