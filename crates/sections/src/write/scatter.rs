//! Scatters: random stores that nothing in the nest reads. They are [logged](super::log), and nothing is fetched.
//!
//! The loop sends its log when that is full, and at a release. A relaxed atomic store must become visible even if neither
//! ever happens, so a log that may hold such stores is also [watched](super::overdue) by another thread.
//!
//! That thread also sends the full logs of a loop that runs alone, as when a library transposes a matrix: sorting and sending
//! them takes longer than filling them, and the job's other cores are idle (journal/why-loops-forfeit-the-plan.md).

use std::ops::Range;
use std::sync::Arc;

use farside_abi::Effect;
use farside_governor::budget::Use;
use parking_lot::Mutex;

use super::log::Log;
use super::overdue;
use super::overdue::Watched;
use crate::buffers::outbox::Outbox;
use crate::buffers::{Buffer, Miss, Served};
use crate::counters::Counters;
use crate::handle::AccessHandle;
use crate::job::Job;

/// The most stores in a log: enough for a few thousand to each lender.
const MAX_ELEMENTS: usize = 32 << 10;
/// The most bytes of values in a log, so that it stays in the processor's cache.
const MAX_LOG_BYTES: usize = 1 << 20;

/// Compiled code appends to the log without this lock.
pub(crate) struct Scatter(Arc<Mutex<Stores>>);

struct Stores {
    outbox: Outbox,
    log: Log,
    /// The entries that were left for the watcher. Whoever next sends anything sends these first.
    left: Range<usize>,
    /// The loop has emptied the log since the watcher last looked, so what is there now is recent.
    was_emptied: bool,
}

// SAFETY: the watcher uses only the outbox, whose requests any thread may wait for, and the published part of the log.
unsafe impl Send for Stores {}

impl Scatter {
    pub fn new(job: &Job, handles: &[AccessHandle], counters: &'static Counters) -> Option<Self> {
        Self::with_width(job, Log::width_of(handles)?, handles, counters)
    }

    /// One that compiled code does not see. Its stores are plain.
    pub fn hidden(job: &Job, width: usize, counters: &'static Counters) -> Option<Self> {
        Self::with_width(job, width, &[], counters)
    }

    fn with_width(job: &Job, width: usize, handles: &[AccessHandle], counters: &'static Counters) -> Option<Self> {
        let capacity =
            (job.most_bytes(Use::WriteLog) / (3 * width + 48)).min(MAX_LOG_BYTES / width).clamp(64, MAX_ELEMENTS);
        counters.set_unit_bytes(width);
        let outbox = Outbox::new(job, capacity, width, None, counters)?.overflowing();
        let is_atomic = handles.iter().any(|handle| handle.access.effect == Effect::AtomicStore);
        let log = Log::new(job, handles, width, capacity)?;
        let stores = Arc::new(Mutex::new(Stores { outbox, log, left: 0..0, was_emptied: false }));
        (overdue::watch(Arc::downgrade(&stores) as _) || !is_atomic).then_some(Self(stores))
    }
}

impl Stores {
    /// Empties the log, and leaves its entries to be sent.
    fn turn_log(&mut self) {
        self.send_left();
        (self.left, self.was_emptied) = (self.log.take(), true);
    }

    fn send_left(&mut self) {
        let left = std::mem::take(&mut self.left);
        if !left.is_empty() {
            // SAFETY: half of the log holds at most `capacity` of the program's stores.
            unsafe { self.outbox.send(self.log.entries(left)) };
        }
    }
}

impl Watched for Mutex<Stores> {
    fn send_overdue(&self) {
        let mut stores = self.lock();
        stores.send_left();
        if !std::mem::take(&mut stores.was_emptied) {
            stores.left = stores.log.take_published();
            stores.send_left();
            stores.outbox.wait_for_memory();
        }
    }
}

impl Buffer for Scatter {
    fn access(&mut self, miss: &Miss) -> Served {
        let mut stores = self.0.lock();
        if stores.log.is_full() {
            stores.turn_log();
            if !overdue::offer_work() {
                stores.send_left();
            }
        }
        stores.log.push(miss.address, &miss.object).map_or(Served::Refused, Served::At)
    }

    fn release(&mut self) {
        let mut stores = self.0.lock();
        stores.turn_log();
        stores.send_left();
        stores.outbox.wait();
    }

    fn clear(&mut self) {
        self.release();
        self.0.lock().log.close();
    }
}
