//! Payment monitoring: scores accounts by their exposure to reported ones, and finds rings.

mod bank;
mod network;
mod scores;

use common::{digest, Job};

/// Peak bytes for each transfer, with its share of the graph.
const BYTES_PER_TRANSFER: usize = 35;
const TRANSFERS_PER_ACCOUNT: usize = 250;

fn main() {
    let mut job = Job::start();
    let count = job.bytes / BYTES_PER_TRANSFER;

    let accounts = bank::accounts(job.seed, count / TRANSFERS_PER_ACCOUNT);
    let mut transfers = bank::transfers(job.seed, count, accounts.len());
    job.phase_done("generate");
    network::deduplicate(&mut transfers);
    println!("transfers {count} retries {}", count - transfers.len());
    job.phase_done("dedup");
    let network = network::build(accounts, &transfers);
    drop(transfers);
    job.phase_done("graph");
    let risk = scores::spread_risk(&network);
    job.phase_done("risk");
    let rings = scores::find_rings(&network, &risk);
    job.phase_done("rings");

    println!(
        "accounts {} links {} rings {}",
        network.node_count(),
        network.edge_count(),
        rings.len()
    );
    let rings = rings
        .iter()
        .flat_map(|r| [r.risk, r.cents, r.lowest_account, r.size]);
    println!("digest {:016x}", digest(rings.chain(risk)));
}
