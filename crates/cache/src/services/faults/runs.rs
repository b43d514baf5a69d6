//! Serving a fault with a run of pages: from the lenders, from the line's spare, or with zeros for a hole.

use std::collections::VecDeque;
use std::ops::Range;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use farside_governor::paging::ages::Heat;
use farside_governor::paging::extents::Extents;
use farside_governor::paging::fetch::{Direction, Fetch, Habits, MAX_PIECE_PAGES, Miss, next_piece};
use farside_store::lanes::{LaneGuard, Ticket};
use farside_store::{Class, Op};

use super::{Access, Approach, Handler};
use crate::address::{LINE_PAGES, LineId, PAGE_BYTES, PageSet, page_range};
use crate::lines::LineGuard;
use crate::protocol::Intent;
use crate::stats::Counter;
use crate::table::Place;

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Lenders,
    Spare,
    Zeros,
}

/// Pages of one line that a handler has made [incoming](crate::lines::Record::incoming).
pub(super) struct Order {
    line: LineId,
    place: Place,
    epoch: u32,
    source: Source,
    intent: Intent,
    heat: Heat,
    /// The one that is wanted first.
    page: usize,
    unasked: PageSet,
    /// Oldest first. One is mapped while the lender sends the next.
    pieces: VecDeque<Piece>,
    /// A piece that nobody was waiting for has not come.
    has_failed: Arc<AtomicBool>,
}

struct Piece {
    pages: PageSet,
    /// Their bytes, with no gaps.
    buffer: Vec<u8>,
    tickets: Vec<Ticket>,
}

impl Handler {
    /// Maps the page and perhaps its neighbours. Returns false if the line changed meanwhile.
    pub(super) fn fetch_pages(&mut self, mut line: LineGuard, access: &Access) -> bool {
        let (faults, page) = (self.faults, access.page);
        let miss = self.miss(&line, page, access.approach.outside_pages());
        let frames = faults.budget.capacity_bytes() / LINE_BYTES;
        let is_dense = |lead| line.policy.is_dense_after(faults.lone_faults.fetch_add(1, Relaxed), frames, lead);
        let fetch = match access.approach {
            Approach::OnTrial => Fetch::only(page..page + 1),
            _ => miss.fetch(access.habits, &faults.repeats, is_dense),
        };
        let is_cramped = fetch.pages.len() > 1 && faults.evictor.is_cramped();
        let Fetch { pages, is_table, goes_on } = if is_cramped { Fetch::only(page..page + 1) } else { fetch };
        if is_table && !std::mem::replace(&mut line.policy.is_table, true) {
            return false;
        }
        self.look_ahead = (goes_on && faults.config.prefetch).then(|| line.extents.look(LINE_PAGES - 1));
        let pages = if faults.config.prefetch { pages } else { next_piece(&pages, page) };
        // All handlers' buffers together must take little of the budget.
        self.buffers.resize_with(if frames < 8 * faults.handlers { 1 } else { 2 }, Vec::new);
        let mut order = Order::new(line, pages, &miss, access.intent);
        self.ask(&mut order, true);
        let mapped = self.map_next_piece(&mut order);
        self.order = Some(order);
        mapped.is_some_and(|mapped| mapped.contains(page))
    }

    /// Maps what has been ordered beside the first piece, and then the rest of its extent in the next line.
    pub(super) fn map_pieces_ahead(&mut self, habits: &Habits) {
        let Some(mut order) = self.order.take() else { return };
        self.finish(&mut order);
        let (Some(look), Some(next)) = (self.look_ahead.take(), order.line.step(1)) else { return };
        // A stream that is long enough must fault at the next line's edge, or it would never be seen to be a sweep.
        let max_pages = habits.max_stream_pages(self.faults.sweep_pages());
        if self.faults.history(next, Direction::Up, max_pages) >= max_pages {
            return;
        }
        let Some(line) = self.faults.lines.line_at(next.start()) else { return };
        let is_plain = line.machine().may_fetch_pages() && line.holds + line.waiters == 0 && !line.is_ceded();
        if is_plain
            && line.trial.is_none()
            && line.place().object == order.place.object
            && line.extents.look(0) == look
            && !line.blank_pages().contains(0)
        {
            let miss = self.miss(&line, 0, 0);
            self.finish(&mut Order::new(line, miss.rest_of_extent().into(), &miss, order.intent));
        }
    }

    fn finish(&mut self, order: &mut Order) {
        self.ask(order, false);
        while self.map_next_piece(order).is_some() {
            self.ask(order, false);
        }
        self.wake_for_pieces(order.line);
    }

    /// Other threads may have faulted on these pages meanwhile, and their handlers have left them to us.
    pub(super) fn wake_for_pieces(&mut self, line: LineId) {
        for run in std::mem::take(&mut self.to_wake).runs() {
            self.faults.userfault.wake(&page_range(line.start(), &run));
        }
    }

