//! Whether loops may have private buffers.
//!
//! A [fault](crate::faults) interrupts a loop where its buffers can be neither drained nor revalidated. Its handler may read
//! anything, change anything, or never come back. So a program that has ever set such a handler reaches far memory only in
//! place, or through the shared cache.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use crate::restrictions::{self, Holding};

static HANDLES_FAULTS: AtomicBool = AtomicBool::new(false);
static HAS_DRAINED: AtomicBool = AtomicBool::new(false);

/// The program is about to set a handler for a signal that cannot wait. Returns when no loop uses a private buffer, nor ever
/// will again.
pub fn stop_buffering() {
    if !HAS_DRAINED.load(Acquire) {
        HANDLES_FAULTS.store(true, SeqCst);
        restrictions::wait_for_frames(Holding::Loads);
        HAS_DRAINED.store(true, Release);
    }
}

#[inline]
pub(crate) fn may_buffer() -> bool {
    !HANDLES_FAULTS.load(Relaxed)
}
