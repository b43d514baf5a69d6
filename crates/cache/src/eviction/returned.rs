//! Buffers' memory that has been given back, and is kept for a moment. One loop's buffers often go just before another's
//! come, and mapping fresh memory costs more than most loops take to fill it once.

use std::collections::VecDeque;

use crate::budget::Budget;
use crate::sys::{self, Lock, Region};

/// How long returned memory waits for another borrower.
const KEPT_NS: u64 = 250_000_000;

/// Memory, and its charge to the budget.
pub(crate) struct Charged {
    // Declared first, so that the memory is gone before its charge is.
    pub region: Region,
    pub charge: Charge,
}

/// Refunded on drop.
pub(crate) struct Charge {
    pub budget: &'static Budget,
    pub bytes: usize,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.budget.refund(self.bytes);
    }
}

/// Oldest first, each with the time at which it came back.
#[derive(Default)]
pub(crate) struct Returned(Lock<VecDeque<(Charged, u64)>>);

impl Returned {
    pub fn keep(&self, memory: Charged) {
        self.0.lock().push_back((memory, sys::now_ns()));
    }

    /// The newest memory of exactly this size.
    pub fn take(&self, bytes: usize) -> Option<Charged> {
        let mut returned = self.0.lock();
        let newest = returned.iter().rposition(|(memory, _)| memory.region.range().len() == bytes)?;
        Some(returned.remove(newest)?.0)
    }

    /// Frees the oldest returned memory, if it has waited in vain or `is_needed`. False if there was none.
    pub fn free_oldest(&self, is_needed: impl FnOnce() -> bool) -> bool {
        let Some(since_ns) = self.0.lock().front().map(|&(_, since_ns)| since_ns) else { return false };
        let is_due = sys::now_ns().saturating_sub(since_ns) >= KEPT_NS || is_needed();
        let oldest = is_due.then(|| self.0.lock().pop_front());
        oldest.flatten().is_some()
    }
}
