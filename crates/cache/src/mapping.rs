//! Bringing a whole line in: the path that hints and faults share.

use std::ptr;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use farside_store::{Class, Op};

use crate::Cache;
use crate::address::LineId;
use crate::budget::Frame;
use crate::lane::{Purpose, Ticket};
use crate::patience::Patience;
use crate::protocol::{Backing, Event, Intent, State};
use crate::queue::{Need, Rank};
use crate::stats::Counter;
use crate::transition::LineGuard;

/// The line that a thread is waiting for, and the next.
const FEW_BOOKINGS: usize = 2;

/// Who asked for a fetch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cause {
    Hint,
    Fault,
}

/// What became of a wish to fetch a line ahead.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ahead {
    Started,
    /// It is local, or zeros, or something is in flight for it.
    Needless,
    /// There is no room.
    Declined,
}

/// While this lives, a line takes no drain, and a staged copy of it is not given away.
pub(crate) struct Waiter<'a> {
    cache: &'a Cache,
    id: LineId,
    whole: bool,
}

impl<'a> Waiter<'a> {
    /// The line must be unlocked again before the waiter is dropped.
    pub fn new(cache: &'a Cache, line: &mut LineGuard<'_>, whole: bool) -> Self {
        line.waiters += 1;
        line.whole_waiters += u32::from(whole);
        Self { cache, id: line.id, whole }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let mut line = self.cache.line(self.id);
        line.waiters -= 1;
        line.whole_waiters -= u32::from(self.whole);
        line.requeue(None);
    }
}

impl LineGuard<'_> {
    /// Maps the line whole, if that takes no memory and no waiting, and says whether it now is.
    pub fn try_map(&mut self, intent: Intent) -> bool {
        match (self.state(), intent) {
            (State::Staged, _) => {
                if std::mem::take(&mut self.is_ahead) {
                    Cache::get().counters.add(Counter::PrefetchUsed, LINE_BYTES);
                }
                self.fire(Event::Map(intent))
            }
            (State::Clean, Intent::Write) => self.fire(Event::Write),
            (state, _) => matches!(state, State::Clean | State::Dirty),
        }
    }
}

impl Cache {
    /// Maps a line whole, however long that takes. Returns false if it is not committed, or if it has to stay split
    /// because a device has pinned a dirty page.
    pub(crate) fn map_whole(&self, id: LineId, intent: Intent, cause: Cause) -> bool {
        let (mut waiter, mut patience) = (None, Patience::default());
        loop {
            let Some(mut line) = self.line_at(id.start()) else { return false };
            if line.try_map(intent) {
                return true;
            }
            waiter.get_or_insert_with(|| Waiter::new(self, &mut line, true));
            if std::mem::take(&mut line.is_ahead) {
                self.counters.add(Counter::PrefetchLate, LINE_BYTES);
            }
            let (machine, ticket) = (line.machine(), line.ticket);
            drop(line);
            match machine.state {
                _ if machine.pins > 0 => self.help_writes(&mut patience),
                State::Shared | State::Recalling => self.recall(id),
                State::Absent => {
                    let frame = self.take_frame(Need::Demand).expect("a demand is never declined");
                    if machine.backing == Backing::Stored {
                        self.fetch(id, frame, Class::Demand, intent, cause);
                    } else {
                        self.stage_zeros(id, frame);
                    }
                }
                State::CleanPages | State::DirtyPages => {
                    let is_split = |line: &LineGuard| matches!(line.state(), State::CleanPages | State::DirtyPages);
                    if !self.evict(id, is_split) {
                        if self.line(id).is_stuck {
                            return false;
                        }
                        patience.pause();
                    }
                }
                // Of a split line's write-back this is only the last request.
                _ if ticket.is_done() => self.help_writes(&mut patience),
                _ => ticket.pump(&mut patience),
            }
        }
    }

