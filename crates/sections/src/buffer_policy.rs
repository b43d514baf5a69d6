//! Whether loops may have private buffers.
//!
//! A [fault](crate::faults) interrupts a loop where its buffers can be neither drained nor revalidated. Its handler may read
//! anything, change anything, or never come back. So a program that has ever set such a handler reaches far memory only in
//! place, or through the shared cache. So does one that a debugger has attached to. The runtime leaves out the handlers that only report a crash.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use farside_abi::FAR_RANGE;

use crate::restrictions::{self, Holding};

/// A debugger stops a process for longer than this as it attaches.
const LOOK_PERIOD_MS: u64 = 50;

static IS_DEBUGGED: OnceLock<fn() -> bool> = OnceLock::new();
static NEXT_LOOK_MS: AtomicU64 = AtomicU64::new(0);
static IS_FORBIDDEN: AtomicBool = AtomicBool::new(false);
static HAS_DRAINED: AtomicBool = AtomicBool::new(false);

/// The program is about to set a handler for a signal that cannot wait. Returns when no loop uses a private buffer, nor ever
/// will again.
pub fn stop_buffering() {
    if !HAS_DRAINED.load(Acquire) {
        IS_FORBIDDEN.store(true, SeqCst);
        restrictions::wait_for_frames(Holding::Loads);
        HAS_DRAINED.store(true, Release);
    }
}

/// Has loops stop buffering once `is_debugged` holds. They call it now and then, on the program's threads.
pub fn watch_for_debugger(is_debugged: fn() -> bool) {
    _ = IS_DEBUGGED.set(is_debugged);
}

/// Call it before stores are buffered, and regularly while they are. Each loop then drains at its next poll.
pub(crate) fn look_for_debugger(now: Duration) {
    let now_ms = u64::try_from(now.as_millis()).unwrap_or(0);
    let move_on = |due_ms| (due_ms <= now_ms).then_some(now_ms + LOOK_PERIOD_MS);
    let is_due = may_buffer() && NEXT_LOOK_MS.fetch_update(Relaxed, Relaxed, move_on).is_ok();
    if is_due && IS_DEBUGGED.get().is_some_and(|is_debugged| is_debugged()) {
        IS_FORBIDDEN.store(true, SeqCst);
        restrictions::alert_frames();
    }
}

/// Whether a sort of this array may reorder its plain accesses, as a buffer would. An array that is far is no global variable, which
/// its comparator might read.
#[unsafe(no_mangle)]
extern "C" fn farside_may_reorder(array: usize) -> usize {
    (FAR_RANGE.contains(&array) && may_buffer()).into()
}

#[inline]
pub(crate) fn may_buffer() -> bool {
    !IS_FORBIDDEN.load(Relaxed)
}
