//! Hashed gathers: aligned records, found by their addresses.
//!
//! A trace suits a loop that uses each record once, in the order in which its slice did. A merge of two lists, a walk
//! along a chain and an update of a table do not, so their records go in a [set], whose index compiled code probes. In
//! `counts[key] += 1`, say, the load finds the record that holds `counts[key]`, and points its view at it. The store
//! finds the same record, and marks its bytes. If the key comes again, so does the record, with the new count.
//!
//! Records stay until the set is full, so a hot one is seldom fetched. The marked bytes drain when the set is emptied.
//! A gather that only loads is double-buffered. One that stores keeps its last set while that drains, so that the next
//! fetch need not wait: a record that is wanted again is inherited from there, whatever the lenders have sent.

pub mod set;

use std::ops::Range;

use farside_abi::{MAX_WIDTH, Section};
use farside_governor::budget::Use;
use farside_governor::runs::Runs;

use self::set::HashedSet;
use super::records::MAX_RECORDS;
use crate::buffers::pipeline::Pipeline;
use crate::buffers::{Ahead, Batched, Buffer, Miss, Served, copy};
use crate::counters::Counters;
use crate::handle::AccessHandle;
use crate::job::Job;

/// The smallest set. It holds the widest access several times over, even in records of one byte.
const MIN_RECORDS: usize = 4 * MAX_WIDTH;
/// Slices leave room for a few misses, each of which would otherwise empty the set.
const SPARE_RECORDS: usize = 128;
/// A round that wants at most this fraction of its batch's records costs little more than its round trip.
const SMALL_ROUND_DIVISOR: usize = 4;
/// Such a round also fetches this much after each record that continues a run, to spare a long probe further rounds.
const ONWARD_BYTES: usize = 256;
/// The largest set of a gather that stores. Its marks and its outbox must fit in the processor's cache too.
const MAX_STORED_RECORDS: usize = 16 << 10;
/// The most bytes in a set. More would not stay in the processor's cache between their arrival and their use.
const MAX_DATA_BYTES: usize = 2 << 20;

pub(crate) struct HashedGather {
    job: &'static Job,
    counters: &'static Counters,
    handles: Vec<AccessHandle>,
    record_bytes: usize,
    stores: bool,
    set: Pipeline<HashedSet>,
    former: Option<Former>,
    demand: Demand,
    runs: Runs,
    /// For an access that straddles records.
    joined: Box<[u8; MAX_WIDTH]>,
    /// The bytes that a store has left in `joined`. Until they are committed the access slots are closed, so that no
    /// access can pass them.
    uncommitted: Option<Range<usize>>,
}

/// The set that a gather which stores had before its present one, or else an empty one.
///
/// **Invariant:** it has drained and been emptied before the present one drains or is emptied.
struct Former {
    set: HashedSet,
    is_unsent: bool,
}

/// What a batch has asked of its set.
#[derive(Clone, Copy, Default)]
struct Demand {
    iterations: usize,
    /// The records that it has added.
    records: usize,
    overflowed: bool,
}

impl HashedGather {
    pub fn new(
        job: &'static Job,
        section: &Section,
        handles: &[AccessHandle],
        counters: &'static Counters,
    ) -> Option<Self> {
        let (record_bytes, stores) = (section.record_bytes as usize, handles.iter().any(|handle| handle.stores()));
        if !record_bytes.is_power_of_two() || record_bytes > MAX_WIDTH {
            return None;
        }
        counters.set_unit_bytes(record_bytes);
        let gather = Self {
            job,
            counters,
            handles: handles.to_vec(),
            record_bytes,
            stores,
            set: Pipeline::new(HashedSet::new(job, record_bytes, stores, MIN_RECORDS, counters)?),
            former: None,
            demand: Demand::default(),
            runs: Runs::NONE,
            joined: Box::new([0; MAX_WIDTH]),
            uncommitted: None,
        };
        gather.open_slots();
        Some(gather)
    }

    fn open_slots(&self) {
        self.set.show_to(&self.handles);
    }

    fn is_budget_ample(&self) -> bool {
        let (usage, budget_bytes) = (self.job.cache.usage(), self.job.cache.budget_bytes());
        usage.pinned_bytes + usage.buffer_bytes < Use::AmpleHashedGather.most_bytes(budget_bytes)
    }

