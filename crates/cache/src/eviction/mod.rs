//! Making room, and the pacing of write-back.
//!
//! Each thread pays for the memory that it takes: afterwards it unmaps an old line, if the reserve of free and spare
//! memory is low, and sends it on its own lane. So dirty lines are cleaned at exactly the rate at which their room is
//! needed, a little before it is, and never more than a small window at a time. Lines that are freed in the meantime
//! are never written.

pub mod failures;
mod parking;
mod repairs;
pub mod returned;
pub mod room;

use std::cell::Cell;
use std::ptr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use farside_abi::LINE_BYTES;
use farside_critical::SpinWait;
use farside_governor::paging::ages::Heat;
use farside_governor::paging::ghosts::Turnover;
use farside_governor::paging::victims::{LASTING_NS, Need, Part, Rank, Victim, reserve_bytes};
use farside_store::lanes::{LaneGuard, Lanes, Purpose};
use farside_store::{Class, LANE_WRITE_BYTES, Op, Unreachable};

use crate::address::{LINE_PAGES, LineId, PAGE_BYTES, PageSet, narrow, page_range};
use crate::budget::crowding::PATIENCE_NS;
use crate::budget::footprint::most_split_lines;
use crate::budget::{Attempts, Budget, Frame};
use crate::config::Config;
use crate::eviction::failures::{ARE_OWN_WRITES_OPTIONAL, Failures};
use crate::eviction::parking::Parked;
use crate::eviction::repairs::Repairs;
use crate::eviction::returned::Returned;
use crate::lines::{LineGuard, Lines, Record};
use crate::protocol::{Backing, Event, State};
use crate::stats::Counters;
use crate::sys::{self, Lock};
use crate::table::Table;

/// Room for new metadata is made in steps of this size. Less is left to the slack.
const METADATA_STEP_BYTES: usize = 128 << 10;
/// How long a prefetch waits for write-backs to free a frame.
const PREFETCH_WAIT_NS: u64 = 2_000_000;
/// What a cramped job's faults may take beyond the capacity. One system call may pin `UIO_MAXIOV` scattered pages before it
/// lets go of any, and each needs a page table too.
const OVERDRAFT_BYTES: usize = 2 * libc::UIO_MAXIOV as usize * PAGE_BYTES + LINE_BYTES;

/// Why dirty pages leave their line.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Leaving {
    /// Somebody needs them on the lenders, and waits for that however long it takes.
    Needed,
    /// Nobody does, so they [come back](repairs) if their slab loses a copy.
    ForRoom,
    /// Likewise, and they may be [parked](parking) first.
    Parked,
}

/// Gets memory from the budget, by evicting lines if need be.
pub(crate) struct Evictor {
    pub(crate) returned: Returned,
    pub(crate) failures: Failures,
    parked: Lock<Parked>,
    repairs: Repairs,
    pub(crate) turnover: Turnover,
    pub(crate) evicted_bytes: AtomicUsize,
    /// Metadata that has been announced, and for which no room has been made yet.
    expected_bytes: AtomicUsize,
    /// Since when stuck lines have left no room for a frame, or `u64::MAX`.
    cramped_since_ns: AtomicU64,
    pub(crate) config: &'static Config,
    pub(crate) counters: &'static Counters,
    pub(crate) table: Table,
    pub(crate) budget: &'static Budget,
    pub(crate) lanes: &'static Lanes,
    pub(crate) lines: &'static Lines,
}

impl Evictor {
    pub(crate) fn new(config: &'static Config, lines: &'static Lines, lanes: &'static Lanes) -> Self {
        let &Lines { counters, table, budget, .. } = lines;
        Self {
            returned: Returned::default(),
            failures: Failures::default(),
            parked: Lock::default(),
            repairs: Repairs::default(),
            turnover: Turnover::default(),
            evicted_bytes: AtomicUsize::new(0),
            expected_bytes: AtomicUsize::new(0),
            cramped_since_ns: AtomicU64::new(u64::MAX),
            config,
            counters,
            table,
            budget,
            lanes,
            lines,
        }
    }

