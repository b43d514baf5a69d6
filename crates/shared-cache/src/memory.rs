//! How large the table's parts are, and where they lie in the memory that the owner provides.

use std::ops::Range;

use crate::index::{Index, Set};
use crate::predictor::{MAX_BUCKETS, Predictors};
use crate::primitives::Quad;
use crate::ring::{BLOCK_WAYS, Ring, WAY_BITS, Way};
use crate::table::Table;

/// With more ways for each set, sets would often be full.
const WAYS_PER_SET: Range<usize> = 3..5;
const MIN_SETS: usize = 1 << 12;
const MAX_SETS: usize = 1 << ((1 << WAY_BITS) / WAYS_PER_SET.end).ilog2();
/// More would hit a little more often, but leave the processor's cache.
const MAX_SETS_PER_CORE: usize = 8 << 10;
/// Threads come and go, and two that are busy should seldom have the same predictor.
const PREDICTORS_PER_CORE: usize = 2;

/// The sizes of a shared cache.
#[derive(Clone, Copy)]
pub struct Layout {
    sets: usize,
    ways: usize,
    predictors: usize,
    buckets_each: usize,
}

impl Layout {
    /// A shared cache that takes about `bytes`.
    pub fn new(bytes: usize, cores: usize) -> Self {
        let fitting = bytes / (size_of::<Set>() + WAYS_PER_SET.start * size_of::<Way>());
        let sets = 1 << fitting.min(MAX_SETS_PER_CORE * cores).clamp(MIN_SETS, MAX_SETS).ilog2();
        let fitting = bytes.saturating_sub(sets * size_of::<Set>()) / (size_of::<Way>() + 2 * size_of::<Quad>());
        let ways = fitting.clamp(WAYS_PER_SET.start * sets, WAYS_PER_SET.end * sets) / BLOCK_WAYS * BLOCK_WAYS;
        // A predictor bounds its thread's batches, so in a small cache threads share some that are large enough.
        let predictors = (ways / (MAX_BUCKETS / 2)).clamp(PREDICTORS_PER_CORE, PREDICTORS_PER_CORE * cores);
        Self { sets, ways, predictors, buckets_each: 1 << (ways / predictors).clamp(1, MAX_BUCKETS).ilog2() }
    }

    /// The size of the index. Its memory must never be dropped, as a set may be locked at any time.
    pub fn index_bytes(self) -> usize {
        self.sets * size_of::<Set>()
    }

    /// The size of the predictors and the ways. Their memory may go back to zeros while every way is vacant.
    pub fn data_bytes(self) -> usize {
        2 * self.predictors * self.buckets_each * size_of::<Quad>() + self.ways * size_of::<Way>()
    }

    /// # Safety
    /// As for [`Sectors::new`](crate::Sectors::new).
    pub(crate) unsafe fn table(self, index: usize, data: usize) -> Table {
        let count = self.predictors * self.buckets_each;
        // SAFETY: passed on to the caller. All these types consist of atomic integers.
        let (sets, buckets, trails, ways) = unsafe {
            (
                std::slice::from_raw_parts(index as *const Set, self.sets),
                std::slice::from_raw_parts(data as *const Quad, count),
                std::slice::from_raw_parts((data as *const Quad).add(count).cast(), 4 * count),
                std::slice::from_raw_parts((data as *const Quad).add(2 * count).cast::<Way>(), self.ways),
            )
        };
        Table {
            ring: Ring::new(ways),
            index: Index(sets),
            predictors: Predictors::new(buckets, trails, self.buckets_each),
        }
    }
}
