//! The runtime's side of scouts: how far they run, and what they may read.

mod caution;

mod pace;
mod readable;
mod walk;

pub(crate) use caution::Caution;
pub(crate) use pace::{Outcome, Pace, Stride};
pub(crate) use readable::{Readable, Reader, Snapshot};
pub(crate) use walk::{Launch, Phase, Walk};

/// Asks the processor to start loading an address. It never faults.
#[inline]
pub(crate) fn prefetch(address: usize) {
    // SAFETY: a prefetch accesses nothing.
    unsafe { std::arch::x86_64::_mm_prefetch(address as *const i8, std::arch::x86_64::_MM_HINT_T0) }
}
