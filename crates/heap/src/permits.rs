//! A bound on lines that are only partly filled.
//!
//! Each site's arena and each plot has one, and it takes its full size from the lenders. So a small heap may have only a few
//! of either, and a large one has more in proportion. Those who get no permit share the general arena, or their site's.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;

use crate::backing::Backing;

/// Beyond the fewest, there is a permit for every this many committed lines.
const LINES_PER_PERMIT: usize = 64;

pub(crate) struct Permits {
    fewest: usize,
    taken: AtomicUsize,
}

impl Permits {
    pub(crate) fn new(fewest: usize) -> Self {
        Self { fewest, taken: AtomicUsize::new(0) }
    }

    pub(crate) fn take(&self, backing: &impl Backing) -> bool {
        let most = self.fewest + backing.committed_bytes() / LINE_BYTES / LINES_PER_PERMIT;
        self.taken.fetch_update(Relaxed, Relaxed, |taken| (taken < most).then_some(taken + 1)).is_ok()
    }

    pub(crate) fn give_back(&self) {
        self.taken.fetch_sub(1, Relaxed);
    }
}
