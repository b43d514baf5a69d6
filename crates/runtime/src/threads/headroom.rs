//! Under a hard limit on memory, keeps the program's threads and local mappings from taking the last of it.
//!
//! The program can be refused, as at any limit. The runtime cannot: it maps its stacks and its own heap later, when it needs them.
//! Before the program is refused, the far heap gives up addresses that it has never used.

use std::ffi::CStr;

use farside_abi::PAGE_BYTES;
use farside_shelter::proc::Stat;
use rustix::fs::{Mode as FileMode, OFlags};

use crate::c_library::{limits, own_threads};
use crate::job::JOB;
use crate::state::mode::Mode;
use crate::state::thread::Thread;

/// For the runtime's own heap and threads, and for mappings that are too small to be asked about.
const FIXED_BYTES: usize = 32 << 20;
/// For the stack that the runtime may yet map for each of the program's threads.
const BYTES_A_THREAD: usize = 528 << 10;

/// Whether the program may map so much more, if need be at the far heap's cost. `is_data` says that `ulimit -d` counts it.
pub(crate) fn make_for(bytes: usize, is_data: bool) -> bool {
    let (lacking_bytes, thread) = (lacking_bytes(bytes, is_data), Thread::current());
    if lacking_bytes == 0 {
        return true;
    }
    // The runtime may hold its own locks.
    let is_programs = !thread.is_inside() && !own_threads::is_own_thread();
    let job = JOB.get().filter(|job| is_programs && job.is_this_process());
    job.is_some_and(|job| thread.inside(|| job.cache.space.give_up_addresses(lacking_bytes)))
}

/// Whether there is room for so much more as it is.
pub(crate) fn allows(bytes: usize, is_data: bool) -> bool {
    lacking_bytes(bytes, is_data) == 0
}

fn lacking_bytes(bytes: usize, is_data: bool) -> usize {
    // A seccomp filter of the program's might forbid the measurement.
    if !limits::has_ceiling() || Mode::get() != Mode::Far || crate::job::are_workers_forbidden() {
        return 0;
    }
    let Some([mapped_bytes, data_bytes]) = measure() else { return 0 };
    let threads = all_threads().unwrap_or(0).saturating_sub(own_threads::count());
    let wanted_bytes = bytes.saturating_add(FIXED_BYTES + threads * BYTES_A_THREAD);
    let lack = |resource, used_bytes: usize| {
        let ceiling = limits::ceiling_bytes(resource).and_then(|bytes| usize::try_from(bytes).ok());
        ceiling.map_or(0, |ceiling| used_bytes.saturating_add(wanted_bytes).saturating_sub(ceiling))
    };
    lack(libc::RLIMIT_AS, mapped_bytes).max(if is_data { lack(libc::RLIMIT_DATA, data_bytes) } else { 0 })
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
