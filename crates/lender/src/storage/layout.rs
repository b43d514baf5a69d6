//! Keeps records that are scanned by field in columns.
//!
//! A scan of one field of 128-byte records costs a cache miss for each record, although it wants a sixteenth of the bytes.
//! So a copy that is mostly scanned in this way is *transposed* in place: in each block of records, all the first words come
//! first, then all the second words, and so on. A field then lies in one run of memory.
//!
//! A unit of zeros has every layout. So if the job's plan foresees such scans, and says so before it first writes to a unit, the
//! records go into columns as they arrive, and nothing is rearranged. A wrong hint is undone like any other wrong guess.
//!
//! The layout is this lender's own affair. Requests name offsets as the job wrote them, the two copies of a slab may lie
//! differently, and no memory is added. Every kind of request works in either layout, only at another speed.
//!
//! Invariant: a unit is rearranged only while no request is using any part of its copy.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use farside_wire::data::{Pattern, Shape};
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

use crate::storage::bulk::{self, LINE_BYTES};

/// What is lent at a time, and rearranged at a time.
#[expect(clippy::cast_possible_truncation, reason = "2 MiB")]
pub(crate) const UNIT_BYTES: usize = farside_wire::SLAB_UNIT_BYTES as usize;
pub(crate) const WORD_BYTES: usize = size_of::<u64>();
/// A block's column is long enough to be read at the memory's full speed, and the block is transposed within the cache.
const BLOCK_RECORDS: usize = 256;
/// From one column of a block to the next.
pub(crate) const COLUMN_BYTES: usize = BLOCK_RECORDS * WORD_BYTES;
/// A *tile* is so many records, whose part of each column is one line of the processor's cache.
pub(crate) const TILE_RECORDS: usize = LINE_BYTES / WORD_BYTES;
/// Blocks of longer records would outgrow the second-level cache.
const MAX_RECORD_BYTES: usize = 1 << 10;
/// A byte of a range that is read out of columns counts as so many. See journal/lender-records-by-field.md.
const RANGE_SLOWDOWN: usize = 16;

/// How the words of one unit lie. Those beyond its last whole block are never moved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Layout {
    record_words: usize,
    /// How many of the unit's records are transposed: none in the plain layout, which is the default.
    records: usize,
    /// Dividing by `record_words` is multiplying by this, in 32-bit fixed point. That is exact for the words of a unit.
    reciprocal: usize,
}

impl Layout {
    /// The layout for records of this size. Those that are shorter than a cache line are scanned well as they are.
    fn by_field(record_bytes: usize) -> Option<Self> {
        let suits = record_bytes.is_multiple_of(WORD_BYTES) && (LINE_BYTES..=MAX_RECORD_BYTES).contains(&record_bytes);
        suits.then(|| Self {
            record_words: record_bytes / WORD_BYTES,
            records: UNIT_BYTES / record_bytes / BLOCK_RECORDS * BLOCK_RECORDS,
            reciprocal: (WORD_BYTES << 32).div_ceil(record_bytes),
        })
    }

    pub fn is_plain(self) -> bool {
        self.records == 0
    }

    pub fn record_bytes(self) -> usize {
        self.record_words * WORD_BYTES
    }

    pub fn block_bytes(self) -> usize {
        BLOCK_RECORDS * self.record_bytes()
    }

    /// How far from a unit's start its words are transposed.
    pub fn transposed_bytes(self) -> usize {
        self.records * self.record_bytes()
    }

    /// Where the byte at `offset` of the copy lies, if its unit has this layout. The rest of its word follows it.
    #[inline(always)]
    pub fn place(self, offset: usize) -> usize {
        self.column(offset).0
    }

    /// The same, and for how many records in a row that byte lies a word further on. `None` if it has not been moved.
    #[inline(always)]
    pub fn column(self, offset: usize) -> (usize, Option<usize>) {
        let word = offset % UNIT_BYTES / WORD_BYTES;
        let record = (word * self.reciprocal) >> 32;
        if record >= self.records {
            return (offset, None);
        }
        let (column, row) = (word - record * self.record_words, record % BLOCK_RECORDS);
        let moved_word = (record - row) * self.record_words + column * BLOCK_RECORDS + row;
        (offset - word * WORD_BYTES + moved_word * WORD_BYTES, Some(BLOCK_RECORDS - row))
    }

