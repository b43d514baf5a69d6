//! The slabs that only wait for their turn to be copied.
//!
//! A heap of many objects may lose tens of thousands of copies with one lender. To plan them all again whenever a pull
//! ends would make their repair quadratic. So each pass takes a few, in rotation, and those that have lost a copy first.

use std::collections::BTreeMap;

use crate::protocol::view::Slab;

/// Enough to find work for every idle lender.
const SLABS_PER_PASS: usize = 256;

#[derive(Default)]
pub(super) struct Backlog {
    /// Those that have lost a copy, and the others. Each has the bytes that it adds to the sum.
    slabs: [BTreeMap<Slab, u64>; 2],
    under_replicated_bytes: u64,
    next: u32,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.slabs.iter().all(BTreeMap::is_empty)
    }

    pub fn under_replicated_bytes(&self) -> u64 {
        self.under_replicated_bytes
    }

    /// The slab must not be here already.
    pub fn insert(&mut self, slab: Slab, under_replicated_bytes: u64) {
        self.slabs[usize::from(under_replicated_bytes == 0)].insert(slab, under_replicated_bytes);
        self.under_replicated_bytes += under_replicated_bytes;
    }

    pub fn remove(&mut self, slab: Slab) {
        self.under_replicated_bytes -= self.slabs.iter_mut().find_map(|slabs| slabs.remove(&slab)).unwrap_or(0);
    }

    /// The slabs whose turn it is to be planned again.
    pub fn next_turn(&mut self) -> Vec<Slab> {
        let next = Slab(self.next);
        let rotated = self.slabs.iter().flat_map(|slabs| slabs.range(next..).chain(slabs.range(..next)));
        let turn: Vec<Slab> = rotated.map(|(&slab, _)| slab).take(SLABS_PER_PASS).collect();
        self.next = turn.last().map_or(0, |last| last.0 + 1);
        turn
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_slab_gets_a_turn_and_those_that_have_lost_a_copy_first() {
        let mut backlog = Backlog::default();
        (0..2000).for_each(|index| backlog.insert(Slab(index), u64::from(index % 2)));
        for lost in [1, 0] {
            assert_eq!(backlog.under_replicated_bytes(), 1000 * u64::from(lost));
            let seen: BTreeSet<Slab> = (0..4).flat_map(|_| backlog.next_turn()).collect();
            assert!(seen.len() == 1000 && seen.iter().all(|slab| slab.0 % 2 == lost));
            seen.into_iter().for_each(|slab| backlog.remove(slab));
        }
        assert!(backlog.is_empty());
    }
}
