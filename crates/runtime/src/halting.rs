//! Stops the program's other threads when one of them exits.
//!
//! The kernel would end them at once. But a job's exit waits for its children, its statistics and its lenders, and meanwhile a thread
//! could write a result that its watchdog has just ruled out. So each is sent into a handler that never returns.
//!
//! The signal is glibc's own for `setuid`, which no program blocks. It is sent to the process, so that the threads need not be listed.
//! Whichever takes it sends it again and keeps it blocked. In the end it stays pending, for any thread that starts later or leaves
//! the runtime. A thread halts only where the program's own handlers may run, and so holds nothing that the exit needs.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};

use farside_cache::SignalMask;
use farside_gate::{Call, bypass};
use parking_lot::ReentrantMutex;
use rustix::thread::futex;

use crate::pthread::{is_only_thread, is_own_thread};
use crate::signals::SIGSETXID;

/// So many signals go round at once, lest all wait for one thread that has no core.
const SIGNALS: usize = 16;

static TURN: ReentrantMutex<()> = ReentrantMutex::new(());
/// The process that is exiting, or 0.
static EXITING: AtomicU32 = AtomicU32::new(0);
static IS_FORBIDDEN: AtomicBool = AtomicBool::new(false);

/// The first thread to exit or to call `exec` decides what becomes of the job. The others wait here, unless that `exec` fails.
#[must_use]
pub(crate) fn take_turn_to_end() -> impl Sized {
    TURN.lock()
}

/// For a process whose seccomp filter forbids the calls that this takes.
pub(crate) fn do_without() {
    IS_FORBIDDEN.store(true, SeqCst);
}

/// Call it in a critical section that never ends. `listen` has [`on_signal`] called, or returns false.
pub(crate) fn halt_other_threads(listen: fn() -> bool) {
    if (is_own_thread() || !is_only_thread()) && !IS_FORBIDDEN.load(SeqCst) && listen() {
        EXITING.store(std::process::id(), SeqCst);
        (0..SIGNALS).for_each(|_| send());
    }
}

fn send() {
    // SAFETY: it takes no pointer.
    let _ = unsafe { bypass(&Call::new(libc::SYS_kill, &[EXITING.load(SeqCst) as usize, SIGSETXID as usize])) };
}

/// # Safety
/// The caller is the signal's handler, and `context` is its third argument.
pub(crate) unsafe fn on_signal(context: *mut libc::ucontext_t) {
    if EXITING.load(SeqCst) != std::process::id() {
        return;
    }
    send();
    // SAFETY: passed on to the caller. The kernel's mask is the first word of that field, and it restores it when the handler returns.
    unsafe {
        if farside_critical::postpone_signal(context) {
            return;
        }
        if is_own_thread() || SignalMask::is_held() || farside_critical::is_thread_ending() {
            return *(&raw mut (*context).uc_sigmask).cast::<u64>() |= 1 << (SIGSETXID - 1);
        }
        let all = u64::MAX;
        let blocking = [libc::SIG_BLOCK as usize, (&raw const all).expose_provenance(), 0, size_of::<u64>()];
        let _ = bypass(&Call::new(libc::SYS_rt_sigprocmask, &blocking));
    }
    loop {
        let _ = futex::wait(&AtomicU32::new(0), futex::Flags::PRIVATE, 0, None);
    }
}
