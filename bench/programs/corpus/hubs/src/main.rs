//! Hubs and authorities of a web graph. Both directions of the graph come from sorting its edges.

use common::{Options, Random, below, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const LINKS_PER_PAGE: usize = 8;
const ROUNDS: usize = 4;
/// The edge list and two adjacency arrays; then their offsets.
const BYTES_PER_PAGE: usize = LINKS_PER_PAGE * (8 + 2 * 4) + 2 * 8;

struct Adjacency {
    offsets: Vec<usize>,
    neighbours: Vec<u32>,
}

impl Adjacency {
    fn new(page_count: usize, edges: &mut Vec<(u32, u32)>) -> Self {
        edges.par_sort_unstable();
        edges.dedup();
        let mut offsets = vec![0; page_count + 1];
        edges.iter().for_each(|&(from, _)| offsets[from as usize + 1] += 1);
        (0..page_count).for_each(|page| offsets[page + 1] += offsets[page]);
        Self { offsets, neighbours: edges.par_iter().map(|&(_, to)| to).collect() }
    }

    /// For each page, the sum of its neighbours' scores, scaled so that the largest is one.
    fn spread(&self, scores: &[f64]) -> Vec<f64> {
        let sum = |ends: &[usize]| self.neighbours[ends[0]..ends[1]].iter().map(|&page| scores[page as usize]).sum();
        let mut sums: Vec<f64> = self.offsets.par_windows(2).map(sum).collect();
        let largest = sums.par_iter().copied().reduce(|| 0.0, f64::max);
        sums.par_iter_mut().for_each(|sum| *sum /= largest);
        sums
    }
}

fn main() {
    let options = Options::init("hubs");
    let page_count = options.bytes / BYTES_PER_PAGE;
    let mut edges: Vec<(u32, u32)> = phase("generate", || {
        let (sources, targets) = (Random::new(options.seed, 0), Random::new(options.seed, 1));
        let edge = |i| (below(sources.at(i), page_count) as u32, skewed(targets.at(i), page_count) as u32);
        (0..page_count * LINKS_PER_PAGE).into_par_iter().map(edge).collect()
    });
    let (outward, inward) = phase("build", || {
        let outward = Adjacency::new(page_count, &mut edges);
        edges.par_iter_mut().for_each(|edge| *edge = (edge.1, edge.0));
        (outward, Adjacency::new(page_count, &mut edges))
    });
    drop(edges);

    let hubs =
        phase("score", || (0..ROUNDS).fold(vec![1.0; page_count], |hubs, _| outward.spread(&inward.spread(&hubs))));
    let digest = (0..).zip(&hubs).fold(0u64, |sum, (page, hub)| sum.wrapping_add(digest_pair(page, hub.to_bits())));
    println!("links {}\ndigest {digest:016x}", outward.neighbours.len());
}
