//! What compiled loops tell the cache about whole lines. None of it can change what a program reads.

use std::sync::atomic::Ordering::Relaxed;

use farside_critical::SpinWait;
use farside_governor::paging::victims::Rank;
use farside_store::lanes::Lane;

use crate::address::LineId;
use crate::lines::{LineGuard, Lines};
use crate::pager::{Cause, Pager, Prefetch};
use crate::protocol::{Backing, Intent, State};
use crate::stats::Counter;
use crate::sys::SignalMask;
use crate::table::Home;
use crate::table::object::Object;

/// A line is in use while this lives, and is evicted only as a last resort.
#[must_use]
pub struct Hold(Option<(&'static Lines, LineId)>);

impl Drop for Hold {
    fn drop(&mut self) {
        if let Some((lines, id)) = self.0 {
            let mut line = lines.line(id);
            line.holds -= 1;
            line.requeue(None);
        }
    }
}

/// A loop is on its way to a line while this lives. If the line is prefetched, it waits for the loop however long that takes.
#[must_use]
pub struct Reservation(Option<(&'static Lines, LineId, &'static Lane)>);

impl Drop for Reservation {
    fn drop(&mut self) {
        if let Some((lines, id, lane)) = self.0 {
            lane.reservations.fetch_sub(1, Relaxed);
            let mut line = lines.line(id);
            line.reservations -= 1;
            line.requeue(None);
        }
    }
}

impl Pager {
    /// Starts to fetch a line on this thread's lane. Returns whether this call did: it does not if the line is
    /// local, zeros or in flight, or if there is no room.
    pub fn prefetch(&self, line: usize, intent: Intent) -> bool {
        let Some(id) = LineId::of(line).filter(|_| self.config.prefetch) else { return false };
        let _mask = SignalMask::block();
        let started = self.prefetch_line(id, intent, Cause::Hint) == Prefetch::Started;
        if started {
            self.evictor.clean_ahead();
        }
        started
    }

    /// Maps a line whole; with `Intent::Write`, writable too. The calling thread does all the work.
    ///
    /// Returns whether it needed a fetch that had not been started.
    pub fn require(&self, line: usize, intent: Intent) -> bool {
        if intent == Intent::Read && self.table.home(line) == Home::Mapped {
            return false;
        }
        let Some(mut line) = self.lines.line_at(line) else { return false };
        line.is_hinted = true;
        if line.try_map(intent) {
            return false;
        }
        let (id, is_stored) = (line.id, line.machine().backing == Backing::Stored);
        let fetches = is_stored && !matches!(line.state(), State::Fetching | State::WritingLine);
        drop(line);
        let stall = self.counters.stall();
        self.evictor.timing_regret(id, 0, || self.try_map_whole(id, intent, Cause::Hint));
        drop(stall);
        self.evictor.clean_ahead();
        fetches
    }

    /// Says that the caller will come to a line. Reserve it first, then `prefetch`.
    pub fn reserve(&self, line: usize) -> Reservation {
        let (lane, line) = (self.lanes.own(), self.config.hints.then(|| self.lines.line_at(line)).flatten());
        Reservation(line.map(|mut line| {
            lane.reservations.fetch_add(1, Relaxed);
            line.reservations += 1;
            line.requeue(None);
            (self.lines, line.id, lane)
        }))
    }

    /// The memory of the lines that are in use.
    pub fn held_bytes(&self) -> usize {
        self.budget.bytes_in(&[Rank::Held])
    }

    /// Marks a line as in use, mapped or not. Take the hold first, then `require`.
    pub fn hold(&self, line: usize) -> Hold {
        let line = self.config.hints.then(|| self.lines.line_at(line)).flatten();
        Hold(line.map(|mut line| {
            line.holds += 1;
            line.touch();
            (self.lines, line.id)
        }))
    }

    /// If nobody holds the line, unmaps it and starts its write-back on this thread's lane. It stays in memory until
    /// its frame is needed. A thread that retires faster than the lenders take its lines waits here.
    ///
    /// A line that came back before it had left is not retired again: it is left to age like any other.
    pub fn retire(&self, line: usize) {
        if !self.config.hints || self.budget.fits_locally() || !self.lines.is_intercepting() {
            return;
        }
        let is_idle = |line: &LineGuard| line.holds == 0 && line.waiters == 0 && !line.is_pinned();
        let Some(mut line) = self.lines.line_at(line).filter(is_idle) else { return };
        let (id, state) = (line.id, line.state());
        if state == State::Staged && line.end_prefetch(Counter::PrefetchWasted) {
            line.requeue(None);
        }
        if !matches!(state, State::Clean | State::Dirty) || std::mem::replace(&mut line.was_retired, true) {
            return;
        }
        // It would leave no spare, so it stays mapped, as the first to go.
        if line.machine().is_protected_copy {
            return line.requeue(Some(0));
        }
        drop(line);
        if state == State::Dirty && self.config.pacing && self.evictor.is_window_full() {
            let _stall = self.counters.stall();
            let mut wait = SpinWait::default();
            while self.evictor.is_window_full() {
                if self.lanes.own().is_writing() {
                    self.lanes.own().lock().wait()
                } else {
                    self.lanes.help_writes(&mut wait)
                }
            }
        }
        self.evictor.evict_unless_in_repair(id, |line| line.state() == state && is_idle(line));
    }

    /// Makes an object pinned: its lines are evicted last, are not cleaned ahead of need, and fault in whole. When
    /// that ends they are the first to go, but only as their room is needed.
    pub fn pin(&self, object: Object, keep: bool) {
        if !self.config.hints || object.set_pinned(keep) == keep {
            return;
        }
        let _mask = SignalMask::block();
        let range = object.range();
        let lines = self.budget.lines(&[if keep { Rank::Ordinary } else { Rank::Pinned }]);
        for id in lines.into_iter().filter(|id| range.contains(&id.start())) {
            self.lines.line(id).requeue((!keep).then_some(0));
        }
    }
}
