//! The forks of another copy of the C library, as from `dlmopen`. The gate cannot tell them from the first copy's, and a child that nobody
//! prepares for would crash or read zeros. So **a copy is loaded only if its forks come to us.** Usually its code is [diverted](crate::c_library::diversion).
//!
//! Where no code can be changed, symbols still can. A copy has its own list of handlers. The dynamic linker looks up its `__libc_early_init`,
//! and calls that before any other of its functions can be called. So that symbol is made to name a function of ours, which then registers our handlers.

use std::ffi::{CStr, c_int, c_void};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use farside_abi::PAGE_BYTES;
use farside_gate::{Call, Verdict, bypass};

use super::handlers::Handler;
use crate::c_library::diversion;
use crate::c_library::glibc::{end_job, plain_code, read_memory, say};
use crate::c_library::symbols::{self, Library};

const EARLY_INIT: &CStr = c"__libc_early_init";
/// These include the file's headers and its build's id.
const HEADER_BYTES: usize = 1024;

const FORK_BYTES: usize = 64;
const UNSERVED: &str = "a second copy of the C library, as the child of its `fork` could not read far memory. That takes glibc 2.34 or later, and \
    a security policy that lets its code be changed in memory";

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

/// What a copy is known by.
struct Code {
    /// The pages of the program's own copy.
    pages: Range<usize>,
    /// Where `fork` lies in them, which nothing diverts, and how that begins.
    fork: (usize, [u8; FORK_BYTES]),
}

static CODE: OnceLock<Code> = OnceLock::new();
static ORIGINAL: OnceLock<Original> = OnceLock::new();
/// How far the copy that is being loaded lies from that. The dynamic linker loads one at a time.
static DISTANCE: AtomicUsize = AtomicUsize::new(0);

fn bytes_at<const BYTES: usize>(address: usize) -> Option<[u8; BYTES]> {
    let mut bytes = [0; _];
    (read_memory(address, &mut bytes)? == BYTES).then_some(bytes)
}

/// Call it before the program runs.
pub(super) fn locate_original() {
    let fork = symbols::in_glibc(c"fork");
    if let (Some((code, _)), Some(bytes)) = (Library::glibc().segment_around(fork), bytes_at(fork)) {
        let pages = code.start - code.start % PAGE_BYTES..code.end.next_multiple_of(PAGE_BYTES);
        CODE.get_or_init(|| Code { fork: (fork - pages.start, bytes), pages });
    }
}

impl Code {
    /// Whether the pages from `start` on, which are as many as the original's, are another copy whose `_Fork` has not been diverted.
    fn is_undiverted_copy(&self, start: usize) -> bool {
        start != self.pages.start
            && bytes_at(start + self.fork.0) == Some(self.fork.1)
            && !diversion::is_wrapped_in_copy(start.wrapping_sub(self.pages.start))
    }
}

/// Ends the job if a copy that was loaded before the runtime started, as an auditing library's is, has not been diverted by now.
pub(crate) fn refuse_unserved_copies() {
    if symbols::may_have_second_c_library() && has_undiverted_copy() {
        end_job(format_args!("cannot start the job beside {UNSERVED}. Unset LD_AUDIT"));
    }
}

/// Whether this process has a copy whose forks may go unseen. A small forked child that cannot be traced can load one.
pub(crate) fn has_undiverted_copy() -> bool {
    let Some(code) = CODE.get() else { return false };
    plain_code().iter().any(|pages| pages.len() == code.pages.len() && code.is_undiverted_copy(pages.start))
}

/// Has `decide` decide a call, which may be the dynamic linker's `mmap` of a copy's code. That fails if the copy's forks would not come to us.
pub(crate) fn map_code(call: &Call, decide: impl FnOnce() -> Verdict) -> Verdict {
    let is_code = call.number == libc::SYS_mmap && call.int(2) & libc::PROT_EXEC != 0;
    let is_loaders = is_code && call.int(3) & libc::MAP_DENYWRITE != 0;
    let may_be_copy = |code: &&Code| is_loaders && call.arguments[1].next_multiple_of(PAGE_BYTES) == code.pages.len();
    let Some(code) = CODE.get().filter(may_be_copy) else { return decide() };
    let has_handlers = redirect_symbols(call.arguments[0]);
    let mapped = match decide() {
        Verdict::Return(mapped) => mapped,
        // SAFETY: the program has asked for it, and all of its threads have one table of descriptors.
        Verdict::Proceed => unsafe { bypass(call) },
    };
    if !has_handlers && mapped.is_ok_and(|start| code.is_undiverted_copy(start)) {
        say(format_args!("refused {UNSERVED}"));
        // The dynamic linker then unmaps the whole library.
        return Verdict::Return(Err(libc::EPERM));
    }
    Verdict::Return(mapped)
}

/// Call it before the program runs. Each later copy gets these `handlers`, and `bare_fork` for its `_Fork`.
pub(super) fn watch(handlers: [Handler; 3], bare_fork: usize) -> Option<()> {
    let (glibc, early_init) = (Library::glibc(), symbols::in_glibc(EARLY_INIT));
    let change = |(name, function)| glibc.places_of(name).map(move |place| (place, function));
    let changes = [(EARLY_INIT, (start_copy as *const ()).addr()), (c"_Fork", bare_fork)];
    let changes = Vec::from_iter(changes.into_iter().flat_map(change));
    let (table, _) = glibc.segment_around(changes.first()?.0).filter(|it| it.1 == libc::PROT_READ)?;
    let (header, code) = ((table.start, bytes_at(table.start)?), glibc.segment_around(early_init)?.0.start);
    let (code, register) = (code - code % PAGE_BYTES, symbols::in_glibc(c"__register_atfork"));
    ORIGINAL.set(Original { header, code, early_init, register, changes, handlers }).ok()
}

/// Says whether the library whose code is about to be mapped at `code` is a copy that will get our handlers. Its table of symbols is there by now.
fn redirect_symbols(code: usize) -> bool {
    let Some(original) = ORIGINAL.get() else { return false };
    let distance = code.wrapping_sub(original.code);
    let base = original.header.0.wrapping_add(distance);
    if bytes_at(base) != Some(original.header.1) {
        return false;
    }
    DISTANCE.store(distance, SeqCst);
    original.changes.iter().map(|it| (it.0.wrapping_add(distance), it.1)).all(|(place, function)| {
        let protect = |rights: c_int| {
            Call::new(libc::SYS_mprotect, &[place - place % PAGE_BYTES, PAGE_BYTES, rights.cast_unsigned() as usize])
        };
        // SAFETY: the page is a private one of the copy's, which nobody uses yet.
        let changed = unsafe {
            bypass(&protect(libc::PROT_READ | libc::PROT_WRITE)).and_then(|_| {
                std::ptr::with_exposed_provenance_mut::<usize>(place).write(function.wrapping_sub(base));
                bypass(&protect(libc::PROT_READ))
            })
        };
        changed.is_ok()
    })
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
