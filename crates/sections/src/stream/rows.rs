//! The rows that a stream reads, and how one chunk of them lies in its buffer.
//!
//! A buffer holds each column in turn, those that are [kept](crate::kept::columns) after those that are fetched. Then comes a mark for each row of each written column, then room to pack those marks,
//! and perhaps the written columns once more, as they were fetched, and room for the offsets of their changes.
//! A stream of all bytes is the special case of one-byte rows.

use std::ops::Range;

use farside_abi::{Effect, LINE_BYTES, View};
use farside_cache::{Cache, Class, Op};
use farside_wire::{Field, Fields, MAX_FIELDS};

use super::changes;
use crate::buffers::transfer::{Settled, Transfer, settled, straddles};
use crate::buffers::{copy, marks, narrow, span, zero};
use crate::handle::AccessHandle;
use crate::kept;
use crate::kept::columns::{Cells, Found, Sparing};

#[derive(Clone, Copy)]
struct Column {
    offset: usize,
    width: usize,
    /// Its bit in a set of columns.
    bit: u32,
    /// Which of the written columns it is.
    written: Option<usize>,
    /// The bytes of a row that earlier written columns take.
    written_before: usize,
}

/// What a stream takes from each row.
pub(crate) struct Shape {
    pub stride: usize,
    pub backwards: bool,
    /// The bytes from a row's first selected one to the end of its last.
    pub reach: usize,
    /// The selected bytes of a row.
    pub row_bytes: usize,
    columns: Vec<Column>,
    written_columns: usize,
    /// The written bytes of a row, if only changes are sent; else zero.
    original_bytes: usize,
    /// `None` if it takes every byte.
    fields: Option<Fields>,
}

/// Consecutive rows, and where they are kept.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rows {
    /// The address of the lowest.
    pub first: usize,
    pub count: usize,
    pub buffer: usize,
    /// They are used in place; the buffer only takes the marks.
    pub mapped: bool,
    /// The columns that were found kept, and those that are to be kept once they have arrived.
    pub kept: u32,
    pub to_keep: u32,
    /// Of their line, before they were requested.
    pub version: u64,
}

/// Those of the fields whose bits are in `set`. There is at least one.
fn subset(all: &Fields, set: u32) -> Fields {
    let (mut fields, mut count) = ([Field::default(); MAX_FIELDS], 0);
    for (_, &field) in all.as_slice().iter().enumerate().filter(|(index, _)| set >> index & 1 != 0) {
        (fields[count], count) = (field, count + 1);
    }
    Fields::new(&fields[..count]).expect("a part of a valid list is valid")
}

impl Shape {
    pub fn bytes() -> Self {
        let columns = vec![Column { offset: 0, width: 1, bit: 1, written: None, written_before: 0 }];
        Self {
            stride: 1,
            backwards: false,
            reach: 1,
            row_bytes: 1,
            columns,
            written_columns: 0,
            original_bytes: 0,
            fields: None,
        }
    }

    /// `None` if the handles break the rules of a fields section.
    pub fn fields(stride: i32, handles: &[AccessHandle]) -> Option<Self> {
        let mut selected: Vec<_> =
            handles.iter().map(|handle| (handle.access.column_offset, handle.access.column_width)).collect();
        selected.sort_unstable();
        selected.dedup();
        let (mut columns, mut fields) = (Vec::new(), Vec::new());
        let (mut reach, mut row_bytes, mut written_columns, mut written_bytes) = (0, 0, 0, 0);
        for (offset, width) in selected {
            fields.push(Field { offset: offset.try_into().ok()?, width: width.try_into().ok()? });
            let is_written = handles.iter().any(|handle| handle.stores() && handle.access.column_offset == offset);
            let (offset, width) = (offset as usize, width as usize);
            if offset < reach {
                return None;
            }
            let written = is_written.then_some(written_columns);
            columns.push(Column {
                offset,
                width,
                bit: 1_u32.checked_shl(narrow(columns.len()))?,
                written,
                written_before: written_bytes,
            });
            written_bytes += if is_written { width } else { 0 };
            (reach, row_bytes) = (offset + width, row_bytes + width);
            written_columns += usize::from(is_written);
        }
        let (backwards, stride) = (stride < 0, stride.unsigned_abs() as usize);
        let fields = Some(Fields::new(&fields)?);
        let only_updates =
            handles.iter().all(|handle| matches!(handle.access.effect, Effect::Load | Effect::ElidableStore));
        let original_bytes = if only_updates { written_bytes } else { 0 };
        (reach <= stride).then_some(Self {
            stride,
            backwards,
            reach,
            row_bytes,
            columns,
            written_columns,
            original_bytes,
            fields,
        })
    }

