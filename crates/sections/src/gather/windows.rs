//! Windows: the bytes that follow a straggler's record, fetched with it.
//!
//! A probe of a hash table that has not found its key goes on a little further along the table. Few probes do, but each of their
//! steps costs the whole batch a round, and so a send to every lender. With a window, such a probe takes its next steps at once.
//! A gather uses windows only while they serve (journal/sections-stragglers.md).

use std::ops::Range;

use farside_abi::{GatherEntry, MAX_WIDTH, Order};
use rustc_hash::FxHashMap;

use super::records::Records;
use crate::buffers::memory::BufferMemory;
use crate::buffers::transfer::straddles;
use crate::counters::Counters;
use crate::job::Job;

/// A window starts at its record. This is five further steps of a Swiss table's probe, or sixteen of a linear one.
const WINDOW_BYTES: usize = MAX_WIDTH;
/// A window with no room for three further records would save too few rounds.
pub(super) const MAX_RECORD_BYTES: usize = WINDOW_BYTES / 4;
/// A batch has a window for each this many of its records, which adds a fifth to its memory.
const RECORDS_PER_WINDOW: usize = 32;
/// Windows have paid if one in this many has served a further record.
const PAYING_DIVISOR: usize = 16;

/// The windows of one batch.
pub(super) struct Windows {
    pub records: Records,
    capacity: usize,
    /// By iteration: the last window that it has been given.
    latest: FxHashMap<usize, GatherEntry>,
    /// How many further records they have served.
    hits: usize,
    /// Last, so that it outlives the requests.
    _memory: BufferMemory,
}

impl Windows {
    /// The windows for a batch of up to so many records.
    pub fn new(job: &Job, batch_records: usize, counters: &'static Counters) -> Option<Self> {
        let capacity = (batch_records / RECORDS_PER_WINDOW).next_multiple_of(16);
        let memory = BufferMemory::new(job, Records::bytes_for(capacity, WINDOW_BYTES, false))?;
        // SAFETY: `memory` has that size, starts a page, and is dropped last.
        let records = unsafe { Records::new(job, memory.address(), capacity, WINDOW_BYTES, false, counters)? };
        Some(Self { records, capacity, latest: FxHashMap::default(), hits: 0, _memory: memory })
    }

    pub fn is_empty(&self) -> bool {
        self.latest.is_empty()
    }

    /// Whether a round of so many wants is to have windows. It must leave some to those that go on beyond theirs.
    pub fn has_room_for(&self, wants: usize) -> bool {
        wants <= (self.capacity - self.records.used()) / 4 * 3
    }

    /// Requests a window for each want that has no place yet, and gives it one. There is room for all. A window must start in
    /// `claimed_starts`, which are those of the records in a claimed range, and end in it too. Other wants are left as they are.
    pub fn request(&mut self, wants: &mut [GatherEntry], orders: &[Order], claimed_starts: &Range<usize>) {
        let fits = |want: &GatherEntry| {
            let is_claimed = claimed_starts.start <= want.record && want.record + WINDOW_BYTES <= claimed_starts.end;
            want.place == 0 && is_claimed && !straddles(want.record, WINDOW_BYTES)
        };
        let served: Vec<usize> = (0..wants.len()).filter(|&index| fits(&wants[index])).collect();
        let mut windows: Vec<GatherEntry> = served.iter().map(|&index| wants[index]).collect();
        self.records.request(&mut windows, drop);
        for (index, window) in served.into_iter().zip(windows) {
            wants[index] = window;
            self.latest.insert(orders[index].iteration(), window);
        }
    }

    /// The place of a record, if it lies in the last window of the iteration at `order`. All windows have arrived.
    pub fn find(&mut self, record: usize, record_bytes: usize, order: Order) -> Option<usize> {
        let window = self.latest.get(&order.iteration())?;
        let distance = record.checked_sub(window.record).filter(|distance| distance + record_bytes <= WINDOW_BYTES)?;
        self.hits += 1;
        Some(window.place + distance)
    }

    /// Whether the batch's windows have been worth their bytes. `None` if there were too few to tell.
    pub fn have_paid(&self) -> Option<bool> {
        let windows = self.records.used();
        (self.hits > 0 || windows >= PAYING_DIVISOR).then_some(self.hits * PAYING_DIVISOR >= windows)
    }

    /// Forgets every window.
    pub fn clear(&mut self) {
        self.records.clear();
        self.latest.clear();
        self.hits = 0;
    }
}
