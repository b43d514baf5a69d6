//! Stream buffers: a ring of *chunks* that runs ahead of one cursor, with whole bytes or selected fields.
//!
//! In `for row in rows { sum += row.price }`, with rows of 128 bytes, a chunk holds just the prices of some thousands
//! of [rows]. The load's view covers one chunk. When the loop runs off its end, the stream points the view at the next,
//! which has usually arrived, and requests another. How far ahead it fetches depends on the length of the [run] and on
//! the [loop's speed](lead_time). If the loop also stores, the marked cells drain as each chunk is left.
//!
//! A reply waits in its socket until the loop needs it, and then lands in the buffer that the loop has just left, which is still in the
//! processor's cache. So a ring's other buffers are touched only if somebody else takes the replies in.

pub mod changes;
pub mod lead_time;
pub mod rows;
pub mod run;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Instant;

use farside_abi::{LINE_BYTES, MAX_WIDTH};
use farside_cache::{Class, Hold, Home, SignalMask};
use farside_governor::budget::Use;

use self::lead_time::LeadTime;
use self::rows::{Rows, Shape};
use self::run::Run;
use crate::buffers::memory::BufferMemory;
use crate::buffers::transfer::Transfer;
use crate::buffers::{Ahead, Buffer, Miss, Served, copy, span};
use crate::counters::Counters;
use crate::handle::{AccessHandle, Side};
use crate::job::Job;
use crate::kept::columns::Sparing;

/// The chunks in a ring: one behind the cursor, one under it, and enough ahead to keep several lenders busy. A stream
/// that writes has up to twice as many, since a chunk keeps its buffer until its stores are acknowledged.
const RING_CHUNKS: usize = 8;
/// A longer chunk would leave the processor's cache before the loop had used it, or before the next took its buffer.
const LARGEST_CHUNK_BYTES: usize = 256 << 10;
/// Each send costs the loop tens of microseconds, as it wakes a lender. So a long, quick sweep gets a *deep* ring, and asks for a
/// batch of chunks at a time. See journal/store-cost-of-bulk.md.
const BATCH_BYTES: usize = LINE_BYTES / 2;
const DEEP_RING_BYTES: usize = 4 * BATCH_BYTES;
/// A smaller chunk would cost much more to request than to receive.
const SMALLEST_CHUNK_BYTES: usize = 16 << 10;
/// A stream starts at a multiple of this before its first byte, for loops that look at their neighbours.
const START_BYTES: usize = 4096;

struct Chunk {
    rows: Rows,
    transfer: Transfer,
    /// After `transfer`, which waits for its drains as it is dropped.
    sparing: Option<Sparing>,
    used: bool,
    /// If its rows are used in place, this keeps their line mapped while the loop is in them.
    hold: Option<Hold>,
}

pub(crate) struct Stream {
    job: &'static Job,
    counters: &'static Counters,
    handles: Vec<AccessHandle>,
    shape: Shape,
    run: Run,
    lead_time: LeadTime,
    /// How far a slice has read ahead of the loop in this run. The lead counts from there.
    slice_rows: usize,
    /// In the order in which the loop will reach them. Those that it has reached come first.
    chunks: VecDeque<Chunk>,
    reached_chunks: usize,
    /// Chunks that are done with, but whose buffers a request may still be using.
    leaving: VecDeque<Chunk>,
    /// Those that have given up their buffers, and whose drains wait for a repair.
    overflow: VecDeque<Chunk>,
    /// The one that was freed last comes last.
    free_buffers: Vec<usize>,
    buffer_bytes: usize,
    /// The first row that no chunk holds yet.
    frontier: usize,
    /// The boundary that this run began at.
    own_boundary: usize,
    object: Range<usize>,
    backwards: bool,
    unversioned: bool,
    /// For an access that straddles two chunks.
    joined: Box<[u8; MAX_WIDTH]>,
    /// It has asked for a deep ring.
    has_tried_depth: bool,
    /// Last, so that they outlive the chunks' requests.
    memory: BufferMemory,
    /// The further buffers of a deep ring.
    deep_memory: Option<BufferMemory>,
}

