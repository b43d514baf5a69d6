//! Whether the job's repairs move any bytes at all.
//!
//! A repair may take any time while it does. Slabs take turns, and each try is more patient than the last, so no slab's own
//! failures would tell in time that nothing passes. All share this one clock.

use std::time::Duration;

#[derive(Default)]
pub(super) struct Standstill {
    /// When bytes last reached a new copy.
    moved_at: Duration,
    /// A copy that the job carried itself has failed since, so no other way is left to try.
    has_carrying_failed: bool,
}

impl Standstill {
    pub fn handle_progress(&mut self, now: Duration) {
        *self = Self { moved_at: now, has_carrying_failed: false };
    }

    pub fn handle_failed_carrying(&mut self) {
        self.has_carrying_failed = true;
    }

    /// Since when repairs have stood still, if they do.
    pub fn since(&self) -> Option<Duration> {
        self.has_carrying_failed.then_some(self.moved_at)
    }
}
