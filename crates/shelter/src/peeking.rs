//! Copying memory that may be unmapped at any moment, for sampling and looking ahead.
//!
//! Only the kernel can do that safely, by `process_vm_readv`. Sandboxes often forbid that call, and kill whoever makes it. Nothing
//! depends on these copies, so in such a sandbox they all fail.

use crate::PerProcess;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

static IS_STOPPED: AtomicBool = AtomicBool::new(false);
static UNDER_WAY: PerProcess<AtomicUsize> = PerProcess::empty();

/// Copies `range`, up to the first page that cannot be read. Returns how many bytes. It may set `errno`.
pub fn peek(range: Range<usize>, into: &mut [u8]) -> usize {
    let from = libc::iovec { iov_base: range.start as *mut _, iov_len: range.len() };
    let into = libc::iovec { iov_base: into.as_mut_ptr().cast(), iov_len: into.len() };
    UNDER_WAY.fetch_add(1, SeqCst);
    // SAFETY: the kernel checks the range, and writes only to `into`.
    let copy = || unsafe { libc::process_vm_readv(libc::gettid(), &raw const into, 1, &raw const from, 1, 0) };
    let bytes = if IS_STOPPED.load(SeqCst) { 0 } else { copy() };
    UNDER_WAY.fetch_sub(1, SeqCst);
    bytes.try_into().unwrap_or(0)
}

/// Once this returns, no thread makes that call again.
pub fn stop_peeking() {
    IS_STOPPED.store(true, SeqCst);
    while UNDER_WAY.load(SeqCst) != 0 {
        std::thread::yield_now();
    }
}
