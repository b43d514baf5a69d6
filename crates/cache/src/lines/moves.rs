//! Every move of pages. None may leave it to the kernel to split a huge page that something else refers to.
//!
//! `UFFDIO_MOVE` splits a huge page unless it is mapped as one, moves whole, and finds no page table at its destination. A split
//! fails while there is another reference, such as an `io_uring` buffer, and kernels from before late 2026 then try again for
//! ever, with the address space locked. The other ways to split or replace a huge page just fail. So a move takes either a whole
//! huge page to a bare slot, or small pages, which we have split ourselves.
//!
//! The kernel shows whether a line is mapped as one huge page, but not whether its pages are *pieces* of one, as they are after
//! a `fork` or an `mprotect` of a part. That leaves races, which are harmless only while every reference is brief. So before a job hands out
//! its first lasting one, its lines [give up huge pages](Lines::give_up_huge_pages) for good.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::copying::{COPIED_PAGES, Copied};
use super::references::may_migrate;
use super::{LineGuard, Lines};
use crate::address::{LINE_PAGES, LineId, PAGE_BYTES, PageSet, page_range};
use crate::budget::Frame;
use crate::config::SPARSE_SLOTS;
use crate::protocol::{Event, State};
use crate::restrictions::frozen::Frozen;
use crate::sys;

/// What a line's memory consists of.
#[derive(PartialEq)]
enum Grain {
    /// One huge page, mapped as one.
    Huge,
    Small,
    /// Perhaps pieces of a huge page that something refers to.
    Held,
}

