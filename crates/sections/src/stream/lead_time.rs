//! How far ahead a stream needs to fetch.
//!
//! Whatever it has fetched ahead is lost when its run ends, and another thread may steal the rest of a run at any moment.
//! So it fetches only what its loop will reach within a *lead time*, a few times the longest recent wait for a lender. A
//! quick loop or a slow network gets the whole ring, and a loop that spends its time elsewhere gets one short chunk.

use std::time::{Duration, Instant};

/// The shortest lead time: long enough that one request in each costs nothing to speak of.
const SHORTEST: Duration = Duration::from_millis(8);
/// The lead time is at least this many times the longest recent wait, which leaves slack for a slower reply.
const WAITS: u32 = 4;

pub(crate) struct LeadTime {
    length: Duration,
    /// The loop's speed is taken over periods of at least that length.
    period_start: Instant,
    period_rows: usize,
    period_waits: Duration,
    /// What the loop would have reached in a lead time of the last period, had it not waited.
    last_rows: usize,
}

impl LeadTime {
    pub fn new(now: Instant) -> Self {
        Self { length: SHORTEST, period_start: now, period_rows: 0, period_waits: Duration::ZERO, last_rows: 0 }
    }

    /// The loop has waited for a chunk of this stream.
    pub fn waited(&mut self, wait: Duration) {
        self.period_waits += wait;
        self.length = self.length.max(WAITS * wait);
    }

    /// The loop has left this many rows behind.
    pub fn passed(&mut self, rows: usize, now: Instant) {
        self.period_rows += rows;
        let worked = (now - self.period_start).saturating_sub(self.period_waits);
        if worked >= self.length {
            let last_rows = self.period_rows as u128 * self.length.as_nanos() / worked.as_nanos();
            let length = SHORTEST.max(self.length - self.length / 8);
            *self = Self { length, last_rows: last_rows.try_into().unwrap_or(usize::MAX), ..Self::new(now) };
        }
    }

    /// How many rows are worth having ahead of the loop.
    pub fn rows(&self) -> usize {
        self.last_rows.max(self.period_rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lead of a loop that passes a hundred rows in each millisecond of work, and waits so long after each.
    fn rows_after_waits_of(wait: Duration) -> usize {
        let mut now = Instant::now();
        let mut lead = LeadTime::new(now);
        for _ in 0..1000 {
            now += Duration::from_millis(1) + wait;
            lead.waited(wait);
            lead.passed(100, now);
        }
        lead.rows()
    }

    #[test]
    fn the_lead_follows_the_loops_speed_and_the_lenders_delay() {
        assert_eq!(rows_after_waits_of(Duration::from_micros(50)), 800);
        assert_eq!(rows_after_waits_of(Duration::from_millis(10)), 4000);
    }

    #[test]
    fn a_pause_is_forgotten_as_soon_as_the_loop_is_quick_again() {
        let start = Instant::now();
        let (mut lead, later) = (LeadTime::new(start), start + Duration::from_secs(1));
        lead.passed(100, later);
        assert_eq!(lead.rows(), 0);
        lead.passed(5000, later + Duration::from_micros(10));
        assert_eq!(lead.rows(), 5000);
    }
}
