//! Estimates the page faults that buffers and sectors spare a thread, from the addresses that they move.
//!
//! It simulates a poor pager: a direct-mapped table of the last blocks that were moved, with half of the budget. So the estimate
//! errs on the high side, and a plan that costs even more is worth leaving. See journal/what-page-faults-would-cost.md.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// The pager brings at least this much in a [round trip](crate::escape::ROUND_TRIP)'s time, if a loop reads on.
const BLOCK_BYTES: usize = 32 << 10;
/// The simulated pager has at most 256 MiB, so that its table stays in the processor's cache.
const MAX_BLOCKS: usize = 8192;
/// After so many faults, the rest of a report's records are taken to be like those that were seen. A loop that jumps about
/// therefore pays for a few dozen of its records in each millisecond.
const SAMPLE_FAULTS: usize = 64;

/// The blocks that the simulated pager holds, for all threads: a hash of each one's number.
pub struct Residents([AtomicU32; MAX_BLOCKS]);

impl Residents {
    /// It holds nothing.
    #[must_use]
    pub const fn empty() -> Self {
        Self([const { AtomicU32::new(0) }; MAX_BLOCKS])
    }

    /// The simulated pager of a job with this budget.
    pub fn within(&self, budget_bytes: usize) -> Pager<'_> {
        Pager(&self.0[..(budget_bytes / 2 / BLOCK_BYTES).clamp(1, MAX_BLOCKS)])
    }
}

/// The part of the [`Residents`] that a budget has room for.
#[derive(Clone, Copy)]
pub struct Pager<'a>(&'a [AtomicU32]);

impl Pager<'_> {
    /// True if that is a fault.
    fn touch(self, block: usize) -> bool {
        let hash = (block + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> u32::BITS;
        let (place, hash) = (&self.0[(hash * self.0.len()) >> u32::BITS], u32::try_from(hash).unwrap_or(0));
        let is_fault = place.load(Relaxed) != hash;
        if is_fault {
            place.store(hash, Relaxed);
        }
        is_fault
    }
}

/// What one thread has moved since its last estimate.
#[derive(Clone, Copy)]
pub struct Footprint {
    range_faults: usize,
    /// Of the records that were seen, which are the first of all.
    record_faults: usize,
    seen_records: usize,
    all_records: usize,
}

impl Footprint {
    /// Nothing has been moved.
    pub const EMPTY: Self = Self { range_faults: 0, record_faults: 0, seen_records: 0, all_records: 0 };

    /// All of a range has been moved, or some fields of it.
    pub fn note_range(&mut self, pager: Pager, range: Range<usize>) {
        for block in range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES) {
            self.range_faults += usize::from(pager.touch(block));
        }
    }

    /// Small records have been moved from or to these addresses.
    pub fn note_records(&mut self, pager: Pager, addresses: impl ExactSizeIterator<Item = usize>) {
        self.all_records += addresses.len();
        for address in addresses {
            if self.record_faults >= SAMPLE_FAULTS {
                return;
            }
            self.record_faults += usize::from(pager.touch(address / BLOCK_BYTES));
            self.seen_records += 1;
        }
    }

    /// The faults that it would have taken.
    pub fn faults(self) -> usize {
        self.range_faults + self.record_faults * self.all_records / self.seen_records.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET_BYTES: usize = 64 << 20;

    fn faults_of(work: impl FnOnce(&mut Footprint, Pager)) -> usize {
        let mut footprint = Footprint::EMPTY;
        work(&mut footprint, Residents::empty().within(BUDGET_BYTES));
        footprint.faults()
    }

    #[test]
    fn random_records_of_a_large_table_are_a_fault_each() {
        let mut random = fastrand::Rng::with_seed(1);
        let addresses = (0..10_000).map(|_| random.usize(..1 << 40));
        assert_eq!(faults_of(|footprint, pager| footprint.note_records(pager, addresses)), 10_000);
    }

    #[test]
    fn records_that_lie_together_share_their_faults() {
        let addresses = (0..10 * BLOCK_BYTES).step_by(64);
        assert_eq!(faults_of(|footprint, pager| footprint.note_records(pager, addresses)), 10);
    }

    #[test]
    fn a_range_that_is_moved_twice_faults_again_only_if_it_does_not_fit() {
        let twice = |blocks: usize| {
            faults_of(|footprint, pager| (0..2).for_each(|_| footprint.note_range(pager, 0..blocks * BLOCK_BYTES)))
        };
        assert_eq!([100, 10_000].map(twice), [100, 20_000]);
    }
}
