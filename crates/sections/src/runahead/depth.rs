//! How many batches a slice is ahead of its loop, beyond those that its chains call for.
//!
//! A batch hides a round trip only if the loop's work on it lasts as long. Where lenders are far away or busy, or the loop is
//! quick, more batches must be in flight. They take memory and leave the processor's cache, so a slice gets a further one only
//! if its loop keeps waiting (journal/sections-depth-by-waits.md).

use std::time::{Duration, Instant};

/// Enough for a loop of 10 ns an iteration to hide a round trip of 2 ms.
const MAX_FURTHER_BATCHES: usize = 7;
/// A batch is late if the loop has waited for over one part in this many of its time.
const LATE_DIVISOR: u32 = 12;
/// The loop keeps waiting if so many more of its batches have been late than not. One pause of a lender does not count.
const LATE_BATCHES: usize = 4;
/// What is ahead is lost when the loop ends, so each further batch is earned by this many that it has used in a row.
const EARNING_BATCHES: usize = 4;

#[derive(Default)]
pub(crate) struct Depth {
    further_batches: usize,
    late_batches: usize,
    /// How many batches the loop has taken from those ahead, since the slice last had to start where the loop is.
    streak_batches: usize,
    /// When the loop took the last of them, and how long it has waited since.
    taken_at: Option<Instant>,
    waited: Duration,
}

impl Depth {
    /// The slice starts where the loop is. No depth would have hidden the waits for that batch.
    pub fn start_again(&mut self) {
        (self.streak_batches, self.taken_at) = (0, None);
    }

    pub fn note_wait(&mut self, wait: Duration) {
        self.waited += wait;
    }

    /// The loop takes a batch that the slice had begun ahead of it.
    pub fn take_batch(&mut self, now: Instant) {
        let waited = std::mem::take(&mut self.waited);
        let Some(earlier) = self.taken_at.replace(now) else { return };
        // While it is still filling its pipeline, a wait says nothing of that one's length.
        let is_filled = self.further_batches() == self.further_batches;
        self.streak_batches += 1;
        if waited * LATE_DIVISOR <= now - earlier {
            self.late_batches = self.late_batches.saturating_sub(1);
        } else if is_filled {
            self.late_batches += 1;
        }
        if self.late_batches == LATE_BATCHES + self.further_batches {
            self.further_batches = (self.further_batches + 1).min(MAX_FURTHER_BATCHES);
            self.late_batches = 0;
        }
    }

    /// How many further batches it is to have ahead, if there is memory for them.
    pub fn further_batches(&self) -> usize {
        self.further_batches.min(self.streak_batches / EARNING_BATCHES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORK: Duration = Duration::from_micros(500);

    /// Runs a loop whose every batch arrives one round trip after it is begun. Returns the depth at its end.
    fn run(depth: &mut Depth, batches: usize, round_trip: impl Fn(usize) -> Duration) -> usize {
        let mut now = Instant::now();
        depth.start_again();
        for batch in 0..batches {
            let ahead = u32::try_from(1 + depth.further_batches()).unwrap();
            let wait = (round_trip(batch) / ahead).saturating_sub(WORK);
            now += WORK + wait;
            depth.note_wait(wait);
            depth.take_batch(now);
        }
        depth.further_batches()
    }

    #[test]
    fn a_slice_gets_as_many_batches_ahead_as_the_round_trip_takes() {
        for (round_trip_us, further_batches) in [(20, 0), (500, 0), (1000, 1), (2000, 3), (50_000, MAX_FURTHER_BATCHES)]
        {
            assert_eq!(run(&mut Depth::default(), 1000, |_| Duration::from_micros(round_trip_us)), further_batches);
        }
    }

    #[test]
    fn rare_pauses_of_a_lender_add_no_batch() {
        let round_trip = |batch| if batch % 10 == 0 { Duration::from_millis(100) } else { Duration::ZERO };
        assert_eq!(run(&mut Depth::default(), 1000, round_trip), 0);
    }

    #[test]
    fn a_short_run_of_the_loop_has_no_further_batch_to_lose() {
        let mut depth = Depth::default();
        assert!(run(&mut depth, 1000, |_| 10 * WORK) > 0);
        assert_eq!(run(&mut depth, EARNING_BATCHES, |_| 10 * WORK), 0);
    }
}
