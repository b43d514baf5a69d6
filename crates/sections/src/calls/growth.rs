//! The calls by which a nest offers its copies and frees to its growth log; `farside-abi` says when.

use farside_abi::{AccessSlot, FAR_RANGE};

use super::{header, in_nest};
use crate::frame::Frame;

/// `None` if there is no frame, or if none of the addresses is far.
#[inline(always)]
unsafe fn offer<T>(slots: *mut AccessSlot, addresses: &[usize], work: impl FnOnce(&mut Frame) -> T) -> Option<T> {
    // SAFETY: the caller is a nest, which passes its own slots.
    unsafe {
        let frame = header(slots).1.filter(|_| addresses.iter().any(|address| FAR_RANGE.contains(address)))?;
        Some(in_nest(|| work(frame)))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_log_copy(slots: *mut AccessSlot, to: usize, from: usize, bytes: usize) -> usize {
    // SAFETY: the caller's.
    let is_logged = || unsafe { offer(slots, &[to, from], |frame| frame.log_copy(from, to, bytes)) } == Some(true);
    if bytes == 0 || is_logged() { 0 } else { bytes }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_log_free(slots: *mut AccessSlot, block: usize) -> usize {
    // SAFETY: the caller's.
    unsafe { offer(slots, &[block], |frame| frame.log_free(block).then_some(block)) }.flatten().unwrap_or(0)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn farside_log_realloc(slots: *mut AccessSlot, block: usize, bytes: usize) -> usize {
    // SAFETY: the caller's.
    unsafe { offer(slots, &[block], |frame| frame.log_realloc(block, bytes)) }.flatten().unwrap_or(0)
}
