//! Dividing one budget among a job's processes.
//!
//! Needs are met in order of urgency, and equal needs evenly, so a small process is wholly local before a large one gets more. Nobody is
//! given what another still holds: a share rises only as the others' sizes fall.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// A cache can work in this much, and a busy one may grow by as much again at each division.
pub const STEP_BYTES: u64 = 16 << 20;

/// Tells whether most of a process's recent faults were on pages that it had only just evicted.
#[derive(Debug, Default)]
pub struct Hunger(AtomicU32);

impl Hunger {
    const FAULTS: u32 = 256;

    /// Of two threads that call it at once, one may go uncounted.
    pub fn note_fault(&self, was_just_evicted: bool) {
        let lead = self.0.load(Relaxed).saturating_add_signed(if was_just_evicted { 1 } else { -1 });
        self.0.store(lead.min(2 * Self::FAULTS), Relaxed);
    }

    /// Whether a little more room would spare it most of its faults.
    pub fn is_starved(&self) -> bool {
        self.0.load(Relaxed) > Self::FAULTS
    }
}

/// One process, as it was last measured.
#[derive(Clone, Copy, Debug, Default)]
pub struct Claim {
    /// Its share so far.
    pub share_bytes: u64,
    /// What it needs with an empty cache.
    pub fixed_bytes: u64,
    /// What its cache holds.
    pub cached_bytes: u64,
    /// The size of its heap.
    pub heap_bytes: u64,
    /// Its program has lately allocated, or used memory that was not local.
    pub is_busy: bool,
    /// See [`Hunger::is_starved`].
    pub is_starved: bool,
}

impl Claim {
    fn used_bytes(&self) -> u64 {
        self.fixed_bytes + self.cached_bytes
    }

    /// It gets this even if the budget is overrun. If it is starved, that is about the cache of a lone process in the least budget.
    fn least_bytes(&self) -> u64 {
        let busy_bytes = if self.is_starved { 2 * STEP_BYTES } else { STEP_BYTES };
        self.fixed_bytes + if self.is_busy { busy_bytes } else { STEP_BYTES.min(self.heap_bytes) }
    }

    /// In falling urgency: room to grow while it is busy, what it has, all of its heap, and whatever is left.
    fn wishes(&self) -> [u64; 4] {
        let whole_bytes = self.heap_bytes + STEP_BYTES;
        let growing_bytes = if self.is_busy { whole_bytes.min(2 * (self.cached_bytes + STEP_BYTES)) } else { 0 };
        [growing_bytes, self.cached_bytes, whole_bytes, u64::MAX].map(|bytes| bytes.saturating_add(self.fixed_bytes))
    }
}

/// The next share of each claim. Processes without far memory have `others_bytes`. They cannot be made to shrink. If even the least caches
/// do not fit beside them, they count only up to half of the budget, as starving a busy process would not keep it either.
///
/// The claims count `repeated_bytes` of common code more than once. That figure lags, so it is used only as far as the caches would
/// otherwise have less than half of the budget.
pub fn divide(budget_bytes: u64, others_bytes: u64, repeated_bytes: u64, claims: &[Claim]) -> Vec<u64> {
    let fixed_bytes: u64 = claims.iter().map(|claim| claim.fixed_bytes).sum();
    let can_fit = others_bytes + fixed_bytes + STEP_BYTES <= budget_bytes + repeated_bytes;
    let keeps_half = !can_fit && claims.iter().any(|claim| claim.is_busy);
    let left_bytes = budget_bytes - others_bytes.min(if keeps_half { budget_bytes / 2 } else { budget_bytes });
    let wanted_bytes = budget_bytes / 2 + fixed_bytes;
    let total_bytes = wanted_bytes.clamp(left_bytes, left_bytes + repeated_bytes);
    let mut targets: Vec<_> = claims.iter().map(Claim::least_bytes).collect();
    for urgency in 0..4 {
        let wishes: Vec<_> = claims.iter().map(|claim| claim.wishes()[urgency]).collect();
        raise_evenly(&mut targets, &wishes, total_bytes);
    }
    let pairs = || claims.iter().zip(&targets);
    let held =
        |(claim, &target): (&Claim, _)| claim.share_bytes.min(target).max(claim.used_bytes()).max(claim.least_bytes());
    let mut held: Vec<_> = pairs().map(held).collect();
    // What is taken from a share now may yet be used, before its process has heard.
    let taken_bytes = claims.iter().zip(&held).map(|(claim, &held)| claim.share_bytes.saturating_sub(held)).sum();
    raise_evenly(&mut held, &targets, total_bytes.saturating_sub(taken_bytes));
    held.iter().zip(&targets).map(|(&held, &target)| held.min(target).min(budget_bytes)).collect()
}

