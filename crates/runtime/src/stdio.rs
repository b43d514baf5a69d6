//! Keeps each `FILE` local, though not its buffer.
//!
//! In the child, `fork` resets the lock of every open stream before it calls any handler, and so before far memory can
//! be fetched there.

use std::ffi::{c_char, c_int, c_void};

use libc::FILE;

use crate::glibc::next;
use crate::thread::Thread;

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

open_locally! {
    fopen = c"fopen"(path: Text, mode: Text);
    fopen64 = c"fopen64"(path: Text, mode: Text);
    fdopen = c"fdopen"(descriptor: c_int, mode: Text);
    popen = c"popen"(command: Text, mode: Text);
    tmpfile = c"tmpfile"();
    tmpfile64 = c"tmpfile64"();
    fmemopen = c"fmemopen"(buffer: *mut c_void, bytes: usize, mode: Text);
    fopencookie = c"fopencookie"(cookie: *mut c_void, mode: Text, callbacks: Callbacks);
}
