//! The memory of strands, of their log and of their replies, which is [granted](farside_cache::Room) by the budget.
//!
//! The threads of a loop all grow their windows at once, and by more than the budget's slack between two of its measures.
//! So each borrows before it grows, and has an equal share of one grant.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use farside_cache::{Loan, Room};
use farside_critical::Critical;
use farside_governor::grants::Want;

use crate::job::Job;

/// What all threads together may take out of the budget's slack, so that loops run ahead even where nothing is granted.
const FREE_BYTES: usize = 3 << 20;

static ROOM: OnceLock<Room> = OnceLock::new();
/// The sixteenth of a second in which the grant was last asked for, and in the low half how many threads there were.
static ASKED: AtomicU64 = AtomicU64::new(0);

/// One thread's part.
pub(super) struct Share {
    job: &'static Job,
    room: &'static Room,
    loans: Vec<Loan>,
    free_bytes: usize,
    lent_bytes: usize,
}

impl Share {
    pub fn new(job: &'static Job) -> Self {
        let room = ROOM.get_or_init(|| job.cache.buffers.room());
        Self { job, room, loans: Vec::new(), free_bytes: 0, lent_bytes: 0 }
    }

    /// Asks for so many bytes for each thread, and returns what this one may count on.
    pub fn ask(&mut self, bytes: usize) -> usize {
        let (threads, now) = (self.job.readable.thread_count().max(1), self.job.now());
        let occasion = (16 * now).as_secs() << u32::BITS | threads as u64;
        if ASKED.load(Relaxed) != occasion && ASKED.swap(occasion, Relaxed) != occasion {
            // A thread that cannot run ahead does little but wait.
            self.room.ask(Want { bytes: (threads * bytes).saturating_sub(FREE_BYTES), stake: threads as f64 });
        }
        self.free_bytes = FREE_BYTES / threads;
        self.free_bytes + self.room.granted_bytes() / threads
    }

    /// Whether the thread may have so many bytes. Lines are evicted for them if need be.
    #[inline]
    pub fn covers(&mut self, bytes: usize) -> bool {
        bytes <= self.free_bytes + self.lent_bytes || self.borrow(bytes)
    }

    #[cold]
    fn borrow(&mut self, bytes: usize) -> bool {
        let more_bytes = bytes + bytes / 8 - self.free_bytes - self.lent_bytes;
        let Some(loan) = self.room.lend(more_bytes) else { return false };
        self.loans.push(loan);
        self.lent_bytes += more_bytes;
        true
    }

    /// Whether the grant no longer covers all loans, and this thread has more than its share.
    pub fn is_overdrawn(&self) -> bool {
        let granted_bytes = self.room.granted_bytes();
        self.lent_bytes * self.job.readable.thread_count() > granted_bytes && self.room.used_bytes() > granted_bytes
    }

    /// The thread has freed its memory.
    pub fn give_back(&mut self) {
        self.loans.clear();
        self.lent_bytes = 0;
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let _section = Critical::begin();
        match Job::current() {
            Some(_) => self.give_back(),
            // In a forked child, the budget's lock may be held by a thread that is gone.
            None => std::mem::forget(std::mem::take(&mut self.loans)),
        }
    }
}
