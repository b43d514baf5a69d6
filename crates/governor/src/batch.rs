//! How many iterations a runahead slice covers at once. All of it is learnt from what became of the last batches.
//!
//! A slice that fetches from lenders needs batches of thousands of iterations to pay for its round trips. Their length
//! doubles while the loop uses them up, and stays under what the buffers can hold. The slice runs on past its loop's
//! end for as long as the next run of the loop turns out to continue there.
//!
//! A slice that finds all its data local only issues processor prefetches, about a hundred iterations ahead.
//!
//! A slice makes no stores, so an inner loop that empties a container never ends in it. Once it has run out of fuel, it gets only as
//! much as its fetches have saved.

use farside_abi::SECTOR_BYTES;

use crate::backoff::Backoff;
use crate::escape::{GENERAL_ITERATION, ROUND_TRIP};

/// The first batch is short, as nothing is known of the buffers that it needs.
const FIRST_ITERATIONS: usize = 256;
const MIN_ITERATIONS: usize = 16;
/// Longer batches leave the processor's cache, which costs more than their fewer sends save (journal/sections-batch-length.md).
pub const MAX_ITERATIONS: usize = 32 << 10;
/// A slice cannot see the stores of its own batch, so a loop that updates its data surprises it more in a longer one.
/// Beyond this length, a batch saves less than a few such misses cost.
const AMPLE_ITERATIONS: usize = 8 << 10;
/// This many misses in a batch are chance. Misses that are this few iterations apart mean that the slice has lost the loop.
pub const FEW: usize = 3;
/// Enough to hide a miss of the processor's cache, and to pay for starting a batch (journal/scale-sixteen-threads.md).
const LOCAL_ITERATIONS: usize = 128;
/// The trips that a slice's inner loops may make for each iteration, whatever they find.
const TRIPS_PER_ITERATION: usize = 32;
/// The most for one batch. This ends a slice that is going round in circles.
const MAX_FUEL: usize = TRIPS_PER_ITERATION * MAX_ITERATIONS;
/// A miss takes as long as this many trips of a slice through sectors.
pub const TRIPS_PER_MISS: usize = (ROUND_TRIP.as_nanos() / GENERAL_ITERATION.as_nanos()) as usize;

/// What the slice is to do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Batch {
    /// How many iterations it covers.
    pub iterations: usize,
    /// Whether it runs on past the end of its loop.
    pub past_end: bool,
    /// The trips that its inner loops may make in all.
    pub fuel: usize,
    /// Its last batch needed nothing from lenders, so this one is expected to issue only processor prefetches.
    pub is_local: bool,
}

/// What a slice found in one batch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    /// The iterations that it got through.
    pub visited: usize,
    /// The iterations that the loop had left, if that is at most `visited`.
    pub end: Option<usize>,
    /// It stopped for want of room.
    pub full: bool,
    /// It stopped for want of fuel.
    pub is_dry: bool,
    /// It wanted something from lenders.
    pub gathered: bool,
}

/// The policy of one slice in one thread. Positions in a batch are given as the number of iterations that are `left`.
pub struct Batches {
    iterations: usize,
    ceiling: usize,
    fuel: usize,
    /// The length at which a batch last ran out of room.
    overflow_iterations: usize,
    /// How long its batches were when its buffers last went.
    former_iterations: usize,
    last: Outcome,
    /// The iterations of the last batch that ran, if it was given up.
    used: Option<usize>,
    /// The position of the loop's last entry or miss.
    last_event: i64,
    /// The three guesses: that the buffers can hold more, that the loop goes on past its end, and that a miss in a
    /// local batch means that there is something to fetch again.
    growth: Backoff,
    past_end: Backoff,
    fetching: Backoff,
}

impl Default for Batches {
    fn default() -> Self {
        Self {
            iterations: FIRST_ITERATIONS,
            ceiling: MAX_ITERATIONS,
            fuel: MAX_FUEL,
            overflow_iterations: 0,
            former_iterations: 0,
            last: Outcome { gathered: true, ..Outcome::default() },
            used: None,
            last_event: 0,
            growth: Backoff::default(),
            past_end: Backoff::default(),
            fetching: Backoff::default(),
        }
    }
}

