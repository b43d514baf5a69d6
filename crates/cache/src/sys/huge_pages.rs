//! The switch by which a process forbids itself transparent huge pages, as Redis does: `PR_SET_THP_DISABLE`.
//!
//! One of the tests for references is to collapse a frame. So the cache turns the switch back for that one call. The program's own
//! calls to set or read it wait meanwhile, and so it finds the switch as it has left it. So does [an `exec`](passing_on_huge_page_switch).
//! A `fork` does not wait, and its child [sets it again](restore_huge_page_switch).

use farside_shelter::PerProcess;
use std::ffi::{c_int, c_long};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant};

use super::{Lock, checked};

static TURN: PerProcess<Lock<()>> = PerProcess::empty();
static MAY_SWITCH: AtomicBool = AtomicBool::new(true);
/// What the program has left the switch as, if it has been borrowed while it was set. Otherwise 0.
static BORROWED: AtomicI64 = AtomicI64::new(0);

/// It is 1 while an `exec` may copy the switch, or the cache has turned it.
static IS_IN_USE: AtomicU32 = AtomicU32::new(0);
/// An `exec` may be waiting for a fault, and that for the cache.
const PATIENCE: Duration = Duration::from_secs(1);

fn alone<T>(work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    while IS_IN_USE.compare_exchange(0, 1, SeqCst, SeqCst).is_err() && start.elapsed() < PATIENCE {
        std::thread::sleep(Duration::from_micros(100));
    }
    let result = work();
    IS_IN_USE.store(0, SeqCst);
    result
}

/// Makes an `exec` while the switch is as the program has left it.
pub fn passing_on_huge_page_switch(is_child_of_vfork: impl FnOnce() -> bool, exec: impl FnOnce()) {
    if BORROWED.load(SeqCst) == 0 {
        return exec();
    }
    if is_child_of_vfork() {
        // SAFETY: the kernel clears that word when this process leaves its parent's memory.
        unsafe { libc::syscall(libc::SYS_set_tid_address, IS_IN_USE.as_ptr()) };
    }
    alone(exec);
}

/// For a process whose seccomp filter forbids those calls.
pub fn do_without_huge_page_switch() {
    MAY_SWITCH.store(false, SeqCst);
}

/// False after [`do_without_huge_page_switch`].
pub fn may_borrow_huge_page_switch() -> bool {
    MAY_SWITCH.load(SeqCst)
}

/// Runs `work`, which may set or read the switch, while that is as the program has left it.
pub fn with_huge_page_switch<T>(work: impl FnOnce() -> T) -> T {
    let _turn = TURN.lock();
    let result = work();
    if BORROWED.load(SeqCst) != 0 {
        BORROWED.store(control(libc::PR_GET_THP_DISABLE, 0, 0).unwrap_or(0), SeqCst);
    }
    result
}

/// Call it in a forked child.
pub fn restore_huge_page_switch() {
    IS_IN_USE.store(0, SeqCst);
    if let state @ 1.. = BORROWED.swap(0, SeqCst)
        && MAY_SWITCH.load(SeqCst)
    {
        let _ = control(libc::PR_SET_THP_DISABLE, state & 1, state & !1);
    }
}

/// Whether the switch is set, so that the kernel makes no huge page for this process.
pub(crate) fn are_huge_pages_forbidden() -> bool {
    MAY_SWITCH.load(SeqCst) && control(libc::PR_GET_THP_DISABLE, 0, 0).is_ok_and(|state| state == 1)
}

fn control(option: c_int, is_off: c_long, flags: c_long) -> io::Result<c_long> {
    // SAFETY: the switch's options take no pointer.
    checked(unsafe { libc::syscall(libc::SYS_prctl, c_long::from(option), is_off, flags, 0_usize, 0_usize) })
}

/// Makes a call that fails with `EINVAL` while huge pages are forbidden.
pub(super) fn with_huge_pages(call: impl Fn() -> io::Result<()>) -> io::Result<()> {
    match call() {
        Err(error) if error.raw_os_error() == Some(libc::EINVAL) && MAY_SWITCH.load(SeqCst) => {
            with_huge_page_switch(|| {
                // The lowest bit is the switch, and the others are the flags that it was set with.
                let state = control(libc::PR_GET_THP_DISABLE, 0, 0)?;
                BORROWED.store(state, SeqCst);
                alone(|| {
                    control(libc::PR_SET_THP_DISABLE, 0, 0)?;
                    let result = call();
                    control(libc::PR_SET_THP_DISABLE, state & 1, state & !1).and(result)
                })
            })
        }
        result => result,
    }
}
