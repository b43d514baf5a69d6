//! How long requests are taking at this lender. There is no clock here: the caller tells the time.
//!
//! A job sees nothing of a write between handing it to its socket and the reply, so it cannot tell a connection that
//! is being served slowly from one that has been cut. The lender can: only requests that are moving are noted here.
//!
//! Any time above zero also tells jobs that the lender is *saturated*, so that they spread their busiest slabs off it.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// No job gives up on a request that is quicker, so those take no lock.
const WORTH_TELLING: Duration = Duration::from_millis(200);
/// A note stands for at least this long, and at most twice as long.
const PERIOD: Duration = Duration::from_secs(1);

/// When this period began, and the longest time noted in it and in the one before.
pub(crate) struct Slowest(Mutex<(Instant, [Duration; 2])>);

impl Slowest {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new((now, [Duration::ZERO; 2])))
    }

    /// A request that has been waited for since then has moved on.
    pub fn note(&self, since: Instant, now: Instant) {
        let taken = now.saturating_duration_since(since);
        if taken >= WORTH_TELLING {
            self.update(taken, now);
        }
    }

    /// A worker has had little time to spare, though its requests may all have been quick.
    pub fn note_saturation(&self, now: Instant) {
        self.update(Duration::from_nanos(1), now);
    }

    /// The longest that a moving request has lately been waited for.
    pub fn get(&self, now: Instant) -> Duration {
        self.update(Duration::ZERO, now)
    }

    fn update(&self, taken: Duration, now: Instant) -> Duration {
        let (began, longest) = &mut *self.0.lock();
        let age = now.saturating_duration_since(*began);
        if age >= PERIOD {
            (*began, *longest) = (now, [Duration::ZERO, if age < 2 * PERIOD { longest[0] } else { Duration::ZERO }]);
        }
        longest[0] = longest[0].max(taken);
        longest[0].max(longest[1])
    }
}

/// How long a worker's core and its link have been in use, since any fixed moment.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub core: Duration,
    /// The link that `--bandwidth` imitates.
    pub limited_link: Duration,
    /// For so long, replies have been found waiting for the real link.
    pub real_link: Duration,
}

/// Judges whether a worker is saturated, a quarter of a [`PERIOD`] at a time.
pub(crate) struct Saturation {
    since: Instant,
    before: Usage,
}

impl Saturation {
    pub fn new(now: Instant) -> Self {
        Self { since: now, before: Usage::default() }
    }

    /// True if such a time has just ended, and the core or the link was in use for two thirds of it. With random arrivals a request then
    /// waits for two others on average.
    pub fn judge(&mut self, now: Instant, usage: impl FnOnce() -> Usage) -> bool {
        let time = now.saturating_duration_since(self.since);
        if time < PERIOD / 4 {
            return false;
        }
        let (before, after) = (self.before, usage());
        *self = Self { since: now, before: after };
        let link = (after.limited_link - before.limited_link).max(after.real_link - before.real_link);
        3 * link.max(after.core - before.core) >= 2 * time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_request_is_told_of_only_while_it_moves() {
        let start = Instant::now();
        let slowest = Slowest::new(start);
        slowest.note(start, start + 9 * PERIOD);
        assert_eq!(slowest.get(start + 10 * PERIOD), 9 * PERIOD);
        assert_eq!(slowest.get(start + 11 * PERIOD), Duration::ZERO);
    }
}
