//! Resolves the requirements of software packages into a graph, scores each by the downloads that rest on it, and
//! ranks the owners.

use std::cmp::Reverse;

use common::{Rng, mix};
use indexmap::{IndexMap, IndexSet};
use petgraph::csr::Csr;
use rayon::prelude::*;

const BYTES_PER_PACKAGE: usize = 940;
const PACKAGES_PER_OWNER: usize = 6;
const ROUNDS: usize = 6;
const WORDS: [&str; 12] =
    ["async", "cache", "codec", "config", "http", "json", "log", "parser", "queue", "schema", "test", "util"];

struct Requirement {
    name: String,
    for_tests: bool,
}

struct Manifest {
    name: String,
    owner: String,
    downloads: u64,
    stale: bool,
    requirements: Vec<Requirement>,
}

#[derive(Default)]
struct Owner {
    packages: u64,
    score: u64,
    stale_score: u64,
}

struct Graph {
    /// An edge leads from a package to one that needs it.
    dependents: Csr,
    needs: Vec<u64>,
}

fn package_name(seed: u64, id: usize) -> String {
    let mut rng = Rng::new(seed, 1, id);
    format!("{}-{}-{id:x}", WORDS[rng.below(WORDS.len())], WORDS[rng.below(WORDS.len())])
}

/// A few requirements name packages that have been withdrawn.
fn make_manifest(seed: u64, id: usize, packages: usize) -> Manifest {
    let mut rng = Rng::new(seed, 2, id);
    Manifest {
        name: package_name(seed, id),
        owner: format!("team-{}", rng.scattered(packages / PACKAGES_PER_OWNER)),
        downloads: rng.skewed(100_000) as u64,
        stale: rng.below(3) == 0,
        requirements: (0..1 + rng.skewed(38))
            .map(|_| Requirement {
                name: package_name(seed, rng.scattered(packages + packages / 200)),
                for_tests: rng.below(5) == 0,
            })
            .collect(),
    }
}

fn resolve(manifests: &[Manifest]) -> Graph {
    let names: IndexSet<&str> = manifests.iter().map(|manifest| manifest.name.as_str()).collect();
    let mut edges: Vec<(u32, u32)> = manifests
        .par_iter()
        .enumerate()
        .flat_map_iter(|(package, manifest)| {
            let mut needed: Vec<usize> = manifest
                .requirements
                .iter()
                .filter(|requirement| !requirement.for_tests)
                .filter_map(|requirement| names.get_index_of(requirement.name.as_str()))
                .filter(|&other| other != package)
                .collect();
            needed.sort_unstable();
            needed.dedup();
            needed.into_iter().map(move |other| (other as u32, package as u32))
        })
        .collect();
    let mut needs = vec![0; manifests.len()];
    for &(_, package) in &edges {
        needs[package as usize] += 1;
    }
    edges.par_sort_unstable();
    let mut dependents = Csr::from_sorted_edges(&edges).expect("the edges are sorted and distinct");
    while dependents.node_count() < manifests.len() {
        dependents.add_node(());
    }
    Graph { dependents, needs }
}

/// A package keeps its own downloads, and passes half of its score on to the packages that it needs.
fn criticality(graph: &Graph, manifests: &[Manifest]) -> Vec<u64> {
    let downloads: Vec<u64> = manifests.par_iter().map(|manifest| manifest.downloads).collect();
    let mut scores = downloads.clone();
    for _ in 0..ROUNDS {
        let shares: Vec<u64> =
            scores.par_iter().zip(&graph.needs).map(|(score, &needs)| score / (2 * needs.max(1))).collect();
        scores.par_iter_mut().enumerate().for_each(|(package, score)| {
            let dependents = graph.dependents.neighbors_slice(package as u32);
            *score = downloads[package] + dependents.iter().map(|&dependent| shares[dependent as usize]).sum::<u64>();
        });
    }
    scores
}

fn rank_owners<'a>(manifests: &'a [Manifest], scores: &[u64]) -> IndexMap<&'a str, Owner> {
    let mut owners: IndexMap<&str, Owner> = IndexMap::new();
    for (manifest, &score) in manifests.iter().zip(scores) {
        let owner = owners.entry(&manifest.owner).or_default();
        owner.packages += 1;
        owner.score += score;
        if manifest.stale {
            owner.stale_score += score;
        }
    }
    owners.sort_by_cached_key(|_, owner| Reverse(owner.stale_score));
    owners
}

fn main() {
    let options = common::start();
    let count = options.bytes / BYTES_PER_PACKAGE;
    let manifests: Vec<Manifest> =
        (0..count).into_par_iter().map(|id| make_manifest(options.seed, id, count)).collect();

    let graph = resolve(&manifests);
    let scores = criticality(&graph, &manifests);
    let owners = rank_owners(&manifests, &scores);

    for (name, owner) in owners.iter().take(10) {
        println!("{name}: {} packages, score {}, of which stale {}", owner.packages, owner.score, owner.stale_score);
    }
    let checksum = owners
        .values()
        .flat_map(|owner| [owner.packages, owner.score, owner.stale_score])
        .chain(scores)
        .fold(0, |checksum, field| mix(checksum ^ field));
    println!(
        "{count} packages, {} dependencies, {} owners, checksum {checksum:016x}",
        graph.dependents.edge_count(),
        owners.len()
    );
    manifests.into_par_iter().for_each(drop);
}
