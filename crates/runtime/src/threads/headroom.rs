//! Under a hard limit on memory, keeps the program's threads and local mappings from taking the last of it.
//!
//! The program can be refused, as at any limit. The runtime cannot: it maps its stacks and its own heap later, when it needs them.

use std::ffi::CStr;

use farside_abi::PAGE_BYTES;
use farside_shelter::proc::Stat;
use rustix::fs::{Mode as FileMode, OFlags};

use crate::c_library::{limits, own_threads};
use crate::state::mode::Mode;

/// For the runtime's own heap and threads, and for mappings that are too small to be asked about.
const FIXED_BYTES: usize = 32 << 20;
/// For the stack that the runtime may yet map for each of the program's threads.
const BYTES_A_THREAD: usize = 528 << 10;

/// Whether the program may map so much more. `is_data` says that `ulimit -d` counts it.
pub(crate) fn allows(bytes: usize, is_data: bool) -> bool {
    // A seccomp filter of the program's might forbid the measurement.
    if !limits::has_ceiling() || Mode::get() != Mode::Far || crate::job::are_workers_forbidden() {
        return true;
    }
    let Some([mapped_bytes, data_bytes]) = measure() else { return true };
    let threads = all_threads().unwrap_or(0).saturating_sub(own_threads::count());
    let wanted_bytes = bytes.saturating_add(FIXED_BYTES + threads * BYTES_A_THREAD);
    let fits = |resource, used_bytes: usize| {
        limits::ceiling_bytes(resource).is_none_or(|ceiling| used_bytes.saturating_add(wanted_bytes) as u64 <= ceiling)
    };
    fits(libc::RLIMIT_AS, mapped_bytes) && (!is_data || fits(libc::RLIMIT_DATA, data_bytes))
}

/// The bytes of all mappings, and of data and stacks. A trial mapping would itself take the room, from a thread that is just starting.
fn measure() -> Option<[usize; 2]> {
    let mut buffer = [0; 128];
    let text = str::from_utf8(read(c"/proc/thread-self/statm", &mut buffer)?).ok()?;
    let field = |index| Some(text.split(' ').nth(index)?.parse::<usize>().ok()? * PAGE_BYTES);
    Some([field(0)?, field(5)?])
}

fn all_threads() -> Option<usize> {
    Stat::Threads.in_text(read(c"/proc/thread-self/stat", &mut [0; 512])?)
}

/// The start of a file. It allocates nothing.
fn read<'a>(path: &CStr, buffer: &'a mut [u8]) -> Option<&'a [u8]> {
    let file = rustix::fs::open(path, OFlags::CLOEXEC, FileMode::empty()).ok()?;
    let length = rustix::io::read(&file, &mut *buffer).ok()?;
    Some(&buffer[..length])
}
