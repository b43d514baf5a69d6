//! The kernel lets only a process with one thread enter a namespace of users, mounts or time, and says no more than `EINVAL` to any other.

use std::ffi::c_int;

use farside_gate::{Call, bypass};

use crate::c_library::glibc::say;
use crate::job::{JOB, Job};
use crate::spawning::retreat::retreat_or_step_down;
use crate::state::thread::Thread;

pub(super) const FOR_ONE_THREAD: c_int =
    libc::CLONE_NEWUSER | libc::CLONE_THREAD | libc::CLONE_SIGHAND | libc::CLONE_VM;

/// Makes an `unshare` or `setns` that our threads could be in the way of. `None` for any other call.
///
/// # Safety
/// Whatever the call itself requires.
pub(crate) unsafe fn make(call: &Call) -> Option<Result<usize, c_int>> {
    (call.number == libc::SYS_setns || call.number == libc::SYS_unshare && call.int(0) & FOR_ONE_THREAD != 0).then(|| {
        // SAFETY: passed on to the caller. A call that has failed has changed nothing.
        let attempt = || unsafe { bypass(call) };
        match attempt() {
            Err(libc::EINVAL | libc::EUSERS) if retreat_or_step_down() => attempt(),
            Err(error @ (libc::EINVAL | libc::EUSERS)) if JOB.get().is_some_and(Job::is_this_process) => {
                Thread::current().inside(|| {
                    say("a process with far memory has several threads, and so cannot enter a namespace of users, mounts \
                         or time. Put this wrapper before `farside run`, or make it a step of a script");
                });
                Err(error)
            }
            result => result,
        }
    })
}