impl Stream {
    pub fn new(job: &'static Job, shape: Shape, handles: &[AccessHandle], counters: &'static Counters) -> Option<Self> {
        let ring_bytes = job.most_bytes(Use::StreamBuffer);
        let chunk_bytes = (ring_bytes / RING_CHUNKS).clamp(SMALLEST_CHUNK_BYTES, LARGEST_CHUNK_BYTES) & !63;
        let most_rows = (chunk_bytes / shape.row_bytes).min(LINE_BYTES.div_ceil(shape.stride));
        let max_buffers = if shape.writes() { 2 * RING_CHUNKS } else { RING_CHUNKS };
        let buffers = (ring_bytes / (most_rows * shape.row_bytes).max(1)).clamp(RING_CHUNKS, max_buffers);
        let buffer_bytes = (most_rows * shape.buffer_bytes_per_row()).next_multiple_of(64);
        let fewest_rows = (SMALLEST_CHUNK_BYTES / shape.row_bytes).min(most_rows);
        if fewest_rows == 0 {
            return None;
        }
        let memory = BufferMemory::new(job, buffers * buffer_bytes)?;
        counters.set_unit_bytes(most_rows.min(LINE_BYTES / shape.stride) * shape.row_bytes);
        Some(Self {
            job,
            counters,
            handles: handles.to_vec(),
            run: Run::new(fewest_rows, most_rows),
            lead_time: LeadTime::new(Instant::now()),
            slice_rows: 0,
            chunks: VecDeque::new(),
            reached_chunks: 0,
            leaving: VecDeque::new(),
            overflow: VecDeque::new(),
            free_buffers: (0..buffers).map(|buffer| memory.address() + buffer * buffer_bytes).collect(),
            buffer_bytes,
            frontier: 0,
            own_boundary: 0,
            object: 0..0,
            backwards: shape.backwards,
            unversioned: false,
            joined: Box::new([0; MAX_WIDTH]),
            shape,
            has_tried_depth: false,
            memory,
            deep_memory: None,
        })
    }

    fn find(&self, row: usize) -> Option<usize> {
        self.chunks.iter().position(|chunk| self.shape.holds(&chunk.rows, row))
    }

    /// Moves the cursor to `row`, and returns its chunk. `None` if the row is not wholly in the object.
    fn move_to(&mut self, row: usize, object: &Range<usize>) -> Option<usize> {
        let found = self.find(row);
        if let Some(position) = found.filter(|&position| position < self.reached_chunks) {
            return Some(position);
        }
        let _signals = SignalMask::block();
        if let Some(left) = self.chunks.range(..self.reached_chunks).next_back() {
            self.lead_time.passed(left.rows.count, Instant::now());
        }
        let still_there = |chunk: &Chunk| !chunk.rows.mapped || self.job.cache.home(chunk.rows.first) == Home::Mapped;
        let position = match found.filter(|&position| still_there(&self.chunks[position])) {
            Some(position) => position,
            None if found.is_none() && self.is_next(row, object) => {
                self.keep_only_last();
                self.counters.boundaries.remove(self.frontier.max(self.own_boundary + 1)..=row);
                self.extend(Class::Demand, Some(row)).then(|| self.find(row)).flatten()?
            }
            None => self.restart(row, object)?,
        };
        self.chunks.range(self.reached_chunks..=position).for_each(|chunk| self.run.reached(chunk.rows.count));
        let behind = position.saturating_sub(1);
        (0..behind).for_each(|_| self.retire_first());
        let position = position - behind;
        self.reached_chunks = position + 1;
        if self.chunks[position].rows.mapped {
            self.chunks[position].hold = Some(self.job.cache.pager.hold(self.chunks[position].rows.first));
        }

        if !self.has_tried_depth && !self.chunks[position].rows.mapped && self.suits_deep_ring() {
            self.deepen_ring();
        }
        self.reclaim_buffers();
        self.use_warm_buffer(position);
        if self.job.config.prefetch {
            self.fetch_ahead();
        }
        self.job.cache.lane().flush();
        self.lead_time.waited(self.chunks[position].transfer.wait_timed());
        Some(position)
    }

