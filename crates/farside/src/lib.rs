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
/// If some write could not be saved twice, as when only one lender is left.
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
        return if is_in_a_job() { sync_from_outside() } else { Ok(()) };
    }
    // SAFETY: `farside.h` gives the symbol this signature.
    let farside_sync = unsafe { mem::transmute::<*mut c_void, extern "C" fn() -> c_int>(symbol) };
    match farside_sync() {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// A job answers this advice for all of its descendants, and no kernel knows it.
fn ask_the_job(question: usize) -> io::Result<c_int> {
    loop {
        // SAFETY: it names no bytes.
        match unsafe { libc::madvise(question as *mut c_void, 0, c_int::from_be_bytes(*b"FARS")) } {
            -1 if io::Error::last_os_error().kind() == io::ErrorKind::Interrupted => {}
            -1 => return Err(io::Error::last_os_error()),
            answer => return Ok(answer),
        }
    }
}

fn sync_from_outside() -> io::Result<()> {
    ask_the_job(21).map(drop)
}

fn is_in_a_job() -> bool {
    matches!(ask_the_job(20), Ok(1))
}
