//! What streams sweep again, kept packed, a field at a time.
//!
//! Say that five loops each read `day` and some other fields of a table. The second time that a line's `day` is fetched, it is kept.
//! From then on streams unpack it, and ask the lenders only for their other fields. Room goes to whatever comes back first: of a
//! sweep that is too long to keep, any part saves as much as any other. Only what packs [tightly](Packing) displaces what does not.
//!
//! A loop that updates `balance` moves each line's version, and would so end `day` too. So its drains are [declared](Sparing), and
//! the line's kept version follows them. It equals the real one only if nothing else has moved that.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use farside_abi::LINE_BYTES;
use farside_cache::{Buffer, Cache};
use farside_wire::MAX_FIELDS;
use farside_wire::packing::{self, MAX_BLOCK_BYTES, PAGE_BYTES};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rangemap::RangeMap;
use rustc_hash::FxHashMap;

use super::Stake;
use crate::buffers::span;

/// Lines are spread over this many locks.
const SHARDS: usize = 64;

/// One field of consecutive rows, all in one line.
#[derive(Clone, Copy)]
pub(crate) struct Cells {
    pub address: usize,
    pub stride: usize,
    pub width: usize,
    pub count: usize,
}

impl Cells {
    fn field(self) -> Field {
        Field { offset: self.address % LINE_BYTES % self.stride, stride: self.stride, width: self.width }
    }

    /// Their bytes, among those of their field in the whole line.
    fn bytes(self) -> Range<usize> {
        let first = self.address % LINE_BYTES / self.stride;
        first * self.width..(first + self.count) * self.width
    }
}

/// A field of rows that are counted from the start of a line.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Field {
    offset: usize,
    stride: usize,
    width: usize,
}

impl Field {
    fn is_apart_from(self, other: Self) -> bool {
        let distance = (other.offset + self.stride - self.offset) % self.stride;
        self.stride == other.stride && distance >= self.width && self.stride - distance >= other.width
    }
}

/// Packed pages of a field's bytes, from the `first` on. They never change.
#[derive(Clone)]
struct Piece {
    first: usize,
    blocks: Range<usize>,
    segment: Arc<Segment>,
}

impl PartialEq for Piece {
    fn eq(&self, other: &Self) -> bool {
        self.blocks == other.blocks
    }
}

impl Eq for Piece {}

impl Piece {
    /// Fills `out` with the field's bytes from `start` on.
    fn unpack(&self, start: usize, mut out: &mut [u8]) {
        // SAFETY: they lie in its segment, and were written before it was made.
        let mut blocks = unsafe { &*span::<u8>(self.blocks.start, self.blocks.len()) };
        blocks = packing::skip_blocks(blocks, (start - self.first) / PAGE_BYTES);
        let (mut skipped_bytes, mut page) = ((start - self.first) % PAGE_BYTES, [0; PAGE_BYTES]);
        while !out.is_empty() {
            let is_whole = skipped_bytes == 0 && out.len() >= PAGE_BYTES;
            let unpacked = packing::unpack_block(blocks, if is_whole { out } else { &mut page });
            let (block_bytes, bytes) = unpacked.ok().flatten().expect("the blocks were packed here");
            let done = out.split_off_mut(..out.len().min(bytes - skipped_bytes)).expect("it is no longer");
            if !is_whole {
                done.copy_from_slice(&page[skipped_bytes..][..done.len()]);
            }
            (blocks, skipped_bytes) = (&blocks[block_bytes..], 0);
        }
    }
}

/// How much fetching a byte of room saves. Each kind has segments of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Packing {
    /// To half or less, as a graph's offsets do.
    Tight,
    Loose,
}

impl Packing {
    /// It goes by the first page. Most of a long sweep finds no room, and is not worth measuring.
    fn of(data: &[u8]) -> Self {
        let sample = &data[..data.len().min(PAGE_BYTES)];
        if 2 * packing::packed_bytes(sample) <= sample.len() { Self::Tight } else { Self::Loose }
    }
}

/// A line's worth of memory, which pieces fill from its start. It goes back with the last of them.
struct Segment {
    packing: Packing,
    number: usize,
    memory: Buffer,
}

impl Segment {
    /// The highest leave first.
    fn rank(&self) -> (Packing, usize) {
        (self.packing, self.number)
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        super::columns().segment_counts[self.packing as usize].fetch_sub(1, Relaxed);
    }
}

struct Column {
    field: Field,
    /// How much of it has been asked for.
    swept_bytes: usize,
    pieces: RangeMap<usize, Piece>,
}

#[derive(Default)]
struct Line {
    version: u64,
    /// How many [`Sparing`]s it has. Until they have ended, `version` may lag.
    sparings: usize,
    columns: Vec<Column>,
}

impl Line {
    fn forget_if_changed(&mut self, version: u64) {
        if self.sparings == 0 && std::mem::replace(&mut self.version, version) != version {
            self.columns.clear();
        }
    }
}

