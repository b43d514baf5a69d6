//! Write-combining buffers: stores that append, at one cursor or at thousands. Nothing is fetched.
//!
//! Addresses are cut into aligned *blocks*. An open block has a buffer that is an image of it, and a list of the
//! extents that have been written; only those drain. Two cursors in one block share its buffer, so even overlapping
//! stores keep their order. The table that compiled code uses is a direct-mapped cache of the extents' ends: by block,
//! or in a partition by whatever key compiled code gives.
//!
//! A block that its cursor has left stays open until it is [due](super::held). So waiting changes no order among stores.
//!
//! Cursors may be more than the budget has blocks for, as when a large input has ten times the profile's. Each extent then drains
//! with a store or two in it, so the section goes over to a [log](super::scatter).

use std::collections::VecDeque;
use std::ops::Range;

use farside_abi::{CombiningState, Kind, LINE_BYTES, MAX_WIDTH, Section};
use farside_cache::{Holders, Home, LANE_WRITE_BYTES, Object, Op, SignalMask, Slab};
use farside_governor::budget::Use;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::held::{Held, Limits, Load};
use super::log::Log;
use super::scatter::Scatter;
use crate::buffers::memory::{Array, BufferMemory};
use crate::buffers::transfer::Transfer;
use crate::buffers::{Buffer, Miss, Served, copy};
use crate::counters::Counters;
use crate::handle::AccessHandle;
use crate::job::Job;

/// The sizes of a block, as powers of two. Blocks start large, and shrink as cursors turn out to be many.
const SHIFTS: [u32; 7] = [18, 16, 14, 13, 12, 11, 10];
/// Large blocks save little over those of 16 KiB, so no more than this many are worth their memory.
const MAX_LARGE_BLOCKS: usize = 48;
/// A block of at least this size is large.
const LARGE_BLOCK_BYTES: usize = 32 << 10;
/// The table is sparse, as two cursors that share an entry take it from each other at every store.
const ENTRIES_PER_BLOCK: usize = 16;
/// The shortest table, which is sparse enough for all the large blocks.
const MIN_ENTRIES: usize = 1024;
/// After this many collisions the table is lengthened. By then they have cost more than draining every block for that.
const MAX_COLLISIONS: u32 = 1 << 14;
/// Its length then, which tells apart the largest blocks of 4 GiB.
const PARTING_ENTRIES: usize = 1 << 14;
/// A block with this many extents drains, since each miss searches their list.
const MAX_EXTENTS: usize = 64;
/// To send an extent costs about as much as to log so many stores (journal/why-loops-forfeit-the-plan.md).
const STORES_PER_EXTENT: usize = 16;
/// Blocks are sent in groups of about the size of the largest.
const SEND_BYTES: usize = 1 << SHIFTS[0];

struct Block {
    buffer: usize,
    /// In a partition nearly every block has one, and a list elsewhere would cost each use a cache miss.
    extents: SmallVec<[Extent; 1]>,
}

struct Extent {
    range: Range<usize>,
    /// Its entry of the table, if it has one. It then ends where that says.
    entry: Option<usize>,
}

/// A store that runs out of its block, into the spare end of that block's buffer.
struct Overhang {
    block: usize,
    extent: usize,
    key: Option<usize>,
}

/// Blocks that were sent together.
struct Group {
    transfer: Transfer,
    buffers: Vec<usize>,
    load: Option<Load>,
    /// Buffers may read its bytes without waiting for it, so a release has to wait.
    has_readers: bool,
}

impl Group {
    fn new(job: &Job, counters: &'static Counters) -> Self {
        Self { transfer: Transfer::new(job.cache, counters), buffers: Vec::new(), load: None, has_readers: false }
    }
}

