//! In-order gathers: records that a loop only reads, in the order in which its slice did.
//!
//! The slice wants records by appending them to the [trace](super::trace), and at the end of its round they are
//! [requested](super::records). The loop then finds them there in order. Records that the slice did not foresee go to a
//! [table](super::table) instead.

use std::ops::Range;

use farside_abi::{MAX_WIDTH, Section};
use farside_governor::backoff::Backoff;
use farside_governor::runs::Runs;

use super::batch::{BatchBuffer, Full, MIN_RECORDS, Source};
use super::claimed::ClaimedLines;
use super::forecast::Forecast;
use super::windows::{self, Windows};
use crate::buffers::pipeline::Pipeline;
use crate::buffers::{Ahead, Batched, Buffer, Miss, Served};
use crate::counters::Counters;
use crate::handle::AccessHandle;
use crate::job::Job;

pub(crate) struct OrderedGather {
    job: &'static Job,
    counters: &'static Counters,
    handles: Vec<AccessHandle>,
    record_bytes: usize,
    /// How many the nest has.
    gathers: usize,
    batch: Pipeline<BatchBuffer>,
    /// How many iterations the batch that began last has room for.
    room_iterations: usize,
    forecast: Option<Forecast>,
    runs: Runs,
    /// The guess that its stragglers go on to records just behind theirs.
    windowing: Backoff,
    /// Made once its accesses are known to alternate between objects.
    claimed: Option<ClaimedLines>,
}

impl OrderedGather {
    pub fn new(
        job: &'static Job,
        section: &Section,
        handles: &[AccessHandle],
        gathers: usize,
        counters: &'static Counters,
    ) -> Option<Self> {
        let record_bytes = section.record_bytes as usize;
        if !(1..=MAX_WIDTH).contains(&record_bytes) || handles.iter().any(|handle| handle.stores()) {
            return None;
        }
        counters.set_unit_bytes(record_bytes);
        let (batch, runs) = (BatchBuffer::new(job, record_bytes, MIN_RECORDS, counters)?, Runs::NONE);
        let (forecasts, handles): (Vec<AccessHandle>, _) =
            handles.iter().partition(|handle| handle.forecaster().is_some());
        let forecast =
            (!forecasts.is_empty()).then(|| Forecast::new(job, (record_bytes, gathers), forecasts, counters));
        let gather = Self {
            job,
            counters,
            handles,
            record_bytes,
            gathers,
            batch: Pipeline::new(batch),
            room_iterations: usize::MAX,
            forecast,
            runs,
            windowing: Backoff::default(),
            claimed: None,
        };
        gather.open_slots();
        Some(gather)
    }

    fn open_slots(&self) {
        self.batch.show_to(&self.handles);
    }

    fn stop_following(&mut self) {
        if let Some(forecast) = &mut self.forecast {
            forecast.stop_leading();
            self.open_slots();
        }
    }

    /// The last batch that its slice has finished: the loop's, or else the one whose buffer is about to be used again.
    fn last_finished(&self) -> &BatchBuffer {
        Some(self.batch.of_loop()).filter(|batch| batch.trace.is_sealed()).unwrap_or(&self.batch)
    }

    /// Whether the next batch is to fetch windows, by what became of the last.
    fn wants_windows(&mut self) -> bool {
        let last = self.last_finished();
        let has_stragglers = last.has_stragglers;
        match last.windows.as_ref().and_then(Windows::have_paid) {
            Some(true) => self.windowing.succeed(),
            Some(false) => self.windowing.fail(),
            None => {}
        }
        // A forecast has the stragglers' records already.
        let may_have = self.forecast.is_none() && self.record_bytes <= windows::MAX_RECORD_BYTES;
        may_have && has_stragglers && self.windowing.take_chance()
    }

    /// The record that holds an access. `None` if it is not all in the object.
    #[inline]
    fn record_of(&self, miss: &Miss) -> Option<usize> {
        let record = miss.address - miss.handle.access.offset as usize;
        (miss.object.start <= record && record + self.record_bytes <= miss.object.end).then_some(record)
    }

    /// Fetches a record that nobody foresaw, and those that are likely to be missed next. To make room, it may end the
    /// batch.
    #[cold]
    fn fetch_now(&mut self, record: usize, object: &Range<usize>) {
        let _miss = self.counters.serve_miss();
        if self.batch.fetch_room() == 0 {
            let capacity = self.batch.capacity;
            self.batch.empty(capacity);
        }
        let most_bytes = (self.batch.fetch_room() - 1) * self.record_bytes;
        let wished = self.runs.missed(&(record..record + self.record_bytes), object, most_bytes);
        self.batch.fetch(record, wished.clone().step_by(self.record_bytes).take(wished.len() / self.record_bytes));
        if self.batch.has_failed() {
            let capacity = self.batch.capacity;
            self.batch.empty(capacity);
        }
    }
}

