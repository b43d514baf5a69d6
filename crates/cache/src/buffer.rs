//! Private memory that sections borrow from the budget.

use farside_abi::LINE_BYTES;

use crate::address::PAGE_BYTES;
use crate::cache::Cache;
use crate::sys::{self, Region};

/// Borrowed memory, given back on drop.
pub struct Buffer {
    // Declared first, so that the memory is gone before its charge is.
    region: Region,
    _loan: Loan,
}

struct Loan {
    bytes: usize,
    charged_bytes: usize,
}

impl Drop for Loan {
    fn drop(&mut self) {
        let budget = &Cache::get().budget;
        budget.refund(self.charged_bytes);
        budget.end_loan(self.bytes);
    }
}

impl Buffer {
    /// Its first byte.
    #[inline]
    pub fn as_ptr(&self) -> *mut u8 {
        self.region.range().start as *mut u8
    }

    /// Its size, at least what was asked for.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.region.range().len()
    }
}

impl Cache {
    /// Private, zeroed, page-aligned memory, charged to the budget; huge pages from 2 MiB on. Lines are evicted to make
    /// room for it, but all buffers together get at most half of the budget.
    pub fn borrow(&self, bytes: usize) -> Option<Buffer> {
        let bytes = bytes.max(1).checked_next_multiple_of(PAGE_BYTES)?;
        let mut loan = self.budget.begin_loan(bytes).then(|| Loan { bytes, charged_bytes: 0 })?;
        let region = if bytes < LINE_BYTES {
            Region::anywhere(bytes)
        } else {
            Region::aligned(bytes).and_then(Region::for_frames)
        };
        let region = region.ok()?;
        // A line's worth at a time, so that other threads get memory meanwhile.
        for start in region.range().step_by(LINE_BYTES) {
            let part = start..(start + LINE_BYTES).min(region.range().end);
            self.charge(part.len());
            loan.charged_bytes += part.len();
            sys::populate(&part).ok()?;
        }
        Some(Buffer { region, _loan: loan })
    }
}
