//! `/proc/self/pagemap`. A page that is on the lenders shows as swapped, and any far page that holds bytes as soft-dirty.

use std::ffi::c_int;

use farside_abi::{FAR_RANGE, PAGE_BYTES};
use farside_cache::{Home, Intent};
use farside_gate::{Call, Verdict, bypass};

use super::{Transfer, is_own_file};
use crate::backing::is_far;
use crate::mappings::far::{cache, read, refuse};
use crate::mode::is_own;

const ENTRY_BYTES: usize = size_of::<u64>();
const SWAPPED: u64 = 1 << 62;
const PRESENT: u64 = 1 << 63;

pub(super) fn address_at(offset: usize) -> usize {
    (offset / ENTRY_BYTES).saturating_mul(PAGE_BYTES)
}

/// The untouched pages of a line that has been written show like its others, as they would in a huge page.
pub(super) fn may_hold_bytes(address: usize) -> bool {
    match is_own(address) {
        true => cache().home(address) != Home::Zero && !cache().forks.is_wholly_inherited(),
        false => crate::fork::is_served() || !cache().forks.is_wholly_inherited(),
    }
}

pub(super) fn serve(transfer: Transfer, may_hold_bytes: fn(usize) -> bool) -> Result<usize, c_int> {
    let bytes = transfer.by_kernel()?;
    for at in (0..bytes).step_by(ENTRY_BYTES).filter(|_| transfer.intent == Intent::Read) {
        let address = address_at(transfer.offset + at);
        if is_far(address) && may_hold_bytes(address) {
            let entry = std::ptr::with_exposed_provenance_mut::<u64>(transfer.buffer + at);
            // SAFETY: the kernel has just written there.
            unsafe {
                let kernels = Some(entry.read_unaligned()).filter(|entry| entry & (PRESENT | SWAPPED) != 0);
                entry.write_unaligned(kernels.unwrap_or(SWAPPED) | crate::soft_dirty::bit());
            }
        }
    }
    Ok(bytes)
}

/// No filter can pick out the bare `read` that would follow.
pub(super) fn seek_by_bare_instruction(descriptor: c_int) -> Verdict {
    if !is_own_file(descriptor, "pagemap") {
        return Verdict::Proceed;
    }
    let why = "a bare `read` would miss the pages that are on the lenders. Use `pread`";
    Verdict::Return(Err(refuse("a bare `lseek` in /proc/self/pagemap", why, libc::ESPIPE)))
}

/// `PAGEMAP_SCAN` fails as it does before Linux 6.7, once it could miss pages.
pub(super) fn scan(call: &Call) -> Verdict {
    let is_of_far_memory = |[_, _, start, end]: [usize; 4]| start < FAR_RANGE.end && end > FAR_RANGE.start;
    if !read(call.arguments[2]).is_ok_and(is_of_far_memory) || !is_own_file(call.int(0), "pagemap") {
        return Verdict::Proceed;
    }
    // SAFETY: the program has asked for it.
    let result = unsafe { bypass(call) };
    let why = "it would miss the pages that are on the lenders. Read /proc/self/pagemap instead";
    let is_whole = cache().forks.is_wholly_inherited() && !crate::fork::is_served();
    Verdict::Return(if is_whole { result } else { Err(refuse("PAGEMAP_SCAN", why, libc::ENOTTY)) })
}
