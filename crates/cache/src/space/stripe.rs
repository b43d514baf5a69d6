//! How an object's lines are laid over slabs, and which far addresses are free. This is pure bookkeeping.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use farside_abi::LINE_BYTES;
use farside_store::Slab;
use rangemap::RangeSet;

use crate::address::narrow;

/// Slabs of this size (64 MiB) are placed easily and repaired quickly.
const SLAB_LINES: usize = 32;
const NARROW_SLAB_LINES: usize = 2 * SLAB_LINES;
/// A huge object has larger slabs rather than more than this many, up to the largest that the store has.
const MANY_SLABS: usize = 256;
const MAX_SLAB_LINES: usize = 512;

/// The places of new slabs that hold `lines`, as a slab and an offset there, in the order in which lines take them.
///
/// The slabs are filled a *band* at a time: one on each of the `pairs`. So a band's slabs go back when that part of the
/// object is freed. Lines take a band's slabs in turns, each turn in an order of its own. If all had the same, threads that
/// sweep would leave a lender together once they had met there, and go on meeting at every other.
pub(crate) fn places(slabs: &[Slab], lines: usize, pairs: usize) -> impl Iterator<Item = (Slab, u32)> {
    let firsts = (0..slabs.len()).step_by(pairs);
    let turns = firsts.flat_map(move |first| (first..lines).step_by(slabs.len()).map(move |index| (first, index)));
    turns.flat_map(move |(first, index)| {
        let mut turn = slabs[first..][..pairs.min(slabs.len() - first).min(lines - index)].to_vec();
        fastrand::Rng::with_seed(index as u64).shuffle(&mut turn);
        turn.into_iter().map(move |slab| (slab, narrow(index / slabs.len() * LINE_BYTES)))
    })
}

/// The pairs of lenders that an object is spread over.
#[derive(Clone, Copy)]
pub(crate) struct Stripe {
    pub pairs: usize,
    /// It is gathered from in many small rounds, each of which costs a request for every slab.
    pub is_narrow: bool,
}

impl Stripe {
    /// How many lines an arena reserves at once: at most a slab on each pair. The excess is nobody else's to use. But a
    /// round of a gather costs a request for every slab, so an arena that grew in small steps would be slow to read.
    pub fn growth_lines(self, reserved_lines: usize) -> usize {
        let lines = if self.is_narrow { reserved_lines.max(SLAB_LINES / 4) } else { reserved_lines / 2 };
        lines.min(self.slab_lines(reserved_lines) * self.pairs)
    }

    /// How many slabs `lines` should be laid over, in an object that has `reserved_lines` besides: few, and if there are
    /// many, the same number on every pair. A small step of a large arena is not cut up: the next goes to the next pair.
    pub fn slab_count(self, lines: usize, reserved_lines: usize) -> usize {
        if lines <= NARROW_SLAB_LINES * self.pairs {
            let least_lines = if self.is_narrow { SLAB_LINES } else { (reserved_lines / 8).clamp(2, SLAB_LINES) };
            return lines.div_ceil(least_lines).min(self.pairs);
        }
        lines.div_ceil(self.slab_lines(reserved_lines + lines)).next_multiple_of(self.pairs)
    }

    /// How many slabs of at most `slab_lines` hold `lines`. If there are many, every pair has the same number.
    pub fn count_of(self, lines: usize, slab_lines: usize) -> usize {
        let count = lines.div_ceil(slab_lines);
        if count > self.pairs { count.next_multiple_of(self.pairs).min(lines) } else { count }
    }

    /// The size of a full slab in an object of this many lines.
    fn slab_lines(self, object_lines: usize) -> usize {
        (object_lines / MANY_SLABS).clamp(if self.is_narrow { NARROW_SLAB_LINES } else { SLAB_LINES }, MAX_SLAB_LINES)
    }
}

/// The sizes of `count` slabs that hold `lines`.
pub(crate) fn slab_sizes(lines: usize, count: usize) -> Vec<u64> {
    (0..count).map(|slab| ((lines - slab).div_ceil(count) * LINE_BYTES) as u64).collect()
}

