//! Groups a log by a string column, which is offsets into bytes: each thread sums its own map, and the maps are merged.

use common::{Options, Random, mix, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;
use std::collections::HashMap;
use std::io::Write;

const ROWS_PER_QUERY: usize = 60;
/// Measured: a string, its offset, a latency, and a share of the maps.
const BYTES_PER_ROW: usize = 36;

struct Strings {
    offsets: Vec<usize>,
    bytes: Vec<u8>,
}

impl Strings {
    fn get(&self, row: usize) -> &[u8] {
        &self.bytes[self.offsets[row]..self.offsets[row + 1]]
    }
}

#[derive(Clone, Copy, Default)]
struct Latency {
    count: u32,
    worst: u32,
    total: u64,
}

impl Latency {
    fn add(&mut self, other: Self) {
        self.count += other.count;
        self.worst = self.worst.max(other.worst);
        self.total += other.total;
    }
}

fn generate(rows: usize, seed: u64) -> (Strings, Vec<u32>) {
    let (popularity, latency) = (Random::new(seed, 0), Random::new(seed, 1));
    let mut queries = Strings { offsets: vec![0], bytes: Vec::new() };
    for row in 0..rows {
        let query = mix(skewed(popularity.at(row), rows / ROWS_PER_QUERY) as u64);
        write!(queries.bytes, "q={:x}", query >> (query % 24)).expect("a vector takes any bytes");
        queries.offsets.push(queries.bytes.len());
    }
    (queries, (0..rows).into_par_iter().map(|row| latency.at(row) as u32 % 2000).collect())
}

fn main() {
    let options = Options::init("word_groups");
    let rows = options.bytes / BYTES_PER_ROW;
    let (queries, millis) = phase("generate", || generate(rows, options.seed));
    let maps: Vec<_> = phase("group", || {
        let group = |part: usize| {
            let mut groups: HashMap<&[u8], Latency> = HashMap::new();
            for row in rows * part / options.threads..rows * (part + 1) / options.threads {
                let one = Latency { count: 1, worst: millis[row], total: millis[row].into() };
                groups.entry(queries.get(row)).or_default().add(one);
            }
            groups
        };
        (0..options.threads).into_par_iter().map(group).collect()
    });
    let merge = |mut all: HashMap<_, Latency>, part: HashMap<_, _>| {
        part.into_iter().for_each(|(query, latency)| all.entry(query).or_default().add(latency));
        all
    };
    let groups = phase("merge", || maps.into_iter().reduce(merge).unwrap_or_default());

    let each =
        groups.values().map(|group| digest_pair(group.total, u64::from(group.count) << 32 | u64::from(group.worst)));
    println!("queries {}\ndigest {:016x}", groups.len(), each.fold(0, u64::wrapping_add));
}
