//! Whether an access goes from line to line too quickly to be hinted. This is pure policy.
//!
//! A window is one range. So an access that walks along a row of columns, or stores to either end of a partition, calls the
//! runtime nearly every time. Each of its places moves on slowly, which the fallback's read-ahead serves well enough.

use std::time::Duration;

/// So many hops are timed together.
const TIMED_HOPS: u32 = 4096;
/// With less than this for each, the calls are a good part of the loop's time.
const QUICK_HOP: Duration = Duration::from_nanos(250);

#[derive(Default)]
pub(crate) struct Hops {
    last_line: usize,
    count: u32,
    since: Duration,
    are_quick: bool,
}

impl Hops {
    /// Notes a miss in the line with this number. Once it has said yes, it always will.
    pub fn note(&mut self, line: usize, now: impl FnOnce() -> Duration) -> bool {
        self.count += u32::from(std::mem::replace(&mut self.last_line, line) != line);
        if self.count == TIMED_HOPS {
            let now = now();
            self.are_quick |= now - self.since < QUICK_HOP * TIMED_HOPS;
            (self.count, self.since) = (0, now);
        }
        self.are_quick
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_quick_changes_of_line_count() {
        let gives_up = |lines: u32, gap: Duration| {
            let mut hops = Hops::default();
            (0..100_000).any(|miss| hops.note((miss % lines) as usize, || gap * miss))
        };
        assert!(gives_up(3, QUICK_HOP / 4));
        assert!(!gives_up(3, QUICK_HOP * 4));
        assert!(!gives_up(1, QUICK_HOP / 4));
    }
}
