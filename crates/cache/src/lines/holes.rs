//! Holes: pages of a stored line that the program has given up, as allocators do with `MADV_DONTNEED`.
//!
//! A hole reads as zeros, whatever the lenders hold there. So making one moves no bytes, and neither does using it again.
//! It stays a hole until it has been written back. Only the fault path knows of holes: a line that has any is
//! [`Unsettled`](crate::Home::Unsettled) unless it is mapped whole, and takes neither drains nor sectors.

use std::ops::Range;

use farside_abi::LINE_BYTES;

use super::LineGuard;
use crate::address::{PageSet, overlap, page_range};
use crate::protocol::{Event, State};

impl LineGuard<'_> {
    /// They change only when the line's epoch does.
    pub fn holes(&self) -> PageSet {
        self.holes.as_deref().copied().unwrap_or_default()
    }

    /// Makes holes of those `pages` that are neither mapped nor being written back, if the line's state allows it. Returns the others.
    pub fn punch(&mut self, pages: PageSet) -> PageSet {
        let absent = pages.without(&self.pages().mapped).without(&self.pages().writing);
        if absent == PageSet::default() || !self.fire(Event::Punch) {
            return pages;
        }
        let holes = self.holes.get_or_insert_default();
        absent.runs().for_each(|run| holes.insert(run));
        if **holes == PageSet::ALL && self.state() == State::Absent {
            self.fire(Event::Discard);
        }
        pages.without(&absent)
    }

    /// Lets an absent line that has never been written back be mapped by the page.
    pub fn hollow(&mut self) {
        if self.fire(Event::Hollow) {
            self.holes = Some(Box::new(PageSet::ALL));
        }
    }

    /// Brings the holes up to date after a transition: pages that are on their way to the lenders are holes no longer.
    pub(super) fn update_holes(&mut self, starts_writing: bool) {
        if !self.line.has_holes {
            self.holes = None;
        } else if starts_writing {
            let left = self.holes().without(&self.pages().writing);
            self.holes = Some(Box::new(left));
            if left == PageSet::default() {
                self.must(Event::Filled);
            }
        }
    }
}

/// Zeroes the `holes` in `bytes`, which have come from the lenders and start at `address`.
pub(crate) fn zero_holes(holes: PageSet, address: usize, bytes: &mut [u8]) {
    let held: Range<usize> = address % LINE_BYTES..address % LINE_BYTES + bytes.len();
    for part in holes.runs().map(|run| overlap(&page_range(0, &run), &held)).filter(|part| !part.is_empty()) {
        bytes[part.start - held.start..part.end - held.start].fill(0);
    }
}
