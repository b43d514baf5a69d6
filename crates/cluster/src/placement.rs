//! Whether the lenders in service are on enough hosts, in the words that `run`, `status` and `doctor` share.

use std::collections::{BTreeMap, HashMap};

use crate::directory::LenderRecord;
use farside_lender::Report;
use farside_wire::{Member, can_repair_any_loss};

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

/// Which loss could not be repaired, among lenders on two hosts or more, and the cure.
pub fn weakness(hosts: &[&str]) -> Option<String> {
    if hosts.len() == 2 {
        return Some("with two lenders, nothing can be repaired after a failure. Add a third".into());
    } else if !can_repair_any_loss(hosts.iter().copied()) {
        let is_alone = |host: &&&str| hosts.iter().filter(|other| other == host).count() == 1;
        let host = hosts.iter().find(is_alone)?;
        return Some(format!(
            "{host} has one lender, whose failure would leave one host and stop all writes. Add a third host"
        ));
    }
    None
}

/// Why two lenders would pass for two hosts although one's `--host` names the other's machine, and the cure.
pub fn ambiguity(one: &LenderRecord, other: &LenderRecord) -> Option<String> {
    let names_machine_of =
        |named: &LenderRecord, unnamed: &LenderRecord| unnamed.hostname.as_ref() == Some(&named.member.host);
    let (named, unnamed) =
        [(one, other), (other, one)].into_iter().find(|&(it, its_peer)| names_machine_of(it, its_peer))?;
    let host = &named.member.host;
    Some(format!(
        "lender {} has the host {host}, and {} runs on {host} without --host, so they would count as two hosts. Give both --host {host}",
        named.member.address, unnamed.member.address
    ))
}

/// The host of several lenders whose loss the others would lack the memory to repair, and the cure.
pub fn rack_at_risk(reports: &[(&Member, &Report)]) -> Option<String> {
    let copies = reports.iter().flat_map(|(_, report)| &report.copies);
    let slabs: HashMap<_, _> = copies.map(|copy| ((copy.job, copy.slab), copy.bytes)).collect();
    let serving = reports.iter().filter(|(member, _)| !member.draining);
    let sizes: Vec<_> = serving.map(|(member, _)| (member.host.as_str(), member.capacity_bytes)).collect();
    let (heap_bytes, (most_bytes, host)) = (slabs.values().sum(), weakest_rack(&sizes)?);
    (heap_bytes > most_bytes).then(|| {
        let [heaps, most] = [heap_bytes, most_bytes].map(show_size);
        format!("if all of {host} were lost, the other hosts could repair only {most} of heaps, and jobs have {heaps}. Add lenders elsewhere")
    })
}

/// The least heap that the others hold twice after the loss of a host of several lenders, and that host. `None` on two hosts.
fn weakest_rack<'a>(lenders: &[(&'a str, u64)]) -> Option<(u64, &'a str)> {
    let mut hosts = BTreeMap::<&str, Vec<u64>>::new();
    lenders.iter().for_each(|&(host, bytes)| hosts.entry(host).or_default().push(bytes));
    let without = |lost: &'a str| {
        let others = hosts.iter().filter(|&(&host, _)| host != lost).map(|(_, sizes)| sizes.iter().sum::<u64>());
        let total_bytes: u64 = others.clone().sum();
        ((total_bytes / 2).min(total_bytes - others.max().unwrap_or(0)), lost)
    };
    hosts.iter().filter(|(_, sizes)| hosts.len() > 2 && sizes.len() > 1).map(|(&host, _)| without(host)).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_rack_decides_what_could_be_repaired() {
        let judge = |hosts: &'static str| weakest_rack(&Vec::from_iter(hosts.split(' ').map(|host| (host, 100))));
        assert_eq!(["a b c d", "a a b b"].map(judge), [None; 2]);
        assert_eq!(["a a b b b c c d", "a a a b b c"].map(judge), [Some((250, "b")), Some((100, "a"))]);
    }
}
