//! The optional API for Rust programs that run on far memory.
//!
//! A program needs none of it: built with `cargo farside` and started with `farside run`, its heap is far, and
//! survives the death of any one lender. This crate only lets it ask *when* its writes are safe.
//!
//! It links nothing of Farside, so a program that uses it still builds with plain `cargo`, as a local one.

use std::ffi::{c_int, c_void};
use std::{io, mem};

/// Returns once every heap write that happened before the call is on two lenders.
///
/// A program that was not started by `farside run` has no far memory, and returns at once.
///
/// # Errors
///
/// If some write could not be saved twice, as when only one lender is left, or in a job's child that runs in local memory.
///
/// # Examples
///
/// ```
/// let totals = vec![1_u64; 1 << 20];
/// farside::sync()?;
/// # drop(totals);
/// # Ok::<(), std::io::Error>(())
/// ```
pub fn sync() -> io::Result<()> {
    // SAFETY: the name is a C string.
    let symbol = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"farside_sync".as_ptr()) };
    if symbol.is_null() {
        return if is_in_a_job() { Err(io::Error::from_raw_os_error(libc::ENOTSUP)) } else { Ok(()) };
    }
    // SAFETY: `farside.h` gives the symbol this signature.
    let farside_sync = unsafe { mem::transmute::<*mut c_void, extern "C" fn() -> c_int>(symbol) };
    match farside_sync() {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// A job answers this advice for all of its descendants, and no kernel knows it.
fn is_in_a_job() -> bool {
    // SAFETY: it names no bytes.
    let answer = unsafe { libc::madvise(20 as *mut c_void, 0, c_int::from_be_bytes(*b"FARS")) };
    // Only a call that is stopped can be interrupted.
    answer == 1 || answer < 0 && std::io::Error::last_os_error().kind() == std::io::ErrorKind::Interrupted
}
