//! The rule for giving up: **a wait fails only when its bytes have stood still for its whole limit.**
//!
//! Shorter timers may only dial again, or ask elsewhere. There is no clock here: the caller tells the time, from any fixed moment.

use std::time::Duration;

/// A count of what a wait has achieved, and when that last grew.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    highest_count: u64,
    moved_at: Duration,
}

impl Progress {
    /// Takes the latest count, and says whether it is the highest so far. Tries that keep bringing the same bytes are no progress.
    pub fn note(&mut self, count: u64, now: Duration) -> bool {
        let has_moved = count > self.highest_count;
        if has_moved {
            *self = Self { highest_count: count, moved_at: now };
        }
        has_moved
    }

    /// The time so far is not held against the wait. Returns how long the count had stood still.
    pub fn excuse(&mut self, now: Duration) -> Duration {
        now.saturating_sub(std::mem::replace(&mut self.moved_at, now))
    }

    /// Whether a wait with this limit may fail.
    pub fn has_stood_still(&self, limit: Duration, now: Duration) -> bool {
        now.saturating_sub(self.moved_at) >= limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_that_come_again_do_not_prolong_a_wait() {
        let (mut progress, at) = (Progress::default(), Duration::from_secs);
        assert!(progress.note(5, at(100)));
        assert!(!progress.note(1, at(105)) && !progress.note(5, at(109)));
        assert!(!progress.has_stood_still(at(10), at(109)) && progress.has_stood_still(at(10), at(110)));
    }
}
