//! Sections of code that the program's signal handlers must not interrupt.
//!
//! Blocking signals would cost two system calls, ten times what the shortest sections do. So a thread only notes that it
//! is in one. The runtime's stand-in for each handler asks first. A signal that comes at the wrong moment is blocked and
//! sent again, and the end of the outermost section lets it in.

use std::arch::asm;
use std::ffi::c_int;
use std::marker::PhantomData;
use std::ptr;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, compiler_fence};

use crate::state::State;

/// The signals that an instruction raises. They cannot wait: the kernel ends a process that has blocked one.
pub const FAULTS: [c_int; 6] = [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGTRAP, libc::SIGSYS];

/// Signals that have never had a handler, a bit for each as in the kernel's sets.
static UNHANDLED: AtomicU64 = AtomicU64::new(0);

/// Says that a signal has its default action. It then need not wait for the end of a section, which may be waiting for minutes itself.
pub fn note_unhandled(signal: c_int) {
    UNHANDLED.fetch_or(1 << (signal - 1), SeqCst);
}

/// Call it before a signal, from 1 to 64, is given a handler.
pub fn note_handled(signal: c_int) {
    UNHANDLED.fetch_and(!(1 << (signal - 1)), SeqCst);
}

/// The signals that this thread need not block. If one gets a handler meanwhile, the section postpones that; so outside one there are none.
#[inline]
pub fn harmless_signals() -> u64 {
    if State::is_deep() { UNHANDLED.load(SeqCst) } else { 0 }
}

/// No signal handler of the program runs on this thread while it lives, except one for [`FAULTS`]. They nest.
pub struct Critical(PhantomData<*const ()>);

impl Critical {
    /// Takes two instructions.
    #[inline(always)]
    pub fn begin() -> Self {
        State::add_to_depth::<1>();
        Self(PhantomData)
    }

    /// Opens a section that lasts until [`Self::end_long_section`]. Since that may be long in coming, `request` is set
    /// whenever a signal is waiting for it.
    ///
    /// # Safety
    ///
    /// `request` must live until then, and the thread must not have such a section open already.
    #[inline]
    pub unsafe fn begin_long_section(&self, request: &AtomicBool) {
        let state = State::current();
        state.depth.set(state.depth.get() + 1);
        request.store(false, Relaxed);
        compiler_fence(SeqCst);
        state.request.set(request);
        compiler_fence(SeqCst);
        if state.postponed.load(Relaxed) != 0 {
            request.store(true, Relaxed);
        }
    }

    /// Returns false, and does nothing, if the thread has no such section open.
    #[inline]
    pub fn end_long_section(&self) -> bool {
        let state = State::current();
        let is_open = !state.request.replace(ptr::null()).is_null();
        state.depth.set(state.depth.get() - usize::from(is_open));
        is_open
    }
}

impl Drop for Critical {
    #[inline(always)]
    fn drop(&mut self) {
        State::add_to_depth::<-1>();
        if State::has_postponed() {
            let_signals_in();
        }
    }
}

/// All signals with a handler but faults are blocked until the system call, so no handler can come between these steps.
#[cold]
fn let_signals_in() {
    if !State::is_deep() {
        change_mask(libc::SIG_UNBLOCK, State::current().postponed.swap(0, Relaxed));
    }
}

fn all_but_faults() -> u64 {
    FAULTS.iter().fold(u64::MAX, |set, fault| set & !(1 << (fault - 1)))
}

/// glibc's own signal for `setuid` stays open, as the thread that sends it waits for every other.
pub(crate) fn block_signals_for_good() {
    const SIGSETXID: u32 = 33;
    change_mask(libc::SIG_BLOCK, all_but_faults() & !(1 << (SIGSETXID - 1)));
}

/// Handlers run as this call returns, so it is made here: it needs no stack, and leaves `errno` alone.
fn change_mask(how: c_int, signals: u64) {
    // SAFETY: the pointer is to the eight bytes of a kernel signal set.
    unsafe {
        asm!(
            "syscall",
            inout("rax") libc::SYS_rt_sigprocmask => _,
            in("edi") how,
            in("rsi") &raw const signals,
            in("rdx") 0_usize,
            in("r10") size_of::<u64>(),
            out("rcx") _,
            out("r11") _,
            options(nostack),
        );
    }
}

/// Whether this thread is in a critical section.
#[inline]
pub fn is_critical() -> bool {
    State::is_deep()
}