pub(crate) struct CombiningBuffer {
    job: &'static Job,
    counters: &'static Counters,
    handles: Vec<AccessHandle>,
    has_keys: bool,
    /// The size of its records, if the plan expects them to be scanned by field; else zero.
    scanned_record_bytes: u32,
    level: usize,
    /// By their number: their address shifted down.
    open: FxHashMap<usize, Block>,
    /// Each entry is a [`farside_abi::Append`].
    table: Array<[usize; 2]>,
    /// For each entry of the table: the block and the extent that it stands for, or zeros.
    owners: Array<[usize; 2]>,
    /// It must move to the next block, or drain, before those bytes are written again.
    overhang: Option<Overhang>,
    held: Held,
    /// As of each slab's first block since all were drained.
    holders: FxHashMap<Slab, Holders>,
    filling: Group,
    sent: VecDeque<Group>,
    /// What is left of finished groups: drains that wait for a repair. It has no buffers.
    overflow: Group,
    free: Vec<usize>,
    collisions: u32,
    /// Its smallest blocks have run out while their extents were short.
    is_outnumbered: bool,
    /// What serves it from then on. No block is open, so compiled code calls for every store.
    log: Option<Scatter>,
    /// Last, so that it outlives the requests.
    memory: Vec<BufferMemory>,
}

impl CombiningBuffer {
    pub fn new(
        job: &'static Job,
        section: &Section,
        handles: &[AccessHandle],
        counters: &'static Counters,
    ) -> Option<Self> {
        let level = SHIFTS
            .iter()
            .position(|shift| 1 << shift <= job.most_bytes(Use::WriteCombining) / MAX_LARGE_BLOCKS)
            .unwrap_or(2)
            .min(2);
        let mut cursors = Self {
            job,
            counters,
            handles: handles.to_vec(),
            has_keys: section.kind == Kind::Partition,
            scanned_record_bytes: section.record_bytes,
            level,
            open: FxHashMap::default(),
            table: Array::new(job, MIN_ENTRIES)?,
            owners: Array::new(job, MIN_ENTRIES)?,
            overhang: None,
            held: Held::default(),
            holders: FxHashMap::default(),
            filling: Group::new(job, counters),
            sent: VecDeque::new(),
            overflow: Group::new(job, counters),
            free: Vec::new(),
            collisions: 0,
            is_outnumbered: false,
            log: None,
            memory: Vec::new(),
        };
        cursors.set_level(level);
        cursors.grow().then_some(cursors)
    }

    fn shift(&self) -> u32 {
        SHIFTS[self.level]
    }

    fn block_bytes(&self) -> usize {
        1 << self.shift()
    }

    fn most_bytes(&self) -> usize {
        self.job.most_bytes(Use::WriteCombining)
    }

    /// No block is open or in flight.
    fn set_level(&mut self, level: usize) {
        self.level = level;
        let blocks =
            if self.block_bytes() >= LARGE_BLOCK_BYTES { 0 } else { self.most_bytes() >> self.shift().max(13) };
        self.lengthen_table((ENTRIES_PER_BLOCK * blocks).next_power_of_two());
        self.free = self.memory.iter().flat_map(|memory| self.buffers_in(memory)).collect();
        self.counters.set_unit_bytes(self.block_bytes());
        self.open_slots();
    }

    fn open_slots(&self) {
        let (cursors, mask) = (self.table.as_ptr().cast_mut().cast(), self.table.len() - 1);
        let combining = CombiningState { cursors, block_shift: self.shift() as usize, mask, key: 0 };
        self.handles.iter().for_each(|handle| handle.edit(|slot| slot.buffer.combining = combining));
    }

    fn buffers_in(&self, memory: &BufferMemory) -> impl Iterator<Item = usize> + use<> {
        let (first, pitch) = (memory.address(), self.block_bytes() + MAX_WIDTH);
        (0..memory.bytes() / pitch).rev().map(move |place| first + place * pitch)
    }

    fn grow(&mut self) -> bool {
        let step_bytes = (self.most_bytes() / 4).clamp(4 * (self.block_bytes() + MAX_WIDTH), 2 << 20);
        let held_bytes: usize = self.memory.iter().map(BufferMemory::bytes).sum();
        if held_bytes > 0 && held_bytes + step_bytes > self.most_bytes() {
            return false;
        }
        let Some(memory) = BufferMemory::new(self.job, step_bytes) else { return false };
        self.free.extend(self.buffers_in(&memory));
        self.memory.push(memory);
        true
    }

