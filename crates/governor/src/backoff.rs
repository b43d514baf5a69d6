//! Exponential back-off, for a guess that is cheap enough to be judged by a count and needs no timed trial.

/// The longest wait is two to this power. It holds the cost of a guess that always fails to a thousandth.
const MAX_DOUBLINGS: u32 = 10;

/// Says which chances to take, so that a guess that keeps failing is made less and less often.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    doublings: u32,
    /// How many more chances are passed over.
    wait: u32,
}

impl Backoff {
    /// Counts a chance, and says whether to take it.
    pub fn take_chance(&mut self) -> bool {
        self.wait = self.wait.saturating_sub(1);
        self.wait == 0
    }

    /// The guess has failed. A failure counts twice as much as a success, so a guess must mostly be right.
    pub fn fail(&mut self) {
        self.doublings = (self.doublings + 2).min(MAX_DOUBLINGS);
        self.wait = 1 << self.doublings >> 2;
    }

    /// The guess has paid.
    pub fn succeed(&mut self) {
        self.doublings = self.doublings.saturating_sub(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guess_that_always_fails_is_seldom_made_but_never_given_up() {
        let mut backoff = Backoff::default();
        let made = (0..10_000).filter(|_| backoff.take_chance().then(|| backoff.fail()).is_some()).count();
        assert!((30..60).contains(&made), "{made}");
    }
}
