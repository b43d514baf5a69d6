//! Anonymous mappings in far memory, for programs that bring their own allocator.
//!
//! They lie in [areas](crate::areas) of their own, whose lines are committed as they are opened. No block of `malloc`'s is ever
//! there. So what the program unmaps can fault, as on Linux, and stays free until it maps something else.

use std::ops::Range;

use farside_abi::LINE_BYTES;

use super::Heap;
use crate::areas::{Area, Areas, lines_around, parts_in};
use crate::backing::{Backing, Exhausted, ObjectRequest, Purpose, Site};
use crate::table::Entry;
use crate::{GRANULE_BYTES, PAGE_BYTES, Tag};

/// A mapping whose size is a power of two is aligned to that, up to this.
const MAX_ALIGN_BYTES: usize = 1 << 30;
/// A yard takes this fraction of the far addresses, within these bounds.
const YARD_DIVISOR: usize = 64;
const MIN_YARD_BYTES: usize = 16 << 20;
const MAX_YARD_BYTES: usize = 16 << 30;
/// A program that unmaps tends to map again, which should not wait for the lenders each time.
const MAX_IDLE_BYTES: usize = 4 * LINE_BYTES;
const MAX_EMPTY_AREAS: usize = 16;
/// An empty area of this size gives way to any large mapping, even one that does not fit there.
const VAST_BYTES: usize = 1 << 30;

/// What a new mapping is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Reading and writing, so lenders must have memory for all of it.
    Open,
    /// It needs no memory until [`Heap::open`].
    Reserved,
}

/// Why a mapping could not be changed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum MappingError {
    /// Some of the range is not part of any mapping.
    #[error("the range is not mapped")]
    NotMapped,
    /// The addresses that it needs are in use.
    #[error("the addresses are taken")]
    NoRoom,
    /// There is no memory.
    #[error(transparent)]
    Exhausted(#[from] Exhausted),
}

/// Which addresses [`Heap::claim`] may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// All of the range, which the program has had before.
    Holes,
    /// All of the range.
    All,
    /// Whatever of it is not mapped.
    Rest,
}

/// All ranges and sizes are whole pages.
impl<B: Backing> Heap<B> {
    /// Makes a mapping that reads as zeros.
    pub fn map(&self, tag: Tag, bytes: usize, access: Access) -> Result<usize, Exhausted> {
        self.check_size(bytes)?;
        let wasted_bytes = self.areas.lock().count_in_use() * (LINE_BYTES / 2);
        let shares_lines = match access {
            Access::Open => !self.is_object(tag, bytes) || self.would_waste_too_much(bytes, wasted_bytes),
            // An area takes whole lines, so a small reservation would take several times its size once it is opened.
            Access::Reserved => bytes < LINE_BYTES,
        };
        self.map_by(if shares_lines { Self::find_in_yard } else { Self::find_alone }, tag, bytes, access)
    }

    fn map_by(
        &self,
        find: fn(&Self, &mut Areas, Tag, usize) -> Result<usize, Exhausted>,
        tag: Tag,
        bytes: usize,
        access: Access,
    ) -> Result<usize, Exhausted> {
        let mut areas = self.areas.lock();
        let start = self.insisting(&mut areas, |areas| find(self, areas, tag, bytes))?;
        if access == Access::Open {
            self.commit(&mut areas, &(start..start + bytes))?;
        }
        let stale = self.take(&mut areas, &(start..start + bytes));
        drop(areas);
        stale.into_iter().for_each(|hole| self.ground.backing.zero(hole));
        Ok(start)
    }

    fn find_in_yard(&self, areas: &mut Areas, tag: Tag, bytes: usize) -> Result<usize, Exhausted> {
        // Allocators that want their chunks aligned ask again for more if they are not, and trim that.
        let align_bytes = if bytes.is_multiple_of(LINE_BYTES) { LINE_BYTES } else { PAGE_BYTES };
        let tag = self.site_arena(tag).map_or(0, |_| tag);
        let yard_bytes = (self.far_bytes / YARD_DIVISOR).clamp(MIN_YARD_BYTES, MAX_YARD_BYTES).max(bytes);
        let yard_bytes = yard_bytes.next_multiple_of(LINE_BYTES);
        loop {
            if let Some(range) = areas.find_in_yard(tag, bytes, align_bytes) {
                return Ok(range.start);
            }
            self.add_area(areas, yard_bytes, LINE_BYTES, self.site(tag), Some(tag))?;
        }
    }

