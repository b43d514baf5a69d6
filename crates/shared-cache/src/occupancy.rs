//! Which regions of a shared line have had sectors, so that its recall visits only the sets of those.
//!
//! A line that is recalled often has had few sectors each time, and a sweep of all its sets would cost more than the round trip.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use farside_abi::LINE_BYTES;

use crate::primitives::AtomicU64;

const REGIONS: usize = 32;
const REGION_BYTES: usize = LINE_BYTES / REGIONS;
const OPEN: u64 = 1 << REGIONS;

/// One line's marks, and whether it is *open* to new sectors. Both are in one word, so that whoever closes it sees the mark
/// of every sector that has been admitted. Zero is closed.
#[derive(Default)]
#[repr(transparent)]
pub struct Occupancy(AtomicU64);

impl Occupancy {
    /// Call it just after the line has become shared, and before a recall can begin. The line has no sectors.
    pub fn open(&self) {
        self.0.store(OPEN, SeqCst);
    }

    /// Call it just before a recall begins.
    pub fn close(&self) {
        self.0.fetch_and(!OPEN, SeqCst);
    }

    /// Marks the region of an address, and says whether that may be given a sector. The caller has locked the address's set.
    #[inline]
    pub(crate) fn admit(&self, address: usize) -> bool {
        let mark = 1 << (address / REGION_BYTES % REGIONS);
        self.0.load(SeqCst) & (OPEN | mark) == OPEN | mark || self.0.fetch_or(mark, SeqCst) & OPEN != 0
    }

    /// The regions of the line at `start` that may have sectors.
    pub(crate) fn regions(&self, start: usize) -> impl Iterator<Item = Range<usize>> + Clone + use<> {
        let marks = self.0.load(SeqCst);
        let marked = (0..REGIONS).filter(move |region| marks >> region & 1 != 0);
        marked.map(move |region| start + region * REGION_BYTES..start + (region + 1) * REGION_BYTES)
    }
}
