//! Whether the residents really fit. This is pure policy.
//!
//! They are admitted against the budget less its buffers, but tiles and faults take lines too, and nobody knows in
//! advance how many. If those squeeze a resident, it faults its lines back in and so pushes out another's, for ever. One
//! resident fewer, served by buffers or slivers, costs far less. So residents that keep faulting lower their own ceiling.

use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(25);
/// In page faults: about all of one thread's time.
const MOST_FAULTS: u64 = 160;
/// While an object is being loaded, it may fault for a period or two.
const STRAINED_PERIODS: u32 = 3;
/// A try at more costs those periods, and the loading.
const RESPITE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Strain {
    /// When the current period began, and the residents' faults until then.
    period: (Duration, u64),
    strained_periods: u32,
    /// What residents may take together, and until when.
    ceiling: (usize, Duration),
}

impl Strain {
    /// Residents take so many bytes now, and have had so many faults in the job's life.
    pub fn note(&mut self, resident_bytes: usize, faults: u64, now: Duration) {
        let (began, faults_before) = self.period;
        let periods = now.saturating_sub(began).as_micros() / PERIOD.as_micros();
        if periods == 0 {
            return;
        }
        self.period = (now, faults);
        let is_strained = u128::from(faults - faults_before) > u128::from(MOST_FAULTS) * periods;
        self.strained_periods = if is_strained { self.strained_periods + 1 } else { 0 };
        if self.strained_periods == STRAINED_PERIODS {
            (self.strained_periods, self.ceiling) = (0, (resident_bytes.saturating_sub(1), now + RESPITE));
        }
    }

    /// What residents may take together, unless they have no other way to be served.
    pub fn ceiling_bytes(&self, now: Duration) -> usize {
        if now < self.ceiling.1 { self.ceiling.0 } else { usize::MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_faults_lower_the_ceiling_and_only_for_a_while() {
        let (mut strain, mut faults, mut now) = (Strain::default(), 0, Duration::ZERO);
        let mut after = |more: u64| {
            (faults, now) = (faults + more, now + PERIOD);
            strain.note(1000, faults, now);
            (strain.ceiling_bytes(now), strain.ceiling_bytes(now + RESPITE))
        };
        for more in [500, 500, 10, 10, 10, 10, 500, 500] {
            assert_eq!(after(more), (usize::MAX, usize::MAX));
        }
        assert_eq!(after(500), (999, usize::MAX));
    }
}
