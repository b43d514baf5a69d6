//! The twin of each function that a twin may reach through a pointer, or in another module.

use std::collections::BTreeMap;

use farside_abi::general::{Twin, TwinOf};
use parking_lot::RwLock;

const REMEMBERED: usize = 512;

static TWINS: RwLock<BTreeMap<usize, Twin>> = RwLock::new(BTreeMap::new());

pub(super) fn add(rows: &[TwinOf]) {
    TWINS.write().extend(rows.iter().map(|row| (row.function, row.twin)));
}

/// Returns when no twin of these rows is running, or will run again.
pub(super) fn remove(rows: &[TwinOf]) {
    TWINS.write().retain(|_, &mut twin| rows.iter().all(|row| row.twin as usize != twin as usize));
    crate::restrictions::quiesce();
}

/// One thread's latest answers. They must be forgotten after each new restriction.
pub(super) struct Recent([(usize, Option<Twin>); REMEMBERED]);

impl Recent {
    pub fn new() -> Self {
        Self([(0, None); REMEMBERED])
    }

    /// `function` may be any number.
    #[inline]
    pub fn find(&mut self, function: usize) -> Option<Twin> {
        let home = function.wrapping_mul(farside_abi::INDEX_FACTOR) >> (usize::BITS - REMEMBERED.ilog2());
        if let Some(place) = [home, home ^ 1].into_iter().find(|&place| self.0[place].0 == function) {
            return self.0[place].1;
        }
        self.0[home ^ 1] = self.0[home];
        self.0[home] = (function, TWINS.read().get(&function).copied());
        self.0[home].1
    }
}
