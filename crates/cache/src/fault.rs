//! The safety net: serving the faults of whatever touches far memory unannounced, the kernel included.
//!
//! Each handler thread serves one fault at a time on its own lane, and there are more handlers than cores, so the
//! faults of several threads overlap. A handler wakes the thread first, and only then reads ahead and cleans.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use farside_store::{Class, Op};

use crate::Cache;
use crate::address::{LINE_PAGES, LineId, PAGE_BYTES, PageSet, page_range};
use crate::lane::MAX_HANDLERS;
use crate::mapping::{Ahead, Cause, Waiter};
use crate::object::Object;
use crate::patience::Patience;
use crate::protocol::{Backing, Event, Intent, State};
use crate::queue::Need;
use crate::readahead::{self, Direction, MAX_RUN_PAGES};
use crate::stats::Counter;
use crate::sys::{self, Fault};
use crate::table::Home;
use crate::transition::LineGuard;

/// The most lines that a stream gets for one fault.
const MAX_WINDOW_LINES: usize = 4;
/// A stream over lines that come whole anyway may skip this many pages at their edge.
const EDGE_PAGES: usize = 16;
/// How long a handler stays with its write-backs before it leaves them to the janitor.
const PUMP_NS: u64 = 5_000_000;
const MAX_STRAY_LINES: usize = 64;

/// The vacant lines in which stray reads have been given zeros, oldest first. Its lock keeps them vacant.
pub(crate) type Strays = VecDeque<LineId>;

pub(crate) fn start_handlers(cache: &'static Cache) -> io::Result<()> {
    let handlers = (2 * cache.cores).min(cache.config.budget_bytes / (3 * LINE_BYTES)).clamp(4, MAX_HANDLERS);
    for _ in 0..handlers {
        let listener = cache.userfault.listener()?;
        sys::spawn("farside-fault", move || {
            let mut handler = Handler { cache, pages: Vec::new() };
            loop {
                match cache.userfault.take_fault() {
                    Some(fault) => handler.serve(fault),
                    None => listener.sleep(),
                }
            }
        })?;
    }
    Ok(())
}

impl Cache {
    /// How many faults there have been.
    #[inline]
    pub fn fault_count(&self) -> u64 {
        self.counters.get(Counter::Faults)
    }

    /// What has been fetched in order to be mapped: the clock by which lines age.
    fn mapped_fetch_bytes(&self) -> u64 {
        self.counters.get(Counter::FaultBytes) + self.counters.get(Counter::LineBytes)
    }

    /// The line or the page around an address, if it is mapped at the moment. Otherwise an empty range.
    pub fn mapped_around(&self, address: usize) -> Range<usize> {
        let around = |bytes: usize| address & !(bytes - 1)..(address | (bytes - 1)) + 1;
        let has_page = |line: LineGuard| line.pages().mapped.contains(address % LINE_BYTES / PAGE_BYTES);
        match self.home(address) {
            Home::Mapped => around(LINE_BYTES),
            _ if self.line_at(address).is_some_and(has_page) => around(PAGE_BYTES),
            _ => address..address,
        }
    }
}

struct Handler {
    cache: &'static Cache,
    /// Where fetched pages land before they are copied into place.
    pages: Vec<u8>,
}

/// A fault, and what its neighbourhood says about it.
#[derive(Clone, Copy)]
struct Access {
    line: LineId,
    page: usize,
    intent: Intent,
    missing: bool,
    /// The pages that are mapped in the line that it seems to come from, and the way that it is going.
    approach: Option<(Direction, PageSet)>,
}

impl Access {
    /// The way that a long stream is going, if the fault is one's first in this line.
    fn stream(&self, slack: usize) -> Option<Direction> {
        let (direction, mapped) = self.approach?;
        (Direction::entering_at(self.page, slack).is_some() && direction.is_long(&mapped)).then_some(direction)
    }
}

