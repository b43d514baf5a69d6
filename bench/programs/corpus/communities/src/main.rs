//! Communities by label propagation: in each round, every active vertex takes the label that weighs most among its neighbours.

use std::collections::HashMap;

use common::{Options, Random, below, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const EDGES_PER_VERTEX: usize = 10;
const ROUNDS: usize = 3;
/// A vertex and its edges; its change, and the list node in which `flatten` collects that.
const BYTES_PER_VERTEX: usize = size_of::<Vertex>() + 16 + EDGES_PER_VERTEX * 8 + 12 + 96;

struct Vertex {
    label: u32,
    strength: u32,
    edges: Box<[(u32, u32)]>,
}

fn main() {
    let options = Options::init("communities");
    let count = options.bytes / BYTES_PER_VERTEX;
    let [degrees, picks] = [0, 1].map(|stream| Random::new(options.seed, stream));
    let mut vertices: Vec<Vertex> = phase("generate", || {
        let vertex = |id: usize| {
            let edge = |i| (skewed(picks.at(id * 32 + i), count) as u32, picks.at(id * 32 + i) as u32 % 8 + 1);
            let edges = (0..=below(degrees.at(id), 2 * EDGES_PER_VERTEX - 1)).map(edge).collect();
            Vertex { label: id as u32, strength: id as u32 % 5 + 1, edges }
        };
        (0..count).into_par_iter().map(vertex).collect()
    });

    phase("rounds", || {
        let mut active: Vec<u32> = (0..count as u32).collect();
        for _ in 0..ROUNDS {
            let choose = |weights: &mut HashMap<u32, u32>, &id: &u32| {
                weights.clear();
                for &(to, weight) in &vertices[id as usize].edges {
                    let neighbour = &vertices[to as usize];
                    *weights.entry(neighbour.label).or_default() += weight * neighbour.strength;
                }
                let label = *weights.iter().max_by_key(|&(&label, &weight)| (weight, label))?.0;
                (label != vertices[id as usize].label).then_some((id, label))
            };
            let changes: Vec<(u32, u32)> = active.par_iter().map_init(HashMap::new, choose).flatten().collect();
            changes.iter().for_each(|&(id, label)| vertices[id as usize].label = label);
            active = changes.into_iter().filter(|&(id, label)| (id ^ label) % 3 == 0).map(|(id, _)| id).collect();
        }
    });
    let digest =
        (0..).zip(&vertices).fold(0u64, |sum, (id, vertex)| sum.wrapping_add(digest_pair(id, vertex.label.into())));
    println!("digest {digest:016x}");
}