    /// Runs `fetch`, which brings a page in. If more room would have kept that page, the time is part of paged memory's stake.
    pub(crate) fn timing_regret<T>(&self, id: LineId, page: usize, fetch: impl FnOnce() -> T) -> T {
        let heat = self.lines.line_at(id.start()).map(|line| line.ghosts.heat(page, &self.turnover));
        let since_ns = (heat > Some(Heat::default())).then(sys::now_ns);
        self.budget.hunger.note_fault(since_ns.is_some());
        let result = fetch();
        since_ns.inspect(|since_ns| self.budget.grants.note_regret(sys::now_ns() - since_ns));
        result
    }

    /// A full frame. Only a prefetch can be declined.
    pub(crate) fn take_frame(&'static self, need: Need) -> Option<Frame> {
        self.make_room(need, 0, |attempts| attempts.frame())
    }

    /// A full frame for a fault, unless the job is cramped.
    pub(crate) fn take_frame_unless_cramped(&'static self) -> Option<Frame> {
        self.make_room(Need::Demand, 0, |attempts| {
            let frame = attempts.frame();
            (self.is_cramped() || frame.is_some()).then_some(frame)
        })?
    }

    /// Charges pages that a thread has faulted on.
    pub(crate) fn charge_for_fault(&'static self, bytes: usize) {
        // A stuck line may have been let go, so eviction is tried first.
        let has_tried = Cell::new(false);
        let may_overdraw = || has_tried.replace(true) && self.is_all_stuck() && self.is_cramped();
        self.make_room(Need::Demand, bytes, |attempts| {
            (attempts.charge(bytes) || may_overdraw() && self.budget.overdraw(bytes, OVERDRAFT_BYTES)).then_some(())
        });
    }

    /// Whether stuck lines leave no room for a frame. Faults then take single pages: a pinned page keeps all of a whole
    /// line local, and the call that has pinned it may be waiting for the next.
    pub(crate) fn is_cramped(&self) -> bool {
        if !self.budget.is_full_of_stuck_lines() {
            self.cramped_since_ns.store(u64::MAX, Relaxed);
            return false;
        }
        let now_ns = sys::now_ns();
        now_ns.saturating_sub(self.cramped_since_ns.fetch_min(now_ns, Relaxed)) >= LASTING_NS
    }

    /// Charges memory that the caller is about to touch, evicting lines until it fits.
    pub(crate) fn charge(&'static self, bytes: usize) {
        self.make_room(Need::Demand, bytes, |attempts| attempts.charge(bytes).then_some(()));
    }

    /// Evicts lines for `bytes` of ordinary memory that the caller is about to take for metadata, so that it need not
    /// wait for the next measure to be counted. The caller holds no lock of the cache's but, after pass-through, the layout's
    /// and the space's.
    pub fn expect_metadata(&'static self, bytes: usize) {
        let expected_bytes = &self.expected_bytes;
        expected_bytes.fetch_add(bytes, Relaxed);
        while expected_bytes.fetch_update(Relaxed, Relaxed, |bytes| bytes.checked_sub(METADATA_STEP_BYTES)).is_ok() {
            self.charge(METADATA_STEP_BYTES);
            self.budget.give_up(METADATA_STEP_BYTES);
        }
    }

    /// Evicts split lines until there may be one more, with its page table. If the oldest cannot be evicted, as when a device
    /// holds it, the fault goes ahead all the same, and the next one tries another line.
    pub(crate) fn make_room_to_split(&'static self) {
        let mut wait = SpinWait::default();
        while let Some(taken) = self.budget.surplus_split_line(most_split_lines(self.budget.total_bytes())) {
            self.hurry(taken.victim.line);
            let is_dirty = self.lines.line(taken.victim.line).state() == State::DirtyPages;
            if is_dirty && self.is_window_full() {
                self.lanes.help_writes(&mut wait);
            } else if !self.evict_victim(taken.victim, false) {
                return;
            }
        }
    }

