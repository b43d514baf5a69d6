//! Two layers of a graph network: each vertex's features become the mean of its neighbours', and then each takes the
//! commonest of its neighbours' classes.

use common::{Options, Random, below, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const NEIGHBOURS: usize = 8;
const BYTES_PER_VERTEX_BUT_FEATURES: usize = NEIGHBOURS * 4 + 8 + 2;

struct Matrix {
    width: usize,
    values: Vec<f32>,
}

impl Matrix {
    fn row(&self, index: usize) -> &[f32] {
        &self.values[index * self.width..][..self.width]
    }
}

fn main() {
    let options = Options::init("neighbour_means");
    let width = std::hint::black_box(32);
    let count = options.bytes / (BYTES_PER_VERTEX_BUT_FEATURES + 2 * width * 4);
    let [degrees, targets, values] = [0, 1, 2].map(|stream| Random::new(options.seed, stream));
    let (starts, neighbours, mut features) = phase("generate", || {
        let add = |sum: &mut usize, vertex| {
            Some(std::mem::replace(sum, *sum + 1 + below(degrees.at(vertex), 2 * NEIGHBOURS - 1)))
        };
        let starts: Vec<usize> = (0..=count).scan(0, add).collect();
        let neighbours: Vec<u32> =
            (0..starts[count]).into_par_iter().map(|i| skewed(targets.at(i), count) as u32).collect();
        let values = (0..count * width).into_par_iter().map(|i| (values.at(i) % 1000) as f32).collect();
        (starts, neighbours, Matrix { width, values })
    });
    let around = |vertex: usize| &neighbours[starts[vertex]..starts[vertex + 1]];

    phase("means", || {
        for _ in 0..2 {
            let mut values = vec![0.0; count * width];
            values.par_chunks_mut(width).enumerate().for_each(|(vertex, mean)| {
                for &neighbour in around(vertex) {
                    mean.iter_mut().zip(features.row(neighbour as usize)).for_each(|(sum, value)| *sum += value);
                }
                mean.iter_mut().for_each(|sum| *sum /= around(vertex).len() as f32);
            });
            features.values = values;
        }
    });

    let classes: Vec<u8> = phase("classes", || {
        let best = |row: &[f32]| (0..width).max_by(|&a, &b| row[a].total_cmp(&row[b])).unwrap_or(0) as u8;
        let own: Vec<u8> = features.values.par_chunks(width).map(best).collect();
        let vote = |vertex| {
            let mut votes: Vec<u8> = around(vertex).iter().map(|&neighbour| own[neighbour as usize]).collect();
            votes.sort_unstable();
            votes.chunk_by(|a, b| a == b).max_by_key(|run| run.len()).map_or(0, |run| run[0])
        };
        (0..count).into_par_iter().map(vote).collect()
    });
    let digest =
        (0..).zip(&classes).fold(0u64, |sum, (vertex, &class)| sum.wrapping_add(digest_pair(vertex, class.into())));
    println!("digest {digest:016x}");
}
