//! Weighted PageRank in push style: a CSR built with atomic counters and cursors, then atomic adds along out-links.

use common::{Options, Random, below, digest, phase};
use keys::skewed;
use rayon::prelude::*;
use std::{
    ops::Range,
    sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
    thread,
};

const AVERAGE_DEGREE: usize = 12;
const ITERATIONS: usize = 4;
const DAMPING_PERCENT: u64 = 85;
/// Ranks are in fixed point, so that sums do not depend on their order.
const MEAN_RANK: u64 = 1 << 20;
const CHUNK: usize = 256;
/// The links, the CSR and its cursors.
const BYTES_PER_PAGE: usize = AVERAGE_DEGREE * (size_of::<Link>() + 2 * size_of::<u32>()) + 2 * size_of::<usize>();

struct Link {
    from: u64,
    to: u64,
    clicks: u32,
}

struct Graph {
    offsets: Vec<usize>,
    targets: Vec<u32>,
    weights: Vec<u32>,
}

/// Hands out `0..count` in small chunks to plain threads.
fn for_chunks(threads: usize, count: usize, work: impl Fn(Range<usize>) + Sync) {
    let next = AtomicUsize::new(0);
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                loop {
                    let start = next.fetch_add(CHUNK, Relaxed);
                    if start >= count {
                        break;
                    }
                    work(start..count.min(start + CHUNK));
                }
            });
        }
    });
}

fn zeros<T: Default + Send>(count: usize) -> Vec<T> {
    (0..count).into_par_iter().map(|_| T::default()).collect()
}

fn generate(pages: usize, seed: u64) -> Vec<Link> {
    let [from, to, clicks] = std::array::from_fn(|stream| Random::new(seed, stream as u64));
    let link = |i| Link {
        from: below(from.at(i), pages) as u64,
        to: skewed(to.at(i), pages) as u64,
        clicks: 1 + below(clicks.at(i), 100) as u32,
    };
    (0..pages * AVERAGE_DEGREE).into_par_iter().map(link).collect()
}

fn build(links: Vec<Link>, pages: usize) -> Graph {
    let cursors: Vec<AtomicUsize> = zeros(pages);
    links.par_iter().for_each(|link| {
        cursors[link.from as usize].fetch_add(1, Relaxed);
    });

    let mut offsets = Vec::with_capacity(pages + 1);
    let mut total = 0;
    for cursor in &cursors {
        offsets.push(total);
        total += cursor.swap(total, Relaxed);
    }
    offsets.push(total);

    let (targets, weights): (Vec<AtomicU32>, Vec<AtomicU32>) = (zeros(total), zeros(total));
    links.par_iter().for_each(|link| {
        let slot = cursors[link.from as usize].fetch_add(1, Relaxed);
        targets[slot].store(link.to as u32, Relaxed);
        weights[slot].store(link.clicks, Relaxed);
    });
    let plain = |column: Vec<AtomicU32>| column.into_iter().map(AtomicU32::into_inner).collect();
    Graph { offsets, targets: plain(targets), weights: plain(weights) }
}

fn rank(graph: &Graph, threads: usize) -> Vec<u64> {
    let pages = graph.offsets.len() - 1;
    let mut ranks = vec![MEAN_RANK; pages];
    let mut incoming: Vec<AtomicU64> = zeros(pages);
    for _ in 0..ITERATIONS {
        for_chunks(threads, pages, |chunk| {
            for page in chunk {
                let links = graph.offsets[page]..graph.offsets[page + 1];
                let weights = &graph.weights[links.clone()];
                let total: u64 = weights.iter().copied().map(u64::from).sum();
                let Some(share) = ranks[page].checked_div(total) else { continue };
                for (&target, &weight) in graph.targets[links].iter().zip(weights) {
                    incoming[target as usize].fetch_add(share * u64::from(weight), Relaxed);
                }
            }
        });
        ranks.par_iter_mut().zip(&mut incoming).for_each(|(rank, sum)| {
            *rank = (MEAN_RANK * (100 - DAMPING_PERCENT) + std::mem::take(sum.get_mut()) * DAMPING_PERCENT) / 100;
        });
    }
    ranks
}

fn main() {
    let options = Options::init("push_rank");
    let pages = options.bytes / BYTES_PER_PAGE;
    let links = phase("generate", || generate(pages, options.seed));
    let graph = phase("build", || build(links, pages));
    let ranks = phase("rank", || rank(&graph, options.threads));
    let (best, page) = ranks.iter().copied().zip(0u64..).max().unwrap_or_default();
    println!("top page {page} rank {best}");
    println!("digest {:016x}", digest((0..).zip(ranks)));
}
