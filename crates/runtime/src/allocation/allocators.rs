//! The exported names of the malloc family, and what becomes of them if the program has an allocator of its own.
//!
//! [`malloc`](crate::allocation::malloc) takes the place of glibc's allocator, and of no other. Another allocator keeps its whole interface,
//! and gets far memory by `mmap` or `sbrk`. If it comes before this library, the program never calls us. If it comes later, as
//! with `-ljemalloc`, each call is passed on to it, except for blocks that must be local.

use std::ffi::{CStr, c_int, c_void};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};

use farside_heap::MIN_ALIGN_BYTES;

use crate::allocation::local;
use crate::allocation::malloc::is_for_local_heap;
use crate::c_library::caller::{Caller, export_with_caller};
use crate::c_library::symbols::{self, Library, look_up};
use crate::state::local_heap;
use crate::state::thread::Thread;

type Block = *mut c_void;

const UNKNOWN: u8 = 2;

/// Defines a function for each row, and exports it under each name. `$ours` says when it is not to be passed on.
macro_rules! family {
    ($($function:ident($($argument:ident: $type:ty),*) -> $result:ty, $register:literal, |$caller:ident| $ours:expr,
        $($name:ident $symbol:literal),*;)*) => {
        $(family!(@row $function [$($argument: $type),*] $result, $register, $caller, $ours, $($name $symbol),*);)*

        /// What is to be found in the C library's table under each name.
        pub(crate) fn replacements() -> Vec<(&'static CStr, usize)> {
            // Only old programs can link to `cfree`. It has no row, as a `dlsym` that fails would wake the program's allocator.
            let cfree = (c"cfree", (free::replacement as *const ()).addr());
            vec![cfree, $($(($symbol, ($name::replacement as *const ()).addr())),*),*]
        }

        /// Finds out which names are passed on.
        pub(crate) fn prepare() {
            $($($name::is_passed_on();)*)*
            crate::allocation::perturbation::prepare();
            // The search would clear the program's `dlerror` later.
            is_the_programs();
        }
    };
    (@row $function:ident $arguments:tt $result:ty, $register:literal, $caller:ident, $ours:expr,
        $($name:ident $symbol:literal),*) => {
        $(family!(@name $function $arguments $result, $register, $caller, $ours, $name $symbol);)*
    };
    (@name $function:ident [$($argument:ident: $type:ty),*] $result:ty, $register:literal, $caller:ident, $ours:expr,
        $name:ident $symbol:literal) => {
        mod $name {
            use super::*;

            static IS_PASSED_ON: AtomicU8 = AtomicU8::new(UNKNOWN);

            export_with_caller!($name($($argument: $type),*) -> $result, $register => choose);

            #[unsafe(naked)]
            pub(super) unsafe extern "C" fn replacement() {
                std::arch::naked_asm!(concat!("mov ", $register, ", [rsp]"), "jmp {}", sym crate::allocation::malloc::$function)
            }

            pub(super) fn is_passed_on() -> bool {
                if IS_PASSED_ON.load(Relaxed) == UNKNOWN {
                    IS_PASSED_ON.store(symbols::is_defined_later($symbol).into(), Relaxed);
                }
                IS_PASSED_ON.load(Relaxed) != 0
            }

            unsafe extern "C" fn choose($($argument: $type,)* $caller: Caller) -> $result {
                // SAFETY: that is its signature, and the caller's contract is passed on.
                unsafe {
                    if IS_PASSED_ON.load(Relaxed) != 0 && is_passed_on() && !$ours {
                        look_up!(next_allocators, $symbol as unsafe extern "C" fn($($type),*) -> $result)($($argument),*)
                    } else {
                        crate::allocation::malloc::$function($($argument,)* $caller)
                    }
                }
            }
        }
    };
}

family! {
    malloc(bytes: usize) -> Block, "rsi", |caller| is_for_local_heap(caller), malloc c"malloc", __libc_malloc c"__libc_malloc";
    calloc(count: usize, bytes: usize) -> Block, "rdx", |caller| is_for_local_heap(caller),
        calloc c"calloc", __libc_calloc c"__libc_calloc";
    memalign(align_bytes: usize, bytes: usize) -> Block, "rdx", |caller| is_for_local_heap(caller),
        memalign c"memalign", __libc_memalign c"__libc_memalign", aligned_alloc c"aligned_alloc";
    posix_memalign(out: *mut Block, align_bytes: usize, bytes: usize) -> c_int, "rcx",
        |caller| is_for_local_heap(caller.never_the_linker()),
        posix_memalign c"posix_memalign";
    valloc(bytes: usize) -> Block, "rsi", |caller| is_for_local_heap(caller), valloc c"valloc", __libc_valloc c"__libc_valloc";
    pvalloc(bytes: usize) -> Block, "rsi", |caller| is_for_local_heap(caller),
        pvalloc c"pvalloc", __libc_pvalloc c"__libc_pvalloc";
    realloc(block: Block, bytes: usize) -> Block, "rdx",
        |caller| local_heap::contains(block.addr()) || block.is_null() && is_for_local_heap(caller),
        realloc c"realloc", __libc_realloc c"__libc_realloc";
    free(block: Block) -> (), "rsi", |caller| local_heap::contains(block.addr()), free c"free", __libc_free c"__libc_free";
    usable_bytes(block: Block) -> usize, "rsi", |caller| local_heap::contains(block.addr()),
        malloc_usable_size c"malloc_usable_size";
}

