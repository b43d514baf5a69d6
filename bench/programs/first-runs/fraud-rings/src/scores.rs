use crate::network::Network;
use petgraph::algo::kosaraju_scc;
use petgraph::visit::EdgeRef;
use rayon::prelude::*;

const CERTAIN: u64 = 1_000_000;
const HOPS: usize = 4;
const RING_SIZES: std::ops::RangeInclusive<usize> = 3..=20;

/// Rings compare by risk first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Ring {
    pub risk: u64,
    pub cents: u64,
    pub lowest_account: u64,
    pub size: u64,
}

/// Follows the money from reported accounts. At each hop an account passes four fifths of its
/// new risk on to its payees, in proportion to what it paid them.
pub fn spread_risk(network: &Network) -> Vec<u64> {
    let mut fresh: Vec<_> = network
        .node_weights()
        .map(|node| CERTAIN * u64::from(node.account.reported))
        .collect();
    let mut risk = fresh.clone();
    for _ in 0..HOPS {
        let mut next = vec![0; risk.len()];
        for edge in network.edge_references() {
            let passed = fresh[edge.source().index()] * 4 / 5;
            if passed > 0 {
                let share = edge.weight() * 10_000 / network[edge.source()].paid_cents;
                next[edge.target().index()] += passed * share / 10_000;
            }
        }
        risk.par_iter_mut()
            .zip(&next)
            .for_each(|(total, more)| *total += more);
        fresh = next;
    }
    risk
}

/// Small groups in which money can go full circle, the riskiest first.
pub fn find_rings(network: &Network, risk: &[u64]) -> Vec<Ring> {
    let mut rings: Vec<_> = kosaraju_scc(network)
        .into_par_iter()
        .filter(|members| RING_SIZES.contains(&members.len()))
        .map(|members| Ring {
            risk: members.iter().map(|m| risk[m.index()]).sum(),
            cents: members
                .iter()
                .flat_map(|&m| network.edges(m))
                .filter(|edge| members.contains(&edge.target()))
                .map(|edge| edge.weight())
                .sum(),
            lowest_account: members
                .iter()
                .map(|&m| network[m].account.number)
                .min()
                .expect("a ring has members"),
            size: members.len() as u64,
        })
        .collect();
    rings.sort_unstable_by(|a, b| b.cmp(a));
    rings
}
