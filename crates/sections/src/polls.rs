//! Decides when a nest that has found a signal waiting leaves, so that the handler can run.
//!
//! Leaving drains the buffers, and often wastes a batch of runahead. Under a timer that ticks faster than a batch is
//! fetched, a nest that always left at once would fetch a whole batch for each iteration. So the first signal is let in
//! at once, and the next only after a while. To the program, that looks like a thread that was not scheduled.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// How long a nest runs before it lets in another signal: about one of the scheduler's time slices, and many batches.
const SHORTEST_STAY: Duration = Duration::from_millis(10);

thread_local! {
    static STAY_ENDS: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Whether a poll that has found a signal waiting lets it in.
pub(crate) fn is_due() -> bool {
    STAY_ENDS.get().is_none_or(|end| Instant::now() >= end)
}

/// The handler has returned, and the nest goes on.
pub(crate) fn begin_stay() {
    farside_critical::run(|| STAY_ENDS.set(Some(Instant::now() + SHORTEST_STAY)));
}
