//! Builds follower lists in parallel, each behind its own `Mutex`, and then counts the distinct accounts two steps away.

use common::{Options, Random, below, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;
use std::{collections::HashSet, sync::Mutex};

const FOLLOWS_PER_ACCOUNT: usize = 8;
/// Measured: the edge list, a lock and a list.
const BYTES_PER_ACCOUNT: usize = 160;
const SAMPLE: usize = 16;

fn main() {
    let options = Options::init("followers");
    let count = options.bytes / BYTES_PER_ACCOUNT;
    let follows: Vec<(u32, u32)> = phase("generate", || {
        let (from, to) = (Random::new(options.seed, 0), Random::new(options.seed, 1));
        let follow = |i| (below(from.at(i), count) as u32, skewed(to.at(i), count) as u32);
        (0..count * FOLLOWS_PER_ACCOUNT).into_par_iter().map(follow).collect()
    });

    let followers: Vec<Vec<u32>> = phase("build", || {
        let lists: Vec<Mutex<Vec<u32>>> = (0..count).map(|_| Mutex::default()).collect();
        follows.par_iter().for_each(|&(from, to)| lists[to as usize].lock().unwrap().push(from));
        lists.into_iter().map(|list| list.into_inner().unwrap()).collect()
    });

    let digest = phase("reach", || {
        let reach = |account: usize| {
            let second = followers[account].iter().flat_map(|&follower| &followers[follower as usize]);
            digest_pair(account as u64, second.collect::<HashSet<_>>().len() as u64)
        };
        (0..count).into_par_iter().step_by(SAMPLE).map(reach).reduce(|| 0, u64::wrapping_add)
    });
    println!("most followed {}\ndigest {digest:016x}", followers.iter().map(Vec::len).max().unwrap_or(0));
}
