//! How a job's budget moves between `--local-memory` and `--local-memory-max`. It has no clock and does no I/O.
//!
//! journal/rescuing-a-job.md has the reasons.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A job that has not thrashed for this long gives back half of what it has been lent. It is twice the time that it takes to see thrashing.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
/// A job that still needs its memory thrashes for five seconds at each try. At this rate that is under 1% of its time.
const MAX_PATIENCE: Duration = Duration::from_secs(640);
/// Less than this is not worth another halving.
const MIN_LOAN_BYTES: u64 = 16 << 20;

/// One look at the job and its machine.
#[derive(Clone, Copy, Default)]
pub struct Observation {
    /// Since the look before.
    pub elapsed: Duration,
    pub is_thrashing: bool,
    /// What the pagers say that they lack, or 0.
    pub shortfall_bytes: u64,
    /// The part of the budget that is in use.
    pub used_bytes: u64,
    /// The job has been measured to have more than its budget.
    pub is_over_budget: bool,
    /// The least budget that holds what the job cannot evict, and a cache.
    pub least_bytes: u64,
    /// The highest budget that the machine has room for now.
    pub possible_bytes: u64,
}

/// A job's budget, which is never below its base nor above its ceiling.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Growth {
    base_bytes: u64,
    ceiling_bytes: Option<u64>,
    bytes: u64,
    /// Since the job has last thrashed, or given memory back.
    #[serde(skip)]
    calm: Duration,
    patience: Duration,
    /// The last move was downwards.
    has_given_back: bool,
}

impl Growth {
    pub fn new(base_bytes: u64, ceiling_bytes: Option<u64>) -> Self {
        Self {
            base_bytes,
            ceiling_bytes: ceiling_bytes.map(|bytes| bytes.max(base_bytes)),
            bytes: base_bytes,
            calm: Duration::ZERO,
            patience: FIRST_PATIENCE,
            has_given_back: false,
        }
    }

    /// The budget.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn ceiling_bytes(&self) -> Option<u64> {
        self.ceiling_bytes
    }

    pub fn observe(&mut self, seen: Observation) {
        let Some(ceiling_bytes) = self.ceiling_bytes else { return };
        // The floor raises the budget only of a job that is beyond it anyway, and only if the machine has room.
        let most_floor_bytes = if seen.is_over_budget { self.bytes.max(seen.possible_bytes) } else { self.bytes };
        let floor_bytes = seen.least_bytes.min(most_floor_bytes);
        // It is measured from what is in use, so it stands still while the job fills what it has just been given.
        let wanted_bytes = seen.used_bytes + (seen.used_bytes / 4).max(seen.shortfall_bytes / 4 * 5);
        self.calm = if seen.is_thrashing { Duration::ZERO } else { self.calm + seen.elapsed };
        if seen.is_thrashing && wanted_bytes > self.bytes {
            if std::mem::take(&mut self.has_given_back) {
                self.patience = MAX_PATIENCE.min(4 * self.patience);
            }
            self.bytes = wanted_bytes;
        } else if self.calm >= self.patience && self.bytes > self.base_bytes {
            // Only a try shows whether the job still needs what it has.
            let loan_bytes = (self.bytes - self.base_bytes) / 2;
            self.bytes = wanted_bytes.min(self.base_bytes + if loan_bytes < MIN_LOAN_BYTES { 0 } else { loan_bytes });
            self.calm = Duration::ZERO;
            self.has_given_back = true;
        }
        self.bytes = self.bytes.min(seen.possible_bytes).max(floor_bytes).min(ceiling_bytes).max(self.base_bytes);
    }

    /// Call it after the budget has fallen, with the one that the job has come down to. One that stopped short is seldom asked again.
    pub fn note_reached(&mut self, bytes: u64) {
        if bytes > self.bytes {
            self.bytes = bytes;
            self.patience = MAX_PATIENCE.min(4 * self.patience);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    /// Runs a job that needs so much for some seconds, and fills any budget at once. Returns for how many it has thrashed.
    fn run(growth: &mut Growth, seconds: u32, needed_bytes: u64, possible_bytes: u64) -> usize {
        let second = |_: &u32| {
            let (used_bytes, shortfall_bytes) = (growth.bytes(), needed_bytes.saturating_sub(growth.bytes()));
            let (elapsed, is_thrashing) = (Duration::from_secs(1), shortfall_bytes > 0);
            growth.observe(Observation {
                elapsed,
                is_thrashing,
                shortfall_bytes,
                used_bytes,
                possible_bytes,
                ..Observation::default()
            });
            is_thrashing
        };
        (0..seconds).filter(second).count()
    }

    #[test]
    fn a_budget_grows_only_within_its_ceiling_and_the_machines_room() {
        for (ceiling, possible, expected) in [(None, 64, 4), (Some(16), 64, 16), (Some(16), 6, 6), (Some(16), 1, 4)] {
            let mut growth = Growth::new(4 * GIB, ceiling.map(|gib| gib * GIB));
            run(&mut growth, 10, 40 * GIB, possible * GIB);
            assert_eq!(growth.bytes(), expected * GIB);
        }
    }

    #[test]
    fn a_job_that_still_needs_its_loan_is_seldom_asked_for_it_and_returns_it_afterwards() {
        let mut growth = Growth::new(4 * GIB, Some(16 * GIB));
        assert!(run(&mut growth, 3600, 8 * GIB, 64 * GIB) <= 10);
        assert_eq!(run(&mut growth, 2 * 3600, GIB, 64 * GIB), 0);
        assert_eq!(growth.bytes(), 4 * GIB);
    }

    #[test]
    fn a_job_grows_to_hold_what_it_cannot_evict_and_keeps_that() {
        let mut growth = Growth::new(4 * GIB, Some(16 * GIB));
        let calm = Observation {
            elapsed: MAX_PATIENCE,
            least_bytes: 6 * GIB,
            possible_bytes: 64 * GIB,
            ..Observation::default()
        };
        let looks =
            [calm, Observation { is_over_budget: true, ..calm }, calm, Observation { possible_bytes: GIB, ..calm }];
        let budget_after = |seen| {
            growth.observe(seen);
            growth.bytes() / GIB
        };
        assert_eq!(looks.map(budget_after), [4, 6, 6, 6]);
    }

    #[test]
    fn a_loan_goes_back_at_once_when_the_machine_runs_short() {
        let mut growth = Growth::new(4 * GIB, Some(16 * GIB));
        run(&mut growth, 2, 8 * GIB, 64 * GIB);
        run(&mut growth, 1, 8 * GIB, 5 * GIB);
        assert_eq!(growth.bytes(), 5 * GIB);
    }
}
