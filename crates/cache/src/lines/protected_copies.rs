//! Whole lines in a job that has [given up huge pages](super::moves), and so copies its frames in.
//!
//! Unlike a move, a copy can be write-protected from its first instant. A line that is only read is then clean by construction, as a
//! split line's pages are. It needs no fingerprint, and leaves by being dropped, where moving it out would take each small page in turn.
//! See journal/paging-without-huge-pages.md.

use farside_abi::LINE_BYTES;
use farside_governor::paging::ages::Heat;

use super::LineGuard;
use super::copying::COPIED_PAGES;
use crate::address::{LINE_PAGES, PageSet, page_range};
use crate::budget::slots::Kind;
use crate::protocol::{Event, Intent};
use crate::sys;

impl LineGuard<'_> {
    /// Whether all of its frame would be copied in, and not moved.
    pub(super) fn comes_by_copy(&self) -> bool {
        self.lines.expects_references() && self.record.pages.is_none() && self.is_plain()
    }

    /// A protected copy leaves no spare, so a line that is likely to be wanted straight back is not mapped as one.
    pub fn suits_protected_copy(&self) -> bool {
        self.comes_by_copy() && self.heat == Heat::default() && !self.policy.is_table && !self.is_pinned()
    }

    /// Maps a copy of all of the line's frame.
    pub(super) fn copy_frame_in(&mut self, intent: Intent) {
        let (lines, frame) = (self.lines, self.frame.take().expect("the line is in a frame"));
        // If the budget has room for both, the frame serves the next fetch, and the kernel need not make and clear another.
        let keeps_frame = !frame.was_mapped && lines.budget.attempts().charge(LINE_BYTES);
        let step_pages = if keeps_frame { LINE_PAGES } else { COPIED_PAGES };
        for step in (0..LINE_PAGES).step_by(step_pages).map(|first| first..first + step_pages) {
            let from = page_range(frame.start(), &step);
            // SAFETY: the frame is full and ours alone, and nothing is mapped in its line.
            unsafe {
                lines.userfault.copy(from.start, &page_range(self.id.start(), &step), intent == Intent::Write);
                if !keeps_frame {
                    sys::drop_pages(&from);
                }
            }
        }
        (self.mapped_at, self.is_small) = (lines.forks.tick(), true);
        if keeps_frame { lines.budget.pool(frame) } else { lines.budget.return_slot(frame, Kind::Used) }
    }

    /// Wires, devices and protections are dealt with by moving a line out, and a page that the program has dropped behind our back
    /// no longer reads as the lenders' does.
    pub(super) fn dirty_protected_copy_if_in_doubt(&mut self) {
        if self.line.is_protected_copy && !(self.is_plain() && self.missing_pages() == PageSet::default()) {
            self.must(Event::Write);
        }
    }
}
