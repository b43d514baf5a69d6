//! The destructors of the runtime's own `thread_local!` variables.
//!
//! glibc records each with `calloc` when its variable is first used. That may be under a lock that a fault needs, or
//! inside the `mmap` of a program's own allocator, which is then entered twice. So ours are recorded here instead.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::mem::ManuallyDrop;
use std::ptr::NonNull;
use std::sync::LazyLock;

use crate::c_library::caller::Caller;
use crate::c_library::glibc::next;
use crate::state::thread::{ExitKey, Thread};

type Destructor = unsafe extern "C" fn(*mut c_void);
type Pending = Vec<(Destructor, *mut c_void)>;

thread_local! {
    static PENDING: ManuallyDrop<Cell<Pending>> = const { ManuallyDrop::new(Cell::new(Vec::new())) };
}

static KEY: LazyLock<ExitKey> = LazyLock::new(|| ExitKey::new(thread_ended));

/// Takes one of the first few keys, which are the only ones that glibc sets without allocating.
pub(crate) fn prepare() {
    LazyLock::force(&KEY);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __cxa_thread_atexit_impl(
    destructor: Destructor,
    object: *mut c_void,
    library: *mut c_void,
) -> c_int {
    type Register = unsafe extern "C" fn(Destructor, *mut c_void, *mut c_void) -> c_int;
    if !Caller(destructor as usize).is_runtime() {
        // SAFETY: the caller's contract is passed on.
        return unsafe { next!(c"__cxa_thread_atexit_impl" as Register)(destructor, object, library) };
    }
    with_pending(|pending| pending.push((destructor, object)));
    KEY.arm(NonNull::dangling());
    0
}

extern "C" fn thread_ended(_: *mut c_void) {
    farside_sections::end_fault_handler();
    run();
}

/// Runs this thread's destructors, newest first. `exit` does not end a thread, so it has to call this.
pub(crate) fn run() {
    while let Some((destructor, object)) = with_pending(Vec::pop) {
        // SAFETY: this is the call that was asked for, and it is made once.
        Thread::current().inside(|| unsafe { destructor(object) });
    }
}

fn with_pending<T>(change: impl FnOnce(&mut Pending) -> T) -> T {
    PENDING.with(|cell| {
        let mut pending = cell.take();
        let result = change(&mut pending);
        if !pending.is_empty() {
            cell.set(pending);
        }
        result
    })
}
