//! Where the program has heap that the kernel or the C library gave it, so that a sync can copy that too.
//!
//! That is what a child allocates while it is small, and in any process the large private mappings that cannot be far. A forked child
//! inherits the list with the memory. A range may include pages that are free, as a sync looks only at those that hold bytes.

use std::cell::Cell;
use std::ffi::c_void;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard, PoisonError};

use farside_abi::PAGE_BYTES;
use rangemap::RangeSet;

use crate::c_library::glibc;
use crate::state::mode::Mode;
use crate::state::thread::Thread;

static RANGES: Mutex<Option<RangeSet<usize>>> = Mutex::new(None);
/// How often a range has been forgotten.
static REMOVALS: AtomicUsize = AtomicUsize::new(0);
/// A mapping may be missing from the list.
static HAS_GAPS: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// The start and the end of the range that this thread last added to, and the removals until then. Most blocks lie there too.
    static LATEST: Cell<[usize; 3]> = const { Cell::new([0; 3]) };
}

/// Keeps the list from changing, as a fork must.
pub(crate) type Held = MutexGuard<'static, Option<RangeSet<usize>>>;

/// Call it inside the runtime.
pub(crate) fn hold() -> Held {
    RANGES.lock().unwrap_or_else(PoisonError::into_inner)
}

fn with_ranges<T>(work: impl FnOnce(&mut RangeSet<usize>) -> T) -> T {
    Thread::current().inside(|| work(hold().get_or_insert_default()))
}

/// `None` if there is nothing to keep track of.
fn pages_around(start: usize, bytes: usize) -> Option<Range<usize>> {
    let end = start.checked_add(bytes)?.checked_next_multiple_of(PAGE_BYTES)?;
    (bytes > 0 && matches!(Mode::get(), Mode::Far | Mode::Forked)).then_some(start - start % PAGE_BYTES..end)
}

/// Adds what a small child has mapped by bare instructions, and says whether the list is then whole. Call it before a sync, and before the list is
/// passed on to a child or a worker.
pub(crate) fn complete() -> bool {
    if Mode::get() == Mode::Forked && !with_ranges(|ranges| farside_gate::unseen_mappings(|it| ranges.insert(it))) {
        HAS_GAPS.store(true, SeqCst);
    }
    !HAS_GAPS.load(SeqCst)
}

pub(crate) fn all() -> Vec<Range<usize>> {
    with_ranges(|ranges| ranges.iter().cloned().collect())
}

pub(crate) fn contains(address: usize) -> bool {
    with_ranges(|ranges| ranges.contains(&address))
}

/// Call it before the program is given these bytes.
pub(crate) fn add(start: usize, bytes: usize) {
    let ([known_start, known_end, removals], Some(pages)) = (LATEST.get(), pages_around(start, bytes)) else { return };
    if pages.start < known_start || known_end < pages.end || removals != REMOVALS.load(SeqCst) {
        with_ranges(|ranges| {
            ranges.insert(pages);
            ranges.get(&start).inspect(|whole| LATEST.set([whole.start, whole.end, REMOVALS.load(SeqCst)]));
        });
    }
}

/// Call it before these bytes are unmapped, after which another thread may be given their addresses.
/// Returns the parts that were listed.
pub(crate) fn remove(start: usize, bytes: usize) -> Vec<Range<usize>> {
    let Some(pages) = pages_around(start, bytes) else { return Vec::new() };
    with_ranges(|ranges| {
        REMOVALS.fetch_add(1, SeqCst);
        let parts = ranges.overlapping(&pages).map(|it| it.start.max(pages.start)..it.end.min(pages.end)).collect();
        ranges.remove(pages);
        parts
    })
}

/// # Safety
/// `block` is a live one of the C library's, or null.
pub(crate) unsafe fn add_block(block: *mut c_void) {
    // SAFETY: passed on to the caller.
    add(block.addr(), unsafe { glibc::usable_bytes(block) });
}

/// Call it before the block is freed or resized. Only one that has a mapping of its own takes its pages with it.
///
/// # Safety
/// As for [`add_block`].
pub(crate) unsafe fn remove_block(block: *mut c_void) {
    // SAFETY: passed on to the caller.
    unsafe {
        if glibc::has_own_mapping(block) {
            Thread::current().inside(|| drop(remove(block.addr(), glibc::usable_bytes(block))));
        }
    }
}
