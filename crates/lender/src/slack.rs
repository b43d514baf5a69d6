//! The memory that a lender keeps free because it has promised to take over other lenders' copies.
//!
//! Only one lender is expected to fail at a time, so promises that no single failure calls on together share their
//! memory. The slack is the most that the loss of any one lender would bring here.

use std::collections::BTreeMap;

use farside_wire::LenderId;

/// No real cluster has more lenders. It bounds the books, whatever a client makes up.
const MAX_LENDERS: usize = 1 << 12;

/// A promise of room for one slab, should either of its copies be lost.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Promise {
    pub bytes: u64,
    pub copies: [LenderId; 2],
}

/// For each other lender, the bytes that were promised against its loss.
#[derive(Debug, Default)]
pub(crate) struct Slack(BTreeMap<LenderId, u64>);

impl Slack {
    pub fn against(&self, lost: LenderId) -> u64 {
        self.0.get(&lost).copied().unwrap_or(0)
    }

    /// What must be kept free for all promises, apart from one that is about to be fulfilled.
    pub fn bytes(&self, apart_from: Option<&Promise>) -> u64 {
        let spared = |lender| apart_from.filter(|it| it.copies.contains(lender)).map_or(0, |it| it.bytes);
        self.0.iter().map(|(lender, bytes)| bytes.saturating_sub(spared(lender))).max().unwrap_or(0)
    }

    /// Whether this much free memory is enough to keep one more promise, and all the others.
    pub fn admits(&self, promise: &Promise, free_bytes: u64) -> bool {
        self.0.len() < MAX_LENDERS
            && self.bytes(None) <= free_bytes
            && promise.copies.iter().all(|&it| self.against(it) + promise.bytes <= free_bytes)
    }

    pub fn add(&mut self, promise: &Promise) {
        promise.copies.iter().for_each(|&lender| *self.0.entry(lender).or_default() += promise.bytes);
    }

    pub fn remove(&mut self, promise: &Promise) {
        for lender in promise.copies {
            match self.against(lender) - promise.bytes {
                0 => self.0.remove(&lender),
                bytes => self.0.insert(lender, bytes),
            };
        }
    }
}