    fn miss(&self, line: &LineGuard, page: usize, outside: usize) -> Miss {
        // A page that has been freed starts afresh.
        let (extent, heat) = match line.holes().contains(page) {
            true => (Extents::default().from(page), Heat::default()),
            false => (line.extents.from(page), line.ghosts.heat(page, &self.faults.evictor.turnover)),
        };
        let (mapped, available) = (line.pages().mapped, available_with(line, page));
        let capacity_pages = self.faults.budget.capacity_bytes() / PAGE_BYTES;
        Miss { page, mapped, available, outside, extent, heat, is_local: line.has_spare(), capacity_pages }
    }

    /// Sends for a piece for each free buffer. The first may be one that a thread `is_waiting` for.
    fn ask(&mut self, order: &mut Order, mut is_waiting: bool) {
        let mut lane = None;
        while !order.unasked.is_empty()
            && let Some(mut buffer) = self.buffers.pop()
        {
            let (pages, mut tickets) = (next_piece(&order.unasked, order.page), Vec::new());
            order.unasked = order.unasked.without(&pages);
            buffer.reserve_exact(MAX_PIECE_PAGES * PAGE_BYTES - buffer.len());
            buffer.resize(buffer.len().max(pages.bytes()), 0);
            if order.source == Source::Zeros {
                buffer[..pages.bytes()].fill(0);
            } else if order.source == Source::Lenders {
                let (lane, start) = (lane.get_or_insert_with(|| self.faults.lanes.own().lock()), buffer.as_mut_ptr());
                for (run, bytes) in packed_runs(pages) {
                    let into = ptr::slice_from_raw_parts_mut(start.wrapping_add(bytes.start), bytes.len());
                    let (slab, op) =
                        (order.place.slab, Op::Read { offset: order.place.offset_of(run.start * PAGE_BYTES), into });
                    let has_failed = Arc::clone(&order.has_failed);
                    let note = move |has_come: bool| _ = has_failed.fetch_or(!has_come, Relaxed);
                    // SAFETY: the buffer is left alone until the piece's tickets are done.
                    tickets.push(unsafe {
                        if is_waiting {
                            lane.read(slab, Class::Demand, op)
                        } else {
                            lane.read_ahead(slab, Class::Demand, op, note)
                        }
                    });
                }
                self.faults.counters.add(Counter::FaultBytes, pages.bytes());
            }
            order.pieces.push_back(Piece { pages, buffer, tickets });
            is_waiting = false;
        }
        lane.iter_mut().for_each(LaneGuard::flush);
    }

    /// Maps the oldest piece, unless its line has changed meanwhile. Returns all of the line's mapped pages.
    fn map_next_piece(&mut self, order: &mut Order) -> Option<PageSet> {
        let (faults, Piece { pages, buffer, tickets }) = (self.faults, order.pieces.pop_front()?);
        let &mut Order { intent, epoch, heat, .. } = order;
        tickets.into_iter().for_each(Ticket::finish);
        faults.evictor.charge_for_fault(pages.bytes());
        if faults.lines.line(order.line).pages().mapped.is_empty() {
            faults.evictor.make_room_to_split();
        }
        let mut line = faults.lines.line(order.line);
        line.incoming = line.incoming.without(&pages);
        self.to_wake = self.to_wake.with(&pages);
        let is_void =
            order.has_failed.load(Relaxed) || line.is_ceded() || !pages.within(&line.pages().mapped).is_empty();
        let is_mapped = |(run, bytes): &(Range<usize>, Range<usize>)| match order.source {
            _ if is_void => false,
            Source::Spare => line.map_from_spare(intent, epoch, run.clone(), heat),
            _ => line.map_pages(intent, epoch, run.clone(), &buffer[bytes.clone()], heat),
        };
        let used_bytes: usize = packed_runs(pages).filter(is_mapped).map(|(_, bytes)| bytes.len()).sum();
        if used_bytes < pages.bytes() {
            faults.budget.refund(pages.bytes() - used_bytes);
        }
        self.buffers.push(buffer);
        Some(line.pages().mapped)
    }
}

impl Order {
    /// The `pages` are available with the one that is missed.
    fn new(mut line: LineGuard, pages: PageSet, miss: &Miss, intent: Intent) -> Self {
        let source = match line.blank_pages().contains(miss.page) {
            true => Source::Zeros,
            false if line.has_spare() => Source::Spare,
            false => Source::Lenders,
        };
        line.incoming = line.incoming.with(&pages);
        let (&Miss { page, heat, .. }, place, epoch) = (miss, line.place(), line.machine().epoch);
        let (pieces, has_failed) = Default::default();
        Self { line: line.id, place, epoch, source, intent, heat, page, unasked: pages, pieces, has_failed }
    }
}

/// Each run of `pages`, and where it lies in their buffer.
fn packed_runs(pages: PageSet) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
    pages.runs().scan(0, |end, run| {
        let start = std::mem::replace(end, *end + run.len() * PAGE_BYTES);
        Some((run, start..*end))
    })
}

/// The pages that may be fetched together with `page`.
fn available_with(line: &LineGuard, page: usize) -> PageSet {
    let (absent, blank) = (line.absent_pages(), line.blank_pages());
    if blank.contains(page) { absent.within(&blank) } else { absent.without(&blank) }
}
