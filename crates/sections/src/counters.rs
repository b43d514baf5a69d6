//! Statistics of each section, summed over threads; and the [boundaries](crate::boundaries) that its streams share.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::CStr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use farside_abi::{Kind, Section};
use farside_launch::{PrefetchStats, SectionStats};
use farside_sampler::{Cost, Scope};
use parking_lot::Mutex;

use crate::boundaries::Boundaries;

#[derive(Default)]
pub(crate) struct Counters {
    pub boundaries: Boundaries,
    line_bytes: AtomicU64,
    fetched_bytes: AtomicU64,
    written_bytes: AtomicU64,
    /// The part of those two that has been [taken](Self::take_moved_bytes).
    taken_bytes: AtomicU64,
    stall_ns: AtomicU64,
    misses: AtomicU64,
    used_bytes: AtomicU64,
    wasted_bytes: AtomicU64,
}

static ALL: Mutex<BTreeMap<(String, &'static str), &'static Counters>> = Mutex::new(BTreeMap::new());

thread_local! {
    static OWN_FETCHED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// What this thread's sections have fetched. It wraps around.
pub(crate) fn own_fetched_bytes() -> usize {
    OWN_FETCHED_BYTES.get()
}

impl Counters {
    /// The counters of a section's buffers.
    pub fn of_buffers(section: &Section) -> &'static Self {
        let kind = match section.kind {
            Kind::Guard | Kind::Tile => "tile",
            Kind::Stream => "stream",
            Kind::Fields => "fields",
            Kind::Combining | Kind::Partition => "combining",
            Kind::Growth => "growth",
            Kind::Gather => "gather",
            Kind::Scatter => "scatter",
            Kind::ListRanking => "ranking",
            Kind::Shared => "shared",
        };
        Self::named(section, kind)
    }

    /// The counters of what a section does as `kind`.
    pub fn named(section: &Section, kind: &'static str) -> &'static Self {
        // SAFETY: the pass emits a C string.
        let site = unsafe { CStr::from_ptr(section.site) }.to_string_lossy().into_owned();
        ALL.lock().entry((site, kind)).or_insert_with(|| Box::leak(Box::default()))
    }

    /// Notes the unit in which the section moves bytes.
    pub fn set_unit_bytes(&self, bytes: usize) {
        self.line_bytes.store(bytes as u64, Relaxed);
    }

    pub fn fetched(&self, bytes: usize) {
        OWN_FETCHED_BYTES.set(OWN_FETCHED_BYTES.get().wrapping_add(bytes));
        self.fetched_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn wrote(&self, bytes: usize) {
        self.written_bytes.fetch_add(2 * bytes as u64, Relaxed);
    }

    /// The bytes that have been fetched or written since any thread last asked.
    pub fn take_moved_bytes(&self) -> usize {
        let moved_bytes = self.fetched_bytes.load(Relaxed) + self.written_bytes.load(Relaxed);
        moved_bytes.saturating_sub(self.taken_bytes.fetch_max(moved_bytes, Relaxed)).try_into().unwrap_or(0)
    }

    pub fn stalled(&self, time: Duration) {
        self.stall_ns.fetch_add(u64::try_from(time.as_nanos()).unwrap_or(u64::MAX), Relaxed);
    }

    pub fn missed(&self) {
        self.misses.fetch_add(1, Relaxed);
        farside_sampler::count(Cost::BufferMisses);
    }

    /// Counts a miss. The time until the result is dropped is charged to serving it.
    #[must_use]
    pub fn serve_miss(&self) -> Scope {
        let serving = farside_sampler::enter(Cost::MissTime);
        self.missed();
        serving
    }

    /// Counts a chunk that was fetched ahead, and has now been dropped.
    pub fn dropped(&self, bytes: usize, used: bool) {
        if used { &self.used_bytes } else { &self.wasted_bytes }.fetch_add(bytes as u64, Relaxed);
    }
}

/// Every section that has run.
pub fn stats() -> Vec<SectionStats> {
    let describe = |((site, kind), counters): (&(String, &'static str), &&Counters)| SectionStats {
        kind: (*kind).into(),
        site: site.clone(),
        line_bytes: counters.line_bytes.load(Relaxed),
        fetched_bytes: counters.fetched_bytes.load(Relaxed),
        written_bytes: counters.written_bytes.load(Relaxed),
        stall_seconds: Duration::from_nanos(counters.stall_ns.load(Relaxed)).as_secs_f64(),
        misses: counters.misses.load(Relaxed),
    };
    ALL.lock().iter().map(describe).collect()
}

/// What became of the bytes that all streams fetched ahead.
pub fn prefetch_stats() -> PrefetchStats {
    ALL.lock().values().fold(PrefetchStats::default(), |sum, counters| PrefetchStats {
        used_bytes: sum.used_bytes + counters.used_bytes.load(Relaxed),
        wasted_bytes: sum.wasted_bytes + counters.wasted_bytes.load(Relaxed),
        ..sum
    })
}
