//! The program's signal handlers, each behind a stand-in.
//!
//! A handler may touch far memory, so it must not run while its thread holds a set of slivers; nor, in a profiling
//! run, while it is in the allocator. The stand-in asks the cache, and sends the signal again if it has to wait.
//! Only the handler's address is swapped, never a flag or a mask, and it is swapped back in whatever the program reads.
//! Rewritten code that a handler runs uses far memory in place.

use std::ffi::{c_int, c_void};
use std::mem::{transmute, zeroed};
use std::ptr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use libc::{sighandler_t, siginfo_t};

use crate::glibc::{self, next};
use crate::mode::Mode;

type Handler = unsafe extern "C-unwind" fn(c_int, *mut siginfo_t, *mut c_void);

/// `SIG_DFL`, `SIG_IGN` and `SIG_HOLD` are below this.
const FIRST_HANDLER: sighandler_t = 3;
/// These come from the instruction that is running, which is then the program's. Its handler may want our frame gone.
const SYNCHRONOUS: [c_int; 6] = [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGTRAP, libc::SIGSYS];

/// By signal: the handler that the program set last.
static HANDLERS: [AtomicUsize; 65] = [const { AtomicUsize::new(0) }; 65];

unsafe extern "C" {
    #[link_name = "__sigaction"]
    fn real_sigaction(signal: c_int, new: *const libc::sigaction, old: *mut libc::sigaction) -> c_int;
}

/// On x86-64 every handler is given all three arguments, though `info` is filled only if it was asked for.
unsafe extern "C-unwind" fn stand_in(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel has called us for this signal, and the program has set a handler for it.
    unsafe {
        if farside_cache::postpone_signal(signal, context.cast()) {
            return send_again(signal, info);
        }
        let handler = transmute::<usize, Handler>(HANDLERS[signal.unsigned_abs() as usize].load(SeqCst));
        farside_sections::run_handler((*context.cast::<libc::ucontext_t>()).uc_stack, || {
            handler(signal, info, context)
        });
    }
}

#[cold]
unsafe fn send_again(signal: c_int, info: *mut siginfo_t) {
    let errno = glibc::errno();
    // SAFETY: each call is given what it expects, and a thread may send itself any information.
    unsafe {
        let mut action: libc::sigaction = zeroed();
        real_sigaction(signal, ptr::null(), &raw mut action);
        if action.sa_flags & libc::SA_RESETHAND != 0 && action.sa_sigaction == libc::SIG_DFL {
            action.sa_sigaction = stand_in as Handler as usize;
            real_sigaction(signal, &raw const action, ptr::null_mut());
        }
        if action.sa_flags & libc::SA_SIGINFO != 0 {
            libc::syscall(libc::SYS_rt_tgsigqueueinfo, libc::getpid(), libc::gettid(), signal, info);
        } else {
            libc::syscall(libc::SYS_tgkill, libc::getpid(), libc::gettid(), signal);
        }
    }
    glibc::set_errno(errno);
}

/// Calls `set` with what the kernel is to have in place of `handler`. It returns what the kernel had, and this returns
/// what the program thinks it had.
fn swap(signal: c_int, handler: sighandler_t, set: impl FnOnce(sighandler_t) -> sighandler_t) -> sighandler_t {
    let ours = stand_in as Handler as usize;
    let Some(slot) = usize::try_from(signal).ok().and_then(|signal| HANDLERS.get(signal)) else { return set(handler) };
    let is_handler = (FIRST_HANDLER..libc::SIG_ERR).contains(&handler) && handler != ours;
    let (before, old) =
        if is_handler && matches!(Mode::get(), Mode::Far | Mode::Profiling) && !SYNCHRONOUS.contains(&signal) {
            (slot.swap(handler, SeqCst), set(ours))
        } else {
            (slot.load(SeqCst), set(handler))
        };
    if old == ours { before } else { old }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sigaction(signal: c_int, new: *const libc::sigaction, old: *mut libc::sigaction) -> c_int {
    // SAFETY: the caller's pointers are null or valid, and zeros are an action.
    unsafe {
        let (mut new, mut found, mut result) = (new.as_ref().copied(), zeroed::<libc::sigaction>(), 0);
        let handler = swap(signal, new.map_or(libc::SIG_DFL, |new| new.sa_sigaction), |handler| {
            new.iter_mut().for_each(|new| new.sa_sigaction = handler);
            result = real_sigaction(signal, new.as_ref().map_or(ptr::null(), ptr::from_ref), &raw mut found);
            found.sa_sigaction
        });
        if result == 0 && !old.is_null() {
            old.write(libc::sigaction { sa_sigaction: handler, ..found });
        }
        result
    }
}

/// glibc's own versions of these reach the kernel without coming by `sigaction`.
macro_rules! handler_setters {
    ($($name:ident $symbol:literal),*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(signal: c_int, handler: sighandler_t) -> sighandler_t {
            // SAFETY: that is its signature.
            swap(signal, handler, |handler| unsafe {
                next!($symbol as unsafe extern "C" fn(c_int, sighandler_t) -> sighandler_t)(signal, handler)
            })
        }
    )*};
}

handler_setters!(signal c"signal", bsd_signal c"bsd_signal", ssignal c"ssignal", sigset c"sigset");
handler_setters!(sysv_signal c"sysv_signal", __sysv_signal c"__sysv_signal");
