//! The trace, the table and the records of one batch of an in-order gather, in one piece of memory.

use std::ops::Range;

use farside_abi::{GatherEntry, MAX_WIDTH, Order};

use super::records::{MAX_RECORDS, Records};
use super::table::Table;
use super::trace::Trace;
use super::windows::Windows;
use crate::buffers::memory::BufferMemory;
use crate::counters::Counters;
use crate::handle::AccessHandle;
use crate::job::Job;
use crate::mapped::pinned::PINNED;

/// The smallest capacity. A quarter of it, the least that the table holds, covers the widest access in records of one
/// byte.
pub(crate) const MIN_RECORDS: usize = 5 * MAX_WIDTH;
/// The most bytes of records in a batch. More would not stay in the processor's cache between their arrival and their
/// use.
const MAX_DATA_BYTES: usize = 1280 << 10;
/// One part in this many of a buffer is left for a batch that wants more than the last, and for positions that its sort leaves unused.
const SLACK_DIVISOR: usize = 24;
/// A round's wants are stragglers if they are less than one in this many of the batch's so far.
const STRAGGLERS_DIVISOR: usize = 16;

pub(crate) struct BatchBuffer {
    pub capacity: usize,
    pub trace: Trace,
    /// The records that nobody foresaw.
    table: Table,
    records: Records,
    /// Those of its stragglers, if it is to fetch any.
    pub(super) windows: Option<Windows>,
    /// Where a record may start, to lie in the claimed range that the slice has last asked about.
    claimed_starts: Range<usize>,
    /// The iterations of its batch, and whether that ran out of room.
    pub iterations: usize,
    pub overflowed: bool,
    /// A round of that batch has wanted only stragglers.
    pub has_stragglers: bool,
    /// Last, so that it outlives the requests.
    _memory: BufferMemory,
}

/// Records that are local already, and stay where they are until the batch is emptied.
pub(crate) trait Source {
    /// Gives their places to the wants that it has. Returns the indices of the others.
    fn serve(&mut self, wants: &mut [GatherEntry]) -> Vec<usize>;
}

/// There is no room to want another record.
pub(crate) struct Full;

impl BatchBuffer {
    fn table_records(capacity: usize) -> usize {
        (capacity / 16).max(MIN_RECORDS / 4)
    }

    /// The largest batch that the budget allows each of a nest's `gathers`. A gather may have two.
    pub fn most_records(job: &Job, record_bytes: usize, gathers: usize) -> usize {
        /// A record's entry, order and offset, and its share of the table.
        const BOOKKEEPING_BYTES: usize = 26;
        let records =
            job.gather_bytes(gathers, PINNED.needed_bytes(job.now())) / (2 * (BOOKKEEPING_BYTES + record_bytes));
        records.min(MAX_DATA_BYTES / record_bytes).clamp(MIN_RECORDS, MAX_RECORDS)
    }

    /// A capacity with a twelfth or more to spare. It moves in steps, so that batches that vary a little share one.
    pub fn capacity_for(records: usize, most: usize) -> usize {
        (records + records / 12).next_multiple_of(records.next_power_of_two().div_ceil(64)).clamp(MIN_RECORDS, most)
    }

    /// How many iterations it has room for, if an earlier batch of so many `iterations` has wanted so many `records`.
    pub fn room_iterations(&self, records: usize, iterations: usize) -> usize {
        let room_records = self.capacity - self.capacity / SLACK_DIVISOR;
        (room_records * iterations).checked_div(records).unwrap_or(usize::MAX)
    }

    /// Whether it will do for a batch of about so many records, while the budget allows `most`.
    pub fn suits(&self, records: usize, most: usize) -> bool {
        ((records + records / (SLACK_DIVISOR - 1)).min(most - most / 32)..=most + most / 4).contains(&self.capacity)
    }

    pub fn new(job: &Job, record_bytes: usize, capacity: usize, counters: &'static Counters) -> Option<Self> {
        let capacity = capacity.next_multiple_of(16);
        let table = Trace::bytes_for(capacity);
        let records = table + Table::bytes_for(Self::table_records(capacity));
        let memory = BufferMemory::new(job, records + Records::bytes_for(capacity, record_bytes, false))?;
        let start = memory.address();
        // SAFETY: each part has its own bytes of `memory`, which is dropped last.
        let mut batch = unsafe {
            Self {
                capacity,
                trace: Trace::new(start, capacity),
                table: Table::new(start + table, Self::table_records(capacity)),
                records: Records::new(job, start + records, capacity, record_bytes, false, counters)?,
                windows: None,
                claimed_starts: 0..0,
                iterations: 0,
                overflowed: false,
                has_stragglers: false,
                _memory: memory,
            }
        };
        batch.empty(capacity);
        Some(batch)
    }

    /// Points the access slots at its trace.
    pub fn show_to(&self, handles: &[AccessHandle]) {
        handles.iter().for_each(|handle| handle.edit(|slot| slot.buffer.ordered.trace = self.trace.as_ptr()));
    }

    /// The records that its batch needed.
    pub fn used(&self) -> usize {
        self.records.used().max(self.trace.len())
    }

