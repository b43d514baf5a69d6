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
use crate::stats::Counter;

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
            capacity_pages: faults.budget.capacity_bytes() / PAGE_BYTES,
        };
        let frames = faults.budget.capacity_bytes() / LINE_BYTES;
        let is_dense = || line.policy.is_dense_after(faults.lone_faults.fetch_add(1, Relaxed), frames);
        let Fetch { now, ahead_pages, is_table } = match miss.fetch(access.habits, &faults.repeats, is_dense) {
            fetch if fetch.now.len() > 1 && faults.evictor.is_cramped() => Fetch::only(page..page + 1),
            fetch => fetch,
        };
        if is_table && !std::mem::replace(&mut line.policy.is_table, true) {
            return false;
        }
        let end =
            (now.end + if faults.config.prefetch { ahead_pages } else { 0 }).min(now.start + faults.buffer_pages());
        self.ask(line, now.start..end, miss.heat);
        self.map_next_piece(access).is_some_and(|mapped| mapped.contains(page))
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
            line.ghosts.heat(page, &self.faults.evictor.turnover)
        }
    }

    /// Sends for available pages, all at once but run by run, so that one run is mapped while the lender sends the next.
    fn ask(&mut self, mut line: LineGuard, all: Range<usize>, heat: Heat) {
        let (faults, id, place, epoch) = (self.faults, line.id, line.place(), line.machine().epoch);
        let source = match line.blank_pages().contains(all.start) {
            true => Source::Zeros,
            false if line.has_spare() => Source::Spare,
            false => Source::Lenders,
        };
        line.incoming.insert(all.clone());
        drop(line);
        for pages in all.clone().step_by(MAX_RUN_PAGES).map(|first| first..all.end.min(first + MAX_RUN_PAGES)) {
            let bytes = page_range(0, &(pages.start - all.start..pages.end - all.start));
            self.pieces.push_back(Piece { pages, bytes, source, epoch, heat, ticket: Ticket::DONE });
        }
        let all_bytes = all.len() * PAGE_BYTES;
        self.buffer.reserve_exact(all_bytes.max(faults.buffer_pages() * PAGE_BYTES).saturating_sub(self.buffer.len()));
        self.buffer.resize(self.buffer.len().max(all_bytes), 0);
        if source == Source::Zeros {
            self.buffer[..all_bytes].fill(0);
        } else if source == Source::Lenders {
            let (mut lane, buffer) = (faults.lanes.own().lock(), self.buffer.as_mut_ptr());
            for piece in &mut self.pieces {
                let into = ptr::slice_from_raw_parts_mut(buffer.wrapping_add(piece.bytes.start), piece.bytes.len());
                let op = Op::Read { offset: place.offset_of(page_range(id.start(), &piece.pages).start), into };
                // SAFETY: this part of the buffer is the piece's until its ticket is done, and the buffer grows only with no piece left.
                piece.ticket = unsafe { lane.read(place.slab, Class::Demand, op) };
            }
            lane.flush();
            faults.counters.add(Counter::FaultBytes, all_bytes);
        }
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
