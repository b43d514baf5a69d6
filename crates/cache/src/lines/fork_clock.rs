//! The instants at which the job has forked, for as long as a child needs them.
//!
//! The clock ticks, under a line's lock, just before that line's bytes on the lenders may change. A fork *freezes* the lines
//! from before its own tick until the kernel has copied the process: meanwhile no line's bytes begin to change on the lenders, and no
//! page leaves that the lenders may lack. So what is listed of the lenders before the fork is true at its instant.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use farside_critical::SpinWait;
use rangemap::RangeSet;
use rustix_futex_sync::{Mutex, MutexGuard, RwLock, RwLockReadGuard};

use crate::address::LineId;
use crate::sys::Lock;

/// One of the job's forks, by its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fork(pub u64);

#[derive(Default)]
pub(crate) struct ForkClock {
    time: AtomicU64,
    /// It goes up just before and just after each fork, so it is odd while the kernel may be copying the process.
    phase: AtomicU64,
    /// The times of the forks whose snapshots are still needed, each with the addresses of the lines that it no longer needs.
    snapshots: Lock<BTreeMap<u64, RangeSet<usize>>>,
    has_snapshots: AtomicBool,
    /// A fork holds it exclusively while the phase is odd.
    /// A fork never queues for it, as a thread that holds it could then not take it again.
    exclusion: RwLock<()>,
    /// A fork holds this from the moment that it wants the above.
    turnstile: Mutex<()>,
    is_frozen: AtomicBool,
    /// Held while that is so.
    frost: Mutex<()>,
}

impl ForkClock {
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

    /// Ask it under the lock of each line that is to change.
    pub fn is_frozen(&self) -> bool {
        self.is_frozen.load(SeqCst)
    }

    /// Whether the kernel may have copied the process at some moment from `phase` until now.
    pub fn any_since(&self, phase: u64) -> bool {
        phase % 2 == 1 || self.phase() != phase
    }

    #[inline]
    pub fn has_snapshots(&self) -> bool {
        self.has_snapshots.load(SeqCst)
    }

    pub fn snapshot_count(&self) -> usize {
        self.snapshots.lock().len()
    }

    /// Whether a snapshot that still needs the line has one of these times.
    pub fn any_within(&self, times: Range<u64>, line: LineId) -> bool {
        self.has_snapshots()
            && !times.is_empty()
            && self.snapshots.lock().range(times).any(|(_, unneeded)| !unneeded.contains(&line.start()))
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

    /// Waits until the lines are not frozen, and keeps them so. Call it before locking a line.
    pub fn keep_thawed(&self) -> MutexGuard<'_, ()> {
        self.frost.lock()
    }

    /// Waits for all who [`exclude`](Self::exclude) forks, and makes later ones wait.
    pub fn begin_fork(&self) {
        std::mem::forget(self.turnstile.lock());
        let mut wait = SpinWait::default();
        while self.exclusion.try_write().map(std::mem::forget).is_none() {
            wait.pause();
        }
        self.phase.fetch_add(1, SeqCst);
    }

    /// Freezes the lines until the end of the fork that has begun.
    pub fn freeze(&self) {
        std::mem::forget(self.frost.lock());
        self.is_frozen.store(true, SeqCst);
    }

    /// Call it while they are frozen.
    pub fn add_snapshot(&self) -> Fork {
        self.change_snapshots(|snapshots| {
            let time = self.tick();
            snapshots.insert(time, RangeSet::new());
            Fork(time)
        })
    }

    /// # Safety
    /// Each call follows its own call of [`begin_fork`](Self::begin_fork).
    pub unsafe fn end_fork(&self) {
        self.phase.fetch_add(1, SeqCst);
        // SAFETY: `freeze` and `begin_fork` leaked these holds.
        unsafe {
            if self.is_frozen.swap(false, SeqCst) {
                self.frost.force_unlock();
            }
            self.exclusion.force_unlock_write();
            self.turnstile.force_unlock();
        }
    }

    pub fn forget(&self, fork: Fork) {
        self.change_snapshots(|snapshots| snapshots.remove(&fork.0));
    }

    pub fn forget_lines(&self, fork: Fork, lines: Range<usize>) {
        if let Some(unneeded) = self.snapshots.lock().get_mut(&fork.0) {
            unneeded.insert(lines);
        }
    }

    fn change_snapshots<T>(&self, change: impl FnOnce(&mut BTreeMap<u64, RangeSet<usize>>) -> T) -> T {
        let mut snapshots = self.snapshots.lock();
        let result = change(&mut snapshots);
        self.has_snapshots.store(!snapshots.is_empty(), SeqCst);
        result
    }
}