    /// Those of them that its slice accounts for. A loop's misses may fill any buffer, however short its batch.
    pub fn wanted(&self) -> usize {
        self.used().min(self.trace.len() + self.trace.len() / 8)
    }

    /// Forgets every record, and makes room for about `records`.
    pub fn empty(&mut self, records: usize) {
        self.records.clear();
        self.windows.iter_mut().for_each(Windows::clear);
        (self.claimed_starts, self.has_stragglers) = (0..0, false);
        self.trace.clear();
        self.table.reset(Self::table_records(records));
    }

    /// How many records `fetch` has room for.
    pub fn fetch_room(&self) -> usize {
        (self.capacity - self.records.used()).min(self.table.room()).saturating_sub(self.trace.unrequested())
    }

    /// How many more records the slice may want in this round.
    fn room(&self) -> usize {
        let unfetched = (self.capacity - self.records.used()).saturating_sub(self.trace.unrequested());
        (self.capacity - self.trace.len()).min(unfetched)
    }

    #[inline]
    pub fn look_up(&mut self, record: usize) -> Option<usize> {
        (self.table.len() > 0).then(|| self.table.get(record))?
    }

    /// Finds a record for the loop.
    #[inline]
    pub fn find(&mut self, record: usize, order: Order) -> Option<usize> {
        self.trace.find(record, order).or_else(|| self.look_up(record))
    }

    /// Where a record may start, to lie in an object.
    pub fn starts_in(object: &Range<usize>, record_bytes: usize) -> Range<usize> {
        object.start..object.end - record_bytes + 1
    }

    /// Finds a record for the slice, or wants it. Either way it is then the trace's last. It may want those that start
    /// in `records` by itself.
    pub fn access_ahead(&mut self, record: usize, order: Order, records: &Range<usize>) -> Result<Option<usize>, Full> {
        let mut found = self.look_up(record);
        if self.trace.is_sealed() || self.trace.has_just_wanted(record, order) {
            return Ok(found);
        }
        let room = self.room();
        if room == 0 {
            self.overflowed = true;
            return Err(Full);
        }
        self.claimed_starts = records.clone();
        match self.windows.as_mut().filter(|windows| !windows.is_empty()) {
            // The trace stays closed, so that the slice asks here for each record.
            Some(windows) => found = windows.find(record, self.records.record_bytes(), order),
            None => self.trace.open(records, self.trace.len() + room),
        }
        self.trace.push(GatherEntry { record, place: found.unwrap_or(0) }, order);
        Ok(found)
    }

    /// Queues requests for what the round wanted. False if that was nothing.
    pub fn request(&mut self, source: Option<&mut dyn Source>) -> bool {
        let are_stragglers = (1..self.trace.len().div_ceil(STRAGGLERS_DIVISOR)).contains(&self.trace.unrequested());
        self.has_stragglers |= are_stragglers;
        let mut has_windows = false;
        if let Some(windows) = &mut self.windows {
            let (wants, orders) = self.trace.unrequested_entries();
            if are_stragglers && windows.has_room_for(wants.len()) {
                windows.request(wants, orders, &self.claimed_starts);
            }
            has_windows = !windows.is_empty();
        }
        let wants = self.trace.take_round();
        let unplaced: Vec<usize> = match source {
            Some(source) => source.serve(wants),
            None if has_windows => (0..wants.len()).filter(|&index| wants[index].place == 0).collect(),
            None => {
                self.records.request_loosely(wants);
                return !wants.is_empty();
            }
        };
        let mut rest: Vec<_> = unplaced.iter().map(|&index| wants[index]).collect();
        self.records.request(&mut rest, drop);
        unplaced.into_iter().zip(rest).for_each(|(index, entry)| wants[index] = entry);
        !wants.is_empty()
    }

    fn all_records(&self) -> impl Iterator<Item = &Records> {
        std::iter::once(&self.records).chain(self.windows.as_ref().map(|windows| &windows.records))
    }

    /// Whether all that was requested is there.
    pub fn has_arrived(&self) -> bool {
        self.all_records().all(Records::has_arrived)
    }

    /// See [`Records::has_failed`].
    pub fn has_failed(&self) -> bool {
        self.all_records().any(Records::has_failed)
    }

    /// See [`Records::unversioned`].
    pub fn is_unversioned(&self) -> bool {
        self.all_records().any(|records| records.unversioned)
    }

    /// Waits for what was requested.
    pub fn wait(&mut self) {
        self.records.wait();
        if let Some(windows) = &mut self.windows {
            windows.records.wait();
        }
    }

    /// Fetches records that the slice did not foresee, of which the loop is at `needed`. A slice that has not sealed the trace by now
    /// never will.
    pub fn fetch(&mut self, needed: usize, records: impl Iterator<Item = usize>) {
        self.records.need(needed);
        let known = self.table.len();
        records.for_each(|record| _ = self.table.add(record));
        self.records.request(&mut self.table.records()[known..], drop);
        self.seal();
    }

    /// Lets the loop use what the slice has requested.
    pub fn seal(&mut self) {
        self.wait();
        self.trace.seal();
    }
}