impl LineGuard<'_> {
    /// Moves some of the line's pages to the same offsets in `frame`. Returns the first that would not move.
    ///
    /// # Safety
    /// The pages are mapped, and dirty or in a whole line. The frame is an empty slot.
    pub(super) unsafe fn move_to_frame(&mut self, pages: PageSet, frozen: &Frozen, frame: &mut Frame) -> Option<usize> {
        if !self.lines.may_move {
            // SAFETY: passed on to the caller.
            match unsafe { self.copy_to_frame(pages, frame) } {
                Copied::All => return None,
                Copied::NoneAsHeld => return Some(0),
                // Only a move can tell, then. Pages that have just been touched are the last that the kernel would swap.
                Copied::NoneAsUntested => self.make_pages_our_own(pages),
            }
        }
        let (mut rest, mut tried_at, mut failures) = (pages, 0, 0);
        loop {
            let mut first_unmoved = rest.runs().next()?.start;
            // Once a page has left, the kernel cannot make a huge page of the others.
            let grain = if rest == pages { self.grain(pages, frozen.is_divided()) } else { Grain::Small };
            if grain == Grain::Huge && pages == PageSet::ALL {
                // SAFETY: passed on to the caller.
                first_unmoved = unsafe { self.move_huge_page(frozen, frame) }?;
                rest = (first_unmoved..LINE_PAGES).into();
            }
            let may_split = grain == Grain::Huge && (pages != PageSet::ALL || failures > 0);
            if grain == Grain::Small || may_split && self.split_huge_page() {
                let (from, to) = (self.id.start(), frame.start());
                let failure = |run: Range<usize>| {
                    if failures > 0 {
                        // SAFETY: nothing has moved there yet. A stray read may have mapped zeros, which fail a move.
                        unsafe { sys::drop_pages(&page_range(to, &run)) };
                    }
                    // SAFETY: passed on to the caller.
                    let moved =
                        unsafe { self.lines.userfault.try_move(&page_range(from, &run), page_range(to, &run).start) };
                    Some(run.start + moved.err()? / PAGE_BYTES)
                };
                frame.is_bare = false;
                first_unmoved = frozen.with_matching_frame(to, || rest.runs().find_map(failure))?;
                rest = rest.within(&(first_unmoved..LINE_PAGES).into());
            }
            // Each phase copies the process once at most, which undoes the cures below.
            let now = self.lines.forks.phase();
            failures = if std::mem::replace(&mut tried_at, now) == now { failures + 1 } else { 1 };
            if failures > 3 {
                return Some(first_unmoved);
            }
            self.make_pages_our_own(rest);
            // A piece of a huge page moves only if that page's first piece is ours alone, even if it has long been replaced.
            if failures > 1 {
                sys::split_pieces(&self.id.range());
                let _ = sys::collapse(&self.id.range());
            }
        }
    }

    /// Gives a whole line's pages to another line, or else copies of them.
    ///
    /// # Safety
    /// Nothing is mapped at `to`, and nothing writes to this line.
    pub(super) unsafe fn move_to_line(&mut self, to: LineId) {
        let lines = self.lines;
        let grain = if lines.may_move { self.grain(PageSet::ALL, false) } else { Grain::Held };
        // Only a slot is known to have no page table.
        let mut frame = self.slot();
        // SAFETY: passed on to the caller.
        unsafe {
            let first_unmoved = match grain {
                Grain::Huge => self.move_huge_page(&lines.restrictions.frozen(self.id), &mut frame),
                Grain::Small | Grain::Held => Some(0),
            };
            frame.was_mapped = true;
            if first_unmoved != Some(0) {
                lines.move_from_frame(&frame, (0..first_unmoved.unwrap_or(LINE_PAGES)).into(), to);
            }
            if let Some(rest) = first_unmoved.map(|first| first..LINE_PAGES) {
                // A copy that met a missing page would fault, and wait for this line.
                self.map_zeros_at(self.missing_pages().within(&rest.clone().into()));
                let (from, to) = (page_range(self.id.start(), &rest), page_range(to.start(), &rest).start);
                lines.move_or_copy(&from, to, grain == Grain::Small);
            }
        }
        lines.budget.release(frame, 0);
    }

    /// Moves the line if it is one huge page that is not pinned. Returns the first page that did not move. That is a later one
    /// only if a stray read has given the slot a page table after all.
    ///
    /// # Safety
    /// The frame is an empty slot.
    pub(super) unsafe fn move_huge_page(&self, frozen: &Frozen, frame: &mut Frame) -> Option<usize> {
        // A fork maps a pinned huge page in pieces.
        let no_fork = self.lines.forks.try_exclude();
        // SAFETY: passed on to the caller.
        let is_ready =
            no_fork.is_some() && (std::mem::take(&mut frame.is_bare) || unsafe { self.lines.renew_slot(frame) });
        if !is_ready || !self.is_huge() {
            return Some(0);
        }
        // SAFETY: passed on to the caller.
        let move_it = || unsafe { self.lines.userfault.try_move(&self.id.range(), frame.start()) };
        Some(frozen.with_matching_frame(frame.start(), move_it).err()? / PAGE_BYTES)
    }

    /// Finds out, for a move of these `pages`. Where it cannot, it has the kernel copy the line into a new huge page.
    fn grain(&mut self, pages: PageSet, is_divided: bool) -> Grain {
        // Pages that were mapped one by one are small, and the kernel joins them only when all are writable.
        if self.record.pages.as_ref().is_some_and(|split| split.dirty != PageSet::ALL) {
            return Grain::Small;
        }
        if self.was_inherited() {
            self.make_pages_our_own(pages);
        }
        if self.is_huge() {
            self.is_small = false;
            return Grain::Huge;
        }
        // The kernel joins no pages that have different protections.
        let is_kept_small = self.is_kept_small || self.lines.expects_references();
        if self.is_small && (is_divided || is_kept_small || sys::are_huge_pages_forbidden())
            || self.missing_pages() == PageSet::ALL
        {
            self.is_small = true;
            return Grain::Small;
        }
        // Even pages that were small may be pieces now, as the kernel joins small pages in the background.
        self.make_pages_our_own(pages);
        sys::split_pieces(&self.id.range());
        let turn = self.lines.growing_by_a_line.lock();
        let allow = |is_allowed| {
            _ = self.lines.expects_references().then(|| sys::allow_huge_pages(&self.id.range(), is_allowed))
        };
        allow(true);
        let collapsed = sys::collapse(&self.id.range());
        allow(false);
        drop(turn);
        let is_unreferenced = match collapsed.map_err(|error| error.raw_os_error()) {
            Ok(()) if self.is_huge() => {
                self.is_small = false;
                return Grain::Huge;
            }
            Err(Some(libc::EAGAIN)) => false,
            // It has found no huge page, for which it looks only when it has counted the references.
            Err(Some(libc::ENOMEM | libc::EBUSY)) if !self.lines.page_map.has_gaps(&self.id.range()) => true,
            // The line is several mappings, or has gaps, or the process has no huge pages.
            _ => self.seems_unreferenced(),
        };
        self.is_small = is_unreferenced;
        if is_unreferenced { Grain::Small } else { Grain::Held }
    }

    /// Call it before a part of the line gets another protection: afterwards the kernel no longer shows whether a split has worked.
    pub fn prepare_to_divide(&mut self) {
        if self.is_ceded()
            || self.is_small && self.is_kept_small
            || self.lines.restrictions.frozen(self.id).is_divided()
        {
            return;
        }
        if self.state() == State::Clean && !self.is_huge() {
            // A collapse takes only writable pages.
            self.fire(Event::Write);
        }
        if self.is_huge() || self.state() != State::Clean && self.grain(PageSet::ALL, false) == Grain::Huge {
            self.split_huge_page();
        }
        // A program may divide and join it again and again, and a collapse takes milliseconds.
        if self.is_small && matches!(self.state(), State::Clean | State::Dirty) {
            self.keep_small();
        }
    }

    /// Notes that pages of a split line are about to become writable. Once all are, the kernel could join them, and only a
    /// collapse would tell us that it had not.
    pub(super) fn note_dirty(&mut self, pages: PageSet) {
        let Some(split) = &mut self.record.pages else { return };
        let was_all_dirty = split.dirty == PageSet::ALL;
        split.dirty = split.dirty.with(&pages);
        // Each such line is a mapping of its own, as a slot may be, and the kernel limits their number.
        if split.dirty == PageSet::ALL && !was_all_dirty && self.lines.kept_small.load(Relaxed) < SPARSE_SLOTS / 2 {
            self.keep_small();
        }
    }

    /// The kernel makes no huge page here, until the line's memory has gone.
    pub(crate) fn keep_small(&mut self) {
        if !self.is_kept_small && sys::allow_huge_pages(&self.id.range(), false).is_ok() {
            self.is_kept_small = true;
            self.lines.kept_small.fetch_add(1, Relaxed);
        }
    }

    /// Call it when the line's memory has gone.
    pub(super) fn stop_keeping_small(&mut self) {
        if std::mem::take(&mut self.is_kept_small) {
            self.lines.kept_small.fetch_sub(1, Relaxed);
            let _ = sys::allow_huge_pages(&self.id.range(), !self.lines.expects_references());
        }
    }

    /// Says whether the line's pages are now known to be small.
    fn split_huge_page(&mut self) -> bool {
        let phase = self.lines.forks.phase();
        if !self.is_huge() {
            return false;
        }
        self.is_small = false;
        let _ = sys::split_huge_page(&self.id.range());
        self.is_small = !self.is_huge() && (!self.lines.forks.any_since(phase) || self.seems_unreferenced());
        self.is_small
    }

    /// By the kernel's test, or where that is forbidden by what we know.
    fn seems_unreferenced(&self) -> bool {
        let by_test = self.lines.is_referenced_in_place(&self.id.range()).map(|is_referenced| !is_referenced);
        by_test.unwrap_or_else(|| self.is_small || !self.lines.expects_references())
    }

    pub(super) fn is_huge(&self) -> bool {
        self.lines.page_map.is_huge(&self.id.range())
    }

    /// A page will not move if it was ever shared, by a fork or by the kernel's merging, until a write fault has copied it.
    fn make_pages_our_own(&self, pages: PageSet) {
        let start = self.id.start();
        // The fault must not come to our own handlers, which need this lock. As when a line is mapped, its fingerprint catches
        // a store that slips past the protection.
        pages.runs().for_each(|run| self.lines.userfault.set_protected(&page_range(start, &run), false));
        for run in pages.without(&self.missing_pages()).runs() {
            let _ = sys::populate(&page_range(start, &run));
        }
    }
}

