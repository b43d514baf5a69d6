//! A local mapping that `mremap` makes large moves to far memory, as it would have been there had it started so.

use std::ffi::c_int;
use std::ops::Range;

use farside_cache::Change;
use farside_gate::{Call, bypass};
use farside_heap::{PAGE_BYTES, Tag};
use libc::{PROT_READ, PROT_WRITE};

use super::far::{change, heap};
use super::local::protection_if_plain;
use super::placement::map;

/// Does what `mremap` with `MREMAP_MAYMOVE` does. `None` unless the mapping is local, private, anonymous and plain.
///
/// # Safety
/// The program has asked for it.
pub(crate) unsafe fn grow_into_far_memory(
    tag: Tag,
    address: usize,
    bytes: usize,
    new_bytes: usize,
) -> Option<Result<usize, c_int>> {
    let old = address..address.checked_add(bytes.checked_next_multiple_of(PAGE_BYTES)?)?;
    if !address.is_multiple_of(PAGE_BYTES) || old.is_empty() || new_bytes <= old.len() || heap().contains(address) {
        return None;
    }
    let protection = protection_if_plain(&old)?;
    // SAFETY: the program is giving the old addresses up.
    let on_old = |number, last: c_int| unsafe {
        bypass(&Call::new(number, &[address, old.len(), last.cast_unsigned() as usize]))
    };
    Some(map(tag, new_bytes, PROT_READ | PROT_WRITE).and_then(|start| {
        let new = start..start + new_bytes.next_multiple_of(PAGE_BYTES);
        let fill = || {
            if protection & PROT_READ == 0 {
                on_old(libc::SYS_mprotect, PROT_READ)?;
            }
            // SAFETY: the old pages are readable, and the new ones are ours.
            unsafe { copy_pages(&old, start) };
            change(new.clone(), Change::Protect(protection, None))?;
            farside_sections::avoid_hole(old.clone());
            crate::job::local_ranges::remove(address, old.len());
            on_old(libc::SYS_munmap, 0).map(|_| start)
        };
        fill().inspect_err(|_| {
            let _ = on_old(libc::SYS_mprotect, protection);
            heap().unmap(new.clone());
        })
    }))
}

/// Copies the pages that are not all zeros.
///
/// # Safety
/// `from` is readable, and there are as many writable zeros at `to`.
pub(super) unsafe fn copy_pages(from: &Range<usize>, to: usize) {
    for offset in (0..from.len()).step_by(PAGE_BYTES) {
        // SAFETY: passed on to the caller.
        unsafe {
            let page = std::slice::from_raw_parts((from.start + offset) as *const u8, PAGE_BYTES);
            if page != [0; PAGE_BYTES] {
                page.as_ptr().copy_to_nonoverlapping((to + offset) as *mut u8, PAGE_BYTES);
            }
        }
    }
}
