//! When a nest that has found a signal waiting leaves, so that its handler can run.
//!
//! Leaving drains the buffers, and often wastes a window of look-ahead. Under a timer that ticks faster than a window is
//! fetched, a nest that always left at once would fetch a whole window for each iteration. So the first signal is let in
//! at once, and after that the nest stays for a while. To the program that is a thread that was not scheduled.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// About one time slice, and many windows.
const SHORTEST_STAY: Duration = Duration::from_millis(10);
/// A poll may come in every iteration, so the clock is read only now and then.
const POLLS_PER_READING: u32 = 64;

thread_local! {
    static STAY_ENDS: Cell<Option<Instant>> = const { Cell::new(None) };
    static POLLS_UNTIL_READING: Cell<u32> = const { Cell::new(0) };
}

/// Counts a poll that found a signal waiting.
#[inline(never)]
pub(crate) fn is_due() -> bool {
    if let Some(left) = POLLS_UNTIL_READING.get().checked_sub(1) {
        POLLS_UNTIL_READING.set(left);
        return false;
    }
    let is_due = farside_critical::run(|| STAY_ENDS.get().is_none_or(|end| Instant::now() >= end));
    POLLS_UNTIL_READING.set(if is_due { 0 } else { POLLS_PER_READING });
    is_due
}

/// The handler has returned, and the nest goes on.
pub(crate) fn begin_stay() {
    farside_critical::run(|| STAY_ENDS.set(Some(Instant::now() + SHORTEST_STAY)));
}
