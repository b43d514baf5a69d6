//! Lets the runtime borrow one of the program's threads without the program being able to tell.
//!
//! The program may be on a stack of a few hundred bytes, and its signal handlers may do anything: touch far memory, jump
//! away, switch to another fiber, or never return. So work that is done on its behalf goes through [`run`]:
//!
//! - In a [`Critical`] section, the program's handlers are postponed.
//! - [`on_own_stack`] moves to a stack that the runtime keeps for each thread, and puts back `errno` and the
//!   floating-point flags afterwards.
//!
//! **Invariant: outside [`run`] and [`on_own_stack`], nothing allocates, takes a mutex or starts a lazy thread-local.** Each can
//! set `errno`. The one wait that is allowed there is [`SpinWait`].
//!
//! Neither makes a system call unless a signal comes. A [`Lock`] that a page fault may need blocks signals outright. This crate knows nothing of far memory or of particular handlers.

mod kept;
mod locks;
mod section;
mod spin_wait;
mod stack;
mod state;

pub use locks::{Guard, Lock, Masked, SharedGuard, SharedLock, SignalMask, is_own_thread, spawn};
pub use section::{Critical, FAULTS, Suspension, forget_suspension, is_critical, is_suspended, postpone_signal};
pub use section::{depth_address, harmless_signals, is_signal_waiting, note_handled, note_unhandled};
pub use spin_wait::SpinWait;
pub use stack::{is_thread_ending, on_own_stack, own_stack, shield_thread_ends, stay_on_this_stack, way_back};

/// Runs `work` in a critical section, on the runtime's stack. A signal that came meanwhile is handled just before this
/// returns, on the caller's stack.
#[inline(always)]
pub fn run<T>(work: impl FnOnce() -> T) -> T {
    let _section = Critical::begin();
    // SAFETY: a section is open.
    unsafe { on_own_stack(work) }
}
