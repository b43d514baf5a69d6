//! Sanitizers, which stand in for the same functions as this library, and want the same addresses as far memory.
//!
//! This library's constructor runs before a sanitizer has started, when a call of one of its stand-ins may crash. So it is found by
//! weak references, with no call at all. One whose names are not exported is [refused](farside_launch::check_program) before the `exec`.

use farside_launch::{EXIT_REFUSED, HANDOVER_VARIABLE, HAS_SANITIZER};

use crate::c_library::environment;
use crate::c_library::glibc::exit_now;

/// The function of this name, if anything defines it.
macro_rules! weak {
    ($name:literal) => {{
        let address: *const ();
        // SAFETY: it only reads what the dynamic linker has found, which is null or a function.
        unsafe {
            std::arch::asm!(
                concat!(".weak ", $name),
                concat!("mov {}, [rip + ", $name, "@GOTPCREL]"),
                out(reg) address,
            );
            std::mem::transmute::<*const (), Option<unsafe extern "C" fn()>>(address)
        }
    }};
}

/// Ends a job that has a sanitizer with an allocator or shadow memory. Call it first of all.
pub(crate) fn prepare() {
    let start_thread_sanitizer = weak!("__tsan_init");
    let marks = [
        start_thread_sanitizer,
        weak!("__asan_init"),
        weak!("__dfsan_set_label"),
        weak!("__hwasan_init"),
        weak!("__lsan_init"),
        weak!("__msan_init"),
        weak!("__nsan_init"),
        weak!("__tysan_init"),
    ];
    if marks.iter().any(Option::is_some) && environment::get(HANDOVER_VARIABLE).is_some() {
        ["farside: cannot start the job: ", HAS_SANITIZER, "\n"].into_iter().for_each(farside_shelter::say);
        exit_now(EXIT_REFUSED);
    }
    // Its `dl_iterate_phdr` does not start it, as most stand-ins do.
    if let Some(start) = start_thread_sanitizer {
        // SAFETY: each instrumented file makes this call too.
        unsafe { start() };
    }
}
