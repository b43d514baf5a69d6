//! Where the bitmaps of partly free spans are kept.
//!
//! A program that frees every other 16-byte block needs a bit for each, 0.8% of its heap, and `free` cannot be refused.
//! So bitmaps are in local memory up to an allowance, and further ones are in a far object, which the cache evicts like
//! any other. That object has a bit for every 16 bytes of the far range, so a span's address says where its bitmap is.
//! Its room on the lenders is reserved as spans are made: a program that has filled the cluster would find none later.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use rustix_futex_sync::Mutex;

use crate::backing::{Backing, Exhausted, ObjectRequest, Purpose, Site};
use crate::class::MIN_ALIGN_BYTES;

/// How many bytes of the heap one byte of the far object describes.
const HEAP_BYTES_PER_BYTE: usize = 8 * MIN_ALIGN_BYTES;
/// What a local bitmap takes beside its words: an entry in a B-tree, and the C library's header.
const LOCAL_OVERHEAD_BYTES: usize = 80;
const SITE: Site = Site { label: "the allocator's bitmaps", ..Site::UNPLANNED };

#[derive(Default)]
struct FarObject {
    start: Option<usize>,
    committed_lines: BTreeSet<usize>,
    bitmap_count: usize,
    /// The lenders were full, and are not asked again before the next trim.
    was_refused: bool,
}

pub(crate) struct Bitmaps {
    heap: Range<usize>,
    /// What local bitmaps for all spans would take.
    possible_bytes: AtomicUsize,
    local_bytes: AtomicUsize,
    peak_local_bytes: AtomicUsize,
    far: Mutex<FarObject>,
}

impl Bitmaps {
    pub(crate) fn new(heap: Range<usize>) -> Self {
        let (possible_bytes, local_bytes, peak_local_bytes, far) = Default::default();
        Self { heap, possible_bytes, local_bytes, peak_local_bytes, far }
    }

    /// Counts a new span, and reserves room for its far bitmap if it may come to need one.
    pub(crate) fn add_span(&self, backing: &impl Backing, span: usize, words: usize) {
        let possible_bytes = self.possible_bytes.fetch_add(local_bytes(words), Relaxed) + local_bytes(words);
        if possible_bytes > backing.allowances().bitmap_bytes && self.heap.contains(&span) {
            self.reserve(backing, &mut self.far.lock(), self.offsets(span, words));
        }
    }

    pub(crate) fn remove_span(&self, words: usize) {
        self.possible_bytes.fetch_sub(local_bytes(words), Relaxed);
    }

    /// A local bitmap of zeros, whatever the allowance says. Call [`Self::drop_local`] when it is dropped.
    pub(crate) fn new_local(&self, backing: &impl Backing, words: usize) -> Box<[u64]> {
        let total_bytes = self.local_bytes.fetch_add(local_bytes(words), Relaxed) + local_bytes(words);
        // Below the peak, the memory of earlier bitmaps is used again.
        if total_bytes > self.peak_local_bytes.load(Relaxed) {
            backing.expect_metadata(total_bytes.saturating_sub(self.peak_local_bytes.fetch_max(total_bytes, Relaxed)));
        }
        vec![0; words].into()
    }

    pub(crate) fn drop_local(&self, words: usize) {
        self.local_bytes.fetch_sub(local_bytes(words), Relaxed);
    }

    /// Gives a span a far bitmap of zeros. False if it should have a local one: the allowance is not used up and the budget has room, the span
    /// is in the pool, or the lenders are full.
    pub(crate) fn new_far(&self, backing: &impl Backing, span: usize, words: usize) -> bool {
        let counted = if backing.is_budget_tight() { &self.possible_bytes } else { &self.local_bytes };
        if counted.load(Relaxed) < backing.allowances().bitmap_bytes || !self.heap.contains(&span) {
            return false;
        }
        let mut far = self.far.lock();
        let has_room = self.reserve(backing, &mut far, self.offsets(span, words));
        far.bitmap_count += usize::from(has_room);
        has_room
    }

    /// Gives up a far bitmap, which is all zeros again.
    pub(crate) fn drop_far(&self) {
        self.far.lock().bitmap_count -= 1;
    }

    /// Lends out a span's far bitmap. The caller holds the lock of the span's class. It may fault.
    pub(crate) fn with_far<T>(
        &self,
        backing: &impl Backing,
        span: usize,
        words: usize,
        work: impl FnOnce(&mut [u64]) -> T,
    ) -> T {
        let (start, offsets) = (self.far.lock().start.expect("there is a far bitmap"), self.offsets(span, words));
        backing.with_words(start + offsets.start..start + offsets.end, work)
    }

    /// Gives the far object back to the lenders, if it holds no bitmap and the allowance would do for all.
    pub(crate) fn trim(&self, backing: &impl Backing) {
        let mut far = self.far.lock();
        far.was_refused = false;
        if far.bitmap_count == 0
            && self.possible_bytes.load(Relaxed) <= backing.allowances().bitmap_bytes
            && let Some(start) = std::mem::take(&mut *far).start
        {
            backing.destroy(start);
        }
    }

    /// False if the lenders have no room for this part of the far object.
    fn reserve(&self, backing: &impl Backing, far: &mut FarObject, offsets: Range<usize>) -> bool {
        let mut lines = offsets.start / LINE_BYTES..offsets.end.div_ceil(LINE_BYTES);
        if lines.all(|line| far.committed_lines.contains(&line)) {
            return true;
        }
        far.was_refused = far.was_refused || self.commit(backing, far, offsets).is_err();
        !far.was_refused
    }

    fn commit(&self, backing: &impl Backing, far: &mut FarObject, offsets: Range<usize>) -> Result<(), Exhausted> {
        let bytes = self.heap.len() / HEAP_BYTES_PER_BYTE;
        let request = ObjectRequest { bytes, align_bytes: LINE_BYTES, purpose: Purpose::Arena, site: SITE };
        let start = far.start.map_or_else(|| backing.create(request), Ok)?;
        far.start = Some(start);
        for line in offsets.start / LINE_BYTES..offsets.end.div_ceil(LINE_BYTES) {
            if !far.committed_lines.contains(&line) {
                backing.commit(start, start + line * LINE_BYTES..start + (line + 1) * LINE_BYTES)?;
                far.committed_lines.insert(line);
            }
        }
        Ok(())
    }

    fn offsets(&self, span: usize, words: usize) -> Range<usize> {
        let start = (span - self.heap.start) / HEAP_BYTES_PER_BYTE;
        start..start + words * size_of::<u64>()
    }
}

fn local_bytes(words: usize) -> usize {
    words * size_of::<u64>() + LOCAL_OVERHEAD_BYTES
}
