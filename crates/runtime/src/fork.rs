//! `fork` in a job.

use std::io;

use crate::mode::Mode;
use crate::thread::Thread;

/// Has the handlers called around every `fork`.
pub(crate) fn watch() -> io::Result<()> {
    // SAFETY: the handlers live as long as the process.
    match unsafe { libc::pthread_atfork(None, None, Some(in_child)) } {
        0 => Ok(()),
        error => Err(io::Error::from_raw_os_error(error)),
    }
}

extern "C" fn in_child() {
    Mode::Forked.set();
    Thread::current().leave_heap(false);
    crate::descriptors::close_sheltered();
}
