//! How far a slab's writes have got. It tells a copy that has them all from one whose memory has gone back, as that of a virtual
//! machine does when it is resumed from a snapshot.
//!
//! The job counts the writes that have completed, and each copy those that it has admitted. A write completes only when every copy
//! has admitted it, so no sound copy is ever behind the job. Whoever uses a copy names the job's version, and one that is behind refuses.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// Writers are counted apart. One writer's writes are in order, so its count says which a copy has. Channels beyond these share a count.
pub const WRITERS: usize = 8;

/// For each writer, the epoch of its latest write in the high half, and the number of its writes in that epoch in the low half.
///
/// A write that fails may have been admitted by a copy, and is sent again in a later epoch. So the count begins anew in each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub [u64; WRITERS]);

fn after_write(count: u64, epoch: Epoch) -> u64 {
    let start = u64::from(epoch.0) << u32::BITS;
    if count >= start | u64::from(u32::MAX) { count } else { count.max(start) + 1 }
}

impl Version {
    /// Later than every write of an earlier epoch, and earlier than any of this one.
    pub fn start_of(epoch: Epoch) -> Self {
        Self([u64::from(epoch.0) << u32::BITS; WRITERS])
    }

    /// Whether half of an epoch's count is used up, so that the slab should move on to the next.
    pub fn needs_new_epoch(self, writer: usize) -> bool {
        self.0[writer] & (1 << (u32::BITS - 1)) != 0
    }

    /// Whether `other` has a write that this has not.
    pub fn lacks(self, other: Self) -> bool {
        self.0.iter().zip(other.0).any(|(&own, other)| own < other)
    }

    /// The writes of both.
    pub fn with(self, other: Self) -> Self {
        Self(std::array::from_fn(|writer| self.0[writer].max(other.0[writer])))
    }

    /// With so many more writes of one writer.
    pub fn after_writes(mut self, writer: usize, epoch: Epoch, writes: usize) -> Self {
        if writes > 0 {
            self.0[writer] = after_write(self.0[writer], epoch) + writes as u64 - 1;
        }
        self
    }
}

/// A [`Version`] that several threads raise. It orders no other memory: a read that must see a write is made after its completion.
#[derive(Debug, Default)]
pub struct SharedVersion([AtomicU64; WRITERS], AtomicU64);

impl SharedVersion {
    /// The version now.
    pub fn get(&self) -> Version {
        Version(self.0.each_ref().map(|count| count.load(Ordering::Relaxed)))
    }

    /// The version by which copies are judged once and for all. A write that is in flight meanwhile must go again.
    pub fn audit(&self) -> Version {
        self.1.fetch_add(1, Ordering::AcqRel);
        self.get()
    }

    /// How many audits there have been. A later one sees what this thread has counted.
    pub fn audits(&self) -> u64 {
        self.1.fetch_add(0, Ordering::AcqRel)
    }

    /// Makes it at least `version`.
    pub fn raise_to(&self, version: Version) {
        for (own, count) in self.0.iter().zip(version.0) {
            own.fetch_max(count, Ordering::Relaxed);
        }
    }

    /// Counts a write of `epoch`.
    pub fn count_write(&self, writer: usize, epoch: Epoch) {
        self.0[writer].update(Ordering::Relaxed, Ordering::Relaxed, |old| after_write(old, epoch));
    }
}

/// Each is equal only to itself, whatever it has counted.
impl PartialEq for SharedVersion {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Eq for SharedVersion {}