impl Buffer for OrderedGather {
    fn access(&mut self, miss: &Miss) -> Served {
        let Some(record) = self.record_of(miss) else { return Served::Refused };
        if let Some(forecast) = self.forecast.as_mut().filter(|forecast| forecast.is_followed()) {
            if let Some(place) = forecast.find_for_follower(record, &self.handles) {
                return Served::At(place + (miss.address - record));
            }
            self.stop_following();
        }
        if let Some(place) = self.batch.find(record, miss.order) {
            return Served::At(place + (miss.address - record));
        }
        self.fetch_now(record, &miss.object);
        self.batch
            .find(record, miss.order)
            .map_or(Served::Refused, |place| Served::Unpredicted(place + (miss.address - record)))
    }

    fn access_ahead(&mut self, miss: &Miss, _: bool) -> Ahead {
        let Some(record) = self.record_of(miss) else { return Ahead::Later };
        if let Some(forecast) = self.forecast.as_mut().filter(|_| miss.handle.forecaster().is_some()) {
            return forecast.access_ahead(miss);
        }
        self.claimed.iter_mut().for_each(|claimed| claimed.add(record, &miss.object, &self.handles));
        // With the table, a test of one object's range would only be a branch that no processor predicts.
        let records =
            if self.claimed.is_some() { 0..0 } else { BatchBuffer::starts_in(&miss.object, self.record_bytes) };
        match self.batch.access_ahead(record, miss.order, &records) {
            Ok(place) => place.map_or(Ahead::Later, |place| Ahead::At(place + (miss.address - record))),
            Err(Full) => Ahead::Full,
        }
    }

    fn release(&mut self) {}

    fn clear(&mut self) {
        self.batch.stages_mut().iter_mut().for_each(|batch| batch.empty(batch.used()));
        self.forecast.iter_mut().for_each(Forecast::clear);
        self.stop_following();
        self.claimed.iter_mut().for_each(ClaimedLines::clear);
    }

    fn interleave(&mut self) -> bool {
        self.claimed.get_or_insert_default();
        true
    }

    fn is_unversioned(&self) -> bool {
        self.batch.stages().iter().any(BatchBuffer::is_unversioned)
            || self.forecast.as_ref().is_some_and(Forecast::is_unversioned)
    }

    fn batched(&mut self) -> Option<&mut dyn Batched> {
        Some(self)
    }

    fn forecast(&mut self) -> Option<&mut dyn Batched> {
        Some(self.forecast.as_mut()?)
    }
}

impl Batched for OrderedGather {
    fn begin_batch(&mut self, iterations: usize) {
        self.stop_following();
        let last = self.last_finished();
        let (last_wanted, last_iterations) = (last.wanted(), last.iterations.max(1));
        let records = if last.overflowed { 3 } else { 1 } * last.used() * iterations / last_iterations;
        let wants_windows = self.wants_windows();
        let most = BatchBuffer::most_records(self.job, self.record_bytes, self.gathers);
        if !self.batch.suits(records, most) {
            let capacity = BatchBuffer::capacity_for(records, most);
            BatchBuffer::new(self.job, self.record_bytes, capacity, self.counters)
                .into_iter()
                .for_each(|batch| *self.batch = batch);
            self.open_slots();
        }
        self.batch.empty(records + records / 4);
        let (windows, capacity) = (self.batch.windows.take(), self.batch.capacity);
        if wants_windows {
            self.batch.windows = windows.or_else(|| Windows::new(self.job, capacity, self.counters));
        }
        (self.batch.iterations, self.batch.overflowed) = (iterations, false);
        self.room_iterations = self.batch.room_iterations(last_wanted, last_iterations);
        self.forecast.iter_mut().for_each(Forecast::reclaim);
    }

    fn room_iterations(&self) -> usize {
        self.room_iterations
    }

    fn shorten(&mut self, iterations: usize) {
        self.batch.iterations = iterations;
    }

    fn select(&mut self, stage: usize) -> bool {
        // A forecast's records are reclaimed when a batch begins, so no other batch may be using them.
        let make = |first: &BatchBuffer| {
            self.forecast
                .is_none()
                .then(|| BatchBuffer::new(self.job, self.record_bytes, first.capacity, self.counters))?
        };
        self.batch.select(stage, make, |batch| batch.show_to(&self.handles))
    }

    fn follow_forecast(&mut self) -> bool {
        let Some(forecast) = &mut self.forecast else { return false };
        if !forecast.is_followed() && forecast.lead(&self.handles) {
            self.batch.empty(0);
        }
        forecast.is_followed()
    }

    fn promote(&mut self) {
        self.batch.promote(|batch| batch.show_to(&self.handles));
    }

    fn send(&mut self) -> bool {
        self.batch.request(self.forecast.as_mut().map(|forecast| forecast as &mut dyn Source))
    }

    fn seal(&mut self) {
        self.batch.seal();
    }

    fn has_trace(&self) -> bool {
        true
    }

    fn has_arrived(&self) -> bool {
        self.batch.has_arrived()
    }

    fn receive(&mut self) {
        self.batch.wait();
    }
}
