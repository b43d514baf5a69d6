//! Bringing a whole line in: the path that hints and faults share.

mod drain;
pub mod hints;
mod scattered_pages;

use std::ptr;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use farside_critical::SpinWait;
use farside_governor::paging::victims::Need;
use farside_store::lanes::{Lanes, Purpose, Ticket};
use farside_store::{Class, Op};

use crate::address::{LineId, PageSet};
use crate::budget::{Budget, Frame};
use crate::config::Config;
use crate::eviction::Evictor;
use crate::lines::holes::zero_holes;
use crate::lines::{LineGuard, Lines};
use crate::protocol::{Backing, Event, HomeKind, Intent, State};
use crate::sharing::Sharing;
use crate::stats::{Counter, Counters};
use crate::table::Table;

/// Who asked for a fetch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cause {
    Hint,
    Fault,
}

/// The outcome of a prefetch of a line.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Prefetch {
    Started,
    /// It is local, or zeros, or something is in flight for it.
    Needless,
    /// There is no room.
    Declined,
}

/// While this lives, a line takes no drain, and a staged copy of it is not given away.
pub(crate) struct Waiter<'a> {
    lines: &'a Lines,
    id: LineId,
    whole: bool,
}

impl<'a> Waiter<'a> {
    /// The line must be unlocked again before the waiter is dropped.
    pub fn new(lines: &'a Lines, line: &mut LineGuard<'_>, whole: bool) -> Self {
        line.note_demand();
        line.waiters += 1;
        line.whole_waiters += u32::from(whole);
        Self { lines, id: line.id, whole }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let mut line = self.lines.line(self.id);
        line.waiters -= 1;
        line.whole_waiters -= u32::from(self.whole);
        line.requeue(None);
    }
}

/// Brings whole lines in, heeds loops' hints, and sends their drains.
pub struct Pager {
    pub(crate) config: &'static Config,
    pub(crate) counters: &'static Counters,
    pub(crate) table: Table,
    pub(crate) budget: &'static Budget,
    pub(crate) lanes: &'static Lanes,
    pub(crate) lines: &'static Lines,
    pub(crate) evictor: &'static Evictor,
    pub(crate) sharing: &'static Sharing,
}

impl Pager {
    pub(crate) fn new(evictor: &'static Evictor, sharing: &'static Sharing) -> Self {
        let &Evictor { config, counters, table, budget, lanes, lines, .. } = evictor;
        Self { config, counters, table, budget, lanes, lines, evictor, sharing }
    }

    /// Maps a line whole, however long that takes. Returns false if it is not committed, or if it has to stay split
    /// because a device holds a dirty page, or if the job is [cramped](Evictor::is_cramped).
    pub(crate) fn map_whole(&self, id: LineId, intent: Intent, cause: Cause) -> bool {
        self.map_whole_unless(id, intent, cause, |_| false)
    }

    /// Like [`Self::map_whole`], for a caller that can do with pages. It also returns false rather than wait for a repair.
    pub(crate) fn try_map_whole(&self, id: LineId, intent: Intent, cause: Cause) -> bool {
        self.map_whole_unless(id, intent, cause, |line| self.evictor.stays_for_repair(line))
    }

    fn map_whole_unless(
        &self,
        id: LineId,
        intent: Intent,
        cause: Cause,
        gives_up: impl Fn(&LineGuard) -> bool,
    ) -> bool {
        let (mut waiter, mut wait) = (None, SpinWait::default());
        loop {
            let Some(mut line) = self.lines.line_at(id.start()) else { return false };
            line.is_hinted |= cause == Cause::Hint;
            if line.state() == State::WritingLine {
                let heat = line.heat;
                self.evictor.unpark(&mut line, PageSet::ALL, heat);
            }
            if line.try_map(intent) {
                return true;
            }
            if gives_up(&line) {
                return false;
            }
            let must_wait = self.evictor.stays_for_repair(&line);
            waiter.get_or_insert_with(|| Waiter::new(self.lines, &mut line, true));
            line.end_prefetch(Counter::PrefetchLate);
            let (machine, ticket) = (line.machine(), line.ticket);
            drop(line);
            self.evictor.hurry(id);
            match machine.state {
                _ if machine.drains > 0 => self.lanes.help_writes(&mut wait),
                State::Shared | State::Recalling => self.sharing.recall(id),
                State::Absent => {
                    let Some(frame) = self.evictor.take_frame_unless_cramped() else { return false };
                    if machine.backing == Backing::Stored {
                        self.fetch(id, frame, Class::Demand, intent, cause);
                    } else {
                        self.stage_zeros(id, frame);
                    }
                }
                State::CleanPages | State::DirtyPages => {
                    let is_split = |line: &LineGuard| matches!(line.state(), State::CleanPages | State::DirtyPages);
                    let has_left = match must_wait {
                        true => self.evictor.evict(id, is_split),
                        false => self.evictor.evict_unless_in_repair(id, is_split),
                    };
                    if !has_left {
                        if self.lines.line(id).is_stuck {
                            return false;
                        }
                        self.lanes.help_writes(&mut wait);
                    }
                }
                // Of a split line's write-back this is only the last request.
                _ if ticket.is_done() => self.lanes.help_writes(&mut wait),
                _ => ticket.pump(&mut wait),
            }
        }
    }