impl Batches {
    /// The buffers have gone, and will be small at first.
    pub fn start_again(&mut self) {
        let former_iterations =
            if self.iterations == FIRST_ITERATIONS { self.former_iterations } else { self.iterations };
        *self = Self {
            former_iterations,
            fuel: self.fuel,
            past_end: self.past_end,
            fetching: self.fetching,
            ..Self::default()
        };
    }

    /// Plans the next batch. During the last one, the thread had `misses` in the shared cache, and fetched so many bytes.
    pub fn next(&mut self, misses: usize, fetched_bytes: usize) -> Batch {
        let given_up = self.used.take();
        let Outcome { visited, full, is_dry, gathered, .. } = self.last;
        if !gathered {
            let fuel = TRIPS_PER_ITERATION * LOCAL_ITERATIONS;
            return Batch { iterations: LOCAL_ITERATIONS, past_end: false, fuel, is_local: true };
        }
        if misses >= FEW {
            self.ceiling = self.ceiling.min((self.iterations / 4 * 3).max(AMPLE_ITERATIONS));
        }
        if full {
            self.overflow(visited);
        } else if self.ceiling < self.overflow_iterations / 8 * 7 || self.growth.take_chance() {
            self.ceiling += self.ceiling / 16 + 1;
        }
        self.ceiling = self.ceiling.clamp(MIN_ITERATIONS, MAX_ITERATIONS);

        let used = given_up.unwrap_or(visited);
        let wanted = match given_up {
            Some(_) => (2 * used).max(self.iterations / 2),
            None => (2 * used).max(self.iterations).max(self.former_iterations.min(4 * used)),
        };
        self.iterations = wanted.clamp(MIN_ITERATIONS, self.ceiling);

        if given_up.is_some() {
            self.judge_past_end(used);
        }
        if is_dry {
            self.fuel = (fetched_bytes / SECTOR_BYTES).saturating_mul(TRIPS_PER_MISS).min(MAX_FUEL);
        }
        let (past_end, fuel) = (self.past_end.take_chance(), self.fuel.max(TRIPS_PER_ITERATION * self.iterations));
        Batch { iterations: self.iterations, past_end, fuel, is_local: false }
    }

    /// The loop is done with the last batch, of which it has `used` so many iterations. Further batches may have been planned long
    /// before, while nothing was known of that.
    fn judge_past_end(&mut self, used: usize) {
        let visited = self.last.visited;
        match self.last.end.take().filter(|&end| end < visited && end <= used) {
            Some(end) if used < visited && used < end + MIN_ITERATIONS => self.past_end.fail(),
            Some(_) => self.past_end.succeed(),
            None => {}
        }
    }

    /// The batch that was planned last has room for only so many iterations. Returns how many it is to have.
    pub fn shorten(&mut self, room_iterations: usize) -> usize {
        self.iterations = self.iterations.min(room_iterations.max(MIN_ITERATIONS));
        self.iterations
    }

    /// A batch that runs out of room in an early round has none for the later ones, and all that it has fetched is
    /// wasted. Buffers grow when that happens. If it happens again at the same length, they have stopped growing.
    fn overflow(&mut self, visited: usize) {
        let earlier_iterations = std::mem::replace(&mut self.overflow_iterations, self.iterations);
        if earlier_iterations.abs_diff(self.iterations) <= self.iterations / 8 {
            self.growth.fail();
        } else {
            self.growth = Backoff::default();
        }
        self.ceiling = (visited + self.iterations) / 2 * 7 / 8;
    }

    /// The slice has finished a batch.
    pub fn finish(&mut self, outcome: Outcome) {
        self.judge_past_end(self.last.visited);
        match (self.last.gathered, outcome.gathered) {
            (true, false) => self.fetching.fail(),
            (true, true) => self.fetching = Backoff::default(),
            (false, _) => {}
        }
        (self.last, self.last_event) = (outcome, i64::MAX);
    }

    /// The length of the batch that the loop is in.
    #[inline]
    pub fn iterations(&self) -> usize {
        self.last.visited
    }

    /// The loop is entered again.
    #[inline]
    pub fn entered(&mut self, left: i64) {
        self.last_event = left;
    }

    /// An access has missed. True if the rest of the batch is unlikely to be of use.
    pub fn is_lost(&mut self, left: i64) -> bool {
        let since = std::mem::replace(&mut self.last_event, left).saturating_sub(left);
        usize::try_from(since).is_ok_and(|since| (1..=FEW).contains(&since)) || !self.last.gathered
    }

