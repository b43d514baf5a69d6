//! The bound on a job's writes that may be waiting in its sockets.
//!
//! When lenders are cut off, every write that has been sent may fill a socket's send buffer, which is a second copy of bytes that
//! the job's budget has counted once. So all channels share one window. It counts a write on each connection that it is sent on,
//! from its first byte until its reply: once if it is relayed, and twice if not. Writes for which there is no room wait in their
//! channel, where they take no memory of their own, and their thread goes on.
//!
//! When the window is full a channel may still send a little, or writes to one silent lender would stop all others.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// A channel's own little is this fraction of the window.
const OWN_DIVISOR: usize = 64;

/// One channel's view of the window.
pub(crate) struct SendWindow {
    /// With so much unanswered, channels begin no further write.
    pub window_bytes: usize,
    /// The size of one socket's send buffer. No connection counts for more.
    pub socket_bytes: usize,
    /// Of all the store's channels.
    used_bytes: Arc<AtomicUsize>,
    /// This channel's part of that.
    own_bytes: usize,
}

impl SendWindow {
    /// It has no limits at first.
    pub fn new(used_bytes: Arc<AtomicUsize>) -> Self {
        Self { window_bytes: usize::MAX, socket_bytes: usize::MAX, used_bytes, own_bytes: 0 }
    }

    /// Whether the channel should begin no further write. Never so if it has no reply to wait for.
    pub fn is_full(&self) -> bool {
        self.own_bytes > self.window_bytes / OWN_DIVISOR && self.used_bytes.load(Relaxed) >= self.window_bytes
    }

    /// Brings what a connection has `counted_bytes` for up to date with the writes on it that are `unanswered_bytes` long.
    pub fn recount(&mut self, counted_bytes: &mut usize, unanswered_bytes: usize) {
        let bytes = unanswered_bytes.min(self.socket_bytes);
        let change = bytes.wrapping_sub(std::mem::replace(counted_bytes, bytes));
        if change != 0 {
            self.own_bytes = self.own_bytes.wrapping_add(change);
            self.used_bytes.fetch_add(change, Relaxed);
        }
    }
}

impl Drop for SendWindow {
    fn drop(&mut self) {
        self.used_bytes.fetch_sub(self.own_bytes, Relaxed);
    }
}