    /// Has a chunk land in the buffer that was freed last, unless some of it has arrived.
    fn use_warm_buffer(&mut self, position: usize) {
        let Chunk { rows, transfer, .. } = &mut self.chunks[position];
        // Otherwise its buffer holds more than the reply.
        let is_only_reply = !self.shape.writes() && rows.kept == 0 && !rows.mapped;
        let Some(warm) = self.free_buffers.last_mut().filter(|_| is_only_reply && !transfer.is_done()) else { return };
        let reply = span(rows.buffer, self.shape.fetched_bytes(rows));
        // SAFETY: all buffers have one size, and the chunk keeps this one until its transfer is done.
        if unsafe { self.job.cache.lane().lock().redirect(reply, *warm as *mut u8) } {
            std::mem::swap(&mut rows.buffer, warm);
        }
    }

    /// Queues requests for the chunks that the loop will soon reach.
    fn fetch_ahead(&mut self) {
        // At least two chunks at a time, since a send costs as much as 40 KiB.
        let is_deep = self.deep_memory.is_some();
        let batch_chunks = if is_deep { BATCH_BYTES / LARGEST_CHUNK_BYTES } else { 2 };
        let lead_rows = self.lead_rows();
        if self.free_buffers.len() < batch_chunks && self.chunks.len() > 3 {
            return;
        }
        // A deep ring's batches are aligned, so each lies in one line, and goes to one lender.
        let mut is_in_batch = false;
        while is_in_batch || self.run.wants_more(lead_rows) {
            if self.free_buffers.is_empty() || !self.extend(Class::Prefetch, None) {
                return;
            }
            is_in_batch = is_deep && !(self.frontier + usize::from(self.backwards)).is_multiple_of(BATCH_BYTES);
            if is_deep && !is_in_batch && self.free_buffers.len() < batch_chunks {
                return;
            }
        }
    }

    /// A slice would wait longer for its first rows, and the gathers behind it for the link.
    fn suits_deep_ring(&self) -> bool {
        self.shape.is_whole()
            && self.slice_rows == 0
            && self.run.reached_rows() >= DEEP_RING_BYTES
            && self.lead_time.rows() >= BATCH_BYTES
            && self.job.most_bytes(Use::StreamBuffer) >= DEEP_RING_BYTES
    }

    fn deepen_ring(&mut self) {
        self.has_tried_depth = true;
        let Some(memory) = BufferMemory::new(self.job, DEEP_RING_BYTES - self.memory.bytes()) else { return };
        let buffers = (0..memory.bytes() / self.buffer_bytes).map(|index| memory.address() + index * self.buffer_bytes);
        // Below those that are warm.
        self.free_buffers.splice(..0, buffers);
        self.deep_memory = Some(memory);
        self.counters.set_unit_bytes(BATCH_BYTES);
    }

    fn lead_rows(&self) -> usize {
        self.lead_time.rows().saturating_add(self.slice_rows)
    }

    /// Whether the next chunk would hold `row`.
    fn is_next(&self, row: usize, object: &Range<usize>) -> bool {
        let next = self.shape.cut(self.frontier, self.run.next_rows(), self.backwards, object);
        let holds = |(first, count)| self.shape.holds(&Rows { first, count, ..Rows::default() }, row);
        !self.chunks.is_empty() && *object == self.object && next.is_some_and(holds)
    }

    fn keep_only_last(&mut self) {
        self.chunks.range(self.reached_chunks..).for_each(|chunk| self.run.reached(chunk.rows.count));
        (1..self.chunks.len()).for_each(|_| self.retire_first());
        self.reached_chunks = self.chunks.len();
    }

