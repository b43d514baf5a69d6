//! The longest window that pays, found by timing.
//!
//! A long window spreads its sends over more iterations, and a short one keeps its buffers in the processor's cache.
//! Which matters more depends on the machine, on the network and on the loop. So a loop mostly runs at the length that
//! has been quickest, and now and then tries twice or half that.

use std::time::Duration;

const LENGTHS: [usize; 4] = [4 << 10, 8 << 10, 16 << 10, 32 << 10];
const FIRST: usize = 2;
/// A length is kept for so many iterations, of which the first part is not timed: windows take a while to follow it.
const SPELL_ITERATIONS: usize = 256 << 10;
const SETTLING_ITERATIONS: usize = 96 << 10;
/// The spells from one trial to the next grow to this, for as long as the trials lose.
const MOST_SPELLS_APART: u32 = 12;

pub(super) struct Length {
    best: usize,
    current: usize,
    /// By length: a moving average of its time over that of the best's spell before it.
    ratios: [f32; LENGTHS.len()],
    /// Of the best's last spell.
    seconds_per_iteration: f32,
    tries_longer: bool,
    spells_apart: u32,
    spells_left: u32,
    iterations: usize,
    /// When the timed part began, and after how many iterations.
    timed_from: Option<(Duration, usize)>,
}

impl Length {
    pub fn new() -> Self {
        Self {
            best: FIRST,
            current: FIRST,
            ratios: [1.0; LENGTHS.len()],
            seconds_per_iteration: 0.0,
            tries_longer: false,
            spells_apart: 1,
            spells_left: 1,
            iterations: 0,
            timed_from: None,
        }
    }

    /// The loop has been away, so its spell starts again.
    pub fn interrupt(&mut self) {
        (self.iterations, self.timed_from) = (0, None);
    }

    /// The most iterations for the next window, after one of `ran_iterations`.
    pub fn next(&mut self, ran_iterations: usize, now: impl FnOnce() -> Duration) -> usize {
        self.iterations += ran_iterations;
        match self.timed_from {
            None if self.iterations >= SETTLING_ITERATIONS => self.timed_from = Some((now(), self.iterations)),
            Some((began, before)) if self.iterations >= SPELL_ITERATIONS => {
                self.end_spell((now() - began).as_secs_f32() / (self.iterations - before) as f32);
                self.interrupt();
            }
            _ => {}
        }
        LENGTHS[self.current]
    }

    fn end_spell(&mut self, seconds_per_iteration: f32) {
        if self.current == self.best {
            self.seconds_per_iteration = seconds_per_iteration;
            self.spells_left -= 1;
            if self.spells_left == 0 {
                self.tries_longer = self.best == 0 || !self.tries_longer && self.best + 1 < LENGTHS.len();
                self.current = if self.tries_longer { self.best + 1 } else { self.best - 1 };
            }
            return;
        }
        // A spell may have spanned other work, so one sample has limited weight.
        let sample = (seconds_per_iteration / self.seconds_per_iteration).clamp(0.75, 1.33);
        let ratio = (2.0 * self.ratios[self.current] + sample) / 3.0;
        self.ratios[self.current] = ratio;
        if ratio < 0.97 {
            self.ratios = [1.0; LENGTHS.len()];
            self.ratios[self.best] = 1.0 / ratio;
            (self.best, self.spells_apart) = (self.current, 1);
        } else {
            self.spells_apart = (self.spells_apart + 1).min(MOST_SPELLS_APART);
        }
        (self.current, self.spells_left) = (self.best, self.spells_apart);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_settles_on_the_quickest_length() {
        for quickest in LENGTHS {
            let (mut length, mut now, mut window, mut at_best) = (Length::new(), Duration::ZERO, 0, 0);
            for _ in 0..10_000 {
                window = length.next(window, || now);
                let cost_ns = 100 + 20 * u64::from(window.ilog2().abs_diff(quickest.ilog2()));
                now += Duration::from_nanos(cost_ns * window as u64);
                at_best += usize::from(window == quickest);
            }
            assert!(at_best > 8000, "{quickest}: {at_best}");
        }
    }
}