    fn find_alone(&self, areas: &mut Areas, tag: Tag, bytes: usize) -> Result<usize, Exhausted> {
        self.end_empty_areas(areas, bytes.min(VAST_BYTES));
        // mimalloc would ask for twice as much, and the lenders' memory for the rest comes back only in whole slabs.
        let align_bytes = if bytes.is_power_of_two() { bytes.clamp(LINE_BYTES, MAX_ALIGN_BYTES) } else { LINE_BYTES };
        self.add_area(areas, bytes.next_multiple_of(LINE_BYTES), align_bytes, self.site(tag), None)
    }

    fn add_area(
        &self,
        areas: &mut Areas,
        bytes: usize,
        align_bytes: usize,
        site: Site,
        yard: Option<Tag>,
    ) -> Result<usize, Exhausted> {
        let start =
            self.ground.backing.create(ObjectRequest { bytes, align_bytes, purpose: Purpose::Mappings, site })?;
        areas.add(Area { start, end: start + bytes, yard });
        Ok(start)
    }

    /// False if another object is there.
    fn add_area_at(&self, areas: &mut Areas, lines: Range<usize>) -> bool {
        let area = Area { start: lines.start, end: lines.end, yard: None };
        self.ground.backing.create_at(lines, Site::UNPLANNED).then(|| areas.add(area)).is_some()
    }

    /// Frees the addresses of the empty areas that have at least this size, and of the oldest if there are many.
    fn end_empty_areas(&self, areas: &mut Areas, least_bytes: usize) {
        for (age, area) in areas.empty.clone().into_iter().rev().enumerate() {
            if age >= MAX_EMPTY_AREAS || area.range().len() >= least_bytes {
                areas.remove(area);
                self.ground.backing.destroy(area.start);
            }
        }
    }

    fn decommit_idle_lines(&self, areas: &mut Areas, kept_bytes: usize) {
        while areas.idle.iter().map(Range::len).sum::<usize>() > kept_bytes
            && let Some(line) = areas.idle.last().map(|last| last.end - LINE_BYTES..last.end)
        {
            areas.touched(&line).into_iter().for_each(|(area, part)| self.ground.backing.decommit(area.start, part));
            areas.idle.remove(line);
        }
    }

    pub(super) fn trim_areas(&self, areas: &mut Areas) {
        self.decommit_idle_lines(areas, 0);
        self.end_empty_areas(areas, VAST_BYTES);
    }

    /// Like [`Self::retrying`], for a caller that has locked the areas.
    fn insisting<T>(
        &self,
        areas: &mut Areas,
        mut attempt: impl FnMut(&mut Areas) -> Result<T, Exhausted>,
    ) -> Result<T, Exhausted> {
        self.retrying(|| attempt(areas).inspect_err(|_| self.decommit_idle_lines(areas, 0)))
    }

    fn commit(&self, areas: &mut Areas, range: &Range<usize>) -> Result<(), Exhausted> {
        let parts = areas.touched(range);
        self.insisting(areas, |_| {
            parts.iter().try_for_each(|(area, part)| self.ground.backing.commit(area.start, part.clone()))
        })
    }

    /// Returns what the caller must zero.
    fn take(&self, areas: &mut Areas, range: &Range<usize>) -> Vec<Range<usize>> {
        parts_in(&areas.holes, range).into_iter().for_each(|hole| self.ground.backing.release(hole));
        areas.take(range)
    }

    /// Makes reservations at addresses of the program's choosing, and returns them.
    pub fn claim(&self, range: &Range<usize>, claim: Claim) -> Result<Vec<Range<usize>>, MappingError> {
        let mut areas = self.areas.lock();
        let (outside, parts) = (areas.outside(range), areas.unmapped_parts(range));
        if claim != Claim::Rest && !areas.mapped_parts(range).is_empty()
            || claim == Claim::Holes && areas.holes.gaps(range).next().is_some()
            || !outside.iter().all(|part| self.add_area_at(&mut areas, lines_around(part)))
        {
            return Err(MappingError::NoRoom);
        }
        let stale: Vec<_> = parts.iter().flat_map(|part| self.take(&mut areas, part)).collect();
        drop(areas);
        stale.into_iter().for_each(|hole| self.ground.backing.zero(hole));
        Ok(parts)
    }

