//! Timers on a thread's processor time, by which the runtime interrupts a program that makes no call.
//!
//! The kernel sends such a signal only as the thread returns to its own code, so no call fails with `EINTR`. It is the C library's own
//! signal, which programs cannot block or handle. A `fork` or an `exec` ends all timers.

use std::ffi::{c_int, c_long};
use std::time::Duration;

use farside_gate::{Call, bypass};

pub(crate) const CALLS: [c_long; 3] = [libc::SYS_timer_create, libc::SYS_timer_settime, libc::SYS_timer_delete];
/// glibc's `SIGSETXID`.
const SIGNAL: c_int = 33;

#[derive(Clone, Copy)]
pub(crate) struct CpuTimer(usize);

impl CpuTimer {
    pub(crate) fn new(thread: libc::pid_t) -> Option<Self> {
        // The kernel's `MAKE_THREAD_CPUCLOCK(thread, CPUCLOCK_SCHED)`.
        let (clock, mut timer) = ((!thread << 3 | 6).cast_unsigned() as usize, 0_u32);
        // SAFETY: zeros are a valid event, and the kernel writes only the timer's number.
        unsafe {
            let mut event: libc::sigevent = std::mem::zeroed();
            (event.sigev_signo, event.sigev_notify, event.sigev_notify_thread_id) =
                (SIGNAL, libc::SIGEV_THREAD_ID, thread);
            let arguments = [clock, (&raw const event).expose_provenance(), (&raw mut timer).expose_provenance()];
            bypass(&Call::new(libc::SYS_timer_create, &arguments)).ok().map(|_| Self(timer as usize))
        }
    }

    /// Has the signal come after each `period` from now on.
    pub(crate) fn set(self, period: Duration) {
        let setting = [[period.as_secs(), period.subsec_nanos().into()]; 2];
        // SAFETY: the timer is ours, and the kernel only reads the setting.
        let _ =
            unsafe { bypass(&Call::new(libc::SYS_timer_settime, &[self.0, 0, setting.as_ptr().expose_provenance()])) };
    }

    pub(crate) fn delete(self) {
        // SAFETY: the timer is ours.
        let _ = unsafe { bypass(&Call::new(libc::SYS_timer_delete, &[self.0])) };
    }
}
