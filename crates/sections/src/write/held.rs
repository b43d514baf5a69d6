//! Blocks that their cursors have left, and the order in which they are sent.
//!
//! A partition finishes small blocks for all its lenders in turn, so in that order each would cost a send of its own. They wait
//! here until enough go to the same lenders.
//!
//! A single cursor has the opposite trouble. It writes a whole line to one pair of lenders, so threads meet there by chance while
//! other pairs are idle. Its blocks wait while their lenders are busy, and those of the next line may go first.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use farside_cache::Holders;

/// Counts a send as in flight to its lenders, for all threads to see, until it is dropped.
pub(super) struct Load(&'static AtomicUsize);

impl Load {
    /// Pairs that happen to share a count only seem busier than they are.
    fn count_of(holders: Holders) -> &'static AtomicUsize {
        static COUNTS: [AtomicUsize; 1 << u8::BITS] = [const { AtomicUsize::new(0) }; _];
        &COUNTS[usize::from(holders.0.to_le_bytes()[0])]
    }

    fn new(holders: Holders) -> Self {
        let count = Self::count_of(holders);
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// When held blocks are due, in numbers of blocks.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// A full send.
    pub send_blocks: usize,
    /// With more held than this, a full send goes even to busy lenders.
    pub patient_blocks: usize,
    /// With more than this, so does one that is not full.
    pub most_blocks: usize,
}

/// The numbers of blocks, by the lenders that they go to.
#[derive(Default)]
pub(super) struct Held {
    /// None is empty. Those that have waited the longest for a send come first.
    queues: VecDeque<(Holders, Vec<usize>)>,
    len: usize,
}

impl Held {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, holders: Holders, block: usize) {
        match self.queues.iter_mut().find(|queue| queue.0 == holders) {
            Some((_, blocks)) => blocks.push(block),
            None => self.queues.push_back((holders, vec![block])),
        }
        self.len += 1;
    }

    /// All the blocks, with those for the same lenders side by side.
    pub fn into_blocks(self) -> impl Iterator<Item = usize> {
        self.queues.into_iter().flat_map(|(_, blocks)| blocks)
    }

    /// Takes the blocks of one send, if any is due: the fullest, and of those the one whose lenders are least busy.
    pub fn pop(&mut self, Limits { send_blocks, patient_blocks, most_blocks }: Limits) -> Option<(Load, Vec<usize>)> {
        let ranks = self.queues.iter().enumerate().map(|(place, (holders, blocks))| {
            let lacking_blocks = send_blocks.saturating_sub(blocks.len());
            // Other threads keep changing the counts, so each look is a cache miss.
            let sends = if lacking_blocks == 0 { Load::count_of(*holders).load(Relaxed) } else { 0 };
            (lacking_blocks, sends, place)
        });
        let (lacking_blocks, sends, place) = ranks.min()?;
        // Each lender of a pair can work on one send.
        let is_due = lacking_blocks == 0 && (sends < 2 || self.len > patient_blocks);
        if !is_due && self.len <= most_blocks {
            return None;
        }
        let (holders, mut blocks) = self.queues.remove(place)?;
        if blocks.len() > send_blocks {
            self.queues.push_back((holders, blocks.split_off(send_blocks)));
        }
        self.len -= blocks.len();
        Some((Load::new(holders), blocks))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sends that come of blocks 0, 1, 2 and so on for these holders, if no send completes.
    fn sends(limits: Limits, holders: &[u64]) -> Vec<Vec<usize>> {
        let (mut held, mut sends) = (Held::default(), Vec::new());
        for (block, &holders) in holders.iter().enumerate() {
            held.push(Holders(holders), block);
            sends.extend(std::iter::from_fn(|| held.pop(limits)));
        }
        sends.into_iter().map(|(_, blocks)| blocks).collect()
    }

    #[test]
    fn blocks_wait_for_a_full_send_unless_too_many_are_held() {
        let limits = Limits { send_blocks: 3, patient_blocks: 0, most_blocks: 4 };
        assert_eq!(sends(limits, &[1, 2, 1, 2, 1, 3, 4, 5]), [vec![0, 2, 4], vec![1, 3]]);
    }

    #[test]
    fn blocks_for_idle_lenders_pass_those_for_busy_ones() {
        let limits = Limits { send_blocks: 1, patient_blocks: 2, most_blocks: 9 };
        assert_eq!(sends(limits, &[11, 11, 11, 11, 12, 12, 12]), [[0], [1], [4], [5], [2]]);
    }
}
