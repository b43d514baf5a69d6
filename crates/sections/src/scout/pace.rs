//! How far a scout looks ahead. Everything is learnt from what became of its last windows.
//!
//! A scout that feeds gathers wants windows of thousands of iterations, to pay for its round trips; they double while
//! they are used up, and stay under what the buffers can hold. It runs on past its loop's end for as long as the next
//! run of the loop turns out to continue there.
//!
//! A scout whose objects are all resident only issues processor prefetches, a few dozen iterations ahead. That helps
//! some loops and hurts others, so both ways are timed now and then.

use std::time::Duration;

const FIRST_ITERATIONS: usize = 256;
const FEWEST_ITERATIONS: usize = 16;
const MOST_ITERATIONS: usize = 32 << 10;
const FAR_FUEL: i64 = 1 << 20;
const MOST_BACKOFF: u32 = 10;
const WALL_WINDOWS: u32 = 128;
const MOST_FUTILE: u32 = 8;
/// Misses this close together mean that the loop is not where the scout went.
const LOST_ITERATIONS: i64 = 3;
/// A scout cannot see the stores of its own window, so a loop that updates its data surprises it more in a longer one.
/// Beyond this length, a window saves less than so many surprises cost.
const AMPLE_ITERATIONS: usize = 8 << 10;
const MOST_SURPRISES: usize = 2;

const LOCAL_ITERATIONS: usize = 64;
const LOCAL_FUEL: i64 = 2048;
const TRIAL_ITERATIONS: usize = 256 << 10;
/// Between trials, the winner runs this many times as long; and that again for each trial in a row that it has won.
const TRIALS_APART: usize = 30;
const MOST_WINS: usize = 8;
/// Timings are noisy, and a loop that gains this little is better left alone.
const WORTHWHILE: f32 = 0.95;

/// What the next look-ahead does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stride {
    Scout {
        iterations: usize,
        past_end: bool,
        fuel: i64,
    },
    /// The loop runs so many iterations without it.
    Rest {
        iterations: usize,
    },
}

/// What a look-ahead found.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outcome {
    pub visited: usize,
    /// The iterations that the loop had left, if that is at most `visited`.
    pub end: Option<usize>,
    /// It stopped for want of room.
    pub full: bool,
    /// It wanted something from a gather.
    pub gathered: bool,
}

pub(crate) struct Pace {
    iterations: usize,
    ceiling: usize,
    wall: Wall,
    /// How long its windows were when its buffers last went.
    former_iterations: usize,
    last: Outcome,
    /// The iterations of the last window that ran, if it was given up.
    used: Option<usize>,
    /// The one before it was given up almost at once.
    was_wasted: bool,
    /// Windows before the next attempt past the end, and the logarithm of the wait after that.
    wait: u32,
    backoff: u32,
    /// Long look-aheads in a row that wanted nothing, and how many more setbacks must pass before the next.
    futile: u32,
    patience: u32,
    /// The credit at the last entry or miss.
    landmark: i64,
    /// How many slivers the thread had missed when the last window began.
    sliver_misses: usize,
    trial: Trial,
}

/// The length at which windows keep running out of room. One that does so in an early round has none for the later ones, and
/// all that it has fetched is wasted. So if buffers have stopped growing, windows stay short of it for a good while.
#[derive(Default)]
struct Wall {
    iterations: usize,
    windows_left: u32,
}

impl Wall {
    /// The most for the next window, after one of `iterations`.
    fn limit(&mut self, was_full: bool, iterations: usize) -> usize {
        self.windows_left = self.windows_left.saturating_sub(1);
        if was_full {
            let is_again = std::mem::replace(&mut self.iterations, iterations).abs_diff(iterations) <= iterations / 8;
            self.windows_left = if is_again { WALL_WINDOWS } else { 0 };
        }
        if self.windows_left > 0 { self.iterations / 8 * 7 } else { usize::MAX }
    }
}

/// A cycle of stretches: one with the scout, one without, and the rest in the quicker way.
#[derive(Default)]
struct Trial {
    iterations: usize,
    stretch: usize,
    began: Duration,
    /// Moving averages, with and without.
    times: [Duration; 2],
    has_scout_won: bool,
    earlier_wins: usize,
}

impl Pace {
    pub fn new() -> Self {
        Self {
            iterations: FIRST_ITERATIONS,
            ceiling: MOST_ITERATIONS,
            wall: Wall::default(),
            former_iterations: 0,
            last: Outcome { gathered: true, ..Outcome::default() },
            used: None,
            was_wasted: false,
            wait: 0,
            backoff: 0,
            futile: 0,
            patience: 0,
            landmark: 0,
            sliver_misses: 0,
            trial: Trial::default(),
        }
    }

