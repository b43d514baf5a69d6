//! The loops that move bytes between a slab and a frame.
//!
//! They are bound by the memory's latency, so each prefetches well ahead, and the common widths get loops of their
//! own. A slab is only touched through raw pointers: another worker may be writing the bytes that this one reads, if
//! the job asked for both at once. Each such byte is then its old or its new value, and replies are summed after they
//! are copied out. A masked write stores only the bytes that it selects, for their neighbours may be another thread's.

use std::ops::Range;
use std::ptr::copy_nonoverlapping;

use farside_wire::Field;
use farside_wire::data::{Body, Pattern, Shape};
use parking_lot::RwLockReadGuard;
use zerocopy::little_endian::U32;

use crate::storage::bulk::{self, LINE_BYTES};
use crate::storage::layout::Units;
use crate::storage::memory::Region;

/// How many elements ahead a gather or scatter prefetches.
const ELEMENTS_AHEAD: usize = 64;
/// Rows are packed in blocks that stay in the first-level cache from their first field to their last.
const BLOCK_ROWS: usize = 16;
/// How many rows ahead a strided loop prefetches.
const ROWS_AHEAD: usize = 128;

/// Calls an `#[inline(always)]` function with its first argument, a width, as a constant where that is common. Neighbouring fields
/// are read as one, so any part of a word is. Otherwise each copy is a call.
macro_rules! by_width {
    ($function:ident($width:expr $(, $argument:expr)*)) => {
        match $width {
            1 => $function(1 $(, $argument)*),
            2 => $function(2 $(, $argument)*),
            3 => $function(3 $(, $argument)*),
            4 => $function(4 $(, $argument)*),
            5 => $function(5 $(, $argument)*),
            6 => $function(6 $(, $argument)*),
            7 => $function(7 $(, $argument)*),
            8 => $function(8 $(, $argument)*),
            12 => $function(12 $(, $argument)*),
            16 => $function(16 $(, $argument)*),
            24 => $function(24 $(, $argument)*),
            32 => $function(32 $(, $argument)*),
            64 => $function(64 $(, $argument)*),
            width => $function(width $(, $argument)*),
        }
    };
}

#[cfg(test)]
mod tests;
mod transposed;

/// Some of a request's bytes, rows or elements, checked against a region.
pub(crate) struct Access<'a> {
    slab: *mut u8,
    units: RwLockReadGuard<'a, Units>,
    /// None of the items lies in a transposed unit.
    is_plain: bool,
    /// The bytes of the copy outside which no item lies.
    span: Range<usize>,
    #[cfg(feature = "regenerating")]
    regenerated: Option<&'a crate::storage::regenerating::Regenerated>,
    shape: &'a Shape,
    body: &'a Body<'a>,
    items: Range<usize>,
}

impl<'a> Access<'a> {
    /// `None` if any of `items` reaches past the region's end.
    pub fn new(region: &'a Region, shape: &'a Shape, body: &'a Body<'a>, items: Range<usize>) -> Option<Self> {
        assert!(items.start <= items.end && items.end <= shape.count as usize);
        let (start, reach) = if shape.pattern == Pattern::Elements {
            (0, Body { offsets: &body.offsets[items.clone()], ..*body }.reach_bytes(shape))
        } else {
            (shape.offset.into(), body.reach_bytes(shape))
        };
        let slab = region.open(start..reach)?;
        let first = match shape.pattern {
            Pattern::Range => shape.offset as usize + items.start,
            Pattern::Rows => shape.offset as usize + items.start * shape.stride as usize,
            Pattern::Elements => body.offsets[items.clone()].first().map_or(0, |offset| offset.get() as usize),
        };
        if shape.is_scan_hint() {
            region.layouts.expect_scans(first, shape.stride as usize);
        }
        let span = start.try_into().ok()?..reach.try_into().ok()?;
        // SAFETY: the first item has just been opened. Nothing but accesses uses a region.
        let units = unsafe { region.layouts.hold(slab, shape, first, items.len()) };
        Some(Self {
            slab,
            is_plain: units.are_plain(span.clone()),
            span,
            units,
            #[cfg(feature = "regenerating")]
            regenerated: region.regenerated.as_ref(),
            shape,
            body,
            items,
        })
    }

