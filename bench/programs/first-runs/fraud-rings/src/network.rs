//! The graph of who paid whom.

use crate::bank::{Account, Transfer};
use hashbrown::HashMap;
use petgraph::graph::DiGraph;
use rayon::prelude::*;

pub struct Node {
    pub account: Account,
    pub paid_cents: u64,
}

/// Each edge holds the total that one account paid to another.
pub type Network = DiGraph<Node, u64>;

/// Drops retried messages, and leaves the transfers sorted by payer and payee.
pub fn deduplicate(transfers: &mut Vec<Transfer>) {
    transfers.par_sort_unstable_by_key(|t| (t.payer, t.payee, t.reference));
    transfers.dedup_by_key(|t| t.reference);
}

pub fn build(accounts: Vec<Account>, sorted: &[Transfer]) -> Network {
    let mut network = Network::with_capacity(accounts.len(), 0);
    let nodes: HashMap<_, _> = accounts
        .into_iter()
        .map(|account| {
            (
                account.number,
                network.add_node(Node {
                    account,
                    paid_cents: 0,
                }),
            )
        })
        .collect();
    let flows: Vec<_> = sorted
        .par_chunk_by(|a, b| (a.payer, a.payee) == (b.payer, b.payee))
        .filter(|run| run[0].payer != run[0].payee)
        .map(|run| {
            let cents: u64 = run.iter().map(|t| t.cents).sum();
            (nodes[&run[0].payer], nodes[&run[0].payee], cents)
        })
        .collect();
    network.reserve_exact_edges(flows.len());
    for (payer, payee, cents) in flows {
        network.add_edge(payer, payee, cents);
        network[payer].paid_cents += cents;
    }
    network
}
