//! Renumbers a graph's vertices by falling degree, rebuilds its lists, and spreads the least label with atomic minima.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use common::{Options, Random, below, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const EDGES_PER_VERTEX: usize = 16;
/// Two graphs, two permutations and a label.
const BYTES_PER_VERTEX: usize = 2 * (EDGES_PER_VERTEX * 4 + 8) + 3 * 4;

struct Graph {
    offsets: Vec<usize>,
    targets: Vec<u32>,
}

impl Graph {
    fn list(&self, vertex: u32) -> &[u32] {
        &self.targets[self.offsets[vertex as usize]..self.offsets[vertex as usize + 1]]
    }
}

fn offsets(degrees: impl Iterator<Item = usize>) -> Vec<usize> {
    let ends = degrees.scan(0, |sum, degree| {
        *sum += degree;
        Some(*sum)
    });
    std::iter::once(0).chain(ends).collect()
}

fn main() {
    let options = Options::init("relabel");
    let count = options.bytes / BYTES_PER_VERTEX;
    let graph = phase("generate", || {
        let [degrees, picks] = [0, 1].map(|stream| Random::new(options.seed, stream));
        let offsets = offsets((0..count).map(|vertex| below(degrees.at(vertex), 2 * EDGES_PER_VERTEX + 1)));
        let targets = (0..offsets[count]).into_par_iter().map(|edge| skewed(picks.at(edge), count) as u32).collect();
        Graph { offsets, targets }
    });

    let graph = phase("relabel", || {
        let mut old: Vec<u32> = (0..count as u32).collect();
        old.par_sort_by_key(|&vertex| std::cmp::Reverse(graph.list(vertex).len()));
        let mut new = vec![0; count];
        (0..).zip(&old).for_each(|(number, &vertex)| new[vertex as usize] = number);
        let offsets = offsets(old.iter().map(|&vertex| graph.list(vertex).len()));
        let mut targets = Vec::with_capacity(graph.targets.len());
        for &vertex in &old {
            let start = targets.len();
            targets.extend(graph.list(vertex).iter().map(|&target| new[target as usize]));
            targets[start..].sort_unstable();
        }
        Graph { offsets, targets }
    });

    let labels: Vec<AtomicU32> = (0..count as u32).map(AtomicU32::new).collect();
    phase("spread", || {
        let push = |vertex: u32| {
            let own = labels[vertex as usize].load(Relaxed);
            graph.list(vertex).iter().filter(|&&to| labels[to as usize].fetch_min(own, Relaxed) > own).count()
        };
        while (0..count as u32).into_par_iter().map(push).sum::<usize>() > 0 {}
    });
    let digest = (0..)
        .zip(&labels)
        .fold(0u64, |sum, (vertex, label)| sum.wrapping_add(digest_pair(vertex, label.load(Relaxed).into())));
    println!("digest {digest:016x}");
}
