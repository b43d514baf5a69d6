//! Whether a thread really uses the whole lines that it is given.
//!
//! A sweep is known by the mapped pages behind it, and a whole line counts as mapped however little of it is used. So a thread
//! that reads only the first page of each line, as an allocator does with its chunks' headers, would pass for a sweep for ever.
//!
//! A thread therefore gets whole lines on [`Credit`]. When that has run out, its next line is on [`Trial`], and comes by single
//! pages. A sweep passes within a few faults, and gets twice the credit. See journal/paging-sweeps-on-trial.md.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::fetch::Direction;

/// The least credit, in faults at the edge of a stored line.
const MIN_CREDIT_FAULTS: usize = 16;
/// A trial costs a sweep as much as two or three lines, so with this much credit it loses under 1%.
const MAX_CREDIT_DOUBLINGS: usize = 4;
/// This many faults on single pages cost as much as fetching their line whole.
const TRIAL_FAULTS: u8 = 4;

/// How many more of one thread's faults are believed to be a sweep's.
#[derive(Debug, Default)]
pub struct Credit {
    spent_faults: AtomicUsize,
    doublings: AtomicUsize,
}

impl Credit {
    /// Counts a fault that looks like a sweep's, and says whether it is believed.
    pub fn spend(&self) -> bool {
        let credit_faults = MIN_CREDIT_FAULTS << self.doublings.load(Relaxed);
        self.spent_faults.fetch_add(1, Relaxed) < credit_faults
    }

    /// Begins the trial of a line that the thread has entered in this `direction`. Until it has passed, it counts as failed.
    pub fn begin_trial(&self, direction: Direction) -> Trial {
        self.doublings.store(self.doublings.load(Relaxed).saturating_sub(1), Relaxed);
        Trial { direction, faults: 1 }
    }

    /// Renews the credit, as a line has passed its trial.
    pub fn renew(&self) {
        self.doublings.store((self.doublings.load(Relaxed) + 2).min(MAX_CREDIT_DOUBLINGS), Relaxed);
        self.spent_faults.store(0, Relaxed);
    }
}

/// A line that comes by single pages, to show whether more of it is used than its edge.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    /// The way that the thread was going when it entered the line.
    pub direction: Direction,
    faults: u8,
}

impl Trial {
    /// Counts a fault on a missing page, and says whether the line has passed.
    pub fn passes_with_fault(&mut self) -> bool {
        self.faults += 1;
        self.faults >= TRIAL_FAULTS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn use_up(credit: &Credit) -> usize {
        std::iter::repeat_with(|| credit.spend()).take_while(|&is_believed| is_believed).count()
    }

    #[test]
    fn credit_grows_with_passed_trials_and_shrinks_with_failed_ones() {
        let credit = Credit::default();
        let after_trials = |count: usize| {
            for _ in 0..count {
                credit.begin_trial(Direction::Up);
                assert!(!credit.spend());
            }
            credit.renew();
            use_up(&credit)
        };
        assert_eq!(use_up(&credit), 16);
        assert_eq!([1, 1, 1, 1, 9].map(after_trials), [64, 128, 256, 256, 64]);
    }
}
