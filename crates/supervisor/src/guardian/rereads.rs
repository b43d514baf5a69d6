//! Tells whether a window keeps fetching the same bytes, although the largest window would hold them all.
//! See journal/bugs/idle-parent-keeps-its-readers-windows-small.md.

use std::ops::Range;

use rangemap::RangeSet;

use super::MAX_READ_BYTES;

/// A window is starved once its fetches have cost as much as this many sweeps of its bytes. Until then its share may yet rise.
const STARVING_ROUNDS: u64 = 5;

/// The bounds under which a window is filled.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub budget_bytes: u64,
    /// The largest window in that budget.
    pub most_bytes: u64,
}

/// What a window has fetched since the budget changed, or since that last grew beyond the largest window.
#[derive(Default)]
pub(super) struct Rereads {
    budget_bytes: u64,
    addresses: RangeSet<usize>,
    distinct_bytes: u64,
    /// What it has fetched. A repeated fetch counts as the largest, since it takes a round trip all the same.
    cost_bytes: u64,
    has_starved: bool,
}

impl Rereads {
    pub fn note_fetch(&mut self, range: &Range<usize>, bounds: Bounds) {
        if !self.is_within(bounds) {
            *self = Self { budget_bytes: bounds.budget_bytes, ..Self::default() };
        }
        let new_bytes: u64 = self.addresses.gaps(range).map(|gap| gap.len() as u64).sum();
        self.distinct_bytes += new_bytes;
        self.cost_bytes += if new_bytes == 0 { MAX_READ_BYTES } else { range.len() } as u64;
        self.addresses.insert(range.clone());
        self.has_starved |= self.cost_bytes >= STARVING_ROUNDS * self.distinct_bytes;
    }

    pub fn is_starved(&self, bounds: Bounds) -> bool {
        self.has_starved && self.is_within(bounds)
    }

    fn is_within(&self, bounds: Bounds) -> bool {
        self.budget_bytes == bounds.budget_bytes && self.distinct_bytes <= bounds.most_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const BOUNDS: Bounds = Bounds { budget_bytes: 400 * MIB, most_bytes: 100 * MIB };

    fn after_passes(count: u64, mib: usize, read_bytes: usize) -> Rereads {
        let mut rereads = Rereads::default();
        for at in (0..count).flat_map(|_| (0..mib << 20).step_by(read_bytes)) {
            rereads.note_fetch(&(at..at + read_bytes), BOUNDS);
        }
        rereads
    }

    fn after_sweeps(count: u64, mib: usize) -> Rereads {
        after_passes(count, mib, MAX_READ_BYTES)
    }

    #[test]
    fn a_window_that_fetches_in_small_reads_is_starved_sooner() {
        assert!(!after_passes(1, 100, MAX_READ_BYTES / 8).is_starved(BOUNDS));
        assert!(after_passes(2, 100, MAX_READ_BYTES / 8).is_starved(BOUNDS));
    }

    #[test]
    fn only_a_window_that_keeps_fetching_what_the_largest_would_hold_is_starved() {
        assert!(after_sweeps(STARVING_ROUNDS, 100).is_starved(BOUNDS));
        assert!(!after_sweeps(STARVING_ROUNDS - 1, 100).is_starved(BOUNDS));
        assert!(!after_sweeps(50, 120).is_starved(BOUNDS));
    }

    #[test]
    fn a_starved_window_obeys_a_new_budget() {
        assert!(!after_sweeps(50, 50).is_starved(Bounds { budget_bytes: 300 * MIB, most_bytes: 75 * MIB }));
    }
}