    pub fn is_whole(&self) -> bool {
        self.fields.is_none()
    }

    pub fn writes(&self) -> bool {
        self.written_columns > 0
    }

    /// The bytes of a buffer that one row needs.
    pub fn buffer_bytes_per_row(&self) -> usize {
        // With one to spare, for their alignment.
        let offset_bytes = if self.original_bytes > 0 { size_of::<u32>() * (self.written_columns + 1) } else { 0 };
        self.row_bytes + 2 * self.written_columns + self.original_bytes + offset_bytes
    }

    /// The address of the row that an access falls in.
    pub fn row_of(&self, handle: AccessHandle, address: usize) -> usize {
        if self.is_whole() { address } else { address - handle.access.offset as usize }
    }

    pub fn holds(&self, rows: &Rows, row: usize) -> bool {
        let distance = row.wrapping_sub(rows.first);
        distance < rows.count * self.stride && (self.is_whole() || distance.is_multiple_of(self.stride))
    }

    /// The lowest address and the number of at most `most` rows that start or end with `row`, and share its home.
    /// `None` if `row` is not in the object.
    pub fn cut(&self, row: usize, most: usize, backwards: bool, object: &Range<usize>) -> Option<(usize, usize)> {
        if row < object.start || row + self.reach > object.end {
            return None;
        }
        if straddles(row, self.reach) {
            return Some((row, 1));
        }
        let room = if backwards { row % LINE_BYTES } else { LINE_BYTES - row % LINE_BYTES - self.reach };
        let count = most.min(room / self.stride + 1);
        Some((if backwards { row - (count - 1) * self.stride } else { row }, count))
    }

    fn data(&self, rows: &Rows, column: &Column) -> usize {
        let before =
            if rows.kept & column.bit == 0 { (column.bit - 1) & !rows.kept } else { (column.bit - 1) | !rows.kept };
        rows.buffer + self.bytes_of(rows, before)
    }

    fn columns_in(&self, set: u32) -> impl Iterator<Item = &Column> {
        self.columns.iter().filter(move |column| set & column.bit != 0)
    }

    fn bytes_of(&self, rows: &Rows, set: u32) -> usize {
        self.columns_in(set).map(|column| rows.count * column.width).sum()
    }

    /// What was asked of the lenders for the rows.
    pub fn fetched_bytes(&self, rows: &Rows) -> usize {
        if rows.mapped { 0 } else { self.bytes_of(rows, !rows.kept) }
    }

    fn cells(&self, rows: &Rows, column: &Column) -> Cells {
        Cells { address: rows.first + column.offset, stride: self.stride, width: column.width, count: rows.count }
    }

    fn marks(&self, rows: &Rows, written: usize) -> usize {
        rows.buffer + rows.count * (self.row_bytes + 2 * written)
    }

    fn originals(&self, rows: &Rows, column: &Column) -> usize {
        self.marks(rows, self.written_columns) + rows.count * column.written_before
    }