    /// Takes a table entry from its extent, which learns where it ends.
    fn vacate(&mut self, entry: usize) {
        let [block @ (1..), extent] = std::mem::take(&mut self.owners[entry]) else { return };
        let [end, _] = std::mem::take(&mut self.table[entry]);
        let extent = &mut self.open.get_mut(&block).expect("a block leaves the table as it closes").extents[extent];
        (extent.range.end, extent.entry) = (end, None);
    }

    /// The first of a block's extents that matches.
    fn find(&self, block: usize, matches: impl Fn(Range<usize>) -> bool) -> Option<usize> {
        self.open.get(&block)?.extents.iter().position(|extent| matches(self.range_of(extent)))
    }

    fn range_of(&self, extent: &Extent) -> Range<usize> {
        extent.range.start..extent.entry.map_or(extent.range.end, |entry| self.table[entry][0])
    }

    fn close(&mut self, block: usize) {
        let Some(Block { buffer, mut extents }) = self.open.remove(&block) else { return };
        for extent in &mut extents {
            if let Some(entry) = extent.entry {
                self.owners[entry] = [0; 2];
                extent.range.end = std::mem::take(&mut self.table[entry])[0];
            }
        }
        extents.sort_unstable_by_key(|extent| extent.range.start);
        extents.dedup_by(|Extent { range: next, .. }, Extent { range, .. }| {
            let touches = next.start <= range.end;
            range.end = if touches { range.end.max(next.end) } else { range.end };
            touches
        });
        let (_signals, start) = (SignalMask::block(), block << self.shift());
        self.hint_scans(start);
        for Extent { range, .. } in extents {
            // SAFETY: the program stored the extent, and the group keeps the buffer.
            unsafe { self.filling.transfer.drain(range.clone(), buffer + (range.start - start)) };
        }
        self.filling.has_readers |= self.job.cache.object_at(block << self.shift()).is_none_or(Object::has_readers);
        self.filling.buffers.push(buffer);
        if self.filling.buffers.len() >= self.limits().send_blocks {
            self.send_group();
        }
    }

    /// Before the first write to a line, tells its lenders to store its records in columns.
    fn hint_scans(&mut self, address: usize) {
        if self.scanned_record_bytes != 0 && self.job.cache.home(address) == Home::Zero {
            let stride = self.scanned_record_bytes;
            let op = |offset| Op::WriteField { offset, stride, rows: 0, width: 1, from: &[], mask: None };
            // SAFETY: it writes nothing.
            let _ = unsafe { self.filling.transfer.drain_to_lenders(address, 0, op) };
        }
    }

    fn limits(&self) -> Limits {
        let most_blocks = (self.most_bytes() / 4) >> self.shift();
        let send_blocks = (SEND_BYTES >> self.shift()).min(most_blocks / 2).max(1);
        Limits { send_blocks, patient_blocks: LINE_BYTES >> self.shift(), most_blocks }
    }

    fn hold(&mut self, block: usize) {
        let cache = self.job.cache;
        let Some((slab, _)) = cache.place(block << self.shift()) else { return self.close(block) };
        let holders = self.holders.entry(slab).or_insert_with(|| {
            let _signals = SignalMask::block();
            cache.holders(slab)
        });
        self.held.push(*holders, block);
    }

    /// Sends the held blocks that are due, and leaves at most so many.
    fn send_held(&mut self, most_blocks: usize) {
        let limits = self.limits();
        while let Some((load, blocks)) =
            self.held.pop(Limits { most_blocks: most_blocks.min(limits.most_blocks), ..limits })
        {
            let _signals = SignalMask::block();
            self.send_group();
            self.filling.load = Some(load);
            for &block in &blocks {
                self.job.cache.pager.expect_drain(block << self.shift());
            }
            blocks.into_iter().for_each(|block| self.close(block));
            self.send_group();
        }
    }