    /// Evicts until `take` succeeds. Pooled frames are given up if `loose_bytes` more do not fit beside them.
    fn make_room<T>(
        &'static self,
        need: Need,
        loose_bytes: usize,
        take: impl Fn(&mut Attempts) -> Option<T>,
    ) -> Option<T> {
        let (mut attempts, mut wait) = (self.budget.attempts(), SpinWait::default());
        loop {
            if let Some(taken) = take(&mut attempts) {
                return Some(taken);
            }
            if self.free_some(need, loose_bytes) {
                continue;
            }
            let is_writing = self.budget.bytes_in(&[Rank::Writing]) > 0;
            match (need, wait.waited_ns()) {
                (Need::Demand, PATIENCE_NS..) if !is_writing && self.is_all_stuck() => {
                    self.budget.concede_to_stuck_lines()
                }
                (Need::Demand, _) => {}
                (_, ..PREFETCH_WAIT_NS) if is_writing => {}
                _ => return None,
            }
            self.lanes.own().poll();
            self.lanes.help_writes(&mut wait);
        }
    }

    /// Takes one step towards more free memory. Returns false if there is none to take but waiting.
    pub(crate) fn free_some(&'static self, need: Need, loose_bytes: usize) -> bool {
        if !self.lines.is_intercepting() {
            self.lines.start_intercepting(&self.lines.lock_layout());
            return true;
        }
        let lacks_idle_lines = || !self.budget.has_victim(Need::Prefetch);
        if self.budget.trim_pool(loose_bytes) || self.returned.free_oldest(lacks_idle_lines) {
            return true;
        }
        let Some(taken) = self.budget.victim(need) else { return false };
        self.budget.note_shortage();
        let is_dirty = self.is_dirty(taken.victim);
        if is_dirty && !self.config.pacing {
            self.clean_everything();
        } else if is_dirty && self.is_window_full() {
            return false;
        }
        self.evict_victim(taken.victim, false)
    }

    /// What a cache without pacing does when it runs out of clean lines.
    fn clean_everything(&'static self) {
        for id in self.budget.lines(&[Rank::Ordinary, Rank::Split]).into_iter().take(self.config.sparse_slots / 2) {
            if self.lanes.own().write_back_bytes() < self.budget.capacity_bytes() {
                let is_dirty = |line: &LineGuard| matches!(line.state(), State::Dirty | State::DirtyPages);
                self.evict_pages(id, Leaving::Needed, |line| {
                    is_dirty(line).then(|| self.note_leaving(line, PageSet::ALL))
                });
            }
        }
    }

    /// Refills the reserve by a step or two. Whoever has taken memory calls this, once nobody is waiting for it.
    pub(crate) fn clean_ahead(&'static self) {
        if self.config.pacing && !self.budget.fits_locally() && self.lines.is_intercepting() {
            // A loop's hints say what it needs, so its thread parks nothing, and leaves nothing parked.
            let may_park = sys::is_own_thread();
            let term_bytes = || if may_park { self.budget.parking_bytes() } else { 0 };
            let victim = || (!self.is_window_full()).then(|| self.budget.victim_ahead(self.parked_bytes()))?;
            while self.send_oldest_parked(term_bytes)
                || victim().is_some_and(|it| self.evict_victim(it.victim, may_park))
            {}
        }
    }

    fn is_dirty(&self, victim: Victim<LineId>) -> bool {
        let line = self.lines.line(victim.line);
        !line.pages().dirty.within(&leaving_pages(&line, victim.part)).is_empty()
    }

    /// Whether this thread has as much write-back in flight as it may.
    pub(crate) fn is_window_full(&self) -> bool {
        let lacks_slots = || self.budget.split_writes() >= self.most_split_writes();
        self.is_lane_full() || self.holds_after_poll(lacks_slots)
    }

