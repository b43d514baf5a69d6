//! The C library's list of fork handlers, which it allocates once that is long.
//!
//! Where the library's code cannot be changed, a child is served only by our handler, and reads the list before that. So the list must be
//! there. It is allocated locally. If the executable has its own `malloc`, the library's calls of that are watched, to find the list and keep it mapped.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use farside_abi::PAGE_BYTES;

use crate::c_library::glibc;
use crate::c_library::symbols::{self, Library};
use crate::state::thread::Thread;

pub(super) type Handler = extern "C" fn();

/// The executable's `malloc` and `realloc`.
static ALLOCATOR: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; _];
/// Its start and its size. The library holds one lock while it changes the list, and while it forks.
static LIST: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; _];

thread_local!(static IS_REGISTERING: Cell<bool> = const { Cell::new(false) });

#[unsafe(no_mangle)]
pub(super) unsafe extern "C" fn __register_atfork(
    before: Option<Handler>,
    parent: Option<Handler>,
    child: Option<Handler>,
    library: *mut c_void,
) -> c_int {
    type Register = unsafe extern "C" fn(Option<Handler>, Option<Handler>, Option<Handler>, *mut c_void) -> c_int;
    // SAFETY: that is its signature, and the caller's contract is passed on.
    let register = || unsafe { glibc::next!(c"__register_atfork" as Register)(before, parent, child, library) };
    IS_REGISTERING.set(true);
    (Thread::current().locally(register), IS_REGISTERING.set(false)).0
}

/// Call it before the program runs.
pub(super) fn watch_allocations() {
    extern "C" fn malloc(bytes: usize) -> usize {
        // SAFETY: that is its signature.
        note(
            unsafe { std::mem::transmute::<usize, extern "C" fn(usize) -> usize>(ALLOCATOR[0].load(SeqCst)) }(bytes),
            bytes,
        )
    }
    extern "C" fn realloc(old: usize, bytes: usize) -> usize {
        // SAFETY: likewise.
        note(
            unsafe { std::mem::transmute::<usize, extern "C" fn(usize, usize) -> usize>(ALLOCATOR[1].load(SeqCst)) }(
                old, bytes,
            ),
            bytes,
        )
    }
    let (glibc, watchers) = (Library::glibc(), [(c"malloc", malloc as *const ()), (c"realloc", realloc as *const ())]);
    for ((name, watcher), place) in watchers.into_iter().zip(&ALLOCATOR) {
        place.store(symbols::first(name), SeqCst);
        if Library::executable().contains(place.load(SeqCst)) {
            glibc.bindings_of(name).for_each(|(word, ..)| _ = glibc.overwrite(word, watcher.addr()));
        }
    }
}

fn note(block: usize, bytes: usize) -> usize {
    if IS_REGISTERING.get() && block != 0 {
        LIST.iter().zip([block, bytes]).for_each(|(place, word)| place.store(word, SeqCst));
    }
    block
}

/// Those of the list, if it has been watched for.
pub(super) fn pages() -> impl Iterator<Item = usize> {
    let [start, bytes] = LIST.each_ref().map(|word| word.load(SeqCst));
    (start - start % PAGE_BYTES..start + bytes).step_by(PAGE_BYTES)
}
