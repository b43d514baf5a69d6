//! Who called: the program, or one of the two parts of the process that must never be given far memory.
//!
//! One is this library, whose `mmap` and `madvise` reach the same symbols as the program's. The other is the dynamic
//! linker, which allocates the tables through which every thread, ours too, finds its thread-local variables. Telling them
//! by the return address leaves `dlopen`, which looks at its own caller, alone.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use farside_gate::CLibrary;

use crate::c_library::symbols::{self, Library};

/// Where a call will return to.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(crate) struct Caller(pub(crate) usize);

struct Code {
    start: AtomicUsize,
    bytes: AtomicUsize,
}

/// It is set in a job.
pub(crate) static C_LIBRARY: OnceLock<CLibrary> = OnceLock::new();
static RUNTIME: Code = Code::unknown();
static DYNAMIC_LINKER: Code = Code::unknown();

impl Code {
    const fn unknown() -> Self {
        Self { start: AtomicUsize::new(0), bytes: AtomicUsize::new(0) }
    }

    #[inline]
    fn holds(&self, address: usize) -> bool {
        address.wrapping_sub(self.start.load(Relaxed)) < self.bytes.load(Relaxed)
    }
}

impl Caller {
    #[inline]
    pub(crate) fn is_runtime(self) -> bool {
        RUNTIME.holds(self.0) && self.0 != (call_program as *const ()).addr() + RETURN_OFFSET
    }

    #[inline]
    pub(crate) fn is_program(self) -> bool {
        !self.is_runtime() && !DYNAMIC_LINKER.holds(self.0)
    }

    /// For a function that the dynamic linker does not call. If it returns there, a constructor has jumped to it.
    pub(crate) fn never_the_linker(self) -> Self {
        if DYNAMIC_LINKER.holds(self.0) { Self(0) } else { self }
    }
}

/// The bytes of [`call_program`]'s first two instructions.
const RETURN_OFFSET: usize = 3;

/// Calls a function of the program's, of up to three words, from a frame that an exception may pass.
///
/// If that function ends by a jump to `mprotect`, say, then `mprotect` returns to the function's caller. This one counts as the program.
#[unsafe(naked)]
pub(crate) unsafe extern "C" fn call_program(first: usize, second: usize, third: usize, function: usize) -> usize {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "push rax",
        ".cfi_adjust_cfa_offset 8",
        "call rcx",
        "pop rcx",
        ".cfi_adjust_cfa_offset -8",
        "ret",
        ".cfi_endproc",
    )
}

/// Finds the code of both. Until then every caller counts as the program.
pub(crate) fn locate() {
    for (code, member) in
        [(&RUNTIME, (locate as *const ()).addr()), (&DYNAMIC_LINKER, symbols::next(c"__tls_get_addr"))]
    {
        if let Some((segment, _)) = Library::around(member).segment_around(member) {
            code.start.store(segment.start, Relaxed);
            code.bytes.store(segment.len(), Relaxed);
        }
    }
}

/// The assembly of a short export, twice.
///
/// Open MPI and UCX hook a function by writing a jump over its first bytes, so the export has room for one. A hook would make our
/// own calls pass for the program's. So those go to the second copy, for the names that `build.rs` lists.
macro_rules! hookable {
    ($name:ident, $code:expr) => {
        concat!(
            $code,
            "\n.p2align 5, 0xcc\n",
            concat!(".globl __wrap_", stringify!($name), "\n"),
            concat!(".hidden __wrap_", stringify!($name), "\n"),
            concat!("__wrap_", stringify!($name), ":\n"),
            $code,
        )
    };
}
pub(crate) use hookable;

/// Exports a C function that jumps to `$target` with its [`Caller`] as one more argument, in `$register`.
macro_rules! export_with_caller {
    ($name:ident($($argument:ident: $type:ty),*) -> $result:ty, $register:literal => $target:path) => {
        #[unsafe(no_mangle)]
        #[unsafe(naked)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            const _: unsafe extern "C" fn($($type,)* $crate::c_library::caller::Caller) -> $result = $target;
            std::arch::naked_asm!(
                $crate::c_library::caller::hookable!($name, concat!("mov ", $register, ", [rsp]\njmp {0}")),
                sym $target,
            )
        }
    };
}
pub(crate) use export_with_caller;
