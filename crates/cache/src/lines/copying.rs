//! Taking pages out of a line without `UFFDIO_MOVE`, with which some kernels can crash. See journal/kernels-that-crash-in-a-move.md.
//!
//! A move takes pages away in one step, and fails if a device holds one. Here they are write-protected first, so that a thread's
//! store waits for the line's lock, and no device can take them for writing any more. If none has them then, a copy is as good.

use std::sync::atomic::Ordering::SeqCst;

use super::LineGuard;
use crate::address::{PageSet, page_range};
use crate::budget::Frame;
use crate::protocol::State;
use crate::sys;

/// So many pages are copied at a time, which the budget does not count twice.
pub(super) const COPIED_PAGES: usize = 64;
/// The kernel's own work on a page passes for a reference, but only for a moment.
const TESTS: usize = 3;

/// What has become of the pages. Unless all have left, the line is as it was.
pub(super) enum Copied {
    All,
    /// The kernel refers to one of them.
    NoneAsHeld,
    /// The kernel forbids the test for that; or the reference may be a pipe's, which the test cannot tell from a device's.
    NoneAsUntested,
}

impl LineGuard<'_> {
    /// Copies some of the line's pages to the same offsets in `frame`, and unmaps them.
    ///
    /// # Safety
    /// The pages are readable, and dirty or in a whole line. The frame is an empty slot.
    pub(super) unsafe fn copy_to_frame(&mut self, pages: PageSet, frame: &mut Frame) -> Copied {
        let (lines, start) = (self.lines, self.id.start());
        let Some(span) = pages.runs().reduce(|first, last| first.start..last.end) else { return Copied::All };
        let protect =
            |is_on| pages.runs().for_each(|run| lines.userfault.set_protected(&page_range(start, &run), is_on));
        protect(true);
        sys::await_remote_copies();
        let test = |_| lines.is_referenced_in_place(&page_range(start, &span));
        let is_referenced = (0..TESTS).map(test).find(|&answer| answer != Some(true)).unwrap_or(Some(true));
        if is_referenced != Some(false) {
            protect(self.state() == State::Clean);
            let is_held = is_referenced.is_some() && !lines.has_spliced.load(SeqCst);
            return if is_held { Copied::NoneAsHeld } else { Copied::NoneAsUntested };
        }

        frame.is_bare = false;
        // A copy that met a missing page would fault, and wait for this line. In the frame such a page reads as zeros, as after a move.
        for run in pages.without(&self.missing_pages()).runs() {
            for step in run.clone().step_by(COPIED_PAGES).map(|first| first..run.end.min(first + COPIED_PAGES)) {
                let from = page_range(start, &step);
                // SAFETY: passed on to the caller. Nothing can change the pages, and the frame then has their bytes.
                unsafe {
                    lines.userfault.copy_to_frame(from.start, &page_range(frame.start(), &step));
                    sys::drop_pages(&from);
                }
            }
        }
        Copied::All
    }
}
