//! What programs and the compiler's allocation sites call by name.

use std::ffi::{CStr, c_char, c_int};

use farside_abi::FAR_BASE;
use farside_cache::{MAX_POOL_BYTES, SyncError};
use farside_heap::{Site, Tag};

use crate::c_library::glibc::{say, set_errno};
use crate::job::{self, JOB, dormancy, local_ranges};
use crate::state::mode::{HEAP, Mode};
use crate::state::thread::Thread;

/// See `farside.h`.
#[unsafe(no_mangle)]
extern "C" fn farside_sync() -> c_int {
    let is_in_job = match Mode::get() {
        Mode::Far | Mode::Forked => true,
        Mode::Plain => farside_gate::is_behind_gate(),
        Mode::Profiling => false,
    };
    if !is_in_job {
        return 0;
    }
    job::become_worker();
    let explain = |(errno, why)| (say(format_args!("cannot sync: {why}")), errno).1;
    Thread::current().inside(|| sync().map_err(explain)).map_err(set_errno).map_or(-1, |()| 0)
}

/// The error has an `errno`, and the reason.
fn sync() -> Result<(), (c_int, String)> {
    const IS_LOCAL: &str = "this child of a job runs in local memory, and the job's agent cannot save that. See docs/reference/limits/processes.md";
    const LACKS_COPIES: &str = "the heap that this process has inherited is not on two lenders that answer";
    let job = JOB.get().filter(|job| Mode::get() == Mode::Far && job.wake());
    if job.is_none() && !crate::fork::may_sync() || !local_ranges::complete() {
        return Err((libc::ENOTSUP, IS_LOCAL.into()));
    }
    crate::fork::sync_snapshots().map_err(|error| match error.raw_os_error() {
        Some(libc::ENOMEM) => (libc::ENOMEM, "there is no room for a copy of the inherited heap".into()),
        _ => (libc::EIO, LACKS_COPIES.to_owned()),
    })?;
    let Some(job) = job else {
        return crate::spawning::sync_by_proxy::sync().unwrap_or_else(|| Err((libc::ENOTSUP, IS_LOCAL.into())));
    };
    let inherited = job.older.map_or(0..0, |_| FAR_BASE - MAX_POOL_BYTES..job.cache.addresses().start);
    let save = |inherited: Vec<_>| job.cache.sync_with(|| [local_ranges::all(), inherited.clone()].concat());
    let saved = crate::mappings::adoption::during_sync(inherited, save);
    saved.map_err(|why| (if matches!(why, SyncError::Refused(_)) { libc::ENOMEM } else { libc::EIO }, why.to_string()))
}

/// For the Python module: the job's totals as JSON, in the manner of `snprintf`. Outside a job the length is 0.
#[unsafe(no_mangle)]
unsafe extern "C" fn farside_stats(text: *mut u8, room_bytes: usize) -> c_int {
    job::become_worker();
    let Some(job) = JOB.get().filter(|_| Mode::get() == Mode::Far) else { return 0 };
    let json = Thread::current().inside(|| job.totals().to_json() + "\0");
    if json.len() <= room_bytes {
        // SAFETY: the caller has that much room.
        unsafe { text.copy_from_nonoverlapping(json.as_ptr(), json.len()) };
    }
    c_int::try_from(json.len() - 1).unwrap_or(0)
}

/// For tuned Python packages, which choose their code by whether a table fits: the local memory that the heap may use just now.
/// A profiling run has none.
#[unsafe(no_mangle)]
extern "C" fn farside_capacity_bytes() -> usize {
    start_if_dormant();
    match (Mode::get(), JOB.get()) {
        (Mode::Profiling, _) => 0,
        (Mode::Far, Some(job)) => job.cache.budget_bytes(),
        _ => usize::MAX,
    }
}

/// Tuned code needs a step's runtime at once.
fn start_if_dormant() {
    if dormancy::is_dormant() {
        job::become_worker();
    }
    dormancy::await_start();
}

/// A shared library has a `farside_sync` of its own, which calls this if it is there.
#[unsafe(no_mangle)]
extern "C" fn farside_sync_for_library() -> c_int {
    farside_sync()
}

/// Tags what this thread allocates from now on, and returns the tag that it had.
#[unsafe(no_mangle)]
extern "C" fn farside_site_swap(tag: Tag) -> Tag {
    Thread::current().tag.replace(tag)
}

/// One row of a tuned program's table of allocation sites.
#[repr(C)]
struct SiteRow {
    label: *const c_char,
    stripe_width: u32,
    density: f32,
}

/// Gives meaning to tags: row `i` has `i + 1` more than the result. Tuned code calls it from a constructor.
#[unsafe(no_mangle)]
unsafe extern "C" fn farside_sites(table: *const SiteRow, count: u32) -> Tag {
    start_if_dormant();
    let Some(heap) = HEAP.get().filter(|_| count > 0 && Mode::get() == Mode::Far) else { return 0 };
    // SAFETY: the table and its labels are constants of the executable, or of a tuned library, which is never unloaded.
    let rows = unsafe { std::slice::from_raw_parts(table, count as usize) };
    let sites = rows.iter().map(|row| Site {
        // SAFETY: as above.
        label: unsafe { CStr::from_ptr(row.label) }.to_str().unwrap_or("?"),
        stripe_width: row.stripe_width as usize,
        density: row.density,
    });
    Thread::current().inside(|| heap.add_sites(sites))
}

/// What is called by code that [an earlier release](farside_abi#versions) has tuned.
macro_rules! withdrawn {
    ($($name:ident)*) => {$(
        #[unsafe(no_mangle)]
        extern "C" fn $name() -> ! {
            crate::c_library::glibc::end_job(
                "this program, or a library of it, was tuned by an earlier release of Farside. Build and tune it again",
            )
        }
    )*};
}

withdrawn! {
    farside_enter farside_check_rounding farside_grow_stacks farside_budget_bytes farside_qsort_is_left_to_caller
    farside_sort_begin farside_sort_depth_first farside_sort_end farside_sort_next
}