    /// A split line's write-back needs a page table too, in its slot.
    fn most_split_writes(&self) -> usize {
        (most_split_lines(self.budget.total_bytes()) / 4).min(self.config.sparse_slots / 2)
    }

    fn is_lane_full(&self) -> bool {
        let lane = self.lanes.own();
        let window_bytes = reserve_bytes(self.budget.capacity_bytes()).min(LANE_WRITE_BYTES);
        self.holds_after_poll(|| lane.write_back_bytes() >= window_bytes || lane.has_sent_enough())
    }

    fn holds_after_poll(&self, condition: impl Fn() -> bool) -> bool {
        condition() && {
            self.lanes.own().poll();
            condition()
        }
    }

    /// Makes ghosts of the runs among `pages`, and returns those. Only ghosts show that a job is thrashing.
    fn note_leaving(&self, line: &mut LineGuard, pages: PageSet) -> PageSet {
        let whole = matches!(line.state(), State::Clean | State::Dirty).then_some((0..LINE_PAGES, line.heat));
        let Record { runs, ghosts, .. } = &mut **line;
        for (run, heat) in runs.iter().chain(whole).filter(|(run, _)| pages.contains(run.start)) {
            self.turnover.advance(run.len(), self.budget.total_bytes() / PAGE_BYTES);
            self.evicted_bytes.fetch_add(run.len() * PAGE_BYTES, Relaxed);
            ghosts.note(run, heat, &self.turnover);
        }
        pages
    }

    /// Returns false if the line cannot be evicted now; it is then the last to be tried again.
    fn evict_victim(&'static self, victim: Victim<LineId>, may_park: bool) -> bool {
        let is_unchanged =
            |line: &LineGuard| line.queue_entry().is_some_and(|now| now.victims(line.id).any(|it| it == victim));
        let mut line = self.lines.line(victim.line);
        if !is_unchanged(&line) {
            return true;
        }
        if victim.part == Part::Spare {
            line.drop_spare();
            return true;
        }
        let is_dirty = || !line.pages().dirty.within(&leaving_pages(&line, victim.part)).is_empty();
        let must_wait = self.stays_for_repair(&line) && is_dirty();
        if must_wait && self.pass_over(&mut line) {
            return true;
        }
        drop(line);
        let choose = |line: &mut LineGuard| {
            is_unchanged(line).then(|| self.note_leaving(line, leaving_pages(line, victim.part)))
        };
        // The hottest pages are known to be in use, and leave only because something must.
        let may_park = may_park && matches!(victim.part, Part::Runs(heat) if !heat.is_highest());
        let leaving = match (must_wait, may_park) {
            (true, _) => Leaving::Needed,
            (false, true) => Leaving::Parked,
            (false, false) => Leaving::ForRoom,
        };
        if self.evict_pages(victim.line, leaving, choose) {
            if !must_wait {
                self.repairs.note_eviction(victim.bytes);
            }
            return true;
        }
        let mut line = self.lines.line(victim.line);
        let is_stuck = is_unchanged(&line);
        if is_stuck {
            line.runs.renew(&PageSet::ALL, sys::now_ns());
            line.touch();
        }
        !is_stuck
    }

    /// Takes a line one step towards using no memory, if `agreed` once it is locked. A dirty line's write-back goes on
    /// this thread's lane.
    pub(crate) fn evict(&'static self, id: LineId, agreed: impl FnOnce(&LineGuard) -> bool) -> bool {
        self.evict_pages(id, Leaving::Needed, |line| agreed(line).then_some(PageSet::ALL))
    }

    /// Like [`Self::evict`], for a caller that can do without. A line that [stays for a repair](Self::stays_for_repair) does not leave,
    /// and one that has left may come back.
    pub(crate) fn evict_unless_in_repair(&'static self, id: LineId, agreed: impl FnOnce(&LineGuard) -> bool) -> bool {
        let may_leave = |line: &LineGuard| agreed(line) && !self.stays_for_repair(line);
        self.evict_pages(id, Leaving::ForRoom, |line| may_leave(line).then_some(PageSet::ALL))
    }

