//! Tells when a job is adapting to a new budget. Any way of running a nest may crawl while the excess is evicted.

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
}

impl BudgetWatch {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, is_settling: false }
    }

    /// True from a change of the budget, up to and including the first call at which the cache holds little more than that.
    pub fn is_unsettled(&mut self, budget_bytes: usize, held_bytes: impl FnOnce() -> usize) -> bool {
        if is_another_budget(self.budget_bytes, budget_bytes) {
            (self.budget_bytes, self.is_settling) = (budget_bytes, true);
        }
        if !self.is_settling {
            return false;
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
        let verdicts = budgets_and_held.map(|(budget, held)| watch.is_unsettled(budget, || held));
        assert_eq!(verdicts, [false, true, true, true, false]);
    }
}