    /// The largest set that the budget allows.
    fn most_records(&self) -> usize {
        let purpose = if self.is_budget_ample() { Use::AmpleHashedGather } else { Use::HashedGather };
        let bytes = self.job.most_bytes(purpose) / if self.stores { 1 } else { 2 };
        let records = bytes / HashedSet::bytes_per_record(self.record_bytes, self.stores);
        records
            .min(MAX_DATA_BYTES / self.record_bytes)
            .clamp(MIN_RECORDS, if self.stores { MAX_STORED_RECORDS } else { MAX_RECORDS })
    }

    /// Empties a set that has too little room for `records`. Each time that it does, the set grows if it may.
    fn make_room(&mut self, records: usize) {
        if self.set.room() >= records {
            return;
        }
        let capacity = (2 * self.set.capacity.max(records)).min(self.most_records());
        let grows = capacity > self.set.capacity + self.set.capacity / 8;
        self.finish_former();
        if grows || !self.set_aside() {
            self.set.drain();
        }
        if grows {
            self.former = None;
            self.set.records.finish_drains();
            let larger = HashedSet::new(self.job, self.record_bytes, self.stores, capacity, self.counters);
            larger.into_iter().for_each(|larger| *self.set = larger);
        }
        self.set.empty();
        self.open_slots();
    }

    /// Makes the set the former one, if there is room for two. That is empty.
    fn set_aside(&mut self) -> bool {
        if self.former.is_none() && self.stores && self.is_budget_ample() {
            let set = HashedSet::new(self.job, self.record_bytes, true, self.set.capacity, self.counters);
            self.former = set.map(|set| Former { set, is_unsent: false });
            self.receive();
        }
        let Some(former) = self.former.as_mut().filter(|_| !self.set.records.has_failed()) else { return false };
        self.set.records.finish_drains();
        std::mem::swap(&mut former.set, &mut self.set);
        former.is_unsent = true;
        true
    }

    /// Requests the noted records, and starts to drain the former set while they come. False if there are none.
    fn request(&mut self) -> bool {
        let sent = self.set.request();
        self.send_former();
        sent
    }

    fn send_former(&mut self) {
        if let Some(former) = self.former.as_mut().filter(|former| former.is_unsent) {
            former.is_unsent = false;
            self.job.cache.lane().flush();
            former.set.drain();
        }
    }

    fn finish_former(&mut self) {
        self.send_former();
        if self.former.is_some() {
            self.receive();
        }
        if let Some(Former { set, .. }) = self.former.as_mut().filter(|former| former.set.len() > 0) {
            set.records.finish_drains();
            set.empty();
        }
    }

    /// The addresses of the records that an access touches. `None` if they are not all in the object.
    #[inline]
    fn records_of(&self, miss: &Miss) -> Option<Range<usize>> {
        let mask = self.record_bytes - 1;
        let records = miss.address & !mask..(miss.address + miss.handle.width().max(1) + mask) & !mask;
        (miss.object.start <= records.start && records.end <= miss.object.end).then_some(records)
    }

    /// Fetches records that nobody foresaw, and those that are likely to be missed next.
    #[cold]
    fn fetch_now(&mut self, missed: &Range<usize>, object: &Range<usize>) {
        let _miss = self.counters.serve_miss();
        let wished = self.runs.missed(missed, object, self.set.capacity / 3 * self.record_bytes);
        self.request();
        self.make_room((missed.len() + wished.len()) / self.record_bytes);
        for record in missed.clone().step_by(self.record_bytes).chain(wished.clone().step_by(self.record_bytes)) {
            self.set.note(record, object, 0);
        }
        self.set.records.need(missed.start);
        self.request();
        self.receive();
        if self.set.records.has_failed() {
            self.drain_and_empty();
        }
    }

    fn drain_and_empty(&mut self) {
        self.finish_former();
        self.set.drain();
        self.set.empty();
        self.open_slots();
    }

