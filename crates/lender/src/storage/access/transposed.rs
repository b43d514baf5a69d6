//! The loops for a request that touches [transposed](crate::storage::layout) units.
//!
//! Only within a word do bytes still lie side by side. Rows whose stride is the layout's own are copied a column at a time,
//! which is what the layout is for. So are a range's whole [tiles](TILE_RECORDS). Everything else is copied a word at a time.

use std::ops::Range;
use std::ptr::copy_nonoverlapping;

use farside_wire::data::{Pattern, Shape};

use super::{Access, ELEMENTS_AHEAD, is_set, prefetch, store_masked};
use crate::storage::bulk::{self, LINE_BYTES};
use crate::storage::layout::{COLUMN_BYTES, Layout, TILE_RECORDS, UNIT_BYTES, WORD_BYTES};

/// How many blocks ahead a scan prefetches its column.
const BLOCKS_AHEAD: usize = 2;
/// It asks for the first line of a column earlier still, as that one takes longest.
const BLOCK_STARTS_AHEAD: usize = 8;
/// The lines of so many elements stay in the first-level cache.
const SCATTER_BATCH: usize = 256;

/// One word's part of a field, in some consecutive rows.
struct Run {
    /// Where it lies in the first of those rows, and how far on in each next one.
    place: *mut u8,
    pitch: usize,
    /// How much further on it lies in the next block. The processor cannot guess that the column goes on there.
    block_bytes: usize,
    rows: Range<usize>,
    /// Which bytes of the field it is.
    part: Range<usize>,
}

/// How some consecutive bytes of a range lie.
enum Stretch {
    /// As the job wrote them.
    Plain,
    /// They are whole tiles of one block, whose records have this size.
    Tiles { record_bytes: usize },
    /// They are a part of a tile.
    Words,
}

/// The parts, none of which crosses a word, of `bytes` from `offset`. They are counted from `offset`.
#[inline(always)]
fn parts(offset: usize, bytes: usize) -> impl Iterator<Item = Range<usize>> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let end = bytes.min(start + WORD_BYTES - (offset + start) % WORD_BYTES);
        (start < end).then(|| std::mem::replace(&mut start, end)..end)
    })
}

