//! Whether a job has come down to a lowered budget. It has no clock and does no I/O.
//!
//! **Invariant: a budget falls only to a size that was measured.** Nothing here predicts what can be evicted, so memory that
//! nobody has thought of fails the order. journal/budgets-are-measured.md has the reasons.

use std::time::Duration;

use super::tree::Measure;

/// A job must fit at this many looks in a row. Between them its processes hear of their shares.
const FITTING_LOOKS: u32 = 2;
/// The least fall that counts as progress.
const STEP_BYTES: u64 = 1 << 20;
/// A job whose size has not fallen for this long can evict no more.
const PATIENCE: Duration = Duration::from_secs(5);
/// The same while a process has lines left to evict. It may be short of cores, or its lenders may be away.
const LONG_PATIENCE: Duration = Duration::from_secs(30);

/// One attempt to lower a budget.
pub struct Lowering {
    wanted_bytes: u64,
    fitting_looks: u32,
    lowest_bytes: u64,
    /// Since the lowest size was measured: the time, and the least budget that would have held the job throughout.
    standstill: Duration,
    needed_bytes: u64,
}

impl Lowering {
    pub fn new(wanted_bytes: u64) -> Self {
        Self { wanted_bytes, fitting_looks: 0, lowest_bytes: u64::MAX, standstill: Duration::ZERO, needed_bytes: 0 }
    }

    /// Takes in a look, `elapsed` after the one before. Returns the budget that the job can keep to, once that is known.
    pub fn observe(&mut self, elapsed: Duration, measure: Measure) -> Option<u64> {
        let needed_bytes = if measure.bytes > self.wanted_bytes {
            least_budget_beside(measure.bytes)
        } else {
            least_budget_beside(measure.kept_bytes).max(self.wanted_bytes)
        };
        let fits = needed_bytes == self.wanted_bytes && measure.highest_share_bytes <= self.wanted_bytes;
        self.fitting_looks = if fits { self.fitting_looks + 1 } else { 0 };
        if self.fitting_looks >= FITTING_LOOKS {
            return Some(self.wanted_bytes);
        }

        if measure.bytes + STEP_BYTES <= self.lowest_bytes {
            (self.lowest_bytes, self.standstill, self.needed_bytes) = (measure.bytes, Duration::ZERO, needed_bytes);
        } else {
            self.standstill += elapsed;
            self.needed_bytes = self.needed_bytes.max(needed_bytes);
        }
        let patience = if measure.has_lines_to_evict { LONG_PATIENCE } else { PATIENCE };
        (self.standstill >= patience && !fits).then_some(self.needed_bytes)
    }
}

/// The least budget in which a cache can work beside so much that stays local.
pub fn least_budget_beside(kept_bytes: u64) -> u64 {
    usize::try_from(kept_bytes).map_or(u64::MAX, |bytes| farside_cache::least_budget_beside(bytes) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn measure(mib: u64, kept_mib: u64) -> Measure {
        Measure { bytes: mib * MIB, kept_bytes: kept_mib * MIB, ..Measure::default() }
    }

    /// With a look each second, at a job that is to have 100 MiB: the number of the deciding look, and the budget in MiB.
    fn outcome(looks: impl IntoIterator<Item = Measure>) -> (usize, u64) {
        let mut lowering = Lowering::new(100 * MIB);
        let decide = |(number, look)| Some((number, lowering.observe(Duration::from_secs(1), look)? / MIB));
        looks.into_iter().enumerate().find_map(decide).unwrap()
    }

    #[test]
    fn a_job_is_awaited_for_as_long_as_its_size_falls() {
        assert_eq!(outcome((0..=1000).rev().map(|mib| measure(mib, 20))), (901, 100));
    }

    #[test]
    fn a_job_that_stops_short_gets_what_it_has_reached_and_a_least_cache() {
        assert_eq!(outcome([900, 500, 300, 300, 310, 300, 300, 300].map(|mib| measure(mib, 20))), (7, 346));
    }

    #[test]
    fn a_job_that_fits_only_without_a_cache_has_not_met_its_budget() {
        assert_eq!(outcome([measure(99, 95); 10]), (5, 120));
    }

    #[test]
    fn a_process_that_has_lines_to_evict_is_given_longer() {
        assert_eq!(outcome([Measure { has_lines_to_evict: true, ..measure(300, 20) }; 40]).0, 30);
    }

    #[test]
    fn a_small_job_has_not_met_its_budget_while_it_may_still_fill_its_old_share() {
        let unheard = Measure { highest_share_bytes: 900 * MIB, ..measure(30, 20) };
        assert_eq!(outcome([unheard, unheard, unheard, measure(30, 20), measure(30, 20)]), (4, 100));
    }
}
