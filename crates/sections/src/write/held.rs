//! Blocks that their cursors have left, waiting for others that go to the same lenders.
//!
//! A send costs the job and both lenders as much as some 100 KiB in it do. A partition finishes small blocks for all
//! its lenders in turn, so in that order each would travel nearly alone.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use farside_cache::Holders;

pub static LOAD: [AtomicUsize; 1024] = [const { AtomicUsize::new(0) }; 1024];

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

    /// Takes the blocks of a send: `full_blocks` of them, or as many as go together if more than `most_blocks` are held.
    pub fn pop(&mut self, full_blocks: usize, least_blocks: usize, most_blocks: usize) -> Option<(usize, Vec<usize>)> {
        let load = |h: Holders| if farside_wire::knob!("JSQ", 0) == 1 { LOAD[h.0 as usize % 1024].load(Relaxed) } else { 0 };
        let lack = |place: &usize| full_blocks.saturating_sub(self.queues[*place].1.len());
        let place = (0..self.queues.len()).min_by_key(|p| (lack(p), load(self.queues[*p].0))).filter(|place| lack(place) == 0 && self.len > least_blocks || self.len > most_blocks)?;
        let (holders, mut blocks) = self.queues.remove(place)?;
        if blocks.len() > full_blocks {
            self.queues.push_back((holders, blocks.split_off(full_blocks)));
        }
        self.len -= blocks.len();
        Some((holders.0 as usize % 1024, blocks))
    }
}
