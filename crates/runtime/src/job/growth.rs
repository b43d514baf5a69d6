//! When a child comes to use far memory.
//!
//! Most children are small, so their first blocks are the C library's. One that outgrows that [wakes](Job::wake). If it was forked and has
//! not called `exec`, it first has to start a runtime of its own, and is then a *worker*.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};

use super::{JOB, Job};
use crate::mode::Mode;
use crate::thread::Thread;

/// What a child may allocate and stay small.
const SMALL_BYTES: usize = 8 << 20;
/// A process has at most this many heaps, its own and those that it has inherited.
pub(crate) const MOST_GENERATIONS: usize = 4;

static ALLOCATED_BYTES: AtomicUsize = AtomicUsize::new(0);
/// The id of the forked process that may become a worker.
static CANDIDATE: AtomicU32 = AtomicU32::new(0);

thread_local!(static IS_MAIN_THREAD: Cell<bool> = const { Cell::new(false) });

/// Call it in the child of the C library's `fork`. After any other fork, that library's locks may be held for good.
pub(crate) fn allow_worker() {
    ALLOCATED_BYTES.store(0, Relaxed);
    CANDIDATE.store(if CANDIDATE.load(Relaxed) == u32::MAX { u32::MAX } else { std::process::id() }, Relaxed);
    IS_MAIN_THREAD.set(true);
}

/// Call it before this process sets a seccomp filter, which might kill at the calls of a start.
pub(crate) fn forbid_workers() {
    CANDIDATE.store(u32::MAX, Relaxed);
}

/// Whether the program's new block of this size is to be far. If so, the mode is [`Mode::Far`] from now on.
#[inline]
pub(crate) fn is_for_far_memory(bytes: usize) -> bool {
    let Some(job) = JOB.get() else { return false };
    let has_grown = || {
        let add = |before: usize| before.checked_add(bytes).filter(|&sum| sum <= SMALL_BYTES);
        ALLOCATED_BYTES.fetch_update(Relaxed, Relaxed, add).is_err()
    };
    let wake = || Thread::current().inside(|| Mode::get() == Mode::Far && JOB.get().is_some_and(Job::wake));
    match Mode::get() {
        Mode::Far => job.place.has_woken().unwrap_or_else(|| has_grown() && wake()),
        Mode::Forked => has_grown() && become_worker() && wake(),
        _ => false,
    }
}

/// Gives a forked child its one chance to start a runtime, and says whether it tried. Call it also before the program starts a thread.
///
/// A start borrows the dynamic linker's allocator and low descriptors, and replaces handlers. No other thread may see that.
pub(crate) fn become_worker() -> bool {
    let may = IS_MAIN_THREAD.replace(false) && CANDIDATE.load(Relaxed) == std::process::id();
    let parent = JOB.get().filter(|job| may && Mode::get() == Mode::Forked && job.generation() + 1 < MOST_GENERATIONS);
    parent.map(|job| Thread::current().inside(|| (job.start_worker)(job))).is_some()
}

/// Notes that the program has freed one of the C library's blocks.
pub(crate) fn note_local_free(bytes: impl FnOnce() -> usize) {
    if ALLOCATED_BYTES.load(Relaxed) > 0 {
        let bytes = bytes();
        let _ = ALLOCATED_BYTES.fetch_update(Relaxed, Relaxed, |before| Some(before.saturating_sub(bytes)));
    }
}
