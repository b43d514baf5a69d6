//! The free address ranges of an arena: best fit, lowest address first, merged as they come back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// How many close fits are tried for an aligned request, before one that is sure to hold it.
const ALIGNED_TRIES: usize = 8;

pub(crate) struct Extents {
    end_by_start: BTreeMap<usize, usize>,
    by_length: BTreeSet<(usize, usize)>,
}

impl Extents {
    pub(crate) fn new(all: Range<usize>) -> Self {
        let mut extents = Self { end_by_start: BTreeMap::new(), by_length: BTreeSet::new() };
        extents.insert(all);
        extents
    }

    /// Where `bytes` would fit best. It stays free until it is taken.
    pub(crate) fn find(&self, bytes: usize, align_bytes: usize) -> Option<Range<usize>> {
        let close = self.by_length.range((bytes, 0)..).take(ALIGNED_TRIES);
        let sure = self.by_length.range((bytes + align_bytes, 0)..).take(1);
        close.chain(sure).find_map(|&(length, start)| {
            let aligned = start.next_multiple_of(align_bytes);
            (aligned + bytes <= start + length).then_some(aligned..aligned + bytes)
        })
    }

    pub(crate) fn is_free(&self, range: &Range<usize>) -> bool {
        self.around(range.start).is_some_and(|extent| range.end <= extent.end)
    }

    /// Takes a range that is free.
    pub(crate) fn take(&mut self, range: Range<usize>) {
        let extent = self.around(range.start).filter(|extent| range.end <= extent.end).expect("the range is free");
        self.remove(&extent);
        self.insert(extent.start..range.start);
        self.insert(range.end..extent.end);
    }

    /// Gives back a range that was taken.
    pub(crate) fn give(&mut self, mut range: Range<usize>) {
        if let Some(before) = self.around(range.start.wrapping_sub(1)) {
            self.remove(&before);
            range.start = before.start;
        }
        if let Some(after) = self.around(range.end) {
            self.remove(&after);
            range.end = after.end;
        }
        self.insert(range);
    }

    fn around(&self, address: usize) -> Option<Range<usize>> {
        let (&start, &end) = self.end_by_start.range(..=address).next_back()?;
        (address < end).then_some(start..end)
    }

    fn insert(&mut self, extent: Range<usize>) {
        if !extent.is_empty() {
            self.end_by_start.insert(extent.start, extent.end);
            self.by_length.insert((extent.len(), extent.start));
        }
    }

    fn remove(&mut self, extent: &Range<usize>) {
        self.end_by_start.remove(&extent.start);
        self.by_length.remove(&(extent.len(), extent.start));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_closest_hole_is_used_and_neighbours_merge() {
        let mut extents = Extents::new(100..1000);
        extents.take(100..500);
        extents.give(110..150);
        extents.give(200..220);
        assert_eq!(extents.find(20, 1), Some(200..220));
        assert_eq!(extents.find(20, 64), Some(128..148));
        extents.give(150..200);
        assert_eq!(extents.find(110, 1), Some(110..220));
        assert_eq!(extents.find(501, 1), None);
    }
}