    /// Transposes each block of a unit: into this layout, or back out of it.
    ///
    /// # Safety
    /// `unit` is the start of a unit that nobody else is using.
    unsafe fn transpose(self, unit: *mut u8, is_undone: bool) {
        let (rows, columns) = (BLOCK_RECORDS, self.record_words);
        let (rows, columns) = if is_undone { (columns, rows) } else { (rows, columns) };
        let mut old = vec![[0; WORD_BYTES]; rows * columns];
        for block in 0..self.records / BLOCK_RECORDS {
            // SAFETY: the block lies in the unit, which is the caller's alone.
            let new = unsafe {
                let start = unit.add(block * self.block_bytes());
                bulk::load(start, old.as_flattened_mut());
                std::slice::from_raw_parts_mut(start.cast::<[u8; WORD_BYTES]>(), old.len())
            };
            // A few rows at a time, so that each cache line is finished before it is left.
            let tile_rows = TILE_RECORDS;
            for (tile, words) in old.chunks(tile_rows * columns).enumerate() {
                for (column, into) in new.chunks_exact_mut(rows).enumerate() {
                    let into = into[tile * tile_rows..].iter_mut();
                    into.zip(words.chunks_exact(columns)).for_each(|(into, row)| *into = row[column]);
                }
            }
        }
    }
}

/// Chooses a copy's layout, by the rule for renting skis: it changes once the present layout has wasted as much memory traffic
/// as the change will take.
#[derive(Debug, Default)]
struct Policy {
    candidate: Layout,
    /// What the candidate has saved or would have, less what it has cost. It stays between zero and the copy's size.
    saved_bytes: usize,
    wanted: Layout,
}

impl Policy {
    fn handle_request(&mut self, shape: &Shape, items: usize, copy_bytes: usize) {
        let words = (shape.width as usize).div_ceil(WORD_BYTES);
        let suited = (shape.pattern == Pattern::Rows).then(|| Layout::by_field(shape.stride as usize)).flatten();
        if self.saved_bytes == 0 {
            self.candidate = suited.unwrap_or_default();
        }
        let (saved, lost) = match shape.pattern {
            // Its whole tiles are stored as quickly in columns as in rows.
            Pattern::Range if shape.is_write && items >= TILE_RECORDS * MAX_RECORD_BYTES => (0, 0),
            Pattern::Range => (0, RANGE_SLOWDOWN),
            // Writes earn nothing, so a copy that is only being filled stays plain.
            Pattern::Rows if suited == Some(self.candidate) && shape.is_write => (0, 0),
            Pattern::Rows if suited == Some(self.candidate) => (LINE_BYTES, words * WORD_BYTES),
            // Each further word is another cache line.
            Pattern::Rows | Pattern::Elements => (0, (words - 1) * LINE_BYTES + 1),
        };
        self.saved_bytes = (self.saved_bytes + items * saved).saturating_sub(items * lost).min(copy_bytes);
        if self.saved_bytes == 0 {
            self.wanted = Layout::default();
        } else if self.saved_bytes == copy_bytes {
            self.wanted = self.candidate;
        }
    }
}

/// The layout of each unit of one copy.
#[derive(Debug)]
pub(crate) struct Units {
    layouts: Vec<Layout>,
    transposed: usize,
    /// By unit. One that is not set holds only zeros.
    may_be_written: Vec<AtomicBool>,
}

impl Units {
    /// Call it before these bytes of the copy are written.
    pub fn note_write(&self, bytes: Range<usize>) {
        let marks = self.may_be_written.iter().take(bytes.end.div_ceil(UNIT_BYTES)).skip(bytes.start / UNIT_BYTES);
        for mark in marks.filter(|mark| !mark.load(Relaxed)) {
            mark.store(true, Relaxed);
        }
    }

    /// Returns the layout that the unit had. Its bytes are not moved.
    fn replace(&mut self, unit: usize, layout: Layout) -> Layout {
        let old = std::mem::replace(&mut self.layouts[unit], layout);
        self.transposed = self.transposed + usize::from(!layout.is_plain()) - usize::from(!old.is_plain());
        old
    }

    #[inline(always)]
    pub fn layout_at(&self, offset: usize) -> Layout {
        self.layouts[offset / UNIT_BYTES]
    }