    /// Copies the items out. For rows `out` is the whole reply, as every column gets a part; else it is just theirs.
    pub fn read(&self, out: &mut [u8]) {
        let Shape { pattern, offset, stride, count, width, .. } = *self.shape;
        let (width, items) = (width as usize, self.items.clone());
        assert_eq!(out.len(), width * if pattern == Pattern::Rows { count as usize } else { items.len() });
        #[cfg(feature = "regenerating")]
        if let Some(regenerated) = self.regenerated {
            return regenerated.read(self.shape, self.body, items, out);
        }
        let first = self.slab.wrapping_add(offset as usize);
        // SAFETY: `new` checked that the items lie in the region, and `out` has just been checked to have their size.
        unsafe {
            match pattern {
                _ if !self.is_plain => self.read_transposed(out),
                Pattern::Range => bulk::load(first.wrapping_add(items.start), out),
                Pattern::Elements => by_width!(gather(width, self.slab, &self.body.offsets[items], out)),
                Pattern::Rows => pack(first, stride as usize, self.fields(), items, count as usize, out),
            }
        }
    }

    /// Of a read of rows.
    fn fields(&self) -> &[Field] {
        let fields = self.body.fields.as_ref().filter(|fields| fields.row_bytes() == self.shape.width as usize);
        fields.expect("a parsed read of rows has fields of its width").as_slice()
    }

    /// Copies the items in, in order.
    pub fn write(&self) {
        let Shape { pattern, offset, stride, width, .. } = *self.shape;
        let (width, items) = (width as usize, self.items.clone());
        let Body { offsets, data, mask, .. } = *self.body;
        assert!(self.body.fields.is_none() && data.len() == self.shape.payload_bytes());
        #[cfg(feature = "regenerating")]
        if let Some(regenerated) = self.regenerated {
            return regenerated.write(self.shape, self.body, items);
        }
        self.units.note_write(self.span.clone());
        let first = self.slab.wrapping_add(offset as usize);
        // SAFETY: `new` checked that the items lie in the region, and `data` has just been checked to hold them.
        unsafe {
            match pattern {
                _ if !self.is_plain => self.write_transposed(),
                Pattern::Range => bulk::store(&data[items.clone()], first.wrapping_add(items.start)),
                Pattern::Rows => by_width!(unpack(width, first, stride as usize, items, data, mask)),
                Pattern::Elements => by_width!(scatter(width, self.slab, offsets, items, data, mask)),
            }
        }
    }
}

