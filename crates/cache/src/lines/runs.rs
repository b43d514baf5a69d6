//! Giving up part of a line's memory: some runs of a split line, or the spare that its pages are being copied from.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use farside_governor::paging::ages::Heat;

use super::LineGuard;
use crate::address::{PageSet, page_range};
use crate::protocol::{Backing, Event, Intent, State};
use crate::sys;

impl LineGuard<'_> {
    /// The pages that leave with the oldest run of this heat. Wires, devices and protections are all dealt with by the line,
    /// so a line that may have any leaves at once.
    pub fn due_pages(&self, heat: Heat) -> PageSet {
        if self.record.pages.is_some() && self.is_plain() { self.runs.due(heat, sys::now_ns()) } else { PageSet::ALL }
    }

    /// The pages that are neither mapped nor on their way, in or out.
    pub fn absent_pages(&self) -> PageSet {
        let pages = self.pages();
        PageSet::ALL.without(&pages.mapped).without(&pages.writing).without(&self.incoming)
    }

    pub(super) fn is_plain(&self) -> bool {
        self.wires == 0 && !self.lines.has_devices.load(SeqCst) && self.lines.restrictions.is_plain(&self.id.range())
    }

    /// Whether the pages that have just moved into its frame may wait there. If those are all of a split line's, the kernel
    /// may join them, and [a part must not move](super::moves) then.
    pub fn may_park(&self) -> bool {
        let is_safe = self.state() == State::WritingLine || self.pages().writing != PageSet::ALL;
        is_safe && !self.is_hinted && self.waiters == 0 && self.may_move_back()
    }

    pub fn may_move_back(&self) -> bool {
        self.is_plain() && !self.lines.expects_references()
    }

    /// Maps the parked ones of these `pages` again, with this `heat`. A whole line comes back whole.
    pub fn unpark(&mut self, pages: PageSet, heat: Heat) -> bool {
        let parked = self.pages().writing;
        let is_all = self.state() == State::WritingLine || parked.without(&pages).is_empty();
        let event = if is_all { Event::Unpark } else { Event::UnparkPages };
        if !self.may_move_back() {
            return false;
        }
        if self.state() == State::WritingLine {
            self.heat = heat;
        }
        self.fire_with(event, parked.within(&pages), &[], heat)
    }

    /// Like [`Event::Evict`], but of a split line only these runs leave.
    pub fn evict(&mut self, pages: PageSet) -> bool {
        let (mapped, dirty) = (self.pages().mapped, self.pages().dirty);
        let event = if mapped.without(&pages).is_empty() {
            Event::Evict
        } else if dirty.within(&pages).is_empty() {
            Event::DropPages
        } else {
            Event::WritePages(if dirty.without(&pages).is_empty() { Intent::Read } else { Intent::Write })
        };
        self.fire_with(event, pages, &[], Heat::default())
    }

    /// Makes a staged line absent, and keeps its frame as a *spare*, from which faults copy only the runs that they want.
    /// The protocol need not know: a spare is like a fetch of pages that has arrived, and goes when the epoch moves.
    pub fn split_spare(&mut self) {
        assert!(self.state() == State::Staged && self.line.backing == Backing::Stored);
        let since_ns = self.queue_entry.map_or(0, |entry| entry.since_ns);
        let (frame, filled_in) = (self.frame.take(), self.filled_in);
        self.must(Event::Evict);
        (self.spare, self.filled_in) = (frame.map(|frame| (frame, since_ns)), filled_in);
        self.requeue(None);
    }

    pub fn has_spare(&self) -> bool {
        self.spare.is_some()
    }

    /// Like [`Self::map_pages`], with the bytes of the spare, if the line still has one.
    pub fn map_from_spare(&mut self, intent: Intent, epoch: u32, pages: Range<usize>, heat: Heat) -> bool {
        let Some(range) = self.spare.as_ref().map(|(frame, _)| page_range(frame.start(), &pages)) else { return false };
        // SAFETY: a spare is full, and nobody else knows it. Mapping pages moves no epoch, and leaves a state that keeps a spare.
        let bytes = unsafe { std::slice::from_raw_parts(range.start as *const u8, range.len()) };
        self.map_pages(intent, epoch, pages, bytes, heat)
    }

    pub fn drop_spare(&mut self) {
        if let Some((frame, _)) = self.spare.take() {
            self.give_up(frame);
            self.requeue(None);
        }
    }
}
