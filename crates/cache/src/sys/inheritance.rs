//! What a forked process needs in order to adopt the memory that it has inherited.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use farside_abi::LINE_BYTES;
use linux_raw_sys::general::{PAGE_IS_FILE, PAGE_IS_PFNZERO};

use super::checked;
use super::memory::visit_present_except;
use crate::address::{LINE_PAGES, PAGE_BYTES};

/// Visits each run of pages in `range` that hold anonymous bytes, in memory or in swap.
pub fn visit_private(page_map: &File, range: &Range<usize>, visit: impl FnMut(Range<usize>)) -> io::Result<()> {
    visit_present_except(page_map, range, PAGE_IS_FILE | PAGE_IS_PFNZERO, visit)
}

/// Visits the start of each line of `lines` that has anonymous pages which no other process shares, with their size.
pub fn visit_unshared(page_map: &File, lines: &Range<usize>, mut visit: impl FnMut(usize, usize)) -> io::Result<()> {
    const EXCLUSIVE: u64 = 1 << 56;
    const FILE: u64 = 1 << 61;
    let mut next = lines.start;
    visit_private(page_map, lines, |run| {
        for start in (next.max(run.start - run.start % LINE_BYTES)..run.end).step_by(LINE_BYTES) {
            let mut entries = [[0; size_of::<u64>()]; LINE_PAGES];
            let _ = page_map.read_exact_at(entries.as_flattened_mut(), (start / PAGE_BYTES * size_of::<u64>()) as u64);
            let pages = entries.iter().filter(|&&it| u64::from_ne_bytes(it) & (EXCLUSIVE | FILE) == EXCLUSIVE).count();
            if pages > 0 {
                visit(start, pages * PAGE_BYTES);
            }
            next = start + LINE_BYTES;
        }
    })
}

/// Puts the mapping at `from` in the place of whatever is at `to`, in one step.
///
/// # Safety
/// Nobody needs the old addresses, nor what is replaced.
pub(crate) unsafe fn move_mapping(from: &Range<usize>, to: usize) -> io::Result<()> {
    let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
    // SAFETY: passed on to the caller.
    checked(unsafe { libc::syscall(libc::SYS_mremap, from.start, from.len(), from.len(), flags, to) }).map(drop)
}