/// What [`Columns::read`] has found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Found {
    Kept,
    /// They must be fetched, as they have been before. They are worth keeping.
    SweptBefore,
    New,
}

/// Drains to one field of a line, which spare its others. Drop it only once they have all completed.
pub(crate) struct Sparing {
    address: usize,
    /// How many there are. Each moves the line's version by one.
    pub drains: u64,
}

impl Drop for Sparing {
    fn drop(&mut self) {
        let mut line = super::columns().line(self.address);
        (line.sparings, line.version) = (line.sparings - 1, line.version + self.drains);
    }
}

pub(crate) struct Columns {
    cache: &'static Cache,
    stake: Stake,
    /// By the line's number.
    lines: [Mutex<FxHashMap<usize, Line>>; SHARDS],
    /// Both by [`Packing`].
    open: [Mutex<Open>; 2],
    segment_counts: [AtomicUsize; 2],
    /// A tight piece has found no room since the columns were last tended.
    is_room_wanted: AtomicBool,
}

/// The segment that is being filled.
#[derive(Default)]
struct Open {
    segment: Option<Arc<Segment>>,
    used_bytes: usize,
    next_number: usize,
}

impl Columns {
    pub(super) fn new(cache: &'static Cache) -> Self {
        Self {
            cache,
            stake: Stake::new(cache),
            lines: std::array::from_fn(|_| Mutex::default()),
            open: Default::default(),
            segment_counts: Default::default(),
            is_room_wanted: AtomicBool::new(false),
        }
    }

