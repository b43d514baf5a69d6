//! Anonymous mappings in far memory, for programs that bring their own allocator.
//!
//! A small mapping is a run of an arena. A large one is an object. If that is a mere reservation, its lines are committed
//! as they are opened. Either may be unmapped in part, which cuts it into *pieces*.

use std::collections::BTreeMap;
use std::ops::Range;

use farside_abi::LINE_BYTES;

use super::Heap;
use crate::backing::{Backing, Exhausted, ObjectRequest, Purpose};
use crate::table::{ArenaId, Entry};
use crate::{GRANULE_BYTES, PAGE_BYTES, Tag};

/// A mapping whose size is a power of two is aligned to that, up to this.
const MOST_ALIGN_BYTES: usize = 1 << 30;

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
    /// It cannot grow where it is.
    #[error("the addresses after the mapping are taken")]
    NoRoom,
    /// There is no memory.
    #[error(transparent)]
    Exhausted(#[from] Exhausted),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Owner {
    Arena(ArenaId),
    Object { start: usize, end: usize },
}

#[derive(Clone, Copy, Debug)]
struct Piece {
    end: usize,
    owner: Owner,
}

/// The pieces of all mappings, by their start.
#[derive(Default)]
pub(crate) struct Mappings(BTreeMap<usize, Piece>);

impl Mappings {
    /// The pieces that `range` touches, in order, each with its start and the part that is touched.
    fn touched(&self, range: &Range<usize>) -> Vec<(usize, Piece, Range<usize>)> {
        let overlapping =
            self.0.range(..range.end).rev().take_while(|(_, piece)| piece.end > range.start && !range.is_empty());
        let mut touched: Vec<_> = overlapping
            .map(|(&start, &piece)| (start, piece, start.max(range.start)..piece.end.min(range.end)))
            .collect();
        touched.reverse();
        touched
    }

    /// Like `touched`, if no page of `range` is missing.
    fn covering(&self, range: &Range<usize>) -> Result<Vec<(usize, Piece, Range<usize>)>, MappingError> {
        let touched = self.touched(range);
        let mapped_bytes: usize = touched.iter().map(|(.., part)| part.len()).sum();
        if mapped_bytes == range.len() { Ok(touched) } else { Err(MappingError::NotMapped) }
    }

    /// The unmapped addresses of `object` around `address`.
    fn gap(&self, object: &Range<usize>, address: usize) -> Range<usize> {
        let before = self.0.range(object.start..address).next_back().map(|(_, piece)| piece.end);
        let after = self.0.range(address..object.end).next().map(|(&start, _)| start);
        before.unwrap_or(object.start)..after.unwrap_or(object.end)
    }
}

/// All ranges and sizes are whole pages.
impl<B: Backing> Heap<B> {
    /// Makes a mapping that reads as zeros.
    pub fn map(&self, tag: Tag, bytes: usize, access: Access) -> Result<usize, Exhausted> {
        self.check_size(bytes)?;
        // An object takes whole lines, so a small reservation would take several times its size once it is opened.
        let committed = access == Access::Open || bytes < LINE_BYTES;
        let (start, owner) = if committed && !self.is_object(tag, bytes) {
            // Allocators that want their chunks aligned ask again for more if they are not, and trim that.
            let align_bytes = if bytes.is_multiple_of(LINE_BYTES) { LINE_BYTES } else { PAGE_BYTES };
            let (arena, run) = self.retrying(|| self.take_run(self.site_arena(tag), bytes, align_bytes))?;
            self.ground.backing.zero(run.stale);
            (run.range.start, Owner::Arena(arena))
        } else {
            let purpose = if committed { Purpose::Block } else { Purpose::Reservation };
            // mimalloc would ask for twice as much, and the lenders' memory for the rest comes back only in whole slabs.
            let align_bytes =
                if bytes.is_power_of_two() { bytes.clamp(LINE_BYTES, MOST_ALIGN_BYTES) } else { LINE_BYTES };
            let request = ObjectRequest { bytes, align_bytes, purpose, site: self.site(tag) };
            let start = self.retrying(|| self.ground.backing.create(request))?;
            (start, object_of(start, bytes))
        };
        self.mappings.lock().0.insert(start, Piece { end: start + bytes, owner });
        Ok(start)
    }

