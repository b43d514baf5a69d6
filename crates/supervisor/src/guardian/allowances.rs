//! How much each window may hold of the job's budget.
//!
//! Each fork has an *allowance*, of which it can use what has been fetched for it. A window that several share may hold the sum.
//! So they take no more than with a window each. Only a [starved](super::rereads) window goes beyond that.

use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;

use farside_launch::LEAST_WINDOW_BYTES;
use farside_launch::memory::process_bytes;

use super::Guardian;
use super::rereads::Bounds;
use super::window::Window;

/// Each fork may have half of the budget, and all of them together the whole; or only this fraction, if workers need the rest.
const WORKERS_DIVISOR: u64 = 4;
/// A fork for which this much has been fetched takes part in the division of the budget.
const LARGE_BYTES: u64 = LEAST_WINDOW_BYTES / 2;

impl Guardian {
    /// Whether the agent sets the allowance. A worker's window is part of its own size.
    fn are_windows_divided(&self) -> bool {
        self.settings.has_far_children && !self.job_state.has_had_workers.load(SeqCst)
    }

    /// What each of `count` forks may have.
    fn even_part_bytes(&self, count: usize) -> u64 {
        let budget_bytes = self.job_state.budget_bytes();
        let all_bytes = budget_bytes / if self.job_state.has_had_workers.load(SeqCst) { WORKERS_DIVISOR } else { 1 };
        (all_bytes / count.max(1) as u64).min(budget_bytes / 2).max(LEAST_WINDOW_BYTES)
    }

    fn most_allowance_bytes(&self) -> u64 {
        self.even_part_bytes(self.descendants.len())
    }

    /// A starved window may have the highest allowances of its forks, or what the other windows leave of a lone fork's.
    fn bounds(&self, window: &Window) -> Bounds {
        let own_bytes = window.fetched_bytes.len() as u64 * self.most_allowance_bytes();
        let left_bytes = self.even_part_bytes(1).saturating_sub(window.others_bytes);
        Bounds { budget_bytes: self.job_state.budget_bytes(), most_bytes: own_bytes.max(left_bytes) }
    }

    /// Counts `range`, which has been read for a fork.
    pub(super) fn note_fetch(&self, window: &mut Window, fork: u64, range: &Range<usize>) {
        if !window.has(range) {
            *window.fetched_bytes.entry(fork).or_default() += range.len() as u64;
            let bounds = self.bounds(window);
            window.rereads.note_fetch(range, bounds);
        }
    }

    /// What a window may hold now. One that is starved may exceed its share, as the other choice is a crawl.
    pub(super) fn room_bytes(&self, window: &Window) -> usize {
        let bounds = self.bounds(window);
        let starved_bytes = if window.rereads.is_starved(bounds) { bounds.most_bytes } else { 0 };
        self.allowances_bytes(window).max(usize::try_from(starved_bytes).unwrap_or(usize::MAX))
    }

    fn allowances_bytes(&self, window: &Window) -> usize {
        let share_bytes =
            if self.are_windows_divided() { self.job_state.windows.share_bytes.load(SeqCst) } else { u64::MAX };
        let allowance_bytes = share_bytes.clamp(LEAST_WINDOW_BYTES, self.most_allowance_bytes());
        let sum: u64 = window.fetched_bytes.values().map(|&bytes| bytes.min(allowance_bytes)).sum();
        usize::try_from(sum.max(LEAST_WINDOW_BYTES)).unwrap_or(usize::MAX)
    }

    /// Cuts back the windows of those that read no more, and tells the agent what the large forks hold.
    pub(super) fn fit_windows(&self) {
        let mut readers = HashMap::new();
        for one in self.descendants.values() {
            if let Some(window) = &one.snapshot.borrow().window {
                let (_, process_id) = readers.entry(Rc::as_ptr(window)).or_insert_with(|| (Rc::clone(window), None));
                *process_id = process_id.or(one.process_id.filter(|_| one.socket.is_some()));
            }
        }
        let all_bytes: u64 = readers.values().map(|(window, _)| window.borrow().held_bytes()).sum();
        let (mut count, mut held_bytes, mut inherited_bytes) = (0, 0, 0);
        for (window, process_id) in readers.into_values() {
            let mut window = window.borrow_mut();
            window.others_bytes = all_bytes - window.held_bytes();
            let room_bytes = self.room_bytes(&window).min(window.used_bytes()).max(self.allowances_bytes(&window));
            window.trim(room_bytes);
            let (large, small): (Vec<u64>, Vec<u64>) =
                window.fetched_bytes.values().partition(|&&bytes| bytes >= LARGE_BYTES);
            if !large.is_empty() && self.are_windows_divided() {
                count += large.len() as u64;
                held_bytes += window.held_bytes().saturating_sub(small.iter().sum());
                let pid = process_id.map(|id| id.as_raw_pid().cast_unsigned());
                let anonymous_bytes = pid.and_then(|pid| process_bytes(pid, "status", "RssAnon:"));
                inherited_bytes = inherited_bytes.max(anonymous_bytes.unwrap_or(0));
            }
        }
        let windows = &self.job_state.windows;
        windows.served.store(self.descendants.len() as u64, SeqCst);
        windows.inherited_bytes.store(inherited_bytes, SeqCst);
        windows.count.store(count, SeqCst);
        windows.held_bytes.store(held_bytes, SeqCst);
        windows.most_bytes.store(count * self.most_allowance_bytes(), SeqCst);
    }
}
