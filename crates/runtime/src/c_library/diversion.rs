//! Makes every copy of the C library in a job call us to set a signal's action.
//!
//! Our symbols miss callers that use a private name, the library's calls to itself, and a second copy, as from `dlmopen`. The gate
//! misses them too: it cannot tell them from the calls of every descendant, which it must not stop. But they all end in one function,
//! `__libc_sigaction`. So its first bytes become a jump, in the job's own memory. The gate does stop the dynamic linker as it maps
//! another copy, so that is changed before any of its code can run.
//!
//! The program's own copy also calls us to start a program, and to fork. The others fork through that one.

use std::ffi::{CStr, c_int};
use std::ops::Range;
use std::ptr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock, PoisonError};

use farside_abi::PAGE_BYTES;
use farside_gate::{Call, Verdict, bypass};
use libc::{PROT_EXEC, PROT_READ, PROT_WRITE};

use crate::c_library::glibc::read_memory;
use crate::c_library::symbols::{self, Library};
use crate::state::backing::is_far;

/// Takes the place of `__libc_sigaction`. The last argument is the `__errno_location` of the copy that was called.
pub(crate) type Target =
    unsafe extern "C" fn(c_int, *const libc::sigaction, *mut libc::sigaction, extern "C" fn() -> *mut c_int) -> c_int;

const JUMP_BYTES: usize = 22;
const MOVE_TO_RCX: &[u8] = &[0x48, 0xb9];
const MOVE_TO_RAX: &[u8] = &[0x48, 0xb8];
const JUMP_TO_RAX: &[u8] = &[0xff, 0xe0];

/// Where a function lies in the library's code, and how it begins.
struct Function {
    offset: usize,
    first_bytes: [u8; JUMP_BYTES],
}

struct Diversion {
    code_bytes: usize,
    sigaction: Function,
    errno_location: Function,
    fork: Option<Function>,
    target: Target,
}

static DIVERSION: OnceLock<Diversion> = OnceLock::new();
/// The address of the function that is [wrapped](wrap), and how it began.
static WRAPPED: OnceLock<(usize, [u8; JUMP_BYTES])> = OnceLock::new();
/// Where the code begins that is being changed [in one go](in_one_go), or 0.
static OPEN_CODE: AtomicUsize = AtomicUsize::new(0);
/// Where the code of each copy has begun.
static COPIES: Mutex<Vec<usize>> = Mutex::new(Vec::new());

/// Whether an instruction lies where a copy has been loaded.
pub(crate) fn is_in_a_copy(address: usize) -> bool {
    let bytes = DIVERSION.get().map_or(0, |diversion| diversion.code_bytes);
    COPIES.lock().unwrap_or_else(PoisonError::into_inner).iter().any(|start| address.wrapping_sub(*start) < bytes)
}

/// Whether the [wrapped](wrap) function has been diverted in the copy that lies at this `distance` from the program's own.
pub(crate) fn is_wrapped_in_copy(distance: usize) -> bool {
    WRAPPED
        .get()
        .is_some_and(|(entry, original)| first_bytes(entry.wrapping_add(distance)).is_some_and(|now| now != *original))
}

fn first_bytes(address: usize) -> Option<[u8; JUMP_BYTES]> {
    let mut bytes = [0; JUMP_BYTES];
    (read_memory(address, &mut bytes)? == JUMP_BYTES).then_some(bytes)
}

/// Diverts the copies that are loaded, such as an auditing library's. Call it before the program runs.
///
/// Returns false if the program's own copy is as it was: it is older than glibc 2.34, or the kernel lets no code be changed.
pub(crate) fn start(target: Target) -> bool {
    let entry = symbols::in_glibc(c"__libc_sigaction");
    let Some((code, _)) = Library::around(entry).segment_around(entry) else { return false };
    let start = code.start - code.start % PAGE_BYTES;
    let function = |address: usize| Some(Function { offset: address - start, first_bytes: first_bytes(address)? });
    let (Some(sigaction), Some(errno_location)) = (function(entry), function(symbols::in_glibc(c"__errno_location")))
    else {
        return false;
    };
    let code_bytes = code.end.next_multiple_of(PAGE_BYTES) - start;
    let diversion = DIVERSION.get_or_init(|| {
        let fork = WRAPPED.get().map(|&(entry, first_bytes)| Function { offset: entry - start, first_bytes });
        Diversion { code_bytes, sigaction, errno_location, fork, target }
    });
    if !diversion.apply(start) {
        return false;
    }
    if symbols::may_have_second_c_library() {
        let code = crate::c_library::glibc::plain_code().into_iter();
        code.filter(|code| code.len() == code_bytes).for_each(|code| _ = diversion.apply(code.start));
    }
    true
}

/// Serves the dynamic linker's `mmap` of what may be another copy's code. `None` for any other call.
pub(crate) fn serve(call: &Call) -> Option<Verdict> {
    let [address, bytes, ..] = call.arguments;
    let is_code = call.number == libc::SYS_mmap && call.int(2) == PROT_READ | PROT_EXEC && !is_far(address);
    let is_code = is_code && call.int(3) & libc::MAP_TYPE == libc::MAP_PRIVATE;
    let diversion = DIVERSION.get().filter(|diversion| is_code && bytes == diversion.code_bytes)?;
    // SAFETY: the program has asked for it, and all of its threads have one table of descriptors.
    Some(Verdict::Return(unsafe { bypass(call) }.inspect(|&start| _ = diversion.apply(start))))
}