    /// The buffers have gone, and will be small at first.
    pub fn start_again(&mut self) {
        if self.iterations != FIRST_ITERATIONS {
            self.former_iterations = self.iterations;
        }
        (self.iterations, self.ceiling, self.used) = (FIRST_ITERATIONS, MOST_ITERATIONS, None);
        self.wall = Wall::default();
        self.last = Outcome { gathered: true, ..Outcome::default() };
    }

    pub fn next(&mut self, now: impl FnOnce() -> Duration) -> Stride {
        self.was_wasted = self.is_wasted();
        let given_up = self.used.take();
        if !self.last.gathered {
            return self.trial.next(self.last.visited, now);
        }
        let Outcome { visited, end, full, .. } = self.last;
        let used = given_up.unwrap_or(visited);
        self.ceiling =
            if full { (visited + self.iterations) / 2 * 7 / 8 } else { self.ceiling + self.ceiling / 16 + 1 };
        self.ceiling =
            self.ceiling.min(self.wall.limit(full, self.iterations)).clamp(FEWEST_ITERATIONS, MOST_ITERATIONS);
        let wanted = match given_up {
            Some(_) => (2 * used).max(self.iterations / 2),
            None => (2 * used).max(self.iterations).max(self.former_iterations.min(4 * used)),
        };
        self.iterations = wanted.clamp(FEWEST_ITERATIONS, self.ceiling);

        self.wait = self.wait.saturating_sub(1);
        match end.filter(|&end| end < visited && end <= used) {
            Some(end) if given_up.is_some() && used < end + FEWEST_ITERATIONS => {
                self.backoff = (self.backoff + 2).min(MOST_BACKOFF);
                self.wait = 1 << self.backoff >> 2;
            }
            Some(_) => self.backoff = self.backoff.saturating_sub(1),
            None => {}
        }
        Stride::Scout { iterations: self.iterations, past_end: self.wait == 0, fuel: FAR_FUEL }
    }

    /// Returns the loop's credit: the current iteration has begun already.
    pub fn finish(&mut self, outcome: Outcome) -> i64 {
        if self.last.gathered {
            self.futile = if outcome.gathered { 0 } else { (self.futile + 1).min(MOST_FUTILE) };
            self.patience = 1 << self.futile >> 2;
        }
        self.last = outcome;
        self.landmark = i64::MAX;
        i64::try_from(outcome.visited).unwrap_or(i64::MAX) - 1
    }

    /// The length of the real loop's window.
    pub fn window_iterations(&self) -> usize {
        self.last.visited
    }

    /// The iteration of the window after which `left` more remain.
    #[inline]
    pub fn iteration(&self, left: i64) -> u16 {
        u16::try_from(self.last.visited.saturating_sub(usize::try_from(left).unwrap_or(0) + 1)).unwrap_or(0)
    }

    /// The loop is entered again, with `left` iterations of its window.
    pub fn entered(&mut self, left: i64) {
        self.landmark = left;
    }

    /// An access was not foreseen. True if the rest of the window is unlikely to be of use.
    pub fn is_lost(&mut self, left: i64) -> bool {
        let since = std::mem::replace(&mut self.landmark, left).saturating_sub(left);
        (1..=LOST_ITERATIONS).contains(&since) || !self.last.gathered
    }

    /// A window is about to begin, and the thread has missed so many slivers in its life.
    pub fn note_misses(&mut self, sliver_misses: usize) {
        if sliver_misses - std::mem::replace(&mut self.sliver_misses, sliver_misses) > MOST_SURPRISES {
            self.ceiling = self.ceiling.min((self.iterations / 4 * 3).max(AMPLE_ITERATIONS));
        }
    }

    /// The last `left` iterations of the window will not be used.
    pub fn give_up(&mut self, left: i64) {
        if let Ok(left @ 1..) = usize::try_from(left) {
            self.used = Some(self.last.visited.saturating_sub(left));
        }
        self.last.gathered |= self.patience == 0;
        self.patience = self.patience.saturating_sub(1);
    }

    /// Whether its last two windows were both given up almost at once.
    pub fn is_thwarted(&self) -> bool {
        self.was_wasted && self.is_wasted()
    }

    fn is_wasted(&self) -> bool {
        self.used.is_some_and(|used| used < FEWEST_ITERATIONS)
    }
}

