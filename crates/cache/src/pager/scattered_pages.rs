//! Maps many scattered pages in one round trip, for a thread that knows which it is about to read. Each would otherwise be a fault.
//!
//! It is only a hint. Whatever is not simply waiting on the lenders is left to the fault handlers.

use std::ptr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use farside_governor::paging::ages::Heat;
use farside_store::lanes::Ticket;
use farside_store::{Class, Op};

use crate::address::{LineId, PAGE_BYTES, PageSet};
use crate::lines::LineGuard;
use crate::pager::Pager;
use crate::protocol::Intent;
use crate::stats::Counter;
use crate::sys::SignalMask;
use crate::table::Home;

/// Pages of one line that this thread has made [incoming](crate::lines::Record::incoming).
struct Request {
    line: LineId,
    epoch: u32,
    pages: PageSet,
}

impl Pager {
    /// Maps the pages that hold these `addresses`, for reading. The calling thread does all the work, in a buffer that it can `borrow`.
    pub(crate) fn require_pages<B: AsMut<[u8]>>(
        &self,
        addresses: impl Iterator<Item = usize>,
        borrow: impl FnOnce(usize) -> Option<B>,
    ) {
        let wanted = self.absent_pages(addresses);
        let wanted_bytes: usize = wanted.iter().map(|(_, pages)| pages.bytes()).sum();
        if wanted.is_empty() || !self.config.prefetch || self.evictor.is_cramped() {
            return;
        }
        let _mask = SignalMask::block();
        let _stall = self.counters.stall();
        // Other threads will wait for incoming pages, so all memory is taken first. Few sizes let a buffer be used again.
        let Some(mut buffer) = borrow(wanted_bytes.next_power_of_two()) else { return };
        self.evictor.charge_for_fault(wanted_bytes);

        let has_failed = Arc::new(AtomicBool::new(false));
        // SAFETY: the buffer has room for all that is wanted, and is left alone until the tickets are done.
        let (requests, tickets) = unsafe { self.request(&wanted, buffer.as_mut().as_mut_ptr(), &has_failed) };
        tickets.into_iter().for_each(Ticket::finish);

        let mut fetched = &*buffer.as_mut();
        let mut mapped_bytes = 0;
        for request in &requests {
            let bytes = fetched.split_off(..request.pages.bytes()).expect("the requests are of wanted pages");
            mapped_bytes += self.map(request, Some(bytes).filter(|_| !has_failed.load(Relaxed)));
        }
        self.budget.refund(wanted_bytes - mapped_bytes);
        // A handler that finds a page incoming leaves its thread to us.
        if let (Some(first), Some(last)) = (requests.first(), requests.last()) {
            self.lines.userfault.wake(&(first.line.start()..last.line.range().end));
        }
        drop(buffer);
        self.evictor.clean_ahead();
    }

    /// Those of the pages that could be fetched just now, by their lines, in order.
    fn absent_pages(&self, addresses: impl Iterator<Item = usize>) -> Vec<(LineId, PageSet)> {
        let mut addresses: Vec<_> = addresses.filter(|&address| self.table.home(address) != Home::Mapped).collect();
        addresses.sort_unstable();
        let mut absent = Vec::new();
        for group in addresses.chunk_by(|one, other| one / LINE_BYTES == other / LINE_BYTES) {
            let mut pages = PageSet::default();
            for page in group.iter().map(|address| address % LINE_BYTES / PAGE_BYTES) {
                pages.insert(page..page + 1);
            }
            let Some(line) = self.lines.line_at(group[0]) else { continue };
            let pages = pages.within(&fetchable_pages(&line));
            if !pages.is_empty() {
                absent.push((line.id, pages));
            }
        }
        absent
    }

    /// Sends for the `wanted` pages that are still absent. Their bytes will follow each other from `into` on.
    ///
    /// # Safety
    /// `into` has room for all of `wanted`, and stays untouched until the tickets are done.
    unsafe fn request(
        &self,
        wanted: &[(LineId, PageSet)],
        mut into: *mut u8,
        has_failed: &Arc<AtomicBool>,
    ) -> (Vec<Request>, Vec<Ticket>) {
        let (mut requests, mut tickets) = (Vec::with_capacity(wanted.len()), Vec::new());
        let mut lane = self.lanes.own().lock();
        for &(id, pages) in wanted {
            let Some(mut line) = self.lines.line_at(id.start()) else { continue };
            let (pages, place) = (pages.within(&fetchable_pages(&line)), line.place());
            line.incoming = line.incoming.with(&pages);
            requests.push(Request { line: id, epoch: line.machine().epoch, pages });
            drop(line);
            for run in pages.runs() {
                let bytes = run.len() * PAGE_BYTES;
                let offset = place.offset_of(run.start * PAGE_BYTES);
                let op = Op::Read { offset, into: ptr::slice_from_raw_parts_mut(into, bytes) };
                into = into.wrapping_add(bytes);
                let has_failed = Arc::clone(has_failed);
                let note = move |has_come: bool| _ = has_failed.fetch_or(!has_come, Relaxed);
                // SAFETY: passed on to the caller.
                tickets.push(unsafe { lane.read_ahead(place.slab, Class::Demand, op, note) });
            }
            self.counters.add(Counter::FaultBytes, pages.bytes());
        }
        lane.flush();
        (requests, tickets)
    }

    /// Ends a request, whose `bytes` may not have come. Returns how many it has mapped: none if the line has changed meanwhile.
    fn map(&self, &Request { line: id, epoch, pages }: &Request, bytes: Option<&[u8]>) -> usize {
        if self.lines.line(id).pages().mapped.is_empty() {
            self.evictor.make_room_to_split();
        }
        let mut line = self.lines.line(id);
        line.incoming = line.incoming.without(&pages);
        let is_void = line.is_ceded() || !pages.within(&line.pages().mapped).is_empty();
        let Some(mut bytes) = bytes.filter(|_| !is_void) else { return 0 };
        let mut mapped_bytes = 0;
        for run in pages.runs() {
            let run_bytes = bytes.split_off(..run.len() * PAGE_BYTES).expect("each page has its bytes");
            // Pages that come back at random are no hotter than any others, and must not push out what the thread sweeps.
            if line.map_pages(Intent::Read, epoch, run, run_bytes, Heat::default()) {
                mapped_bytes += run_bytes.len();
            }
        }
        mapped_bytes
    }
}

/// The pages that only the lenders have, unless somebody else has a plan for the line.
fn fetchable_pages(line: &LineGuard) -> PageSet {
    let is_wanted_whole = line.holds + line.whole_waiters > 0;
    if !line.machine().may_fetch_pages() || is_wanted_whole || line.has_spare() || line.is_ceded() {
        return PageSet::default();
    }
    line.absent_pages().without(&line.blank_pages())
}
