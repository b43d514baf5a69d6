//! Which copies the job carries itself, because their lenders may not reach each other.
//!
//! A pull is far quicker, so it is tried first. After one has failed, copies between those two lenders are carried for a while.
//! So are all from a source, or to a target, that has failed with two others: one that is cut off from a hundred must not fail with each.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::protocol::view::Peer;

/// A failure is remembered for this long, or for so many times as long as it took. So little time goes into failing again.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
const MEMORY_FACTOR: u32 = 8;
/// The pieces on their way take the job's own memory.
const MAX_CARRIED: usize = 4;

#[derive(Default)]
pub(super) struct Detours {
    /// Until when a failed pull is remembered, by its source and its target.
    failures: BTreeMap<[Peer; 2], Duration>,
    /// How many copies are being carried.
    pub carried: usize,
}

impl Detours {
    pub fn handle_failed_pull(&mut self, pair: [Peer; 2], took: Duration, now: Duration) {
        self.failures.retain(|_, &mut until| now < until);
        self.failures.insert(pair, now + REMEMBERED_FOR.max(took * MEMORY_FACTOR));
    }

    /// The job's own way to the lender has failed too, so the lenders get another try.
    pub fn forget(&mut self, peer: Peer) {
        self.failures.retain(|pair, _| !pair.contains(&peer));
    }

    pub fn is_needed(&self, [source, target]: [Peer; 2], now: Duration) -> bool {
        let recent = || self.failures.iter().filter(|&(_, &until)| now < until).map(|(&pair, _)| pair);
        recent().any(|pair| pair == [source, target])
            || recent().filter(|&[from, _]| from == source).count() >= 2
            || recent().filter(|&[_, to]| to == target).count() >= 2
    }

    /// The last turn is kept for a slab that writes are waiting for.
    pub fn is_busy(&self, is_urgent: bool) -> bool {
        self.carried + usize::from(!is_urgent) >= MAX_CARRIED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_failure_speaks_for_its_pair_and_two_for_the_lender_that_they_share_until_they_are_old() {
        let (mut detours, now) = (Detours::default(), Duration::ZERO);
        detours.handle_failed_pull([0, 1].map(Peer), Duration::ZERO, now);
        let needed = |it: &Detours, now| [[0, 1], [0, 3], [3, 1]].map(|pair| it.is_needed(pair.map(Peer), now));
        detours.handle_failed_pull([1, 3].map(Peer), Duration::ZERO, now);
        assert_eq!(needed(&detours, now), [true, false, false]);
        detours.handle_failed_pull([0, 2].map(Peer), Duration::ZERO, now);
        assert_eq!(needed(&detours, now), [true, true, false]);
        assert_eq!(needed(&detours, REMEMBERED_FOR), [false; 3]);
    }
}