/// Asks for the line at `address`, which need not be valid.
#[inline(always)]
fn prefetch(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

#[inline(always)]
fn prefetch_element(width: usize, slab: *const u8, offset: U32) {
    let element = slab.wrapping_add(offset.get() as usize);
    prefetch(element);
    if width > 8 {
        prefetch(element.wrapping_add(width.min(2 * LINE_BYTES) - 1));
    }
}

#[inline(always)]
fn is_set(mask: &[u8], bit: usize) -> bool {
    mask[bit / 8] >> (bit % 8) & 1 != 0
}

/// # Safety
/// Every element lies in the slab.
#[inline(always)]
unsafe fn gather(width: usize, slab: *const u8, offsets: &[U32], out: &mut [u8]) {
    offsets.iter().take(ELEMENTS_AHEAD).for_each(|&offset| prefetch_element(width, slab, offset));
    for (index, (offset, element)) in offsets.iter().zip(out.chunks_exact_mut(width)).enumerate() {
        if let Some(&ahead) = offsets.get(index + ELEMENTS_AHEAD) {
            prefetch_element(width, slab, ahead);
        }
        // SAFETY: as the caller promises.
        unsafe { copy_nonoverlapping(slab.add(offset.get() as usize), element.as_mut_ptr(), width) };
    }
}

/// # Safety
/// Every element among `items` lies in the slab.
#[inline(always)]
unsafe fn scatter(width: usize, slab: *mut u8, offsets: &[U32], items: Range<usize>, data: &[u8], mask: Option<&[u8]>) {
    offsets[items.clone()].iter().take(ELEMENTS_AHEAD).for_each(|&offset| prefetch_element(width, slab, offset));
    for index in items {
        if let Some(&ahead) = offsets.get(index + ELEMENTS_AHEAD) {
            prefetch_element(width, slab, ahead);
        }
        let element = &data[index * width..][..width];
        // SAFETY: as the caller promises.
        unsafe {
            let to = slab.add(offsets[index].get() as usize);
            match mask {
                None => copy_nonoverlapping(element.as_ptr(), to, width),
                Some(mask) => store_masked(element, to, mask, index * width),
            }
        }
    }
}

/// Stores the bytes of `element` whose bits, from `first_bit` on, are set.
///
/// # Safety
/// `to` is valid for the whole element.
#[inline(always)]
unsafe fn store_masked(element: &[u8], to: *mut u8, mask: &[u8], first_bit: usize) {
    for (index, word) in element.chunks(8).enumerate() {
        let bit = first_bit + index * 8;
        let around = u16::from_le_bytes([mask[bit / 8], mask.get(bit / 8 + 1).copied().unwrap_or(0)]);
        let all = (1_u16 << word.len()) - 1;
        let mut selected = (around >> (bit % 8)) & all;
        // SAFETY: as the caller promises.
        unsafe {
            let to = to.add(index * 8);
            if selected == all {
                copy_nonoverlapping(word.as_ptr(), to, word.len());
                continue;
            }
            while selected != 0 {
                let byte = selected.trailing_zeros() as usize;
                to.add(byte).write(word[byte]);
                selected &= selected - 1;
            }
        }
    }
}

/// Copies the fields of `rows` to their places in the columns of `out`, which are `column_rows` long.
///
/// # Safety
/// Every field of every row among `rows` lies in the slab, and `out` holds all the columns.
unsafe fn pack(
    first: *const u8,
    stride: usize,
    fields: &[Field],
    rows: Range<usize>,
    column_rows: usize,
    out: &mut [u8],
) {
    if let [field] = fields {
        let (from, width) = (first.wrapping_add(rows.start * stride + usize::from(field.offset)), field.width.into());
        let out = &mut out[rows.start * width..rows.end * width];
        // SAFETY: as the caller promises.
        unsafe {
            match stride {
                8 => return by_width!(pack_short_rows(width, from, 8, out)),
                16 => return by_width!(pack_short_rows(width, from, 16, out)),
                32 => return by_width!(pack_short_rows(width, from, 32, out)),
                _ => {}
            }
        }
    }
    for block in rows.clone().step_by(BLOCK_ROWS) {
        let block_rows = BLOCK_ROWS.min(rows.end - block);
        let mut column = 0;
        let mut prefetched = None;
        for field in fields {
            let (offset, width) = (usize::from(field.offset), usize::from(field.width));
            let from = first.wrapping_add(block * stride + offset);
            let line = Some(from.addr() / LINE_BYTES);
            let is_new_line = std::mem::replace(&mut prefetched, line) != line;
            let to = &mut out[column + block * width..][..block_rows * width];
            // SAFETY: as the caller promises.
            unsafe { by_width!(pack_column(width, from, stride, is_new_line, to)) };
            column += column_rows * width;
        }
    }
}

/// Copies a field of rows that share their cache line with others. The processor bounds that, not the memory: so it prefetches
/// once for each line, and takes constant steps.
///
/// # Safety
/// As for [`pack_column`].
#[inline(always)]
unsafe fn pack_short_rows(width: usize, mut from: *const u8, stride: usize, out: &mut [u8]) {
    let mut lines = out.chunks_exact_mut(LINE_BYTES / stride * width);
    // SAFETY: as the caller promises.
    unsafe {
        for line in &mut lines {
            prefetch(from.wrapping_add(ELEMENTS_AHEAD * LINE_BYTES));
            pack_column(width, from, stride, false, line);
            from = from.wrapping_add(LINE_BYTES);
        }
        pack_column(width, from, stride, false, lines.into_remainder());
    }
}

/// # Safety
/// The slab holds a field at every `stride` from `from`, for as many as fill `out`.
#[inline(always)]
unsafe fn pack_column(width: usize, from: *const u8, stride: usize, prefetches: bool, out: &mut [u8]) {
    for (row, field) in out.chunks_exact_mut(width).enumerate() {
        if prefetches {
            prefetch(from.wrapping_add((row + ROWS_AHEAD) * stride));
        }
        // SAFETY: as the caller promises.
        unsafe { copy_nonoverlapping(from.add(row * stride), field.as_mut_ptr(), width) };
    }
}

/// # Safety
/// The field of every row among `rows` lies in the slab.
#[inline(always)]
unsafe fn unpack(width: usize, first: *mut u8, stride: usize, rows: Range<usize>, data: &[u8], mask: Option<&[u8]>) {
    for row in rows {
        prefetch(first.wrapping_add((row + ROWS_AHEAD) * stride));
        if mask.is_none_or(|mask| is_set(mask, row)) {
            // SAFETY: as the caller promises.
            unsafe { copy_nonoverlapping(data[row * width..][..width].as_ptr(), first.add(row * stride), width) };
        }
    }
}
