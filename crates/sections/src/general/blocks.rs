//! Learns at which sites a miss is the first of many in one heap block, as in a loop that sorts or sums each of many vectors.
//!
//! Such a block is then wanted whole at its first miss. A twin would take dozens of steps or a turn to find each of its sectors, and
//! would lose its way in a sort. Each pass *watches* one block instead of wanting it, to see how much of that the twin lacks.

use std::ops::Range;

use farside_abi::{INDEX_FACTOR, SECTOR_BYTES};

/// A smaller block is left to the twin, which lacks its sectors within a few steps of each other.
const MIN_BYTES: usize = 4 * SECTOR_BYTES;
/// A pass looks at so many misses in a row for a block that is large enough to watch.
const CHANCES: usize = 8;

/// The largest block that a site's misses want whole.
#[derive(Clone, Copy, Default)]
pub(super) struct WholeBytes(pub usize);

impl WholeBytes {
    /// Takes in a block that was watched. A vector has used half of its capacity at least, and its block is a little larger.
    pub fn learn(&mut self, Watched { block, lacked_bytes, .. }: &Watched) {
        if 8 * lacked_bytes >= 3 * block.len() {
            self.0 = self.0.max(4 * block.len());
        } else if block.len() <= self.0 {
            self.0 /= 2;
        }
    }
}

#[derive(Default)]
pub(super) struct Watched {
    pub site: usize,
    block: Range<usize>,
    lacked_bytes: usize,
}

/// What to do about the block of a miss.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Choice {
    Leave,
    Watch,
    Want(Range<usize>),
}

#[derive(Default)]
pub(super) struct Blocks {
    /// The block that the running iteration or turn has wanted whole.
    pub wanted: Range<usize>,
    watched: Watched,
    /// How many forks this pass has made, and at which of them it looks for a block to watch.
    forks: usize,
    chances: Range<usize>,
    passes: usize,
}

impl Blocks {
    /// Returns the block that the last pass has watched. Any fork of the next is as likely as another to be chosen.
    pub fn begin_pass(&mut self) -> Option<Watched> {
        self.passes += 1;
        let first = (self.passes.wrapping_mul(INDEX_FACTOR) >> u32::BITS) % std::mem::take(&mut self.forks).max(1);
        (self.wanted, self.chances) = (0..0, first..first + CHANCES);
        Some(std::mem::take(&mut self.watched)).filter(|watched| !watched.block.is_empty())
    }

    /// Chooses for a miss that forks. Finding its `block` takes as long as a few steps, so that is not done for most.
    #[inline]
    pub fn choose(&mut self, site: usize, whole: WholeBytes, block: impl FnOnce() -> Option<Range<usize>>) -> Choice {
        let may_watch = self.chances.contains(&self.forks);
        self.forks += 1;
        if !may_watch && whole.0 < MIN_BYTES {
            return Choice::Leave;
        }
        match block().filter(|block| block.len() >= MIN_BYTES && *block != self.watched.block) {
            Some(block) if may_watch => {
                (self.watched, self.chances) = (Watched { site, block, lacked_bytes: SECTOR_BYTES }, 0..0);
                Choice::Watch
            }
            Some(block) if block.len() <= whole.0 => {
                self.wanted = block.start - block.start % SECTOR_BYTES..block.end;
                Choice::Want(self.wanted.clone())
            }
            _ => Choice::Leave,
        }
    }

    /// Notes that the twin has wanted a sector.
    #[inline]
    pub fn note(&mut self, address: usize) {
        if self.watched.block.contains(&address) {
            self.watched.lacked_bytes += SECTOR_BYTES;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a pass over 100 blocks of so many sectors, of which the twin lacks the first few. Returns how many were wanted whole.
    fn pass(blocks: &mut Blocks, whole: &mut WholeBytes, sectors: usize, lacked: usize) -> usize {
        if let Some(watched) = blocks.begin_pass() {
            whole.learn(&watched);
        }
        let is_wanted = |&start: &usize| {
            let choice = blocks.choose(1, *whole, || Some(start..start + sectors * SECTOR_BYTES));
            (1..lacked).for_each(|sector| blocks.note(start + sector * SECTOR_BYTES));
            matches!(choice, Choice::Want(_))
        };
        (1..=100).map(|number| number << 20).filter(is_wanted).count()
    }

    #[test]
    fn blocks_are_wanted_whole_while_the_watched_ones_are_mostly_lacked() {
        let (mut blocks, mut whole) = (Blocks::default(), WholeBytes::default());
        let passes = [(16, 2), (16, 2), (16, 8), (16, 8), (1000, 2), (16, 2), (16, 2), (16, 2), (16, 2)];
        let wanted = passes.map(|(sectors, lacked)| pass(&mut blocks, &mut whole, sectors, lacked));
        assert_eq!(wanted, [0, 0, 0, 99, 0, 99, 99, 99, 0]);
    }
}
