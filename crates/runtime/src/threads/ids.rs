//! `setuid` and its kin, in a process that has the runtime's threads.
//!
//! glibc repeats such a call in every thread, and aborts if the results differ. They depend on capabilities, which each thread
//! has for itself. So just before its turn, a thread of ours takes the caller's.

use std::ffi::{c_char, c_int, c_void};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Mutex, OnceLock, PoisonError};

use farside_cache::SignalMask;
use farside_gate::{Call, bypass};
use farside_shelter::PerProcess;
use libc::{gid_t, siginfo_t, uid_t};
use rustix::process::{getgid, getuid};
use rustix::thread::{self, CapabilitiesSecureBits, CapabilitySet, CapabilitySets};

use crate::c_library::glibc::{errno, next, set_errno};
use crate::signalling::signals::{Handler, wrap_id_handler};
use crate::state::mode::Mode;
use crate::threads::halting;
use crate::threads::pthread::{is_only_thread, is_own_thread};

/// The kernel's `NGROUPS_MAX`.
const MAX_GROUPS: c_int = 65536;

/// The process that has our threads, or 0 if they cannot follow a caller.
static PROCESS: AtomicU32 = AtomicU32::new(0);
/// Held for a whole call, as each changes the capabilities of the next caller.
static TURN: PerProcess<Mutex<()>> = PerProcess::empty();
/// The present caller's.
static EFFECTIVE: AtomicU64 = AtomicU64::new(0);
/// All, unless the caller is alone. They cannot be had back, and another of the program's threads may have kept more.
static PERMITTED: AtomicU64 = AtomicU64::new(0);
static SECURE_BITS: AtomicU32 = AtomicU32::new(0);
static IS_ANNOUNCED: AtomicBool = AtomicBool::new(false);

/// It is shown each signal first, and does not return from one that is meant for it.
pub(crate) static OTHER_USES: OnceLock<fn(&siginfo_t)> = OnceLock::new();
static GLIBC_HANDLER: AtomicUsize = AtomicUsize::new(0);

/// Call it again in a forked child that starts threads of ours.
pub(crate) fn prepare() {
    PROCESS.store(std::process::id(), SeqCst);
}

/// For a process whose seccomp filter forbids the calls that this takes.
pub(crate) fn stop_following() {
    PROCESS.store(0, SeqCst);
}

fn has_followers() -> bool {
    matches!(Mode::get(), Mode::Far | Mode::Profiling) && PROCESS.load(SeqCst) == std::process::id()
}

/// Says whether the signal of these calls now comes to us.
pub(crate) fn wrap_handler() -> bool {
    wrap_id_handler(take_turn, &GLIBC_HANDLER)
}

fn announced(call: impl FnOnce() -> c_int) -> c_int {
    if !has_followers() {
        return call();
    }
    // A handler may make such a call too.
    let _signals = SignalMask::block();
    let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    if let (Ok(sets), Ok(bits)) = (thread::capabilities(None), thread::capabilities_secure_bits()) {
        EFFECTIVE.store(sets.effective.bits(), SeqCst);
        PERMITTED.store(if is_only_thread() { sets.permitted.bits() } else { u64::MAX }, SeqCst);
        SECURE_BITS.store(bits.bits(), SeqCst);
        IS_ANNOUNCED.store(wrap_handler(), SeqCst);
    }
    let result = call();
    IS_ANNOUNCED.store(false, SeqCst);
    result
}

/// Makes a call that may set the user, by the C library's `function`. A small child makes a `gated` one itself, as to hand that back
/// would take `ptrace`.
///
/// # Safety
/// Both do what the program has asked for.
unsafe fn watched(gated: Option<Call>, function: impl FnOnce() -> c_int) -> c_int {
    if Mode::get() != Mode::Forked {
        return announced(function);
    }
    if let Some(call) = gated.filter(|_| is_only_thread()) {
        // SAFETY: the caller's contract is passed on.
        return note_new_user(|| unsafe { bypass(&call) }).map_err(set_errno).map_or(-1, |_| 0);
    }
    // A signal would make the call fail at the gate.
    let _signals = SignalMask::block();
    note_new_user(function)
}

/// Makes a call by which a small forked child may become another user.
pub(crate) fn note_new_user<T>(call: impl FnOnce() -> T) -> T {
    if Mode::get() != Mode::Forked {
        return call();
    }
    let (before, result) = (getuid(), call());
    // With the old real user it could signal the job in any case. The gate stops no call that leaves that as it is.
    if getuid() != before {
        farside_critical::run(crate::fork::estrange);
    }
    result
}

