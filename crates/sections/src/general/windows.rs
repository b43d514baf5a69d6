//! How long a twin's next window is, and how many passes go over it.

use farside_governor::backoff::Backoff;

use super::pass::MIN_STEPS;

pub(super) const MAX_STEPS: i64 = 1 << 20;
pub(super) const MAX_PASSES: u32 = 32;
/// After so many windows that were not cut short, one pass fewer is tried.
const STEADY_WINDOWS: u32 = 4;

pub(super) struct Window {
    /// Of its first spine.
    pub steps: i64,
    pub passes: u32,
    /// How many windows the real run has got through since it was last cut short.
    steady: u32,
    /// Whether its spines hurry. They may skip what the next iteration depends on, which shows only in the real run.
    pub hurry: Backoff,
    /// Whether the last was to hurry, and the steps of the other kind. The same iterations may take a twentieth as many in a hurry.
    hurries: bool,
    other_steps: i64,
    /// A bit for each of the twin's entries, modulo 64, that lies in an inner loop of its strands.
    inner_entries: u64,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            steps: MIN_STEPS,
            passes: 1,
            steady: 0,
            hurry: Backoff::default(),
            hurries: true,
            other_steps: MIN_STEPS,
            inner_entries: 0,
        }
    }
}

impl Window {
    /// Notes where a pass has started. Entry zero is the function's start, which lies in none of its loops.
    pub fn note_start(&mut self, entry: u32, is_at_boundary: bool) {
        let bit = 1 << (entry % u64::BITS);
        self.inner_entries =
            if is_at_boundary || entry == 0 { self.inner_entries & !bit } else { self.inner_entries | bit };
    }

    pub fn is_inner(&self, entry: u32) -> bool {
        self.inner_entries >> (entry % u64::BITS) & 1 != 0
    }

    /// Says whether the next episode hurries, and sets [`Self::steps`] for that.
    pub fn choose_hurry(&mut self) -> bool {
        if std::mem::replace(&mut self.hurries, self.hurry.take_chance()) != self.hurries {
            std::mem::swap(&mut self.steps, &mut self.other_steps);
            self.steps = if self.hurries { self.steps } else { self.steps.max(self.other_steps) };
        }
        self.hurries
    }

    /// The real run has taken so many of the steps that the last episode had `granted`.
    pub fn review(&mut self, real_steps: i64, granted: i64, has_hurried: bool) {
        if has_hurried {
            match real_steps < granted / 2 {
                true => return self.hurry.fail(),
                false => self.hurry.succeed(),
            }
        }
        if real_steps < granted / 2 {
            // Misses have cut it short, so its passes did not get deep enough, or went astray.
            (self.passes, self.steady) = ((self.passes + 1).min(MAX_PASSES), 0);
            if real_steps < granted / 8 {
                self.steps = (self.steps / 2).max(MIN_STEPS);
            }
        } else if self.passes > 1 {
            // What a later pass fetches may be of no use, which shows only when it is left out.
            self.steady += 1;
            self.passes -= u32::from(self.steady.is_multiple_of(STEADY_WINDOWS));
        }
    }

    /// The last of so many passes was not worth its time.
    pub fn note_waste(&mut self, passes: u32) {
        self.passes -= u32::from(self.passes >= passes.max(2));
    }

    /// A window of so many steps has used this much of its room.
    #[expect(clippy::cast_possible_truncation, reason = "it is an estimate")]
    pub fn fit(&mut self, steps: i64, fullness: f64) {
        self.steps = ((steps as f64 / fullness.max(0.5)) as i64).clamp(MIN_STEPS, MAX_STEPS);
    }
}
