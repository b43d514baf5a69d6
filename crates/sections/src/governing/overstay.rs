//! Tells whether an original version that no governor has chosen is crawling through an inner loop.
//!
//! A nest runs its original version while all data fits locally. That may cease to be so in the middle of an inner loop that
//! runs for hours.

use std::cell::Cell;
use std::time::Duration;

use farside_abi::general::OVERSTAY;
use farside_governor::escape::Overstay;

thread_local! {
    /// The thread's time in page faults at the last call, and its loss so far.
    static ACCOUNT: Cell<(Duration, Overstay)> = const { Cell::new((Duration::ZERO, Overstay::NONE)) };
}

/// Called after each [`OVERSTAY`] iterations.
pub(crate) fn is_crawling() -> bool {
    let ((earlier, mut overstay), fault_time) = (ACCOUNT.get(), farside_sampler::own_fault_time());
    let iterations = u32::try_from(OVERSTAY).expect("it is small");
    let is_crawling = overstay.is_crawling(iterations, fault_time.saturating_sub(earlier));
    ACCOUNT.set((fault_time, overstay));
    is_crawling
}
