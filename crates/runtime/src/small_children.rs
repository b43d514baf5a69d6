//! What a small forked child does in a signal's handler, as it has no thread of ours.

use std::ffi::c_int;

use farside_gate::{Call, bypass};
use libc::{siginfo_t, ucontext_t};

use crate::caller::Caller;
use crate::signals::SIGSETXID;
use crate::syscall_function::gated_syscall;
use crate::{glibc, ids};

/// Call it once, when the runtime has threads. Every kind of fork passes the handler on.
pub(crate) fn prepare() {
    ids::OTHER_USES.get_or_init(|| handle);
    ids::wrap_handler();
}

fn handle(info: &siginfo_t, context: &mut ucontext_t) -> bool {
    /// The kernel's reason for the guardian's alarm.
    const POLL_IN: c_int = 1;
    if info.si_code == POLL_IN {
        farside_shelter::end_job(farside_launch::EXIT_TRY_AGAIN, farside_launch::forks::WITHOUT_GUARDIAN);
    }
    farside_gate::take_back(info, context, make_bare_call)
}

/// Makes it as the C library's `syscall` would, and leaves `errno` alone.
fn make_bare_call(call: &Call, return_address: usize) -> Result<usize, c_int> {
    let ([first, second, third, fourth, fifth, sixth], kept) = (call.arguments, glibc::errno());
    unblock();
    // SAFETY: the program has asked for it.
    let returned =
        unsafe { gated_syscall(call.number, first, second, third, fourth, fifth, sixth, Caller(return_address)) };
    let result = usize::try_from(returned).map_err(|_| glibc::errno());
    glibc::set_errno(kept);
    result
}

/// The threads of a worker that starts now would inherit the handler's mask.
fn unblock() {
    let set = 1_u64 << (SIGSETXID - 1);
    let arguments = [libc::SIG_UNBLOCK as usize, (&raw const set).expose_provenance(), 0, size_of::<u64>()];
    // SAFETY: the kernel only reads the set.
    let _ = unsafe { bypass(&Call::new(libc::SYS_rt_sigprocmask, &arguments)) };
}
