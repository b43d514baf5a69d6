//! Where a loop's streams have lately begun, in any thread.
//!
//! Threads cut a sweep into chunks, and no thread's loop says where its own ends. But it ends where another's begins. So
//! a stream looks no further ahead than the next border, until its loop really goes there. A border that is out of date
//! costs one wait, and is then gone.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Enough for a few streams in each of a few dozen threads. The oldest gives way.
const BORDERS: usize = 128;
const NONE: usize = 0;

pub(crate) struct Borders {
    addresses: [AtomicUsize; BORDERS],
    added: AtomicUsize,
}

impl Default for Borders {
    fn default() -> Self {
        Self { addresses: std::array::from_fn(|_| AtomicUsize::new(NONE)), added: AtomicUsize::new(0) }
    }
}

impl Borders {
    pub fn add(&self, address: usize) {
        if self.first_from(address) != Some(address) {
            self.addresses[self.added.fetch_add(1, Relaxed) % BORDERS].store(address, Relaxed);
        }
    }

    /// A loop has gone on through `range`.
    pub fn remove(&self, range: RangeInclusive<usize>) {
        for border in self.in_use().iter().filter(|border| range.contains(&border.load(Relaxed))) {
            border.store(NONE, Relaxed);
        }
    }

    /// The lowest that is not below `address`.
    pub fn first_from(&self, address: usize) -> Option<usize> {
        self.in_use().iter().map(|border| border.load(Relaxed)).filter(|&border| border >= address).min()
    }

    fn in_use(&self) -> &[AtomicUsize] {
        &self.addresses[..self.added.load(Relaxed).min(BORDERS)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_border_stays_until_it_is_crossed_or_crowded_out() {
        let borders = Borders::default();
        [300, 100, 200].into_iter().for_each(|address| borders.add(address));
        (0..BORDERS).for_each(|_| borders.add(100));
        assert_eq!([100, 101, 301].map(|address| borders.first_from(address)), [Some(100), Some(200), None]);
        borders.remove(150..=200);
        assert_eq!(borders.first_from(101), Some(300));
        (0..BORDERS).for_each(|index| borders.add(1000 + index));
        assert_eq!(borders.first_from(1), Some(1000));
    }
}
