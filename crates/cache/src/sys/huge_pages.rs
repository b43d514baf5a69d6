//! The switch by which a process forbids itself transparent huge pages, as Redis does: `PR_SET_THP_DISABLE`.
//!
//! One of the tests for references is to collapse a frame. So the cache turns the switch back for that one call. The program's own
//! calls to set or read it wait meanwhile, and so it finds the switch as it has left it. A `fork` or an `exec` does not wait. A forked child
//! [sets it again](restore_huge_page_switch), but the next program may find it lost.

use farside_shelter::PerProcess;
use std::ffi::{c_int, c_long};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};

use super::{Lock, checked};

static TURN: PerProcess<Lock<()>> = PerProcess::empty();
static MAY_SWITCH: AtomicBool = AtomicBool::new(true);
/// What the program has left the switch as, if it has been borrowed while it was set. Otherwise 0.
static BORROWED: AtomicI64 = AtomicI64::new(0);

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
                control(libc::PR_SET_THP_DISABLE, 0, 0)?;
                let result = call();
                control(libc::PR_SET_THP_DISABLE, state & 1, state & !1).and(result)
            })
        }
        result => result,
    }
}
