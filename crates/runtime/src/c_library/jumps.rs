//! Notices the calls that save a context, and those that jump to one.
//!
//! Only two kinds of the program's code run while their thread is in a rewritten nest: the handler of a fault that the
//! loop has raised, and a C++ new-handler. The first runs with the nest set aside. If the second jumps out, the nest has to be
//! given up before anything else runs.
//!
//! A call that saves returns twice, so ours must leave no frame behind: each takes note, and jumps to glibc's.

use std::cell::Cell;
use std::ffi::CStr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::c_library::glibc::end_job;

const NAMES: [&CStr; 9] = [
    c"setjmp",
    c"_setjmp",
    c"__sigsetjmp",
    c"getcontext",
    c"longjmp",
    c"_longjmp",
    c"siglongjmp",
    c"__longjmp_chk",
    c"setcontext",
];

thread_local! {
    /// The context that this thread saved last, if it did so in a new-handler. A jump there stays in the nest.
    static SAVED_IN_NEST: Cell<Option<usize>> = const { Cell::new(None) };
}

static REAL: [AtomicUsize; NAMES.len()] = [const { AtomicUsize::new(0) }; NAMES.len()];

/// Finds glibc's functions now, as their first call may come on a small stack. Call it while glibc's table still names them.
pub(crate) fn prepare() {
    (0..NAMES.len()).for_each(|index| _ = real(index));
}

fn real(index: usize) -> usize {
    if REAL[index].load(Relaxed) == 0 {
        REAL[index].store(crate::c_library::symbols::in_glibc(NAMES[index]), Relaxed);
    }
    REAL[index].load(Relaxed)
}

extern "C" fn save(context: usize, index: usize) -> usize {
    SAVED_IN_NEST.set(farside_critical::is_critical().then_some(context));
    real(index)
}

extern "C" fn jump(context: usize, index: usize) -> usize {
    if SAVED_IN_NEST.get() != Some(context) && farside_critical::is_critical() {
        leave_new_handler();
    }
    real(index)
}

#[cold]
fn leave_new_handler() {
    if SAVED_IN_NEST.get().is_some() {
        end_job(
            "cannot tell whether a `longjmp` leaves a tuned loop, as its new-handler has called `setjmp`. Run it untuned",
        );
    }
    // SAFETY: the program is running, so no call into the nest's frame is under way, and it jumps out of the loop.
    unsafe { farside_sections::leave_by_jump() };
}

macro_rules! noticed {
    ($note:ident: $($index:literal $name:ident),*) => {$(
        #[unsafe(no_mangle)]
        #[unsafe(naked)]
        unsafe extern "C" fn $name() {
            std::arch::naked_asm!(
                ".cfi_startproc",
                "push rdi", "push rsi", "push rax", ".cfi_adjust_cfa_offset 24",
                "mov esi, {index}", "call {note}",
                "pop rsi", "pop rsi", "pop rdi", ".cfi_adjust_cfa_offset -24",
                "jmp rax",
                ".cfi_endproc",
                index = const $index,
                note = sym $note,
            )
        }
    )*};
}

noticed!(save: 0 setjmp, 1 _setjmp, 2 __sigsetjmp, 3 getcontext);
noticed!(jump: 4 longjmp, 5 _longjmp, 6 siglongjmp, 7 __longjmp_chk, 8 setcontext);
