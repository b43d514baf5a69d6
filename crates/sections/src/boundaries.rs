//! The addresses at which a loop's streams have lately begun, in any thread.
//!
//! Threads split a sweep into parts, and no thread's loop says where its own part ends. But it ends where another's
//! begins. So a stream fetches no further ahead than the next such *boundary*, until its loop really goes there. A
//! boundary that is out of date costs one wait, and is then removed.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// How many are remembered: enough for a few streams in each of a few dozen threads. The oldest gives way.
const BOUNDARIES: usize = 128;
/// A vacant entry.
const NONE: usize = 0;

pub(crate) struct Boundaries {
    addresses: [AtomicUsize; BOUNDARIES],
    added: AtomicUsize,
}

impl Default for Boundaries {
    fn default() -> Self {
        Self { addresses: std::array::from_fn(|_| AtomicUsize::new(NONE)), added: AtomicUsize::new(0) }
    }
}

impl Boundaries {
    pub fn add(&self, address: usize) {
        if self.first_from(address) != Some(address) {
            self.addresses[self.added.fetch_add(1, Relaxed) % BOUNDARIES].store(address, Relaxed);
        }
    }

    /// Forgets the boundaries in a range that a loop has passed through.
    pub fn remove(&self, range: RangeInclusive<usize>) {
        for boundary in self.in_use().iter().filter(|boundary| range.contains(&boundary.load(Relaxed))) {
            boundary.store(NONE, Relaxed);
        }
    }

    /// The lowest boundary that is not below `address`.
    pub fn first_from(&self, address: usize) -> Option<usize> {
        self.in_use().iter().map(|boundary| boundary.load(Relaxed)).filter(|&boundary| boundary >= address).min()
    }

    fn in_use(&self) -> &[AtomicUsize] {
        &self.addresses[..self.added.load(Relaxed).min(BOUNDARIES)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_boundary_stays_until_it_is_crossed_or_crowded_out() {
        let boundaries = Boundaries::default();
        [300, 100, 200].into_iter().for_each(|address| boundaries.add(address));
        (0..BOUNDARIES).for_each(|_| boundaries.add(100));
        assert_eq!([100, 101, 301].map(|address| boundaries.first_from(address)), [Some(100), Some(200), None]);
        boundaries.remove(150..=200);
        assert_eq!(boundaries.first_from(101), Some(300));
        (0..BOUNDARIES).for_each(|index| boundaries.add(1000 + index));
        assert_eq!(boundaries.first_from(1), Some(1000));
    }
}
