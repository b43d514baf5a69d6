//! The shared cache's way to the lenders: the calling thread's lane.

use std::ptr::slice_from_raw_parts;

use farside_abi::SECTOR_BYTES;
use farside_critical::SpinWait;
use farside_sampler::Cost;
use farside_shared_cache::{Fetch, Lenders, PART_BYTES, Transfer};
use farside_store::lanes::{Lanes, Purpose, Ticket};
use farside_store::{Class, Gather, Op, Slab};

use crate::address::narrow;
use crate::eviction::Evictor;
use crate::stats::{Counter, Counters};
use crate::sys::{self, SignalMask};
use crate::table::Table;

/// Carries the shared cache's requests.
#[derive(Clone, Copy)]
pub struct SectorLanes {
    pub(super) table: Table,
    pub(super) lanes: &'static Lanes,
    pub(super) evictor: &'static Evictor,
    pub(super) counters: &'static Counters,
}

impl Lenders for SectorLanes {
    type Ticket = Ticket;

    #[inline]
    fn place(self, address: usize) -> Option<(u32, u32)> {
        self.table.place(address).map(|(slab, offset)| (slab.0, offset))
    }

    fn fetch(self, mut fetch: Fetch, is_needed: bool) -> Ticket {
        let gathers: Vec<_> =
            fetch.gathers().map(|(slab, offsets, into)| Gather { slab: Slab(slab), offsets, into }).collect();
        let mut lane = self.lanes.own().lock();
        // SAFETY: the round owns the fetch, whose memory stays where it is.
        let ticket = unsafe { lane.gather(narrow(SECTOR_BYTES), &gathers, is_needed, |has_come| fetch.end(has_come)) };
        lane.flush();
        ticket
    }

    fn write_back(self, transfers: Vec<Transfer>) {
        let mut lane = self.lanes.own().lock();
        for transfer in transfers {
            let (slab, from) = (Slab(transfer.slab), std::ptr::from_ref(transfer.bytes()));
            let is_partial = transfer.masks().iter().any(|&mask| mask != u16::MAX);
            let mask = is_partial.then(|| slice_from_raw_parts(transfer.masks().as_ptr().cast(), from.len() / 8));
            let op = Op::Scatter { width: narrow(PART_BYTES), offsets: transfer.offsets(), from, mask };
            let (evictor, sent_ns) = (self.evictor, sys::now_ns());
            let purpose = Purpose::fallible_write(move |result| match result {
                Ok(()) => transfer.written(),
                Err(error) if evictor.failures.report(&error, sent_ns) => transfer.not_written(),
                Err(error) => evictor.config.end_job(&error),
            });
            // SAFETY: the request owns the transfer, whose parts stay where they are.
            unsafe { lane.submit(slab, Class::WriteBack, op, purpose) };
        }
        lane.flush();
    }

    fn finish(self, ticket: Ticket) {
        ticket.finish();
    }

    fn finish_own_writes(self) {
        // Only those in flight now: another thread on this lane may keep adding more.
        let writes: Vec<_> = self.lanes.own().lock().writes().collect();
        writes.into_iter().for_each(Ticket::finish);
    }

    fn help_writes(self, wait: &mut SpinWait) {
        self.lanes.help_writes(wait);
    }

    fn block_signals(self) -> impl Sized {
        SignalMask::block()
    }

    fn count_miss(self, serve: impl FnOnce() -> usize) {
        let _miss = farside_sampler::enter(Cost::MissTime);
        let (_stall, began_ns) = (self.counters.stall(), sys::now_ns());
        let fetched_bytes = serve();
        if fetched_bytes > 0 {
            self.counters.add(Counter::SectorMisses, 1);
            self.counters.add(Counter::SectorMissBytes, fetched_bytes);
            farside_sampler::count(Cost::SharedMisses);
        }
        self.counters.add(Counter::SectorMissNs, usize::try_from(sys::now_ns() - began_ns).unwrap_or(0));
    }
}
