//! Time as the protocol sees it: only that in which somebody was listening.
//!
//! A job may be stopped, or starved of its cores, and a channel may be left alone for hours. None of that is a lender's
//! silence, so a long gap between two looks at the clock counts as a short one.

use std::time::{Duration, Instant};

/// The most that a gap counts for, beyond the time that was spent asleep on the sockets.
const MAX_GAP: Duration = Duration::from_millis(20);

pub(crate) struct Clock {
    looked_at: Instant,
    attended: Duration,
}

impl Clock {
    pub fn new() -> Self {
        Self { looked_at: Instant::now(), attended: Duration::ZERO }
    }

    /// The attended time, given how long the caller meant to sleep on its sockets since its last look.
    pub fn look(&mut self, slept: Duration) -> Duration {
        let now = Instant::now();
        self.attended += (now - std::mem::replace(&mut self.looked_at, now)).min(slept + MAX_GAP);
        self.attended
    }

    /// The real time of the last look.
    pub fn looked_at(&self) -> Instant {
        self.looked_at
    }
}
