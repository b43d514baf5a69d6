//! What kind of process this is.

use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};

use farside_heap::Heap;
use farside_shelter::Latest;

use crate::state::backing::FarMemory;

/// It is set at start-up, and changes only in a child.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Mode {
    /// Not started by `farside run`: everything is glibc's, at glibc's speed.
    Plain,
    /// A job: the program allocates from the far heap.
    Far,
    /// An instrumented program under `farside tune`: glibc allocates, and the profiler is told.
    Profiling,
    /// A job's forked child or dormant step, which has no thread of ours. It allocates from glibc. Blocks that it has inherited are never freed.
    Forked,
}

static MODE: AtomicU8 = AtomicU8::new(Mode::Plain as u8);

/// This process's heap; or, in a forked child that has none, its parent's.
pub(crate) static HEAP: Latest<Heap<FarMemory>> = Latest::empty();

/// The far addresses from here on are the program's own.
static GIVEN_UP: AtomicUsize = AtomicUsize::new(usize::MAX);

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

/// The heap that `address` is in, which may be an inherited one.
#[inline]
pub(crate) fn heap_of(address: usize) -> Option<&'static Heap<FarMemory>> {
    let latest = HEAP.get().filter(|_| address < GIVEN_UP.load(Ordering::Relaxed));
    std::iter::successors(latest, |heap| heap.backing().older).find(|heap| heap.contains(address))
}

/// False if that has been done already.
pub(crate) fn give_up_addresses_from(start: usize) -> bool {
    GIVEN_UP.compare_exchange(usize::MAX, start, Ordering::Relaxed, Ordering::Relaxed).is_ok()
}

/// Whether `address` is in the far memory that this process's own cache serves.
pub(crate) fn is_own(address: usize) -> bool {
    Mode::get() == Mode::Far && HEAP.get().is_some_and(|heap| heap.contains(address))
}