/// Whether some other shared library allocates for the program.
///
/// The pass takes `malloc`, `free` and `new` for ours unless the program defines them. Such a library's would read and write blocks
/// behind a rewritten loop's buffers.
/// The first call finds that out, and must come before the program runs.
pub(crate) fn is_in_another_library() -> bool {
    static ANSWER: LazyLock<bool> = LazyLock::new(find_another_library);
    *ANSWER
}

fn find_another_library() -> bool {
    // A linked library that has `std::set_new_handler` too holds a copy of C++'s own, in which it may have replaced `new`. If tuning
    // saw any such library, the program does not trust `new`.
    let is_trusted = Library::executable().has_note(farside_abi::TRUSTS_NEW_NOTE);
    let preloaded =
        crate::c_library::environment::get(farside_launch::PRELOAD_VARIABLE).unwrap_or_default().as_encoded_bytes();
    let is_preloaded = |file: &[u8]| preloaded.split(|byte| b"/: ".contains(byte)).any(|name| name == file);
    let is_usual = |file: &[u8]| file.is_empty() || file.starts_with(b"libstdc++") || file.starts_with(b"libc++");
    let operators = [
        c"_Znwm",
        c"_Znam",
        c"_ZnwmSt11align_val_t",
        c"_ZnamSt11align_val_t",
        c"_ZdlPv",
        c"_ZdlPvm",
        c"_ZdaPv",
        c"_ZdaPvm",
    ];
    let is_foreign = |(file, is_copy): (&[u8], bool)| !is_usual(file) && (is_trusted || !is_copy || is_preloaded(file));
    if operators.into_iter().flat_map(|name| symbols::definers(name, c"_ZSt15set_new_handlerPFvvE")).any(is_foreign) {
        return true;
    }
    // An executable that is not position-independent seems to define each function whose address it takes.
    [c"malloc", c"free", c"posix_memalign"].into_iter().any(|name| {
        let first = symbols::first(name);
        symbols::is_defined_later(name) || !Caller(first).is_runtime() && !Library::executable().contains(first)
    })
}

static IS_BORROWED: AtomicBool = AtomicBool::new(false);
/// A child must not search for it again, which would clear the program's `dlerror`.
static FIRST_CALLOC: LazyLock<usize> = LazyLock::new(|| symbols::first(c"calloc"));

/// Whether the program has an allocator that comes before this library. Call it once before the program runs.
pub(crate) fn is_the_programs() -> bool {
    !Caller(*FIRST_CALLOC).is_runtime()
}

/// Runs the start of a job without waking an allocator that comes before this library.
///
/// Starting a thread makes the dynamic linker call `calloc`. There is no far memory yet, so that allocator's first mapping would
/// be local, and some make that a gigabyte.
pub(crate) fn without_the_programs<T>(start: impl FnOnce() -> T) -> T {
    extern "C" fn calloc_locally(count: usize, bytes: usize) -> Block {
        if Thread::current().is_inside() {
            return local::allocate(count.saturating_mul(bytes), MIN_ALIGN_BYTES, true);
        }
        // SAFETY: that is its signature.
        unsafe { std::mem::transmute::<usize, extern "C" fn(usize, usize) -> Block>(*FIRST_CALLOC)(count, bytes) }
    }
    if !is_the_programs() {
        return start();
    }
    let (theirs, ours) = (*FIRST_CALLOC, (calloc_locally as *const ()).addr());
    IS_BORROWED.store(true, Relaxed);
    symbols::replace_in_dynamic_linker(theirs, ours);
    let result = start();
    symbols::replace_in_dynamic_linker(ours, theirs);
    IS_BORROWED.store(false, Relaxed);
    result
}

/// Whether a thread that is started now must never end, even by a fork, as the dynamic linker would give our block to the
/// program's `free`.
pub(crate) fn must_thread_stay() -> bool {
    IS_BORROWED.load(Relaxed)
}
