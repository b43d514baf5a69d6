//! `brk` and `sbrk`. Allocators use them beside `mmap`: tcmalloc first, and jemalloc when a mapping has been refused.
//!
//! The kernel's break is local, so a job's program gets another: the end of the open part of a far reservation. Like the C
//! library's, these functions are not for several threads at once.
//!
//! A program that knows where its break is, as a Lisp image does whose heap goes on from its data, keeps the kernel's.

use std::ffi::{c_int, c_long};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_gate::Call;
use object::elf::{FileHeader64, SHT_SYMTAB};
use object::read::elf::{FileHeader, Sym};
use object::{LittleEndian, ReadCache};

use crate::allocation::allocators;
use crate::c_library::caller::{Caller, export_with_caller};
use crate::c_library::glibc::{next, say};
use crate::c_library::limits;
use crate::c_library::symbols::Library;
use crate::job::{self, JOB, dormancy, local_ranges};
use crate::mappings;
use crate::state::backing::is_far;
use crate::state::thread::Thread;
use crate::system_calls::syscalls::{make, returned};

/// The reservation is this many times the budget, which is more than a heap can be; but at most a quarter of the far range.
const BUDGET_FACTOR: usize = 512;
const FAR_DIVISOR: usize = 4;
/// A larger executable is not searched for a sign that it relies on its break. Those that do are old, and small.
const MAX_SEARCHED_BYTES: usize = 4 << 20;

/// The reservation, and the break in it. All are 0 until the program first asks.
static START: AtomicUsize = AtomicUsize::new(0);
static END: AtomicUsize = AtomicUsize::new(0);
static BREAK: AtomicUsize = AtomicUsize::new(0);
/// The program has seen the kernel's break, or relies on it. That must not jump in its own children.
static IS_KERNELS: AtomicBool = AtomicBool::new(false);

export_with_caller!(brk(address: usize) -> c_long, "rsi" => brk_for);
export_with_caller!(sbrk(step_bytes: isize) -> c_long, "rsi" => sbrk_for);
// tcmalloc has an `sbrk` of its own, which calls this.
export_with_caller!(__sbrk(step_bytes: isize) -> c_long, "rsi" => sbrk_for);

/// The far break, or `None` if this process uses the kernel's.
fn far_break() -> Option<Result<usize, c_int>> {
    let (thread, is_reserved) = (Thread::current(), BREAK.load(Relaxed) != 0);
    if !is_reserved && (IS_KERNELS.load(Relaxed) || !job::wake_for_addresses()) {
        IS_KERNELS.store(dormancy::job_state().is_some(), Relaxed);
        return None;
    }
    let job = JOB.get()?;
    // What the runtime has made an allocator ask for must be local, and so will its `mmap` be.
    if !thread.maps_for_program() {
        return Some(Err(libc::ENOMEM));
    }
    if !is_reserved {
        let bytes = job
            .highest_budget_bytes()
            .saturating_mul(BUDGET_FACTOR)
            .min(limits::plan().far.len() / FAR_DIVISOR)
            .next_multiple_of(LINE_BYTES);
        let reserved = thread.inside(|| mappings::map(thread.tag.get(), bytes, libc::PROT_NONE));
        let Ok(start) = reserved else { return Some(reserved) };
        [(&START, start), (&END, start + bytes), (&BREAK, start)]
            .iter()
            .for_each(|(cell, to)| cell.store(*to, Relaxed));
    }
    Some(Ok(BREAK.load(Relaxed)))
}

/// Lines are opened and closed whole. Pages that are given up read as zeros when they come back, as the kernel's do.
fn move_break(old: usize, new: usize, caller: Caller) -> Result<(), c_int> {
    if !(START.load(Relaxed)..=END.load(Relaxed)).contains(&new) {
        return Err(libc::ENOMEM);
    }
    let [old_end, new_end] = [old, new].map(|end| end.next_multiple_of(LINE_BYTES).min(END.load(Relaxed)));
    let call = |number, start: usize, end: usize, rest: &[c_int]| {
        let mut call = Call::new(number, &[start, end.saturating_sub(start)]);
        call.arguments[2..].iter_mut().zip(rest).for_each(|(to, from)| *to = from.cast_unsigned() as usize);
        // SAFETY: the pages are beyond the lower of the two breaks.
        if start < end { unsafe { make(&call, caller) }.map(drop) } else { Ok(()) }
    };
    call(libc::SYS_mprotect, old_end, new_end, &[libc::PROT_READ | libc::PROT_WRITE])?;
    let anew = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
    call(libc::SYS_mmap, new_end, old_end, &[libc::PROT_NONE, anew, -1])?;
    let given_up_end = old.next_multiple_of(PAGE_BYTES).min(new_end);
    call(libc::SYS_madvise, new.next_multiple_of(PAGE_BYTES), given_up_end, &[libc::MADV_DONTNEED])?;
    BREAK.store(new, Relaxed);
    Ok(())
}