    /// Like [`Self::evict`], for the runs of a split line that the caller chooses.
    fn evict_pages(
        &'static self,
        id: LineId,
        leaving: Leaving,
        choose: impl FnOnce(&mut LineGuard) -> Option<PageSet>,
    ) -> bool {
        let mut lane = self.lanes.own().lock();
        let mut line = self.lines.line(id);
        let (was_whole, was_writing) = (matches!(line.state(), State::Clean | State::Dirty), line.machine().is_writing);
        // Not every caller heeds the window, and a lender may be slow to answer.
        let lacks_slots =
            line.state() == State::DirtyPages && self.budget.split_writes() >= self.config.sparse_slots / 2;
        if lacks_slots || !choose(&mut line).is_some_and(|pages| line.evict(pages)) {
            return false;
        }
        if was_whole {
            line.was_evicted_in_use = line.holds > 0;
        }
        if line.machine().is_writing && !was_writing {
            if !(leaving == Leaving::Parked && self.park(&mut line)) {
                self.write_back(&mut lane, line, leaving);
            }
        } else if line.state() == State::Staged && line.machine().backing != Backing::Stored {
            // A frame of zeros is not worth keeping.
            line.must(Event::Evict);
        }
        true
    }

    /// Sends the pages that have moved into a line's frame.
    fn write_back(&'static self, lane: &mut LaneGuard, mut line: LineGuard, leaving: Leaving) {
        let is_withdrawable = leaving != Leaving::Needed && line.may_move_back();
        line.moved_at.await_remote_copies();
        let (id, place, sent_ns) = (line.id, line.place(), sys::now_ns());
        let start = line.frame.as_ref().expect("dirty bytes move into a frame").start();
        let is_optional = ARE_OWN_WRITES_OPTIONAL.get();
        for run in line.pages_to_send().runs() {
            let range = page_range(start, &run);
            let from = ptr::slice_from_raw_parts(range.start as *const u8, range.len());
            let op = Op::Write { offset: place.offset + narrow(range.start - start), from };
            let purpose =
                Purpose::write_back(range.len(), move |result| self.written(id, sent_ns, is_optional, result));
            let purpose = purpose.withdrawable(is_withdrawable);
            line.writes += 1;
            // SAFETY: a line that is being written back keeps its frame, unmapped, until every part is done.
            line.ticket = unsafe { lane.submit(place.slab, Class::WriteBack, op, purpose) };
        }
        drop(line);
        lane.flush();
    }

    /// Takes in one completed part of a line's write-back. A failure ends the job, unless a sync reports it or the write `is_optional`.
    fn written(&self, id: LineId, sent_ns: u64, is_optional: bool, result: Result<(), Unreachable>) {
        let mut line = self.lines.line(id);
        line.writes -= 1;
        if let Err(error) = result
            && line.failure.as_ref().is_none_or(|earlier| earlier.is_withdrawn)
        {
            line.failure = Some(Box::new(error));
        }
        if line.writes > 0 {
            return;
        }
        let Some(error) = line.failure.take() else { return line.must(Event::Written) };
        if error.is_withdrawn {
            self.repairs.note_withdrawal();
        } else if !self.failures.report(&*error, sent_ns) && !is_optional {
            self.config.end_job(&error);
        }
        line.must(Event::WriteFailed);
    }

    fn is_all_stuck(&self) -> bool {
        let stuck_bytes = self.budget.bytes_in(&[Rank::Stuck]);
        stuck_bytes > 0 && stuck_bytes == self.budget.bytes_in(&Rank::ALL)
    }
}

fn leaving_pages(line: &LineGuard, part: Part) -> PageSet {
    match part {
        Part::All => PageSet::ALL,
        Part::Runs(heat) => line.due_pages(heat),
        Part::Spare => PageSet::default(),
    }
}
