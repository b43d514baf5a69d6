//! Whether a frame's scouts may fault.
//!
//! A scout reads far memory in place wherever no buffer serves it, and a fault there usually only spares the real loop
//! one. But a scout that has strayed, or run far past its loop's end, takes faults that the loop never would. So it sees
//! a large object only a line at a time, and once a run has met many faults, scouts keep for a while to what is mapped.

use std::time::Duration;

/// Read-ahead keeps a sweep under this.
const MANY_FAULTS: u64 = 16;
/// Scouts are careful for this many times as long as those faults took.
const BACK_OFF: u32 = 16;

#[derive(Default)]
pub(crate) struct Caution {
    /// The job's count of faults, and the time, when this run first turned to such a line.
    first_look: Option<(u64, Duration)>,
    careful_until: Duration,
}

impl Caution {
    /// A scout is about to run.
    #[inline]
    pub fn start(&mut self) {
        self.first_look = None;
    }

    /// The scout turns to another line of a large object, and the job has had so many `faults`. True if it may add to them.
    pub fn may_fault(&mut self, faults: u64, now: Duration) -> bool {
        if now < self.careful_until {
            return false;
        }
        let (faults_before, since) = *self.first_look.get_or_insert((faults, now));
        let has_too_many = faults - faults_before >= MANY_FAULTS;
        if has_too_many {
            (self.first_look, self.careful_until) = (None, now + (now - since) * BACK_OFF);
        }
        !has_too_many
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scout_that_always_faults_gets_a_small_share_of_the_time() {
        let (mut caution, mut faults) = (Caution::default(), 0);
        for step in 0..10_000 {
            faults += u64::from(caution.may_fault(faults, Duration::from_millis(step)));
        }
        assert!((100..1000).contains(&faults), "{faults}");
    }
}