impl Handler {
    fn serve(&mut self, fault: Fault) {
        let cache = self.cache;
        let Some(line) = LineId::of(fault.address) else { return };
        let sampled = farside_sampler::serve_fault(fault.thread_id);
        let stall = cache.counters.stall();
        cache.counters.add(Counter::Faults, 1);
        // The first faults may come while the watch is still sorting touched lines from untouched ones.
        let mut patience = Patience::default();
        while !cache.is_watching() {
            patience.pause();
        }
        let page = fault.address % LINE_BYTES / PAGE_BYTES;
        // With room to spare nothing will be written back, so tracking writes to fresh memory is a waste.
        let is_fresh = cache.fits_locally() && cache.home(fault.address) == Home::Zero;
        let access = Access {
            line,
            page,
            intent: if fault.write || is_fresh { Intent::Write } else { Intent::Read },
            missing: fault.missing,
            approach: Direction::entering_at(page, EDGE_PAGES).and_then(|direction| {
                let previous = cache.line_at(line.step(-(direction as isize))?.start())?;
                Some((direction, previous.pages().mapped))
            }),
        };
        let is_whole = self.resolve(&access);
        drop((stall, sampled));
        cache.userfault.wake(&line.range());
        if let Some(direction) = access.stream(EDGE_PAGES).filter(|_| is_whole && access.missing) {
            self.read_ahead(&access, direction);
        }
        cache.clean_ahead();
        // What is left of a write-back is sent only while somebody pumps.
        let mut patience = Patience::default();
        while cache.lane().write_back_bytes() >= LINE_BYTES && patience.waited_ns() < PUMP_NS {
            cache.lane().lock().wait();
        }
    }

    /// Makes the access possible, and says whether its line is whole.
    fn resolve(&mut self, access: &Access) -> bool {
        let cache = self.cache;
        let (mut waiter, mut patience, mut may_go_whole) = (None, Patience::default(), true);
        loop {
            let Some(mut line) = cache.line_at(access.line.start()) else {
                self.map_stray(access);
                return false;
            };
            if line.pages().mapped.contains(access.page) {
                return Self::allow(&mut line, access);
            }
            let machine = line.machine();
            if may_go_whole && self.goes_whole(&mut line, access, waiter.is_none()) {
                drop(line);
                if cache.map_whole(access.line, access.intent, Cause::Fault) {
                    return true;
                }
                may_go_whole = false;
                continue;
            }
            waiter.get_or_insert_with(|| Waiter::new(cache, &mut line, false));
            if machine.may_fetch_pages() {
                if self.fetch_pages(line, access) {
                    return false;
                }
            } else if machine.has_sectors() {
                drop(line);
                cache.recall(access.line);
            } else {
                drop(line);
                cache.help_writes(&mut patience);
                may_go_whole = true;
            }
        }
    }

    /// Serves a fault on a page that is mapped: a first write, or a fault that another one has overtaken.
    fn allow(line: &mut LineGuard, access: &Access) -> bool {
        if access.missing {
            line.mend(PageSet::from(access.page..access.page + 1));
        }
        let is_whole = matches!(line.state(), State::Clean | State::Dirty);
        let pages = line.pages();
        if access.intent == Intent::Write && !pages.dirty.contains(access.page) {
            let clean = pages.mapped.without(&pages.dirty);
            let run = if is_whole { 0..LINE_PAGES } else { readahead::run(access.page, &pages.dirty, &clean, 0) };
            line.fire_on(Event::Write, run, &[]);
            line.touch();
        }
        is_whole
    }

    fn goes_whole(&self, line: &mut LineGuard, access: &Access, is_first_look: bool) -> bool {
        let cache = self.cache;
        if matches!(line.state(), State::Fetching | State::Staged | State::WritingLine)
            || line.machine().backing != Backing::Stored
            || line.whole_waiters > 0
            || cache.fits_locally()
        {
            return true;
        }
        let (fetched_bytes, capacity_bytes) = (cache.mapped_fetch_bytes(), cache.budget.capacity_bytes());
        let is_stream = access.stream(0).is_some();
        let is_fought_over = line.is_contested || line.recalls.is_contested(sys::now_ns());
        let is_wanted = is_stream
            || line.holds > 0 && !line.was_squeezed
            || line.is_pinned()
            || is_first_look
                && (is_fought_over || !cache.objects.get(line.place().object).is_gathered())
                && line.heat.is_hot_after(cache.page_faults.fetch_add(1, Relaxed), capacity_bytes / LINE_BYTES);
        let is_due = line.pages().mapped.bytes() / PAGE_BYTES >= line.churn.pages_due(fetched_bytes, capacity_bytes);
        if is_wanted && is_due && !is_stream {
            line.churn.note_fetch(fetched_bytes, capacity_bytes);
        }
        is_wanted && is_due
    }

