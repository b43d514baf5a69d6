//! `/proc/self/mem`, which ignores protections. Julia writes all the code that it generates through it.

use std::ffi::c_int;
use std::ops::Range;

use farside_abi::PAGE_BYTES;
use farside_cache::Intent;
use farside_gate::{Call, bypass};

use super::Transfer;
use crate::c_library::glibc::read_memory;
use crate::mappings::far::{cache, holds, open};
use crate::mappings::forked::protection_if_anonymous;
use crate::state::mode::is_own;

/// An inherited page may leave again between its fault and the kernel's copy.
const ATTEMPTS: usize = 64;

/// Like the kernel, it goes page by page, and fails only if the first does.
pub(super) fn serve(whole: Transfer) -> Result<usize, c_int> {
    // The descriptor may not be open for that.
    Transfer { bytes: 0, ..whole }.by_kernel()?;
    let (mut done_bytes, mut bounce) = (0, vec![0; PAGE_BYTES]);
    while done_bytes < whole.bytes {
        let (offset, buffer) = (whole.offset + done_bytes, whole.buffer.wrapping_add(done_bytes));
        let bytes = (whole.bytes - done_bytes).min(PAGE_BYTES - offset % PAGE_BYTES);
        match serve_page(Transfer { buffer, bytes, offset, ..whole }, &mut bounce[..bytes]) {
            Ok(()) => done_bytes += bytes,
            Err(_) if done_bytes > 0 => break,
            Err(error) => return Err(error),
        }
    }
    Ok(done_bytes)
}

/// The program's buffer may be far too, and must not fault while a line is locked.
fn serve_page(transfer: Transfer, bounce: &mut [u8]) -> Result<(), c_int> {
    let Transfer { intent, buffer, bytes, offset: address, .. } = transfer;
    if intent == Intent::Write && read_memory(buffer, bounce) != Some(bytes) {
        return Err(libc::EFAULT);
    }
    let local = Transfer { buffer: bounce.as_mut_ptr().expose_provenance(), ..transfer };
    let page = address - address % PAGE_BYTES..(address + 1).next_multiple_of(PAGE_BYTES);
    if !is_own(address) {
        local.by_kernel().or_else(|error| {
            // A worker's cache protects the clean pages of the lines that it has adopted.
            let is_written =
                || intent == Intent::Write && populate(page.start, PAGE_BYTES, libc::MADV_POPULATE_WRITE).is_ok();
            let fetches = (0..ATTEMPTS).filter(|_| is_written() || fetch_inherited(&page).is_ok());
            fetches.map(|_| local.by_kernel()).find_map(Result::ok).ok_or(error)
        })?;
    } else if !holds(&page) || intent == Intent::Write && open(&page).is_err() {
        return Err(libc::EIO);
    } else if let Some(result) = cache().protection.with_page_mapped(address, intent, || local.by_kernel()) {
        result?;
    } else if let Err(error) = local.by_kernel() {
        // It is only reserved.
        (intent == Intent::Read).then(|| bounce.fill(0)).ok_or(error)?;
    }
    if intent == Intent::Read { give(bounce, buffer) } else { Ok(()) }
}

/// Copies what has been read to the program's `buffer`, which may be bad.
pub(super) fn give(bytes: &[u8], buffer: usize) -> Result<(), c_int> {
    if !bytes.is_empty() {
        populate(buffer, bytes.len(), libc::MADV_POPULATE_WRITE).or(Err(libc::EFAULT))?;
        // SAFETY: the buffer is writable, and the program has asked for it.
        unsafe { std::ptr::with_exposed_provenance_mut::<u8>(buffer).copy_from(bytes.as_ptr(), bytes.len()) };
    }
    Ok(())
}

/// Only a fault brings such a page, so one that nobody may access has to be readable for a moment.
fn fetch_inherited(page: &Range<usize>) -> Result<(), c_int> {
    let fault = || populate(page.start, PAGE_BYTES, libc::MADV_POPULATE_READ).map(drop);
    // SAFETY: the page gets its protection back.
    let protect = |protection| unsafe { bypass(&Call::new(libc::SYS_mprotect, &[page.start, PAGE_BYTES, protection])) };
    match fault() {
        Err(libc::EINVAL) => crate::fork::between_forks(|| {
            let protection = protection_if_anonymous(page)?.ok_or(libc::EIO)?;
            protect(protection | libc::PROT_READ as usize)?;
            fault().and(protect(protection).map(drop))
        }),
        result => result,
    }
}

fn populate(address: usize, bytes: usize, advice: c_int) -> Result<usize, c_int> {
    let arguments = [address - address % PAGE_BYTES, address % PAGE_BYTES + bytes, advice.cast_unsigned() as usize];
    // SAFETY: the advice changes no byte.
    unsafe { bypass(&Call::new(libc::SYS_madvise, &arguments)) }
}
