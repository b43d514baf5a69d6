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
            Err(error) if call.number == libc::SYS_setns && !enters_alone(call) => Err(error),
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

/// Whether a `setns` names a namespace that only a process with one thread may enter. Any other would fail without our threads too.
fn enters_alone(call: &Call) -> bool {
    const NS_GET_NSTYPE: usize = 0xb703;
    const KINDS: c_int = libc::CLONE_NEWUSER | libc::CLONE_NEWNS | libc::CLONE_NEWTIME;
    let asked = call.int(1);
    // SAFETY: this request takes no pointer.
    match unsafe { bypass(&Call::new(libc::SYS_ioctl, &[call.arguments[0], NS_GET_NSTYPE])) }.map(c_int::try_from) {
        Ok(Ok(kind)) => kind & KINDS != 0 && [0, kind].contains(&asked),
        // It may stand for a process.
        _ => asked & KINDS != 0,
    }
}