    /// Whether these bytes of the copy lie as the job wrote them.
    pub fn are_plain(&self, bytes: Range<usize>) -> bool {
        let units = self.layouts.iter().take(bytes.end.div_ceil(UNIT_BYTES)).skip(bytes.start / UNIT_BYTES);
        self.transposed == 0 || units.copied().all(Layout::is_plain)
    }
}

/// How one copy lies in memory.
#[derive(Debug)]
pub(crate) struct Layouts {
    bytes: usize,
    policy: Mutex<Policy>,
    units: RwLock<Units>,
}

impl Layouts {
    pub fn new(units: usize) -> Self {
        let layouts = vec![Layout::default(); units];
        let may_be_written = (0..units).map(|_| AtomicBool::new(false)).collect();
        Self {
            bytes: units * UNIT_BYTES,
            policy: Mutex::default(),
            units: RwLock::new(Units { layouts, transposed: 0, may_be_written }),
        }
    }

    /// Heeds a hint that the unit at `offset` will hold records that are scanned by field, unless it has been written to.
    pub fn expect_scans(&self, offset: usize, record_bytes: usize) {
        let Some(layout) = Layout::by_field(record_bytes) else { return };
        let (mut units, unit) = (self.units.write(), offset / UNIT_BYTES);
        if units.may_be_written.get(unit).is_some_and(|mark| !mark.load(Relaxed)) {
            units.replace(unit, layout);
            *self.policy.lock() = Policy { candidate: layout, saved_bytes: self.bytes, wanted: layout };
        }
    }

    /// Holds the copy still, for so many `items` of a request. First it may rearrange one unit: the one that has `offset`.
    ///
    /// # Safety
    /// `copy` is the start of the copy, whose memory is only used under the guards that this returns. Unless there are no
    /// items, the unit at `offset` has been opened.
    pub unsafe fn hold(&self, copy: *mut u8, shape: &Shape, offset: usize, items: usize) -> RwLockReadGuard<'_, Units> {
        let wanted = {
            let mut policy = self.policy.lock();
            policy.handle_request(shape, items, self.bytes);
            policy.wanted
        };
        let units = self.units.read();
        let would_gain = wanted.is_plain() || shape.pattern == Pattern::Rows;
        if items == 0 || !would_gain || units.layouts.get(offset / UNIT_BYTES).is_none_or(|&old| old == wanted) {
            return units;
        }
        drop(units);

        let (mut units, unit) = (self.units.write(), offset / UNIT_BYTES);
        let old = units.replace(unit, wanted);
        if old != wanted {
            // SAFETY: as the caller promises; and no guard is held.
            unsafe {
                old.transpose(copy.add(unit * UNIT_BYTES), true);
                wanted.transpose(copy.add(unit * UNIT_BYTES), false);
            }
        }
        RwLockWriteGuard::downgrade(units)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_word_is_where_its_layout_says_and_comes_back() {
        let words: Vec<usize> = (0..UNIT_BYTES / WORD_BYTES).collect();
        for layout in (0..=2 * MAX_RECORD_BYTES).filter_map(Layout::by_field).step_by(5) {
            let mut unit = words.clone();
            // SAFETY: the vector is a unit long, and this thread's alone.
            unsafe { layout.transpose(unit.as_mut_ptr().cast(), false) };
            assert!(words.iter().all(|&word| unit[layout.place(word * WORD_BYTES) / WORD_BYTES] == word));
            // SAFETY: as above.
            unsafe { layout.transpose(unit.as_mut_ptr().cast(), true) };
            assert!(unit == words);
        }
    }

    #[test]
    fn only_repeated_scans_of_a_few_fields_are_worth_transposing_for() {
        let range = Shape::range(false, 0, 0);
        let scan = |width| Shape { pattern: Pattern::Rows, stride: 128, width, ..range };
        let mut policy = Policy::default();
        let mut is_plain_after = |passes, shape: Shape| {
            let items = UNIT_BYTES / shape.stride.max(1) as usize;
            (0..passes).for_each(|_| policy.handle_request(&shape, items, UNIT_BYTES));
            policy.wanted.is_plain()
        };
        assert!(is_plain_after(100, scan(64)));
        assert!(is_plain_after(100, Shape { is_write: true, ..scan(8) }));
        assert!(is_plain_after(2, scan(16)));
        assert!(!is_plain_after(1, scan(16)));
        assert!(is_plain_after(1, range));
    }
}
