//! The safety net: serving the faults of whatever touches far memory unannounced, the kernel included.
//!
//! Each handler thread serves one fault at a time on its own lane, and there are more handlers than cores, so the
//! faults of several threads overlap. A handler wakes the thread first, and only then reads ahead and cleans.

mod approach;
mod runs;
mod sweeps;

use std::io;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use farside_abi::LINE_BYTES;
use farside_critical::SpinWait;
use farside_governor::line::Progress;
use farside_governor::paging::ages::Heat;
use farside_governor::paging::extents::Look;
use farside_governor::paging::fetch::{self, Direction, Habits, Repeats};
use farside_governor::paging::sweeps::Credit;
use farside_store::lanes::{Lanes, MAX_HANDLERS};
use farside_transport::Spinner;

use self::approach::Approach;
use crate::address::{LINE_PAGES, LineId, PAGE_BYTES, PageSet};
use crate::budget::Budget;
use crate::config::Config;
use crate::eviction::Evictor;
use crate::lines::{LineGuard, Lines};
use crate::pager::{Cause, Pager, Waiter};
use crate::protocol::{Backing, Event, Intent, State};
use crate::sharing::Sharing;
use crate::space::AddressSpace;
use crate::stats::{Counter, Counters};
use crate::sys::{self, Fault, Userfault};
use crate::table::{Home, Table};

/// How long a handler looks out for the next fault before it sleeps. Being woken costs a third of a page fault.
const POLL_TIME: Duration = Duration::from_micros(200);
/// Threads whose ids differ by a multiple of this share their [`Habits`] and [`Credit`].
const THREAD_SLOTS: usize = 256;

/// What the handler threads share.
pub(crate) struct Faults {
    /// Faults that were part of no stream: the clock by which lines count as dense.
    lone_faults: AtomicU64,
    habits: [Habits; THREAD_SLOTS],
    credits: [Credit; THREAD_SLOTS],
    repeats: Repeats,
    ahead: sweeps::LinesAhead,
    handlers: usize,
    config: &'static Config,
    counters: &'static Counters,
    table: Table,
    budget: &'static Budget,
    userfault: &'static Userfault,
    lanes: &'static Lanes,
    lines: &'static Lines,
    evictor: &'static Evictor,
    sharing: &'static Sharing,
    pager: &'static Pager,
    space: &'static AddressSpace,
}

impl Faults {
    pub(crate) fn new(pager: &'static Pager, space: &'static AddressSpace, cores: usize) -> io::Result<Self> {
        let &Pager { config, counters, table, budget, lanes, lines, evictor, sharing, .. } = pager;
        let userfault = lines.userfault;
        Ok(Self {
            lone_faults: AtomicU64::new(0),
            habits: std::array::from_fn(|_| Habits::default()),
            credits: std::array::from_fn(|_| Credit::default()),
            repeats: Repeats::default(),
            ahead: sweeps::LinesAhead::new()?,
            handlers: (2 * cores).min(config.budget_bytes / (3 * LINE_BYTES)).clamp(4, MAX_HANDLERS),
            config,
            counters,
            table,
            budget,
            userfault,
            lanes,
            lines,
            evictor,
            sharing,
            pager,
            space,
        })
    }

    fn sweep_pages(&self) -> usize {
        fetch::sweep_pages(self.budget.capacity_bytes() / PAGE_BYTES)
    }

    /// How many pages in a row are mapped behind a stream that enters `line`, if that is less than `enough`.
    fn history(&self, line: LineId, direction: Direction, enough: usize) -> usize {
        let behind = |steps: isize| self.lines.line_at(line.step(-steps * direction as isize)?.start());
        direction.history((1..).map_while(behind).map(|line| line.pages().mapped), enough)
    }

    fn progress(&self) -> Progress {
        let fetched_bytes = self.counters.get(Counter::FaultBytes) + self.counters.get(Counter::LineBytes);
        Progress { fetched_bytes, capacity_bytes: self.budget.capacity_bytes() as u64 }
    }
}

pub(crate) fn start_handlers(faults: &'static Faults) -> io::Result<()> {
    for _ in 0..faults.handlers {
        let listener = faults.userfault.listener(Some(&faults.ahead.bell))?;
        sys::spawn("farside-fault", move || {
            let mut handler = Handler {
                faults,
                buffers: vec![Vec::new(); 2],
                order: None,
                look_ahead: None,
                to_wake: PageSet::default(),
            };
            let (mut spinner, mut served_at) = (Spinner::default(), None::<Instant>);
            loop {
                match faults.userfault.take_fault() {
                    Some(fault) => {
                        handler.serve(fault);
                        served_at = Some(Instant::now());
                    }
                    None if faults.bring_line_ahead() => {}
                    // What is left of a write-back is sent only while somebody pumps.
                    None if faults.lanes.own().write_back_bytes() >= LINE_BYTES => faults.lanes.own().lock().wait(),
                    None if served_at.is_some_and(|at| at.elapsed() < POLL_TIME) && spinner.pause(Instant::now()) => {}
                    None => listener.sleep(),
                }
            }
        })?;
    }
    Ok(())
}