    /// Removes whatever is mapped in `range`.
    pub fn unmap(&self, range: Range<usize>) {
        let mut mappings = self.mappings.lock();
        for (start, piece, part) in mappings.touched(&range) {
            mappings.0.remove(&start);
            for rest in [start..part.start, part.end..piece.end].into_iter().filter(|rest| !rest.is_empty()) {
                mappings.0.insert(rest.start, Piece { end: rest.end, owner: piece.owner });
            }
            match piece.owner {
                Owner::Arena(arena) => self.arena(arena).give_run(&self.ground, part),
                Owner::Object { start, end } => match mappings.gap(&(start..end), part.start) {
                    gap if gap == (start..end) => self.ground.backing.destroy(start),
                    gap => {
                        self.ground.backing.release(part);
                        self.ground.backing.decommit(start, gap);
                    }
                },
            }
        }
    }

    /// Whether all of `range` is in mappings, or else in blocks or next to them. `object_of` finds the start of the object
    /// that a committed address is in.
    pub fn holds(&self, range: &Range<usize>, object_of: impl Fn(usize) -> Option<usize>) -> bool {
        if self.mappings.lock().covering(range).is_ok() {
            return true;
        }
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

    /// The parts of `range` that are in mappings, in order.
    pub fn mapped_parts(&self, range: &Range<usize>) -> Vec<Range<usize>> {
        self.mappings.lock().touched(range).into_iter().map(|(.., part)| part).collect()
    }

    /// Gives lenders' memory to a mapped range, which keeps its contents.
    pub fn open(&self, range: Range<usize>) -> Result<(), MappingError> {
        let mappings = self.mappings.lock();
        for (_, piece, part) in mappings.covering(&range)? {
            if let Owner::Object { start, .. } = piece.owner {
                self.retrying(|| self.ground.backing.commit(start, part.clone()))?;
            }
        }
        Ok(())
    }

    /// Makes a mapped range a mere reservation again: it loses its contents, and as much lenders' memory as it can.
    pub fn close(&self, range: Range<usize>) -> Result<(), MappingError> {
        let mappings = self.mappings.lock();
        for (_, piece, part) in mappings.covering(&range)? {
            if let Owner::Object { start, .. } = piece.owner {
                self.ground.backing.decommit(start, part);
            }
        }
        drop(mappings);
        self.ground.backing.zero(range);
        Ok(())
    }

    /// Changes the size of a mapped range. A large mapping that has lost no more than its end moves without a copy.
    pub fn remap(&self, old: Range<usize>, tag: Tag, bytes: usize, may_move: bool) -> Result<usize, MappingError> {
        self.check_size(bytes)?;
        let mut mappings = self.mappings.lock();
        if let [(_, Piece { end, owner: Owner::Object { start, end: object_end } }, _)] = mappings.covering(&old)?[..]
            && old == (start..end)
            && mappings.0.range(end..object_end).next().is_none()
        {
            // Only an object that is wholly committed can be resized.
            self.retrying(|| self.ground.backing.commit(start, old.clone()))?;
            if end.next_multiple_of(LINE_BYTES) < object_end {
                self.ground.backing.resize(start, old.len(), false)?;
                mappings.0.insert(start, Piece { end, owner: object_of(start, old.len()) });
            }
            let start = self.retrying(|| self.ground.backing.resize(start, bytes, may_move && bytes > old.len()))?;
            mappings.0.remove(&old.start);
            mappings.0.insert(start, Piece { end: start + bytes, owner: object_of(start, bytes) });
            drop(mappings);
            // The old last line may hold what an earlier shrink cut off.
            self.ground.backing.zero(start + old.len()..start + old.len().next_multiple_of(LINE_BYTES).min(bytes));
            return Ok(start);
        }
        drop(mappings);
        if bytes <= old.len() {
            self.unmap(old.start + bytes..old.end);
            return Ok(old.start);
        }
        if !may_move {
            return Err(MappingError::NoRoom);
        }
        let start = self.map(tag, bytes, Access::Open)?;
        self.ground.backing.copy(old.clone(), start);
        self.unmap(old);
        Ok(start)
    }
}

fn object_of(start: usize, bytes: usize) -> Owner {
    Owner::Object { start, end: start + bytes.next_multiple_of(LINE_BYTES) }
}
