//! `setuid` and its kin, in a process that has the runtime's threads.
//!
//! glibc repeats such a call in every thread, and aborts if the results differ. They depend on capabilities, which each thread
//! has for itself. So just before its turn, a thread of ours takes the caller's.

use std::ffi::{c_char, c_int, c_void};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};

use libc::{gid_t, siginfo_t, uid_t};
use rustix::thread::{self, CapabilitiesSecureBits, CapabilitySet, CapabilitySets};

use crate::glibc::next;
use crate::mode::Mode;
use crate::pthread::is_own_thread;
use crate::signals::{Handler, wrap_id_handler};

/// The latest caller's.
static EFFECTIVE: AtomicU64 = AtomicU64::new(0);
static PERMITTED: AtomicU64 = AtomicU64::new(0);
static SECURE_BITS: AtomicU32 = AtomicU32::new(0);

static GLIBC_HANDLER: AtomicUsize = AtomicUsize::new(0);

fn announce() {
    if matches!(Mode::get(), Mode::Far | Mode::Profiling)
        && let (Ok(sets), Ok(bits)) = (thread::capabilities(None), thread::capabilities_secure_bits())
    {
        EFFECTIVE.store(sets.effective.bits(), SeqCst);
        PERMITTED.store(sets.permitted.bits(), SeqCst);
        SECURE_BITS.store(bits.bits(), SeqCst);
        wrap_id_handler(take_turn, &GLIBC_HANDLER);
    }
}

/// No call here changes `errno`.
fn follow_caller() -> rustix::io::Result<()> {
    let own = thread::capabilities(None)?;
    let bits = CapabilitiesSecureBits::from_bits_retain(SECURE_BITS.load(SeqCst));
    if bits != thread::capabilities_secure_bits()? {
        // All the bits but this one take a capability to set.
        let _ = thread::set_keep_capabilities(bits.contains(CapabilitiesSecureBits::KEEP_CAPS));
        let _ = thread::set_capabilities(None, CapabilitySets { effective: own.permitted, ..own });
        let _ = thread::set_capabilities_secure_bits(bits);
    }
    let [effective, permitted] =
        [&EFFECTIVE, &PERMITTED].map(|set| CapabilitySet::from_bits_retain(set.load(SeqCst)) & own.permitted);
    thread::set_capabilities(None, CapabilitySets { effective, permitted, ..own })
}

unsafe extern "C" fn take_turn(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    if is_own_thread() {
        let _ = follow_caller();
    }
    // SAFETY: that handler was set for this signal.
    unsafe { std::mem::transmute::<usize, Handler>(GLIBC_HANDLER.load(SeqCst))(signal, info, context) }
}

macro_rules! announced {
    ($($name:ident $symbol:literal ($($argument:ident: $type:ty),*))*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> c_int {
            announce();
            // SAFETY: that is its signature, and the caller's contract is passed on.
            unsafe { next!($symbol as unsafe extern "C" fn($($type),*) -> c_int)($($argument),*) }
        }
    )*};
}

announced! {
    setuid c"setuid" (user: uid_t)
    setgid c"setgid" (group: gid_t)
    seteuid c"seteuid" (user: uid_t)
    setegid c"setegid" (group: gid_t)
    setreuid c"setreuid" (real: uid_t, effective: uid_t)
    setregid c"setregid" (real: gid_t, effective: gid_t)
    setresuid c"setresuid" (real: uid_t, effective: uid_t, saved: uid_t)
    setresgid c"setresgid" (real: gid_t, effective: gid_t, saved: gid_t)
    setgroups c"setgroups" (count: usize, groups: *const gid_t)
    initgroups c"initgroups" (user: *const c_char, group: gid_t)
}
