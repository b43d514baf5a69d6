//! Scatters: random stores that nothing in the nest reads. They are [logged](super::log), and nothing is fetched.
//!
//! The loop sends its log when that is full, and at a release. A relaxed atomic store must become visible even if neither
//! ever happens, so a log that may hold such stores is also [watched](super::overdue) by another thread.

use std::sync::Arc;

use farside_abi::Effect;
use farside_governor::budget::Use;
use parking_lot::Mutex;

use super::log::Log;
use super::overdue;
use super::overdue::Watched;
use crate::buffers::outbox::{Element, Outbox};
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
    /// The loop has emptied the log since the watcher last looked, so what is there now is recent.
    was_emptied: bool,
}

// SAFETY: the watcher uses only the outbox, whose requests any thread may wait for, and the published part of the log.
unsafe impl Send for Stores {}

impl Scatter {
    pub fn new(job: &Job, handles: &[AccessHandle], counters: &'static Counters) -> Option<Self> {
        let width = Log::width_of(handles)?;
        let capacity =
            (job.most_bytes(Use::WriteLog) / (2 * width + 40)).min(MAX_LOG_BYTES / width).clamp(64, MAX_ELEMENTS);
        counters.set_unit_bytes(width);
        let outbox = Outbox::new(job, capacity, width, None, counters)?;
        let is_atomic = handles.iter().any(|handle| handle.access.effect == Effect::AtomicStore);
        let stores =
            Arc::new(Mutex::new(Stores { outbox, log: Log::new(job, handles, capacity)?, was_emptied: false }));
        (!is_atomic || overdue::watch(Arc::downgrade(&stores) as _)).then_some(Self(stores))
    }
}

impl Stores {
    fn empty(&mut self) {
        self.was_emptied = true;
        let stores = self.log.take();
        self.send(stores);
    }

    fn send(&mut self, stores: impl ExactSizeIterator<Item = Element> + Clone) {
        if stores.len() > 0 {
            // SAFETY: the log holds at most `capacity` of the program's stores.
            unsafe { self.outbox.send(stores) };
        }
    }
}

impl Watched for Mutex<Stores> {
    fn send_overdue(&self) {
        let mut stores = self.lock();
        if !std::mem::take(&mut stores.was_emptied) {
            let overdue = stores.log.take_published();
            stores.send(overdue);
            stores.outbox.wait();
        }
    }
}

impl Buffer for Scatter {
    fn access(&mut self, miss: &Miss) -> Served {
        let mut stores = self.0.lock();
        if stores.log.is_full() {
            stores.empty();
        }
        stores.log.push(miss.address, &miss.object).map_or(Served::Refused, Served::At)
    }

    fn release(&mut self) {
        let mut stores = self.0.lock();
        stores.empty();
        stores.outbox.wait();
    }

    fn clear(&mut self) {
        self.release();
        self.0.lock().log.close();
    }
}
