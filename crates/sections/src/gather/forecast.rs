//! Forecasts: records that an earlier loop's slice has fetched for a gather, in the order in which the gather should
//! want them.
//!
//! Each of that slice's batches fills one [buffer](super::batch). The gather's own wants are matched against those by
//! address, and what is found is not requested again. The buffers are under the gather's claims, and are cleared with
//! it.
//!
//! Once a forecast has held all that the gather's slice wanted, the loop *follows* it: its accesses step along the forecast's
//! traces, and its own slice rests until one of them misses.

use std::collections::VecDeque;

use farside_abi::{GatherEntry, View};
use farside_governor::backoff::Backoff;

use super::batch::{BatchBuffer, Full, MIN_RECORDS, Source};
use super::trace::NEAR_ENTRIES;
use crate::buffers::pipeline::Pipeline;
use crate::buffers::{Ahead, Batched, Miss};
use crate::counters::Counters;
use crate::handle::{AccessHandle, Side};
use crate::job::Job;

/// The batches that are kept for the gather. It lags the earlier loop by less than one, so it uses at most two.
const MAX_READY: usize = 2;

pub(crate) struct Forecast {
    job: &'static Job,
    counters: &'static Counters,
    handles: Vec<AccessHandle>,
    record_bytes: usize,
    /// How many the nest has.
    gathers: usize,
    filling: Pipeline<Option<BatchBuffer>>,
    /// Oldest first. The gather's trace may point into any of them.
    ready: VecDeque<BatchBuffer>,
    spare: Vec<BatchBuffer>,
    /// The batch and the entry that the gather should want next.
    next: (usize, usize),
    /// The records and the iterations of the last batch.
    last: (usize, usize),
    /// It held all of the gather's last wants.
    is_exact: bool,
    /// The loop follows the batch `next.0`, whose cursor then stands for `next.1`.
    is_followed: bool,
    following: Backoff,
}

impl Forecast {
    pub fn new(
        job: &'static Job,
        (record_bytes, gathers): (usize, usize),
        handles: Vec<AccessHandle>,
        counters: &'static Counters,
    ) -> Self {
        let (filling, ready, spare, next) = Default::default();
        let (is_exact, is_followed, following) = Default::default();
        Self {
            job,
            counters,
            handles,
            record_bytes,
            gathers,
            filling,
            ready,
            spare,
            next,
            last: (1, 1),
            is_exact,
            is_followed,
            following,
        }
    }

    pub fn is_followed(&self) -> bool {
        self.is_followed
    }

    /// Points the loop's accesses at the forecast, if that is likely to pay. The gather's own trace must then be emptied.
    pub fn lead(&mut self, accesses: &[AccessHandle]) -> bool {
        self.is_followed =
            std::mem::take(&mut self.is_exact) && self.next.0 < self.ready.len() && self.following.take_chance();
        if self.is_followed {
            self.ready[self.next.0].trace.set_passed(self.next.1);
            self.ready[self.next.0].show_to(accesses);
        }
        self.is_followed
    }

    /// Finds a record for a loop that follows. At the end of a batch it leads the accesses on to the next.
    pub fn find_for_follower(&mut self, record: usize, accesses: &[AccessHandle]) -> Option<usize> {
        loop {
            let trace = &mut self.ready[self.next.0].trace;
            let found = trace.find_near(record);
            if found.is_some() || trace.passed() + NEAR_ENTRIES < trace.len() || self.next.0 + 1 == self.ready.len() {
                return found;
            }
            self.spare.extend(self.ready.drain(..=self.next.0));
            self.next = (0, 0);
            self.ready[0].show_to(accesses);
            self.following.succeed();
        }
    }

    /// Ends the following, if there is any. The accesses must then be pointed at the gather's own trace.
    pub fn stop_leading(&mut self) {
        if std::mem::take(&mut self.is_followed) {
            self.next.1 = self.ready[self.next.0].trace.passed();
            self.following.fail();
        }
    }

    /// Frees the batches that the gather has passed. Its trace is empty.
    pub fn reclaim(&mut self) {
        let passed = self.next.0.max(self.ready.len().saturating_sub(MAX_READY));
        self.spare.extend(self.ready.drain(..passed));
        self.next = (0, if passed == self.next.0 { self.next.1 } else { 0 });
    }

    /// Looks for the first of `wants` a little further on, and at the start of each later batch.
    fn find_again(&mut self, wants: &[GatherEntry]) -> bool {
        let is_used_up = self.is_used_up();
        let found = self.ready.iter_mut().enumerate().skip(self.next.0).find_map(|(number, batch)| {
            let (entries, from) = (batch.trace.entries(), if number == self.next.0 { self.next.1 } else { 0 });
            // A hot record is all over a trace, so leaving a batch that has not been used up takes a second match.
            let proof = if number == self.next.0 || is_used_up { 1 } else { 2 };
            let matches = |&entry: &usize| {
                entries[entry..].iter().zip(wants).take(proof).all(|(entry, want)| entry.record == want.record)
            };
            Some((number, (from..entries.len().min(from + NEAR_ENTRIES)).find(matches)?))
        });
        found.map(|next| self.next = next).is_some()
    }

    fn is_used_up(&self) -> bool {
        self.ready.get(self.next.0).is_none_or(|batch| self.next.1 == batch.trace.len())
    }

