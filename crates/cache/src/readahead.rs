//! How much a fault fetches: from one page to several lines. This is pure policy.
//!
//! There is no table of streams. What is mapped next to a fault *is* the history of whatever stream led there, so any
//! number of streams are followed, in either direction. It also sets their limit: when there are too many for the
//! budget, their history is evicted, and they fall back to smaller fetches.

use std::ops::Range;

use crate::address::{LINE_PAGES, PageSet};

/// The longest run of pages that is fetched without the rest of its line.
pub(crate) const MAX_RUN_PAGES: usize = 32;
/// A stream that has come this far without a gap gets its next line whole.
const WHOLE_LINE_PAGES: usize = LINE_PAGES / 2;
/// A line costs about as much as this many faults.
const HOT_FAULTS: u32 = 12;
/// A line that is wanted again before the job has fetched this many times its budget has come straight back.
const SOON_BUDGETS: u64 = 4;
/// After so many such fetches it must have this many pages in use, and twice as many after each further one.
const FREE_RETURNS: u32 = 3;
const FIRST_PAGES_DUE: usize = 32;

/// The way that a stream goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Up = 1,
    Down = -1,
}

impl Direction {
    /// The way that a stream would be going if it entered a line at `page`, give or take `slack` pages.
    pub fn entering_at(page: usize, slack: usize) -> Option<Self> {
        if page <= slack { Some(Self::Up) } else { (page + slack >= LINE_PAGES - 1).then_some(Self::Down) }
    }

    /// How far a stream has come through a line that it leaves this way.
    pub fn history(self, mapped: &PageSet) -> usize {
        match self {
            Self::Up => mapped.run_before(LINE_PAGES),
            Self::Down => mapped.run_from(0),
        }
    }

    /// Whether a stream that leaves a line this way deserves whole lines.
    pub fn is_long(self, mapped: &PageSet) -> bool {
        self.history(mapped) >= WHOLE_LINE_PAGES
    }
}

/// The pages to take with `page`, out of those `available`: twice as many as the run of pages `done` that leads to
/// it, which is `outside` long if it comes from another line. A single neighbour is taken for chance.
pub(crate) fn run(page: usize, done: &PageSet, available: &PageSet, outside: usize) -> Range<usize> {
    let below = if page == 0 { outside } else { done.run_before(page) };
    let above = if page == LINE_PAGES - 1 { outside } else { done.run_from(page + 1) };
    let (up, down) = (available.run_from(page), available.run_before(page + 1));
    let length =
        |history: usize, room: usize| if history < 2 { 1 } else { (2 * history).min(MAX_RUN_PAGES).min(room).max(1) };
    let (up, down) = (length(below, up), length(above, down));
    if up >= down { page..page + up } else { page + 1 - down..page + 1 }
}

/// A line's recent share of the job's page faults.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Heat {
    since_fault: u64,
    faults: u32,
}

impl Heat {
    /// Counts the job's `fault`th page fault against this line, and says whether to fetch it whole: when it draws so
    /// large a share that all lines as hot fit in half of the `frames`. A count alone would not do, since under random
    /// access to a large table every line reaches any count in the end.
    pub fn is_hot_after(&mut self, fault: u64, frames: usize) -> bool {
        if fault.saturating_sub(self.since_fault) > u64::from(HOT_FAULTS) * frames as u64 / 2
            || self.faults >= HOT_FAULTS
        {
            *self = Self { since_fault: fault, faults: 0 };
        }
        self.faults += 1;
        self.faults >= HOT_FAULTS
    }
}

/// How often in a row faults have fetched a line whole, only for it to be evicted and wanted straight back.
///
/// Lines that do not all fit push each other out for ever, although the pages that are used of them may fit many times
/// over: 512 cursors in nine lines need 2 MiB. [`Heat`] cannot tell, as the one line that is missing draws all the
/// faults. So such a line is served by pages, whatever else speaks for all of it, until more and more of them are in use.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Churn {
    /// What the job had fetched when this line last came whole.
    fetched_bytes: u64,
    streak: u32,
}

impl Churn {
    /// How many of its pages must be mapped before a fault fetches the rest, now that the job has fetched so much.
    pub fn pages_due(&self, fetched_bytes: u64, capacity_bytes: usize) -> usize {
        match self.streak_at(fetched_bytes, capacity_bytes) {
            ..FREE_RETURNS => 0,
            streak => (FIRST_PAGES_DUE << (streak - FREE_RETURNS).min(LINE_PAGES.ilog2())).min(WHOLE_LINE_PAGES),
        }
    }

    /// Notes that a fault outside any stream fetches the line whole.
    pub fn note_fetch(&mut self, fetched_bytes: u64, capacity_bytes: usize) {
        *self = Self { fetched_bytes, streak: self.streak_at(fetched_bytes, capacity_bytes).saturating_add(1) };
    }

    fn streak_at(&self, fetched_bytes: u64, capacity_bytes: usize) -> u32 {
        let is_soon = fetched_bytes.saturating_sub(self.fetched_bytes) < SOON_BUDGETS * capacity_bytes as u64;
        if is_soon { self.streak } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next_run(page: usize, done: &PageSet, outside: usize) -> Range<usize> {
        run(page, done, &PageSet::ALL.without(done), outside)
    }

    #[test]
    fn a_lone_fault_takes_one_page() {
        assert_eq!(next_run(7, &PageSet::default(), 0), 7..8);
        assert_eq!(next_run(7, &PageSet::from(6..7), 0), 7..8);
    }

    #[test]
    fn runs_grow_in_both_directions_and_stop_at_what_is_there() {
        assert_eq!(next_run(10, &PageSet::from(7..10), 0), 10..16);
        assert_eq!(next_run(99, &PageSet::from(100..200), 0), 68..100);
        assert_eq!(next_run(510, &PageSet::from(0..510), 0), 510..512);
        let mut done = PageSet::from(0..10);
        done.insert(13..14);
        assert_eq!(next_run(10, &done, 0), 10..13);
    }

    #[test]
    fn a_run_carries_on_into_the_next_line() {
        assert_eq!(next_run(0, &PageSet::default(), 5), 0..10);
        assert_eq!(next_run(511, &PageSet::default(), 5), 502..512);
    }

    #[test]
    fn a_line_that_keeps_coming_back_needs_more_pages_until_it_has_stayed_away() {
        let (mut churn, capacity_bytes) = (Churn::default(), 100);
        let due = [0, 1, 2, 3, 4, 5, 6, 7].map(|turn| {
            churn.note_fetch(turn * 100, capacity_bytes);
            churn.pages_due(turn * 100 + 100, capacity_bytes)
        });
        assert_eq!(due, [0, 0, 32, 64, 128, 256, 256, 256]);
        assert_eq!(churn.pages_due(2000, capacity_bytes), 0);
    }

    #[test]
    fn only_a_working_set_that_fits_becomes_hot() {
        let hot_faults = |lines: usize| {
            let mut heat = vec![Heat::default(); lines];
            (0..100_000).filter(|&fault| heat[fault % lines].is_hot_after(fault as u64, 100)).count()
        };
        assert!(hot_faults(40) > 0);
        assert_eq!(hot_faults(200), 0);
    }
}
