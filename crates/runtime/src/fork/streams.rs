//! Open streams. In the child, `fork` resets the lock of each before it calls any handler, and so before far memory can
//! be fetched there.
//!
//! So a `FILE` is allocated locally, though its buffer is not. One that is far all the same, because the C library made
//! it for itself or the program has its own `malloc`, is made present for the fork.

use std::ffi::{c_char, c_void};
use std::sync::{Mutex, PoisonError};

use farside_cache::Wire;
use libc::FILE;

use crate::c_library::glibc::next;
use crate::job::wires::keep_writable;
use crate::state::thread::Thread;

type Text = *const c_char;

/// `cookie_io_functions_t`.
#[repr(C)]
struct Callbacks([*const c_void; 4]);

macro_rules! open_locally {
    ($($name:ident = $symbol:literal($($argument:ident: $type:ty),*);)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> *mut FILE {
            // SAFETY: that is its signature, and the caller's contract is passed on.
            Thread::current().locally(|| unsafe { next!($symbol as unsafe extern "C" fn($($type),*) -> *mut FILE)($($argument),*) })
        }
    )*};
}

// `fopen` and `fdopen` are in `transfers`.
open_locally! {
    popen = c"popen"(command: Text, mode: Text);
    tmpfile = c"tmpfile"();
    tmpfile64 = c"tmpfile64"();
    fmemopen = c"fmemopen"(buffer: *mut c_void, bytes: usize, mode: Text);
    fopencookie = c"fopencookie"(cookie: *mut c_void, mode: Text, callbacks: Callbacks);
}

/// Where a `FILE` points to its lock, and the size of that. `<bits/types/struct_FILE.h>` has the first.
const LOCK_POINTER_OFFSET: usize = 136;
const LOCK_BYTES: usize = 16;

unsafe extern "C" {
    fn _IO_list_lock();
    fn _IO_list_unlock();
    fn _IO_list_resetlock();
    fn _IO_iter_begin() -> *mut FILE;
    fn _IO_iter_next(stream: *mut FILE) -> *mut FILE;
}

/// Used only under the list's lock.
static HELD: Mutex<Vec<Wire>> = Mutex::new(Vec::new());

/// Locks the list of streams, as `fork` is about to, and keeps every stream mapped, and the list of [handlers](super::handlers).
pub(super) fn hold() {
    // SAFETY: the lock is recursive, and the streams on the list stay there while it is held.
    Thread::current().inside(|| unsafe {
        _IO_list_lock();
        let (mut wires, mut stream) =
            (Vec::from_iter(super::handlers::pages().filter_map(keep_writable)), _IO_iter_begin());
        while !stream.is_null() {
            let lock_pointer = stream.byte_add(LOCK_POINTER_OFFSET).cast::<*const u8>();
            let lock = lock_pointer.read();
            let parts =
                [stream.cast_const().cast(), lock_pointer.cast_const().cast(), lock, lock.wrapping_add(LOCK_BYTES - 1)];
            wires.extend(parts.into_iter().filter_map(|part| keep_writable(part.addr())));
            stream = _IO_iter_next(stream);
        }
        // A child has its parent's wires here, which are not its own to drop.
        std::mem::forget(std::mem::replace(&mut *HELD.lock().unwrap_or_else(PoisonError::into_inner), wires));
    });
}

/// Undoes `hold`, in the child. `fork` does that itself only if the parent has ever had a second thread, which a dormant step may not.
pub(super) fn reset() {
    // SAFETY: there is only this thread.
    unsafe { _IO_list_resetlock() };
}

/// Undoes `hold`, in the parent.
pub(super) fn release() {
    Thread::current().inside(|| {
        drop(std::mem::take(&mut *HELD.lock().unwrap_or_else(PoisonError::into_inner)));
        // SAFETY: this thread has locked it.
        unsafe { _IO_list_unlock() };
    });
}
