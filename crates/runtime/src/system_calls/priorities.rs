//! The C library's functions that change one thread's priority, or its user for files.
//!
//! Our threads inherit these from whichever thread starts them, and could not take a priority back. So a dormant step starts them first.

use std::ffi::{CStr, c_long};

use rustix::process::{getgid, getuid};

use super::transfers::stand_ins;
use crate::c_library::symbols::look_up;
use crate::job::{self, dormancy};

stand_ins! {
    nice c"nice": (step) => expect(libc::SYS_setpriority, step);
    setpriority c"setpriority": (kind, who, niceness) => expect(libc::SYS_setpriority, kind);
    sched_setscheduler c"sched_setscheduler", pthread_setschedparam c"pthread_setschedparam":
        (thread, policy, parameters) => expect(libc::SYS_sched_setscheduler, thread);
    sched_setparam c"sched_setparam", pthread_setschedprio c"pthread_setschedprio":
        (thread, priority) => expect(libc::SYS_sched_setparam, thread);
    setfsuid c"setfsuid": (user) => expect(libc::SYS_setfsuid, user);
    setfsgid c"setfsgid": (group) => expect(libc::SYS_setfsgid, group);
}

/// Whether the call with this number is one of this module's.
pub(super) const fn is_watched(number: c_long) -> bool {
    matches!(
        number,
        libc::SYS_setpriority
            | libc::SYS_sched_setscheduler
            | libc::SYS_sched_setparam
            | libc::SYS_sched_setattr
            | libc::SYS_setfsuid
            | libc::SYS_setfsgid
    )
}

/// Call it before a call with this `number` and `first` argument. It serves none, and so gives `None`.
pub(super) fn expect(number: c_long, first: usize) -> Option<c_long> {
    let is_other_than =
        |own: u32| ![own, u32::MAX].contains(&farside_gate::Call::new(0, &[first]).int(0).cast_unsigned());
    match number {
        _ if !is_watched(number) => {}
        _ if !dormancy::is_dormant() => dormancy::await_start(),
        libc::SYS_setfsuid if is_other_than(getuid().as_raw()) => job::expect_loss_of_rights(),
        libc::SYS_setfsgid if is_other_than(getgid().as_raw()) => job::expect_loss_of_rights(),
        libc::SYS_setfsuid | libc::SYS_setfsgid => {}
        _ => job::expect_change_beside_threads(),
    }
    None
}
