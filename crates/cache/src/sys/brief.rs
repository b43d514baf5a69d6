//! Critical sections that are too brief to block signals for.
//!
//! Two system calls would cost ten times what a store to a sliver does. So a thread only notes that it is in such a
//! section. The runtime's stand-in for each signal handler asks first, and a signal that comes at the wrong moment is
//! blocked and sent again; the section's end lets it in.

use std::cell::Cell;
use std::ffi::c_int;
use std::marker::PhantomData;
use std::ptr;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, compiler_fence};

struct Thread {
    is_brief: Cell<bool>,
    /// The signals that were blocked for the section's sake.
    postponed: AtomicU64,
}

thread_local! {
    static THREAD: Thread = const { Thread { is_brief: Cell::new(false), postponed: AtomicU64::new(0) } };
}

/// No signal handler of the program runs on this thread while it lives. They do not nest.
pub struct Brief(PhantomData<*const ()>);

impl Brief {
    /// Makes no system call.
    #[inline]
    pub fn begin() -> Self {
        THREAD.with(|thread| thread.is_brief.set(true));
        compiler_fence(SeqCst);
        Self(PhantomData)
    }
}

impl Drop for Brief {
    #[inline]
    fn drop(&mut self) {
        compiler_fence(SeqCst);
        THREAD.with(|thread| {
            thread.is_brief.set(false);
            compiler_fence(SeqCst);
            if thread.postponed.load(Relaxed) != 0 {
                change_mask(libc::SIG_UNBLOCK, thread.postponed.swap(0, Relaxed));
            }
        });
    }
}

#[cold]
fn change_mask(how: c_int, signals: u64) {
    // SAFETY: the pointer is to the eight bytes of a kernel signal set.
    unsafe { libc::syscall(libc::SYS_rt_sigprocmask, how, &raw const signals, ptr::null_mut::<u64>(), 8_usize) };
}

/// If the thread was interrupted where the program's handler must not run, blocks the signal until it may, and says so.
/// The caller then sends it to this thread again, and returns.
///
/// # Safety
/// The caller is the handler of `signal`, and `context` is its third argument.
pub unsafe fn postpone_signal(signal: c_int, context: *mut libc::ucontext_t) -> bool {
    THREAD.with(|thread| {
        // A handler that ran between a section's end and its unblocking would block those signals again as it returned.
        let must_wait = thread.is_brief.get() || thread.postponed.load(Relaxed) != 0;
        if must_wait {
            let bit = 1 << (signal - 1);
            change_mask(libc::SIG_BLOCK, bit);
            thread.postponed.fetch_or(bit, Relaxed);
            // SAFETY: the kernel's mask is the first word of this field, and it restores it when the handler returns.
            unsafe { *(&raw mut (*context).uc_sigmask).cast::<u64>() |= bit };
        }
        must_wait
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signals_wait_until_the_postponed_ones_are_let_in() {
        // SAFETY: zeros are a context, and only its mask is written.
        let postpones = |signal| unsafe { postpone_signal(signal, &mut std::mem::zeroed()) };
        let section = Brief::begin();
        assert!(postpones(libc::SIGUSR1));
        // The first step of the section's end.
        THREAD.with(|thread| thread.is_brief.set(false));
        assert!(postpones(libc::SIGUSR2));
        drop(section);
        assert!(!postpones(libc::SIGUSR2));
    }
}
