//! Which far addresses are set aside for mappings, and which of those are mapped. This is pure bookkeeping.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use farside_abi::LINE_BYTES;
use rangemap::RangeSet;

use crate::Tag;
use crate::extents::Extents;

/// A far object that holds mappings.
#[derive(Clone, Copy)]
pub(crate) struct Area {
    pub(crate) start: usize,
    pub(crate) end: usize,
    /// A *yard* holds the small mappings of this site. Any other area was made for one mapping.
    pub(crate) yard: Option<Tag>,
}

#[derive(Default)]
pub(crate) struct Areas {
    by_start: BTreeMap<usize, Area>,
    /// As in the kernel, neighbours merge, even across areas.
    mapped: RangeSet<usize>,
    /// What is not mapped in each site's yards.
    free: BTreeMap<Tag, Extents>,
    /// What has been mapped, and is no longer. It may hold old bytes.
    pub(crate) holes: RangeSet<usize>,
    /// The lines of yards that hold nothing, and may still be committed. They have been discarded, so they are zeros.
    pub(crate) idle: RangeSet<usize>,
    /// The other areas that hold nothing, oldest first.
    pub(crate) empty: VecDeque<Area>,
}

impl Area {
    pub(crate) fn range(self) -> Range<usize> {
        self.start..self.end
    }
}

pub(crate) fn overlap(one: &Range<usize>, other: &Range<usize>) -> Range<usize> {
    one.start.max(other.start)..one.end.min(other.end)
}

pub(crate) fn lines_around(range: &Range<usize>) -> Range<usize> {
    range.start - range.start % LINE_BYTES..range.end.next_multiple_of(LINE_BYTES)
}

pub(crate) fn parts_in(set: &RangeSet<usize>, range: &Range<usize>) -> Vec<Range<usize>> {
    set.overlapping(range).map(|piece| overlap(piece, range)).filter(|part| !part.is_empty()).collect()
}

impl Areas {
    pub(crate) fn add(&mut self, area: Area) {
        self.by_start.insert(area.start, area);
        match area.yard {
            Some(tag) => self.free_of(tag).give(area.range()),
            None => self.empty.push_back(area),
        }
    }

    /// Forgets all about an area that is no yard.
    pub(crate) fn remove(&mut self, area: Area) {
        self.by_start.remove(&area.start);
        self.empty.retain(|other| other.start != area.start);
        self.mapped.remove(area.range());
        self.holes.remove(area.range());
    }

    /// How many areas may hold something.
    pub(crate) fn count_in_use(&self) -> usize {
        self.by_start.len() - self.empty.len()
    }

    fn free_of(&mut self, tag: Tag) -> &mut Extents {
        self.free.entry(tag).or_insert_with(|| Extents::new(0..0))
    }

    pub(crate) fn find_in_yard(&mut self, tag: Tag, bytes: usize, align_bytes: usize) -> Option<Range<usize>> {
        self.free_of(tag).find(bytes, align_bytes)
    }

    /// The areas that `range` touches, each with the part that it holds.
    pub(crate) fn touched(&self, range: &Range<usize>) -> Vec<(Area, Range<usize>)> {
        let parts = self.by_start.range(..range.end).rev().map(|(_, &area)| (area, overlap(&area.range(), range)));
        parts.take_while(|(_, part)| !part.is_empty()).collect()
    }

    /// The parts of `range` that are in no area.
    pub(crate) fn outside(&self, range: &Range<usize>) -> Vec<Range<usize>> {
        RangeSet::from_iter(self.touched(range).into_iter().map(|(_, part)| part)).gaps(range).collect()
    }

    pub(crate) fn mapped_parts(&self, range: &Range<usize>) -> Vec<Range<usize>> {
        parts_in(&self.mapped, range)
    }

    pub(crate) fn unmapped_parts(&self, range: &Range<usize>) -> Vec<Range<usize>> {
        self.mapped.gaps(range).filter(|gap| !gap.is_empty()).collect()
    }

    /// Notes that a range is mapped, of which nothing was. Returns the parts that may hold old bytes.
    pub(crate) fn take(&mut self, range: &Range<usize>) -> Vec<Range<usize>> {
        for (area, part) in self.touched(range) {
            match area.yard {
                Some(tag) => self.free_of(tag).take(part),
                None => self.empty.retain(|other| other.start != area.start),
            }
        }
        let stale = parts_in(&self.holes, range).iter().flat_map(|hole| self.idle.gaps(hole)).collect();
        self.mapped.insert(range.clone());
        self.holes.remove(range.clone());
        self.idle.remove(lines_around(range));
        stale
    }

    /// Notes that a mapped part of an area has become a hole. Returns its lines that now hold nothing.
    pub(crate) fn give(&mut self, area: Area, part: &Range<usize>) -> Range<usize> {
        self.mapped.remove(part.clone());
        self.holes.insert(part.clone());
        match area.yard {
            Some(tag) => self.free_of(tag).give(part.clone()),
            None if self.mapped.overlaps(&area.range()) => {}
            None => self.empty.push_back(area),
        }
        let lines = lines_around(part);
        let used_bytes = |line: usize| if self.mapped.overlaps(&(line..line + LINE_BYTES)) { LINE_BYTES } else { 0 };
        lines.start + used_bytes(lines.start)..lines.end - used_bytes(lines.end - LINE_BYTES)
    }
}
