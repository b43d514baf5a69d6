//! One lender's books, and the weights of its constraints.

use std::collections::BTreeMap;

use crate::protocol::view::Peer;

/// Keeps sums of weights finite.
pub(super) const MAX_EXPONENT: f64 = 300.0;

/// Other lenders are named by the places of their shelves.
#[derive(Clone)]
pub(super) struct Shelf {
    pub peer: Peer,
    pub host: usize,
    pub rack: usize,
    pub partners: Vec<usize>,
    pub takes_copies: bool,
    pub takes_promises: bool,
    pub is_slow: bool,
    pub capacity_bytes: i64,
    pub free_bytes: i64,
    /// The part of that which is held for this job.
    pub held_bytes: i64,
    /// What is kept against each lender's loss.
    pub kept: BTreeMap<usize, i64>,
    pub most_kept_bytes: i64,
    /// Of all its constraints.
    pub weight: f64,
}

impl Shelf {
    /// It takes nothing.
    pub fn unknown() -> Self {
        Self {
            peer: Peer(u32::MAX),
            host: usize::MAX,
            rack: usize::MAX,
            partners: Vec::new(),
            takes_copies: false,
            takes_promises: false,
            is_slow: false,
            capacity_bytes: 0,
            free_bytes: 0,
            held_bytes: 0,
            kept: BTreeMap::new(),
            most_kept_bytes: 0,
            weight: 0.0,
        }
    }

    /// For copies. It is negative if the lender overflows.
    pub fn room_bytes(&self) -> i64 {
        self.free_bytes - self.most_kept_bytes
    }

    /// That room, as a part of its capacity.
    pub fn emptiness(&self) -> f64 {
        self.room_bytes() as f64 / self.capacity_bytes.max(1) as f64
    }

    pub fn kept_bytes(&self, against: usize) -> i64 {
        self.kept.get(&against).copied().unwrap_or(0)
    }

    pub fn can_promise(&self, against: usize, bytes: i64) -> bool {
        self.room_bytes() >= 0 && self.kept_bytes(against) + bytes <= self.free_bytes
    }

    /// The room that a promise would take.
    pub fn added_slack_bytes(&self, against: usize, bytes: i64) -> i64 {
        (self.kept_bytes(against) + bytes - self.most_kept_bytes).max(0)
    }

    /// Of the constraint for one loss.
    pub fn weight_of(&self, against: usize, scale_bytes: f64) -> f64 {
        self.weight_with(self.kept_bytes(against), scale_bytes)
    }

    /// Call this after each change. There is a constraint for each of the `shelves`.
    pub fn weigh(&mut self, scale_bytes: f64, shelves: usize) {
        let kept: f64 = self.kept.values().map(|&bytes| self.weight_with(bytes, scale_bytes)).sum();
        self.weight = kept + (shelves - self.kept.len()) as f64 * self.weight_with(0, scale_bytes);
        self.most_kept_bytes = self.kept.values().copied().max().unwrap_or(0);
    }

    fn weight_with(&self, kept_bytes: i64, scale_bytes: f64) -> f64 {
        ((kept_bytes - self.free_bytes) as f64 / scale_bytes).clamp(-2.0 * MAX_EXPONENT, MAX_EXPONENT).exp()
    }
}
