//! What part of a gather's long rounds goes to each slab. Random wants keep those shares from round to round, so each slab can be
//! given a run of positions in advance, and the sort needs only one pass.

use std::ops::Range;

use farside_cache::{Gather, Slab};
use farside_governor::backoff::Backoff;

use crate::buffers::by_slab::MAX_ELEMENTS;
use crate::buffers::narrow;

/// A round is long if it has this many wants for each slab. Chance then leaves under 4% of them without a position.
const LONG_RUN: usize = 128;
/// The shares are those of about this many of the last wants, which is a few of the longest rounds.
const REMEMBERED_WANTS: usize = 4 * MAX_ELEMENTS;

#[derive(Default)]
pub(super) struct Shares {
    /// By slab: its count of wants, which fades.
    shares: Vec<u32>,
    /// How many of them were not zero.
    slabs: usize,
    /// The wants of the longest recent round.
    longest: usize,
    /// By slab: the positions that it has been given, and those that are left of them.
    firsts: Vec<u32>,
    runs: Vec<Range<u32>>,
    pub backoff: Backoff,
}

impl Shares {
    /// Takes in the requests that were made for so many wants.
    pub fn learn(&mut self, gathers: &[Gather], wants: usize) {
        let fade = |count: usize| count - (count * wants).div_ceil(REMEMBERED_WANTS);
        self.longest = fade(self.longest).max(wants);
        if !self.is_long(wants, gathers.len().min(self.slabs.max(1))) {
            return;
        }
        self.shares.iter_mut().for_each(|share| *share = narrow(fade(*share as usize)));
        for Gather { slab, offsets, .. } in gathers {
            self.shares.resize(self.shares.len().max(slab.0 as usize + 1), 0);
            self.shares[slab.0 as usize] += narrow(offsets.len());
        }
        self.slabs = self.shares.iter().filter(|&&share| share > 0).count();
    }

    /// A batch's stragglers are no fair sample. In a hash table they are the keys that came last, and a few hot ones.
    fn is_long(&self, wants: usize, slabs: usize) -> bool {
        slabs > 0 && wants >= (LONG_RUN * slabs).max(self.longest / 4)
    }

    /// The wants no longer keep to them.
    pub fn forget(&mut self) {
        (self.shares, self.slabs) = (Vec::new(), 0);
        self.backoff.fail();
    }

    /// Gives each slab its run of the positions for so many wants, from `first` on, if that is likely to pay.
    pub fn plan(&mut self, first: usize, wants: usize) -> Option<&mut [Range<u32>]> {
        (self.is_long(wants, self.slabs) && self.backoff.take_chance()).then_some(())?;
        let (total, mut sum) = (self.shares.iter().map(|&share| share as usize).sum::<usize>(), 0);
        let position = |sum: usize| narrow(first + sum * wants / total);
        self.runs.clear();
        self.runs.extend(self.shares.iter().map(|&share| {
            sum += share as usize;
            position(sum - share as usize)..position(sum)
        }));
        self.firsts.clear();
        self.firsts.extend(self.runs.iter().map(|run| run.start));
        Some(&mut self.runs)
    }

    /// The positions that each slab has taken from the front of its run.
    pub fn taken(&self) -> impl Iterator<Item = (Slab, Range<usize>)> {
        let taken = self.firsts.iter().zip(&self.runs).map(|(&first, run)| first as usize..run.start as usize);
        (0..).map(Slab).zip(taken).filter(|(_, positions)| !positions.is_empty())
    }

    /// The end of the last run.
    pub fn end(&self) -> usize {
        self.runs.last().map_or(0, |run| run.end as usize)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::buffers::span;

    fn learn(shares: &mut Shares, counts: &[usize]) {
        let gather = |(slab, &count)| Gather { slab: Slab(slab), offsets: span(4, count), into: span(1, count) };
        shares.learn(&(0..).zip(counts).map(gather).collect::<Vec<_>>(), counts.iter().sum());
    }

    #[test]
    fn stragglers_neither_move_the_shares_nor_use_them() {
        let mut shares = Shares::default();
        [[20_000, 20_000], [0, 1000]].iter().for_each(|counts| learn(&mut shares, counts));
        assert_eq!(shares.plan(0, 1000), None);
        assert_eq!(shares.plan(0, 40_000).unwrap(), [0..20_000, 20_000..40_000]);
    }

    proptest! {
        #[test]
        fn runs_lie_side_by_side_within_the_wants(
            rounds in prop::collection::vec(prop::collection::vec(0..1500usize, 1..40), 1..6),
            (first, wants) in (0..1000usize, 5120..60_000usize),
        ) {
            let mut shares = Shares::default();
            rounds.iter().for_each(|counts| learn(&mut shares, counts));
            let Some(runs) = shares.plan(first, wants) else { return Ok(()) };
            prop_assert!(runs.windows(2).all(|pair| pair[0].start <= pair[0].end && pair[0].end == pair[1].start));
            prop_assert_eq!(runs[0].start as usize, first);
            prop_assert!((first + wants * 9 / 10..=first + wants).contains(&shares.end()));
        }
    }
}
