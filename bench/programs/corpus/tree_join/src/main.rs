//! A left join through an ordered index: each delivery looks its parcel up in a `BTreeMap`, behind a Bloom filter.

use std::collections::BTreeMap;

use common::{Options, Random, below, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const SCANS_PER_PARCEL: usize = 5;
/// A parcel and its key, twice while the tree is built, and its scans with their results.
const BYTES_PER_PARCEL: usize = 8 + size_of::<Parcel>() + SCANS_PER_PARCEL * (size_of::<Scan>() + 8) + 4;

#[derive(Clone, Copy)]
struct Parcel {
    sent: u64,
    grams: u32,
    depot: u32,
}

struct Scan {
    parcel: u64,
    time: u64,
}

struct Bloom(Vec<u64>);

impl Bloom {
    fn place(&self, key: u64) -> (usize, u64) {
        (below(key.wrapping_mul(0x9e37_79b9_7f4a_7c15), self.0.len()), 1 << (key & 63) | 1 << (key >> 6 & 63))
    }

    fn insert(&mut self, key: u64) {
        let (word, bits) = self.place(key);
        self.0[word] |= bits;
    }

    fn may_hold(&self, key: u64) -> bool {
        let (word, bits) = self.place(key);
        self.0[word] & bits == bits
    }
}

fn main() {
    let options = Options::init("tree_join");
    let parcel_count = options.bytes / BYTES_PER_PARCEL;
    let [ids, details, picks] = [0, 1, 2].map(|stream| Random::new(options.seed, stream));
    let (index, bloom) = phase("build", || {
        let parcel = |i| {
            let bits = details.at(i);
            (
                ids.at(i),
                Parcel { sent: bits % 100_000, grams: (bits >> 32) as u32 % 30_000, depot: (bits >> 20) as u32 % 90 },
            )
        };
        let index: BTreeMap<u64, Parcel> = (0..parcel_count).map(parcel).collect();
        let mut bloom = Bloom(vec![0; parcel_count / 4]);
        index.keys().for_each(|&id| bloom.insert(id));
        (index, bloom)
    });
    let scans: Vec<Scan> = phase("generate", || {
        let scan = |i| Scan { parcel: ids.at(skewed(picks.at(i), 2 * parcel_count)), time: 100_000 + i as u64 % 5000 };
        (0..parcel_count * SCANS_PER_PARCEL).into_par_iter().map(scan).collect()
    });

    let delays: Vec<Option<u32>> = phase("join", || {
        let delay = |scan: &Scan| {
            let parcel = bloom.may_hold(scan.parcel).then(|| index.get(&scan.parcel))??;
            Some((scan.time - parcel.sent) as u32 + parcel.grams / 1000 + parcel.depot)
        };
        scans.par_iter().map(delay).collect()
    });
    let digest = (0..)
        .zip(&delays)
        .fold(0u64, |sum, (row, delay)| sum.wrapping_add(digest_pair(row, delay.unwrap_or(0).into())));
    println!("matched {}\ndigest {digest:016x}", delays.iter().flatten().count());
}
