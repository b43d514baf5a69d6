//! Which objects a frame's sections are buffering.
//!
//! Any number of sections may read an object. A section that writes one is alone with it: no other access of the
//! frame, buffered or not, may touch it. A thread's view of its own stores rests on that, or else on the frame's *tangle*.

use std::ops::Range;

/// One section's right to buffer one object.
#[derive(Clone, Debug)]
pub(crate) struct Claim<O> {
    pub object: O,
    pub range: Range<usize>,
    /// Sampled before the first fetch.
    pub version: u64,
    pub section: usize,
    pub writes: bool,
}

/// A frame's claims, by rising address.
pub(crate) struct Claims<O>(Vec<Claim<O>>);

impl<O> Claims<O> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Claim<O>> {
        self.0.iter()
    }

    /// Adds a claim. The caller has ended every claim that conflicts with it, unless the object is tangled.
    pub fn add(&mut self, claim: Claim<O>) {
        let place = self.0.partition_point(|other| other.range.start <= claim.range.start);
        self.0.insert(place, claim);
    }

    pub fn remove(&mut self, section: usize) {
        self.0.retain(|claim| claim.section != section);
    }

    /// The range around `address` that `section` has claimed.
    pub fn of(&self, section: usize, address: usize) -> Option<Range<usize>> {
        let below = &self.0[..self.0.partition_point(|claim| claim.range.start <= address)];
        let around = below.iter().rev().take_while(|claim| claim.range.contains(&address));
        around.into_iter().find(|claim| claim.section == section).map(|claim| claim.range.clone())
    }

    /// The claims that forbid an access to `range`.
    pub fn rivals(&self, range: &Range<usize>, writes: bool) -> impl Iterator<Item = &Claim<O>> {
        let overlaps = |claim: &Claim<O>| claim.range.start < range.end && range.start < claim.range.end;
        self.0.iter().filter(move |claim| (writes || claim.writes) && overlaps(claim))
    }

    /// The widest range around `address` in which no claim forbids such an access. None forbids it at `address`.
    pub fn gap(&self, address: usize, writes: bool) -> Range<usize> {
        let mut gap = 0..usize::MAX;
        for claim in self.0.iter().filter(|claim| writes || claim.writes) {
            if claim.range.end <= address {
                gap.start = gap.start.max(claim.range.end);
            } else {
                gap.end = gap.end.min(claim.range.start);
            }
        }
        gap
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_gap_is_the_widest_range_without_rivals(
            wanted in prop::collection::vec((0..20usize, 1..4usize, any::<bool>()), 0..12),
            address in 0..25usize,
            writes: bool,
        ) {
            let mut claims = Claims::new();
            for (section, (start, length, writes)) in wanted.into_iter().enumerate() {
                let range = start..start + length;
                if claims.rivals(&range, writes).next().is_none() {
                    claims.add(Claim { object: (), range, version: 0, section, writes });
                }
            }
            let is_free = |range: Range<usize>| claims.rivals(&range, writes).next().is_none();
            if is_free(address..address + 1) {
                let gap = claims.gap(address, writes);
                prop_assert!(gap.contains(&address) && is_free(gap.clone()));
                prop_assert!(gap.start == 0 || !is_free(gap.start - 1..gap.start));
                prop_assert!(gap.end == usize::MAX || !is_free(gap.end..gap.end + 1));
            }
        }
    }
}