unsafe fn kernels_sbrk(step_bytes: isize) -> c_long {
    // SAFETY: that is its signature, and the caller's contract is passed on.
    unsafe { next!(c"__sbrk" as unsafe extern "C" fn(isize) -> c_long)(step_bytes) }
}

/// What a job's child gains by `call` is local heap.
fn move_kernels_break(call: impl FnOnce() -> c_long) -> c_long {
    // SAFETY: a step of zero moves nothing.
    let now = || usize::try_from(unsafe { kernels_sbrk(0) }).unwrap_or(0);
    let (old, result) = (now(), call());
    local_ranges::add(old, now().saturating_sub(old));
    result
}

/// Whether `caller` may count on the break being just after its data: Linux would put that at an address which is known when it is
/// linked, or it names the end of its data.
fn has_known_break(caller: Caller) -> bool {
    const END_OF_FIXED_EXECUTABLES: usize = 1 << 32;
    // SAFETY: with this argument it only reads.
    let is_fixed = || unsafe { libc::personality(0xffff_ffff) } & libc::ADDR_NO_RANDOMIZE != 0;
    caller.0 < END_OF_FIXED_EXECUTABLES && (is_fixed() || names_end_of_data(caller) && has_symbol_end())
}

/// A linker defines `end` only for a program that uses it. The same address in its code may be just the bound of its last array.
fn has_symbol_end() -> bool {
    let search = || {
        let file = &ReadCache::new(std::fs::File::open("/proc/self/exe").ok()?);
        let sections = FileHeader64::<LittleEndian>::parse(file).ok()?.sections(LittleEndian, file).ok()?;
        let symbols = sections.symbols(LittleEndian, file, SHT_SYMTAB).ok()?;
        let end = Library::executable().end() as u64;
        let mut at_end = symbols.iter().filter(|symbol| symbol.st_value(LittleEndian) == end);
        Some(at_end.any(|symbol| symbols.symbol_name(LittleEndian, symbol) == Ok(b"end")))
    };
    // A seccomp filter of the program's might forbid the search.
    !job::are_workers_forbidden() && Thread::current().inside(search) == Some(true)
}

/// Whether the code around `caller` has the address that the linker calls `end`, as it is or relative to an instruction.
fn names_end_of_data(caller: Caller) -> bool {
    let executable = Library::executable();
    let is_searched =
        |(code, rights): &(Range<usize>, c_int)| code.len() <= MAX_SEARCHED_BYTES && rights & libc::PROT_READ != 0;
    let Some((code, _)) = executable.segment_around(caller.0).filter(is_searched) else { return false };
    // An allocator in the place of `malloc` has the whole heap, and does not care where that is.
    if allocators::is_the_programs() {
        return false;
    }
    // SAFETY: the executable's code is loaded, and readable.
    let bytes = unsafe { std::slice::from_raw_parts(std::ptr::with_exposed_provenance::<u8>(code.start), code.len()) };
    let end = executable.end();
    (code.start + size_of::<i32>()..).zip(bytes.array_windows()).any(|(next, &word)| {
        let number = i32::from_le_bytes(word) as isize;
        number.cast_unsigned() == end || next.wrapping_add_signed(number) == end
    })
}

/// What the far break has given out stays valid.
fn keep_kernels_break() {
    BREAK.store(0, Relaxed);
    if dormancy::job_state().is_some() && !IS_KERNELS.swap(true, Relaxed) {
        Thread::current().inside(|| {
            say("the program relies on the address of its break, so that heap is local and counts against --local-memory");
        });
    }
}

unsafe extern "C" fn sbrk_for(step_bytes: isize, caller: Caller) -> c_long {
    if BREAK.load(Relaxed) == 0
        && !IS_KERNELS.load(Relaxed)
        && dormancy::job_state().is_some()
        && has_known_break(caller)
    {
        keep_kernels_break();
    }
    match far_break() {
        Some(old) => {
            returned(old.and_then(|old| move_break(old, old.wrapping_add_signed(step_bytes), caller).map(|()| old)))
        }
        // SAFETY: the caller's contract is passed on.
        None => move_kernels_break(|| unsafe { kernels_sbrk(step_bytes) }),
    }
}

unsafe extern "C" fn brk_for(address: usize, caller: Caller) -> c_long {
    if let Some(old) = is_far(address).then(far_break).flatten() {
        return returned(old.and_then(|old| move_break(old, address, caller).map(|()| 0)));
    }
    // SAFETY: that is its signature, and the caller's contract is passed on.
    let result =
        move_kernels_break(|| unsafe { next!(c"brk" as unsafe extern "C" fn(usize) -> c_int)(address) }.into());
    // SAFETY: a step of zero moves nothing.
    if usize::try_from(unsafe { kernels_sbrk(0) }) == Ok(address) {
        keep_kernels_break();
    }
    result
}