/// The free lines of the far range.
pub(crate) struct Gaps {
    free: RangeSet<usize>,
    /// No line from this one on has ever been taken. A forked child reads it without the lock.
    pub untouched: Arc<AtomicUsize>,
}

impl Gaps {
    /// All lines but the first and the last, so that a pointer just outside any object is still far.
    pub fn new(lines: Range<usize>) -> Self {
        let inner = lines.start + 1..lines.end - 1;
        Self { untouched: Arc::new(inner.start.into()), free: std::iter::once(inner).collect() }
    }

    /// Takes the lowest run that fits, which keeps the touched parts of the tables dense.
    pub fn take(&mut self, lines: usize, align_lines: usize) -> Option<Range<usize>> {
        let run = self.free.iter().find_map(|gap| {
            let start = gap.start.checked_next_multiple_of(align_lines)?;
            Some(start..start.checked_add(lines)?).filter(|run| run.end <= gap.end)
        })?;
        self.take_exactly(&run).then_some(run)
    }

    /// Takes `run`, if all of it is free.
    pub fn take_exactly(&mut self, run: &Range<usize>) -> bool {
        let is_free = self.free.gaps(run).next().is_none();
        if is_free && !run.is_empty() {
            self.free.remove(run.clone());
            self.untouched.fetch_max(run.end, SeqCst);
        }
        is_free
    }

    pub fn give_back(&mut self, run: Range<usize>) {
        if !run.is_empty() {
            self.free.insert(run);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use farside_store::MAX_SLAB_BYTES;

    use super::*;

    #[test]
    fn every_line_has_a_place_of_its_own() {
        for (lines, width) in [(1, 6), (5, 6), (64, 1), (65, 1), (384, 6), (2049, 6), (300_000, 8)] {
            let sizes = slab_sizes(lines, Stripe { pairs: width, is_narrow: width == 1 }.slab_count(lines, 0));
            assert_eq!(sizes.iter().sum::<u64>(), (lines * LINE_BYTES) as u64);
            assert!(sizes.iter().all(|size| (1..=MAX_SLAB_BYTES).contains(size)));
            let slabs: Vec<_> = (0..narrow(sizes.len())).map(Slab).collect();
            assert_eq!(places(&slabs, lines, width).count(), lines);
            assert!(places(&slabs, lines, width).is_sorted_by_key(|(slab, _)| slab.0 as usize / width));
            let places: HashSet<_> = places(&slabs, lines, width).collect();
            assert_eq!(places.len(), lines);
            assert!(places.iter().all(|&(slab, offset)| u64::from(offset) < sizes[slab.0 as usize]));
        }
    }

    #[test]
    fn an_arena_grows_in_few_slabs_and_reserves_little_too_much() {
        let stripe = Stripe { pairs: 8, is_narrow: false };
        for (gibibytes, most_slabs) in [(3, 128), (100, 900)] {
            let (lines, mut reserved, mut slabs) = ((gibibytes << 30) / LINE_BYTES, 0, 0);
            while reserved < lines {
                let growth = stripe.growth_lines(reserved).max(1);
                slabs += stripe.slab_count(growth, reserved);
                reserved += growth;
            }
            assert!(slabs <= most_slabs, "{slabs}");
            assert!(reserved - lines <= (lines / 32).max(SLAB_LINES * stripe.pairs));
        }
    }

    #[test]
    fn gaps_split_and_join() {
        let mut gaps = Gaps::new(0..crate::address::FAR_LINES);
        let runs = [gaps.take(3, 1), gaps.take(2, 8), gaps.take(4, 1), gaps.take(1, 1)].map(Option::unwrap);
        assert_eq!(runs, [1..4, 8..10, 4..8, 10..11]);
        assert!(!gaps.take_exactly(&(10..12)));
        assert_eq!(gaps.take(usize::MAX, 1), None);
        runs.into_iter().for_each(|run| gaps.give_back(run));
        assert_eq!(gaps.free, Gaps::new(0..crate::address::FAR_LINES).free);
    }
}
