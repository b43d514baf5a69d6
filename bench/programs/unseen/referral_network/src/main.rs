//! Looks for referral rings among health providers: label propagation over
//! the referral graph, then a triangle score for the most inward-looking groups.
#[path = "../../common/job.rs"]
mod job;

use itertools::Itertools;
use job::{Options, PhaseTimer, Rng};
use petgraph::graph::{NodeIndex, UnGraph};
use petgraph::visit::EdgeRef;
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::HashSet;

const ROUNDS: usize = 3;
const PRACTICE_AREA: usize = 48;
const BATCH: usize = 16_384;

struct Provider {
    npi: String,
    billed: u64,
}

struct Referrals {
    patients: u32,
    cents: u64,
    by_month: [u16; 12],
}

type Network = UnGraph<Provider, Referrals>;

struct Community {
    lead: NodeIndex,
    size: usize,
    billed: u64,
    inward_permille: u64,
    triangles: usize,
    peak_month: usize,
}

fn referrals_from(seed: u64, from: usize, providers: usize) -> Vec<(usize, Referrals)> {
    let mut rng = Rng::new(seed, from);
    let area = from / PRACTICE_AREA * PRACTICE_AREA;
    (0..4 + rng.skewed(30, 3))
        .map(|_| {
            let local = rng.below(12) > 0;
            let to = if local { (area + rng.skewed(PRACTICE_AREA, 2)) % providers } else { rng.skewed(providers, 8) };
            let patients = 1 + rng.skewed(if local { 60 } else { 6 }, 4) as u32;
            let mut by_month = [0; 12];
            let month = rng.below(12);
            by_month[month] = patients as u16 / 2;
            by_month[(month + 1) % 12] = patients as u16 - by_month[month];
            (to, Referrals { patients, by_month, cents: patients as u64 * (5000 + rng.below(90_000) as u64) })
        })
        .filter(|(to, _)| *to != from)
        .collect()
}

fn build(seed: u64, providers: usize) -> Network {
    let mut graph = Network::with_capacity(providers, providers * 13);
    for first in (0..providers).step_by(BATCH) {
        let batch: Vec<_> = (first..providers.min(first + BATCH))
            .into_par_iter()
            .map(|p| Provider { npi: format!("1{p:09}"), billed: Rng::new(!seed, p).skewed(200_000_000, 6) as u64 })
            .collect();
        for provider in batch {
            graph.add_node(provider);
        }
    }
    for first in (0..providers).step_by(BATCH) {
        let batch: Vec<_> =
            (first..providers.min(first + BATCH)).into_par_iter().map(|p| referrals_from(seed, p, providers)).collect();
        for (from, list) in (first..).zip(batch) {
            for (to, referrals) in list {
                graph.add_edge(NodeIndex::new(from), NodeIndex::new(to), referrals);
            }
        }
    }
    graph
}

fn propagate(graph: &Network, labels: &[u32]) -> Vec<u32> {
    (0..labels.len())
        .into_par_iter()
        .map_init(Vec::new, |votes: &mut Vec<(u32, u32)>, v| {
            votes.clear();
            votes.extend(graph.edges(NodeIndex::new(v)).map(|e| (labels[e.target().index()], e.weight().patients)));
            votes.sort_unstable_by_key(|vote| vote.0);
            votes
                .iter()
                .copied()
                .coalesce(|a, b| if a.0 == b.0 { Ok((a.0, a.1 + b.1)) } else { Err((a, b)) })
                .max_by_key(|&(label, patients)| (patients, Reverse(label)))
                .map_or(labels[v], |(label, _)| label)
        })
        .collect()
}

fn score(graph: &Network, labels: &[u32], members: &[NodeIndex]) -> Community {
    let label = labels[members[0].index()];
    let (mut inside, mut total) = (0, 1);
    let mut links = Vec::new();
    let mut monthly = [0u64; 12];
    for edge in members.iter().flat_map(|&m| graph.edges(m)) {
        total += edge.weight().cents;
        if labels[edge.target().index()] == label {
            inside += edge.weight().cents;
            monthly.iter_mut().zip(edge.weight().by_month).for_each(|(sum, n)| *sum += n as u64);
            if edge.source() < edge.target() {
                links.push((edge.source(), edge.target()));
            }
        }
    }
    let inward_permille = inside * 1000 / total;
    let mut triangles = 0;
    if inward_permille >= 950 {
        links.sort_unstable();
        links.dedup();
        let linked: HashSet<_> = links.iter().copied().collect();
        for fan in links.chunk_by(|a, b| a.0 == b.0) {
            triangles += fan.iter().tuple_combinations().filter(|(a, b)| linked.contains(&(a.1, b.1))).count();
        }
    }
    let billed = members.iter().map(|&m| graph[m].billed).sum();
    let peak_month = 1 + monthly.iter().position_max().unwrap_or(0);
    Community { lead: members[0], size: members.len(), billed, inward_permille, triangles, peak_month }
}

fn main() {
    let opt = Options::from_args();
    rayon::ThreadPoolBuilder::new().num_threads(opt.threads).build_global().expect("thread pool");
    let mut timer = PhaseTimer::start();

    let graph = build(opt.seed, opt.mb * 1280);
    timer.done("build_graph");

    let mut labels: Vec<u32> = (0..graph.node_count() as u32).collect();
    for _ in 0..ROUNDS {
        labels = propagate(&graph, &labels);
    }
    timer.done("communities");

    let mut nodes = graph.node_indices().collect_vec();
    nodes.par_sort_unstable_by_key(|&n| (labels[n.index()], n));
    let mut communities: Vec<Community> = nodes
        .par_chunk_by(|a, b| labels[a.index()] == labels[b.index()])
        .filter(|members| members.len() >= 5)
        .map(|members| score(&graph, &labels, members))
        .collect();
    communities.par_sort_unstable_by_key(|c| (Reverse(c.triangles * 100 / c.size), c.lead));
    timer.done("score");

    let triangles: usize = communities.iter().map(|c| c.triangles).sum();
    println!("providers {} links {} groups {} triangles {triangles}", graph.node_count(), graph.edge_count(), communities.len());
    for c in communities.iter().take(5) {
        println!(
            "{} size {} billed {} inward {} triangles {} peak_month {}",
            graph[c.lead].npi, c.size, c.billed, c.inward_permille, c.triangles, c.peak_month
        );
    }
}