impl Lines {
    /// Splits the huge pages of all lines, and forbids the kernel to make more. Frames arrive by a copy already, and so as small pages.
    pub(super) fn give_up_huge_pages(&self) {
        let _layout = self.lock_layout();
        // A kernel without huge pages refuses.
        if sys::allow_huge_pages(&self.budget.far_addresses(), false)
            .is_err_and(|it| it.raw_os_error() == Some(libc::EINVAL))
        {
            return;
        }
        for mut line in self.budget.all_lines().into_iter().map(|id| self.line(id)) {
            // The kernel may have joined its pages until just now.
            line.is_small &=
                line.is_kept_small || sys::are_huge_pages_forbidden() || self.restrictions.frozen(line.id).is_divided();
            if matches!(line.state(), State::Clean | State::Dirty) {
                line.prepare_to_divide();
            } else {
                line.is_small |= line.pages().dirty != PageSet::ALL;
            }
        }
    }

    /// Maps some of a frame's pages at the same offsets in a line. In a job that hands out references, the line gets a copy.
    /// So does one with pages that are kept missing, which are dropped.
    ///
    /// # Safety
    /// Nothing is mapped at their destination.
    pub(super) unsafe fn move_from_frame(&self, frame: &Frame, pages: PageSet, to: LineId) {
        let left_out = pages.within(&self.restrictions.kept_missing(to));
        for run in left_out.runs() {
            // SAFETY: the program has unmapped these bytes.
            unsafe { sys::drop_pages(&page_range(frame.start(), &run)) };
        }
        let (pages, may_move) = (pages.without(&left_out), !self.expects_references() && left_out.is_empty());
        let step = if may_move { LINE_PAGES } else { COPIED_PAGES };
        for run in
            pages.runs().flat_map(|run| run.clone().step_by(step).map(move |first| first..run.end.min(first + step)))
        {
            // SAFETY: passed on to the caller.
            unsafe {
                self.move_or_copy(&page_range(frame.start(), &run), page_range(to.start(), &run).start, may_move)
            };
        }
    }