/// Where this thread counts its open sections, for a tracer to see.
pub fn depth_address() -> usize {
    State::current().depth.as_ptr().addr()
}

/// Whether a signal is waiting for the end of this thread's section.
#[inline]
pub fn is_signal_waiting() -> bool {
    State::has_postponed()
}

/// If the thread was interrupted where the program's handlers must not run, blocks signals until they may, and says so.
/// The caller then sends its signal to this thread again, and returns.
///
/// # Safety
///
/// The caller is a signal handler, and `context` is its third argument.
pub unsafe fn postpone_signal(context: *mut libc::ucontext_t) -> bool {
    if !State::is_deep() {
        return false;
    }
    let (state, signals) = (State::current(), all_but_faults() & !harmless_signals());
    change_mask(libc::SIG_BLOCK, signals);
    // SAFETY: the kernel's mask is the first word of this field, and it restores it when the handler returns.
    let mask = unsafe { &mut *(&raw mut (*context).uc_sigmask).cast::<u64>() };
    state.postponed.fetch_or(signals & !*mask, Relaxed);
    *mask |= signals;
    // SAFETY: `begin_long_section` was promised that it lives.
    if let Some(request) = unsafe { state.request.get().as_ref() } {
        request.store(true, Relaxed);
    }
    true
}

/// The sections that a fault has interrupted. They are set aside while its handler runs, for that may never return.
#[must_use]
pub struct Suspension {
    depth: usize,
    postponed: u64,
    request: *const AtomicBool,
}

impl Suspension {
    /// Lets in any signals that were waiting. Call it in a critical section.
    pub fn begin() -> Self {
        let state = State::current();
        state.suspensions.set(state.suspensions.get() + 1);
        let request = state.request.replace(ptr::null());
        compiler_fence(SeqCst);
        let depth = state.depth.replace(0);
        compiler_fence(SeqCst);
        let postponed = state.postponed.swap(0, Relaxed);
        change_mask(libc::SIG_UNBLOCK, postponed);
        Self { depth, postponed, request }
    }

    /// The handler is about to return into the sections, on the thread that began them.
    pub fn end(self) {
        let state = State::current();
        state.request.set(self.request);
        compiler_fence(SeqCst);
        state.depth.set(self.depth);
        compiler_fence(SeqCst);
        // Its return blocks them again.
        state.postponed.fetch_or(self.postponed, Relaxed);
        state.suspensions.set(state.suspensions.get() - 1);
    }
}

/// Whether this thread has a [`Suspension`] that has neither ended nor been forgotten.
#[inline(always)]
pub fn is_suspended() -> bool {
    State::is_suspended()
}

/// Gives up the suspended sections, and takes back the runtime's stack if they were on it.
///
/// # Safety
///
/// They are never returned to, and the caller is not on that stack.
pub unsafe fn forget_suspension() {
    let _section = Critical::begin();
    let state = State::current();
    state.suspensions.set(0);
    state.free_stack.set(state.stack.get());
}

#[cfg(test)]
mod tests {
    use std::ffi::c_void;
    use std::sync::atomic::AtomicUsize;

    use super::*;

    static HANDLED: AtomicUsize = AtomicUsize::new(0);

    extern "C" fn stand_in(signal: c_int, _: *mut libc::siginfo_t, context: *mut c_void) {
        // SAFETY: this is a handler, and that is its context.
        if unsafe { postpone_signal(context.cast()) } {
            raise(signal);
        } else {
            HANDLED.fetch_add(1, SeqCst);
        }
    }

    fn raise(signal: c_int) {
        // SAFETY: it takes no pointer.
        unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), libc::gettid(), signal) };
    }

    #[test]
    fn signals_wait_for_the_end_of_the_outermost_section() {
        for signal in [libc::SIGUSR1, libc::SIGUSR2] {
            // SAFETY: on x86-64 every handler is given three arguments.
            unsafe { libc::signal(signal, stand_in as *const () as usize) };
        }
        let request = AtomicBool::new(true);
        // SAFETY: the section ends below.
        unsafe { Critical::begin().begin_long_section(&request) };
        assert!(!request.load(SeqCst));
        crate::run(|| [libc::SIGUSR1, libc::SIGUSR2].map(raise));
        assert_eq!((request.load(SeqCst), HANDLED.load(SeqCst)), (true, 0));
        assert!(Critical::begin().end_long_section());
        assert_eq!(HANDLED.load(SeqCst), 2);
        raise(libc::SIGUSR1);
        assert_eq!(HANDLED.load(SeqCst), 3);
    }
}
