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
        let why = job.cache.sync().err()?;
        say(format_args!("cannot sync: {why}"));
        Some(if matches!(why, SyncError::Refused(_)) { libc::ENOMEM } else { libc::EIO })
    });
    errno.map(set_errno).map_or(0, |()| -1)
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

/// Ends the job unless the processor rounds in the usual way: its `plain` numbers, and its `long` ones, if those are not 0.
/// A program calls it if tuning has inlined their arithmetic between files.
#[unsafe(no_mangle)]
extern "C" fn farside_check_rounding(plain: c_int, long: c_int) {
    // The direction, and the two bits that flush small numbers to zero; then the direction and the precision.
    const PLAIN_MODE: u32 = 0xe040;
    const LONG_MODE: u16 = 0xf00;
    const USUAL_LONG_MODE: u16 = 0x300;
    let (mut plain_word, mut long_word) = (0_u32, 0_u16);
    // SAFETY: each instruction writes its own variable, and nothing else.
    unsafe {
        std::arch::asm!("stmxcsr [{}]", "fnstcw [{}]", in(reg) &raw mut plain_word, in(reg) &raw mut long_word, options(nostack));
    }
    if plain != 0 && plain_word & PLAIN_MODE != 0 || long != 0 && long_word & LONG_MODE != USUAL_LONG_MODE {
        say("a library has changed how arithmetic rounds, as none did when this program was tuned. \
             Tune it again, with the libraries and the LD_PRELOAD that it has now");
        crate::fork::end_job()
    }
}

/// What loops call that were tuned for an earlier [layout](farside_abi#versions).
#[unsafe(no_mangle)]
extern "C" fn farside_enter() -> ! {
    say("this program, or a library of it, was tuned by an earlier release of Farside. Build and tune it again");
    crate::fork::end_job()
}
