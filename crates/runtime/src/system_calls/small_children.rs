//! What a small forked child does on the program's own threads, as it has none of ours.

use farside_gate::Call;
use libc::siginfo_t;

use crate::c_library::caller::Caller;
use crate::c_library::glibc;
use crate::system_calls::syscall_function::gated_syscall;
use crate::threads::ids;

/// Call it before the program runs, and again once the runtime has threads. Every kind of fork passes the handlers on.
pub(crate) fn prepare() {
    farside_gate::take_calls_back(make_bare_call);
    ids::OTHER_USES.get_or_init(|| hear_alarm);
    ids::wrap_handler();
}

/// Ends the job if the signal says that the guardian has been killed.
fn hear_alarm(info: &siginfo_t) {
    /// The kernel's reason for the guardian's alarm.
    const POLL_IN: std::ffi::c_int = 1;
    if info.si_code == POLL_IN {
        farside_shelter::end_job(farside_launch::EXIT_TRY_AGAIN, farside_launch::forks::WITHOUT_GUARDIAN);
    }
}

/// Makes a call that has been handed back as the C library's `syscall` would, and leaves `errno` alone.
fn make_bare_call(call: &Call, return_address: usize) -> i64 {
    let ([first, second, third, fourth, fifth, sixth], kept) = (call.arguments, glibc::errno());
    // SAFETY: the program has asked for it.
    let returned =
        unsafe { gated_syscall(call.number, first, second, third, fourth, fifth, sixth, Caller(return_address)) };
    let result = if returned < 0 { -i64::from(glibc::errno()) } else { returned };
    glibc::set_errno(kept);
    result
}
