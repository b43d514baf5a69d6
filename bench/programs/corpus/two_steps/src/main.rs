//! Counts each product's two-step neighbours in a co-purchase graph, with a set for each vertex, on plain threads.

use std::collections::HashSet;

use common::{Options, Random, below, phase};
use keys::digest_pair;

const LINKS_PER_PRODUCT: usize = 10;
const BYTES_PER_PRODUCT: usize = LINKS_PER_PRODUCT * size_of::<Link>() + 8 + 4;
/// One product in so many is looked at.
const SAMPLE: usize = 12;

#[derive(Clone, Copy)]
struct Link {
    product: u32,
    strength: f32,
}

struct Graph {
    starts: Vec<usize>,
    links: Vec<Link>,
}

impl Graph {
    fn strong_links(&self, product: u32) -> impl Iterator<Item = u32> {
        let links = &self.links[self.starts[product as usize]..self.starts[product as usize + 1]];
        links.iter().filter(|link| link.strength > 0.5).map(|link| link.product)
    }

    fn reach(&self, product: u32, seen: &mut HashSet<u32>) -> u32 {
        seen.clear();
        for near in self.strong_links(product) {
            seen.extend(self.strong_links(near));
        }
        seen.len() as u32
    }
}

fn main() {
    let options = Options::init("two_steps");
    let count = options.bytes / BYTES_PER_PRODUCT;
    let graph = phase("generate", || {
        let [degrees, targets] = [0, 1].map(|stream| Random::new(options.seed, stream));
        let mut graph = Graph { starts: vec![0], links: Vec::new() };
        for product in 0..count {
            for _ in 0..below(degrees.at(product), 2 * LINKS_PER_PRODUCT + 1) {
                let bits = targets.at(graph.links.len());
                graph.links.push(Link { product: below(bits, count) as u32, strength: (bits % 256) as f32 / 256.0 });
            }
            graph.starts.push(graph.links.len());
        }
        graph
    });

    let mut reach = vec![0; count / SAMPLE];
    phase("count", || {
        let share = reach.len().div_ceil(rayon::current_num_threads());
        std::thread::scope(|scope| {
            for (part, reach) in reach.chunks_mut(share).enumerate() {
                let graph = &graph;
                scope.spawn(move || {
                    let mut seen = HashSet::new();
                    for (index, reach) in (part * share..).zip(reach) {
                        *reach = graph.reach((index * SAMPLE) as u32, &mut seen);
                    }
                });
            }
        });
    });
    let digest =
        (0..).zip(&reach).fold(0u64, |sum, (index, &reach)| sum.wrapping_add(digest_pair(index, reach.into())));
    println!("digest {digest:016x}");
}
