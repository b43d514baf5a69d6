//! Whether an access lands on a page that is in use anyway, as a small local cache would show.
//!
//! An allocation site cannot say that. An engine takes its tables, its hash tables and the scratch vectors of each batch
//! from one allocator, and the same loop may read any of them. So every step to another page is looked up here.
//!
//! Threads race on these counts, which loses a few of them and nothing else.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use farside_abi::PAGE_BYTES;

/// A page is recent until this part of the heap's peak has been brought in after its last use.
const WINDOW_DIVISOR: u64 = 128;
const LEAST_WINDOW_PAGES: u32 = 64;
/// A lone access might be served without its page, so the next few to come there would miss too.
const LONE_VISITS: u32 = 7;
/// Pages that are this many apart share an entry.
const PAGES: usize = 1 << 22;
const VISIT_BITS: u32 = 3;
/// A comparison may stop long before the end of its range.
const MAX_SWEPT_PAGES: usize = 1024;

/// The program's pages. All zeros, so it takes no memory in a run that is not profiled.
pub static RECENCY: Recency<PAGES> = Recency::new();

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

    pub fn note_peak(&self, bytes: u64) {
        self.window_pages.store((bytes / WINDOW_DIVISOR / PAGE_BYTES as u64).try_into().unwrap_or(u32::MAX), Relaxed);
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

    /// Visits the pages of a range, after its first.
    pub fn sweep(&self, address: usize, bytes: usize) {
        let pages = address / PAGE_BYTES + 1..address.saturating_add(bytes).div_ceil(PAGE_BYTES);
        pages.take(MAX_SWEPT_PAGES).for_each(|page| _ = self.is_lone_miss(page, true));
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
}
