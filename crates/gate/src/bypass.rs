//! The one `syscall` instruction that the filter lets through: how the runtime makes the calls that it stops.
//!
//! Its address is the same in every job, since a job that another has started runs under that one's filter.

use std::arch::{asm, naked_asm};
use std::ffi::c_int;
use std::io;
use std::ptr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Release};

use farside_abi::{FAR_RANGE, LINE_BYTES, PAGE_BYTES};
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags};

use crate::Call;

pub(crate) const PAGE: usize = FAR_RANGE.end + LINE_BYTES;
/// `syscall; ret`.
const CODE: [u8; 3] = [0x0f, 0x05, 0xc3];
/// The filter sees the address that follows the instruction.
pub(crate) const RETURN_ADDRESS: usize = PAGE + 2;
/// The word here tells the gatekeeper where the calls that it [hands back](crate::handing_back) are made.
pub(crate) const ENTRY_SLOT: usize = PAGE + size_of::<usize>();
const MAX_ERRNO: c_int = 4095;

/// [`PAGE`], once the code is there.
static MAPPED: AtomicUsize = AtomicUsize::new(0);

pub(crate) fn map(entry: unsafe extern "C" fn()) -> io::Result<()> {
    // A forked child has inherited it.
    if MAPPED.load(Acquire) != 0 {
        return Ok(());
    }
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::FIXED_NOREPLACE);
    // SAFETY: the page replaces nothing, and is ours alone.
    unsafe {
        let page = rustix::mm::mmap_anonymous(ptr::without_provenance_mut(PAGE), PAGE_BYTES, access, flags)?;
        page.cast::<[u8; 3]>().write(CODE);
        page.byte_add(ENTRY_SLOT - PAGE).cast::<usize>().write(entry as usize);
        rustix::mm::mprotect(page, PAGE_BYTES, MprotectFlags::READ | MprotectFlags::EXEC)?;
    }
    MAPPED.store(PAGE, Release);
    Ok(())
}

/// Undoes [`map`], in a process that has one thread.
pub(crate) fn unmap() {
    if MAPPED.swap(0, Release) != 0 {
        // SAFETY: no call is under way there.
        let _ = unsafe { bypass(&Call::new(libc::SYS_munmap, &[PAGE, PAGE_BYTES])) };
    }
}

/// The same code, for a process that is not a job.
#[unsafe(naked)]
unsafe extern "C" fn ordinary() {
    naked_asm!(".cfi_startproc", "syscall", "ret", ".cfi_endproc")
}

/// Makes a system call that the gate does not stop. The error is an `errno`; the thread's own is left alone.
///
/// # Safety
/// Whatever the call itself requires.
#[inline]
pub unsafe fn bypass(call: &Call) -> Result<usize, c_int> {
    let code = match MAPPED.load(Acquire) {
        0 => ordinary as *const () as usize,
        page => page,
    };
    // SAFETY: passed on to the caller.
    unsafe { make_with(code, call) }
}

/// Like [`bypass`], but the gate stops it as it would the program's.
pub(crate) unsafe fn by_the_gate(call: &Call) -> Result<usize, c_int> {
    // SAFETY: passed on to the caller.
    unsafe { make_with(ordinary as *const () as usize, call) }
}

#[inline]
unsafe fn make_with(code: usize, call: &Call) -> Result<usize, c_int> {
    let [first, second, third, fourth, fifth, sixth] = call.arguments;
    let returned: i64;
    // SAFETY: these are the registers of the kernel's calling convention.
    unsafe {
        asm!(
            "call {code}",
            code = in(reg) code,
            inout("rax") call.number => returned,
            in("rdi") first, in("rsi") second, in("rdx") third, in("r10") fourth, in("r8") fifth, in("r9") sixth,
            out("rcx") _, out("r11") _,
        );
    }
    match c_int::try_from(returned.wrapping_neg()) {
        Ok(error @ 1..=MAX_ERRNO) => Err(error),
        #[expect(clippy::cast_possible_truncation, reason = "addresses are 64 bits wide")]
        _ => Ok(returned.cast_unsigned() as usize),
    }
}