    fn send_group(&mut self) {
        if self.filling.buffers.is_empty() {
            self.filling.load = None;
            return;
        }
        let next = Group::new(self.job, self.counters);
        self.sent.push_back(std::mem::replace(&mut self.filling, next));
        self.job.cache.lane().poll_writes();
        while self.sent_bytes() > LANE_WRITE_BYTES.min(self.most_bytes() / 4)
            || self.sent.front().is_some_and(|group| group.transfer.is_done())
        {
            self.finish_group();
        }
    }

    fn sent_bytes(&self) -> usize {
        self.sent.iter().map(|group| group.buffers.len() << self.shift()).sum()
    }

    fn finish_group(&mut self) -> bool {
        let Some(mut group) = self.sent.pop_front() else { return false };
        group.transfer.wait_for_memory();
        if !group.transfer.is_done() {
            group.transfer.leave_held_to(&mut self.overflow.transfer);
            self.overflow.has_readers |= group.has_readers;
        }
        self.free.append(&mut group.buffers);
        true
    }

    fn release_overflow(&mut self) {
        if std::mem::take(&mut self.overflow.has_readers) {
            self.overflow.transfer.wait();
        }
    }

    fn drain_all(&mut self) {
        let _signals = SignalMask::block();
        self.send_all();
        while self.finish_group() {}
    }

    fn send_all(&mut self) {
        let _signals = SignalMask::block();
        self.overhang.take().into_iter().for_each(|overhang| self.close(overhang.block));
        let blocks: Vec<usize> = self.open.keys().copied().collect();
        self.held = Held::default();
        blocks.into_iter().for_each(|block| self.hold(block));
        self.holders.clear();
        std::mem::take(&mut self.held).into_blocks().for_each(|block| self.close(block));
        self.send_group();
    }

    /// Cursors that keep a constant distance, as in columns of one size, may share an entry for good. A longer table
    /// parts them.
    fn note_collision(&mut self) {
        self.collisions += 1;
        if self.collisions >= MAX_COLLISIONS && self.table.len() < PARTING_ENTRIES {
            self.drain_all();
            self.lengthen_table(PARTING_ENTRIES);
            self.open_slots();
            self.collisions = 0;
        }
    }

    /// No block is open.
    fn lengthen_table(&mut self, entries: usize) {
        if entries > self.table.len()
            && let Some((table, owners)) = Array::new(self.job, entries).zip(Array::new(self.job, entries))
        {
            (self.table, self.owners) = (table, owners);
        }
    }

    /// Makes sure of a free buffer. It may close every block, and change their size.
    fn make_room(&mut self) {
        let too_large =
            self.block_bytes() >= LARGE_BLOCK_BYTES && self.open.len() >= MAX_LARGE_BLOCKS + self.held.len();
        if !too_large && (!self.free.is_empty() || self.grow() || self.free_a_buffer()) {
            return;
        }
        let is_smallest = self.level + 1 == SHIFTS.len();
        self.is_outnumbered = is_smallest && self.has_short_extents();
        self.drain_all();
        if !is_smallest {
            self.set_level(self.level + 1);
        }
    }

    fn has_short_extents(&self) -> bool {
        let extents = self.open.values().flat_map(|block| &block.extents);
        let bytes: usize = extents.clone().map(|extent| self.range_of(extent).len()).sum();
        Log::width_of(&self.handles).is_some_and(|width| bytes < extents.count() * STORES_PER_EXTENT * width)
    }

    #[cold]
    fn begin_log(&mut self) {
        self.drain_all();
        self.is_outnumbered = false;
        self.log = Log::width_of(&self.handles).and_then(|width| Scatter::hidden(self.job, width, self.counters));
        if self.log.is_some() {
            (self.free, self.memory) = (Vec::new(), Vec::new());
        }
    }

    /// Waits for a block that no cursor is in. False if there is none.
    fn free_a_buffer(&mut self) -> bool {
        if self.sent.is_empty() {
            let _signals = SignalMask::block();
            self.send_held(self.held.len().saturating_sub(1));
            self.send_group();
        }
        !self.free.is_empty() || self.finish_group()
    }

