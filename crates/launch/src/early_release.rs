//! The handshake by which a job gives its reservation back before its end.
//!
//! A container's agent ends with its first process. If that has become a local program, nobody is left to tell the lenders.
//! The job's entry is changed first, since whoever reads that restores the reservation in it.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

/// How far the release has come.
#[derive(Clone, Copy)]
#[repr(u32)]
pub enum ReleaseStage {
    /// The job has no reservation, or has given it back.
    Nothing = 0,
    /// It has one.
    Reserved,
    /// The first process waits for the agent.
    Wanted,
    /// The entry has no reservation any more, but the lenders still hold it.
    Unlisted,
}

/// Part of the [`SharedJobState`](crate::SharedJobState). All zeros is its first value.
#[repr(C)]
pub struct EarlyRelease(AtomicU32);

impl EarlyRelease {
    /// Whether it is at this stage.
    pub fn is_at(&self, stage: ReleaseStage) -> bool {
        self.0.load(SeqCst) == stage as u32
    }

    /// Does nothing unless it is at `from`.
    pub fn advance(&self, from: ReleaseStage, to: ReleaseStage) {
        let _ = self.0.compare_exchange(from as u32, to as u32, SeqCst, SeqCst);
    }
}
