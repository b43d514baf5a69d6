//! A handler outside the thread group, which a tool that stops all threads does not see.
//!
//! It starts at the first fault that another process takes in `process_vm_readv`. It borrows the thread-local storage of a thread
//! that only waits for it.

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use super::Faults;
use crate::sys;

const STACK_BYTES: usize = 1 << 20;

static HAS_STARTED: AtomicBool = AtomicBool::new(false);

/// Call it before the fault of this `thread` is served.
pub(super) fn start_if_read_by(faults: &'static Faults, thread: u32) {
    // SAFETY: signal 0 is not sent.
    let is_ours = || unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), thread, 0) } == 0;
    let is_reading = || {
        let call = farside_shelter::privately(|| std::fs::read_to_string(format!("/proc/{thread}/syscall")));
        call.is_ok_and(|call| call.starts_with(&format!("{} ", libc::SYS_process_vm_readv)))
    };
    if !HAS_STARTED.load(SeqCst) && !is_ours() && is_reading() {
        start(faults);
    }
}

pub(super) fn start(faults: &'static Faults) {
    extern "C" fn run(faults: *mut c_void) -> c_int {
        // SAFETY: that is what `start` has passed, and the other call takes no pointer.
        let faults = unsafe {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
            &*faults.cast::<Faults>()
        };
        super::handle(faults, LISTENER.wait())
    }
    static LISTENER: std::sync::OnceLock<sys::FaultListener> = std::sync::OnceLock::new();
    if HAS_STARTED.swap(true, SeqCst) {
        return;
    }
    let Ok(listener) = faults.userfault.listener(None) else { return };
    LISTENER.get_or_init(|| listener);
    let _ = sys::spawn("farside-outside", move || {
        let stack = vec![0_u128; STACK_BYTES / size_of::<u128>()].leak().as_mut_ptr_range().end;
        let (flags, argument) = (libc::CLONE_VM | libc::CLONE_FILES, std::ptr::from_ref(faults).cast_mut());
        // SAFETY: the stack is the child's alone, and this thread uses no thread-local variable any more.
        unsafe { libc::clone(run, stack.cast(), flags, argument.cast()) };
        loop {
            // SAFETY: it takes no pointer, and all signals are blocked.
            unsafe { libc::pause() };
        }
    });
}
