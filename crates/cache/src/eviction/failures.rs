//! Failed write-backs. One ends the job, unless a sync is there to report it to the program, or no thread of the program's has asked for it.

use std::cell::Cell;

use farside_store::{Refused, Unreachable};

use crate::sys::{self, Lock};

/// Why a sync could not save the heap.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SyncError {
    /// A write could not be made twice.
    #[error(transparent)]
    Unreachable(#[from] Unreachable),
    /// A copy of local memory, or of a forked child's old bytes, has no room yet, and cannot get any.
    #[error("fewer than two lenders on different hosts answer and take copies")]
    TooFewLenders,
    /// Likewise, and the lenders are full.
    #[error(transparent)]
    Refused(Refused),
}

impl From<Refused> for SyncError {
    fn from(refused: Refused) -> Self {
        if is_outage(&refused) { Self::TooFewLenders } else { Self::Refused(refused) }
    }
}

thread_local! {
    /// This thread evicts only to keep to the budget, as when another process of the job has taken a share. If that fails, the lines
    /// stay. Whoever needs their room sends them again, and that failure counts.
    pub(crate) static ARE_OWN_WRITES_OPTIONAL: Cell<bool> = const { Cell::new(false) };
}

/// Whether lenders are lacking, and not room.
pub fn is_outage(refused: &Refused) -> bool {
    refused.answering_hosts < 2 && refused.limit_bytes.is_none()
}

#[derive(Default)]
pub(crate) struct Failures(Lock<Syncs>);

#[derive(Default)]
struct Syncs {
    running: usize,
    /// The latest failed write-back, and when it failed.
    failure: Option<(SyncError, u64)>,
    /// When a sync last returned an error.
    reported_ns: u64,
}

impl Syncs {
    fn failure_since(&self, since_ns: u64) -> Option<SyncError> {
        self.failure.as_ref().filter(|(_, failed_ns)| *failed_ns >= since_ns).map(|(error, _)| error.clone())
    }
}

impl Failures {
    pub fn begin_sync(&self) {
        self.0.lock().running += 1;
    }

    pub fn since(&self, since_ns: u64) -> Option<SyncError> {
        self.0.lock().failure_since(since_ns)
    }

    pub fn any_since(&self, since_ns: u64) -> bool {
        self.since(since_ns).is_some()
    }

    /// The result of a sync that began at `since_ns`.
    pub fn end_sync(&self, since_ns: u64) -> Result<(), SyncError> {
        let mut syncs = self.0.lock();
        syncs.running -= 1;
        let Some(error) = syncs.failure_since(since_ns) else { return Ok(()) };
        syncs.reported_ns = sys::now_ns();
        Err(error)
    }

    /// Hands the failure of a write-back to the running syncs. Returns false if the program would not hear of it, as
    /// no sync is running and none has failed since the write was sent.
    pub fn report(&self, error: &(impl Clone + Into<SyncError>), sent_ns: u64) -> bool {
        let mut syncs = self.0.lock();
        syncs.failure = Some((error.clone().into(), sys::now_ns()));
        syncs.running > 0 || sent_ns < syncs.reported_ns
    }
}
