//! This library's own `read`, `poll` and so on, which are plain system calls.
//!
//! glibc's are cancellation points. Through them, a deferred `pthread_cancel` would act in the middle of a miss, where the
//! program has no such point and the runtime holds locks. The standard library and other crates call them by name, so the
//! names are defined here, hidden from everything outside this library. A test checks that it imports no other such point.

use std::arch::global_asm;
use std::ffi::c_long;

use farside_gate::{Call, bypass};

use crate::c_library::glibc::set_errno;

/// Turns what the kernel returned into what the C library would.
extern "C" fn with_errno(result: c_long) -> c_long {
    match i32::try_from(result) {
        Ok(error @ -4095..0) => {
            set_errno(-error);
            -1
        }
        _ => result,
    }
}

/// For a function that returns its error.
extern "C" fn as_error(result: c_long) -> c_long {
    -result
}

macro_rules! system_calls {
    ($finish:ident, $prepare:literal: $($name:literal $number:ident),*) => {$(
        global_asm!(
            concat!(".pushsection .text.", $name, ", \"ax\", @progbits"),
            concat!(".globl ", $name), concat!(".hidden ", $name), concat!(".type ", $name, ", @function"),
            concat!($name, ":"),
            ".cfi_startproc",
            $prepare, "mov r10, rcx", "mov eax, {number}", "syscall", "mov rdi, rax", "jmp {finish}",
            ".cfi_endproc",
            ".popsection",
            number = const libc::$number,
            finish = sym $finish,
        );
    )*};
}

/// The gate stops these at a far offset. An eviction reads `/proc/self/mem` there, under locks for which the gate's threads may be waiting.
macro_rules! past_the_gate {
    ($($name:ident $number:ident),*) => {$(
        unsafe extern "C" fn $name(file: usize, buffer: usize, bytes: usize, offset: usize) -> isize {
            // SAFETY: the caller's contract is passed on.
            unsafe { bypass(&Call::new(libc::$number, &[file, buffer, bytes, offset])) }.map_err(set_errno).map_or(-1, usize::cast_signed)
        }

        global_asm!(
            concat!(".globl ", stringify!($name)),
            concat!(".hidden ", stringify!($name)),
            concat!(stringify!($name), ": jmp {}"),
            sym $name,
        );
    )*};
}

past_the_gate!(pread64 SYS_pread64, pwrite64 SYS_pwrite64);
system_calls!(with_errno, "": "read" SYS_read, "readv" SYS_readv);
system_calls!(with_errno, "": "write" SYS_write, "writev" SYS_writev);
system_calls!(with_errno, "": "open" SYS_open, "open64" SYS_open, "getrandom" SYS_getrandom);
system_calls!(with_errno, "": "connect" SYS_connect, "sendmsg" SYS_sendmsg);
system_calls!(with_errno, "": "poll" SYS_poll, "epoll_wait" SYS_epoll_wait, "pause" SYS_pause);
// These have no address as their last two arguments.
system_calls!(with_errno, "xor r8d, r8d; xor r9d, r9d": "recv" SYS_recvfrom, "send" SYS_sendto);
system_calls!(as_error, "": "clock_nanosleep" SYS_clock_nanosleep);
