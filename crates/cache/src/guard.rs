//! Pages whose protection the program has changed: guard pages, frozen tables, generated code.
//!
//! The kernel moves only pages that are readable and writable. So a line with a guarded page is mapped whole and dirty,
//! and stays local until its last guard is lifted or its bytes are freed.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;

use crate::Cache;
use crate::address::{LINE_PAGES, LineId, PAGE_BYTES, PageSet, lines_touched, page_range};
use crate::mapping::Cause;
use crate::protocol::{Intent, State};
use crate::sys;
use crate::transition::LineGuard;

/// Guarded lines may take this fraction of the budget.
const GUARDED_DIVISOR: usize = 4;

impl Cache {
    /// Gives the committed pages of `range` a protection of `mprotect`'s. Returns false, with some or none of them
    /// changed, if too much would have to stay local.
    pub fn guard(&self, range: Range<usize>, protection: i32) -> bool {
        let lines = || lines_touched(&range).map(LineId::new);
        let is_new = |id: &LineId| self.line_at(id.start()).is_some_and(|line| !line.is_guarded());
        let allowed_lines = self.budget.capacity_bytes() / GUARDED_DIVISOR / LINE_BYTES;
        let room_lines = allowed_lines.saturating_sub(self.guarded_lines.load(Relaxed));
        if lines().len() > allowed_lines || lines().filter(is_new).count() > room_lines {
            return false;
        }
        self.watch(&self.space.lock());
        lines().all(|id| self.guard_line(id, pages_of(id, &range), protection))
    }

    /// Makes the pages of `range` readable and writable again.
    pub fn unguard(&self, range: Range<usize>) {
        if self.guarded_lines.load(Relaxed) > 0 {
            for id in self.budget.all_lines().into_iter().filter(|id| lines_touched(&range).contains(&id.index())) {
                self.line(id).unguard(pages_of(id, &range));
            }
        }
    }

    fn guard_line(&self, id: LineId, pages: Range<usize>, protection: i32) -> bool {
        while self.map_whole(id, Intent::Write, Cause::Fault) {
            let mut line = self.line(id);
            if line.state() != State::Dirty {
                continue;
            }
            let mut unreadable = line.unreadable.without(&PageSet::from(pages.clone()));
            if protection & libc::PROT_READ == 0 {
                unreadable.insert(pages.clone());
            }
            if unreadable == PageSet::ALL {
                return false;
            }
            // SAFETY: the cache leaves guarded pages alone, and the line is locked until they are known as such.
            if unsafe { sys::protect(&page_range(id.start(), &pages), protection) }.is_err() {
                return false;
            }
            self.guarded_lines.fetch_add(usize::from(!line.is_guarded()), Relaxed);
            line.guarded.insert(pages);
            line.unreadable = unreadable;
            return true;
        }
        self.object_at(id.start()).is_none()
    }
}

impl LineGuard<'_> {
    pub fn is_guarded(&self) -> bool {
        self.guarded != PageSet::default()
    }

    pub fn unguard(&mut self, pages: Range<usize>) {
        if self.is_guarded() {
            // SAFETY: this is the protection that all far memory starts with.
            unsafe { sys::protect(&page_range(self.id.start(), &pages), libc::PROT_READ | libc::PROT_WRITE) }
                .unwrap_or_else(|error| sys::broken("unprotect far memory", &error));
            let pages = PageSet::from(pages);
            (self.guarded, self.unreadable) = (self.guarded.without(&pages), self.unreadable.without(&pages));
            Cache::get().guarded_lines.fetch_sub(usize::from(!self.is_guarded()), Relaxed);
        }
    }
}

/// The pages of a line that `range` touches.
fn pages_of(id: LineId, range: &Range<usize>) -> Range<usize> {
    range.start.saturating_sub(id.start()) / PAGE_BYTES..(range.end - id.start()).div_ceil(PAGE_BYTES).min(LINE_PAGES)
}
