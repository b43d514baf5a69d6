//! Tells an allocator that memory is not overcommitted, which is true of far memory.
//!
//! Otherwise mimalloc opens a gigabyte that it hardly touches, and the lenders must hold all of it. It asks by a plain `open` through
//! `syscall`. jemalloc asks with `O_CLOEXEC`, and gets the machine's answer: it opens little ahead, and would map anew for every extent.
//! See journal/fleet-what-an-operator-sees-of-dead-and-refused-jobs.md.

use std::ffi::{CStr, c_int};
use std::os::fd::AsRawFd;

use farside_gate::{Call, bypass};
use rustix::pipe::{PipeFlags, pipe_with};

use crate::state::mode::Mode;

const SETTING: &CStr = c"/proc/sys/vm/overcommit_memory";
const NEVER: &[u8] = b"2\n";

/// Puts a pipe with that answer in the place of `file`, if that is the setting. If it fails, the machine's answer stands.
///
/// # Safety
/// `call` is an `open` that has just returned `file`.
pub(super) unsafe fn deny(call: &Call, file: c_int) {
    // SAFETY: the kernel has read that path.
    let is_setting = || unsafe { CStr::from_ptr(call.arguments[0] as _) } == SETTING;
    if (Mode::get() == Mode::Far || crate::job::dormancy::is_dormant())
        && call.int(1) == libc::O_RDONLY
        && is_setting()
        && let Ok((answer, feed)) = pipe_with(PipeFlags::CLOEXEC)
        && rustix::io::write(feed, NEVER).is_ok()
    {
        let numbers = [answer.as_raw_fd(), file].map(|number| number.cast_unsigned() as usize);
        // SAFETY: the program has not been given `file` yet.
        let _ = unsafe { bypass(&Call::new(libc::SYS_dup2, &numbers)) };
    }
}
