//! How much a lender's machine can afford to lend.

use std::time::{Duration, Instant};

/// After a shortage, no memory is taken back for this long, since its cause may only have paused.
const CALM_TIME: Duration = Duration::from_secs(60);

/// Keeps a machine's spare memory above a floor.
///
/// Below the floor, enough is given back to be half as much above it. Only what lies beyond twice the floor is taken
/// again. The gap keeps data from moving to and fro.
pub struct Pressure {
    floor_bytes: u64,
    short_at: Option<Instant>,
}

impl Pressure {
    /// With a floor of 0, the machine can afford anything.
    pub fn new(floor_bytes: u64) -> Self {
        Self { floor_bytes, short_at: None }
    }

    /// The most that a lender should have, if it has `committed_bytes` now and its machine has `spare_bytes` more.
    pub fn affordable_bytes(&mut self, committed_bytes: u64, spare_bytes: Option<u64>, now: Instant) -> u64 {
        let Some(spare_bytes) = spare_bytes.filter(|_| self.floor_bytes > 0) else { return u64::MAX };
        if spare_bytes < self.floor_bytes {
            self.short_at = Some(now);
            (committed_bytes + spare_bytes).saturating_sub(self.floor_bytes + self.floor_bytes / 2)
        } else if self.short_at.is_some_and(|then| now - then < CALM_TIME) {
            committed_bytes
        } else {
            committed_bytes + spare_bytes.saturating_sub(2 * self.floor_bytes)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_goes_back_at_once_and_returns_only_after_a_calm() {
        let (mut pressure, start) = (Pressure::new(10), Instant::now());
        assert_eq!(pressure.affordable_bytes(100, Some(12), start), 100);
        assert_eq!(pressure.affordable_bytes(100, Some(4), start), 89);
        assert_eq!(pressure.affordable_bytes(89, Some(50), start + CALM_TIME / 2), 89);
        assert_eq!(pressure.affordable_bytes(89, Some(15), start + CALM_TIME), 89);
        assert_eq!(pressure.affordable_bytes(89, Some(25), start + CALM_TIME), 94);
        assert_eq!(Pressure::new(0).affordable_bytes(100, Some(0), start), u64::MAX);
    }
}
