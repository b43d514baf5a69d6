//! Estimates how far advice travels: a short random walk from every user of a follower graph, stored as a CSR.

use common::{Options, Random, below, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const STEPS: usize = 6;
/// An offset, 20 edges on average, a profile and the end of a walk.
const BYTES_PER_USER: usize = 8 + 20 * 4 + size_of::<Profile>() + 4;

struct Profile {
    joined: u64,
    country: u32,
    posts: u32,
}

struct Graph {
    offsets: Vec<usize>,
    targets: Vec<u32>,
}

impl Graph {
    fn generate(user_count: usize, seed: u64) -> Self {
        let (degrees, edges) = (Random::new(seed, 0), Random::new(seed, 1));
        let mut offsets = Vec::with_capacity(user_count + 1);
        offsets.push(0);
        for user in 0..user_count {
            offsets.push(offsets[user] + below(degrees.at(user), 41));
        }
        let target = |edge| skewed(edges.at(edge), user_count) as u32;
        Self { targets: (0..offsets[user_count]).into_par_iter().map(target).collect(), offsets }
    }

    fn neighbours(&self, user: u32) -> &[u32] {
        &self.targets[self.offsets[user as usize]..self.offsets[user as usize + 1]]
    }

    /// Where a walk ends. It stops early at a user who follows nobody.
    fn walk(&self, start: u32, random: Random) -> u32 {
        let mut user = start;
        for step in 0..STEPS {
            let neighbours = self.neighbours(user);
            if neighbours.is_empty() {
                break;
            }
            user = neighbours[below(random.at(start as usize * STEPS + step), neighbours.len())];
        }
        user
    }
}

fn main() {
    let options = Options::init("random_walks");
    let user_count = options.bytes / BYTES_PER_USER;
    let (graph, profiles) = phase("generate", || {
        let random = Random::new(options.seed, 2);
        let profile = |user| {
            let bits = random.at(user);
            Profile { joined: bits >> 32, country: bits as u32 % 60, posts: (bits >> 8) as u32 % 1000 }
        };
        (Graph::generate(user_count, options.seed), (0..user_count).into_par_iter().map(profile).collect::<Vec<_>>())
    });
    let random = Random::new(options.seed, 3);
    let ends: Vec<u32> =
        phase("walk", || (0..user_count as u32).into_par_iter().map(|user| graph.walk(user, random)).collect());

    let (at_home, digest) = phase("compare", || {
        let compare = |(from, &end): (&Profile, &u32)| {
            let to = &profiles[end as usize];
            (u64::from(from.country == to.country), digest_pair(from.joined, to.posts.into()))
        };
        profiles.par_iter().zip(&ends).map(compare).reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1.wrapping_add(b.1)))
    });
    println!("ended in the same country {at_home}\ndigest {digest:016x}");
}
