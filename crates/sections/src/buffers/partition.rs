//! Partitions: appends to hundreds of cursors. They are [logged](super::log), and dealt out to [cursors](super::cursor)
//! a batch at a time.
//!
//! Each such append misses the processor's cache twice, in the table and in its line. A processor overlaps those misses
//! only in a loop that is much shorter than the program's own, with its checks, can be.

use super::cursor::Cursors;
use super::log::Log;
use super::{Ask, Buffers, Served};
use crate::job::Job;
use crate::port::Port;
use crate::tally::Tally;

/// Stays in the first-level cache.
const LOG_BYTES: usize = 8 << 10;

pub(super) struct Partition {
    log: Log,
    cursors: Cursors,
}

impl Partition {
    pub fn new(job: &'static Job, ports: &[Port], tally: &'static Tally) -> Option<Self> {
        let capacity = LOG_BYTES / (size_of::<usize>() + Log::width_of(ports)?);
        Some(Self { log: Log::new(job, ports, capacity)?, cursors: Cursors::new(job, &[], tally)? })
    }

    fn deal(&mut self) {
        let stores = self.log.take();
        // SAFETY: the program has stored them, each within one line of a claimed object.
        unsafe {
            match self.log.width {
                4 => self.cursors.append_all(stores, 4),
                8 => self.cursors.append_all(stores, 8),
                16 => self.cursors.append_all(stores, 16),
                width => self.cursors.append_all(stores, width),
            }
        }
    }
}

impl Buffers for Partition {
    fn access(&mut self, ask: &Ask) -> Served {
        if self.log.is_full() {
            self.deal();
        }
        self.log.push(ask.address, &ask.object).map_or(Served::Refused, Served::At)
    }

    fn release(&mut self) {
        self.deal();
        self.cursors.release();
    }

    fn clear(&mut self) {
        self.release();
        self.log.close();
    }

    fn prefers_tile(&self) -> bool {
        self.cursors.prefers_tile()
    }
}