/// Raises the lowest `shares` to a common level, none beyond its wish, until they add up to `total_bytes`.
fn raise_evenly(shares: &mut [u64], wishes: &[u64], total_bytes: u64) {
    let raised = |share: u64, wish: u64, level| share.max(wish.min(level));
    let (mut fitting, mut too_high) = (0, total_bytes + 1);
    while too_high - fitting > 1 {
        let level = u64::midpoint(fitting, too_high);
        let sum: u64 = shares.iter().zip(wishes).map(|(&share, &wish)| raised(share, wish, level)).sum();
        if sum <= total_bytes { fitting = level } else { too_high = level }
    }
    shares.iter_mut().zip(wishes).for_each(|(share, &wish)| *share = raised(*share, wish, fitting));
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// In a budget of 1,000 MiB. Each is a share, a cache and a heap in MiB, beside 20 that are fixed.
    fn claims<const N: usize>(each: [(u64, u64, u64, bool); N]) -> [Claim; N] {
        each.map(|(share, cached, heap, is_busy)| Claim {
            share_bytes: share * MIB,
            fixed_bytes: 20 * MIB,
            cached_bytes: cached * MIB,
            heap_bytes: heap * MIB,
            is_busy,
            is_starved: false,
        })
    }

    /// Busy processes fill their shares at once, and all shrink by 50 MiB a turn. The sum must hold throughout.
    fn settle<const N: usize>(others_mib: u64, mut claims: [Claim; N]) -> [u64; N] {
        for _ in 0..100 {
            let shares = divide(1000 * MIB, others_mib * MIB, 0, &claims);
            for (claim, share_bytes) in claims.iter_mut().zip(shares) {
                let wanted_bytes = if claim.is_busy { claim.heap_bytes } else { claim.cached_bytes };
                let fitting_bytes = wanted_bytes.min(share_bytes - claim.fixed_bytes);
                claim.cached_bytes = fitting_bytes.max(claim.cached_bytes.saturating_sub(50 * MIB));
                claim.share_bytes = share_bytes;
            }
            assert!(claims.iter().map(Claim::used_bytes).sum::<u64>() <= 1000 * MIB);
        }
        claims.map(|claim| claim.share_bytes / MIB)
    }

    #[test]
    fn the_budget_moves_from_an_idle_process_to_busy_ones_and_is_never_overrun() {
        let workers = claims([(928, 908, 5000, false), (0, 0, 9000, true), (0, 0, 3000, true)]);
        assert_eq!(settle(0, workers), [36, 482, 482]);
    }

    #[test]
    fn a_small_busy_process_is_wholly_local() {
        assert_eq!(settle(0, claims([(0, 0, 64, true), (964, 944, 9000, true)])), [100, 900]);
    }

    #[test]
    fn a_lone_process_has_what_local_ones_leave_or_half_if_it_is_busy_and_they_leave_nothing() {
        let shares = [0, 300, 800, 5000].map(|others_mib| settle(others_mib, claims([(0, 0, 0, true)]))[0]);
        assert_eq!(shares, [1000, 700, 200, 500]);
        assert_eq!(settle(5000, claims([(900, 880, 900, false)])), [36]);
    }

    #[test]
    fn common_code_counts_once_if_the_caches_are_short() {
        let crowd = claims([(0, 0, 9000, true); 30]).map(|claim| Claim { fixed_bytes: 50 * MIB, ..claim });
        assert_eq!(divide(1500 * MIB, 0, 29 * 30 * MIB, &crowd)[0], 75 * MIB);
    }

    #[test]
    fn only_a_starved_process_gets_more_than_the_least_beyond_the_budget() {
        let [fed] = claims([(0, 0, 100, true)]);
        assert_eq!(divide(64 * MIB, 0, 0, &[fed, Claim { is_starved: true, ..fed }]), [36 * MIB, 52 * MIB]);
    }

    #[test]
    fn what_a_stopped_process_holds_is_given_to_nobody() {
        let shares = divide(1000 * MIB, 0, 0, &claims([(36, 780, 5000, false), (200, 180, 9000, true)]));
        assert_eq!(shares[1], 200 * MIB);
    }
}
