//! `/proc/self/pagemap`. A page that is on the lenders shows as swapped, and any far page that holds bytes as soft-dirty.

use std::ffi::c_int;
use std::path::PathBuf;

use farside_abi::{FAR_RANGE, PAGE_BYTES};
use farside_cache::{Home, Intent};
use farside_gate::{Call, Verdict, bypass};

use super::{Transfer, is_own_folder, path_in_proc, unreadable};
use crate::c_library::limits::has_far_addresses;
use crate::mappings::far::{cache, read, refuse};
use crate::state::backing::is_far;
use crate::state::mode::{HEAP, is_own};

const ENTRY_BYTES: usize = size_of::<u64>();
const SWAPPED: u64 = 1 << 62;
const PRESENT: u64 = 1 << 63;

pub(super) fn address_at(offset: usize) -> usize {
    (offset / ENTRY_BYTES).saturating_mul(PAGE_BYTES)
}

/// The untouched pages of a line that has been written show like its others, as they would in a huge page.
fn may_hold_bytes(address: usize) -> bool {
    match is_own(address) {
        true => cache().home(address) != Home::Zero && !cache().forks.is_wholly_inherited(),
        false => may_lack_pages(),
    }
}

fn may_lack_pages() -> bool {
    crate::fork::is_served() || HEAP.get().is_some() && !cache().forks.is_wholly_inherited()
}

/// One of the program's descriptors for the `pagemap` of a process that may have far memory.
pub(super) struct PageMap {
    /// That process's folder in `/proc`.
    pub folder: PathBuf,
    is_own: bool,
    /// Otherwise it is the kernel's own, as after a bare `open`.
    pub is_unreadable: bool,
}

impl PageMap {
    pub fn of(descriptor: c_int) -> Option<Self> {
        let path = path_in_proc(descriptor)?;
        let is_unreadable = unreadable::is_one(descriptor, &path);
        if !is_unreadable && !path.ends_with("pagemap") {
            return None;
        }
        let folder = path.parent()?.to_path_buf();
        let is_own = is_own_folder(&folder);
        (is_unreadable || is_own || has_far_addresses(&folder)).then_some(Self { folder, is_own, is_unreadable })
    }

    pub fn serve(&self, transfer: Transfer) -> Result<usize, c_int> {
        let is_relayed = self.is_unreadable && transfer.intent == Intent::Read;
        let bytes = if is_relayed { unreadable::read(&self.folder, transfer) } else { transfer.by_kernel() }?;
        for at in (0..bytes).step_by(ENTRY_BYTES).filter(|_| transfer.intent == Intent::Read) {
            let address = address_at(transfer.offset + at);
            if is_far(address) && (!self.is_own || may_hold_bytes(address)) {
                let entry = std::ptr::with_exposed_provenance_mut::<u64>(transfer.buffer + at);
                // SAFETY: an entry has just been written there.
                unsafe {
                    let kernels = Some(entry.read_unaligned()).filter(|entry| entry & (PRESENT | SWAPPED) != 0);
                    entry.write_unaligned(kernels.unwrap_or(SWAPPED) | crate::c_library::soft_dirty::bit());
                }
            }
        }
        Ok(bytes)
    }
}

/// No filter can pick out the bare `read` that would follow.
pub(super) fn seek_by_bare_instruction(descriptor: c_int) -> Verdict {
    if PageMap::of(descriptor).is_none() {
        return Verdict::Proceed;
    }
    let why = "a bare `read` would miss the pages that are on the lenders. Use `pread`";
    Verdict::Return(Err(refuse("a bare `lseek` in /proc/PID/pagemap", why, libc::ESPIPE)))
}

/// `PAGEMAP_SCAN` fails as it does before Linux 6.7, once it could miss pages.
pub(super) fn scan(call: &Call) -> Verdict {
    let Some(page_map) = PageMap::of(call.int(0)) else { return Verdict::Proceed };
    let result = if page_map.is_unreadable {
        unreadable::scan(&page_map.folder, call)
    } else {
        // SAFETY: the program has asked for it.
        unsafe { bypass(call) }
    };
    let is_of_far_memory = |[_, _, start, end]: [usize; 4]| start < FAR_RANGE.end && end > FAR_RANGE.start;
    let is_whole = page_map.is_own && !may_lack_pages();
    if is_whole || !read(call.arguments[2]).is_ok_and(is_of_far_memory) {
        return Verdict::Return(result);
    }
    let why = "it would miss the pages that are on the lenders. Read /proc/PID/pagemap instead";
    Verdict::Return(Err(refuse("PAGEMAP_SCAN", why, libc::ENOTTY)))
}