impl Access<'_> {
    /// # Safety
    /// `out` has the size that [`Access::read`] asks for.
    pub(super) unsafe fn read_transposed(&self, out: &mut [u8]) {
        let Shape { pattern, offset, count, width, .. } = *self.shape;
        let load = |offset: usize, into: &mut [u8]| {
            for part in parts(offset, into.len()) {
                // SAFETY: `new` checked that the items lie in the region, and no word leaves its unit.
                unsafe { by_width!(copy(part.len(), self.place(offset + part.start), into[part].as_mut_ptr())) };
            }
        };
        match pattern {
            Pattern::Range => {
                for (stretch, items) in self.stretches() {
                    let start = offset as usize + items.start;
                    let into = &mut out[items.start - self.items.start..][..items.len()];
                    // SAFETY: as above; and the stretch lies as it says.
                    unsafe {
                        match stretch {
                            Stretch::Plain => bulk::load(self.place(start), into),
                            Stretch::Tiles { record_bytes } => load_tiles(self.place(start), record_bytes, into),
                            Stretch::Words => load(start, into),
                        }
                    }
                }
            }
            Pattern::Elements => {
                let elements = self.elements().zip(out.chunks_exact_mut(width as usize));
                elements.for_each(|((_, offset), into)| load(offset, into));
            }
            Pattern::Rows => {
                let mut columns = out;
                for field in self.fields() {
                    let width = usize::from(field.width);
                    let column = columns.split_off_mut(..count as usize * width).expect("the reply has every column");
                    self.for_each_run(field.offset.into(), width, |Run { place, pitch, block_bytes, rows, part }| {
                        let into = column[rows.start * width..rows.end * width][part.start..].as_mut_ptr();
                        // SAFETY: as above; and each of the rows has a whole field in the column.
                        unsafe {
                            if (pitch, part.len()) == (WORD_BYTES, width) {
                                by_width!(load_whole_fields(width, place, block_bytes, into, rows.len()))
                            } else if pitch == WORD_BYTES {
                                by_width!(load_column(part.len(), place, block_bytes, (into, width), rows.len()))
                            } else {
                                by_width!(copy_strided(part.len(), (place, pitch), (into, width), rows.len()))
                            }
                        };
                    });
                }
            }
        }
    }

    /// # Safety
    /// The body's data has the size that [`Access::write`] asks for.
    pub(super) unsafe fn write_transposed(&self) {
        let (data, mask, width) = (self.body.data, self.body.mask, self.shape.width as usize);
        let store = |offset: usize, bytes: Range<usize>, mask: Option<&[u8]>| {
            for part in parts(offset, bytes.len()) {
                let (place, first_bit) = (self.place(offset + part.start), bytes.start + part.start);
                let from = &data[first_bit..][..part.len()];
                // SAFETY: `new` checked that the items lie in the region, and no word leaves its unit.
                unsafe {
                    match mask {
                        None => by_width!(copy(from.len(), from.as_ptr(), place)),
                        Some(mask) => store_masked(from, place, mask, first_bit),
                    }
                }
            }
        };
        match self.shape.pattern {
            Pattern::Range => {
                for (stretch, items) in self.stretches() {
                    let start = self.shape.offset as usize + items.start;
                    // SAFETY: as above; and the stretch lies as it says.
                    unsafe {
                        match stretch {
                            Stretch::Plain => bulk::store(&data[items], self.place(start)),
                            Stretch::Tiles { record_bytes } => {
                                store_tiles(&data[items], record_bytes, self.place(start))
                            }
                            Stretch::Words => store(start, items, None),
                        }
                    }
                }
                bulk::fence();
            }
            Pattern::Elements => {
                let store_parts = |index: usize, offset| store(offset, index * width..(index + 1) * width, mask);
                if mask.is_none() && width <= WORD_BYTES {
                    // SAFETY: as the caller promises.
                    unsafe { by_width!(scatter_words(width, self, store_parts)) };
                } else {
                    self.elements().for_each(|(index, offset)| store_parts(index, offset));
                }
            }
            Pattern::Rows => self.for_each_run(0, width, |Run { place, pitch, block_bytes, rows, part }| {
                let next_block = place.wrapping_add(block_bytes);
                (0..rows.len() * WORD_BYTES).step_by(LINE_BYTES).for_each(|at| prefetch(next_block.wrapping_add(at)));
                for (index, row) in rows.enumerate().filter(|&(_, row)| mask.is_none_or(|mask| is_set(mask, row))) {
                    let from = &data[row * width..][part.clone()];
                    // SAFETY: as above.
                    unsafe { by_width!(copy(from.len(), from.as_ptr(), place.add(index * pitch))) };
                }
            }),
        }
    }

    #[inline(always)]
    fn place(&self, offset: usize) -> *mut u8 {
        self.slab.wrapping_add(self.units.layout_at(offset).place(offset))
    }

    /// Divides the items of a range.
    fn stretches(&self) -> impl Iterator<Item = (Stretch, Range<usize>)> {
        let mut rest = self.items.clone();
        std::iter::from_fn(move || {
            let offset = self.shape.offset as usize + rest.clone().next()?;
            let (layout, within) = (self.units.layout_at(offset), offset % UNIT_BYTES);
            let tile_bytes = TILE_RECORDS * layout.record_bytes();
            let (stretch, bytes) = if within >= layout.transposed_bytes() {
                (Stretch::Plain, UNIT_BYTES - within)
            } else if within.is_multiple_of(tile_bytes) && rest.len() >= tile_bytes {
                let bytes = (layout.block_bytes() - within % layout.block_bytes()).min(rest.len());
                (Stretch::Tiles { record_bytes: layout.record_bytes() }, bytes - bytes % tile_bytes)
            } else {
                (Stretch::Words, tile_bytes - within % tile_bytes)
            };
            let items = rest.start..rest.end.min(rest.start + bytes);
            rest.start = items.end;
            Some((stretch, items))
        })
    }

    /// The index and the offset of each element. It prefetches later ones.
    #[inline(always)]
    fn elements(&self) -> impl Iterator<Item = (usize, usize)> {
        let offsets = &self.body.offsets[..self.items.end];
        self.items.clone().map(|index| {
            offsets.get(index + ELEMENTS_AHEAD).inspect(|ahead| prefetch(self.place(ahead.get() as usize)));
            (index, offsets[index].get() as usize)
        })
    }

    /// Visits every byte of one field of the rows. Where rows overlap, a later one comes later.
    #[inline(always)]
    fn for_each_run(&self, field_offset: usize, width: usize, mut visit: impl FnMut(Run)) {
        let stride = self.shape.stride as usize;
        let offset_of = |row: usize| self.shape.offset as usize + row * stride + field_offset;
        let Some(last_row) = self.items.clone().last() else { return };
        let (first, last) = (offset_of(self.items.start), offset_of(last_row) + width - 1);
        let layout: Layout = self.units.layout_at(first);
        if layout.record_bytes() != stride || width > stride || first / UNIT_BYTES != last / UNIT_BYTES {
            for row in self.items.clone() {
                for part in parts(offset_of(row), width) {
                    visit(Run {
                        place: self.place(offset_of(row) + part.start),
                        pitch: 0,
                        block_bytes: 0,
                        rows: row..row + 1,
                        part,
                    });
                }
            }
            return;
        }
        for part in parts(first, width) {
            let mut row = self.items.start;
            while row < self.items.end {
                let (place, moved_rows) = layout.column(offset_of(row) + part.start);
                let (place, pitch) = (self.slab.wrapping_add(place), moved_rows.map_or(stride, |_| WORD_BYTES));
                let rows = row..moved_rows.map_or(self.items.end, |rows| self.items.end.min(row + rows));
                row = rows.end;
                visit(Run { place, pitch, block_bytes: layout.block_bytes(), rows, part: part.clone() });
            }
        }
    }
}

