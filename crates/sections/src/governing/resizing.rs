//! Tells when a job is adapting to a new budget. Any way of running a nest may crawl while the excess is evicted.

use std::time::Duration;

/// How long a thread may take to reach its next poll, and give back its buffers, if each iteration until then faults. Meanwhile the
/// cache may fit, and yet have no buffers for the other threads.
const GRACE: Duration = Duration::from_secs(5);
/// A budget that keeps falling and rising must not keep a nest in a real crawl, so a grace comes at most once in this time.
const GRACE_PERIOD: Duration = GRACE.saturating_mul(12);

/// Whether the cache's budget has changed by a third. It wavers by less with every measure of the process.
pub fn is_another_budget(old_bytes: usize, new_bytes: usize) -> bool {
    3 * old_bytes.abs_diff(new_bytes) > old_bytes.max(new_bytes)
}

/// What one nest's governor knows of the budget.
pub(super) struct BudgetWatch {
    /// The budget under which the nest is being judged.
    budget_bytes: usize,
    /// The cache has not been seen to fit into that.
    is_settling: bool,
    /// When the last [`GRACE`] began.
    lowered_at: Option<Duration>,
}

impl BudgetWatch {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, is_settling: false, lowered_at: None }
    }

    /// True from a change of the budget, up to and including the first call at which the cache holds little more than that.
    /// After a fall to half or less, it is also true for the [`GRACE`].
    pub fn is_unsettled(&mut self, now: Duration, budget_bytes: usize, held_bytes: impl FnOnce() -> usize) -> bool {
        if is_another_budget(self.budget_bytes, budget_bytes) {
            if budget_bytes <= self.budget_bytes / 2 && self.lowered_at.is_none_or(|at| now >= at + GRACE_PERIOD) {
                self.lowered_at = Some(now);
            }
            (self.budget_bytes, self.is_settling) = (budget_bytes, true);
        }
        if !self.is_settling {
            return self.lowered_at.is_some_and(|at| now < at + GRACE);
        }
        self.is_settling = held_bytes() > budget_bytes + budget_bytes / 8;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nest_is_not_judged_until_the_cache_fits_a_lowered_budget() {
        let mut watch = BudgetWatch::new(900);
        let budgets_and_held = [(850, 900), (128, 900), (120, 400), (128, 128), (128, 128)];
        let mut now = Duration::ZERO;
        let verdicts = budgets_and_held.map(|(budget, held)| {
            now += GRACE;
            watch.is_unsettled(now, budget, || held)
        });
        assert_eq!(verdicts, [false, true, true, true, false]);
    }

    #[test]
    fn a_lowered_budget_excuses_a_nest_for_a_while_but_not_again_and_again() {
        let mut watch = BudgetWatch::new(900);
        let seconds_and_budgets = [(0, 128), (4, 128), (5, 128), (6, 900), (7, 128), (8, 128)];
        let verdicts =
            seconds_and_budgets.map(|(at, budget)| watch.is_unsettled(Duration::from_secs(at), budget, || 0));
        assert_eq!(verdicts, [true, true, false, true, true, false]);
    }
}
