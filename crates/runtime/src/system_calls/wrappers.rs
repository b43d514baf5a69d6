//! The C library's plain wrappers of calls that the gate would otherwise have to stop.
//!
//! A signal makes a stopped call fail with `EINTR`, which no program expects of these; and `SIGSTOP` cannot stop a thread that
//! waits at the gate. Served on the caller's own thread, they have neither flaw, and the job's children are left alone.

use std::ffi::c_long;

use farside_gate::Call;

use crate::c_library::caller::{Caller, export_with_caller};
use crate::system_calls::syscalls::{make, returned};

/// Every argument is taken as a whole register, which the kernel then narrows.
macro_rules! wrappers {
    ($($name:ident($($argument:ident),*), $register:literal => $call:expr;)*) => {$(
        mod $name {
            use super::*;

            export_with_caller!($name($($argument: usize),*) -> c_long, $register => serve);

            unsafe extern "C" fn serve($($argument: usize,)* caller: Caller) -> c_long {
                // SAFETY: the caller's contract is passed on.
                returned(unsafe { make(&$call, caller) })
            }
        }
    )*};
}

wrappers! {
    mlock(address, bytes), "rdx" => Call::new(libc::SYS_mlock, &[address, bytes]);
    mlock2(address, bytes, flags), "rcx" => Call::new(libc::SYS_mlock2, &[address, bytes, flags]);
    munlock(address, bytes), "rdx" => Call::new(libc::SYS_munlock, &[address, bytes]);
    mincore(address, bytes, pages), "rcx" => Call::new(libc::SYS_mincore, &[address, bytes, pages]);
    mlockall(flags), "rsi" => Call::new(libc::SYS_mlockall, &[flags]);
    munlockall(), "rdi" => Call::new(libc::SYS_munlockall, &[]);
    pkey_mprotect(address, bytes, protection, key), "r8" => Call::new(libc::SYS_pkey_mprotect, &[address, bytes, protection, key]);
    shmat(segment, address, flags), "rcx" => Call::new(libc::SYS_shmat, &[segment, address, flags]);
    prctl(option, second, third, fourth, fifth), "r9" => Call::new(libc::SYS_prctl, &[option, second, third, fourth, fifth]);
    unshare(flags), "rsi" => Call::new(libc::SYS_unshare, &[flags]);
    setns(namespace, kinds), "rdx" => Call::new(libc::SYS_setns, &[namespace, kinds]);
    chroot(path), "rsi" => Call::new(libc::SYS_chroot, &[path]);
    pivot_root(new, old), "rdx" => Call::new(libc::SYS_pivot_root, &[new, old]);
    capset(header, sets), "rdx" => Call::new(libc::SYS_capset, &[header, sets]);
    getrlimit(resource, limit), "rdx" => Call::new(libc::SYS_prlimit64, &[0, resource, 0, limit]);
    getrlimit64(resource, limit), "rdx" => Call::new(libc::SYS_prlimit64, &[0, resource, 0, limit]);
    setrlimit(resource, limit), "rdx" => Call::new(libc::SYS_prlimit64, &[0, resource, limit]);
    setrlimit64(resource, limit), "rdx" => Call::new(libc::SYS_prlimit64, &[0, resource, limit]);
    prlimit(process, resource, new, old), "r8" => Call::new(libc::SYS_prlimit64, &[process, resource, new, old]);
    prlimit64(process, resource, new, old), "r8" => Call::new(libc::SYS_prlimit64, &[process, resource, new, old]);
}
