//! How a small forked child shows that a signal of ours would land on a stack of ours, and so could overrun none of the program's.
//!
//! It maps a shared page at a fixed address, which `/proc` can be asked about without listing all the others.

use farside_abi::{FAR_RANGE, LINE_BYTES, PAGE_BYTES};
use rustix::mm::MapFlags;

use crate::threads::{Status, file_of};
use crate::{Call, bypass};

const SIGN: usize = FAR_RANGE.end + LINE_BYTES + 2 * PAGE_BYTES;

/// Says whether the calling process's main thread has such a stack.
pub fn show_landing(has_one: bool) {
    let flags = (MapFlags::SHARED | MapFlags::FIXED).bits() | libc::MAP_ANONYMOUS.cast_unsigned();
    let number = if has_one { libc::SYS_mmap } else { libc::SYS_munmap };
    // SAFETY: the job has found its addresses free, and the page is never used.
    let _ = unsafe { bypass(&Call::new(number, &[SIGN, PAGE_BYTES, 0, flags as usize])) };
}

pub(crate) fn has_landing(thread: i32, status: &Status) -> bool {
    let sign = || file_of(thread, &format!("../../map_files/{SIGN:x}-{:x}", SIGN + PAGE_BYTES));
    status.process() == Some(thread) && sign().is_some_and(|path| std::fs::read_link(path).is_ok())
}