    /// How a handle sees the rows, and where it marks them.
    pub fn view(&self, rows: &Rows, handle: AccessHandle) -> (View, usize) {
        if self.is_whole() {
            let first_byte = if rows.mapped { rows.first } else { rows.buffer };
            return (handle.view_of(&(rows.first..rows.first + rows.count), first_byte), 0);
        }
        let (offset, column_offset) = (handle.access.offset as usize, handle.access.column_offset as usize);
        let column = self.columns.iter().find(|column| column.offset == column_offset).expect("made from the handles");
        let low = rows.first + offset;
        let (base, pitch) = if rows.mapped {
            (low, self.stride)
        } else {
            (self.data(rows, column) + offset - column_offset, column.width)
        };
        (View { low, span: rows.count, base, pitch }, column.written.map_or(0, |written| self.marks(rows, written)))
    }

    /// Starts to fill the rows' buffer, or finds them mapped. True if the copy is unversioned.
    ///
    /// # Safety
    ///
    /// The buffer must have room for them, and be left alone until `transfer` is done.
    pub unsafe fn fill(&self, rows: &mut Rows, transfer: &mut Transfer, class: Class) -> bool {
        let bytes = rows.count * self.row_bytes;
        // SAFETY: the caller's.
        unsafe {
            zero(self.marks(rows, 0), 2 * rows.count * self.written_columns);
            if straddles(rows.first, self.reach) {
                let far = |column: &Column| rows.first + column.offset..rows.first + column.offset + column.width;
                let fetch = |column: &Column| transfer.fetch(far(column), self.data(rows, column), class);
                return self.columns.iter().map(fetch).fold(false, |any, unversioned| any | unversioned);
            }
            rows.version = transfer.cache.table.version(rows.first);
            match settled(transfer.cache, rows.first) {
                Settled::Mapped => rows.mapped = true,
                Settled::Zero => zero(rows.buffer, bytes),
                Settled::Lenders { slab, offset } => {
                    self.fill_from_kept(rows, transfer.cache);
                    let bytes = self.fetched_bytes(rows);
                    let (into, stride, count) = (span(rows.buffer, bytes), narrow(self.stride), narrow(rows.count));
                    let op = match self.fields {
                        _ if bytes == 0 => return false,
                        Some(all) => {
                            Op::ReadFields { offset, stride, rows: count, fields: subset(&all, !rows.kept), into }
                        }
                        None => Op::Read { offset, into },
                    };
                    transfer.read(slab, class, op, bytes);
                }
            }
        }
        false
    }

    /// Fills the buffer from its end with the columns that are kept. A written one never is.
    ///
    /// # Safety
    ///
    /// As for `fill`.
    unsafe fn fill_from_kept(&self, rows: &mut Rows, cache: &Cache) {
        let mut end = rows.buffer + rows.count * self.row_bytes;
        for column in self.columns.iter().rev().filter(|column| column.written.is_none()) {
            let bytes = rows.count * column.width;
            // SAFETY: the caller's.
            let out = unsafe { &mut *span(end - bytes, bytes) };
            match kept::columns().read(self.cells(rows, column), rows.version, out) {
                Found::Kept => (rows.kept, end) = (rows.kept | column.bit, end - bytes),
                Found::SweptBefore => rows.to_keep |= column.bit,
                Found::New => {}
            }
        }
        // An object that fits is still better pinned, and used in place.
        if let Some(object) = cache.object_at(rows.first).filter(|_| rows.kept != 0) {
            object.count_swept(self.bytes_of(rows, rows.kept));
        }
    }

    /// Offers the columns that are worth keeping, once.
    ///
    /// # Safety
    ///
    /// The buffer must have been filled.
    pub unsafe fn keep_columns(&self, rows: &mut Rows) {
        for column in self.columns_in(std::mem::take(&mut rows.to_keep)) {
            // SAFETY: the caller's.
            let data = unsafe { &*span(self.data(rows, column), rows.count * column.width) };
            kept::columns().keep(self.cells(rows, column), rows.version, data);
        }
    }

    /// Keeps the originals of the written columns, if only changes are sent.
    ///
    /// # Safety
    ///
    /// The buffer must have been filled, and not yet be written.
    pub unsafe fn keep_originals(&self, rows: &Rows) {
        for column in
            self.columns.iter().filter(|column| column.written.is_some() && self.original_bytes > 0 && !rows.mapped)
        {
            // SAFETY: the caller's; and the buffer has room for them.
            unsafe { copy(self.data(rows, column), self.originals(rows, column), rows.count * column.width) };
        }
    }

