//! The pages that the heap has given up, and of which a hook on `munmap` has yet to hear.
//!
//! The heap gives pages up under its locks, where no hook may run. So they are listed here, and reported later.

use std::ops::Range;

use farside_shelter::PerProcess;
use rangemap::RangeMap;
use rustix_futex_sync::Mutex;

#[derive(Default)]
struct Backlog {
    /// Each range has the number of its latest entry.
    pages: RangeMap<usize, u64>,
    last_entry: u64,
}

/// Use it inside the runtime.
static BACKLOG: PerProcess<Mutex<Backlog>> = PerProcess::empty();

/// Whether a library has written a jump over our `munmap`.
#[inline]
pub(crate) fn is_hooked() -> bool {
    unsafe extern "C" {
        fn __real_munmap(address: usize, bytes: usize) -> std::ffi::c_int;
        fn __wrap_munmap();
    }
    // SAFETY: both copies begin with the same instruction, of four bytes.
    let first_bytes = |function: *const ()| unsafe { function.cast::<[u8; 4]>().read_volatile() };
    first_bytes(__real_munmap as _) != first_bytes(__wrap_munmap as _)
}

/// Call it before the heap may replace these pages.
pub(crate) fn add(pages: &Range<usize>) {
    if is_hooked() && !pages.is_empty() {
        let mut backlog = BACKLOG.lock();
        backlog.last_entry += 1;
        let entry = backlog.last_entry;
        backlog.pages.insert(pages.clone(), entry);
    }
}

/// All that is listed, and the number of the latest entry.
pub(crate) fn list() -> (Vec<Range<usize>>, u64) {
    let backlog = BACKLOG.lock();
    (backlog.pages.iter().map(|(pages, _)| pages.clone()).collect(), backlog.last_entry)
}

/// Call it once the hook has heard of a [`list`]. Pages that have been given up again since then stay listed.
pub(crate) fn forget_up_to(last_entry: u64) {
    let mut backlog = BACKLOG.lock();
    backlog.pages = std::mem::take(&mut backlog.pages).into_iter().filter(|&(_, entry)| entry > last_entry).collect();
}