    /// Starts to fetch a line that nobody needs yet.
    pub(crate) fn fetch_ahead(&self, id: LineId, intent: Intent, cause: Cause) -> Ahead {
        let Some(mut line) = self.line_at(id.start()) else { return Ahead::Needless };
        match line.state() {
            State::Staged | State::Clean | State::Dirty => {
                line.is_ahead = line.state() == State::Staged;
                line.touch();
                return Ahead::Needless;
            }
            State::Absent | State::CleanPages | State::DirtyPages if line.machine().may_fetch_pages() => {}
            _ => return Ahead::Needless,
        }
        let (is_pinned, state) = (line.is_pinned(), line.state());
        drop(line);
        if state != State::Absent {
            self.evict(id, |line| line.state() == state && line.waiters == 0);
        }
        if state == State::DirtyPages {
            return Ahead::Needless;
        }
        // A pinned object's lines will stay anyway, so they may come all at once.
        if !is_pinned && !self.has_room_ahead() {
            return Ahead::Declined;
        }
        let Some(frame) = self.take_frame(Need::Prefetch) else { return Ahead::Declined };
        if self.fetch(id, frame, Class::Prefetch, intent, cause) { Ahead::Started } else { Ahead::Needless }
    }

    /// A third of the budget may be on its way. A thread that has a few lines of that gets more only while as many are left
    /// for the others: their lines would become demands, which go before the prefetches of every job.
    fn has_room_ahead(&self) -> bool {
        let ahead_bytes = self.budget.bytes_in(&[Rank::Ahead, Rank::Booked, Rank::Fetching]);
        let left_lines = (self.budget.capacity_bytes() / 3).saturating_sub(ahead_bytes).div_ceil(LINE_BYTES);
        left_lines > 0 && self.lane().bookings.load(Relaxed) <= left_lines.max(FEW_BOOKINGS)
    }

    /// Requests a line into `frame`, unless it has gone another way since the caller looked.
    fn fetch(&self, id: LineId, frame: Frame, class: Class, intent: Intent, cause: Cause) -> bool {
        let mut lane = self.lane().lock();
        let mut line = self.line(id);
        if !line.fire(Event::Fetch) {
            self.budget.recycle(frame);
            return false;
        }
        let (place, into) = (line.place(), ptr::slice_from_raw_parts_mut(frame.start() as *mut u8, LINE_BYTES));
        let op = Op::Read { offset: place.offset, into };
        (line.is_ahead, line.is_contested) = (class == Class::Prefetch, false);
        // SAFETY: the frame belongs to the request until it completes.
        line.ticket = unsafe { lane.submit(place.slab, class, op, Purpose::Fetch(id, frame, intent)) };
        drop(line);
        lane.flush();
        self.counters.add(if cause == Cause::Fault { Counter::FaultBytes } else { Counter::LineBytes }, LINE_BYTES);
        true
    }

    /// Takes in a completed fetch.
    pub(crate) fn fetched(&self, id: LineId, frame: Frame, intent: Intent, ticket: Ticket) {
        let mut line = self.line(id);
        if line.state() == State::Fetching && line.ticket == ticket {
            line.frame = Some(frame);
            line.must(Event::Fetched);
            if intent == Intent::Read {
                line.take_fingerprint();
            }
        } else {
            self.budget.recycle(frame);
        }
    }

    /// Stages a line that has never been written, unless it has gone another way since the caller looked.
    pub(crate) fn stage_zeros(&self, id: LineId, frame: Frame) {
        if !frame.is_zeroed {
            // SAFETY: the frame is full, and ours alone.
            unsafe { ptr::write_bytes(frame.start() as *mut u8, 0, LINE_BYTES) };
        }
        let mut line = self.line(id);
        if line.fire(Event::Zeroed) {
            line.frame = Some(frame);
        } else {
            self.budget.recycle(frame);
        }
    }

    /// Blocks until the line was not `Unsettled` for a moment, unless it has to stay so because the kernel is using a page.
    pub fn settle(&self, address: usize) {
        let (mut stall, mut patience, mut awaited_epoch) = (None, Patience::default(), None);
        while let Some(line) = self.line_at(address) {
            let (id, machine, ticket) = (line.id, line.machine(), line.ticket);
            drop(line);
            match machine.state {
                State::Shared | State::Recalling => {
                    let _stall = self.counters.stall();
                    return self.recall(id);
                }
                State::DirtyPages if awaited_epoch.is_none() => {
                    if !self.evict(id, |line| line.state() == State::DirtyPages) {
                        if self.line(id).is_stuck {
                            return;
                        }
                        self.help_writes(&mut patience);
                    }
                }
                State::WritingLine | State::WritingPages
                    if *awaited_epoch.get_or_insert(machine.epoch) == machine.epoch =>
                {
                    if ticket.is_done() {
                        self.help_writes(&mut patience)
                    } else {
                        ticket.pump(&mut patience)
                    }
                }
                _ => return,
            }
            stall.get_or_insert_with(|| self.counters.stall());
        }
    }
}
