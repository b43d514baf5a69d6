//! The effects of transitions that move, copy or drop a line's memory.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::compiler_fence;

use farside_abi::LINE_BYTES;
use farside_governor::paging::ages::Heat;
use twox_hash::XxHash3_64;

use super::{LineGuard, Lines, Record};
use crate::address::{LINE_PAGES, PAGE_BYTES, PageSet, page_range};
use crate::budget::Frame;
use crate::budget::slots::Kind;
use crate::protocol::{Event, Intent, State};
use crate::stats::Counter;
use crate::sys;

impl LineGuard<'_> {
    /// Makes sure that a staged line has a fingerprint. That costs a third as much just after its bytes have arrived.
    pub fn take_fingerprint(&mut self) {
        let start = self.frame.as_ref().expect("a staged line has a frame").start();
        // SAFETY: a staged line's frame is full, and nobody else knows it.
        self.fingerprint.get_or_insert_with(|| unsafe { fingerprint_of(start) });
    }

    /// Of a split line only the `wanted` pages move, and the frame stays if it holds others.
    pub(super) fn move_in(&mut self, wanted: PageSet, heat: Heat) {
        if self.comes_by_copy() {
            return self.copy_frame_in(Intent::Write);
        }
        let frame = self.frame.take().expect("the line is in a frame");
        let split = self.record.pages.as_mut().map(|split| {
            let pages = split.writing.within(&wanted);
            (split.mapped, split.writing) = (split.mapped.with(&pages), split.writing.without(&pages));
            pages
        });
        if let Some(pages) = split {
            self.note_dirty(pages);
            pages.runs().for_each(|run| self.runs.push(run, heat, sys::now_ns()));
        }
        // SAFETY: nothing is mapped where a page is in a frame.
        unsafe { self.lines.move_from_frame(&frame, split.unwrap_or(PageSet::ALL), self.id) };
        self.mapped_at = self.lines.forks.tick();
        // A huge page that has arrived whole has left no page table behind.
        self.is_small = split.is_some_and(|pages| pages != PageSet::ALL) || !self.is_huge();
        if self.record.pages.as_ref().is_some_and(|split| !split.writing.is_empty()) {
            self.frame = Some(frame);
        } else {
            self.lines.budget.return_slot(frame, if self.is_small { Kind::Used } else { Kind::Bare });
        }
    }

    pub(super) fn copy_in(&mut self, pages: &Range<usize>, bytes: &[u8], intent: Intent, heat: Heat) {
        assert_eq!(bytes.len(), pages.len() * PAGE_BYTES);
        self.is_small |= self.record.pages.is_none();
        let split = self.record.pages.get_or_insert_default();
        assert!(
            split.writing.within(&pages.clone().into()).is_empty(),
            "a page that is being written back was fetched"
        );
        let mapped = split.mapped.with(&pages.clone().into());
        if mapped == PageSet::ALL {
            let start = page_range(self.id.start(), pages).start;
            split.arriving_byte = bytes.iter().rposition(|&byte| byte != 0).map(|offset| start + offset);
            // A fork may copy the record at any instant, and must not find the line complete without that byte.
            compiler_fence(SeqCst);
        }
        split.mapped = mapped;
        if intent == Intent::Write {
            self.note_dirty(pages.clone().into());
        }
        self.runs.push(pages.clone(), heat, sys::now_ns());
        self.touch();
        for run in PageSet::from(pages.clone()).without(&self.lines.restrictions.kept_missing(self.id)).runs() {
            let from = bytes[(run.start - pages.start) * PAGE_BYTES..].as_ptr().expose_provenance();
            // SAFETY: the pages are this line's, and `bytes` is as long as they are.
            unsafe { self.lines.userfault.copy(from, &page_range(self.id.start(), &run), intent == Intent::Write) };
        }
        self.record.pages.as_mut().expect("the line is split").arriving_byte = None;
    }

    /// Whether a forked child has shared its memory. That will not move as it is, and may no longer be one huge page.
    pub(super) fn was_inherited(&self) -> bool {
        self.lines.forks.any_since(self.filled_in)
    }

    /// A page that is swapped out keeps its write protection when it moves, and nobody serves a fault in a frame.
    fn unprotect_frame(&self, frame: &Frame) {
        if self.state() == State::Clean {
            self.lines.userfault.set_protected(&frame.range(), false);
        }
    }

    pub(super) fn move_out_dirty(&mut self, pages: PageSet) -> bool {
        let pages = pages.within(&self.pages().dirty);
        self.frame = if self.wires > 0 { None } else { self.move_out(pages) };
        (self.is_stuck, self.moved_at) = (self.frame.is_none(), sys::Moment::now());
        if self.is_stuck {
            self.requeue(None);
        } else if let Some(split) = &mut self.record.pages {
            (split.mapped, split.dirty) = (split.mapped.without(&pages), split.dirty.without(&pages));
            split.writing = pages;
        }
        !self.is_stuck
    }

    /// Only a move tells us that no device is still writing to the pages, so writable ones are never just copied.
    fn move_out(&mut self, all_pages: PageSet) -> Option<Frame> {
        let frozen = self.lines.restrictions.frozen(self.id);
        if self.is_ceded() || frozen.is_device_held {
            return None;
        }
        let (lines, mut frame) = (self.lines, self.slot());
        let pages = all_pages.without(&frozen.pages);
        // SAFETY: the pages are this line's, and the slot is empty.
        let first_unmoved = unsafe { self.move_to_frame(pages, &frozen, &mut frame) };
        frame.was_mapped = true;
        if first_unmoved.is_some() || !lines.is_let_go(&frame, pages) {
            let unmoved = PageSet::from(first_unmoved.unwrap_or(LINE_PAGES)..LINE_PAGES);
            sys::await_remote_copies();
            // SAFETY: these pages have just left.
            unsafe { lines.undo_move(&frame, pages.without(&unmoved), &frozen, self.id) };
            lines.budget.release(frame, 0);
            return None;
        }
        self.unprotect_frame(&frame);
        if frozen.pages != PageSet::default() {
            let copied = all_pages.within(&frozen.pages).without(&frozen.kept_missing);
            self.map_zeros_at(copied.within(&self.missing_pages()));
        }
        // SAFETY: those pages are mapped, and nothing has moved to their places in the slot.
        unsafe { frozen.move_to_frame(lines.userfault, all_pages, frame.start()) };
        if all_pages == PageSet::ALL {
            self.drop_page_table();
        }
        Some(frame)
    }

    /// A slot that suits the line's pages.
    pub(super) fn slot(&self) -> Frame {
        self.lines.budget.slot(if self.is_small { Kind::Used } else { Kind::Bare })
    }

    /// A huge page takes its page table along when it moves, but small pages leave an empty one behind. That would take
    /// memory, and split the next huge page.
    fn drop_page_table(&self) {
        // SAFETY: all of the line's pages have just been moved away, and nothing else maps a locked line.
        unsafe { sys::drop_pages(&self.id.range()) };
    }

    /// Whether no device holds any of these dirty pages. They are moved out and back again to find out, so the caller
    /// [excludes](super::fork_clock::ForkClock::exclude) forks.
    pub fn would_move(&mut self, pages: PageSet) -> bool {
        // A move also fails if a stray read has mapped zeros in the empty frame, and the failure clears those away.
        let frame = (0..2).find_map(|_| self.move_out(pages));
        let Some(frame) = frame else { return false };
        // SAFETY: these pages have just left, and nothing else maps a locked line.
        unsafe { self.lines.move_from_frame(&frame, pages, self.id) };
        self.lines.budget.release(frame, 0);
        true
    }

    pub(super) fn move_out_clean(&mut self) -> bool {
        let Some(frame) = self.move_out(PageSet::ALL) else { return false };
        sys::await_remote_copies();
        // SAFETY: the line is in its frame, which nobody else knows.
        let is_clean = Some(unsafe { fingerprint_of(frame.start()) }) == self.fingerprint;
        self.frame = Some(frame);
        if !is_clean {
            self.move_in(PageSet::ALL, Heat::default());
        }
        is_clean
    }

    pub(super) fn verify(&mut self) -> bool {
        self.fill_holes(PageSet::ALL);
        let frozen = self.lines.restrictions.frozen(self.id);
        if frozen.hidden != PageSet::default() {
            return false;
        }
        // SAFETY: the line is mapped, without holes, and stays so while it is locked. If it is still clean it is
        // write-protected; a device's write that races with the reading came after the sync began.
        self.state() == State::Clean && Some(unsafe { fingerprint_of(self.id.start()) }) == self.fingerprint
    }

    /// Frees a whole line's bytes, and keeps its huge page for another line if it can.
    pub(super) fn unmap_whole(&mut self) {
        if self.is_ceded() {
            // SAFETY: the line's bytes are dead.
            return unsafe { sys::drop_pages(&self.id.range()) };
        }
        if self.line.is_protected_copy {
            // SAFETY: the line's bytes are dead, or the lenders have them.
            unsafe { sys::drop_pages(&self.id.range()) };
            return self.lines.budget.refund(LINE_BYTES);
        }
        let (lines, mut frame) = (self.lines, self.slot());
        // SAFETY: the slot is empty, and the line's bytes are dead.
        unsafe {
            if lines.may_move
                && lines.is_intercepting()
                && !self.was_inherited()
                && self.is_huge()
                && self.move_huge_page(&lines.restrictions.frozen(self.id), &mut frame).is_none()
                && lines.is_let_go(&frame, PageSet::ALL)
            {
                sys::await_remote_copies();
                self.unprotect_frame(&frame);
                return lines.budget.recycle(frame);
            }
            sys::drop_pages(&self.id.range());
        }
        lines.budget.release(frame, LINE_BYTES);
    }

    pub(super) fn unmap_pages(&mut self, pages: PageSet) {
        let Record { pages: Some(split), runs, .. } = &mut *self.record else { return };
        let dropped = split.mapped.within(&pages);
        (split.mapped, split.dirty) = (split.mapped.without(&pages), split.dirty.without(&pages));
        runs.keep(&split.mapped);
        // One call takes all that lies between two pages that stay. Dropping the whole line frees its page table too, which
        // would split the next huge page moved here.
        let is_due = |gap: &Range<usize>| gap.len() == LINE_PAGES || !dropped.within(&gap.clone().into()).is_empty();
        for gap in PageSet::ALL.without(&split.mapped).runs().filter(is_due) {
            // SAFETY: the pages are clean, or dead; dirty ones have been moved out.
            unsafe { sys::drop_pages(&page_range(self.id.start(), &gap)) };
        }
        self.lines.budget.refund(dropped.bytes());
        self.forget_pages_if_none();
    }

    fn forget_pages_if_none(&mut self) {
        self.record.pages.take_if(|split| split.mapped.is_empty() && split.writing.is_empty());
    }

    pub(super) fn drop_frame(&mut self) {
        (self.was_retired, self.is_hinted, self.heat, self.policy.is_table) = Default::default();
        self.end_prefetch(Counter::PrefetchWasted);
        match (self.frame.take(), self.record.pages.as_mut().map(|split| std::mem::take(&mut split.writing))) {
            (Some(frame), Some(written)) => self.lines.budget.release(frame, written.bytes()),
            (Some(frame), None) => self.give_up(frame),
            (None, _) => {}
        }
        self.forget_pages_if_none();
    }

    /// Frees a full frame that has been this line's.
    pub(super) fn give_up(&self, frame: Frame) {
        if self.was_inherited() {
            self.lines.budget.release(frame, LINE_BYTES)
        } else {
            self.lines.budget.recycle(frame)
        }
    }

    /// Fills with zeros the mapped pages among `pages` that the program has dropped behind our back, as the kernel
    /// would have.
    pub fn fill_holes(&mut self, pages: PageSet) {
        let pages = pages.without(&self.lines.restrictions.kept_missing(self.id));
        for hole in pages.within(&self.missing_pages()).runs() {
            let whole = self.state() == State::Clean;
            self.fire_on(Event::Write, if whole { 0..LINE_PAGES } else { hole.clone() });
            self.map_zeros_at(hole.into());
        }
    }

    pub(super) fn missing_pages(&self) -> PageSet {
        self.lines.page_map.missing_pages(self.id.start())
    }

    /// The `pages` count as mapped, and are missing.
    pub(super) fn map_zeros_at(&self, pages: PageSet) {
        for page in pages.runs().flat_map(|run| page_range(self.id.start(), &run).step_by(PAGE_BYTES)) {
            // SAFETY: the page is this line's, and such a page reads as zeros.
            unsafe { self.lines.userfault.map_zeros(page) };
        }
    }

    /// Makes a ceded line read as zeros, and says whether it is one.
    pub fn drop_if_ceded(&self) -> bool {
        if self.is_ceded() {
            // SAFETY: the caller has freed its bytes.
            unsafe { sys::drop_pages(&self.id.range()) };
        }
        self.is_ceded()
    }
}