    /// The rest of the batch will not be used.
    pub fn give_up(&mut self, left: i64) {
        if let Ok(left @ 1..) = usize::try_from(left) {
            self.used = Some(self.last.visited.saturating_sub(left));
        }
        self.last.gathered |= self.fetching.take_chance();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_that_runs_dry_gets_only_the_fuel_that_its_fetches_have_earned() {
        let mut batches = Batches::default();
        let mut fuel_after = |is_dry, sectors: usize| {
            batches.finish(Outcome { visited: 100, is_dry, gathered: true, ..Outcome::default() });
            batches.next(0, sectors * SECTOR_BYTES).fuel
        };
        assert_eq!(fuel_after(false, 0), MAX_FUEL);
        assert_eq!(fuel_after(true, 100), 100 * TRIPS_PER_MISS);
        assert_eq!(fuel_after(true, 0), FIRST_ITERATIONS * TRIPS_PER_ITERATION);
        assert_eq!(fuel_after(true, 10_000), MAX_FUEL);
    }

    /// Enters a loop of 1,000 iterations `entries` times. Returns the number of batches, and their iterations in all.
    fn run(entries: usize, is_continuous: bool) -> (usize, usize) {
        let (mut batches, mut credit, mut count, mut covered) = (Batches::default(), 0, 0, 0);
        for _ in 0..entries {
            batches.entered(credit);
            let mut is_astray = !is_continuous;
            for left in (1..=1000).rev() {
                credit -= 1;
                if credit < 0 {
                    let Batch { iterations, past_end, .. } = batches.next(0, 0);
                    let visited = if past_end { iterations } else { iterations.min(left) };
                    let end = (left <= visited).then_some(left);
                    batches.finish(Outcome { visited, end, gathered: true, ..Outcome::default() });
                    credit = i64::try_from(visited).unwrap() - 1;
                    (count, covered, is_astray) = (count + 1, covered + visited, false);
                }
                if is_astray && batches.is_lost(credit) {
                    batches.give_up(credit);
                    credit = 0;
                }
            }
        }
        (count, covered)
    }

    #[test]
    fn batches_span_runs_of_a_loop_that_follow_each_other() {
        let (count, _) = run(1000, true);
        assert!(count < 80, "{count}");
    }

    #[test]
    fn batches_end_with_runs_that_do_not() {
        let (count, covered) = run(1000, false);
        assert!(count < 1030 && covered < 1_050_000, "{count} {covered}");
    }

    #[test]
    fn batches_ahead_do_not_count_as_proof_that_runs_follow_each_other() {
        let (mut batches, mut guesses) = (Batches::default(), 0);
        for _ in 0..1000 {
            let past_end = batches.next(0, 0).past_end;
            let visited = if past_end { 8000 } else { 2000 };
            batches.finish(Outcome { visited, end: Some(2000), gathered: true, ..Outcome::default() });
            if past_end {
                guesses += 1;
                batches.next(0, 0);
                batches.next(0, 0);
                batches.give_up(5999);
            }
        }
        assert!(guesses < 20, "{guesses}");
    }

    #[test]
    fn a_slice_that_never_wants_anything_is_seldom_sent_far() {
        let (mut batches, mut far) = (Batches::default(), 0);
        for _ in 0..10_000 {
            far += usize::from(!batches.next(0, 0).is_local);
            batches.finish(Outcome { visited: 1, ..Outcome::default() });
            batches.give_up(0);
        }
        assert!((20..200).contains(&far), "{far}");
    }

    #[test]
    fn batches_seldom_outgrow_buffers_that_stay_the_same() {
        let (mut batches, mut overflows, mut visited) = (Batches::default(), 0, 0);
        for _ in 0..1000 {
            let iterations = batches.next(0, 0).iterations;
            let full = iterations > 5000;
            batches.finish(Outcome {
                visited: if full { 1 } else { iterations },
                full,
                gathered: true,
                ..Outcome::default()
            });
            (overflows, visited) = (overflows + usize::from(full), visited + batches.iterations());
        }
        assert!(overflows < 12 && visited > 4_000_000, "{overflows} {visited}");
    }
}