/// Stores elements that are no wider than a word. It leaves those that cross one to `store_parts`, which gets their index and offset.
///
/// The places of a batch are worked out, and asked for, before any is stored to.
///
/// # Safety
/// As for [`Access::write_transposed`]. The request has no mask, and its elements have this width.
#[inline(always)]
unsafe fn scatter_words(width: usize, access: &Access<'_>, store_parts: impl Fn(usize, usize)) {
    let (offsets, data) = (&access.body.offsets[..access.items.end], access.body.data);
    let mut places = [access.slab; SCATTER_BATCH];
    for first in access.items.clone().step_by(SCATTER_BATCH) {
        let batch = &offsets[first..offsets.len().min(first + SCATTER_BATCH)];
        for (place, offset) in places.iter_mut().zip(batch) {
            *place = access.place(offset.get() as usize);
            prefetch(*place);
        }
        let elements = data[first * width..].chunks_exact(width);
        for (index, ((&place, offset), element)) in (first..).zip(places.iter().zip(batch).zip(elements)) {
            if place.addr() % WORD_BYTES + width <= WORD_BYTES {
                // SAFETY: `new` checked that the element lies in the region, and it lies in one word.
                unsafe { copy(width, element.as_ptr(), place) };
            } else {
                store_parts(index, offset.get() as usize);
            }
        }
    }
}

/// Stores whole tiles in their columns, past the cache. It finishes one column before the next: tile by tile, the stores would
/// lie a column apart, and took four times as long.
///
/// # Safety
/// `to` is the place of their first word, in a unit whose layout is for such records. They lie in one block.
unsafe fn store_tiles(records: &[u8], record_bytes: usize, to: *mut u8) {
    for column in 0..record_bytes / WORD_BYTES {
        for (index, tile) in records.chunks_exact(TILE_RECORDS * record_bytes).enumerate() {
            // SAFETY: as the caller promises; and each record has this word.
            unsafe {
                let word = |row| tile.as_ptr().add(row * record_bytes).cast::<u64>().add(column).read_unaligned();
                let words: [u64; TILE_RECORDS] = std::array::from_fn(word);
                bulk::stream_line(zerocopy::transmute!(words), to.add(column * COLUMN_BYTES + index * LINE_BYTES));
            }
        }
    }
}

/// Puts the records of whole tiles together again.
///
/// # Safety
/// As for [`store_tiles`].
unsafe fn load_tiles(from: *const u8, record_bytes: usize, records: &mut [u8]) {
    for column in 0..record_bytes / WORD_BYTES {
        for (index, tile) in records.chunks_exact_mut(TILE_RECORDS * record_bytes).enumerate() {
            // SAFETY: as the caller promises; and each record has this word.
            unsafe {
                let line = from.add(column * COLUMN_BYTES + index * LINE_BYTES);
                prefetch(line.wrapping_add(COLUMN_BYTES));
                for (row, word) in line.cast::<[u64; TILE_RECORDS]>().read().into_iter().enumerate() {
                    tile.as_mut_ptr().add(row * record_bytes).cast::<u64>().add(column).write_unaligned(word);
                }
            }
        }
    }
}

/// # Safety
/// Both are valid for `width` bytes.
#[inline(always)]
unsafe fn copy(width: usize, from: *const u8, into: *mut u8) {
    // SAFETY: as the caller promises.
    unsafe { copy_nonoverlapping(from, into, width) };
}

/// The usual case of [`load_column`], whose constant steps let the compiler use vectors.
///
/// # Safety
/// Likewise.
#[inline(always)]
unsafe fn load_whole_fields(width: usize, from: *mut u8, block_bytes: usize, into: *mut u8, count: usize) {
    // SAFETY: as the caller promises.
    unsafe { load_column(width, from, block_bytes, (into, width), count) };
}

/// Copies a part of each of `count` words of one block's column. With each line it asks for one of a later block.
///
/// # Safety
/// As for [`copy_strided`].
#[inline(always)]
unsafe fn load_column(width: usize, from: *mut u8, block_bytes: usize, (into, pitch): (*mut u8, usize), count: usize) {
    prefetch(from.wrapping_add(BLOCK_STARTS_AHEAD * block_bytes));
    let (mut from, mut into) = (from, into);
    // SAFETY: as the caller promises.
    unsafe {
        for _ in 0..count / TILE_RECORDS {
            bulk::prefetch_near(from.wrapping_add(BLOCKS_AHEAD * block_bytes));
            copy_strided(width, (from, WORD_BYTES), (into, pitch), TILE_RECORDS);
            (from, into) = (from.wrapping_add(LINE_BYTES), into.wrapping_add(TILE_RECORDS * pitch));
        }
        copy_strided(width, (from, WORD_BYTES), (into, pitch), count % TILE_RECORDS);
    }
}

/// # Safety
/// Both are valid for `width` bytes at each of `count` steps.
#[inline(always)]
unsafe fn copy_strided(width: usize, from: (*mut u8, usize), into: (*mut u8, usize), count: usize) {
    for index in 0..count {
        // SAFETY: as the caller promises.
        unsafe { copy_nonoverlapping(from.0.add(index * from.1), into.0.add(index * into.1), width) };
    }
}
