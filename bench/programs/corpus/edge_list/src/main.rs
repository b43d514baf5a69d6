//! Turns an edge list into a CSR by counting, and finds how far each page is from the seeds with a queue.

use std::collections::VecDeque;

use common::{Options, Random, below, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const EDGES_PER_PAGE: usize = 10;
/// Its edges in the list and in the CSR, two offsets, a distance and a place in the queue.
const BYTES_PER_PAGE: usize = EDGES_PER_PAGE * (8 + 4) + 2 * 8 + 4 + 4;
const UNREACHED: u32 = u32::MAX;

struct Graph {
    offsets: Vec<usize>,
    targets: Vec<u32>,
}

impl Graph {
    fn from_edges(page_count: usize, edges: &[(u32, u32)]) -> Self {
        let mut offsets = vec![0; page_count + 1];
        for &(from, _) in edges {
            offsets[from as usize + 1] += 1;
        }
        for page in 0..page_count {
            offsets[page + 1] += offsets[page];
        }
        let (mut next, mut targets) = (offsets.clone(), vec![0; edges.len()]);
        for &(from, to) in edges {
            targets[next[from as usize]] = to;
            next[from as usize] += 1;
        }
        Self { offsets, targets }
    }

    fn links(&self, page: u32) -> &[u32] {
        &self.targets[self.offsets[page as usize]..self.offsets[page as usize + 1]]
    }

    fn distances(&self, seeds: impl Iterator<Item = u32>) -> Vec<u32> {
        let mut distance = vec![UNREACHED; self.offsets.len() - 1];
        let mut queue: VecDeque<u32> = seeds.collect();
        queue.iter().for_each(|&seed| distance[seed as usize] = 0);
        while let Some(page) = queue.pop_front() {
            for &link in self.links(page) {
                if distance[link as usize] == UNREACHED {
                    distance[link as usize] = distance[page as usize] + 1;
                    queue.push_back(link);
                }
            }
        }
        distance
    }
}

fn main() {
    let options = Options::init("edge_list");
    let page_count = options.bytes / BYTES_PER_PAGE;
    let edges: Vec<(u32, u32)> = phase("generate", || {
        let (sources, targets) = (Random::new(options.seed, 0), Random::new(options.seed, 1));
        let edge = |i| (below(sources.at(i), page_count) as u32, skewed(targets.at(i), page_count) as u32);
        (0..page_count * EDGES_PER_PAGE).into_par_iter().map(edge).collect()
    });
    let graph = phase("build", || Graph::from_edges(page_count, &edges));
    let distance = phase("search", || graph.distances(0..8));

    let reached = distance.iter().filter(|&&steps| steps != UNREACHED).count();
    let digest =
        (0..).zip(&distance).fold(0u64, |sum, (page, &steps)| sum.wrapping_add(digest_pair(page, steps.into())));
    println!("reached {reached}\ndigest {digest:016x}");
}
