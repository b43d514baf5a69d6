//! Way prediction: a thread's record of the ways that it has lately used.
//!
//! Other cores keep writing to the index, so each look there misses in the processor's cache. A predictor stays in its own
//! core's cache. A prediction is checked against the way's tag, so nobody ever corrects one, and threads may share a predictor.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::SECTOR_BYTES;

use crate::index::hash;
use crate::primitives::{Quad, prefetch};
use crate::ring::{WAY_BITS, WAY_MASK};

const REQUESTED: u32 = 1 << WAY_BITS;
const MARK_MASK: u32 = !(WAY_MASK | REQUESTED);

/// A way's number, whether this thread has requested its bytes, and a few bits of its sector's address.
#[derive(Clone, Copy)]
pub(crate) struct Prediction(u32);

impl Prediction {
    #[inline]
    pub fn way(self) -> u32 {
        self.0 & WAY_MASK
    }

    #[inline]
    pub fn was_requested(self) -> bool {
        self.0 & REQUESTED != 0
    }
}

/// One predictor, by the number of its first bucket.
#[derive(Clone, Copy)]
pub(crate) struct Predictor(usize);

impl Predictor {
    pub const FIRST: Self = Self(0);
}

#[derive(Clone, Copy)]
pub(crate) struct Predictors {
    /// Those of all predictors. Each has four predictions, the newest first.
    buckets: &'static [Quad],
    /// One less than a predictor has buckets.
    mask: usize,
    taken: &'static AtomicUsize,
}

impl Predictors {
    /// Cuts `buckets` into predictors of `each`, which is a power of two.
    pub fn new(buckets: &'static [Quad], each: usize) -> Self {
        Self { buckets, mask: each - 1, taken: Box::leak(Box::default()) }
    }

    /// How many predictions a predictor keeps with hardly any loss.
    pub fn reliable_predictions(&self) -> usize {
        (self.mask + 1) * 3 / 2
    }

    /// The predictor that was taken longest ago.
    pub fn take(&self) -> Predictor {
        Predictor(self.taken.fetch_add(1, Relaxed) * (self.mask + 1) % self.buckets.len())
    }

    #[inline(always)]
    fn locate(&self, predictor: Predictor, address: usize) -> (&Quad, u32) {
        // Neighbouring sectors, such as a record's, have their buckets in one line of the processor's cache.
        let (number, neighbours) = (address / SECTOR_BYTES, 64 / size_of::<Quad>());
        let hash = hash(number / neighbours);
        (&self.buckets[predictor.0 + (((hash as usize >> 4) ^ (number % neighbours)) & self.mask)], hash & MARK_MASK)
    }

    #[inline]
    pub fn prefetch(&self, predictor: Predictor, address: usize) {
        prefetch(self.locate(predictor, address).0);
    }

    #[inline(always)]
    pub fn find(&self, predictor: Predictor, address: usize) -> Option<Prediction> {
        let (bucket, mark) = self.locate(predictor, address);
        let found = bucket.0.get(bucket.matching(MARK_MASK, mark).trailing_zeros() as usize)?;
        Some(Prediction(found.load(Relaxed)))
    }

    #[inline]
    pub fn record(&self, predictor: Predictor, address: usize, way: u32, is_requested: bool) {
        let (bucket, mark) = self.locate(predictor, address);
        bucket.push_front(mark | way | if is_requested { REQUESTED } else { 0 });
    }
}
