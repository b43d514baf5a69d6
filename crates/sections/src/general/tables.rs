//! Fetches all nodes of a chained hash table that a twin is about to walk.
//!
//! `std::unordered_map` keeps its nodes in one list, which it walks to rehash, to iterate and to be cleared. A twin would get
//! one node further in each pass. But every bucket points into that list, so walkers that start from all buckets at once
//! cover it in a few rounds. The table is known by its shape: the list's head lies after the buckets' address and number,
//! and before the number of nodes.

use super::addresses::{AddressSet, WORD, is_node};
use super::far::Far;

/// A shorter list takes no more passes than the walkers take rounds.
const MIN_NODES: usize = 3;
/// A table that is sparser, or denser, is probably no table.
const MAX_BUCKETS_PER_NODE: usize = 16;
const MAX_NODES_PER_BUCKET: usize = 2;
/// Enough for the longest run of nodes between two that buckets point to, in all but a few tables.
const MAX_ROUNDS: usize = 12;

#[derive(Default)]
pub(super) struct Tables {
    /// Bucket arrays and links that this episode has come to.
    seen: AddressSet,
    /// The addresses of words that point to nodes, and have not been read yet.
    walkers: Vec<usize>,
    nodes: usize,
}

impl Tables {
    pub fn begin_episode(&mut self) {
        self.seen.clear();
        self.nodes = 0;
    }

    /// Takes the three words around a list's head.
    pub fn note(&mut self, far: &Far, buckets: usize, count: usize, nodes: usize) {
        if (MIN_NODES..=far.most_sectors().saturating_sub(self.nodes)).contains(&nodes)
            && (nodes / MAX_NODES_PER_BUCKET..=MAX_BUCKETS_PER_NODE * nodes).contains(&count)
            && is_node(buckets)
            && self.seen.insert(buckets)
        {
            self.nodes += nodes;
            self.walkers.extend((buckets..).step_by(WORD).take(count));
        }
    }

    #[inline]
    pub fn walkers(&self) -> usize {
        self.walkers.len()
    }

    /// Whether they have as many nodes as a pass may touch.
    pub fn are_enough(&self, far: &Far) -> bool {
        !self.walkers.is_empty() && self.nodes >= far.most_sectors() / 2
    }

    /// Fetches the nodes of the tables that the last pass has noted.
    pub fn fetch(&mut self, far: &mut Far) {
        for _ in 0..MAX_ROUNDS {
            self.walkers.retain_mut(|link| {
                while let Some(node) = far.word(*link) {
                    if !is_node(node) || !self.seen.insert(node) {
                        return false;
                    }
                    *link = node;
                }
                true
            });
            if !far.send() {
                break;
            }
            far.receive();
        }
        self.walkers.clear();
    }
}