    /// The loop has jumped.
    fn restart(&mut self, row: usize, object: &Range<usize>) -> Option<usize> {
        if let Some(last) = self.reached_chunks.checked_sub(1).map(|position| self.chunks[position].rows) {
            let (low, high) = (last.first, last.first + last.count * self.shape.stride);
            let step_bytes = START_BYTES.max(2 * self.shape.stride);
            let turned = if self.backwards {
                (high..high + step_bytes).contains(&row)
            } else {
                (low - step_bytes..low).contains(&row)
            };
            self.backwards ^= turned;
            self.counters.missed();
        }
        self.clear();
        self.run.restart();
        (self.object, self.slice_rows) = (object.clone(), 0);
        self.frontier = match (self.shape.is_whole(), self.backwards) {
            (false, _) => row,
            (true, false) => row & !(START_BYTES - 1),
            (true, true) => row | (START_BYTES - 1),
        };
        if !self.backwards {
            self.own_boundary = if self.shape.is_whole() { self.frontier + START_BYTES } else { row };
            self.counters.boundaries.add(self.own_boundary);
        }
        self.extend(Class::Demand, Some(row)).then_some(0)
    }

    /// Leaves a boundary where a run has ended, if it had looked further. No other run begins at the end of a sweep.
    fn mark_end(&self) {
        let mut ahead = self.chunks.range(self.reached_chunks..).map(|chunk| chunk.rows.first);
        if let Some(end) = ahead.next().filter(|_| !self.backwards && ahead.len() > 0)
            && self.counters.boundaries.first_from(end).is_none_or(|boundary| boundary > self.frontier)
        {
            self.counters.boundaries.add(end);
        }
    }

    /// How many rows lie between the frontier and the next boundary after the row that the loop `needs`.
    fn rows_to_boundary(&self, needs: Option<usize>) -> usize {
        let from = needs.map_or(self.frontier, |row| row + 1).max(self.own_boundary + 1);
        let boundary = self.counters.boundaries.first_from(from).filter(|_| !self.backwards);
        boundary.map_or(usize::MAX, |boundary| (boundary - self.frontier).div_ceil(self.shape.stride))
    }

    /// Requests the chunk at the frontier. False at a boundary or the object's end, or if every buffer holds a chunk.
    fn extend(&mut self, class: Class, needs: Option<usize>) -> bool {
        let rows =
            if class == Class::Prefetch { self.run.next_rows_of(self.lead_rows()) } else { self.run.next_rows() };
        let most = rows.min(self.rows_to_boundary(needs));
        let Some((first, count)) =
            (most > 0).then(|| self.shape.cut(self.frontier, most, self.backwards, &self.object)).flatten()
        else {
            return false;
        };
        while self.free_buffers.is_empty()
            && let Some(mut chunk) = self.leaving.pop_front()
        {
            chunk.transfer.wait_for_memory();
            self.free_buffers.push(chunk.rows.buffer);
            if !chunk.transfer.is_done() {
                self.overflow.push_back(chunk);
            }
            self.reclaim_buffers();
        }
        let Some(buffer) = self.free_buffers.pop() else { return false };
        let mut rows = Rows { first, count, buffer, ..Rows::default() };
        let mut transfer = Transfer::new(self.job.cache, self.counters);
        // SAFETY: a chunk's rows fit a buffer, which is its own until its transfer is done.
        self.unversioned |= unsafe { self.shape.fill(&mut rows, &mut transfer, class) };
        self.chunks.push_back(Chunk { rows, transfer, sparing: None, used: false, hold: None });
        self.run.planned(count);
        self.frontier = if self.backwards { first - self.shape.stride } else { first + count * self.shape.stride };
        true
    }

    fn retire_first(&mut self) {
        let Some(mut chunk) = self.chunks.pop_front() else { return };
        self.handles.iter().for_each(|handle| handle.close_views());
        self.counters.dropped(self.shape.fetched_bytes(&chunk.rows), chunk.used);
        if chunk.used {
            // SAFETY: a used chunk has arrived, and `leaving` keeps its buffer.
            chunk.sparing = unsafe { self.shape.drain(&chunk.rows, &mut chunk.transfer) };
        }
        chunk.hold = None;
        self.leaving.push_back(chunk);
    }

    fn reclaim_buffers(&mut self) {
        while let Some(chunk) = self.leaving.pop_front_if(|chunk| chunk.transfer.is_done()) {
            self.free_buffers.push(chunk.rows.buffer);
        }
        while self.overflow.pop_front_if(|chunk| chunk.transfer.is_done()).is_some() {}
    }

