//! Growth logs: appends to any number of vectors, with the copies and frees by which those grow.
//!
//! In `for (u, v) in edges { lists[u].push(v) }` each append is a store to a random address, which compiled code logs. When a
//! list is full, the program copies it to a larger block and frees the old one. That copy would wait for the log to drain, and
//! then for a read. So it is logged too. When the log is full, one round fetches the sources of all its [copies], which are
//! made locally and sent along with the stores.
//!
//! A block that the program frees goes back to the heap only when all that was logged before the free has reached its home.
//! Until then nobody can be given it, so nobody can change a copy's source, or be overwritten by a late store.

mod copies;
mod stores;

use farside_abi::SECTOR_BYTES;
use farside_governor::budget::Use;

use self::copies::Copies;
use self::stores::Stores;
use crate::buffers::transfer::straddles;
use crate::buffers::{Buffer, Growing, Miss, Served};
use crate::counters::Counters;
use crate::handle::AccessHandle;
use crate::job::Job;

pub(crate) struct GrowthLog {
    stores: Stores,
    copies: Copies,
    /// How many blocks the program has freed during the batch that is in flight, and during the present one.
    sent_frees: usize,
    frees: usize,
    /// The size of the latter.
    freed_bytes: usize,
}

impl GrowthLog {
    pub fn new(job: &Job, handles: &[AccessHandle], counters: &'static Counters) -> Option<Self> {
        let bytes = job.most_bytes(Use::WriteLog);
        let (stores, copies) = (Stores::new(job, handles, bytes, counters)?, Copies::new(job, bytes, counters)?);
        Some(Self { stores, copies, sent_frees: 0, frees: 0, freed_bytes: 0 })
    }

    fn send(&mut self) {
        self.wait();
        self.copies.make(&self.stores);
        self.stores.send();
        self.copies.send();
        (self.sent_frees, self.frees, self.freed_bytes) = (self.frees, 0, 0);
    }

    fn wait(&mut self) {
        self.stores.wait();
        self.copies.wait();
        self.sent_frees = 0;
    }
}

impl Growing for GrowthLog {
    fn copy(&mut self, mut from: usize, mut to: usize, bytes: usize) {
        let end = from + bytes;
        while from < end {
            let taken_bytes = self.copies.push(self.stores.len(), from..end, to);
            (from, to) = (from + taken_bytes, to + taken_bytes);
            if from < end {
                self.send();
            }
        }
    }

    fn note_free(&mut self, bytes: usize) {
        (self.frees, self.freed_bytes) = (self.frees + 1, self.freed_bytes + bytes.max(SECTOR_BYTES));
        if self.freed_bytes > self.copies.capacity_bytes() {
            self.send();
        }
    }

    fn held_frees(&self) -> usize {
        self.sent_frees + self.frees
    }
}

impl Buffer for GrowthLog {
    fn access(&mut self, miss: &Miss) -> Served {
        if straddles(miss.address, miss.handle.width()) {
            return Served::Refused;
        }
        if self.stores.is_full() {
            self.send();
        }
        self.stores.claim_line(miss.address, &miss.object);
        Served::At(self.stores.push(miss.address, miss.handle.width()))
    }

    fn release(&mut self) {
        self.send();
        self.wait();
    }

    fn clear(&mut self) {
        self.release();
        self.stores.forget_claims();
    }

    fn growth_log(&mut self) -> Option<&mut dyn Growing> {
        Some(self)
    }
}