impl Lines {
    /// The pages of the 2 MiB at `start` that hold bytes, in memory or in swap.
    pub fn present_pages(&self, start: usize) -> PageSet {
        PageSet::ALL.without(&self.page_map.missing_pages(start))
    }

    /// Visits the runs of such pages in `range` that are neither a file's nor shared memory.
    pub(crate) fn visit_private_pages(&self, range: &Range<usize>, visit: impl FnMut(Range<usize>)) {
        self.page_map.visit_private(range, visit);
    }
}

/// A hash of a line, under a seed that the program does not know. A CRC would not do: it stays the same when a record is
/// replaced together with that record's own CRC.
///
/// # Safety
/// A whole line at `start` is mapped, and does not change meanwhile.
unsafe fn fingerprint_of(start: usize) -> u64 {
    static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(()));
    // SAFETY: passed on to the caller.
    XxHash3_64::oneshot_with_seed(*SEED, unsafe { std::slice::from_raw_parts(start as *const u8, LINE_BYTES) })
}

#[cfg(test)]
mod tests {
    use crc_fast::CrcAlgorithm;

    use super::*;

    #[test]
    fn a_record_that_ends_in_its_own_checksum_changes_the_fingerprint() {
        for algorithm in [CrcAlgorithm::Crc64Nvme, CrcAlgorithm::Crc64Xz, CrcAlgorithm::Crc64Redis] {
            let [before, after] = [1, 2].map(|value| {
                let mut line = vec![0; LINE_BYTES];
                line[..56].fill(value);
                let checksum = crc_fast::checksum(algorithm, &line[..56]);
                line[56..64].copy_from_slice(&checksum.to_le_bytes());
                // SAFETY: it is a whole line.
                unsafe { fingerprint_of(line.as_ptr().expose_provenance()) }
            });
            assert_ne!(before, after, "{algorithm:?}");
        }
    }
}
