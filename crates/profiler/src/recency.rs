//! Simulates two local caches of pages, to tell the accesses that would miss from those that land on a page in use.
//!
//! An allocation site cannot say that. An engine takes its tables, its hash tables and the scratch vectors of each batch
//! from one allocator, and the same loop may read any of them. So every step to another page is looked up here.
//!
//! Each cache holds a share of the heap's peak, so its misses hold for a larger input too.
//! Threads race on these counts, which loses a few of them and nothing else.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use farside_abi::PAGE_BYTES;

/// The share of the heap that the small cache holds.
const SMALL_SHARE: f64 = 1.0 / 128.0;
/// The part of a job's local memory that pages get. The rest holds buffers and the runtime.
const PAGED_SHARE: f64 = 0.75;
const LEAST_WINDOW_PAGES: u32 = 64;
/// Pages that are this many apart share an entry.
const PAGES: usize = 1 << 22;
const VISIT_BITS: u32 = 3;
/// A comparison may stop long before the end of its range.
const MAX_SWEPT_PAGES: usize = 1024;

/// A lone access might be served without its page, so the next few to come there would miss too.
const LONE_VISITS: u32 = (1 << VISIT_BITS) - 1;

/// Both caches are all zeros, so they take no memory in a run that is not profiled.
pub static SMALL: Recency<PAGES> = Recency::new();
/// An ideal pager, with the job's share of memory.
pub static PAGER: Recency<PAGES> = Recency::new();

/// Sizes both caches for a heap of which the job will have `local_share` in local memory.
pub fn note_peak(bytes: u64, local_share: f64) {
    SMALL.resize(SMALL_SHARE * bytes as f64);
    PAGER.resize(PAGED_SHARE * local_share * bytes as f64);
}

/// Visits the pages of a range, after its first.
pub fn sweep(address: usize, bytes: usize) {
    let pages = address / PAGE_BYTES + 1..address.saturating_add(bytes).div_ceil(PAGE_BYTES);
    for page in pages.take(MAX_SWEPT_PAGES) {
        SMALL.is_lone_miss(page, true);
        PAGER.is_lone_fault(page, true);
    }
}

/// Pages that stay until a window's worth of others have been brought in.
pub struct Recency<const N: usize> {
    /// The time of each page's last visit, and in the low bits how many it has had lately.
    pages: [AtomicU32; N],
    /// Counts the pages that have been brought in, in the high bits.
    clock: AtomicU32,
    window_pages: AtomicU32,
}

impl<const N: usize> Recency<N> {
    const fn new() -> Self {
        Self { pages: [const { AtomicU32::new(0) }; N], clock: AtomicU32::new(0), window_pages: AtomicU32::new(0) }
    }

    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "the cast saturates")]
    fn resize(&self, bytes: f64) {
        self.window_pages.store((bytes / PAGE_BYTES as f64) as u32, Relaxed);
    }

    /// Visits a page, perhaps in a step from the next one. True if that would cost a round trip of its own: the page is not
    /// in use, and read-ahead would not have brought it.
    pub fn is_lone_miss(&self, page: usize, is_step: bool) -> bool {
        let (now, window) = (self.clock.load(Relaxed), self.window_pages.load(Relaxed).max(LEAST_WINDOW_PAGES));
        let visits = |page: usize| {
            let entry = self.pages[page % N].load(Relaxed);
            let age = now.wrapping_sub(entry & !LONE_VISITS).cast_signed() >> VISIT_BITS;
            if age.unsigned_abs() <= window { entry & LONE_VISITS } else { 0 }
        };
        let before = visits(page);
        let is_lone =
            !is_step && [page, page.wrapping_sub(1), page + 1].into_iter().all(|one| visits(one) < LONE_VISITS);
        if before == 0 {
            self.clock.store(now.wrapping_add(1 << VISIT_BITS), Relaxed);
        }
        let entry = now | if is_lone { before + 1 } else { LONE_VISITS };
        if self.pages[page % N].load(Relaxed) != entry {
            self.pages[page % N].store(entry, Relaxed);
        }
        is_lone
    }

    /// The same where a visit renews nothing, so that pages leave in the order in which they came. Only then is the window their
    /// number: a set that renews itself stops the clock, however large it is.
    pub fn is_lone_fault(&self, page: usize, is_step: bool) -> bool {
        let (now, window) = (self.clock.load(Relaxed), self.window_pages.load(Relaxed).max(LEAST_WINDOW_PAGES));
        let is_resident = |page: usize| {
            let entry = self.pages[page % N].load(Relaxed);
            entry != 0 && (now.wrapping_sub(entry).cast_signed() >> VISIT_BITS).unsigned_abs() <= window
        };
        if is_resident(page) {
            return false;
        }
        self.pages[page % N].store(self.clock.fetch_add(1 << VISIT_BITS, Relaxed) | 1, Relaxed);
        !is_step && !is_resident(page.wrapping_sub(1)) && !is_resident(page + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_miss_and_neither_scratch_nor_a_sweep_does() {
        let recency = Recency::<{ 1 << 14 }>::new();
        let batch = |number: usize| {
            let [scratch, swept, probed] = [5, 100 + number, 4096 + number * 7919 % 8192];
            [scratch, swept, probed].map(|page| recency.is_lone_miss(page, number == 0 && page == swept))
        };
        (0..10).for_each(|number| _ = batch(number));
        assert!((10..2000).all(|number| batch(number) == [false, false, true]));
    }

    #[test]
    fn a_pager_serves_random_accesses_to_a_table_only_if_that_fits() {
        let misses = |table_pages: usize| {
            let pager = Recency::<{ 1 << 14 }>::new();
            pager.resize((1000 * PAGE_BYTES) as f64);
            let mix = |x: usize| (x ^ x >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let page = |number: usize| (mix(mix(number)) >> 40) % table_pages;
            (0..100_000).filter(|&number| pager.is_lone_fault(page(number), false)).count()
        };
        assert!(misses(800) <= 800 && misses(2000) > 5000, "{} and {}", misses(800), misses(2000));
    }
}