    /// Starts to fetch a line that nobody needs yet.
    pub(crate) fn prefetch_line(&self, id: LineId, intent: Intent, cause: Cause) -> Prefetch {
        let Some(mut line) = self.lines.line_at(id.start()) else { return Prefetch::Needless };
        match line.state() {
            State::Staged | State::Clean | State::Dirty => {
                line.is_prefetched = line.state() == State::Staged;
                line.touch();
                return Prefetch::Needless;
            }
            _ if line.machine().may_fetch_pages() && !line.machine().is_writing => {}
            _ => return Prefetch::Needless,
        }
        let (is_pinned, state) = (line.is_pinned(), line.state());
        drop(line);
        if state != State::Absent {
            self.evictor.evict_unless_in_repair(id, |line| line.state() == state && line.waiters == 0);
        }
        if state == State::DirtyPages {
            return Prefetch::Needless;
        }
        // A pinned object's lines will stay anyway, so they may come all at once.
        if !is_pinned && !self.budget.has_room_ahead(self.lanes.own().reservations.load(Relaxed)) {
            return Prefetch::Declined;
        }
        let Some(frame) = self.evictor.take_frame(Need::Prefetch) else { return Prefetch::Declined };
        if self.fetch(id, frame, Class::Prefetch, intent, cause) { Prefetch::Started } else { Prefetch::Needless }
    }

    /// Requests a line into `frame`, unless it has gone another way since the caller looked.
    fn fetch(&self, id: LineId, frame: Frame, class: Class, intent: Intent, cause: Cause) -> bool {
        let mut lane = self.lanes.own().lock();
        let mut line = self.lines.line(id);
        if !line.fire(Event::Fetch) {
            self.budget.recycle(frame);
            return false;
        }
        let (place, into) = (line.place(), ptr::slice_from_raw_parts_mut(frame.start() as *mut u8, LINE_BYTES));
        let op = Op::Read { offset: place.offset, into };
        (line.is_prefetched, line.is_hinted) = (class == Class::Prefetch, cause == Cause::Hint);
        let (config, lines) = (self.config, self.lines);
        let purpose = Purpose::fallible_read(move |ticket, result| match result {
            Ok(()) => fetched(lines, id, frame, intent, ticket),
            Err(error) => {
                if !give_up_fetch(lines, id, frame, ticket) {
                    config.end_job(&error);
                }
            }
        });
        // SAFETY: the frame belongs to the request until it completes.
        line.ticket = unsafe { lane.submit(place.slab, class, op, purpose) };
        drop(line);
        lane.flush();
        self.counters.add(if cause == Cause::Fault { Counter::FaultBytes } else { Counter::LineBytes }, LINE_BYTES);
        true
    }

    /// Stages a line that has never been written, unless it has gone another way since the caller looked.
    pub(crate) fn stage_zeros(&self, id: LineId, frame: Frame) {
        if !frame.is_zeroed {
            // SAFETY: the frame is full, and ours alone.
            unsafe { ptr::write_bytes(frame.start() as *mut u8, 0, LINE_BYTES) };
        }
        let mut line = self.lines.line(id);
        if line.fire(Event::Zeroed) {
            line.frame = Some(frame);
        } else {
            self.budget.recycle(frame);
        }
    }

    /// Blocks until the line was not `Unsettled` for a moment, unless it has to stay so because the kernel is using a page, or
    /// its dirty pages would wait for a repair.
    pub fn settle(&self, address: usize) {
        let (mut stall, mut wait, mut awaited_epoch) = (None, SpinWait::default(), None);
        while let Some(line) = self.lines.line_at(address) {
            let (id, machine, ticket) = (line.id, line.machine(), line.ticket);
            drop(line);
            self.evictor.hurry(id);
            match machine.state {
                State::Shared | State::Recalling => {
                    let _stall = self.counters.stall();
                    return self.sharing.recall(id);
                }
                // Mapped for writing, it loses its holes at its next eviction.
                _ if machine.has_holes && machine.home() == HomeKind::Unsettled => {
                    let _stall = self.counters.stall();
                    self.map_whole(id, Intent::Write, Cause::Hint);
                    return;
                }
                State::DirtyPages if awaited_epoch.is_none() => {
                    if !self.evictor.evict_unless_in_repair(id, |line| line.state() == State::DirtyPages) {
                        let stays = |line: LineGuard| line.is_stuck || self.evictor.stays_for_repair(&line);
                        if stays(self.lines.line(id)) {
                            return;
                        }
                        self.lanes.help_writes(&mut wait);
                    }
                }
                _ if machine.is_writing && *awaited_epoch.get_or_insert(machine.epoch) == machine.epoch => {
                    if ticket.is_done() { self.lanes.help_writes(&mut wait) } else { ticket.pump(&mut wait) }
                }
                _ => return,
            }
            stall.get_or_insert_with(|| self.counters.stall());
        }
    }
}

/// Takes in a completed fetch.
fn fetched(lines: &Lines, id: LineId, frame: Frame, intent: Intent, ticket: Ticket) {
    let mut line = lines.line(id);
    if line.state() == State::Fetching && line.ticket == ticket {
        // SAFETY: the frame is full, and ours alone.
        zero_holes(line.holes(), 0, unsafe { std::slice::from_raw_parts_mut(frame.start() as *mut u8, LINE_BYTES) });
        line.frame = Some(frame);
        line.must(Event::Fetched);
        if intent == Intent::Read && !line.suits_protected_copy() {
            line.take_fingerprint();
        }
    } else {
        lines.budget.recycle(frame);
    }
}

/// Takes in a fetch that has failed. Returns false if a thread needs it: the job may never read what was only prefetched.
fn give_up_fetch(lines: &Lines, id: LineId, frame: Frame, ticket: Ticket) -> bool {
    let mut line = lines.line(id);
    lines.budget.recycle(frame);
    let is_current = line.state() == State::Fetching && line.ticket == ticket;
    !is_current || line.waiters == 0 && line.fire(Event::FetchFailed)
}
