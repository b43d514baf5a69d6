//! Whether a thread may go on while its drains to an object are still in flight.
//!
//! Nearly everything waits for a line's drains by itself: faults, sectors, other drains, frees, forks and syncs. Only buffers
//! read the lenders without asking. So until a buffer first reads an object, a release need only have *begun* its drains.
//! That covers the usual output of a parallel loop: a new array, filled in many short pieces.
//!
//! A writer begins its drains and then looks here. A reader leaves its mark here and then waits for the drains. So either the
//! writer sees the mark and waits, or the reader sees those drains.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

#[derive(Clone, Copy)]
enum Stage {
    None,
    /// A reader is waiting for the drains that nobody else waits for.
    Arriving,
    Some,
}

const STAGES: u64 = Stage::Some as u64 + 1;

/// The stage is the remainder of a number that only grows. So a late reader of a freed object cannot speak for the next with its id.
pub(super) struct Readers(AtomicU64);

impl Readers {
    /// For a new object.
    pub fn reset(&self) {
        self.0.update(SeqCst, SeqCst, |number| (number / STAGES + 1) * STAGES);
    }

    pub fn are_none(&self) -> bool {
        self.0.load(SeqCst) % STAGES == Stage::None as u64
    }

    /// `finish_drains` waits for those in flight at its call.
    #[inline]
    pub fn admit(&self, finish_drains: impl FnOnce()) {
        let number = self.0.load(SeqCst);
        if number % STAGES != Stage::Some as u64 {
            let reach = |stage| self.0.fetch_max(number - number % STAGES + stage as u64, SeqCst);
            reach(Stage::Arriving);
            finish_drains();
            reach(Stage::Some);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits(readers: &Readers) -> bool {
        let mut has_waited = false;
        readers.admit(|| has_waited = true);
        has_waited
    }

    #[test]
    fn readers_wait_until_one_has_waited_for_this_very_object() {
        let readers = Readers(AtomicU64::new(0));
        readers.admit(|| assert!(!readers.are_none() && waits(&readers)));
        assert!(!readers.are_none() && !waits(&readers));
        readers.reset();
        readers.admit(|| readers.reset());
        assert!(readers.are_none() && waits(&readers));
    }
}
