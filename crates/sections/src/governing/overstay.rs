//! Tells whether an original version that no governor has chosen is crawling through an inner loop.
//!
//! A nest runs its original version while all data fits locally, or while that version is on trial. Either may cease to be
//! so in the middle of an inner loop that runs for hours.

use std::cell::Cell;
use std::time::Duration;

use farside_abi::general::OVERSTAY;

/// What the general version costs for an iteration that misses, generously.
const GENERAL_ITERATION: Duration = Duration::from_micros(1);
/// The loop crawls once its page faults have cost this much more than that.
const MAX_LOSS: Duration = Duration::from_millis(50);
/// No one reading decides, as it may include the faults of other loops.
const MAX_LOSS_AT_ONCE: Duration = Duration::from_millis(20);

thread_local! {
    /// The thread's time in page faults at the last call, and its loss so far.
    static ACCOUNT: Cell<(Duration, Duration)> = const { Cell::new((Duration::ZERO, Duration::ZERO)) };
}

/// Called after each [`OVERSTAY`] iterations.
pub(crate) fn is_crawling() -> bool {
    let ((earlier, loss), fault_time) = (ACCOUNT.get(), farside_sampler::own_fault_time());
    let saved = GENERAL_ITERATION * u32::try_from(OVERSTAY).expect("it is small");
    let loss = (loss + fault_time.saturating_sub(earlier).min(MAX_LOSS_AT_ONCE)).saturating_sub(saved);
    let is_crawling = loss > MAX_LOSS;
    ACCOUNT.set((fault_time, if is_crawling { Duration::ZERO } else { loss }));
    is_crawling
}
