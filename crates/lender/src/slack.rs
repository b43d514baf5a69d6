//! The memory that a lender keeps free because it has promised to take over other lenders' copies.
//!
//! Only one lender is expected to fail at a time, so promises that no single failure calls on together share their
//! memory. The slack is the most that the loss of any one lender would bring here.

use std::collections::BTreeMap;

use farside_wire::LenderId;
use serde::{Deserialize, Serialize};

/// No real cluster has more lenders. It bounds the books, whatever a client makes up.
const MAX_LENDERS: usize = 1 << 12;

/// A promise of room for one copy of a slab.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Promise {
    /// The slab's size.
    pub bytes: u64,
    /// The lender whose copy would be replaced.
    pub against: LenderId,
    /// The lender of the other copy.
    pub partner: LenderId,
}

/// For each other lender, the bytes that were promised against its loss.
#[derive(Clone, Debug, Default)]
pub(crate) struct Slack(BTreeMap<LenderId, u64>);

impl Slack {
    pub fn against(&self, lost: LenderId) -> u64 {
        self.0.get(&lost).copied().unwrap_or(0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (LenderId, u64)> {
        self.0.iter().map(|(&lender, &bytes)| (lender, bytes))
    }

    /// What must be kept free for all promises.
    pub fn bytes(&self) -> u64 {
        self.0.values().copied().max().unwrap_or(0)
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_LENDERS
    }

    /// No more than `bytes` against any one loss.
    pub fn capped(&self, bytes: u64) -> Self {
        Self(self.iter().map(|(lender, own)| (lender, own.min(bytes))).filter(|&(_, bytes)| bytes > 0).collect())
    }

    /// Replaces one part of this sum by another.
    pub fn exchange(&mut self, old: &Self, new: &Self) {
        new.iter().for_each(|(lender, bytes)| *self.0.entry(lender).or_default() += bytes);
        old.iter().for_each(|(lender, bytes)| self.subtract(lender, bytes));
    }

    pub fn add(&mut self, promise: &Promise) {
        *self.0.entry(promise.against).or_default() += promise.bytes;
    }

    pub fn remove(&mut self, promise: &Promise) {
        self.subtract(promise.against, promise.bytes);
    }

    fn subtract(&mut self, lender: LenderId, bytes: u64) {
        match self.against(lender) - bytes {
            0 => self.0.remove(&lender),
            bytes => self.0.insert(lender, bytes),
        };
    }
}
