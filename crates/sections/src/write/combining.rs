//! Cursors: stores that append, to one place or to thousands. Nothing is fetched.
//!
//! Addresses are cut into aligned lines. An open line has a buffer that is an image of it, and a list of the extents
//! that have been written; only those drain. Two cursors in one line share its buffer, so even overlapping stores keep
//! their order. The table that compiled code uses is a direct-mapped cache of the extents' ends: by line, or in a
//! partition by whatever key compiled code gives.

use std::collections::VecDeque;
use std::ops::Range;

use farside_abi::{Kind, MAX_WIDTH};
use farside_cache::SignalMask;
use farside_governor::budget::Use;
use rustc_hash::FxHashMap;

use crate::buffers::loan::{Array, Loan};
use crate::buffers::transfer::Transfer;
use crate::buffers::{Ask, Buffers, Served};
use crate::job::Job;
use crate::port::Port;
use crate::tally::Tally;

/// Lines start large, and shrink as cursors turn out to be many.
const SHIFTS: [u32; 7] = [18, 16, 14, 13, 12, 11, 10];
/// Above 16 KiB, larger lines save little, so they are not worth more memory than this.
const MOST_LARGE_LINES: usize = 48;
const LARGE_LINE_BYTES: usize = 32 << 10;
/// The table is sparse, as two cursors that share an entry take it from each other at every store.
const ENTRIES_PER_LINE: usize = 16;
const FEWEST_ENTRIES: usize = 1024;
/// After so many collisions it gets this long, which tells apart the largest lines of 4 GiB.
const MOST_COLLISIONS: u32 = 1 << 14;
const PARTING_ENTRIES: usize = 1 << 14;
const MOST_EXTENTS: usize = 64;
/// Sends carry about this much, whatever the size of a line.
const BATCH_BYTES: usize = 1 << 20;
/// One cursor writes to one pair of lenders for a whole line, so it takes several lines' worth to keep a few busy.
const MOST_SENT_BYTES: usize = 5 << 20;
const FEW_CURSORS: usize = 4;

struct Line {
    buffer: usize,
    extents: Vec<Extent>,
}

struct Extent {
    range: Range<usize>,
    /// Its entry of the table, if it has one. It then ends where that says.
    entry: Option<usize>,
}

/// Lines that were sent together.
struct Batch {
    transfer: Transfer,
    buffers: Vec<usize>,
}

pub(crate) struct CombiningBuffer {
    job: &'static Job,
    tally: &'static Tally,
    ports: Vec<Port>,
    has_keys: bool,
    level: usize,
    /// By their number: their address shifted down.
    open: FxHashMap<usize, Line>,
    /// Each entry is a [`farside_abi::Append`].
    table: Array<[usize; 2]>,
    /// For each entry of the table: the line and the extent that it stands for, or zeros.
    owners: Array<[usize; 2]>,
    /// A line whose last store runs into the next one. It must drain before that is written again.
    overhanging: Option<usize>,
    filling: Batch,
    sent: VecDeque<Batch>,
    free: Vec<usize>,
    collisions: u32,
    /// Last, so that it outlives the requests.
    memory: Vec<Loan>,
}

impl CombiningBuffer {
    pub fn new(job: &'static Job, kind: Kind, ports: &[Port], tally: &'static Tally) -> Option<Self> {
        let level = SHIFTS
            .iter()
            .position(|shift| 1 << shift <= job.most_bytes(Use::WriteCombining) / MOST_LARGE_LINES)
            .unwrap_or(2)
            .min(2);
        let mut cursors = Self {
            job,
            tally,
            ports: ports.to_vec(),
            has_keys: kind == Kind::Partition,
            level,
            open: FxHashMap::default(),
            table: Array::new(job, FEWEST_ENTRIES)?,
            owners: Array::new(job, FEWEST_ENTRIES)?,
            overhanging: None,
            filling: Batch { transfer: Transfer::new(job.cache, tally), buffers: Vec::new() },
            sent: VecDeque::new(),
            free: Vec::new(),
            collisions: 0,
            memory: Vec::new(),
        };
        cursors.set_level(level);
        cursors.grow().then_some(cursors)
    }

    fn shift(&self) -> u32 {
        SHIFTS[self.level]
    }

    fn line_bytes(&self) -> usize {
        1 << self.shift()
    }

