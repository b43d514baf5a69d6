//! How much a lender reads and writes for all jobs, by its own count.

use std::time::Duration;

#[derive(Debug, Default)]
pub(super) struct Load {
    pub bytes_per_s: f64,
    counted: Option<(u64, Duration)>,
}

impl Load {
    /// The rate is the mean over at least `least_time`.
    pub fn handle_count(&mut self, bytes: u64, now: Duration, least_time: Duration) {
        let (before, then) = *self.counted.get_or_insert((bytes, now));
        if now >= then + least_time {
            self.bytes_per_s = bytes.saturating_sub(before) as f64 / (now - then).as_secs_f64();
            self.counted = Some((bytes, now));
        }
    }
}