/// No call here changes `errno`.
fn follow_caller() -> rustix::io::Result<()> {
    let own = thread::capabilities(None)?;
    let bits = CapabilitiesSecureBits::from_bits_retain(SECURE_BITS.load(SeqCst));
    let has_other_bits = bits != thread::capabilities_secure_bits()?;
    if has_other_bits {
        // All the bits but this one take a capability to set.
        let _ = thread::set_keep_capabilities(bits.contains(CapabilitiesSecureBits::KEEP_CAPS));
        let _ = thread::set_capabilities(None, CapabilitySets { effective: own.permitted, ..own });
        let _ = thread::set_capabilities_secure_bits(bits);
    }
    let [effective, permitted] =
        [&EFFECTIVE, &PERMITTED].map(|set| CapabilitySet::from_bits_retain(set.load(SeqCst)) & own.permitted);
    let wanted = CapabilitySets { effective, permitted, ..own };
    if has_other_bits || wanted != own { thread::set_capabilities(None, wanted) } else { Ok(()) }
}

unsafe extern "C" fn take_turn(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel has called this as a handler, and glibc's was set for this signal.
    unsafe {
        if let Some(handle) = OTHER_USES.get() {
            handle(&*info);
        }
        if (*info).si_code != libc::SI_TKILL {
            return halting::on_signal(context.cast());
        }
        if crate::c_library::own_threads::end_if_told(&*context.cast()) {
            return;
        }
        if is_own_thread() && IS_ANNOUNCED.load(SeqCst) {
            let _ = follow_caller();
        }
        // A signal would make the call fail at the gate, in this thread alone.
        let _signals = SignalMask::block();
        std::mem::transmute::<usize, Handler>(GLIBC_HANDLER.load(SeqCst))(signal, info, context);
    }
}

/// glibc's would call its own `setgroups`. The lookup before that runs the code of others, so it must not be part of a turn.
#[unsafe(no_mangle)]
unsafe extern "C" fn initgroups(user: *const c_char, group: gid_t) -> c_int {
    // SAFETY: that is its signature, the caller's contract is passed on, and the list is as long as each call is told.
    unsafe {
        crate::job::expect_loss_of_rights();
        if !has_followers() {
            return next!(c"initgroups" as unsafe extern "C" fn(*const c_char, gid_t) -> c_int)(user, group);
        }
        let (mut groups, mut count) = (vec![0; MAX_GROUPS as usize], MAX_GROUPS);
        libc::getgrouplist(user, group, groups.as_mut_ptr(), &raw mut count);
        // As glibc does, it drops groups from the end until the kernel takes the list.
        let counts = (1..=count.min(MAX_GROUPS).unsigned_abs() as usize).rev();
        let mut results = counts.map(|count| setgroups(count, groups.as_ptr()));
        results.find(|&result| result == 0 || errno() != libc::EINVAL).unwrap_or(-1)
    }
}

/// Whether any of a call's `ids` is neither the caller's `own` nor left out.
fn has_another(ids: &[u32], own: u32) -> bool {
    ids.iter().any(|&id| id != own && id != u32::MAX)
}

/// Each row has the number of the call if the gate stops it, and then whether it changes anything.
macro_rules! announced {
    ($($name:ident $symbol:literal ($($argument:ident: $type:ty),*) $gated:expr, $changes:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> c_int {
            if Mode::get() != Mode::Plain && $changes {
                crate::job::expect_loss_of_rights();
            }
            // SAFETY: that is its signature, and the caller's contract is passed on.
            unsafe {
                let real = next!($symbol as unsafe extern "C" fn($($type),*) -> c_int);
                watched($gated.map(|number| Call::new(number, &[$($argument as usize),*])), || real($($argument),*))
            }
        }
    )*};
}

announced! {
    setuid c"setuid" (user: uid_t) Some(libc::SYS_setuid), has_another(&[user], getuid().as_raw());
    setgid c"setgid" (group: gid_t) None, has_another(&[group], getgid().as_raw());
    seteuid c"seteuid" (user: uid_t) None, has_another(&[user], getuid().as_raw());
    setegid c"setegid" (group: gid_t) None, has_another(&[group], getgid().as_raw());
    setreuid c"setreuid" (real: uid_t, effective: uid_t) Some(libc::SYS_setreuid),
        has_another(&[real, effective], getuid().as_raw());
    setregid c"setregid" (real: gid_t, effective: gid_t) None,
        has_another(&[real, effective], getgid().as_raw());
    setresuid c"setresuid" (real: uid_t, effective: uid_t, saved: uid_t) Some(libc::SYS_setresuid),
        has_another(&[real, effective, saved], getuid().as_raw());
    setresgid c"setresgid" (real: gid_t, effective: gid_t, saved: gid_t) None,
        has_another(&[real, effective, saved], getgid().as_raw());
    setgroups c"setgroups" (count: usize, groups: *const gid_t) None, true;
}
