//! Whether the program may have a stack that is too small for a signal. The kernel kills a process if a signal's frame, of up to
//! 11 KiB, reaches a guard page.
//!
//! Nobody can ask where a running thread's stack ends. So we note the signs of small ones: the sizes of threads and contexts, and
//! the protection of a few pages, which is how libraries of fibers set either a guard or the stack above it.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

const LARGEST_BYTES: usize = 128 << 10;

static SIGNS: AtomicUsize = AtomicUsize::new(0);

thread_local!(static END_OF_LAST_GUARD: Cell<Option<usize>> = const { Cell::new(None) });

pub(crate) fn may_exist() -> bool {
    SIGNS.load(SeqCst) > 0
}

pub(crate) fn note_stack(bytes: usize) {
    if bytes <= LARGEST_BYTES {
        SIGNS.fetch_add(1, SeqCst);
    }
}

pub(crate) fn note_protection(address: usize, bytes: usize) {
    note_stack(bytes);
    END_OF_LAST_GUARD.set((bytes <= LARGEST_BYTES).then(|| address.wrapping_add(bytes)));
}

/// The guard of a stack for signals is no sign. Rust's standard library makes one for each thread.
pub(crate) fn note_stack_for_signals(address: usize) {
    if END_OF_LAST_GUARD.take() == Some(address) {
        SIGNS.fetch_sub(1, SeqCst);
    }
}