struct Handler {
    faults: &'static Faults,
    /// Where fetched pages land before they are copied into place.
    buffers: Vec<Vec<u8>>,
    /// What it has yet to map, and what that looks like if it may go on in the next line.
    order: Option<runs::Order>,
    look_ahead: Option<Look>,
    /// The pages whose threads it has yet to wake.
    to_wake: PageSet,
}

/// A fault, and what its neighbourhood says about it.
#[derive(Clone, Copy)]
struct Access {
    line: LineId,
    page: usize,
    intent: Intent,
    missing: bool,
    habits: &'static Habits,
    approach: Approach,
}

impl Handler {
    fn serve(&mut self, fault: Fault) {
        let faults = self.faults;
        let Some(line) = LineId::of(fault.address) else { return };
        let sampled = farside_sampler::serve_fault(fault.thread_id);
        let stall = faults.counters.stall();
        faults.counters.add(Counter::Faults, 1);
        // The first faults may come while `start_intercepting` is still sorting touched lines from untouched ones.
        let mut wait = SpinWait::default();
        while !faults.lines.is_intercepting() {
            wait.pause();
        }
        let page = fault.address % LINE_BYTES / PAGE_BYTES;
        if faults.lines.restrictions.close_if_kept_missing(line, page) {
            return faults.userfault.wake(&(fault.address..fault.address + PAGE_BYTES));
        }
        // With room to spare nothing will be written back, so tracking writes to fresh memory is a waste.
        let is_fresh = faults.budget.fits_locally() && faults.table.home(fault.address) == Home::Zero;
        let slot = fault.thread_id as usize % THREAD_SLOTS;
        let (habits, credit) = (&faults.habits[slot], &faults.credits[slot]);
        let access = Access {
            line,
            page,
            intent: if fault.write || is_fresh { Intent::Write } else { Intent::Read },
            missing: fault.missing,
            habits,
            approach: if fault.missing { faults.approach(line, page, credit) } else { Approach::Stream { pages: 0 } },
        };
        if fault.missing {
            habits.note_miss(access.approach.sweep().is_some());
        }
        let was_ready = faults.lines.line_at(fault.address).is_some_and(|line| line.state() == State::Staged);
        let is_whole = faults.evictor.timing_regret(line, page, || self.resolve(&access));

        drop((stall, sampled));
        // A thread that is woken in vain faults again, and a second handler fetches its page too.
        if is_whole {
            self.to_wake = PageSet::ALL;
        }
        self.wake_for_pieces(line);
        if let Some(direction) = access.approach.sweep().filter(|_| is_whole) {
            faults.repeats.note_swept_line(faults.budget.capacity_bytes() / PAGE_BYTES);
            faults.want_lines_ahead(&access, direction, was_ready);
        }
        self.map_pieces_ahead(habits);
        faults.evictor.clean_ahead();
    }

