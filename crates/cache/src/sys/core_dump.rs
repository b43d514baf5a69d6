//! Keeps false zeros out of core dumps.
//!
//! A core file has a segment for every mapping. A page that is on the lenders is missing from its mapping, so the kernel
//! dumps it as zeros, and a debugger also reads a segment that was left empty by `MADV_DONTDUMP` as zeros. Only an address
//! outside every segment is reported as inaccessible. So a dying job unmaps the far pages that it does not have.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

/// The kernel allows a process 65,530 mappings by default. Runs of local pages beyond this many are left out of the core.
const MAX_RUNS: usize = 30_000;
/// The thread that crashed may itself be counted in [`CHANGES_UNDER_WAY`], so the wait for those must end.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

static IS_DYING: AtomicBool = AtomicBool::new(false);
static CHANGES_UNDER_WAY: AtomicUsize = AtomicUsize::new(0);

/// Makes a system call that may map or unmap far pages. In a dying job it never returns: a page that was evicted after
/// [`keep_only`] had seen it would be dumped as zeros.
pub(super) fn unless_dying<T>(change: impl FnOnce() -> T) -> T {
    CHANGES_UNDER_WAY.fetch_add(1, SeqCst);
    let result = (!IS_DYING.load(SeqCst)).then(change);
    CHANGES_UNDER_WAY.fetch_sub(1, SeqCst);
    result.unwrap_or_else(|| wait_for_the_end())
}

fn wait_for_the_end() -> ! {
    loop {
        // SAFETY: it takes no pointer.
        unsafe { libc::syscall(libc::SYS_pause) };
    }
}

/// Stops all paging for good. It returns only to its first caller; any other thread sleeps until the process has ended.
pub(super) fn stop_paging() {
    if IS_DYING.swap(true, SeqCst) {
        wait_for_the_end();
    }
    let start = Instant::now();
    while CHANGES_UNDER_WAY.load(SeqCst) > 0 && start.elapsed() < LONGEST_WAIT {
        std::thread::yield_now();
    }
}

/// Unmaps all of `far` but the ascending runs that `visit_runs` names, and has the kernel dump those.
///
/// # Safety
/// Paging has stopped, and the process ends next.
pub(super) unsafe fn keep_only(far: &Range<usize>, visit_runs: impl FnOnce(&mut dyn FnMut(Range<usize>))) {
    let unmap = |range: Range<usize>| {
        // SAFETY: the caller's.
        range.is_empty() || unsafe { libc::syscall(libc::SYS_munmap, range.start, range.len()) } == 0
    };
    let (mut done, mut runs) = (far.start, 0);
    visit_runs(&mut |run| {
        if runs < MAX_RUNS && unmap(done..run.start) {
            (done, runs) = (run.end, runs + usize::from(done < run.start));
        }
    });
    if unmap(done..far.end) {
        // SAFETY: the advice changes no byte. It reports the holes as an error, and applies to the rest all the same.
        unsafe { libc::syscall(libc::SYS_madvise, far.start, far.len(), libc::MADV_DODUMP) };
    }
}
