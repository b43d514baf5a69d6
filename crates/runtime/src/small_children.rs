//! What a small forked child does in a signal's handler, as it has no thread of ours.

use std::ffi::c_int;

use farside_cache::SignalMask;
use farside_gate::{Call, bypass};
use libc::{siginfo_t, ucontext_t};

use crate::backing::is_far;
use crate::caller::{C_LIBRARY, Caller};
use crate::signals::SIGSETXID;
use crate::syscall_function::gated_syscall;
use crate::thread::Thread;
use crate::{glibc, ids, job, landing};

/// Call it once, when the runtime has threads. Every kind of fork passes the handler on.
pub(crate) fn prepare() {
    ids::OTHER_USES.get_or_init(|| handle);
    ids::wrap_handler();
    landing::prepare();
}

fn handle(info: &siginfo_t, context: &mut ucontext_t) -> bool {
    /// The kernel's reason for the guardian's alarm.
    const POLL_IN: c_int = 1;
    if info.si_code == POLL_IN {
        farside_shelter::end_job(farside_launch::EXIT_TRY_AGAIN, farside_launch::forks::WITHOUT_GUARDIAN);
    }
    if !farside_gate::is_nudge(info) {
        return farside_gate::take_back(info, context, make_bare_call);
    }
    if could_allocate(context) {
        let kept = glibc::errno();
        unblock();
        job::look_for_growth();
        glibc::set_errno(kept);
    }
    true
}

/// Whether the thread was interrupted where it holds none of the locks that a worker's start needs: in the program's code, or
/// where the C library fills far memory for it, as `memcpy` does.
#[expect(clippy::cast_possible_truncation, reason = "addresses are 64 bits wide")]
fn could_allocate(context: &ucontext_t) -> bool {
    let register = |name: c_int| context.uc_mcontext.gregs[name.cast_unsigned() as usize].cast_unsigned() as usize;
    let [code, first, second] = [libc::REG_RIP, libc::REG_RDI, libc::REG_RSI].map(register);
    let is_in_c_library = C_LIBRARY.get().is_none_or(|library| library.contains(code));
    let is_in_runtime = Thread::current().is_inside() || farside_critical::is_critical() || SignalMask::is_held();
    Caller(code).is_program() && !is_in_runtime && (!is_in_c_library || is_far(first) || is_far(second))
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
