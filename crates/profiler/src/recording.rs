//! Whether a profile is being recorded, and keeping the profiler's own work out of it.

use std::cell::Cell;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::heap::Heap;

/// The run that is being recorded.
pub struct Recording {
    heap: Heap,
    pub path: PathBuf,
}

static RECORDING: OnceLock<Recording> = OnceLock::new();
/// A forked child records nothing: the profile is its parent's, and threads that it lacks may hold the locks.
static FORKED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static INSIDE: Cell<bool> = const { Cell::new(false) };
}

/// Begins the recording that will be written to `path`.
pub fn begin(path: PathBuf) {
    RECORDING.get_or_init(|| Recording { heap: Heap::new(), path });
    // SAFETY: the handler only stores to an atomic.
    unsafe { libc::pthread_atfork(None, None, Some(in_forked_child)) };
}

extern "C" fn in_forked_child() {
    FORKED.store(true, Relaxed);
}

pub fn recording() -> Option<&'static Recording> {
    RECORDING.get().filter(|_| !FORKED.load(Relaxed))
}

/// Runs `work` if a profile is being recorded, unless the profiler's own work has led here.
pub fn with_heap(work: impl FnOnce(&'static Heap)) {
    if let Some(recording) = recording() {
        unseen(|was_inside| {
            if !was_inside {
                work(&recording.heap);
            }
        });
    }
}

/// Runs the profiler's own work such that the program cannot tell: on another stack, with `errno` and its flags kept,
/// and with its signal handlers postponed, as one that jumped away would leave our locks held. What `work` allocates is
/// not recorded. It is told whether the thread was in the profiler already.
pub fn unseen<T>(work: impl FnOnce(bool) -> T) -> T {
    farside_critical::run(|| {
        let inside = Inside::enter();
        work(inside.is_none())
    })
}

/// Marks this thread as inside the profiler, so that the profiler's own allocations are not recorded.
pub struct Inside(());

impl Inside {
    /// `None` if it is inside already.
    pub fn enter() -> Option<Self> {
        (!INSIDE.replace(true)).then(|| Self(()))
    }
}

impl Drop for Inside {
    fn drop(&mut self) {
        INSIDE.set(false);
    }
}
