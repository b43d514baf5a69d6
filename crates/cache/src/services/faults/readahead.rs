//! How much a fault fetches: one page, or a run of pages. This is pure policy.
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
}
