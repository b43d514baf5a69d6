//! Serving a fault with a run of pages: from the lenders, from the line's spare, or with zeros for a hole.

use std::ops::Range;
use std::ptr;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use farside_governor::paging::ages::Heat;
use farside_governor::paging::extents::Extents;
use farside_governor::paging::fetch::{Fetch, MAX_RUN_PAGES, Miss};
use farside_store::{Class, Op};

use super::{Access, Handler};
use crate::address::{PAGE_BYTES, PageSet, page_range};
use crate::lanes::Ticket;
use crate::lines::LineGuard;
use crate::protocol::Intent;
use crate::stats::Counter;

/// A run is asked for in pieces of at most this many pages, so that one is mapped while the lender sends the next.
const PIECE_PAGES: usize = MAX_RUN_PAGES / 4;

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Lenders,
    Spare,
    Zeros,
}

/// Pages that are [incoming](crate::lines::Record::incoming).
pub(super) struct Piece {
    pages: Range<usize>,
    /// Where they land in the handler's buffer.
    bytes: Range<usize>,
    source: Source,
    epoch: u32,
    heat: Heat,
    ticket: Ticket,
}

impl Handler {
    /// Maps the page and perhaps its neighbours. Returns false if the line changed meanwhile.
    pub(super) fn fetch_pages(&mut self, mut line: LineGuard, access: &Access) -> bool {
        let (faults, page) = (self.faults, access.page);
        let miss = Miss {
            page,
            mapped: line.pages().mapped,
            available: available_with(&line, page),
            outside: access.approach.map_or(0, |(_, history)| history),
            extent: if line.holes().contains(page) { Extents::default().from(page) } else { line.extents.from(page) },
            heat: self.heat_of(&line, page),
            is_local: line.has_spare(),
        };
        let frames = faults.budget.capacity_bytes() / LINE_BYTES;
        let is_dense = || line.policy.is_dense_after(faults.lone_faults.fetch_add(1, Relaxed), frames);
        let Fetch { now, ahead_pages, is_table } = match miss.fetch(access.habits, is_dense) {
            fetch if fetch.now.len() > 1 && faults.evictor.is_cramped() => Fetch::only(page..page + 1),
            fetch => fetch,
        };
        if is_table && !std::mem::replace(&mut line.policy.is_table, true) {
            return false;
        }
        let ahead = Some(now.end..now.end + ahead_pages.min(crate::k!("A",256))).filter(|it| !it.is_empty());
        let asked = self.ask(line, now, ahead.filter(|_| faults.config.prefetch), miss.heat);
        if crate::k!("EW", 1) == 1 && !self.pieces[0].ticket.is_done() {
            faults.evictor.drop_ahead();
        }
        (0..asked).fold(false, |has_page, _| self.map_next_piece(access).is_some_and(|mapped| mapped.contains(page)) || has_page)
    }

    /// Maps the pieces that have been asked for ahead.
    pub(super) fn map_pieces_ahead(&mut self, access: &Access) {
        while self.map_next_piece(access).is_some() {}
        self.wake_for_pieces(access);
    }

    /// Other threads may have faulted on these pages meanwhile, and their handlers have left them to us.
    pub(super) fn wake_for_pieces(&mut self, access: &Access) {
        for run in std::mem::take(&mut self.to_wake).runs() {
            self.faults.userfault.wake(&page_range(access.line.start(), &run));
        }
    }

    /// A page that has been freed starts afresh.
    fn heat_of(&self, line: &LineGuard, page: usize) -> Heat {
        if line.holes().contains(page) {
            Heat::default()
        } else {
            self.faults.evictor.ghosts.heat(line.id.index(), page)
        }
    }

