//! Waiting for those who read or write this process's pages from outside.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// Returns when every copy through `/proc/PID/mem` or `ptrace` that had found its page before this call is over.
///
/// Such a copy does not pin the page, but holds the process's `mmap_lock` for reading until it has finished. Asking for
/// the program break takes that lock for writing, and changes nothing.
pub(crate) fn await_remote_copies() {
    let number = WAITS_BEGUN.fetch_add(1, SeqCst) + 1;
    // SAFETY: the kernel answers an address of zero with the present break.
    unsafe { libc::syscall(libc::SYS_brk, 0_usize) };
    WAITS_ENDED.fetch_max(number, SeqCst);
}

/// A time, on a clock that counts the calls of [`await_remote_copies`]. One call serves for all that has moved before it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Moment(u64);

static WAITS_BEGUN: AtomicU64 = AtomicU64::new(0);
/// The latest of those that has ended.
static WAITS_ENDED: AtomicU64 = AtomicU64::new(0);

impl Moment {
    pub fn now() -> Self {
        Self(WAITS_BEGUN.load(SeqCst))
    }

    /// Returns when every remote copy that had found its page by then is over.
    pub fn await_remote_copies(self) {
        if WAITS_ENDED.load(SeqCst) <= self.0 {
            await_remote_copies();
        }
    }
}