impl Trial {
    fn next(&mut self, ran_iterations: usize, now: impl FnOnce() -> Duration) -> Stride {
        self.iterations += ran_iterations;
        if self.iterations >= TRIAL_ITERATIONS {
            let now = now();
            if let Some(time) = self.times.get_mut(self.stretch).filter(|_| !self.began.is_zero()) {
                let took = (now - self.began).mul_f64(TRIAL_ITERATIONS as f64 / self.iterations as f64);
                // A stretch may have spanned another phase of the program, so one sample has limited weight.
                *time = if time.is_zero() || took < *time / 2 { took } else { (3 * *time + took.min(2 * *time)) / 4 };
            }
            if self.stretch == 1 {
                let has_scout_won = self.times[0] < self.times[1].mul_f32(WORTHWHILE);
                let is_repeat = std::mem::replace(&mut self.has_scout_won, has_scout_won) == has_scout_won;
                self.earlier_wins = if is_repeat { MOST_WINS.min(self.earlier_wins + 1) } else { 0 };
            }
            let stretches = 2 + TRIALS_APART * (1 + self.earlier_wins);
            (self.iterations, self.stretch, self.began) = (0, (self.stretch + 1) % stretches, now);
        }
        if self.stretch == 0 || (self.stretch > 1 && self.has_scout_won) {
            Stride::Scout { iterations: LOCAL_ITERATIONS, past_end: false, fuel: LOCAL_FUEL }
        } else {
            Stride::Rest { iterations: TRIAL_ITERATIONS }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `batches` of 1,000 iterations. Returns the look-aheads made and the iterations scouted.
    fn run(batches: usize, continuous: bool) -> (usize, usize) {
        let (mut pace, mut credit, mut looks, mut scouted) = (Pace::new(), 0, 0, 0);
        for _ in 0..batches {
            pace.entered(credit);
            let mut lost = !continuous;
            for left in (1..=1000).rev() {
                credit -= 1;
                if credit < 0 {
                    let Stride::Scout { iterations, past_end, .. } = pace.next(Duration::default) else {
                        unreachable!()
                    };
                    let visited = if past_end { iterations } else { iterations.min(left) };
                    let end = (left <= visited).then_some(left);
                    credit = pace.finish(Outcome { visited, end, full: false, gathered: true });
                    (looks, scouted, lost) = (looks + 1, scouted + visited, false);
                }
                if lost && pace.is_lost(credit) {
                    pace.give_up(credit);
                    credit = 0;
                }
            }
        }
        (looks, scouted)
    }

    #[test]
    fn only_wasted_windows_in_a_row_thwart_a_scout() {
        let mut pace = Pace::new();
        let thwarted = [1, 1, 100, 1, 500, 1, 1].map(|used| {
            pace.next(Duration::default);
            pace.finish(Outcome { visited: 100, end: None, full: false, gathered: true });
            pace.give_up(100 - used);
            pace.is_thwarted()
        });
        assert_eq!(thwarted, [false, true, false, false, false, false, true]);
    }

    #[test]
    fn windows_span_batches_that_follow_each_other() {
        let (looks, _) = run(1000, true);
        assert!(looks < 80, "{looks}");
    }

    #[test]
    fn a_scout_that_never_wants_anything_is_seldom_sent_far() {
        let (mut pace, mut far) = (Pace::new(), 0);
        for _ in 0..10_000 {
            far += usize::from(matches!(pace.next(Duration::default), Stride::Scout { fuel: FAR_FUEL, .. }));
            let left = pace.finish(Outcome { visited: 1, ..Outcome::default() });
            pace.give_up(left);
        }
        assert!((100..200).contains(&far), "{far}");
    }

    #[test]
    fn windows_seldom_outgrow_buffers_that_stay_the_same() {
        let (mut pace, mut overflows, mut visited) = (Pace::new(), 0, 0);
        for _ in 0..1000 {
            let Stride::Scout { iterations, .. } = pace.next(Duration::default) else { unreachable!() };
            let full = iterations > 5000;
            pace.finish(Outcome { visited: if full { 1 } else { iterations }, end: None, full, gathered: true });
            (overflows, visited) = (overflows + usize::from(full), visited + pace.window_iterations());
        }
        assert!(overflows < 12 && visited > 4_000_000, "{overflows} {visited}");
    }

    #[test]
    fn windows_end_with_batches_that_do_not() {
        let (looks, scouted) = run(1000, false);
        assert!(looks < 1030 && scouted < 1_050_000, "{looks} {scouted}");
    }
}
