//! Each thread's state, in an initial-exec variable, which stable Rust can declare only in assembly.
//!
//! Outside a critical section, a handler may move the running fiber to another thread between any two instructions. The
//! variable's address would then be the wrong thread's. So the accesses that begin and end a section are each one
//! instruction, relative to the thread register.

use std::arch::{asm, global_asm};
use std::cell::Cell;
use std::mem::offset_of;
use std::sync::atomic::{AtomicBool, AtomicU64};

/// All zeros is its first value. `deploy/farside-gdb.py` reads `request` to see whether a thread is inside a nest.
#[repr(C)]
pub(crate) struct State {
    /// How many critical sections are open.
    pub depth: Cell<usize>,
    /// The signals that were blocked for their sake.
    pub postponed: AtomicU64,
    /// What to set when a signal is postponed, or null.
    pub request: Cell<*const AtomicBool>,
    /// How many fault handlers have interrupted a section, and have not returned.
    pub suspensions: Cell<usize>,
    /// The top of the runtime's stack, or zero if that is in use or has not been made.
    pub free_stack: Cell<usize>,
    /// The top of the runtime's stack, or zero if that has not been made.
    pub stack: Cell<usize>,
    /// The rounds of destructors that the thread has begun. After the first, nothing may free a stack that is kept for it.
    pub ending_rounds: Cell<u8>,
}

global_asm!(
    ".pushsection .tbss.farside_critical, \"awT\", @nobits",
    ".globl farside_critical",
    ".hidden farside_critical",
    ".type farside_critical, @tls_object",
    ".balign {align}",
    "farside_critical: .zero {bytes}",
    ".popsection",
    align = const align_of::<State>(),
    bytes = const size_of::<State>(),
);

/// The variable's distance from the thread register, which is the same in every thread.
#[inline(always)]
fn distance() -> usize {
    let distance;
    // SAFETY: it reads a constant that the loader has set.
    unsafe {
        asm!(
            "mov {}, qword ptr [rip + farside_critical@GOTTPOFF]",
            out(reg) distance,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    distance
}

/// Reads the word at this offset in the state.
#[inline(always)]
fn word<const OFFSET: usize>() -> usize {
    let word;
    // SAFETY: the variable lasts as long as the thread.
    unsafe {
        asm!(
            "mov {}, qword ptr fs:[{} + {}]",
            lateout(reg) word,
            in(reg) distance(),
            const OFFSET,
            options(nostack, preserves_flags, readonly),
        );
    }
    word
}

impl State {
    /// The reference cannot leave the thread, as `State` is not `Sync`. It must not be kept while a handler may run.
    #[inline(always)]
    pub fn current() -> &'static Self {
        let state: *const Self;
        // SAFETY: the first word of a thread's block points to itself, and the variable lasts as long as the thread.
        unsafe {
            asm!("add {}, qword ptr fs:[0]", inout(reg) distance() => state, options(nostack, readonly));
            &*state
        }
    }

    /// The compiler moves no access to memory past this.
    #[inline(always)]
    pub fn add_to_depth<const STEP: isize>() {
        // SAFETY: the variable lasts as long as the thread.
        unsafe {
            asm!(
                "add qword ptr fs:[{} + {}], {}",
                in(reg) distance(),
                const offset_of!(State, depth),
                const STEP,
                options(nostack),
            );
        }
    }

    #[inline(always)]
    pub fn has_postponed() -> bool {
        word::<{ offset_of!(State, postponed) }>() != 0
    }

    #[inline(always)]
    pub fn is_deep() -> bool {
        word::<{ offset_of!(State, depth) }>() != 0
    }

    #[inline(always)]
    pub fn is_suspended() -> bool {
        word::<{ offset_of!(State, suspensions) }>() != 0
    }
}
