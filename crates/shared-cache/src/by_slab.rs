//! A counting sort by slab, for the sectors of a fetch and the parts of a write-back.

use std::ops::Range;

/// One slab's positions in the sorted order. Those from `start` up to `next` have been taken.
#[derive(Clone, Copy, Default)]
struct Bin {
    start: u32,
    next: u32,
    /// Until the bins are laid out, how many items have been counted.
    end: u32,
}

/// Items are first counted, and then take their positions.
#[derive(Default)]
pub(crate) struct BySlab {
    /// By the slab's number.
    bins: Vec<Bin>,
    /// The slabs that have items.
    slabs: Vec<u32>,
}

impl BySlab {
    /// Counts some items, of which there is at least one.
    #[inline]
    pub fn count(&mut self, slab: u32, items: u32) {
        if self.bins.get(slab as usize).is_none_or(|bin| bin.end == 0) {
            self.bins.resize(self.bins.len().max(slab as usize + 1), Bin::default());
            self.slabs.push(slab);
        }
        self.bins[slab as usize].end += items;
    }

    /// Ends the counting, and returns the total.
    pub fn lay_out(&mut self) -> usize {
        let mut start = 0;
        for &slab in &self.slabs {
            let bin = &mut self.bins[slab as usize];
            *bin = Bin { start, next: start, end: start + bin.end };
            start = bin.end;
        }
        start as usize
    }

    /// The first of the next positions of a slab, unless fewer are left than there are `items`.
    #[inline]
    pub fn take(&mut self, slab: u32, items: u32) -> Option<u32> {
        let bin = &mut self.bins[slab as usize];
        let first = bin.next;
        if items > bin.end - first {
            return None;
        }
        bin.next += items;
        Some(first)
    }

    /// Each slab that has taken positions, with those, in rising order.
    pub fn taken(&self) -> impl Iterator<Item = (u32, Range<usize>)> {
        let bins = self.slabs.iter().map(|&slab| (slab, self.bins[slab as usize]));
        bins.filter(|(_, bin)| bin.next > bin.start).map(|(slab, bin)| (slab, bin.start as usize..bin.next as usize))
    }

    pub fn clear(&mut self) {
        for slab in self.slabs.drain(..) {
            self.bins[slab as usize] = Bin::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slab_takes_no_more_positions_than_were_counted_for_it() {
        let mut by_slab = BySlab::default();
        for (slab, items) in [(7, 2), (3, 1), (7, 1), (5, 4)] {
            by_slab.count(slab, items);
        }
        assert_eq!(by_slab.lay_out(), 8);
        let firsts = [(7, 2), (7, 2), (5, 3), (7, 1), (3, 2)].map(|(slab, items)| by_slab.take(slab, items));
        assert_eq!(firsts, [Some(0), None, Some(4), Some(2), None]);
        assert_eq!(Vec::from_iter(by_slab.taken()), [(7, 0..3), (5, 4..7)]);
        by_slab.clear();
        by_slab.count(5, 1);
        assert_eq!((by_slab.lay_out(), by_slab.take(5, 1)), (1, Some(0)));
    }
}
