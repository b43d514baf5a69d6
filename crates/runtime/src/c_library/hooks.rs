//! Libraries that hook our `munmap` by changing its code, as Open MPI does.
//!
//! Such a library registers pages with a network card, and uses a registration until its hook hears that the pages have gone. Under
//! glibc's allocator it hears of them all. So it is told of every page that may have been replaced, before `malloc` hands that out again.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use farside_abi::PAGE_BYTES;

use crate::c_library::glibc::{self, next};
use crate::state::hook_backlog::{self, is_hooked};
use crate::state::thread::Thread;

unsafe extern "C" {
    fn __real_munmap(address: usize, bytes: usize) -> c_int;
}

/// Whether glibc has been told not to trim its heaps.
static KEEPS_PAGES: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// The hook may allocate and free. It is not called again for that, which might never end.
    static IS_REPORTING: Cell<bool> = const { Cell::new(false) };
}

/// Calls the hook for the pages that `bytes` touch. The address is not a page's, so the `munmap` that the hook goes on to make just fails.
#[cold]
fn call_hook(bytes: Range<usize>) {
    let (start, errno) = (bytes.start - bytes.start % PAGE_BYTES - 1, glibc::errno());
    // SAFETY: a hook has the function's signature.
    unsafe { __real_munmap(start, bytes.end - start) };
    glibc::set_errno(errno);
}

/// Call it before a block is resized or freed that may take its pages with it.
pub(crate) fn report_block(block: usize, bytes: impl FnOnce() -> usize) {
    if is_hooked() && !IS_REPORTING.replace(true) {
        call_hook(block..block + bytes());
        IS_REPORTING.set(false);
    }
}

/// Reports the [backlog](hook_backlog). Call it before the program gets a block that was in no thread's cache.
///
/// A range stays listed until the hook has returned, so no thread goes on before that, and none has to wait for another's hook.
pub(crate) fn report_backlog() {
    if !is_hooked() || IS_REPORTING.replace(true) {
        return;
    }
    let thread = Thread::current();
    let (backlog, last_entry) = thread.inside(hook_backlog::list);
    if !backlog.is_empty() {
        backlog.iter().cloned().for_each(call_hook);
        thread.inside(|| {
            drop(backlog);
            hook_backlog::forget_up_to(last_entry);
        });
    }
    IS_REPORTING.set(false);
}

/// Call it before one of glibc's blocks is resized or freed. glibc's own calls do not come by our `munmap`.
///
/// # Safety
/// `block` is a live one of glibc's, or null.
#[inline]
pub(crate) unsafe fn report_glibc_block(block: *mut c_void) {
    if !is_hooked() {
        return;
    }
    // SAFETY: that is its signature, and the rest is passed on to the caller.
    unsafe {
        // Nobody can foresee which `free` trims glibc's heap, so none may.
        if !KEEPS_PAGES.load(Relaxed) {
            let set_option = next!(c"mallopt" as unsafe extern "C" fn(c_int, c_int) -> c_int);
            glibc::undisturbed(|| set_option(libc::M_TRIM_THRESHOLD, -1));
            KEEPS_PAGES.store(true, Relaxed);
        }
        if glibc::has_own_mapping(block) || glibc::is_in_later_heap(block) {
            report_block(block.addr(), || glibc::usable_bytes(block));
        }
    }
}

/// Call it after the program's `mallopt`, which may have let glibc trim again.
pub(crate) fn note_new_option() {
    KEEPS_PAGES.store(false, Relaxed);
}

/// Call it after `malloc_trim`, which may have dropped any free page of glibc's.
pub(crate) fn report_all_pages() {
    const ALL_ADDRESSES_BYTES: usize = 1 << 47;
    report_block(PAGE_BYTES, || ALL_ADDRESSES_BYTES - 2 * PAGE_BYTES);
}