    fn line(&self, address: usize) -> MappedMutexGuard<'_, Line> {
        let number = address / LINE_BYTES;
        let mut line = MutexGuard::map(self.lines[number % SHARDS].lock(), |lines| lines.entry(number).or_default());
        line.forget_if_changed(self.cache.table.version(address));
        line
    }

    /// The cells' column, if what it holds is of this version.
    fn column(&self, cells: Cells, version: u64) -> Option<MappedMutexGuard<'_, Column>> {
        let field = cells.field();
        let found = MappedMutexGuard::try_map(self.line(cells.address), |line| {
            if line.columns.len() < MAX_FIELDS && line.columns.iter().all(|column| column.field != field) {
                line.columns.push(Column { field, swept_bytes: 0, pieces: RangeMap::new() });
            }
            let is_current = line.version == version && line.sparings == 0;
            line.columns.iter_mut().find(|column| is_current && column.field == field)
        });
        found.ok()
    }

    /// Fills `out` with the cells, if they are kept. Their line has just been seen to have this `version`.
    pub fn read(&self, cells: Cells, version: u64, out: &mut [u8]) -> Found {
        let (Some(mut column), bytes) = (self.column(cells, version), cells.bytes()) else { return Found::New };
        let is_swept = column.swept_bytes >= LINE_BYTES / cells.stride * cells.width;
        column.swept_bytes += bytes.len();
        self.stake.add(if is_swept { bytes.len() } else { 0 });
        if column.pieces.gaps(&bytes).next().is_some() {
            return if is_swept && bytes.len() >= PAGE_BYTES { Found::SweptBefore } else { Found::New };
        }
        let parts: Vec<_> =
            column.pieces.overlapping(&bytes).map(|(part, piece)| (part.clone(), piece.clone())).collect();
        drop(column);
        for (part, piece) in parts {
            let part = part.start.max(bytes.start)..part.end.min(bytes.end);
            piece.unpack(part.start, &mut out[part.start - bytes.start..][..part.len()]);
        }
        Found::Kept
    }

    /// Keeps cells, as far as there is room. Their line had this `version` before it was seen to be on the lenders, and `data` was
    /// requested after that.
    pub fn keep(&self, cells: Cells, version: u64, data: &[u8]) {
        let bytes = cells.bytes();
        let gaps = self.column(cells, version).map(|column| Vec::from_iter(column.pieces.gaps(&bytes)));
        for gap in gaps.into_iter().flatten() {
            if let Some(piece) = self.pack(gap.start, &data[gap.start - bytes.start..][..gap.len()])
                && let Some(mut column) = self.column(cells, version)
            {
                column.pieces.insert(gap, piece);
            }
        }
    }

    fn pack(&self, first: usize, data: &[u8]) -> Option<Piece> {
        let (room, packing) = (&self.stake.room, Packing::of(data));
        let most_bytes = if packing == Packing::Tight { room.granted_bytes() } else { self.settled_bytes() };
        if room.used_bytes() + LINE_BYTES > most_bytes {
            if packing == Packing::Tight {
                self.is_room_wanted.store(true, Relaxed);
            }
            return None;
        }
        let (segment, blocks) = self.allot(packing, packing::packed_bytes(data))?;
        // SAFETY: these bytes of the segment are allotted to nobody else.
        let (mut rest, mut block) = (unsafe { &mut *span::<u8>(blocks.start, blocks.len()) }, [0; MAX_BLOCK_BYTES]);
        for page in data.chunks(PAGE_BYTES) {
            let block_bytes = packing::pack(page, true, &mut block);
            rest.split_off_mut(..block_bytes)?.copy_from_slice(&block[..block_bytes]);
        }
        Some(Piece { first, blocks, segment })
    }

    /// The grant less some slack, as it moves a little all the time. Loose pieces leave that free, so that tight ones find room at once.
    fn settled_bytes(&self) -> usize {
        self.stake.room.granted_bytes() / 16 * 15
    }

    fn allot(&self, packing: Packing, bytes: usize) -> Option<(Arc<Segment>, Range<usize>)> {
        assert!(bytes <= LINE_BYTES, "a chunk is far smaller than a line");
        let is_full = |open: &Open| open.segment.is_none() || open.used_bytes + bytes > LINE_BYTES;
        let mut open = self.open[packing as usize].lock();
        if is_full(&open) {
            // Borrowing may wait for lines to be written back.
            let memory =
                MutexGuard::unlocked(&mut open, || self.cache.buffers.borrow_in(&self.stake.room, LINE_BYTES))?;
            if is_full(&open) {
                self.segment_counts[packing as usize].fetch_add(1, Relaxed);
                let segment = Some(Arc::new(Segment { packing, number: open.next_number, memory }));
                *open = Open { segment, used_bytes: 0, next_number: open.next_number + 1 };
            }
        }
        let segment = open.segment.clone()?;
        let start = segment.memory.as_ptr().addr() + open.used_bytes;
        open.used_bytes += bytes;
        Some((segment, start..start + bytes))
    }

    /// Declares drains that are about to begin, and that write only to these fields of one line.
    pub fn spare(&self, address: usize, written: impl Iterator<Item = Cells>) -> Sparing {
        let mut line = self.line(address);
        written.for_each(|cells| line.columns.retain(|column| cells.field().is_apart_from(column.field)));
        line.sparings += 1;
        Sparing { address, drains: 0 }
    }

    /// Renews the grant, drops what has changed, and then the segments beyond the grant: the loose ones, and the youngest. False
    /// if nothing is left to tend.
    pub(super) fn tend(&self) -> bool {
        let (is_wanted, room) = (self.stake.renew(self.cache.budget_bytes()), &self.stake.room);
        // One shard in each period, or a large job would spend its time here.
        self.lines[fastrand::usize(..SHARDS)].lock().retain(|number, line| {
            line.forget_if_changed(self.cache.table.version(number * LINE_BYTES));
            line.sparings > 0 || !line.columns.is_empty()
        });
        let [tight_segments, loose_segments] = self.segment_counts.each_ref().map(|count| count.load(Relaxed));
        let is_room_wanted = self.is_room_wanted.swap(false, Relaxed);
        if room.used_bytes() > room.granted_bytes() {
            self.open.iter().for_each(|open| open.lock().segment = None);
            self.keep_first_segments(self.settled_bytes() / LINE_BYTES);
        } else if is_room_wanted && loose_segments > 0 {
            self.open[Packing::Loose as usize].lock().segment = None;
            // One more goes, in case the slack is less than a segment.
            self.keep_first_segments((self.settled_bytes() / LINE_BYTES).saturating_sub(1).max(tight_segments));
        }
        is_wanted || room.used_bytes() > 0
    }

    /// Drops all segments but the `count` of the lowest rank.
    fn keep_first_segments(&self, count: usize) {
        let mut ranks = std::collections::BTreeSet::new();
        self.for_each_column(|column| ranks.extend(column.pieces.iter().map(|(_, piece)| piece.segment.rank())));
        let Some(end) = ranks.into_iter().nth(count) else { return };
        self.for_each_column(|column| {
            let leaving = column.pieces.iter().filter(|(_, piece)| piece.segment.rank() >= end);
            for part in Vec::from_iter(leaving.map(|(part, _)| part.clone())) {
                column.pieces.remove(part);
            }
        });
    }

    fn for_each_column(&self, mut visit: impl FnMut(&mut Column)) {
        for shard in &self.lines {
            for (number, line) in shard.lock().iter_mut() {
                line.forget_if_changed(self.cache.table.version(number * LINE_BYTES));
                line.columns.iter_mut().for_each(&mut visit);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn fields_are_apart_only_if_they_share_no_byte(fields in [(0..40usize, 8..10usize, 1..8usize), (0..40, 8..10, 1..8)]) {
            let [one, other] = fields.map(|(address, stride, width)| Cells { address, stride, width, count: 50 });
            let has = |cells: Cells, byte: usize| (byte - cells.address) % cells.stride < cells.width;
            let are_apart = !(40..300).any(|byte| has(one, byte) && has(other, byte));
            prop_assert_eq!(one.field().is_apart_from(other.field()), are_apart);
        }
    }
}
