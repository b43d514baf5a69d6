//! Serves the accesses of a running slice. Their addresses may be garbage, so none of this may trap or wait for long.

use farside_abi::{FAR_RANGE, Kind, LINE_BYTES, MAX_WIDTH, Order, PAGE_BYTES};
use farside_cache::Intent;
use farside_governor::batch::TRIPS_PER_MISS;

use super::Frame;
use crate::buffers::{Ahead, Miss};
use crate::handle::Side;

/// A slice may read an object up to this size freely: it can cause only a few page faults there.
const MAX_UNWATCHED_BYTES: usize = 4 * LINE_BYTES;

/// What a slice reads where there is nothing.
static ZEROS: [u8; MAX_WIDTH] = [0; MAX_WIDTH];
/// What a read of an address that holds nothing costs a slice, in trips. That is only a call into the runtime.
const WILD_READ_FUEL: usize = 64;

impl Frame {
    /// Where the running slice may read the bytes of an access. Zero means that it must do without.
    #[inline]
    pub fn access_ahead(&mut self, index: usize, address: usize, order: Order) -> usize {
        let handle = self.handles[index];
        if self.runaheads.group_prefetch().covers(address, handle.width())
            && self.sections[handle.access.section as usize].is_group_prefetched(self.is_sharing)
        {
            return self.access_pinned_ahead(address, order);
        }
        self.access_buffer_ahead(index, address, order)
    }

    #[inline]
    fn access_pinned_ahead(&mut self, address: usize, order: Order) -> usize {
        if self.runaheads.group_prefetch().is_ready(order.iteration(), address) { address } else { 0 }
    }

    #[inline(never)]
    fn access_buffer_ahead(&mut self, index: usize, address: usize, order: Order) -> usize {
        let handle = self.handles[index];
        let mut section = handle.access.section as usize;
        // In place, it might fault on a shared line and so recall it.
        if let Some(sharing) = self.sharing.filter(|_| self.sections[section].spec.kind == Kind::Guard) {
            section = sharing;
        }
        let kind = self.sections[section].spec.kind;
        let may_claim = matches!(kind, Kind::Gather | Kind::Shared | Kind::ListRanking | Kind::Stream | Kind::Fields);
        if may_claim
            && let Some(object) = self.claim(section, address)
            && let Some(buffers) = &mut self.sections[section].buffers
        {
            let now = self.runaheads.is_in_step(section, order);
            return match buffers.access_ahead(&Miss { handle, address, object, order }, now) {
                Ahead::At(pointer) => pointer,
                Ahead::Later => 0,
                Ahead::Full => {
                    self.runaheads.stop();
                    0
                }
            };
        }
        self.access_in_place_ahead(index, address, order)
    }

    /// A slice may read what claims forbid the loop to: a stale value only makes a wrong prediction.
    fn access_in_place_ahead(&mut self, index: usize, address: usize, order: Order) -> usize {
        let (job, handle) = (self.job, self.handles[index]);
        let section = &mut self.sections[handle.access.section as usize];
        let in_place = |range: std::ops::Range<usize>| (range.start, range);
        let (first_byte, range) = if let Some(object) = job.cache.object_at(address) {
            let is_sweep = section.spec.density == 0.0 && !handle.stores() && section.spec.kind != Kind::Guard;
            let range = if is_sweep && self.claims.rivals(&(address..address + 1), false).next().is_none() {
                section.reach(job, object, address..address + handle.width())
            } else {
                if section.spec.kind != Kind::Guard {
                    section.pin(job, object);
                }
                object.range()
            };
            // An arena's addresses go on far beyond what it has committed, and each page there would fault.
            let committed_end = object.range().start + object.committed_bytes();
            let line_end = (address + handle.width()).next_multiple_of(LINE_BYTES);
            let range = range.start..range.end.min(committed_end.max(line_end));
            let range = job.cache.restrictions.unrestricted_around(address, range, Intent::Read);
            if section.is_group_prefetched(self.is_sharing)
                && object.is_pinned()
                && range.start <= address
                && address + handle.width() <= range.end
                && self.runaheads.group_prefetch().adopt(&range)
            {
                return self.access_pinned_ahead(address, order);
            }
            // What is scattered is only ever prefetched, which cannot fault.
            if range.len() <= MAX_UNWATCHED_BYTES || object.is_pinned() || section.spec.kind == Kind::Scatter {
                in_place(range)
            } else {
                // What the loop buffers, a guard touches only on some rare path, which the slice may have taken for granted.
                let is_buffered = || self.claims.rivals(&(address..address + 1), true).next().is_some();
                let is_rare = section.spec.kind == Kind::Guard && is_buffered();
                let near = if !is_rare && self.runaheads.may_fault(job.cache.fault_count()) {
                    address & !(LINE_BYTES - 1)..line_end
                } else {
                    job.cache.lines.mapped_around(address)
                };
                in_place(range.start.max(near.start)..range.end.min(near.end))
            }
        } else if address < PAGE_BYTES {
            // An empty container may point here.
            (0, 0..0)
        } else if FAR_RANGE.contains(&address) {
            self.runaheads.spend(WILD_READ_FUEL);
            (0, 0..0)
        } else if let Some(range) = job.readable.around(address) {
            in_place(range)
        } else if section.spec.kind == Kind::Gather {
            // Its view has no room for a translation. The slice has probably run past the end of its pointers.
            self.runaheads.spend(WILD_READ_FUEL);
            (0, 0..0)
        } else {
            // A snapshot is a system call, and a slice that follows garbage may ask at every trip.
            self.runaheads.spend(TRIPS_PER_MISS);
            let Some((range, copy)) = self.runaheads.snapshot(index).take(address) else { return 0 };
            (copy, range)
        };
        if !range.contains(&address) || range.end - address < handle.width() {
            handle.edit(|slot| slot.slice_view.span = 0);
            return if section.takes_rounds() || section.spec.kind == Kind::ListRanking {
                0
            } else {
                ZEROS.as_ptr() as usize
            };
        }
        section.open(handle, Side::Runahead, &range, first_byte, address);
        first_byte + (address - range.start)
    }
}
