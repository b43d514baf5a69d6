//! Notices the calls that save a context, since a fault's handler may later jump to it.
//!
//! Each returns twice, so ours must leave no frame behind: it takes note, and jumps to glibc's.

use std::ffi::CStr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const NAMES: [&CStr; 4] = [c"setjmp", c"_setjmp", c"__sigsetjmp", c"getcontext"];

static REAL: [AtomicUsize; NAMES.len()] = [const { AtomicUsize::new(0) }; NAMES.len()];

/// Finds glibc's functions now, as their first call may come on a small stack.
pub(crate) fn prepare() {
    (0..NAMES.len()).for_each(|index| _ = real(index));
}

fn real(index: usize) -> usize {
    if REAL[index].load(Relaxed) == 0 {
        // SAFETY: the name is a C string.
        REAL[index].store(unsafe { libc::dlsym(libc::RTLD_NEXT, NAMES[index].as_ptr()) }.addr(), Relaxed);
    }
    REAL[index].load(Relaxed)
}

extern "C" fn note(index: usize) -> usize {
    farside_sections::note_jump_target();
    real(index)
}

macro_rules! context_savers {
    ($($index:literal $name:ident),*) => {$(
        #[unsafe(no_mangle)]
        #[unsafe(naked)]
        unsafe extern "C" fn $name() {
            std::arch::naked_asm!(
                ".cfi_startproc",
                "push rdi", "push rsi", "push rax", ".cfi_adjust_cfa_offset 24",
                "mov edi, {index}", "call {note}",
                "pop rsi", "pop rsi", "pop rdi", ".cfi_adjust_cfa_offset -24",
                "jmp rax",
                ".cfi_endproc",
                index = const $index,
                note = sym note,
            )
        }
    )*};
}

context_savers!(0 setjmp, 1 _setjmp, 2 __sigsetjmp, 3 getcontext);
