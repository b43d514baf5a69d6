//! Private memory that sections borrow from the budget.
//!
//! What is given back is kept for a moment. One loop's buffers often go just before another's come, and mapping fresh
//! memory costs more than most loops take to fill it once.

use std::collections::VecDeque;
use std::mem::ManuallyDrop;

use farside_abi::LINE_BYTES;

use crate::Cache;
use crate::address::PAGE_BYTES;
use crate::sys::{self, Region};

/// How long returned memory waits for another borrower.
const KEPT_NS: u64 = 250_000_000;

/// Borrowed memory, given back on drop.
pub struct Buffer {
    memory: ManuallyDrop<Charged>,
    is_zeroed: bool,
}

/// Memory, and its charge to the budget.
struct Charged {
    // Declared first, so that the memory is gone before its charge is.
    region: Region,
    charge: Charge,
}

struct Charge(usize);

impl Drop for Charge {
    fn drop(&mut self) {
        Cache::get().budget.refund(self.0);
    }
}

/// What has been given back, oldest first, each with the time of that.
#[derive(Default)]
pub(crate) struct Returned(VecDeque<(Charged, u64)>);

impl Drop for Buffer {
    fn drop(&mut self) {
        let cache = Cache::get();
        cache.budget.end_loan(self.bytes());
        // SAFETY: the field is not used again.
        let memory = unsafe { ManuallyDrop::take(&mut self.memory) };
        cache.returned.lock().0.push_back((memory, sys::now_ns()));
    }
}

impl Buffer {
    /// Its first byte.
    #[inline]
    pub fn as_ptr(&self) -> *mut u8 {
        self.memory.region.range().start as *mut u8
    }

    /// Its size, at least what was asked for.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.memory.region.range().len()
    }

    /// Whether it was all zeros when it was lent. If not, it holds what an earlier borrower left.
    pub fn is_zeroed(&self) -> bool {
        self.is_zeroed
    }
}

impl Cache {
    /// Private, page-aligned memory, charged to the budget; huge pages from 2 MiB on. Lines are evicted to make room for
    /// it, but all buffers together get at most half of the budget.
    pub fn borrow(&self, bytes: usize) -> Option<Buffer> {
        self.borrow_within(bytes, 4)
    }

    /// The same from an eighth more, for a borrower that others have left with too little to work.
    pub fn borrow_from_reserve(&self, bytes: usize) -> Option<Buffer> {
        self.borrow_within(bytes, 5)
    }

    fn borrow_within(&self, bytes: usize, most_eighths: usize) -> Option<Buffer> {
        let bytes = bytes.max(1).checked_next_multiple_of(PAGE_BYTES)?;
        if !self.budget.begin_loan(bytes, most_eighths) {
            return None;
        }
        let used = self.take_returned(bytes);
        let is_zeroed = used.is_none();
        let memory = used.or_else(|| self.map_charged(bytes));
        if memory.is_none() {
            self.budget.end_loan(bytes);
        }
        Some(Buffer { memory: ManuallyDrop::new(memory?), is_zeroed })
    }

    fn take_returned(&self, bytes: usize) -> Option<Charged> {
        let mut returned = self.returned.lock();
        let newest = returned.0.iter().rposition(|(memory, _)| memory.region.range().len() == bytes)?;
        Some(returned.0.remove(newest)?.0)
    }

    fn map_charged(&self, bytes: usize) -> Option<Charged> {
        let region = if bytes < LINE_BYTES {
            Region::anywhere(bytes)
        } else {
            Region::aligned(bytes).and_then(Region::for_frames)
        };
        let mut memory = Charged { region: region.ok()?, charge: Charge(0) };
        // A line's worth at a time, so that other threads get memory meanwhile.
        for start in memory.region.range().step_by(LINE_BYTES) {
            let part = start..(start + LINE_BYTES).min(memory.region.range().end);
            self.charge(part.len());
            memory.charge.0 += part.len();
            sys::populate(&part).ok()?;
        }
        Some(memory)
    }

    /// Frees the oldest returned memory, if it has waited in vain or `is_needed`. False if there was none.
    pub(crate) fn free_returned(&self, is_needed: impl FnOnce() -> bool) -> bool {
        let Some(since_ns) = self.returned.lock().0.front().map(|&(_, since_ns)| since_ns) else { return false };
        let is_due = sys::now_ns().saturating_sub(since_ns) >= KEPT_NS || is_needed();
        let oldest = is_due.then(|| self.returned.lock().0.pop_front());
        oldest.flatten().is_some()
    }
}
