//! Memory that a thread's buffers have borrowed from the budget.

use std::cell::Cell;

use farside_cache::Buffer;

use crate::job::Job;

/// A thread that would hold more than this share of its part of the budget first empties its other frames.
const MOST_PERCENT: usize = 25;

thread_local! {
    static HELD_BYTES: Cell<usize> = const { Cell::new(0) };
}

pub(super) struct Loan(Buffer);

impl Loan {
    pub fn new(job: &Job, bytes: usize) -> Option<Self> {
        if HELD_BYTES.get() + bytes > job.thread_share_bytes() / 100 * MOST_PERCENT {
            job.rest_other_frames();
        }
        let buffer = job.cache.borrow(bytes).or_else(|| {
            job.rest_other_frames();
            job.cache.borrow(bytes)
        })?;
        HELD_BYTES.set(HELD_BYTES.get() + buffer.bytes());
        Some(Self(buffer))
    }

    /// Its first byte, at the start of a page.
    pub fn address(&self) -> usize {
        self.0.as_ptr() as usize
    }

    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        HELD_BYTES.set(HELD_BYTES.get() - self.bytes());
    }
}
