//! The pages of which the lenders hold zeros. They are not fetched, and not written back while they are still zeros.
//!
//! Allocators round blocks up, so an engine never touches a fifth of its heap. Unlike a [hole](super::holes), such a page reads
//! the same from the lenders, so nobody else need know of it, and the knowledge may be dropped at any time.

use farside_governor::paging::extents::{Look, PAGE_WORDS};
use farside_governor::paging::fetch::worth_skipping;

use super::LineGuard;
use crate::address::{LINE_PAGES, PageSet};
use crate::protocol::Backing;

impl LineGuard<'_> {
    /// The pages that read as zeros in this epoch, unless they are mapped or being written back.
    pub fn blank_pages(&self) -> PageSet {
        self.holes().with(&worth_skipping(self.zeros))
    }

    /// Looks at the pages of a write-back that has just begun, and returns those that must be sent. That is at least one, so
    /// that there is a write to complete.
    pub fn pages_to_send(&mut self) -> PageSet {
        let (writing, mut zeros) = (self.pages().writing, PageSet::default());
        let frame = self.frame.as_ref().expect("dirty bytes move into a frame").start() as *const [u64; PAGE_WORDS];
        for page in writing.runs().flatten() {
            // SAFETY: these pages are in the frame, and nothing changes them.
            let words = unsafe { &*frame.add(page) };
            let look = Look::of(words);
            if !self.is_hinted {
                self.extents.note(page, look);
            }
            if look == Look::default() && *words == [0; PAGE_WORDS] {
                zeros.insert(page..page + 1);
            }
        }
        let stored_zeros = if self.line.backing == Backing::Zero { PageSet::ALL } else { self.zeros };
        self.zeros = stored_zeros.without(&writing).with(&zeros);
        let pages = writing.without(&worth_skipping(zeros.within(&stored_zeros)));
        let first = writing.first_from(0).unwrap_or(LINE_PAGES);
        if pages.is_empty() { PageSet::from(first..first + 1) } else { pages }
    }
}
