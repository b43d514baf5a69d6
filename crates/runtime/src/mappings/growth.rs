//! A local mapping that `mremap` makes large moves to far memory, as it would have been there had it started so.

use std::ffi::c_int;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;

use farside_cache::Change;
use farside_gate::{Call, bypass};
use farside_heap::{PAGE_BYTES, Tag};
use libc::{PROT_EXEC, PROT_READ, PROT_WRITE};

use super::far::{change, heap};
use super::placement::map;
use crate::glibc::addresses_of;

/// The flags in `smaps` that far memory can honour, or that change no result.
const PLAIN_FLAGS: [&str; 12] = ["rd", "wr", "ex", "mr", "mw", "me", "ac", "nr", "sd", "hg", "nh", "mg"];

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

/// The protection of a local range, if far memory could stand in for it.
pub(super) fn protection_if_plain(range: &Range<usize>) -> Option<c_int> {
    // The second list is slow, as the kernel counts pages for it. The first spares a growing file that.
    farside_shelter::privately(|| {
        plain_protection("/proc/thread-self/maps", range)
            .and_then(|_| plain_protection("/proc/thread-self/smaps", range))
    })
}

/// The protection of `range`, if the kernel's list shows it within one private anonymous mapping with nothing unusual.
fn plain_protection(list: &str, range: &Range<usize>) -> Option<c_int> {
    let lines = BufReader::new(File::open(list).ok()?).split(b'\n').map_while(Result::ok);
    let mut lines = lines.map(|line| String::from_utf8_lossy(&line).into_owned());
    let heading = lines.find(|line| addresses_of(line).is_some_and(|mapping| mapping.contains(&range.start)))?;
    let [_, rights, _, _, "0", ref name @ ..] = heading.split_whitespace().collect::<Vec<_>>()[..] else { return None };
    let is_unusual = |line: String| match line.split_once(':') {
        Some(("VmFlags", flags)) => flags.split_whitespace().any(|flag| !PLAIN_FLAGS.contains(&flag)),
        Some(("ProtectionKey", key)) => key.trim() != "0",
        _ => false,
    };
    let is_plain = addresses_of(&heading)?.end >= range.end
        && rights.ends_with('p')
        && name.first().is_none_or(|name| name.starts_with("[anon:"))
        && !lines.take_while(|line| addresses_of(line).is_none()).any(is_unusual);
    is_plain.then(|| protection_of(rights))
}

/// Of rights as the kernel lists them, such as `rw-p`.
pub(super) fn protection_of(rights: &str) -> c_int {
    let all = [('r', PROT_READ), ('w', PROT_WRITE), ('x', PROT_EXEC)];
    all.into_iter().filter(|(letter, _)| rights.contains(*letter)).map(|(_, bit)| bit).sum()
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