    /// Moves the end of the last store to the block that it belongs in.
    fn move_overhang(&mut self) {
        let Some(Overhang { block, extent, key }) = self.overhang.take() else { return };
        let (block_bytes, boundary) = (self.block_bytes(), (block + 1) << self.shift());
        let open = self.open.get_mut(&block).expect("no block closes before its overhang is taken");
        let width = std::mem::replace(&mut open.extents[extent].range.end, boundary) - boundary;
        let mut bytes = [0_u8; MAX_WIDTH];
        let kept = bytes.as_mut_ptr() as usize;
        // SAFETY: no store is wider than `bytes` or a buffer's spare end; and `append` gives room for the width.
        unsafe {
            copy(open.buffer + block_bytes, kept, width);
            copy(kept, self.append(boundary, width, key), width);
        }
    }

    /// Where a store goes that its entry of the table does not expect.
    fn append(&mut self, address: usize, width: usize, key: Option<usize>) -> usize {
        let end = address + width;
        self.move_overhang();

        let block = address >> self.shift();
        if address == block << self.shift()
            && let Some(left) = self.find(block - 1, |extent| extent.end == address)
        {
            self.open[&(block - 1)].extents[left].entry.into_iter().for_each(|entry| self.vacate(entry));
            self.hold(block - 1);
            self.send_held(usize::MAX);
        }
        if self.open.get(&block).is_some_and(|open| open.extents.len() >= MAX_EXTENTS) {
            self.close(block);
        }
        if !self.has_keys && ![0, block].contains(&self.owners[block & (self.table.len() - 1)][0]) {
            self.note_collision();
        }
        if !self.open.contains_key(&block) {
            self.make_room();
        }

        let block = address >> self.shift();
        let overhangs = (end - 1) >> self.shift() != block;
        if overhangs && self.find(block + 1, |extent| extent.start < end).is_some() {
            self.close(block + 1);
        }
        let (entry, start) = (key.unwrap_or(block) & (self.table.len() - 1), block << self.shift());
        self.vacate(entry);
        let continued = self.find(block, |extent| extent.end == address);
        if let Some(other) = continued.and_then(|extent| self.open[&block].extents[extent].entry) {
            self.vacate(other);
        }
        let open = self.open.entry(block).or_insert_with(|| Block {
            buffer: self.free.pop().expect("`make_room` has left one"),
            extents: SmallVec::new(),
        });
        let extent = continued.unwrap_or_else(|| {
            open.extents.push(Extent { range: address..address, entry: None });
            open.extents.len() - 1
        });
        open.extents[extent].range.end = end;
        let base = open.buffer.wrapping_sub(start);
        if overhangs {
            self.overhang = Some(Overhang { block, extent, key });
        } else {
            open.extents[extent].entry = Some(entry);
            (self.table[entry], self.owners[entry]) = ([end, base], [block, extent]);
        }
        address.wrapping_add(base)
    }
}

impl Buffer for CombiningBuffer {
    fn access(&mut self, miss @ &Miss { handle, address, ref object, .. }: &Miss) -> Served {
        if self.is_outnumbered {
            self.begin_log();
        }
        if let Some(log) = &mut self.log {
            return log.access(miss);
        }
        if address + handle.width() > object.end {
            return Served::Refused;
        }
        // SAFETY: this is the state that the section's slots hold.
        let key = self.has_keys.then(|| handle.edit(|slot| unsafe { slot.buffer.combining.key }));
        Served::At(self.append(address, handle.width(), key))
    }

    fn release(&mut self) {
        if let Some(log) = &mut self.log {
            log.release();
            return self.release_overflow();
        }
        let _signals = SignalMask::block();
        self.send_all();
        while self.sent.iter().any(|group| group.has_readers) {
            self.finish_group();
        }
        self.release_overflow();
        // This thread may not look at the others again for long.
        self.sent.iter_mut().for_each(|group| group.load = None);
    }

    fn clear(&mut self) {
        self.release();
    }
}