    fn batches(&self) -> impl Iterator<Item = &BatchBuffer> {
        self.filling.stages().iter().flatten().chain(&self.ready)
    }

    fn set_filling(&mut self, batch: Option<BatchBuffer>) -> Option<BatchBuffer> {
        show(batch.as_ref(), &self.handles);
        std::mem::replace(&mut *self.filling, batch)
    }
}

/// Points the slice's accesses at the batch that it fills, if there is one.
fn show(batch: Option<&BatchBuffer>, handles: &[AccessHandle]) {
    handles.iter().for_each(|handle| handle.close());
    if let Some(batch) = batch {
        batch.show_to(handles);
    }
}

impl Source for Forecast {
    fn serve(&mut self, wants: &mut [GatherEntry]) -> Vec<usize> {
        // They were written a batch ago, and have left the processor's cache.
        if let Some(batch) = self.ready.get_mut(self.next.0) {
            batch.trace.prefetch(self.next.1..self.next.1 + wants.len());
        }
        let (mut unpredicted, mut index) = (Vec::new(), 0);
        while index < wants.len() {
            let entries =
                self.ready.get_mut(self.next.0).map_or(&[][..], |batch| &batch.trace.entries()[self.next.1..]);
            let pairs = wants[index..].iter_mut().zip(entries).take_while(|(want, entry)| want.record == entry.record);
            let run = pairs.map(|(want, entry)| want.place = entry.place).count();
            (index, self.next.1) = (index + run, self.next.1 + run);
            if index < wants.len() && !self.find_again(&wants[index..]) {
                unpredicted.push(index);
                index += 1;
            }
        }
        self.is_exact = unpredicted.is_empty() && (self.is_exact || !wants.is_empty());
        unpredicted
    }
}

impl Forecast {
    pub fn access_ahead(&mut self, miss: &Miss) -> Ahead {
        let record = miss.address - miss.handle.access.offset as usize;
        let Some(batch) = &mut *self.filling else {
            // The slice takes the object for pinned, and asks no more in this batch.
            miss.handle
                .set_view(Side::Runahead, View { low: miss.object.start, span: miss.object.len(), ..View::default() });
            return Ahead::Later;
        };

        batch
            .access_ahead(record, miss.order, &BatchBuffer::starts_in(&miss.object, self.record_bytes))
            .map_or_else(|Full| Ahead::Full, |_| Ahead::Later)
    }

    pub fn clear(&mut self) {
        show(None, &self.handles);
        let filling = self.filling.stages_mut().iter_mut().filter_map(Option::take);
        self.spare.extend(self.ready.drain(..).chain(filling));
        (self.next, self.is_exact, self.is_followed) = ((0, 0), false, false);
    }

    pub fn is_unversioned(&self) -> bool {
        self.batches().any(BatchBuffer::is_unversioned)
    }
}

impl Batched for Forecast {
    fn begin_batch(&mut self, iterations: usize) {
        let old = self.set_filling(None).or_else(|| self.spare.pop());
        if self.ready.len() > MAX_READY {
            return self.spare.extend(old);
        }
        let records = (self.last.0 * iterations / self.last.1).max(iterations);
        let most = BatchBuffer::most_records(self.job, self.record_bytes, self.gathers);
        let capacity = BatchBuffer::capacity_for(records, most);
        let mut batch = old.filter(|old| old.suits(records, most));
        // A smaller buffer makes the batch shorter. Without one, the gather would wait for every fetch.
        let mut capacities = std::iter::successors(Some(capacity), |&it| (it / 2 >= MIN_RECORDS).then_some(it / 2));
        if batch.is_none() {
            batch = capacities.find_map(|it| BatchBuffer::new(self.job, self.record_bytes, it, self.counters));
        }
        if let Some(batch) = &mut batch {
            batch.empty(0);
            (batch.iterations, batch.overflowed) = (iterations, false);
        }
        self.set_filling(batch);
    }

    fn room_iterations(&self) -> usize {
        self.filling.as_ref().map_or(usize::MAX, |batch| batch.room_iterations(self.last.0, self.last.1))
    }

    fn shorten(&mut self, iterations: usize) {
        if let Some(batch) = &mut *self.filling {
            batch.iterations = iterations;
        }
    }

    fn select(&mut self, stage: usize) -> bool {
        self.filling.select(stage, |_| Some(None), |batch| show(batch.as_ref(), &self.handles))
    }

    fn promote(&mut self) {
        self.filling.promote(|batch| show(batch.as_ref(), &self.handles));
    }

    fn send(&mut self) -> bool {
        self.filling.as_mut().is_some_and(|batch| batch.request(None))
    }

    fn end_round(&mut self) {
        if let Some(batch) = &mut *self.filling {
            batch.trace.end_round();
        }
    }

    /// The slice never looks at a forecast's records, so the wants of all its rounds can go together.
    fn can_wait(&self) -> bool {
        true
    }

    fn seal(&mut self) {
        let Some(mut batch) = self.set_filling(None) else { return };
        batch.seal();
        self.last = (batch.used() << u32::from(batch.overflowed), batch.iterations);
        self.ready.push_back(batch);
    }

    fn has_trace(&self) -> bool {
        true
    }

    fn has_arrived(&self) -> bool {
        self.filling.as_ref().is_none_or(BatchBuffer::has_arrived)
    }

    fn receive(&mut self) {
        self.filling.iter_mut().for_each(BatchBuffer::wait);
    }
}
