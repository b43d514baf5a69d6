//! The stack on which a small forked child takes the runtime's signal, as nobody can know how much the program's own has left.
//!
//! A thread has only one alternate stack. So ours is there only while the program has none, and the program does not see it.

use std::ffi::c_int;
use std::ptr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use farside_abi::PAGE_BYTES;
use farside_gate::{Call, bypass};
use libc::stack_t;

/// The program's handlers run there too, if they ask for an alternate stack.
const BYTES: usize = 1 << 20;
/// With this flag a handler may switch stacks, and a further signal does not overwrite its frame.
const SS_AUTODISARM: c_int = 1 << 31;
const NONE: stack_t = stack_t { ss_sp: ptr::null_mut(), ss_flags: libc::SS_DISABLE, ss_size: 0 };

static START: AtomicUsize = AtomicUsize::new(0);
static IS_SHOWN: AtomicBool = AtomicBool::new(false);
static IS_FORBIDDEN: AtomicBool = AtomicBool::new(false);

/// Call it before the program runs.
pub(crate) fn prepare() {
    const FLAGS: c_int = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_STACK | libc::MAP_NORESERVE;
    let access = (libc::PROT_READ | libc::PROT_WRITE) as usize;
    // SAFETY: the mapping is new. Its first page stays a guard.
    let start = unsafe {
        bypass(&Call::new(libc::SYS_mmap, &[0, PAGE_BYTES + BYTES, 0, FLAGS as usize])).and_then(|guard| {
            bypass(&Call::new(libc::SYS_mprotect, &[guard + PAGE_BYTES, BYTES, access])).map(|_| guard + PAGE_BYTES)
        })
    };
    START.store(start.unwrap_or(0), Relaxed);
}

/// Call it on the only thread of a process that has just become a small child.
pub(crate) fn offer() {
    let (start, mut old) = (START.load(Relaxed), NONE);
    let ours = stack_t { ss_sp: ptr::with_exposed_provenance_mut(start), ss_flags: SS_AUTODISARM, ss_size: BYTES };
    // SAFETY: the kernel reads the one description, and fills the other.
    let swap = |new: *const stack_t, old: *mut stack_t| unsafe {
        bypass(&Call::new(libc::SYS_sigaltstack, &[new.expose_provenance(), old.expose_provenance()])).is_ok()
    };
    // A handler that runs there may have forked.
    let may = start != 0 && !IS_FORBIDDEN.load(Relaxed) && (&raw const old).addr().wrapping_sub(start) >= BYTES;
    let is_free = may && swap(ptr::null(), &raw mut old) && (old.ss_size == 0 || old.ss_sp == ours.ss_sp);
    show(is_free && swap(&raw const ours, ptr::null_mut()));
}

/// Call it before this process sets a seccomp filter, which might kill at the calls of a handler.
pub(crate) fn forbid() {
    IS_FORBIDDEN.store(true, Relaxed);
    show(false);
}

/// Call it when the program's `sigaltstack` has succeeded.
pub(crate) fn yield_to_program(has_set: bool, old: Option<&mut stack_t>) {
    if let Some(old) = old.filter(|old| old.ss_size > 0 && old.ss_sp.addr() == START.load(Relaxed)) {
        *old = NONE;
    }
    if has_set {
        show(false);
    }
}

fn show(has_one: bool) {
    if IS_SHOWN.swap(has_one, Relaxed) != has_one {
        farside_gate::show_landing(has_one);
    }
}
