//! The forks of another copy of the C library, as from `dlmopen`, where no code can be changed.
//!
//! Such a copy has its own list of handlers. The dynamic linker looks up its `__libc_early_init`, and calls that before any other of its
//! functions can be called. So that symbol is made to name a function of ours, which then registers our handlers.

use std::ffi::{CStr, c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use farside_abi::PAGE_BYTES;
use farside_gate::{Call, bypass};

use super::handlers::Handler;
use crate::glibc::read_memory;
use crate::symbols::{self, Library};

const EARLY_INIT: &CStr = c"__libc_early_init";
/// These include the file's headers and its build's id.
const HEADER_BYTES: usize = 1024;

/// The program's own copy.
struct Original {
    header: (usize, [u8; HEADER_BYTES]),
    code: usize,
    early_init: usize,
    register: usize,
    /// Where a symbol's value lies, and the function that it is to name.
    changes: Vec<(usize, usize)>,
    handlers: [Handler; 3],
}

static ORIGINAL: OnceLock<Original> = OnceLock::new();
/// How far the copy that is being loaded lies from that. The dynamic linker loads one at a time.
static DISTANCE: AtomicUsize = AtomicUsize::new(0);

fn header_at(address: usize) -> Option<[u8; HEADER_BYTES]> {
    let mut bytes = [0; _];
    (read_memory(address, &mut bytes)? == HEADER_BYTES).then_some(bytes)
}

/// Call it before the program runs. Each later copy gets these `handlers`, and `bare_fork` for its `_Fork`.
pub(super) fn watch(handlers: [Handler; 3], bare_fork: usize) -> Option<()> {
    let (glibc, early_init) = (Library::glibc(), symbols::in_glibc(EARLY_INIT));
    let change = |(name, function)| glibc.places_of(name).map(move |place| (place, function));
    let changes = [(EARLY_INIT, (start_copy as *const ()).addr()), (c"_Fork", bare_fork)];
    let changes = Vec::from_iter(changes.into_iter().flat_map(change));
    let (table, _) = glibc.segment_around(changes.first()?.0).filter(|it| it.1 == libc::PROT_READ)?;
    let (header, code) = ((table.start, header_at(table.start)?), glibc.segment_around(early_init)?.0.start);
    let (code, register) = (code - code % PAGE_BYTES, symbols::in_glibc(c"__register_atfork"));
    ORIGINAL.set(Original { header, code, early_init, register, changes, handlers }).ok()
}

/// Call it before each call, as that may be the dynamic linker's `mmap` of a copy's code. Its table of symbols is there by then.
pub(crate) fn expect_copy(call: &Call) {
    let is_code = call.number == libc::SYS_mmap && call.int(2) & libc::PROT_EXEC != 0;
    let Some(original) = ORIGINAL.get().filter(|_| is_code && call.int(3) & libc::MAP_DENYWRITE != 0) else { return };
    let distance = call.arguments[0].wrapping_sub(original.code);
    let base = original.header.0.wrapping_add(distance);
    if header_at(base) != Some(original.header.1) {
        return;
    }
    DISTANCE.store(distance, SeqCst);
    for (place, function) in original.changes.iter().map(|it| (it.0.wrapping_add(distance), it.1)) {
        let protect = |rights: c_int| {
            Call::new(libc::SYS_mprotect, &[place - place % PAGE_BYTES, PAGE_BYTES, rights.cast_unsigned() as usize])
        };
        // SAFETY: the page is a private one of the copy's, which nobody uses yet.
        let _ = unsafe {
            bypass(&protect(libc::PROT_READ | libc::PROT_WRITE)).and_then(|_| {
                std::ptr::with_exposed_provenance_mut::<usize>(place).write(function.wrapping_sub(base));
                bypass(&protect(libc::PROT_READ))
            })
        };
    }
}

extern "C" fn start_copy(is_initial: bool) {
    type Register = extern "C" fn(Handler, Handler, Handler, *mut c_void) -> c_int;
    let &Original { early_init, register, handlers: [before, parent, child], .. } = ORIGINAL.wait();
    let [early_init, register] = [early_init, register].map(|function| function.wrapping_add(DISTANCE.load(SeqCst)));
    // SAFETY: those are their signatures.
    unsafe {
        std::mem::transmute::<usize, extern "C" fn(bool)>(early_init)(is_initial);
        std::mem::transmute::<usize, Register>(register)(before, parent, child, std::ptr::null_mut());
    }
}