    /// Fetches and maps the page and perhaps its neighbours. Returns false if the line changed meanwhile.
    fn fetch_pages(&mut self, line: LineGuard, access: &Access) -> bool {
        let cache = self.cache;
        let (mapped, place, epoch) = (line.pages().mapped, line.place(), line.machine().epoch);
        drop(line);
        let outside = access.approach.map_or(0, |(direction, previous)| direction.history(&previous));
        let run = readahead::run(access.page, &mapped, &PageSet::ALL.without(&mapped), outside);
        let range = page_range(access.line.start(), &run);
        self.pages.reserve_exact((MAX_RUN_PAGES * PAGE_BYTES).saturating_sub(self.pages.len()));
        self.pages.resize(self.pages.len().max(range.len()), 0);

        let op = Op::Read { offset: place.offset_of(range.start), into: &raw mut self.pages[..range.len()] };
        // SAFETY: the buffer is ours, and we wait for the ticket before we look at it.
        unsafe { cache.lane().read(place.slab, Class::Demand, op) }.finish();
        cache.counters.add(Counter::FaultBytes, range.len());
        cache.charge(range.len());
        if mapped == PageSet::default() {
            cache.make_room_to_split();
        }

        let mut line = cache.line(access.line);
        let fetched =
            |pages: &Range<usize>| &self.pages[(pages.start - run.start) * PAGE_BYTES..][..pages.len() * PAGE_BYTES];
        let mut unused_bytes = range.len();
        for part in PageSet::from(run.clone()).without(&line.pages().mapped).runs() {
            if line.fire_on(Event::MapPages(access.intent, epoch), part.clone(), fetched(&part)) {
                unused_bytes -= part.len() * PAGE_BYTES;
            }
        }
        if unused_bytes > 0 {
            cache.budget.refund(unused_bytes);
        }
        line.pages().mapped.contains(access.page)
    }

    /// Maps a window of a stream's lines, as long as its mapped history, and requests the next. The stream faults
    /// again when it gets there, which is how we learn that it goes on.
    fn read_ahead(&self, access: &Access, direction: Direction) {
        let cache = self.cache;
        let object = cache.object_at(access.line.start());
        // A tile does its own reading ahead; and a gather's faults fall near the edge of a line by chance.
        let is_held = cache.line_at(access.line.start()).is_some_and(|line| line.holds > 0);
        if !cache.config.prefetch || is_held || object.is_some_and(Object::is_gathered) && access.stream(0).is_none() {
            return;
        }
        let walk = |sign: isize| {
            let lines = (1..).map_while(move |steps| access.line.step(sign * steps * direction as isize));
            lines.take_while(move |line| cache.object_at(line.start()) == object)
        };
        let share = (cache.budget.capacity_bytes() / LINE_BYTES / (8 * cache.cores.min(16))).clamp(1, MAX_WINDOW_LINES);
        let window = walk(-1).take(share).take_while(|line| cache.home(line.start()) == Home::Mapped).count().max(1);
        let requested = walk(1)
            .take(2 * window - 1)
            .take_while(|&line| cache.fetch_ahead(line, access.intent, Cause::Fault) != Ahead::Declined)
            .count();
        for id in walk(1).take(requested.min(window - 1)) {
            let Some((machine, ticket)) = cache.line_at(id.start()).map(|line| (line.machine(), line.ticket)) else {
                return;
            };
            match machine.state {
                State::Fetching => ticket.finish(),
                State::Absent if machine.backing != Backing::Stored && access.intent == Intent::Write => {
                    let Some(frame) = cache.take_frame(Need::Prefetch) else { return };
                    cache.stage_zeros(id, frame);
                }
                _ => {}
            }
            let mut line = cache.line(id);
            if line.state() == State::Staged {
                line.try_map(access.intent);
            }
            drop(line);
            cache.clean_ahead();
        }
    }

    /// Lets a read of an uncommitted address see zeros. Look-ahead may stray there.
    fn map_stray(&self, access: &Access) {
        let cache = self.cache;
        let mut strays = cache.strays.lock();
        if cache.object_at(access.line.start()).is_some() {
            return;
        }
        if !strays.contains(&access.line) {
            strays.push_back(access.line);
        }
        if strays.len() > MAX_STRAY_LINES
            && let Some(oldest) = strays.pop_front().filter(|line| cache.object_at(line.start()).is_none())
        {
            // SAFETY: the line is vacant, and stays so while the strays are locked.
            unsafe { sys::drop_pages(&oldest.range()) };
        }
        // SAFETY: likewise; and committing the line will unmap the page.
        unsafe { cache.userfault.map_zeros(access.line.start() + access.page * PAGE_BYTES) };
    }
}
