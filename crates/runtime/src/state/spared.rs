//! The inherited lines that a worker must never [adopt](crate::mappings::adoption).
//!
//! A small child adds to them too, and may take no lock. So they are kept by the remainder of their number, which spares a few others as well.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use farside_abi::LINE_BYTES;

static IS_SPARED: [AtomicBool; 1 << 15] = [const { AtomicBool::new(false) }; _];

pub(crate) fn add(start: usize, bytes: usize) {
    let lines = start / LINE_BYTES..start.saturating_add(bytes).div_ceil(LINE_BYTES);
    lines.take(IS_SPARED.len()).for_each(|line| IS_SPARED[line % IS_SPARED.len()].store(true, SeqCst));
}

pub(crate) fn contains(address: usize) -> bool {
    IS_SPARED[address / LINE_BYTES % IS_SPARED.len()].load(SeqCst)
}
