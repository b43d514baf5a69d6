//! Scores friend suggestions by mutual friends: sorted `Vec<Vec<u32>>` lists, intersected by merge or binary search.

use common::{Options, Random, below, mix, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;
use std::cmp::Ordering;

/// Measured: a list, and a suggestion with its score.
const BYTES_PER_USER: usize = 300;
const COMMUNITY: usize = 200;
const ACTIVE_PERCENT: usize = 40;
/// Beyond this ratio of lengths, searching the longer list beats merging.
const SEARCH_RATIO: usize = 8;

/// Most users follow a few dozen others, and a few follow a thousand: half of them nearby, half of them popular.
fn generate(user_count: usize, seed: u64) -> Vec<Vec<u32>> {
    let degree = Random::new(seed, 0);
    let friends_of = |user: usize| {
        let random = Random::new(seed, 2 + user as u64);
        let count = 24 + 4000 / (4 + below(degree.at(user), 500));
        let mut friends = Vec::with_capacity(count);
        for i in 0..count {
            let friend = match i % 2 {
                0 => (user + below(random.at(i), COMMUNITY)) % user_count,
                _ => skewed(random.at(i), user_count),
            };
            if friend != user {
                friends.push(friend as u32);
            }
        }
        friends
    };
    (0..user_count).into_par_iter().map(friends_of).collect()
}

fn count_mutual(a: &[u32], b: &[u32]) -> u32 {
    let (short, long) = if a.len() <= b.len() { (a, b) } else { (b, a) };
    if long.len() > short.len() * SEARCH_RATIO {
        return short.iter().filter(|friend| long.binary_search(friend).is_ok()).count() as u32;
    }
    let (mut i, mut j, mut count) = (0, 0, 0);
    while i < short.len() && j < long.len() {
        match short[i].cmp(&long[j]) {
            Ordering::Less => i += 1,
            Ordering::Greater => j += 1,
            Ordering::Equal => {
                count += 1;
                i += 1;
                j += 1;
            }
        }
    }
    count
}

/// Walks two steps from the user a few times, and keeps the stranger with the most mutual friends.
fn suggest(friends: &[Vec<u32>], user: usize, random: Random) -> Option<(u32, u32)> {
    const WALKS: usize = 2;
    let step = |from: usize, draw: usize| {
        let list = &friends[from];
        list.get(below(random.at(draw), list.len())).copied()
    };
    (user * WALKS..(user + 1) * WALKS)
        .filter_map(|walk| step(step(user, 2 * walk)? as usize, 2 * walk + 1))
        .filter(|&other| other as usize != user && friends[user].binary_search(&other).is_err())
        .map(|other| (count_mutual(&friends[user], &friends[other as usize]), other))
        .max()
}

fn main() {
    let options = Options::init("mutual_friends");
    let user_count = options.bytes / BYTES_PER_USER;
    let mut friends = phase("generate", || generate(user_count, options.seed));
    phase("sort", || {
        friends.par_iter_mut().for_each(|list| {
            list.sort_unstable();
            list.dedup();
        })
    });
    let random = Random::new(options.seed, 1);
    let suggestions: Vec<_> = phase("suggest", || {
        let active = |user: usize| below(mix(user as u64), 100) < ACTIVE_PERCENT;
        (0..user_count).into_par_iter().map(|user| active(user).then(|| suggest(&friends, user, random))?).collect()
    });

    let (mut made, mut mutual, mut digest) = (0u64, 0, 0u64);
    for (user, suggestion) in (0..).zip(suggestions) {
        let Some((count, other)) = suggestion else { continue };
        made += 1;
        mutual += u64::from(count);
        digest = digest.wrapping_add(digest_pair(user, u64::from(other) << 32 | u64::from(count)));
    }
    println!("suggestions {made}\nmutual friends {mutual}\ndigest {digest:016x}");
}
