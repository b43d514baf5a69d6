//! The instants at which the job has forked, for as long as a child needs them.
//!
//! The clock ticks, under a line's lock, just before that line's bytes on the lenders may change. The kernel copies the
//! clock together with the rest of the process. So the child's own copy says exactly which changes came before its fork,
//! however the job's threads raced with it. Until the child has reported that *time*, the job knows only a span in which
//! it lies, and keeps what any time in the span would need.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use farside_critical::SpinWait;
use rustix_futex_sync::{Mutex, RwLock, RwLockReadGuard};

use crate::sys::Lock;

/// One of the job's forks, by number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fork(pub u64);

#[derive(Default)]
pub(crate) struct ForkClock {
    time: AtomicU64,
    /// It goes up just before and just after each fork, so it is odd while the kernel may be copying the process.
    phase: AtomicU64,
    /// When each fork whose snapshot is still needed may have been.
    spans: Lock<BTreeMap<Fork, Range<u64>>>,
    has_spans: AtomicBool,
    /// A fork holds it exclusively while the phase is odd.
    /// A fork never queues for it, as a thread that holds it could then not take it again.
    exclusion: RwLock<()>,
    /// A fork holds this from the moment that it wants the above.
    turnstile: Mutex<()>,
}

impl ForkClock {
    pub fn time(&self) -> u64 {
        self.time.load(SeqCst)
    }

    /// Returns the new time, which is later than that of every fork so far.
    pub fn tick(&self) -> u64 {
        self.time.fetch_add(1, SeqCst) + 1
    }

    #[inline]
    pub fn phase(&self) -> u64 {
        self.phase.load(SeqCst)
    }

    pub fn is_forking(&self) -> bool {
        self.phase() % 2 == 1
    }

    /// Whether the kernel may have copied the process at some moment from `phase` until now.
    pub fn any_since(&self, phase: u64) -> bool {
        phase % 2 == 1 || self.phase() != phase
    }

    #[inline]
    pub fn has_snapshots(&self) -> bool {
        self.has_spans.load(SeqCst)
    }

    /// Whether a snapshot that is still needed may have one of these times.
    pub fn any_within(&self, times: Range<u64>) -> bool {
        let overlaps = |span: &Range<u64>| span.start.max(times.start) < span.end.min(times.end);
        self.has_snapshots() && self.spans.lock().values().any(overlaps)
    }

    /// Keeps forks out while dirty pages are unmapped for a moment: a child would lack them, and so would the lenders.
    /// Call it before locking a line.
    pub fn exclude(&self) -> RwLockReadGuard<'_, ()> {
        if self.turnstile.is_locked() {
            drop(self.turnstile.lock());
        }
        self.exclusion.read()
    }

    /// The same without waiting, so a line may be locked. `None` during a fork.
    pub fn try_exclude(&self) -> Option<RwLockReadGuard<'_, ()>> {
        self.exclusion.try_read()
    }

    /// Waits for all who [`exclude`](Self::exclude) forks, and makes later ones wait.
    pub fn begin_fork(&self) -> Fork {
        std::mem::forget(self.turnstile.lock());
        let mut wait = SpinWait::default();
        while self.exclusion.try_write().map(std::mem::forget).is_none() {
            wait.pause();
        }
        let fork = Fork(self.phase.fetch_add(1, SeqCst) + 1);
        self.change_spans(|spans| _ = spans.insert(fork, self.time()..u64::MAX));
        fork
    }

    /// # Safety
    /// Each call follows its own call of [`begin_fork`](Self::begin_fork).
    pub unsafe fn end_fork(&self) {
        let fork = Fork(self.phase.fetch_add(1, SeqCst));
        self.narrow(fork, 0..self.tick());
        // SAFETY: `begin_fork` leaked these holds.
        unsafe { (self.exclusion.force_unlock_write(), self.turnstile.force_unlock()) };
    }

    /// Notes that a fork's time is one of these.
    pub fn narrow(&self, fork: Fork, times: Range<u64>) {
        self.change_spans(|spans| {
            spans.entry(fork).and_modify(|span| *span = span.start.max(times.start)..span.end.min(times.end));
        });
    }

    pub fn forget(&self, fork: Fork) {
        self.change_spans(|spans| _ = spans.remove(&fork));
    }

    fn change_spans(&self, change: impl FnOnce(&mut BTreeMap<Fork, Range<u64>>)) {
        let mut spans = self.spans.lock();
        change(&mut spans);
        self.has_spans.store(!spans.is_empty(), SeqCst);
    }
}