    /// Makes the access possible, and says whether its line is whole.
    fn resolve(&mut self, access: &Access) -> bool {
        let faults = self.faults;
        let (mut waiter, mut wait, mut may_go_whole) = (None, SpinWait::default(), true);
        loop {
            self.to_wake.insert(access.page..access.page + 1);
            let Some(mut line) = faults.lines.line_at(access.line.start()) else {
                faults.space.map_stray(access.line, access.page);
                return false;
            };
            // It is the kernel's now, or is about to be replaced by a file.
            if line.is_ceded() {
                return false;
            }
            if line.pages().mapped.contains(access.page) {
                return Self::allow(&mut line, access);
            }
            if line.incoming.contains(access.page) {
                // The handler that maps it wakes this thread too.
                self.to_wake = PageSet::default();
                return false;
            }
            if line.parked_at.is_some() && line.pages().writing.contains(access.page) {
                if !self.unpark(&mut line, access) {
                    drop(line);
                    faults.evictor.hurry(access.line);
                    faults.lanes.help_sent_writes(&mut wait);
                }
                continue;
            }
            if self.splits(&line, access) {
                if line.state() == State::WritingLine {
                    drop(line);
                    faults.lanes.help_sent_writes(&mut wait);
                    continue;
                }
                line.split_spare();
            }
            let machine = line.machine();
            if waiter.is_none() && may_go_whole && matches!(machine.state, State::WritingLine | State::Staged) {
                line.heat = line.ghosts.heat(access.page, &faults.evictor.turnover);
                // A few busy pages would keep it for ever, so now and then it must prove itself again.
                line.policy.is_table &= !line.heat.is_highest();
            }
            if may_go_whole && self.goes_whole(&mut line, access) {
                let is_table = line.policy.is_table;
                drop(line);
                if faults.pager.try_map_whole(access.line, access.intent, Cause::Fault) {
                    // Its pages have left on the way, which ends a table.
                    let mut line = faults.lines.line(access.line);
                    line.policy.is_table |= is_table && matches!(line.state(), State::Clean | State::Dirty);
                    return true;
                }
                may_go_whole = false;
                continue;
            }
            waiter.get_or_insert_with(|| Waiter::new(faults.lines, &mut line, false));
            if machine.may_fetch_pages() && !line.pages().writing.contains(access.page) {
                if self.fetch_pages(line, access) {
                    return false;
                }
                self.to_wake = self.to_wake.without(&(access.page..access.page + 1).into());
                self.map_pieces_ahead(access.habits);
            } else if machine.has_sectors() {
                drop(line);
                faults.sharing.recall(access.line);
            } else if !may_go_whole && machine.on(Event::Hollow).is_some() {
                line.hollow();
            } else {
                drop(line);
                faults.lanes.help_sent_writes(&mut wait);
                may_go_whole = true;
            }
        }
    }

    /// Serves a fault on a page that is mapped: a first write, or a fault that another one has overtaken.
    fn allow(line: &mut LineGuard, access: &Access) -> bool {
        if access.missing {
            line.fill_holes(PageSet::from(access.page..access.page + 1));
        }
        let is_whole = matches!(line.state(), State::Clean | State::Dirty);
        let pages = line.pages();
        if access.intent == Intent::Write && !pages.dirty.contains(access.page) {
            let clean = pages.mapped.without(&pages.dirty);
            let fetched = line.runs.iter().map(|(run, _)| run).find(|run| run.contains(&access.page));
            let run = fetched
                .map_or(0..LINE_PAGES, |fetched| fetch::to_unprotect(access.page, fetched, &pages.dirty, &clean));
            line.fire_on(Event::Write, run.clone());
            line.runs.renew(&run.into(), sys::now_ns());
            line.touch();
        }
        is_whole
    }

    /// Takes back the parked pages around a fault. A whole line is trusted once, and then has to be written and split like a spare.
    fn unpark(&self, line: &mut LineGuard, access: &Access) -> bool {
        let evictor = self.faults.evictor;
        let heat = line.ghosts.heat(access.page, &evictor.turnover);
        if line.heat > Heat::default() && self.splits(line, access) {
            return false;
        }
        line.policy.is_table &= !heat.is_highest();
        evictor.unpark(line, fetch::block_around(access.page).into(), heat)
    }

    /// Whether a fault on a line that has just been evicted takes only a run of it back. A few busy pages would otherwise keep
    /// all of it local, and have all of it written again and again.
    fn splits(&self, line: &LineGuard, access: &Access) -> bool {
        let is_spare =
            line.state() == State::Staged && line.machine().backing == Backing::Stored && !line.is_prefetched;
        let is_wanted_whole = line.is_hinted
            || line.policy.is_table
            || line.holds + line.waiters > 0
            || line.is_pinned()
            || access.approach.wants_whole_line();
        (is_spare || line.state() == State::WritingLine) && !is_wanted_whole && !self.faults.budget.fits_locally()
    }

    fn goes_whole(&self, line: &mut LineGuard, access: &Access) -> bool {
        let faults = self.faults;
        if matches!(line.state(), State::Fetching | State::Staged | State::WritingLine)
            || line.machine().backing != Backing::Stored
            || line.whole_waiters > 0
            || faults.budget.fits_locally()
        {
            return true;
        }
        let job = faults.progress();
        // One of many cursors may stand at the edge of a line, and the others would have to leave it.
        let is_stream = match access.approach {
            Approach::Proved(_) => true,
            other => other.wants_whole_line() && !line.has_spare() && line.state() != State::DirtyPages,
        };
        let is_wanted =
            is_stream || line.policy.is_table || line.holds > 0 && !line.was_evicted_in_use || line.is_pinned();
        let is_due = line.policy.may_fetch_whole(line.pages().mapped.bytes() / PAGE_BYTES, job);
        if is_wanted && is_due && !is_stream {
            line.policy.note_whole_fetch(job);
        }
        is_wanted && is_due
    }
}
