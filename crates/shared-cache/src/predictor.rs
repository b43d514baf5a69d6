//! Way prediction: a thread's record of the ways that it has lately used.
//!
//! Other cores keep writing to the index, so each look there misses in the processor's cache. A predictor stays in its own
//! core's cache. A prediction is checked against the way's tag, so nobody ever corrects one, and threads may share a predictor.
//!
//! Predictions are kept in a *trail*, in the order in which they were made, and are found through hashed *buckets*. A loop uses the
//! sectors of a round in the order in which they were wanted, so each use knows what the processor should prefetch.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use farside_abi::SECTOR_BYTES;

use crate::index::hash;
use crate::primitives::{AtomicU32, Quad, fence, prefetch};
use crate::ring::{WAY_BITS, WAY_MASK};

/// The buckets in one line of the processor's cache.
const NEIGHBOURS: usize = 4;
/// An entry of a trail has a way's number, and above that the line of its bucket.
pub(crate) const MAX_BUCKETS: usize = NEIGHBOURS << (u32::BITS - WAY_BITS);
/// An entry of a bucket has a position in the trail, then this bit, and then a few bits of its sector's address.
const REQUESTED: u32 = 16 << (u32::BITS - WAY_BITS);
const MARK_MASK: u32 = !(2 * REQUESTED - 1);

#[derive(Clone, Copy)]
pub(crate) struct Prediction {
    in_bucket: u32,
    in_trail: u32,
}

impl Prediction {
    #[inline]
    pub fn way(self) -> u32 {
        self.in_trail & WAY_MASK
    }

    /// Whether this thread has requested its bytes.
    #[inline]
    pub fn was_requested(self) -> bool {
        self.in_bucket & REQUESTED != 0
    }
}

/// One predictor, by the number of its first bucket.
#[derive(Clone, Copy)]
pub(crate) struct Predictor(usize);

impl Predictor {
    pub const FIRST: Self = Self(0);
}

/// The position of a trail's newest entry.
#[derive(Default)]
#[repr(align(128))]
struct Cursor(AtomicU32);

#[derive(Clone, Copy)]
pub(crate) struct Predictors {
    /// Those of all predictors. Each has four entries, the newest first.
    buckets: &'static [Quad],
    /// As many entries again.
    trails: &'static [AtomicU32],
    cursors: &'static [Cursor],
    /// One less than a predictor has buckets.
    mask: u32,
    taken: &'static AtomicUsize,
}

impl Predictors {
    /// Cuts `buckets` into predictors of `each`, which is a power of two.
    pub fn new(buckets: &'static [Quad], trails: &'static [AtomicU32], each: usize) -> Self {
        assert!(trails.len() == 4 * buckets.len() && each <= MAX_BUCKETS);
        let cursors = (0..buckets.len() / each).map(|_| Cursor::default()).collect::<Vec<_>>().leak();
        Self { buckets, trails, cursors, mask: (1 << each.ilog2()) - 1, taken: Box::leak(Box::default()) }
    }

    /// How many predictions a predictor keeps with hardly any loss.
    pub fn reliable_predictions(&self) -> usize {
        (self.mask as usize + 1) * 3 / 2
    }

    /// The predictor that was taken longest ago.
    pub fn take(&self) -> Predictor {
        Predictor(self.taken.fetch_add(1, Relaxed) * (self.mask as usize + 1) % self.buckets.len())
    }

    /// The number of an address's bucket, and its mark. Neighbouring sectors, such as a record's, have neighbouring buckets.
    #[inline(always)]
    #[expect(clippy::cast_possible_truncation, reason = "it is a small remainder")]
    fn locate(&self, address: usize) -> (u32, u32) {
        let hash = hash(address / SECTOR_BYTES / NEIGHBOURS);
        (((hash >> 3) ^ (address / SECTOR_BYTES % NEIGHBOURS) as u32) & self.mask, hash & MARK_MASK)
    }

    #[inline(always)]
    fn trail(&self, predictor: Predictor, position: u32) -> &AtomicU32 {
        &self.trails[4 * predictor.0 + (position & (4 * self.mask + 3)) as usize]
    }

    #[inline]
    pub fn prefetch(&self, predictor: Predictor, address: usize) {
        prefetch(self.buckets.as_ptr().wrapping_add(predictor.0 + self.locate(address).0 as usize));
    }

    #[inline(always)]
    pub fn find(&self, predictor: Predictor, address: usize) -> Option<Prediction> {
        let (number, mark) = self.locate(address);
        let bucket = &self.buckets[predictor.0 + number as usize];
        let in_bucket = bucket.0.get(bucket.matching(MARK_MASK, mark).trailing_zeros() as usize)?.load(Acquire);
        Some(Prediction { in_bucket, in_trail: self.trail(predictor, in_bucket).load(Relaxed) })
    }

    /// The way that was recorded so many after another. The processor prefetches its bucket.
    #[inline(always)]
    pub fn later(&self, predictor: Predictor, earlier: Prediction, distance: u32) -> u32 {
        let entry = self.trail(predictor, earlier.in_bucket.wrapping_add(distance)).load(Relaxed);
        prefetch(self.buckets.as_ptr().wrapping_add(predictor.0 + NEIGHBOURS * (entry >> WAY_BITS) as usize));
        entry & WAY_MASK
    }

    #[inline]
    pub fn record(&self, predictor: Predictor, address: usize, way: u32, is_requested: bool) {
        let ((number, mark), Cursor(cursor)) =
            (self.locate(address), &self.cursors[predictor.0 >> self.mask.trailing_ones()]);
        let position = (cursor.load(Relaxed) + 1) % REQUESTED;
        cursor.store(position, Relaxed);
        self.trail(predictor, position).store(way | number >> NEIGHBOURS.ilog2() << WAY_BITS, Relaxed);
        fence(Release);
        let (bucket, entry) =
            (&self.buckets[predictor.0 + number as usize], mark | position | if is_requested { REQUESTED } else { 0 });
        // A busy sector is recorded again and again, and must not push the others out.
        let Some(moved) = bucket.0.get(..=bucket.matching(MARK_MASK, mark).trailing_zeros() as usize) else {
            return bucket.push_front(entry);
        };
        moved.iter().fold(entry, |newer, word| (word.load(Relaxed), word.store(newer, Relaxed)).0);
    }
}
