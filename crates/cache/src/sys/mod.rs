//! The kernel, as the cache uses it.

mod core_dump;
mod huge_pages;
mod inheritance;
mod mapped_files;
mod memory;
mod remote_copies;
mod size;
mod userfault;

use std::fmt::Display;
use std::io;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Instant;

use farside_abi::{EXIT_REFUSED, FAR_RANGE, LINE_BYTES};

pub use farside_critical::SignalMask;
pub(crate) use farside_critical::{Guard, Lock, SharedGuard, SharedLock, is_own_thread, spawn};
pub(crate) use huge_pages::are_huge_pages_forbidden;
pub use huge_pages::{
    do_without_huge_page_switch, may_borrow_huge_page_switch, passing_on_huge_page_switch, restore_huge_page_switch,
    with_huge_page_switch,
};
pub(crate) use inheritance::move_mapping;
pub use inheritance::{visit_private, visit_unshared};
pub(crate) use mapped_files::mappings_of;
pub(crate) use memory::{
    PageMap, Region, SetOnce, Zeroable, ZeroedArray, drop_pages, page_out, populate, populate_readable, visit_present,
};
pub(crate) use memory::{
    advise_as_frames, allow_huge_pages, forbid_merging, resists_collapse, resists_migration, split_huge_page, take_page,
};
pub(crate) use memory::{
    collapse, lock, protect, renew_frame, replace_with_zeros, reset_placement, set_inherited, split_pieces, unlock,
};
pub(crate) use remote_copies::{Moment, await_remote_copies};
pub(crate) use size::{ProcessSize, StatusFile, socket_bytes};
pub use userfault::{Bell, Fault, FaultListener, Userfault};

/// Nanoseconds since the first call, on the monotonic clock.
pub(crate) fn now_ns() -> u64 {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    u64::try_from(START.elapsed().as_nanos()).unwrap_or(u64::MAX)
}

/// Prints one line, without waiting long for standard error.
pub(crate) fn post(message: impl Display) {
    farside_shelter::post(format!("farside: {message}\n"));
}

/// Ends the job because the kernel refused something that correctness depends on.
pub(crate) fn broken(doing: &str, error: &io::Error) -> ! {
    // A job that is dumping core has unmapped far memory itself, and must end by its signal.
    core_dump::unless_dying(|| ());
    farside_shelter::end_job(
        EXIT_REFUSED,
        format_args!("cannot {doing}: {error}; the job ends here rather than read wrong data"),
    )
}

/// Stops paging, and unmaps every far page that is not local, so that a core dump cannot show it as zeros; and all of a line's local pages
/// but the parts that `choose` names. Of several threads that call it, it returns only to the first.
///
/// # Safety
/// The process ends next.
pub unsafe fn trim_for_core_dump(choose: impl Fn(Range<usize>, &mut dyn FnMut(Range<usize>))) {
    core_dump::stop_paging();
    let visit_runs = |keep: &mut dyn FnMut(Range<usize>)| {
        // If the pages cannot be listed, none is kept.
        let _ = visit_present(&FAR_RANGE, |run| {
            let lines = (run.start / LINE_BYTES * LINE_BYTES..run.end).step_by(LINE_BYTES);
            lines.for_each(|line| choose(line.max(run.start)..run.end.min(line + LINE_BYTES), keep));
        });
    };
    // SAFETY: the caller's.
    unsafe { core_dump::keep_only(&FAR_RANGE, visit_runs) };
}

/// Turns a system call's -1 into its error.
fn checked<T: PartialEq + From<i8>>(result: T) -> io::Result<T> {
    if result == T::from(-1) { Err(io::Error::last_os_error()) } else { Ok(result) }
}
