//! Telling *crash reporters* from the other handlers of faults.
//!
//! A fault's handler may read what a loop has stored, change what it has loaded, jump out of it, or have another thread do so. So it
//! costs a job its buffers. A reporter prints a backtrace and raises the signal again, and is known by its library.
//! See `journal/crash-reporters-keep-their-buffers.md`.

use std::ffi::c_int;

use crate::c_library::symbols::Library;

/// The libraries whose only handler is a reporter: gfortran's, Open MPI's, and UCX beneath that.
const REPORTING_LIBRARIES: [&str; 3] = ["libgfortran", "libopen-pal", "libucs"];

/// Whether the function at this address, set with these flags, is a reporter.
pub(super) fn is_reporter(handler: usize, flags: c_int) -> bool {
    let library = Library::around(handler);
    // A version follows the name, or in a wheel a hash.
    let is_named = |stem: &str| {
        matches!(library.name().and_then(|name| name.to_bytes().strip_prefix(stem.as_bytes())), Some([b'.' | b'-', ..]))
    };
    // An executable that embeds Python may have handlers of its own.
    let is_python = is_named("libpython3")
        || library.defines(c"Py_BytesMain")
            && Library::executable().contains(handler)
            && crate::job::program_name().starts_with("python");
    // Only `faulthandler` gives that flag. The handler of Python's `signal` has the main thread run the program's code.
    is_python && flags & libc::SA_NODEFER != 0 || REPORTING_LIBRARIES.into_iter().any(is_named)
}
