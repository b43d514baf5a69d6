//! The bound on a job's writes that wait in its sockets.
//!
//! When lenders are cut off, every write in flight may fill a socket's send buffer, which is a second copy of bytes that the
//! budget has counted once. So all lanes share one window. When that is full a lane may still have a little in flight, or
//! writes to one silent lender would stop all others.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use farside_store::Op;

use crate::budget::Budget;
use crate::budget::footprint::{send_buffer_bytes, socket_share_bytes};

/// The window has this fraction of the sockets' share, and a lane's own little this fraction of a send buffer.
const DIVISOR: usize = 4;

/// What the writes in flight of all lanes would take in sockets, if none could be sent.
pub(crate) struct SendWindow {
    budget: &'static Budget,
    /// Sockets keep the size that they were given for the largest budget.
    buffer_bytes: usize,
    used_bytes: AtomicUsize,
}

impl SendWindow {
    pub fn new(budget: &'static Budget, most_budget_bytes: usize) -> Self {
        Self { budget, buffer_bytes: send_buffer_bytes(most_budget_bytes), used_bytes: AtomicUsize::new(0) }
    }

    /// Counts a request, here and in its lane's `own_bytes`. Returns what to [`release`](Self::release) when it has completed.
    pub fn take(&self, op: Op, own_bytes: &AtomicUsize) -> usize {
        let bytes = match op {
            Op::Write { from, .. } | Op::WriteField { from, .. } => from.len(),
            Op::Scatter { from, offsets, .. } => from.len() + offsets.len() * size_of::<u32>(),
            _ => return 0,
        };
        let bytes = bytes.min(self.buffer_bytes);
        self.used_bytes.fetch_add(bytes, Relaxed);
        own_bytes.fetch_add(bytes, Relaxed);
        bytes
    }

    pub fn release(&self, bytes: usize, own_bytes: &AtomicUsize) {
        if bytes > 0 {
            self.used_bytes.fetch_sub(bytes, Relaxed);
            own_bytes.fetch_sub(bytes, Relaxed);
        }
    }

    /// Whether a lane should begin no further write, once it has begun others of `more_bytes`. Never so if it has none to wait for.
    pub fn is_full(&self, own_bytes: &AtomicUsize, more_bytes: usize) -> bool {
        let (own_bytes, used_bytes) = (own_bytes.load(Relaxed), || self.used_bytes.load(Relaxed));
        own_bytes > 0
            && own_bytes + more_bytes >= send_buffer_bytes(self.budget.total_bytes()) / DIVISOR
            && used_bytes() + more_bytes >= socket_share_bytes(self.budget.total_bytes()) / DIVISOR
    }
}