    /// Starts to write just the cells that have changed in a written column, if they are few. False if they are not.
    ///
    /// # Safety
    ///
    /// As for `drain`.
    unsafe fn drain_changes(&self, rows: &Rows, column: &Column, written: usize, transfer: &mut Transfer) -> bool {
        let (address, width, bytes) = (rows.first + column.offset, column.width, rows.count * column.width);
        let Some((_, first)) = transfer.cache.place(address) else { return false };
        let places = (0..narrow(rows.count)).map(|row| first + row * narrow(self.stride));
        let after_originals = self.marks(rows, self.written_columns) + rows.count * self.original_bytes;
        let offsets = after_originals.next_multiple_of(size_of::<u32>()) + written * rows.count * size_of::<u32>();
        let (cells, originals) = (span(self.data(rows, column), bytes), self.originals(rows, column));
        // SAFETY: the caller's; and these three lie apart in the buffer.
        unsafe {
            let count =
                changes::list(width, &*cells, &mut *span(originals, bytes), places, &mut *span(offsets, rows.count));
            let (offsets, from) = (span(offsets, count), span(originals, count * width));
            let op = |_| Op::Scatter { width: narrow(width), offsets, from, mask: None };
            let list_bytes = count * (size_of::<u32>() + width);
            count == 0 || list_bytes < bytes && transfer.drain_to_lenders(address, list_bytes, op)
        }
    }

    /// Starts to write the marked cells home. The result must live until `transfer` is done.
    ///
    /// # Safety
    ///
    /// The buffer must have been filled, its originals kept, and it must be left alone until `transfer` is done.
    #[must_use]
    pub unsafe fn drain(&self, rows: &Rows, transfer: &mut Transfer) -> Option<Sparing> {
        (self.writes() && !rows.mapped).then_some(())?;
        let written =
            self.columns.iter().filter(|column| column.written.is_some()).map(|column| self.cells(rows, column));
        let mut sparing = (!straddles(rows.first, self.reach)).then(|| kept::columns().spare(rows.first, written));
        let earlier = transfer.requests();
        // SAFETY: the caller's.
        unsafe { self.drain_columns(rows, transfer) };
        sparing.iter_mut().for_each(|sparing| sparing.drains = (transfer.requests() - earlier) as u64);
        sparing
    }

    /// # Safety
    ///
    /// As for `drain`.
    unsafe fn drain_columns(&self, rows: &Rows, transfer: &mut Transfer) {
        for column in &self.columns {
            let Some(written) = column.written else { continue };
            let (address, data, width) = (rows.first + column.offset, self.data(rows, column), column.width);
            let marks_at = self.marks(rows, written);
            // SAFETY: the caller's. The marks and their packed form lie side by side in the buffer.
            let (set, bits) =
                unsafe { (&*span::<u8>(marks_at, rows.count), &mut *span(marks_at + rows.count, rows.count)) };
            // SAFETY: the caller's.
            let mut drains_changes = || unsafe { self.drain_changes(rows, column, written, transfer) };
            if !marks::any(set) || self.original_bytes > 0 && drains_changes() {
                continue;
            }
            marks::pack(set, bits);
            let mask = (!marks::all(set)).then_some(&raw const bits[..rows.count.div_ceil(8)]);
            let (bytes, stride, count) = (rows.count * width, narrow(self.stride), narrow(rows.count));
            let from = span(data, bytes);
            let op = |offset| Op::WriteField { offset, stride, rows: count, width: narrow(width), from, mask };
            // SAFETY: the caller's; and the program stored to every marked cell.
            unsafe {
                if rows.count == 1 {
                    transfer.drain(address..address + width, data);
                } else if !transfer.drain_to_lenders(address, bytes, op) {
                    for row in (0..rows.count).filter(|&row| set[row] != 0) {
                        copy(data + row * width, address + row * self.stride, width);
                    }
                }
            }
        }
    }
}
