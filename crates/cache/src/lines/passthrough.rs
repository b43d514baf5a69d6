//! The start of a job, while all that it has allocated fits in its budget.
//!
//! A fault of ours costs two wake-ups more than the kernel's. So at first the kernel fills missing pages itself, and
//! every committed line simply counts as dirty and is charged in full, touched or not. A job that never outgrows its
//! budget runs like a local one. The first shortage, or the first sync, ends this *pass-through* for good: from then on
//! we intercept faults on missing pages, and lines that were never touched are known as zeros.

use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Release};

use farside_abi::LINE_BYTES;
use farside_governor::paging::victims::reserve_bytes;

use crate::address::{LineId, PageSet, addresses};
use crate::lines::{Layout, Lines};
use crate::protocol::Event;
use crate::sys;

impl Lines {
    pub(crate) fn is_intercepting(&self) -> bool {
        self.intercepting.load(Acquire)
    }

    /// Charges lines that are about to be committed and left to the kernel. If they do not fit it ends pass-through,
    /// and returns false.
    pub(crate) fn charge_passthrough(&self, layout: &Layout, bytes: usize) -> bool {
        if self.is_intercepting() {
            return false;
        }
        // Untouched lines hide what the rest of the process uses from our measure, so that needs a wider margin here.
        let margin_bytes = reserve_bytes(self.budget.capacity_bytes());
        if self.budget.attempts().charge(bytes + margin_bytes) {
            self.budget.refund(margin_bytes);
            return true;
        }
        self.start_intercepting(layout);
        false
    }

    /// Zeroes lines that are the kernel's to fill, with one flush for them all.
    pub(crate) fn discard_passthrough(&self, lines: &Range<usize>) {
        if !lines.is_empty() {
            // SAFETY: the caller has freed these bytes.
            unsafe { sys::drop_pages(&addresses(lines)) };
            lines.clone().filter_map(|index| self.line_at(LineId::new(index).start())).for_each(|line| line.bump());
        }
    }

    /// Ends pass-through, unless it has ended. The caller holds the layout, so no line is committed or freed meanwhile.
    pub(crate) fn start_intercepting(&self, _layout: &Layout) {
        if self.is_intercepting() {
            return;
        }
        let is_untouched = |id: LineId| self.page_map.missing_pages(id.start()) == PageSet::ALL;
        let lines = self.budget.all_lines();
        for id in lines.iter().filter(|&&id| !is_untouched(id)) {
            // The kernel fills a line's gaps faster than we can below.
            let _ = sys::populate(&id.range());
        }
        // This waits for the kernel's faults in progress, so a page that is missing afterwards stays so.
        let far = self.budget.far_addresses();
        self.userfault.watch(&far).unwrap_or_else(|error| sys::broken("intercept faults on far memory", &error));
        for id in lines {
            let mut line = self.line(id);
            if is_untouched(id) {
                line.must(Event::Reclaim);
                self.budget.refund(LINE_BYTES);
            } else {
                // A line that is mapped whole has no missing page.
                line.fill_holes(PageSet::ALL);
            }
        }
        self.intercepting.store(true, Release);
    }
}
