//! Simulates a pager, to tell the accesses that would miss from those that land on a page in use.
//!
//! An allocation site cannot say that. An engine takes its tables, its hash tables and the scratch vectors of each batch
//! from one allocator, and the same loop may read any of them. So every step to another page is looked up here.
//!
//! The pager holds a share of the heap's peak, so its misses hold for a larger input too.
//! Threads race on these counts, which loses a few of them and nothing else.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use farside_abi::PAGE_BYTES;
/// The part of a job's local memory that pages get. The rest holds buffers and the runtime.
const PAGED_SHARE: f64 = 0.75;
const LEAST_WINDOW_PAGES: u32 = 64;
/// Pages that are this many apart share an entry.
const PAGES: usize = 1 << 22;
/// A comparison may stop long before the end of its range.
const MAX_SWEPT_PAGES: usize = 1024;

/// An ideal pager. It is all zeros, so it takes no memory in a run that is not profiled.
pub static PAGER: Recency<PAGES> = Recency::new();

/// Sizes the pager for a heap of which the job will have `local_share` in local memory.
pub fn note_peak(bytes: u64, local_share: f64) {
    PAGER.resize(PAGED_SHARE * local_share * bytes as f64);
}

/// Visits the pages of a range, after its first.
pub fn sweep(address: usize, bytes: usize) {
    let pages = address / PAGE_BYTES + 1..address.saturating_add(bytes).div_ceil(PAGE_BYTES);
    for page in pages.take(MAX_SWEPT_PAGES) {
        PAGER.is_lone_fault(page, true);
    }
}

/// Pages that stay until a window's worth of others have been brought in.
pub struct Recency<const N: usize> {
    /// When each page came, with the lowest bit set.
    pages: [AtomicU32; N],
    /// Counts the pages that have been brought in, above the lowest bit.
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
    ///
    /// A visit renews nothing, so pages leave in the order in which they came. Only then is the window their number: a set that
    /// renews itself stops the clock, however large it is.
    pub fn is_lone_fault(&self, page: usize, is_step: bool) -> bool {
        let (now, window) = (self.clock.load(Relaxed), self.window_pages.load(Relaxed).max(LEAST_WINDOW_PAGES));
        let is_resident = |page: usize| {
            let entry = self.pages[page % N].load(Relaxed);
            entry != 0 && (now.wrapping_sub(entry).cast_signed() >> 1).unsigned_abs() <= window
        };
        if is_resident(page) {
            return false;
        }
        self.pages[page % N].store(self.clock.fetch_add(2, Relaxed) | 1, Relaxed);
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
            [scratch, swept, probed].map(|page| recency.is_lone_fault(page, number == 0 && page == swept))
        };
        let misses = |access: usize| (0..2000).filter(|&number| batch(number)[access]).count();
        // Scratch leaves in its turn, once for each window.
        assert!(misses(0) <= 2 * 2000 / LEAST_WINDOW_PAGES as usize + 1);
        assert_eq!([misses(1), misses(2)], [0, 2000]);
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
