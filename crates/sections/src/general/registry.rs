//! The twin of each function that a twin may reach through a pointer, or in another module.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use farside_abi::general::{BASIC_INSTRUCTION_SET, Twin, TwinOf};
use parking_lot::RwLock;

const REMEMBERED: usize = 512;

/// A twin, and its instruction set.
type Entry = (Twin, u64);

static TWINS: RwLock<BTreeMap<usize, Entry>> = RwLock::new(BTreeMap::new());
static UNLOADINGS: AtomicU64 = AtomicU64::new(0);

pub(super) fn add(rows: &[TwinOf]) {
    TWINS.write().extend(rows.iter().map(|row| (row.function, (row.twin, row.instruction_set))));
}

/// Returns when no twin of these rows is running, or will run again.
pub(super) fn remove(rows: &[TwinOf]) {
    TWINS.write().retain(|_, &mut (twin, _)| rows.iter().all(|row| row.twin as usize != twin as usize));
    UNLOADINGS.fetch_add(1, SeqCst);
    crate::restrictions::quiesce();
}

/// How often twins have been removed. A twin that is found after this call stays until the count has moved on and the caller's reading has ended.
pub(super) fn unloadings() -> u64 {
    UNLOADINGS.load(SeqCst)
}

/// One thread's latest answers. They must be forgotten after each [unloading](unloadings).
pub(super) struct Recent([(usize, Option<Entry>); REMEMBERED]);

impl Recent {
    pub fn new() -> Self {
        Self([(0, None); REMEMBERED])
    }

    /// The twin of `function`, which may be any number, if a twin with this instruction set may call it.
    #[inline]
    pub fn find(&mut self, function: usize, instruction_set: u64) -> Option<Twin> {
        let (twin, needed) = self.entry(function)?;
        [BASIC_INSTRUCTION_SET, instruction_set].contains(&needed).then_some(twin)
    }

    #[inline]
    fn entry(&mut self, function: usize) -> Option<Entry> {
        let home = function.wrapping_mul(farside_abi::INDEX_FACTOR) >> (usize::BITS - REMEMBERED.ilog2());
        if let Some(place) = [home, home ^ 1].into_iter().find(|&place| self.0[place].0 == function) {
            return self.0[place].1;
        }
        self.0[home ^ 1] = self.0[home];
        self.0[home] = (function, TWINS.read().get(&function).copied());
        self.0[home].1
    }
}