    fn most_bytes(&self) -> usize {
        self.job.most_bytes(Use::WriteCombining)
    }

    /// No line is open or in flight.
    fn set_level(&mut self, level: usize) {
        self.level = level;
        let lines = if self.line_bytes() >= LARGE_LINE_BYTES { 0 } else { self.most_bytes() >> self.shift().max(13) };
        self.lengthen_table((ENTRIES_PER_LINE * lines).next_power_of_two());
        self.free = self.memory.iter().flat_map(|memory| self.buffers_in(memory)).collect();
        self.tally.set_line(self.line_bytes());
        self.open_windows();
    }

    fn open_windows(&self) {
        let (table, shift, mask) = (self.table.as_ptr() as usize, self.shift() as usize, self.table.len() - 1);
        self.ports
            .iter()
            .for_each(|port| port.edit(|window| (window.table, window.shift, window.mask) = (table, shift, mask)));
    }

    fn buffers_in(&self, memory: &Loan) -> impl Iterator<Item = usize> + use<> {
        let (first, pitch) = (memory.address(), self.line_bytes() + MAX_WIDTH);
        (0..memory.bytes() / pitch).rev().map(move |place| first + place * pitch)
    }

    fn grow(&mut self) -> bool {
        let step_bytes = (self.most_bytes() / 4).clamp(4 * (self.line_bytes() + MAX_WIDTH), 2 << 20);
        let held_bytes: usize = self.memory.iter().map(Loan::bytes).sum();
        if held_bytes > 0 && held_bytes + step_bytes > self.most_bytes() {
            return false;
        }
        let Some(memory) = Loan::new(self.job, step_bytes) else { return false };
        self.free.extend(self.buffers_in(&memory));
        self.memory.push(memory);
        true
    }

    /// Takes a table entry from its extent, which learns where it ends.
    fn vacate(&mut self, entry: usize) {
        let [line @ (1..), extent] = std::mem::take(&mut self.owners[entry]) else { return };
        let [end, _] = std::mem::take(&mut self.table[entry]);
        let extent = &mut self.open.get_mut(&line).expect("a line leaves the table as it closes").extents[extent];
        (extent.range.end, extent.entry) = (end, None);
    }

    /// The first of a line's extents that matches.
    fn find(&self, line: usize, matches: impl Fn(Range<usize>) -> bool) -> Option<usize> {
        let end = |extent: &Extent| extent.entry.map_or(extent.range.end, |entry| self.table[entry][0]);
        self.open.get(&line)?.extents.iter().position(|extent| matches(extent.range.start..end(extent)))
    }

    fn close(&mut self, line: usize) {
        let Some(Line { buffer, extents }) = self.open.remove(&line) else { return };
        let vacate = |Extent { range, entry }| {
            let Some(entry) = entry else { return range };
            self.owners[entry] = [0; 2];
            range.start..std::mem::take(&mut self.table[entry])[0]
        };
        let mut extents: Vec<_> = extents.into_iter().map(vacate).collect();
        let _signals = SignalMask::block();
        extents.sort_unstable_by_key(|extent| extent.start);
        extents.dedup_by(|next, extent| {
            let touches = next.start <= extent.end;
            extent.end = if touches { extent.end.max(next.end) } else { extent.end };
            touches
        });
        for extent in extents {
            // SAFETY: the program stored the extent, and the batch keeps the buffer.
            unsafe { self.filling.transfer.drain(extent.clone(), buffer + (extent.start - (line << self.shift()))) };
        }
        self.filling.buffers.push(buffer);
        let batch_bytes = if self.open.len() < FEW_CURSORS { BATCH_BYTES / 4 } else { BATCH_BYTES };
        if self.filling.buffers.len() << self.shift() >= batch_bytes.min(self.most_bytes() / 8) {
            self.send_batch();
        }
    }

    fn send_batch(&mut self) {
        if self.filling.buffers.is_empty() {
            return;
        }
        let next = Batch { transfer: Transfer::new(self.job.cache, self.tally), buffers: Vec::new() };
        self.sent.push_back(std::mem::replace(&mut self.filling, next));
        self.job.cache.lane().poll();
        while self.sent_bytes() > MOST_SENT_BYTES.min(self.most_bytes() / 4)
            || self.sent.front().is_some_and(|batch| batch.transfer.is_done())
        {
            self.finish_batch();
        }
    }

