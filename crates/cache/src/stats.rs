//! What the cache counts.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farside_sampler::{Cost, Scope};

use crate::sys;

/// Stalls are counted in four buckets for each power of two of nanoseconds.
const STALL_BUCKETS: usize = 4 * 64;

/// What the cache has done so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// Every byte read from lenders, through any lane.
    pub fetched_bytes: u64,
    /// The part that faults and their read-ahead fetched.
    pub fault_bytes: u64,
    /// The part that `prefetch` and `require` fetched.
    pub line_bytes: u64,
    /// Every byte written, counting both copies.
    pub written_bytes: u64,
    /// The time that threads waited, summed.
    pub stall_seconds: f64,
    /// The longest single wait.
    pub stall_max_seconds: f64,
    /// The 99th percentile of the waits, rounded up by at most a quarter.
    pub stall_p99_seconds: f64,
    /// Page faults served.
    pub faults: u64,
    /// Round trips for sectors that no runahead slice had asked for.
    pub sector_misses: u64,
    /// What they fetched.
    pub sector_miss_bytes: u64,
    /// How long they took.
    pub sector_miss_seconds: f64,
    /// The most that was committed at once.
    pub peak_far_bytes: u64,
    /// Prefetched lines that had arrived when they were needed.
    pub prefetch_used_bytes: u64,
    /// Prefetched lines that were needed while their fetch was still incomplete.
    pub prefetch_late_bytes: u64,
    /// Prefetched lines that were dropped unused.
    pub prefetch_wasted_bytes: u64,
}

/// How the budget is divided at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Lines of pinned objects.
    pub pinned_bytes: usize,
    /// Other whole lines: mapped, staged or in flight.
    pub mapped_bytes: usize,
    /// Pages of split lines.
    pub fallback_bytes: usize,
    /// Borrowed buffers.
    pub buffer_bytes: usize,
    /// The part of those that is held by [grants](crate::Room), and gives way to pinned objects and other buffers.
    pub granted_bytes: usize,
    /// Code, stacks, metadata and all else outside the cache.
    pub other_bytes: usize,
    /// The process's page tables.
    pub page_table_bytes: usize,
    /// The kernel's buffers for our sockets.
    pub socket_bytes: usize,
}

/// The highest measures of a job's local memory. They are samples, milliseconds apart.
#[derive(Clone, Copy, Debug)]
pub struct Peaks {
    /// The resident size, page tables and socket buffers together.
    pub total_bytes: usize,
    /// The process's page tables.
    pub page_table_bytes: usize,
    /// The kernel's buffers for our sockets.
    pub socket_bytes: usize,
}

#[derive(Clone, Copy)]
pub(crate) enum Counter {
    Faults,
    SectorMisses,
    SectorMissBytes,
    SectorMissNs,
    FaultBytes,
    LineBytes,
    PrefetchUsed,
    PrefetchLate,
    PrefetchWasted,
}

pub(crate) struct Counters {
    counts: [AtomicU64; Counter::PrefetchWasted as usize + 1],
    peak_far_bytes: AtomicU64,
    stall_ns: AtomicU64,
    stall_max_ns: AtomicU64,
    stalls: [AtomicU64; STALL_BUCKETS],
}

/// A thread of the program is waiting while this lives.
pub(crate) struct Stall<'a> {
    counters: &'a Counters,
    since_ns: u64,
    _scope: Scope,
}

impl Drop for Stall<'_> {
    fn drop(&mut self) {
        let ns = sys::now_ns() - self.since_ns;
        OWN_STALL_NS.set(OWN_STALL_NS.get() + ns);
        self.counters.note_stall(ns);
    }
}

thread_local! {
    static OWN_STALL_NS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// For how long this thread has waited for the lenders, or for room.
pub fn own_stall_time() -> Duration {
    Duration::from_nanos(OWN_STALL_NS.get())
}

impl Counters {
    pub fn new() -> Self {
        Self {
            counts: Default::default(),
            peak_far_bytes: AtomicU64::new(0),
            stall_ns: AtomicU64::new(0),
            stall_max_ns: AtomicU64::new(0),
            stalls: [const { AtomicU64::new(0) }; STALL_BUCKETS],
        }
    }

    pub fn add(&self, counter: Counter, amount: usize) {
        self.counts[counter as usize].fetch_add(amount as u64, Relaxed);
    }

    pub fn get(&self, counter: Counter) -> u64 {
        self.counts[counter as usize].load(Relaxed)
    }

    pub fn note_committed(&self, bytes: usize) {
        self.peak_far_bytes.fetch_max(bytes as u64, Relaxed);
    }

    pub fn stall(&self) -> Stall<'_> {
        Stall { counters: self, since_ns: sys::now_ns(), _scope: farside_sampler::enter(Cost::WaitTime) }
    }

    fn note_stall(&self, ns: u64) {
        self.stall_ns.fetch_add(ns, Relaxed);
        self.stall_max_ns.fetch_max(ns, Relaxed);
        let power = ns.max(4).ilog2();
        self.stalls[4 * power as usize + (ns >> (power - 2) & 3) as usize].fetch_add(1, Relaxed);
    }

    fn stall_p99_ns(&self) -> u64 {
        let counts = self.stalls.each_ref().map(|count| count.load(Relaxed));
        let mut longer = counts.iter().sum::<u64>() / 100;
        let bucket = counts.iter().rposition(|&count| longer.checked_sub(count).map(|rest| longer = rest).is_none());
        bucket.map_or(0, |bucket| ((5 + bucket as u64 % 4) << (bucket / 4 - 2)).min(self.stall_max_ns.load(Relaxed)))
    }

    pub fn snapshot(&self, store: &farside_store::Stats) -> Stats {
        let seconds = |ns| Duration::from_nanos(ns).as_secs_f64();
        Stats {
            fetched_bytes: store.fetched_bytes,
            // Our counts are of requests, and the store's of replies.
            fault_bytes: self.get(Counter::FaultBytes).min(store.fetched_bytes),
            line_bytes: self.get(Counter::LineBytes).min(store.fetched_bytes),
            written_bytes: store.written_bytes,
            stall_seconds: seconds(self.stall_ns.load(Relaxed)),
            stall_max_seconds: seconds(self.stall_max_ns.load(Relaxed)),
            stall_p99_seconds: seconds(self.stall_p99_ns()),
            faults: self.get(Counter::Faults),
            sector_misses: self.get(Counter::SectorMisses),
            sector_miss_bytes: self.get(Counter::SectorMissBytes),
            sector_miss_seconds: seconds(self.get(Counter::SectorMissNs)),
            peak_far_bytes: self.peak_far_bytes.load(Relaxed),
            prefetch_used_bytes: self.get(Counter::PrefetchUsed),
            prefetch_late_bytes: self.get(Counter::PrefetchLate),
            prefetch_wasted_bytes: self.get(Counter::PrefetchWasted),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_percentile_ignores_the_longest_hundredth() {
        let counters = Counters::new();
        assert_eq!(counters.stall_p99_ns(), 0);
        (0..198).for_each(|_| counters.note_stall(1000));
        (0..2).for_each(|_| counters.note_stall(1_000_000));
        assert_eq!(counters.stall_p99_ns(), 1024);
        counters.note_stall(1_000_000);
        assert_eq!(counters.stall_p99_ns(), 1_000_000);
    }
}