    /// Removes whatever is mapped in `range`.
    pub fn unmap(&self, range: Range<usize>) {
        let (mut areas, backing) = (self.areas.lock(), &self.ground.backing);
        let parts: Vec<_> = areas.mapped_parts(&range).iter().flat_map(|part| areas.touched(part)).collect();
        for (area, part) in parts {
            backing.release(part.clone());
            match areas.give(area, &part) {
                lines if lines.is_empty() => {}
                lines if area.yard.is_none() => backing.decommit(area.start, lines),
                lines => {
                    backing.discard(lines.clone());
                    areas.idle.insert(lines);
                }
            }
            backing.forbid(part);
        }
        self.decommit_idle_lines(&mut areas, MAX_IDLE_BYTES);
        self.end_empty_areas(&mut areas, usize::MAX);
    }

    /// Whether all of `range` is in mappings, or else in blocks or next to them. `object_of` finds the start of the object
    /// that a committed address is in.
    pub fn holds(&self, range: &Range<usize>, object_of: impl Fn(usize) -> Option<usize>) -> bool {
        let areas = self.areas.lock();
        if !areas.touched(range).is_empty() {
            return areas.unmapped_parts(range).is_empty();
        }
        drop(areas);
        let end_of_block = |address: usize| {
            let object = object_of(address)?;
            match (self.ground.table.get(object), self.ground.table.get(address)) {
                (Some(Entry::Object { bytes }), _) => Some(object + bytes.next_multiple_of(LINE_BYTES)),
                // The pages around a small block hold others.
                (_, Some(Entry::Span { .. })) => Some((address + 1).next_multiple_of(GRANULE_BYTES)),
                _ => self.block_around(address, address - object + GRANULE_BYTES).map(|run| run.end),
            }
        };
        std::iter::successors(Some(range.start), |&address| end_of_block(address)).any(|end| end >= range.end)
    }

    /// Whether the program has unmapped some of `range`.
    pub fn has_hole(&self, range: &Range<usize>) -> bool {
        !parts_in(&self.areas.lock().holes, range).is_empty()
    }

    /// The parts of `range` that are in mappings, in order.
    pub fn mapped_parts(&self, range: &Range<usize>) -> Vec<Range<usize>> {
        self.areas.lock().mapped_parts(range)
    }

    /// Gives lenders' memory to a mapped range, which keeps its contents.
    pub fn open(&self, range: Range<usize>) -> Result<(), MappingError> {
        let mut areas = self.areas.lock();
        require_mapped(&areas, &range)?;
        Ok(self.commit(&mut areas, &range)?)
    }

    /// Makes a mapped range a mere reservation again: it loses its contents, and as much lenders' memory as it can.
    pub fn close(&self, range: Range<usize>) -> Result<(), MappingError> {
        let areas = self.areas.lock();
        require_mapped(&areas, &range)?;
        areas.touched(&range).into_iter().for_each(|(area, part)| self.ground.backing.decommit(area.start, part));
        drop(areas);
        self.ground.backing.zero(range);
        Ok(())
    }

    /// Changes the size of a mapped range. One that has an area to itself moves without a copy.
    pub fn remap(&self, old: Range<usize>, tag: Tag, bytes: usize, may_move: bool) -> Result<usize, MappingError> {
        self.check_size(bytes)?;
        let mut areas = self.areas.lock();
        require_mapped(&areas, &old)?;
        let (area, more) = (areas.touched(&old)[0].0, old.end..old.start + bytes);
        if area.yard.is_none() && more.end > area.end && areas.mapped_parts(&area.range()) == [old.clone()] {
            match self.grow_area(&mut areas, area, &old, bytes, may_move) {
                Ok((start, stale)) => {
                    drop(areas);
                    stale.into_iter().for_each(|hole| self.ground.backing.zero(hole));
                    return Ok(start);
                }
                Err(why) if may_move => return Err(why.into()),
                Err(_) => {}
            }
        }
        drop(areas);
        if more.is_empty() {
            self.unmap(more.end..old.end);
            return Ok(old.start);
        }
        let leaves_yard = may_move && area.yard.is_some() && self.is_object(tag, bytes);
        if !leaves_yard && self.claim(&more, Claim::All).is_ok() {
            return self.open(more.clone()).inspect_err(|_| self.unmap(more)).map(|()| old.start);
        }
        if !may_move {
            return Err(MappingError::NoRoom);
        }
        // What has grown may grow again, and an area of its own then needs no copy.
        let find = if self.is_object(tag, bytes) { Self::find_alone } else { Self::find_in_yard };
        let start = match self.map_by(find, tag, bytes, Access::Open) {
            Ok(start) => {
                self.ground.backing.copy(old.clone(), start);
                start
            }
            Err(refusal) => self.move_by_lines(&old, tag, bytes).ok_or(refusal)?,
        };
        self.unmap(old);
        Ok(start)
    }