    fn sent_bytes(&self) -> usize {
        self.sent.iter().map(|batch| batch.buffers.len() << self.shift()).sum()
    }

    fn finish_batch(&mut self) -> bool {
        let Some(mut batch) = self.sent.pop_front() else { return false };
        batch.transfer.wait();
        self.free.append(&mut batch.buffers);
        true
    }

    fn drain_all(&mut self) {
        let _signals = SignalMask::block();
        self.overhanging.take().into_iter().for_each(|line| self.close(line));
        let lines: Vec<usize> = self.open.keys().copied().collect();
        lines.into_iter().for_each(|line| self.close(line));
        self.send_batch();
        while self.finish_batch() {}
    }

    /// Cursors that keep a constant distance, as in columns of one size, may share an entry for good. A longer table
    /// parts them.
    fn note_collision(&mut self) {
        self.collisions += 1;
        if self.collisions >= MOST_COLLISIONS && self.table.len() < PARTING_ENTRIES {
            self.drain_all();
            self.lengthen_table(PARTING_ENTRIES);
            self.open_windows();
            self.collisions = 0;
        }
    }

    /// No line is open.
    fn lengthen_table(&mut self, entries: usize) {
        if entries > self.table.len()
            && let Some((table, owners)) = Array::new(self.job, entries).zip(Array::new(self.job, entries))
        {
            (self.table, self.owners) = (table, owners);
        }
    }

    /// Makes sure of a free buffer. It may close every line, and change their size.
    fn make_room(&mut self) {
        let too_large = self.line_bytes() >= LARGE_LINE_BYTES && self.open.len() >= MOST_LARGE_LINES;
        if !too_large && (!self.free.is_empty() || self.grow() || self.finish_batch()) {
            return;
        }
        self.drain_all();
        if self.level + 1 < SHIFTS.len() {
            self.set_level(self.level + 1);
        }
    }

    /// Where a store goes that its entry of the table does not expect.
    fn append(&mut self, address: usize, width: usize, key: Option<usize>) -> usize {
        let end = address + width;
        self.overhanging.take().into_iter().for_each(|line| self.close(line));

        let line = address >> self.shift();
        if address == line << self.shift() && self.find(line - 1, |extent| extent.end == address).is_some() {
            self.close(line - 1);
        }
        if self.open.get(&line).is_some_and(|open| open.extents.len() >= MOST_EXTENTS) {
            self.close(line);
        }
        if !self.has_keys && ![0, line].contains(&self.owners[line & (self.table.len() - 1)][0]) {
            self.note_collision();
        }
        if !self.open.contains_key(&line) {
            self.make_room();
        }

        let line = address >> self.shift();
        let overhangs = (end - 1) >> self.shift() != line;
        if overhangs {
            if self.find(line + 1, |extent| extent.start < end).is_some() {
                self.close(line + 1);
            }
            self.overhanging = Some(line);
        }
        let (entry, start) = (key.unwrap_or(line) & (self.table.len() - 1), line << self.shift());
        self.vacate(entry);
        let continued = self.find(line, |extent| extent.end == address);
        if let Some(other) = continued.and_then(|extent| self.open[&line].extents[extent].entry) {
            self.vacate(other);
        }
        let open = self.open.entry(line).or_insert_with(|| Line {
            buffer: self.free.pop().expect("`make_room` has left one"),
            extents: Vec::new(),
        });
        let extent = continued.unwrap_or_else(|| {
            open.extents.push(Extent { range: address..address, entry: None });
            open.extents.len() - 1
        });
        open.extents[extent].range.end = end;
        let base = open.buffer.wrapping_sub(start);
        if !overhangs {
            open.extents[extent].entry = Some(entry);
            (self.table[entry], self.owners[entry]) = ([end, base], [line, extent]);
        }
        address.wrapping_add(base)
    }
}

impl Buffers for CombiningBuffer {
    fn access(&mut self, &Ask { port, address, ref object, .. }: &Ask) -> Served {
        if address + port.width() > object.end {
            return Served::Refused;
        }
        Served::At(self.append(address, port.width(), self.has_keys.then(|| port.edit(|window| window.marks))))
    }

    fn release(&mut self) {
        self.drain_all();
    }

    fn clear(&mut self) {
        self.release();
    }
}
