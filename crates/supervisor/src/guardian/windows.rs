//! How much each descendant's window may hold of the job's budget.

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;

use farside_launch::LEAST_WINDOW_BYTES;

use super::Guardian;
use super::rereads::Bounds;
use super::snapshot::Snapshot;

/// Each window may hold half of the budget, and all of them together the whole; or only this fraction, if workers need the rest.
const WORKERS_DIVISOR: u64 = 4;

impl Guardian {
    /// Whether the agent says what the windows may hold. A worker's window is part of its own size.
    fn are_windows_divided(&self) -> bool {
        self.settings.has_far_children && !self.job_state.has_had_workers.load(SeqCst)
    }

    fn most_window_bytes(&self) -> u64 {
        let budget_bytes = self.job_state.budget_bytes();
        let all_bytes = budget_bytes / if self.job_state.has_had_workers.load(SeqCst) { WORKERS_DIVISOR } else { 1 };
        (all_bytes / self.descendants.len().max(1) as u64).min(budget_bytes / 2).max(LEAST_WINDOW_BYTES)
    }

    pub(super) fn window_bounds(&self) -> Bounds {
        Bounds { budget_bytes: self.job_state.budget_bytes(), most_bytes: self.most_window_bytes() }
    }

    /// What a window may hold now. One that is starved may exceed its share, as the other choice is a crawl.
    pub(super) fn window_bytes(&self, snapshot: &Snapshot) -> usize {
        let keeps_to_its_share = self.are_windows_divided() && !snapshot.rereads.is_starved(self.window_bounds());
        let share_bytes = if keeps_to_its_share { self.job_state.windows.share_bytes.load(SeqCst) } else { u64::MAX };
        usize::try_from(share_bytes.clamp(LEAST_WINDOW_BYTES, self.most_window_bytes())).unwrap_or(usize::MAX)
    }

    /// Cuts back the windows of those that read no more, and tells the agent what the large ones hold.
    pub(super) fn fit_windows(&self) {
        // A fork's child shares its window with its own descendants.
        let mut large = HashMap::new();
        for one in self.descendants.values() {
            let mut snapshot = one.snapshot.borrow_mut();
            let window_bytes = self.window_bytes(&snapshot);
            snapshot.trim_window(window_bytes);
            let held_bytes = snapshot.window_bytes() as u64;
            if held_bytes >= LEAST_WINDOW_BYTES / 2 && self.are_windows_divided() {
                large.insert(Rc::as_ptr(&one.snapshot), held_bytes);
            }
        }
        let (windows, count) = (&self.job_state.windows, large.len() as u64);
        windows.served.store(self.descendants.len() as u64, SeqCst);
        windows.count.store(count, SeqCst);
        windows.held_bytes.store(large.values().sum(), SeqCst);
        windows.most_bytes.store(count * self.most_window_bytes(), SeqCst);
    }
}
