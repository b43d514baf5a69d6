//! Remembers the list of a chained hash table that is too large for [one pass](super::tables).
//!
//! Its links are all read once, from all buckets at a time. Whenever a twin then lacks one of its nodes, the next few hundred are
//! fetched together. The links are only a guess: if the table has changed since, the wrong sectors are fetched.

use farside_abi::SECTOR_BYTES;

use super::addresses::{AddressMap, WORD, is_node};
use super::far::Far;

/// What a link takes in the map, at most.
pub(super) const LINK_BYTES: usize = 40;
/// A round trip costs as much as this many sectors. So many nodes are fetched at once, and a table is read only when a twin has
/// made one lean pass for so many of its nodes.
const TRIP_SECTORS: usize = 256;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Table {
    pub buckets: usize,
    pub count: usize,
}

#[derive(Default)]
pub(super) struct Links {
    table: Table,
    /// Its nodes, until they have been read.
    unread_nodes: usize,
    lean_passes: usize,
    next: AddressMap,
    /// The node from which it has last fetched.
    followed: usize,
}

impl Links {
    /// A walk of this table has begun.
    pub fn note(&mut self, table: Table, nodes: usize) {
        if table != self.table || nodes > 2 * self.next.len().max(self.unread_nodes) {
            *self = Self { table, unread_nodes: nodes, ..Self::default() };
        }
    }

    /// Reads the links, if passes have lately got nowhere.
    pub fn end_pass(&mut self, far: &mut Far, forks: usize) {
        if self.unread_nodes > 0 && far.lacked > 0 && forks < TRIP_SECTORS / 4 {
            self.lean_passes += 1;
            if self.lean_passes * TRIP_SECTORS >= self.unread_nodes {
                self.read(far);
            }
        }
    }

    /// If an address is in one of the nodes, fetches that and the next ones, and says so.
    #[inline]
    pub fn follow(&mut self, far: &mut Far, address: usize) -> bool {
        let Some(node) = (!self.next.is_empty()).then(|| far.block_around(address)).flatten() else { return false };
        if !self.next.contains_key(&node.start) || std::mem::replace(&mut self.followed, node.start) == node.start {
            return false;
        }
        let nodes = std::iter::successors(Some(node.start), |node| self.next.get(node).copied());
        let bytes = node.len().min(address - node.start + 2 * SECTOR_BYTES);
        nodes.take(TRIP_SECTORS).filter(|&node| is_node(node)).for_each(|node| far.want_range(node, bytes, true));
        far.send();
        far.receive();
        true
    }

    fn read(&mut self, far: &mut Far) {
        let most_nodes = std::mem::take(&mut self.unread_nodes);
        let mut links: Vec<_> = (self.table.buckets..).step_by(WORD).take(self.table.count).collect();
        let wanted = far.wanted;
        for _ in 0..TRIP_SECTORS {
            for batch in std::mem::take(&mut links).chunks(far.most_sectors().div_ceil(2).max(1)) {
                // Each batch has the room to itself.
                far.wanted = 0;
                batch.iter().for_each(|&link| _ = far.word(link));
                far.send();
                far.receive();
                for &link in batch {
                    let Some(node) = far.word(link).filter(|&node| is_node(node)) else { continue };
                    self.next.entry(link).and_modify(|next| *next = node);
                    if self.next.len() <= most_nodes && !self.next.contains_key(&node) {
                        self.next.insert(node, 0);
                        links.push(node);
                    }
                }
            }
        }
        far.wanted = wanted;
    }
}