impl Diversion {
    /// Changes the code at `start` if that is the library's. No thread may be in that function.
    fn apply(&self, start: usize) -> bool {
        let errno_location = (start + self.errno_location.offset).to_ne_bytes();
        let jump =
            |target: usize| [MOVE_TO_RCX, &errno_location, MOVE_TO_RAX, &target.to_ne_bytes(), JUMP_TO_RAX].concat();
        let is_there = |function: &Function| first_bytes(start + function.offset) == Some(function.first_bytes);
        let pages = start..start + self.code_bytes;
        if !(is_there(&self.sigaction)
            && is_there(&self.errno_location)
            && overwrite(pages.clone(), self.sigaction.offset, &jump(self.target as usize)))
        {
            return false;
        }
        if let Some(fork) = self.fork.as_ref().filter(|fork| is_there(fork)) {
            overwrite(pages, fork.offset, &jump((fork_for_a_copy as *const ()).addr()));
        }
        let mut copies = COPIES.lock().unwrap_or_else(PoisonError::into_inner);
        copies.retain(|&other| other != start);
        copies.push(start);
        true
    }
}

/// Takes the place of another copy's `_Fork`.
extern "C" fn fork_for_a_copy(_: usize, _: usize, _: usize, errno_location: extern "C" fn() -> *mut c_int) -> c_int {
    let (entry, _) = *WRAPPED.get().expect("no copy is changed otherwise");
    // SAFETY: that is its signature, and the location is this thread's.
    unsafe {
        let child = std::mem::transmute::<usize, extern "C" fn() -> c_int>(entry)();
        if child < 0 {
            errno_location().write(crate::c_library::glibc::errno());
        }
        child
    }
}

/// Makes one of the C library's wrappers of a system call jump to `target`, if the kernel lets code be changed. Call it before the program runs.
pub(crate) fn replace(name: &CStr, target: usize) {
    let (entry, jump) = (symbols::in_glibc(name), [MOVE_TO_RAX, &target.to_ne_bytes(), JUMP_TO_RAX].concat());
    if let Some((code, _)) = Library::around(entry).segment_around(entry) {
        let start = code.start - code.start % PAGE_BYTES;
        overwrite(start..code.end, entry - start, &jump);
    }
}

/// Like [`replace`], and the function can still be called, as [`wrapped`]. There can be only one such. Says whether it is wrapped.
pub(crate) fn wrap(name: &CStr, target: usize) -> bool {
    const JUMP_TO_NEXT_WORD: &[u8] = &[0xff, 0x25, 0, 0, 0, 0];
    let (entry, room) = (symbols::in_glibc(name), (wrapped as *const ()).addr());
    let overwritten_bytes = MOVE_TO_RAX.len() + size_of::<usize>() + JUMP_TO_RAX.len();
    let Some(code) = first_bytes(entry) else { return false };
    let Some(bytes) = farside_gate::instructions::movable_start(&code, overwritten_bytes) else { return false };
    let moved = [&code[..bytes], JUMP_TO_NEXT_WORD, &(entry + bytes).to_ne_bytes()].concat();
    if overwrite(room - room % PAGE_BYTES..room + moved.len(), room % PAGE_BYTES, &moved) {
        replace(name, target);
    }
    first_bytes(entry).is_some_and(|now| now != code) && WRAPPED.set((entry, code)).is_ok()
}

/// Room for the first instructions of the function that is [wrapped](wrap), and for a jump to the rest.
#[unsafe(naked)]
pub(crate) unsafe extern "C" fn wrapped() -> c_int {
    std::arch::naked_asm!(".fill 48, 1, 0xcc")
}

/// Keeps the code of the program's own copy writable during `work`. To open and close it takes longer than any change to it.
/// Call it before the program runs.
pub(crate) fn in_one_go<T>(work: impl FnOnce() -> T) -> T {
    let Some((code, _)) = Library::glibc().segment_around(symbols::in_glibc(c"execve")) else { return work() };
    let pages = code.start - code.start % PAGE_BYTES..code.end;
    if !protect(&pages, PROT_READ | PROT_WRITE | PROT_EXEC) {
        return work();
    }
    OPEN_CODE.store(pages.start, Relaxed);
    let result = work();
    OPEN_CODE.store(0, Relaxed);
    protect(&pages, PROT_READ | PROT_EXEC);
    result
}

/// Puts `jump` at the start of the function that lies at `offset` in these pages of code.
fn overwrite(pages: Range<usize>, offset: usize, jump: &[u8]) -> bool {
    let is_open = OPEN_CODE.load(Relaxed) == pages.start;
    if !is_open && !protect(&pages, PROT_READ | PROT_WRITE | PROT_EXEC) {
        return false;
    }
    // SAFETY: the mapping is private and writable, and the function is longer than the jump.
    unsafe { ptr::with_exposed_provenance_mut::<u8>(pages.start + offset).copy_from(jump.as_ptr(), jump.len()) };
    if !is_open {
        protect(&pages, PROT_READ | PROT_EXEC);
    }
    true
}

fn protect(code: &Range<usize>, protection: c_int) -> bool {
    let call = Call::new(libc::SYS_mprotect, &[code.start, code.len(), protection.cast_unsigned() as usize]);
    // SAFETY: the pages keep every right that they were loaded with.
    unsafe { bypass(&call) }.is_ok()
}
