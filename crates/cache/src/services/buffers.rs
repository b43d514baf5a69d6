//! Private memory that sections borrow from the budget.

use std::mem::ManuallyDrop;

use farside_abi::LINE_BYTES;

use crate::address::PAGE_BYTES;
use crate::budget::Budget;
use crate::eviction::Evictor;
use crate::eviction::returned::{Charge, Charged};
use crate::eviction::room::{Room, Share};
use crate::sys::{self, Region};

/// Borrowed memory, given back on drop.
pub struct Buffer {
    memory: ManuallyDrop<Charged>,
    is_zeroed: bool,
    /// If it was borrowed in a [`Room`].
    share: Option<Share>,
    evictor: &'static Evictor,
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.share.is_none() {
            self.evictor.budget.end_loan(self.bytes());
        }
        // SAFETY: the field is not used again.
        let memory = unsafe { ManuallyDrop::take(&mut self.memory) };
        self.evictor.returned.keep(memory);
    }
}

impl AsMut<[u8]> for Buffer {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: the memory is populated, and this borrower's alone.
        unsafe { std::slice::from_raw_parts_mut(self.as_ptr(), self.bytes()) }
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

/// Lends private memory to sections.
pub struct Buffers {
    budget: &'static Budget,
    evictor: &'static Evictor,
}

impl Buffers {
    pub(crate) fn new(evictor: &'static Evictor) -> Self {
        let budget = evictor.budget;
        Self { budget, evictor }
    }

    /// Private, page-aligned memory, charged to the budget; huge pages from 2 MiB on. Lines are evicted to make room for
    /// it, but all buffers together get at most half of the budget.
    pub fn borrow(&self, bytes: usize) -> Option<Buffer> {
        self.borrow_within(bytes, 4)
    }

    /// Borrows from a further eighth of the budget, for a borrower that others have left with too little to work.
    pub fn borrow_from_reserve(&self, bytes: usize) -> Option<Buffer> {
        self.borrow_within(bytes, 5)
    }

    /// A new claim on the budget, with no grant yet.
    pub fn room(&self) -> Room {
        Room::new(self.evictor)
    }

    /// Like [`Self::borrow`], but within a grant.
    pub fn borrow_in(&self, room: &Room, bytes: usize) -> Option<Buffer> {
        let bytes = bytes.max(1).checked_next_multiple_of(PAGE_BYTES)?;
        self.buffer(bytes, Some(room.share(bytes)?))
    }

    fn borrow_within(&self, bytes: usize, most_eighths: usize) -> Option<Buffer> {
        let bytes = bytes.max(1).checked_next_multiple_of(PAGE_BYTES)?;
        if !self.budget.begin_loan(bytes, most_eighths) {
            return None;
        }
        let buffer = self.buffer(bytes, None);
        if buffer.is_none() {
            self.budget.end_loan(bytes);
        }
        buffer
    }

    fn buffer(&self, bytes: usize, share: Option<Share>) -> Option<Buffer> {
        let used = self.evictor.returned.take(bytes);
        let is_zeroed = used.is_none();
        let memory = used.or_else(|| self.map_charged(bytes));
        Some(Buffer { memory: ManuallyDrop::new(memory?), is_zeroed, share, evictor: self.evictor })
    }

    fn map_charged(&self, bytes: usize) -> Option<Charged> {
        let region = if bytes < LINE_BYTES {
            Region::anywhere(bytes)
        } else {
            Region::aligned(bytes).and_then(Region::for_frames)
        };
        let mut memory = Charged { region: region.ok()?, charge: Charge { budget: self.budget, bytes: 0 } };
        // A line's worth at a time, so that other threads get memory meanwhile.
        for start in memory.region.range().step_by(LINE_BYTES) {
            let part = start..(start + LINE_BYTES).min(memory.region.range().end);
            self.evictor.charge(part.len());
            memory.charge.bytes += part.len();
            sys::populate(&part).ok()?;
        }
        Some(memory)
    }
}
