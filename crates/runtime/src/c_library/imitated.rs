//! Says which functions tuned code may replace by the runtime's imitations, which work on sectors.
//!
//! A program may bring its own `pthread_mutex_lock` or `memcmp`, by `--wrap`, in a library or by `LD_PRELOAD`. So tuned code
//! uses an imitation only if the function that it would have called has the address that is given here.

use std::sync::atomic::Ordering::Relaxed;

use farside_sections::IMITATED;

use crate::c_library::symbols;

/// Call it before any of the program's code runs.
pub(crate) fn find() {
    // The runtime stands in for the mutex functions, and passes each call on to the next definition.
    let addresses = [
        (c"pthread_mutex_lock", (libc::pthread_mutex_lock as *const ()).addr()),
        (c"pthread_mutex_unlock", (libc::pthread_mutex_unlock as *const ()).addr()),
        (c"memcmp", symbols::next(c"memcmp")),
        (c"memchr", symbols::next(c"memchr")),
    ];
    for (entry, (name, address)) in IMITATED.iter().zip(addresses) {
        entry.store(if symbols::is_defined_later(name) { 0 } else { address }, Relaxed);
    }
}
