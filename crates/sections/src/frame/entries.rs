//! Which entries to a frame renew it. A loop that makes a call in each iteration enters as often, and reading the clock
//! would cost it more than the call.

use std::time::Duration;

/// Renewals may be this close together.
const GAP: Duration = Duration::from_micros(20);
const MOST_SKIPPED: u32 = 64;

#[derive(Default)]
pub(super) struct Entries {
    renewed_at: Duration,
    /// How many are skipped after a renewal, and how many of those are left.
    skipped: u32,
    left: u32,
}

impl Entries {
    /// Counts an entry.
    #[inline]
    pub fn is_due(&mut self, now: impl FnOnce() -> Duration) -> bool {
        if let Some(left) = self.left.checked_sub(1) {
            self.left = left;
            return false;
        }
        let now = now();
        let is_soon = now - std::mem::replace(&mut self.renewed_at, now) < GAP;
        self.skipped = if is_soon { (2 * self.skipped + 1).min(MOST_SKIPPED) } else { 0 };
        self.left = self.skipped;
        true
    }
}
