//! Lets optional work use only time that would have been spent waiting.
//!
//! Work that shortens a wait, such as compressing what crosses a slow link, cannot be judged by timing one request: the
//! gain goes to all who share the link. But it cannot gain anything for a thread that never waits. So waiting earns time
//! and the work spends it. The work then never costs more than the waiting that is left, and stops when that is gone.

use std::time::Duration;

/// Waits come in bursts, so some time is saved up. Not more, so that a change of phase is soon followed.
const MAX_SAVED: Duration = Duration::from_millis(20);

/// Time waited, less time worked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Allowance {
    earned: Duration,
    spent: Duration,
}

impl Allowance {
    /// Counts time in which there was nothing to do.
    pub fn earn(&mut self, waited: Duration) {
        self.earned = (self.earned + waited).min(self.spent + MAX_SAVED);
    }

    /// Counts time that the work took. It may leave a debt.
    pub fn spend(&mut self, worked: Duration) {
        self.spent += worked;
    }

    /// Whether more work may be begun.
    pub fn is_left(&self) -> bool {
        self.spent < self.earned
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_keeps_pace_with_waiting_and_stops_soon_after_it() {
        let (mut allowance, step) = (Allowance::default(), Duration::from_millis(1));
        let mut steps_worked = |waited| {
            let works = |_: &u32| {
                allowance.earn(waited);
                allowance.is_left().then(|| allowance.spend(step)).is_some()
            };
            (0..1000).filter(works).count()
        };
        assert_eq!([Duration::ZERO, step / 10, 5 * step, Duration::ZERO].map(&mut steps_worked), [0, 100, 1000, 19]);
    }
}
