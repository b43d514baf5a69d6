//! What programs and the compiler's allocation sites call by name.

use std::ffi::{CStr, c_char, c_int};

use farside_cache::SyncError;
use farside_heap::{Site, Tag};

use crate::glibc::{say, set_errno};
use crate::job::JOB;
use crate::mode::{HEAP, Mode};
use crate::thread::Thread;

/// See `farside.h`.
#[unsafe(no_mangle)]
extern "C" fn farside_sync() -> c_int {
    let Some(job) = JOB.get().filter(|_| Mode::get() == Mode::Far) else { return 0 };
    let errno = Thread::current().inside(|| {
        let why = job.wake().then(|| job.cache.sync())?.err()?;
        say(format_args!("cannot sync: {why}"));
        Some(if matches!(why, SyncError::Refused(_)) { libc::ENOMEM } else { libc::EIO })
    });
    errno.map(set_errno).map_or(0, |()| -1)
}

/// For the Python module: the job's totals as JSON, in the manner of `snprintf`. Outside a job the length is 0.
#[unsafe(no_mangle)]
unsafe extern "C" fn farside_stats(text: *mut u8, room_bytes: usize) -> c_int {
    let Some(job) = JOB.get().filter(|_| Mode::get() == Mode::Far) else { return 0 };
    let json = Thread::current().inside(|| job.totals().to_json() + "\0");
    if json.len() <= room_bytes {
        // SAFETY: the caller has that much room.
        unsafe { text.copy_from_nonoverlapping(json.as_ptr(), json.len()) };
    }
    c_int::try_from(json.len() - 1).unwrap_or(0)
}

/// For tuned Python packages, which choose algorithms by it: this process's budget. Outside a job it is 0.
#[unsafe(no_mangle)]
extern "C" fn farside_budget_bytes() -> usize {
    JOB.get().filter(|_| Mode::get() == Mode::Far).map_or(0, |job| job.cache.budget_bytes())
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

/// What a program calls at its start if an earlier release has inlined its arithmetic between files, which can lose a rounding mode.
#[unsafe(no_mangle)]
extern "C" fn farside_check_rounding() -> ! {
    farside_enter()
}

/// What loops call that were tuned for an earlier [layout](farside_abi#versions).
#[unsafe(no_mangle)]
extern "C" fn farside_enter() -> ! {
    say("this program, or a library of it, was tuned by an earlier release of Farside. Build and tune it again");
    crate::fork::end_job()
}
