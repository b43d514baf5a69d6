//! Sends a postponed signal to its thread again, so that real-time signals still come once each, and in their order.
//!
//! Such a signal joins the back of its queue. Each of those that it finds there takes the information of the one before, and it takes
//! the last one's.
//!
//! The user's queue may be full. The kernel then accepts only a signal that seems to come from `kill`, forgets its information, and
//! merges it with any that is queued. So such a *reminder* is sent anew after each that overtakes it, and those left over are ignored.

use std::cell::Cell;
use std::ffi::c_int;

use libc::siginfo_t;

/// From this one on, the kernel queues signals of one number instead of merging them.
pub(crate) const FIRST_QUEUED_SIGNAL: c_int = 34;
/// In `si_errno`: this is the queued signal that was sent again.
const SENT_AGAIN: c_int = c_int::MIN;
/// Likewise for a reminder.
const REMINDER: c_int = c_int::MIN + 1;

thread_local! {
    /// The information that is due to the next handler of its signal, while one that was sent again is queued.
    static OVERTAKEN: Cell<Option<siginfo_t>> = const { Cell::new(None) };
    /// Only a reminder was sent for it.
    static IS_REMINDED: Cell<bool> = const { Cell::new(false) };
}

/// Returns false if the signal is lost. It has no `info` if its handler has asked for none; `ask_for_info` changes that.
pub(crate) fn send_again(signal: c_int, info: Option<&mut siginfo_t>, ask_for_info: impl FnOnce()) -> bool {
    let is_first = signal >= FIRST_QUEUED_SIGNAL && OVERTAKEN.get().is_none();
    match info {
        Some(info) if info.si_errno == REMINDER && !IS_REMINDED.get() => true,
        Some(info) if is_first => {
            OVERTAKEN.set(Some(*info));
            info.si_errno = SENT_AGAIN;
            info.si_code != libc::SI_USER && queue(signal, info) || remind(signal)
        }
        Some(info) => queue(signal, info),
        // SAFETY: it takes no pointer.
        None if unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), libc::gettid(), signal) } == 0 => true,
        None if is_first => {
            ask_for_info();
            OVERTAKEN.set(Some(blank(signal)));
            remind(signal)
        }
        None => false,
    }
}

/// Gives a real-time signal the information that is due. Returns false if it is to be ignored. `has_info` says whether the kernel has
/// filled `info`.
#[inline(never)]
pub(crate) fn restore_order(signal: c_int, info: &mut siginfo_t, has_info: fn(c_int) -> bool) -> bool {
    let Some(due) = OVERTAKEN.get().filter(|due| due.si_signo == signal) else {
        return !is_reminder(signal, info, has_info);
    };
    let is_last = if IS_REMINDED.get() {
        // SAFETY: the fields are plain integers.
        info.si_code == libc::SI_USER && unsafe { info.si_pid() } == 0 || !has_info(signal)
    } else if is_reminder(signal, info, has_info) {
        return false;
    } else {
        info.si_errno == SENT_AGAIN
    };
    OVERTAKEN.set((!is_last).then_some(*info));
    *info = due;
    if IS_REMINDED.replace(false) && !is_last {
        remind(signal);
    }
    true
}

fn is_reminder(signal: c_int, info: &siginfo_t, has_info: fn(c_int) -> bool) -> bool {
    info.si_errno == REMINDER && has_info(signal)
}

#[inline(never)]
fn remind(signal: c_int) -> bool {
    let mut reminder = blank(signal);
    reminder.si_errno = REMINDER;
    IS_REMINDED.set(true);
    queue(signal, &reminder)
}

/// What `kill` would send from outside this process's namespace.
fn blank(signal: c_int) -> siginfo_t {
    // SAFETY: the fields are plain integers.
    let mut info: siginfo_t = unsafe { std::mem::zeroed() };
    (info.si_signo, info.si_code) = (signal, libc::SI_USER);
    info
}

fn queue(signal: c_int, info: &siginfo_t) -> bool {
    // SAFETY: a thread may send itself any information.
    unsafe { libc::syscall(libc::SYS_rt_tgsigqueueinfo, libc::getpid(), libc::gettid(), signal, info) == 0 }
}