    /// Sends for available pages. Returns how many pieces those that are needed `now` make.
    fn ask(&mut self, mut line: LineGuard, now: Range<usize>, ahead: Option<Range<usize>>, heat: Heat) -> usize {
        let (faults, id, place, epoch) = (self.faults, line.id, line.place(), line.machine().epoch);
        let source = match line.blank_pages().contains(now.start) {
            true => Source::Zeros,
            false if line.has_spare() => Source::Spare,
            false => Source::Lenders,
        };
        let piece_pages = if source == Source::Lenders { crate::k!("PIECE", PIECE_PAGES) } else { MAX_RUN_PAGES };
        let (count, mut offset) = (now.len().div_ceil(piece_pages), 0);
        for run in [now].into_iter().chain(ahead) {
            line.incoming.insert(run.clone());
            let step = run.len().div_ceil(run.len().div_ceil(piece_pages));
            for pages in run.clone().step_by(step).map(|first| first..run.end.min(first + step)) {
                let bytes = offset..offset + pages.len() * PAGE_BYTES;
                offset = bytes.end;
                self.pieces.push_back(Piece { pages, bytes, source, epoch, heat, ticket: Ticket::DONE });
            }
        }
        drop(line);
        self.buffer.reserve_exact(offset.saturating_sub(self.buffer.len()));
        self.buffer.resize(self.buffer.len().max(offset), 0);
        if source == Source::Zeros {
            self.buffer[..offset].fill(0);
        } else if source == Source::Lenders {
            let (mut lane, buffer) = (faults.lanes.own().lock(), self.buffer.as_mut_ptr());
            for piece in &mut self.pieces {
                let into = ptr::slice_from_raw_parts_mut(buffer.wrapping_add(piece.bytes.start), piece.bytes.len());
                let op = Op::Read { offset: place.offset_of(page_range(id.start(), &piece.pages).start), into };
                // SAFETY: this part of the buffer is the piece's until its ticket is done, and the buffer grows only with no piece left.
                piece.ticket = unsafe { lane.read(place.slab, Class::Demand, op) };
            }
            lane.flush();
            faults.counters.add(Counter::FaultBytes, offset);
        }
        count
    }

    /// Maps the oldest piece, unless its line has changed meanwhile. Returns all of the line's mapped pages.
    fn map_next_piece(&mut self, access: &Access) -> Option<PageSet> {
        let (faults, Piece { pages, bytes, source, epoch, heat, ticket }) = (self.faults, self.pieces.pop_front()?);
        ticket.finish();
        faults.evictor.charge_for_fault(bytes.len());
        if faults.lines.line(access.line).pages().mapped.is_empty() {
            faults.evictor.make_room_to_split();
        }
        // SAFETY: the piece has arrived, and later ones land elsewhere in the buffer.
        let bytes = unsafe { std::slice::from_raw_parts(self.buffer.as_ptr().add(bytes.start), bytes.len()) };

        let mut line = faults.lines.line(access.line);
        line.incoming = line.incoming.without(&pages.clone().into());
        self.to_wake.insert(pages.clone());
        let mut unused_bytes = bytes.len();
        for part in PageSet::from(pages.clone()).without(&line.pages().mapped).runs() {
            let bytes = &bytes[(part.start - pages.start) * PAGE_BYTES..][..part.len() * PAGE_BYTES];
            let is_mapped = match source {
                Source::Spare => line.map_from_spare(access.intent, epoch, part, heat),
                _ => line.map_pages(access.intent, epoch, part, bytes, heat),
            };
            unused_bytes -= if is_mapped { bytes.len() } else { 0 };
        }
        if unused_bytes > 0 {
            faults.budget.refund(unused_bytes);
        }
        Some(line.pages().mapped)
    }
}

/// The pages that may be fetched together with `page`.
fn available_with(line: &LineGuard, page: usize) -> PageSet {
    let (pages, blank) = (line.pages(), line.blank_pages());
    let absent = PageSet::ALL.without(&pages.mapped).without(&pages.writing).without(&line.incoming);
    if blank.contains(page) { absent.within(&blank) } else { absent.without(&blank) }
}