    /// Makes a mapping of `bytes` from the whole lines of `old`, and a copy of its ends, for lack of room for a copy of it all.
    /// The caller must unmap `old`. On failure that is as it was.
    fn move_by_lines(&self, old: &Range<usize>, tag: Tag, bytes: usize) -> Option<usize> {
        let (backing, offset) = (&self.ground.backing, old.start % LINE_BYTES);
        let lines = old.start.next_multiple_of(LINE_BYTES)..old.end - old.end % LINE_BYTES;
        if lines.is_empty() {
            return None;
        }
        let mut areas = self.areas.lock();
        let [(from, _)] = areas.touched(&lines)[..] else { return None };
        self.commit(&mut areas, &lines).ok()?;
        let to = self.find_alone(&mut areas, tag, offset + bytes).ok()?;
        // It is mapped from here on, or it could be ended as an empty area to make room.
        let new = to + offset..to + offset + bytes;
        self.take(&mut areas, &new);
        let moved = |address: usize| address - old.start + new.start;
        let ends = [new.start..moved(lines.start), moved(lines.end)..new.end];
        let result = ends
            .iter()
            .filter(|end| !end.is_empty())
            .try_for_each(|end| self.commit(&mut areas, end))
            .and_then(|()| backing.transfer(from.start, lines.clone(), to, moved(lines.start)));
        drop(areas);
        if result.is_err() {
            self.unmap(new);
            return None;
        }
        for end in [old.start..lines.start, lines.end..old.end].into_iter().filter(|end| !end.is_empty()) {
            backing.copy(end.clone(), moved(end.start));
        }
        Some(new.start)
    }

    /// Takes an area's only mapping beyond the area's end. Returns its new start, and what the caller must zero.
    fn grow_area(
        &self,
        areas: &mut Areas,
        area: Area,
        old: &Range<usize>,
        bytes: usize,
        may_move: bool,
    ) -> Result<(usize, Vec<Range<usize>>), Exhausted> {
        let (backing, offset) = (&self.ground.backing, old.start - area.start);
        let (area_bytes, holes) =
            ((offset + bytes).next_multiple_of(LINE_BYTES), parts_in(&areas.holes, &area.range()));
        self.commit(areas, &(old.start..area.end))?;
        let start = self.insisting(areas, |_| backing.resize(area.start, area_bytes, may_move)).inspect_err(|_| {
            backing.decommit(area.start, old.end..area.end);
            holes.iter().for_each(|hole| backing.forbid(hole.clone()));
        })?;
        areas.remove(area);
        areas.add(Area { start, end: start + area_bytes, yard: None });
        areas.holes.extend(holes.iter().map(|hole| hole.start - area.start + start..hole.end - area.start + start));
        let stale = areas.take(&(start + offset..start + offset + bytes));
        parts_in(&areas.holes, &(start..start + offset)).into_iter().for_each(|hole| backing.forbid(hole));
        if start != area.start && self.add_area_at(areas, area.range()) {
            areas.holes.insert(area.range());
            backing.forbid(area.range());
            self.end_empty_areas(areas, usize::MAX);
        }
        Ok((start + offset, stale))
    }
}

fn require_mapped(areas: &Areas, range: &Range<usize>) -> Result<(), MappingError> {
    areas.unmapped_parts(range).is_empty().then_some(()).ok_or(MappingError::NotMapped)
}
