//! The job's count of a slab's completed writes, and of the *audits* that judge copies by it: fences and verifications.
//!
//! An audit passes a copy that has all completed writes. But a lender may have acknowledged a further one, and then lost it, while that
//! acknowledgement lies unread in a socket. So a write that an audit has overtaken does not complete, and is sent again.

use std::sync::atomic::{AtomicU64, Ordering, fence};

use farside_wire::{Epoch, SharedVersion, Version};

#[derive(Debug, Default)]
pub(crate) struct WriteCount {
    pub version: SharedVersion,
    audits: AtomicU64,
}

impl WriteCount {
    /// Returns the version to judge a copy by.
    pub fn begin_audit(&self) -> Version {
        self.audits.fetch_add(1, Ordering::Relaxed);
        fence(Ordering::SeqCst);
        self.version.get()
    }

    /// How many audits have begun.
    pub fn audits(&self) -> u64 {
        self.audits.load(Ordering::Relaxed)
    }

    /// Counts a write that every copy has acknowledged. Returns the version before it, and the audits that may have missed it.
    pub fn count(&self, epoch: Epoch) -> (Version, u64) {
        let before = self.version.count_write(epoch);
        // With the fence in `begin_audit`: either that reads this write, or this reads that audit.
        fence(Ordering::SeqCst);
        (before, self.audits())
    }
}

/// Each is equal only to itself, whatever it has counted.
impl PartialEq for WriteCount {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Eq for WriteCount {}