    /// Points a view at a chunk, and returns the place of `address` in it. `None` if its bytes could not be fetched.
    fn open(&mut self, position: usize, handle: AccessHandle, side: Side, address: usize) -> Option<usize> {
        let chunk = &mut self.chunks[position];
        self.lead_time.waited(chunk.transfer.wait_timed());
        if chunk.transfer.has_failed() {
            return None;
        }
        // SAFETY: it has arrived.
        unsafe { self.shape.keep_columns(&mut chunk.rows) };
        if side == Side::Loop && !std::mem::replace(&mut chunk.used, true) {
            // SAFETY: it has arrived, and the loop has had no view of it.
            unsafe { self.shape.keep_originals(&chunk.rows) };
        }
        let (view, marks) = self.shape.view(&chunk.rows, handle);
        handle.set_view(side, view);
        if self.shape.is_whole() {
            return Some(address.wrapping_add(view.base));
        }
        let row = (address - view.low) / self.shape.stride;
        if handle.stores() && side == Side::Loop {
            handle.edit(|slot| slot.buffer.fields.marks = marks as *mut u8);
            // SAFETY: the column has a mark for each row.
            unsafe { ((marks + row) as *mut u8).write(u8::MAX) };
        }
        Some(view.base + row * view.pitch)
    }

    /// Serves an access from the chunks that `locate` finds, piece by piece if it straddles two.
    fn serve(
        &mut self,
        handle: AccessHandle,
        side: Side,
        address: usize,
        mut locate: impl FnMut(&mut Self, usize) -> Option<usize>,
    ) -> Option<usize> {
        let joined = self.joined.as_mut_ptr() as usize;
        let mut copied = 0;
        while copied < handle.width() {
            let position = locate(self, self.shape.row_of(handle, address + copied))?;
            let bytes = self.open(position, handle, side, address + copied)?;
            let Rows { first, count, .. } = self.chunks[position].rows;
            let here = (first + count).saturating_sub(address + copied).min(handle.width() - copied);
            if !self.shape.is_whole() || here == handle.width() {
                return Some(bytes);
            }
            // SAFETY: these bytes are in the chunk, and no access is wider than `joined`.
            unsafe { copy(bytes, joined + copied, here) };
            copied += here;
        }
        Some(joined)
    }
}

impl Buffer for Stream {
    fn access(&mut self, &Miss { handle, address, ref object, .. }: &Miss) -> Served {
        let served = self.serve(handle, Side::Loop, address, |stream, row| stream.move_to(row, object));
        if served.is_none() && self.chunks.iter().any(|chunk| chunk.transfer.has_failed()) {
            self.clear();
        }
        served.map_or(Served::Refused, Served::At)
    }

    fn access_ahead(&mut self, &Miss { handle, address, ref object, .. }: &Miss, now: bool) -> Ahead {
        let locate = |stream: &mut Self, row| {
            if now {
                return stream.move_to(row, object);
            }
            if stream.is_next(row, object) {
                stream.extend(Class::Demand, None);
            }
            let position = stream.find(row)?;
            let passed = stream.chunks.range(stream.reached_chunks.min(position)..=position);
            stream.slice_rows = stream.slice_rows.max(passed.map(|chunk| chunk.rows.count).sum());
            Some(position)
        };
        self.serve(handle, Side::Runahead, address, locate).map_or(Ahead::Full, Ahead::At)
    }

    fn release(&mut self) {
        if self.shape.writes() {
            self.clear();
        }
    }

    fn clear(&mut self) {
        self.mark_end();
        while !self.chunks.is_empty() {
            self.retire_first();
        }
        // What is fetched next may be what was just written. Unused reads can finish in their own time.
        if self.shape.writes() {
            self.leaving.iter_mut().chain(&mut self.overflow).for_each(|chunk| chunk.transfer.wait());
        }
        self.reclaim_buffers();
        (self.reached_chunks, self.unversioned) = (0, false);
    }

    fn is_unversioned(&self) -> bool {
        self.unversioned
    }
}
