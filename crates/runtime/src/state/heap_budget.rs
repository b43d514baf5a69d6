//! How much of the budget the heap may keep in ways that eviction cannot undo.

use farside_cache::{MAX_POOL_BYTES, MIN_BUDGET_BYTES};
use farside_heap::Allowances;
use farside_launch::SharedJobState;

/// The pool of small, always local blocks has this fraction of the budget, in whole multiples of its unit.
const POOL_DIVISOR: usize = 32;
const POOL_UNIT_BYTES: usize = 512 << 10;
/// The heap keeps this fraction of the budget, freed but not discarded, for reuse.
const IDLE_DIVISOR: usize = 32;
/// Each thread's plot is a line that stays in use while it fills.
const PLOT_DIVISOR: usize = 16;
/// The heap's bitmaps may take this fraction of the budget. At 8% local, that is all that they can ever need.
const BITMAP_DIVISOR: usize = 8;

#[derive(Clone, Copy)]
pub(crate) struct HeapBudget {
    pub job_state: &'static SharedJobState,
    /// How many there were when this one started, itself included. It counts on an even share among them.
    pub processes: usize,
}

impl HeapBudget {
    /// By the job's budget as it is now.
    pub(crate) fn allowances(self) -> Allowances {
        let budget_bytes = usize::try_from(self.job_state.budget_bytes()).unwrap_or(usize::MAX);
        let even_bytes = (budget_bytes / self.processes).max(MIN_BUDGET_BYTES);
        Allowances {
            pool_bytes: (even_bytes / POOL_DIVISOR).next_multiple_of(POOL_UNIT_BYTES).min(MAX_POOL_BYTES),
            idle_bytes: even_bytes / IDLE_DIVISOR,
            plot_bytes: even_bytes / PLOT_DIVISOR,
            bitmap_bytes: budget_bytes / BITMAP_DIVISOR,
        }
    }
}
