//! Unmapped pages that are fenced off by [being missing](super::Fence::Missing).
//!
//! Nothing maps such a page, so an access to it comes to a handler of faults. The handler *closes* the page with `PROT_NONE`, and
//! the access then fails as one to a real hole does. Only the latest few stay closed, as each takes two of the process's mappings.

use std::io;
use std::ops::Range;

use libc::PROT_NONE;

use super::{Attributes, Fence, Ranges, Restrictions};
use farside_store::lanes::MAX_HANDLERS;

use crate::address::{LineId, PAGE_BYTES, PageSet, overlap, pages_of};
use crate::sys;

/// A page that is opened before its thread has tried again only faults once more. This leaves each handler a few.
const MAX_CLOSED_PAGES: usize = 4 * MAX_HANDLERS;

impl Ranges {
    /// The pages of a line that must not be mapped. Those that a change is about to give back to the program are not among them.
    pub fn kept_missing(&self, id: LineId) -> PageSet {
        let pages_in = |piece: &Range<usize>| PageSet::from(pages_of(id, &overlap(piece, &id.range())));
        let mut pages = PageSet::default();
        for (piece, _) in self.current.overlapping(id.range()).filter(|(_, now)| now.is_kept_missing()) {
            pages = pages.with(&pages_in(piece));
        }
        for (piece, next) in &self.coming {
            if next.fence.is_none() && !overlap(piece, &id.range()).is_empty() {
                pages = pages.without(&pages_in(piece));
            }
        }
        pages
    }

    /// Opens the closed pages in `range`. Call it before their attributes change. The error is an `errno`.
    pub fn open_closed_pages(&mut self, range: &Range<usize>) -> Result<(), i32> {
        while let Some(index) = self.closed_pages.iter().position(|page| range.contains(page)) {
            protect_missing_page(self.closed_pages[index], Attributes::PLAIN.protection)?;
            self.closed_pages.remove(index);
        }
        Ok(())
    }

    fn close(&mut self, page: usize) -> Result<(), i32> {
        if self.closed_pages.contains(&page) {
            return Ok(());
        }
        if self.closed_pages.len() == MAX_CLOSED_PAGES {
            let oldest = self.closed_pages[0];
            self.open_closed_pages(&(oldest..oldest + PAGE_BYTES))?;
        }
        protect_missing_page(page, PROT_NONE)?;
        self.closed_pages.push_back(page);
        Ok(())
    }
}

fn protect_missing_page(page: usize, protection: i32) -> Result<(), i32> {
    // SAFETY: the cache does not access a page that is kept missing.
    unsafe { sys::protect(&(page..page + PAGE_BYTES), protection, None) }
}

impl Restrictions {
    /// See [`Ranges::kept_missing`]. The caller has locked the line, and holds no [`Frozen`](super::frozen::Frozen).
    pub(crate) fn kept_missing(&self, id: LineId) -> PageSet {
        if self.is_plain(&id.range()) { PageSet::default() } else { self.ranges.read().kept_missing(id) }
    }

    /// Fences a line's missing pages off by their protection instead. Call it before the line is ceded. The error is an `errno`.
    pub(crate) fn protect_missing_pages(&self, id: LineId) -> Result<(), i32> {
        let mut ranges = self.ranges.write();
        for (piece, old) in ranges.pieces(&id.range()).into_iter().filter(|(_, old)| old.is_kept_missing()) {
            // SAFETY: the cache already treats these pages as unreadable.
            unsafe { sys::protect(&piece, PROT_NONE, None) }?;
            ranges.closed_pages.retain(|page| !piece.contains(page));
            ranges.set(piece, Attributes { fence: Some(Fence::Protection), ..old });
        }
        Ok(())
    }

    /// For a fault: if the page is kept missing, makes accesses to it fail, and returns true.
    pub(crate) fn close_if_kept_missing(&self, id: LineId, page: usize) -> bool {
        if !self.kept_missing(id).contains(page) {
            return false;
        }
        let mut ranges = self.ranges.write();
        // Otherwise the program has just mapped it again, and the thread faults anew.
        if ranges.kept_missing(id).contains(page)
            && let Err(error) = ranges.close(id.start() + page * PAGE_BYTES)
        {
            sys::broken("make an access to unmapped memory fail", &io::Error::from_raw_os_error(error));
        }
        true
    }
}
