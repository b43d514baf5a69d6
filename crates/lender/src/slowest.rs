//! How long requests are taking at this lender. There is no clock here: the caller tells the time.
//!
//! A job sees nothing of a write between handing it to its socket and the reply, so it cannot tell a connection that
//! is being served slowly from one that has been cut. The lender can: only requests that are moving are noted here.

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
