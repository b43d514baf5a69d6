//! Connected components by label propagation, on adjacency lists that are built from an edge list by pushing.

use common::{Options, Random, below, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const EDGES_PER_VERTEX: usize = 8;
/// Measured: the edge list, and a list that holds both directions.
const BYTES_PER_VERTEX: usize = 200;

fn adjacency(vertex_count: usize, edges: &[(u32, u32)]) -> Vec<Vec<u32>> {
    let mut neighbours = vec![Vec::new(); vertex_count];
    for &(from, to) in edges {
        neighbours[from as usize].push(to);
        neighbours[to as usize].push(from);
    }
    neighbours
}

/// Each vertex takes the least label around it, until none changes. Returns the labels and the rounds.
fn propagate(neighbours: &[Vec<u32>]) -> (Vec<u32>, usize) {
    let mut labels: Vec<u32> = (0..neighbours.len() as u32).collect();
    for round in 1.. {
        let least =
            |(list, &own): (&Vec<u32>, &u32)| list.iter().map(|&other| labels[other as usize]).fold(own, u32::min);
        let next: Vec<u32> = neighbours.par_iter().zip(&labels).map(least).collect();
        if next == labels {
            return (labels, round);
        }
        labels = next;
    }
    unreachable!()
}

fn main() {
    let options = Options::init("components");
    let vertex_count = options.bytes / BYTES_PER_VERTEX;
    let edges: Vec<_> = phase("generate", || {
        let (from, to) = (Random::new(options.seed, 0), Random::new(options.seed, 1));
        let edge = |i| (below(from.at(i), vertex_count) as u32, skewed(to.at(i), vertex_count) as u32);
        (0..vertex_count * EDGES_PER_VERTEX).into_par_iter().map(edge).collect()
    });
    let neighbours = phase("build", || adjacency(vertex_count, &edges));
    let (labels, rounds) = phase("propagate", || propagate(&neighbours));

    let count = (0..).zip(&labels).filter(|&(vertex, &label)| vertex == label).count();
    let digest =
        (0..).zip(&labels).fold(0u64, |sum, (vertex, &label)| sum.wrapping_add(digest_pair(vertex, label.into())));
    println!("components {count}\nrounds {rounds}\ndigest {digest:016x}");
}