    /// Puts back pages that have just left a line, and that the kernel may still write to, so a copy would not do. A huge page
    /// has come whole, and has left no page table behind.
    ///
    /// # Safety
    /// The line has been locked since they left.
    pub(super) unsafe fn undo_move(&self, frame: &Frame, pages: PageSet, frozen: &Frozen, to: LineId) {
        let were_moved = self.may_move || !may_migrate() || self.has_spliced.load(Relaxed);
        frozen.with_matching_frame(frame.start(), || {
            for run in pages.runs() {
                // SAFETY: nothing else maps a locked line.
                unsafe {
                    self.move_or_copy(&page_range(frame.start(), &run), page_range(to.start(), &run).start, were_moved)
                };
            }
        });
    }

    /// Moves pages if it `may_move` them, and copies the others. Afterwards nothing is mapped at `from`.
    ///
    /// # Safety
    /// Both ranges are the cache's, nothing is mapped at `to`, and nothing writes to `from`.
    unsafe fn move_or_copy(&self, from: &Range<usize>, to: usize, may_move: bool) {
        // SAFETY: passed on to the caller.
        unsafe {
            if let Err(moved) = if may_move { self.userfault.try_move(from, to) } else { Err(0) } {
                self.userfault.copy(from.start + moved, &(to + moved..to + from.len()), true);
                sys::drop_pages(from);
            }
        }
    }

    /// Rids a slot of its page table, which dropping its pages does only on recent kernels. Says whether that worked.
    ///
    /// # Safety
    /// The slot's bytes are dead.
    unsafe fn renew_slot(&self, slot: &Frame) -> bool {
        // SAFETY: passed on to the caller.
        let is_renewed = unsafe { sys::renew_frame(&slot.range()) }.is_ok();
        self.userfault.register(&slot.range()).unwrap_or_else(|error| sys::broken("renew a frame", &error));
        is_renewed
    }
}