    /// The parts of `bytes` that lie in each record, with that record.
    fn parts(&self, bytes: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> + use<> {
        let record_bytes = self.record_bytes;
        let records = (bytes.start & !(record_bytes - 1)..bytes.end).step_by(record_bytes);
        records.map(move |record| (record, record.max(bytes.start)..(record + record_bytes).min(bytes.end)))
    }

    /// Where the bytes of an access are, if all its `records` are on the set.
    #[inline]
    fn assemble(&mut self, miss: &Miss, records: &Range<usize>) -> Option<usize> {
        if records.len() == self.record_bytes {
            return Some(self.set.find(records.start)? + (miss.address - records.start));
        }
        let joined = self.joined.as_mut_ptr() as usize;
        for (record, part) in self.parts(miss.address..miss.address + miss.handle.width()) {
            let place = self.set.find(record)? + (part.start - record);
            // SAFETY: the part is in the record, and no access is wider than `joined`.
            unsafe { copy(place, joined + (part.start - miss.address), part.len()) };
        }
        Some(joined)
    }

    fn mark(&self, address: usize, place: usize, bytes: usize) {
        if place != address {
            // SAFETY: every buffered byte has its mark.
            unsafe { ((place + self.set.records.marks_distance()) as *mut u8).write_bytes(u8::MAX, bytes) };
        }
    }

    /// Moves the bytes of a straddling store into their records.
    #[inline]
    fn commit(&mut self) {
        let Some(bytes) = self.uncommitted.take() else { return };
        for (record, part) in self.parts(bytes.clone()) {
            let place = self.set.find(record).expect("the store found its records") + (part.start - record);
            // SAFETY: the part is in the record, and the program has stored it to `joined`.
            unsafe { copy(self.joined.as_ptr() as usize + (part.start - bytes.start), place, part.len()) };
            self.mark(part.start, place, part.len());
        }
        self.open_slots();
    }
}

impl Buffer for HashedGather {
    fn access(&mut self, miss: &Miss) -> Served {
        self.commit();
        let Some(records) = self.records_of(miss) else { return Served::Refused };
        let foreseen = self.assemble(miss, &records);
        let fetched = foreseen.or_else(|| {
            self.fetch_now(&records, &miss.object);
            self.assemble(miss, &records)
        });
        let Some(place) = fetched else { return Served::Refused };
        if miss.handle.stores() && records.len() > self.record_bytes {
            self.uncommitted = Some(miss.address..miss.address + miss.handle.width());
            self.handles.iter().for_each(|handle| handle.close());
        } else if miss.handle.stores() {
            self.mark(miss.address, place, miss.handle.width());
        }
        if foreseen.is_some() { Served::At(place) } else { Served::Unpredicted(place) }
    }

    fn access_ahead(&mut self, miss: &Miss, _: bool) -> Ahead {
        self.commit();
        let Some(records) = self.records_of(miss) else { return Ahead::Later };
        if let Some(place) = self.assemble(miss, &records) {
            return Ahead::At(place);
        }
        if records.step_by(self.record_bytes).all(|record| self.set.note(record, &miss.object, SPARE_RECORDS)) {
            return Ahead::Later;
        }
        self.demand.overflowed = true;
        Ahead::Full
    }

    fn release(&mut self) {
        self.commit();
        self.finish_former();
        if self.set.drain() {
            self.set.empty();
            self.open_slots();
        }
        self.set.records.finish_drains();
    }

    fn clear(&mut self) {
        self.release();
        self.set.stages_mut().iter_mut().for_each(HashedSet::empty);
    }

    fn is_unversioned(&self) -> bool {
        self.set.stages().iter().chain(self.former.iter().map(|former| &former.set)).any(|set| set.records.unversioned)
    }

    fn batched(&mut self) -> Option<&mut dyn Batched> {
        Some(self)
    }
}

impl Batched for HashedGather {
    fn begin_batch(&mut self, iterations: usize) {
        self.commit();
        let last = std::mem::replace(&mut self.demand, Demand { iterations, ..Demand::default() });
        if self.set.has_lost_a_record(self.job.cache) {
            self.drain_and_empty();
        }
        let expected = last.records * iterations / last.iterations.max(1);
        self.make_room(if last.overflowed { self.set.capacity + 1 } else { expected * 3 / 2 + 2 * SPARE_RECORDS });
    }

    fn select(&mut self, stage: usize) -> bool {
        // A store would have to change every batch.
        let make = |first: &HashedSet| {
            (!self.stores).then(|| HashedSet::new(self.job, self.record_bytes, false, first.capacity, self.counters))?
        };
        self.set.select(stage, make, |set| set.show_to(&self.handles))
    }

    fn promote(&mut self) {
        self.set.promote(|set| set.show_to(&self.handles));
    }

    fn send(&mut self) -> bool {
        self.commit();
        let before = self.set.len();
        if self.set.noted() <= self.demand.records / SMALL_ROUND_DIVISOR {
            self.set.note_onwards(ONWARD_BYTES, SPARE_RECORDS);
        }
        let sent = self.request();
        self.demand.records += self.set.len() - before;
        sent
    }

    fn has_arrived(&self) -> bool {
        self.set.records.has_arrived() && (self.former.is_none() || self.set.has_inherited())
    }

    fn receive(&mut self) {
        self.set.records.wait();
        self.former.iter_mut().for_each(|former| self.set.inherit(&mut former.set));
    }
}
