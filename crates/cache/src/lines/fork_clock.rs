//! Which forks can still read a line from the lenders.
//!
//! Time is told by a clock that ticks just before and just after each fork, and a fork is named by its odd value.
//! Each change to the lenders' bytes *invalidates* its line for the forks up to some time:
//!
//! - Writing back or freeing mapped bytes invalidates the forks that began before those bytes were mapped. Later forks
//!   either gave the child the bytes themselves, or came after the change.
//! - A drain, sharing by sectors, or freeing bytes that are not mapped invalidates every fork so far.
//!
//! While a fork is *protected*, changes that would invalidate it are refused, and their threads wait or use the memory in
//! place. Afterwards they are only recorded, and a read of a invalidated line fails. So a child never sees a later value.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::{RwLock, RwLockReadGuard};

use crate::sys::Lock;

#[derive(Default)]
pub(crate) struct ForkClock {
    clock: AtomicU64,
    /// One entry for each protection.
    protected: Lock<Vec<u64>>,
    /// The least of those, or 0.
    oldest_protected: AtomicU64,
    has_refused: AtomicBool,
    /// A fork holds it exclusively while the clock is odd.
    exclusion: RwLock<()>,
}

impl ForkClock {
    #[inline]
    pub fn now(&self) -> u64 {
        self.clock.load(SeqCst)
    }

    /// Whether the kernel may have copied the process at some moment from `time` until now.
    pub fn any_since(&self, time: u64) -> bool {
        time % 2 == 1 || self.now() != time
    }

    /// Keeps forks out while dirty pages are unmapped for a moment: a child would lack them, and so would the lenders.
    /// Call it before locking a line.
    pub fn exclude(&self) -> RwLockReadGuard<'_, ()> {
        self.exclusion.read()
    }

    /// Waits for all who [`exclude`](Self::exclude) forks, and makes later ones wait.
    pub fn shut_out_exclusions(&self) {
        std::mem::forget(self.exclusion.write());
    }

    /// # Safety
    /// Each call follows its own call of [`shut_out_exclusions`](Self::shut_out_exclusions).
    pub unsafe fn admit_exclusions(&self) {
        // SAFETY: that call leaked this hold.
        unsafe { self.exclusion.force_unlock_write() };
    }

    pub fn change_protections(&self, change: impl FnOnce(&mut Vec<u64>)) {
        let mut protected = self.protected.lock();
        change(&mut protected);
        self.oldest_protected.store(protected.iter().copied().min().unwrap_or(0), SeqCst);
    }

    /// Ticks just before or just after a fork.
    pub fn tick(&self) {
        self.clock.fetch_add(1, SeqCst);
    }

    pub fn is_any_protected(&self) -> bool {
        self.oldest_protected.load(SeqCst) != 0
    }

    /// Whether a change has been refused since [`forget_refusals`](Self::forget_refusals).
    pub fn has_refused(&self) -> bool {
        self.has_refused.load(Relaxed)
    }

    pub fn forget_refusals(&self) {
        self.has_refused.store(false, Relaxed);
    }

    /// Whether a change may invalidate the forks up to `time`.
    pub fn may_invalidate(&self, time: u64) -> bool {
        let is_refused = (1..=time).contains(&self.oldest_protected.load(SeqCst));
        if is_refused {
            self.has_refused.store(true, Relaxed);
        }
        !is_refused
    }
}
