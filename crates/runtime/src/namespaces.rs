//! The kernel lets only a process with one thread enter a user or mount namespace, and says no more than `EINVAL` to any other.

use std::ffi::c_int;

use crate::glibc::{errno, next, say};
use crate::job::{JOB, Job};
use crate::thread::Thread;

#[unsafe(no_mangle)]
extern "C" fn unshare(flags: c_int) -> c_int {
    // SAFETY: that is its signature.
    explained(unsafe { next!(c"unshare" as extern "C" fn(c_int) -> c_int) }(flags), flags & libc::CLONE_NEWUSER != 0)
}

#[unsafe(no_mangle)]
extern "C" fn setns(namespace: c_int, kinds: c_int) -> c_int {
    // SAFETY: that is its signature.
    let result = unsafe { next!(c"setns" as extern "C" fn(c_int, c_int) -> c_int) }(namespace, kinds);
    explained(result, kinds & (libc::CLONE_NEWUSER | libc::CLONE_NEWNS) != 0)
}

fn explained(result: c_int, needs_one_thread: bool) -> c_int {
    if result < 0 && errno() == libc::EINVAL && needs_one_thread && JOB.get().is_some_and(Job::is_this_process) {
        Thread::current().inside(|| {
            say("a process with far memory has several threads, and so cannot enter this namespace. Put this wrapper \
                 before `farside run`, or FARSIDE_CHILDREN=local before this step");
        });
    }
    result
}
