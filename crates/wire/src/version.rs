//! How far a slab's writes have got. It tells a copy that has them all from one whose memory has gone back, as that of a virtual
//! machine does when it is resumed from a snapshot.
//!
//! The job counts the writes that have completed, and each copy those that it has admitted. A write completes only when every copy
//! has admitted it, so no sound copy is ever behind the job. Whoever uses a copy names the job's version, and one that is behind refuses.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// The epoch of a slab's latest write in the high half, and the number of writes in that epoch in the low half.
///
/// A write that fails may have been admitted by a copy, and is sent again in a later epoch. So the count begins anew in each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u64);

impl Version {
    /// Later than every write of an earlier epoch, and earlier than any of this one.
    pub fn start_of(epoch: Epoch) -> Self {
        Self(u64::from(epoch.0) << u32::BITS)
    }

    /// Whether half of its epoch's count is used up, so that the slab should move on to the next.
    pub fn needs_new_epoch(self) -> bool {
        self.0 & (1 << (u32::BITS - 1)) != 0
    }

    /// Writes of an earlier epoch than the latest change nothing. Nor do those for which the count has no room.
    #[must_use]
    pub fn after_writes(self, epoch: Epoch, writes: usize) -> Self {
        let start = Self::start_of(epoch);
        let last = Self(start.0 | u64::from(u32::MAX));
        if writes == 0 || self >= last { self } else { Self(self.max(start).0 + writes as u64).min(last) }
    }
}

/// A [`Version`] that several threads raise. It orders no other memory: a read that must see a write is made after its completion.
#[derive(Debug, Default)]
pub struct SharedVersion(AtomicU64);

impl SharedVersion {
    /// The version now.
    pub fn get(&self) -> Version {
        Version(self.0.load(Ordering::Relaxed))
    }

    /// Makes it at least `version`.
    pub fn raise_to(&self, version: Version) {
        self.0.fetch_max(version.0, Ordering::Relaxed);
    }

    /// Counts a write of `epoch`, and returns the version before it.
    pub fn count_write(&self, epoch: Epoch) -> Version {
        Version(self.0.update(Ordering::Relaxed, Ordering::Relaxed, |old| Version(old).after_writes(epoch, 1).0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_counts_only_its_latest_epochs_writes_and_never_spills_into_the_next() {
        let after =
            |epochs: &[u32]| epochs.iter().fold(Version::default(), |it, &epoch| it.after_writes(Epoch(epoch), 1));
        assert!(after(&[0]) < after(&[0, 0]) && after(&[0, 0]) < after(&[1]));
        assert_eq!(after(&[0, 0, 1, 0]), after(&[1]));
        let full = Version(u32::MAX.into());
        assert!(full.needs_new_epoch() && full.after_writes(Epoch(0), 1) == full);
        assert!(!full.after_writes(Epoch(1), 1).needs_new_epoch());
    }
}
