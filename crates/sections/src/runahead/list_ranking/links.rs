//! Takes many walkers one step along their lists, in one round trip.
//!
//! It reads without a claim or a version, so a link may be out of date. That only makes a wrong prediction.

use farside_abi::FAR_RANGE;
use farside_cache::{Gather, Intent, Slab};

use crate::buffers::by_slab::{BySlab, MAX_ELEMENTS};
use crate::buffers::transfer::{Settled, Transfer, settled};
use crate::buffers::{narrow, span};
use crate::counters::Counters;
use crate::job::Job;

const LINK_BYTES: usize = size_of::<usize>();

/// Whether a link can be read at this address. A list ends at any other.
#[inline]
pub fn is_link(address: usize) -> bool {
    FAR_RANGE.contains(&address) && address.is_multiple_of(LINK_BYTES)
}

pub struct Links {
    transfer: Transfer,
    /// From where a link points to the next link.
    offset: isize,
    by_slab: BySlab,
    /// The walkers that wait for a lender, each with its key in the sort and its link's offset in its slab.
    away: Vec<(u32, u32, u32)>,
    offsets: Vec<u32>,
    replies: Vec<usize>,
}

impl Links {
    pub fn new(job: &Job, offset: isize, counters: &'static Counters) -> Self {
        let (by_slab, away, offsets, replies) = Default::default();
        Self { transfer: Transfer::new(job.cache, counters), offset, by_slab, away, offsets, replies }
    }

    /// What a link holds, if the next one is at this address.
    #[inline]
    pub fn pointer_to(&self, link: usize) -> usize {
        link.wrapping_add_signed(-self.offset)
    }

    /// Replaces the address of each link by that of the next. Says whether that took a round trip.
    pub fn follow(&mut self, walkers: &mut [usize]) -> bool {
        assert!(walkers.len() < MAX_ELEMENTS, "all walkers are sorted at once");
        self.away.clear();
        for (index, walker) in walkers.iter_mut().enumerate() {
            match self.locate(*walker) {
                Ok(pointer) => *walker = pointer.wrapping_add_signed(self.offset),
                Err((slab, offset)) => self.away.push((narrow(index), self.by_slab.count(slab), offset)),
            }
        }
        let count = self.by_slab.assign(0);
        self.offsets.resize(count, 0);
        self.replies.resize(count, 0);
        for &(_, key, offset) in &self.away {
            self.offsets[self.by_slab.position(key).1] = offset;
        }
        self.away.iter_mut().for_each(|(_, key, _)| *key = narrow(self.by_slab.position(*key).1));
        self.fetch();
        for &(index, position, _) in &self.away {
            walkers[index as usize] = self.replies[position as usize].wrapping_add_signed(self.offset);
        }
        count > 0
    }

    /// What a link holds, if that is known here; or else its place on the lenders.
    #[inline]
    fn locate(&self, link: usize) -> Result<usize, (Slab, u32)> {
        let cache = self.transfer.cache;
        if !is_link(link) || cache.restrictions.is_restricted(link, Intent::Read) {
            return Ok(0);
        }
        if cache.shared.is_shared(link) {
            return cache.shared.peek_word(link).map_or_else(|| cache.place(link).map_or(Ok(0), Err), Ok);
        }
        match settled(cache, link) {
            Settled::Lenders { slab, offset } => Err((slab, offset)),
            // SAFETY: any far address that is not restricted may be read.
            Settled::Mapped => Ok(unsafe { (link as *const usize).read_volatile() }),
            Settled::Zero => Ok(0),
        }
    }

    fn fetch(&mut self) {
        let gathers = self.by_slab.finish().map(|(slab, positions)| {
            let first = self.replies.as_mut_ptr().wrapping_add(positions.start) as usize;
            Gather {
                slab,
                into: span(first, positions.len() * LINK_BYTES),
                offsets: &raw const self.offsets[positions],
            }
        });
        // SAFETY: neither vector is touched before the wait below.
        unsafe { self.transfer.gather(LINK_BYTES, gathers.collect()) };
        self.transfer.wait();
        if self.transfer.has_failed() {
            self.transfer.forget_failure();
            self.replies.fill(0);
        }
    }
}
