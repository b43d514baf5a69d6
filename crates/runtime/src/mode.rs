//! What kind of process this is.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, Ordering};

use farside_heap::Heap;

use crate::backing::FarMemory;

/// It is set at start-up, and changes only in a forked child.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Mode {
    /// Not started by `farside run`: everything is glibc's, at glibc's speed.
    Plain,
    /// A job: the program allocates from the far heap.
    Far,
    /// An instrumented program under `farside tune`: glibc allocates, and the profiler is told.
    Profiling,
    /// A job's forked child. It allocates from glibc, and the heap's blocks that it inherited are never freed.
    Forked,
}

static MODE: AtomicU8 = AtomicU8::new(Mode::Plain as u8);

/// The heap of a job, and of its forked children.
pub(crate) static HEAP: OnceLock<Heap<FarMemory>> = OnceLock::new();

impl Mode {
    #[inline]
    pub(crate) fn get() -> Self {
        match MODE.load(Ordering::Acquire) {
            0 => Self::Plain,
            1 => Self::Far,
            2 => Self::Profiling,
            _ => Self::Forked,
        }
    }

    pub(crate) fn set(self) {
        MODE.store(self as u8, Ordering::Release);
    }
}

/// The heap, if `address` is in it.
#[inline]
pub(crate) fn heap_of(address: usize) -> Option<&'static Heap<FarMemory>> {
    HEAP.get().filter(|heap| heap.contains(address))
}
