//! The table that finds a gathered line by its address: linear probing, with the address and a small number in one word.

use farside_abi::{FAR_BASE, FAR_BITS};

use super::{span, zero};

const NUMBER_BITS: u32 = usize::BITS - FAR_BITS;
const HASH_FACTOR: usize = 0x9e37_79b9_7f4a_7c15;
/// The number of a line that has been wanted, but not yet requested.
pub(super) const WANTED: usize = (1 << NUMBER_BITS) - 1;
/// Probes run on past the end instead of wrapping round. The very last entry stays empty, to stop them.
const TAIL_ENTRIES: usize = 128;
const FEWEST_BITS: u32 = 6;

pub(super) struct Table {
    address: usize,
    most_bits: u32,
    bits: u32,
    len: usize,
}

pub(super) enum Probe {
    Found { index: usize, number: usize },
    Vacant { index: usize },
    Full,
}

impl Table {
    fn bits_for(lines: usize) -> u32 {
        (lines * 8 / 5).next_power_of_two().ilog2().max(FEWEST_BITS)
    }

    /// The memory that a table of up to `lines` needs.
    pub fn bytes_for(lines: usize) -> usize {
        8 * ((1 << Self::bits_for(lines)) + TAIL_ENTRIES)
    }

    /// # Safety
    ///
    /// The table must own `bytes_for(lines)` at `address`, aligned to eight.
    pub unsafe fn new(address: usize, lines: usize) -> Self {
        let mut table = Self { address, most_bits: Self::bits_for(lines), bits: FEWEST_BITS, len: 0 };
        table.reset(0);
        table
    }

    /// Empties the table, and sizes it for `lines`: a small one is quicker to empty, and stays in the processor's cache.
    pub fn reset(&mut self, lines: usize) {
        (self.bits, self.len) = (Self::bits_for(lines).min(self.most_bits), 0);
        // SAFETY: the table owns these entries.
        unsafe { zero(self.address, 8 * ((1 << self.bits) + TAIL_ENTRIES)) };
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// How many more lines fit before probes grow long.
    pub fn room(&self) -> usize {
        ((5usize << self.bits) / 8).saturating_sub(self.len)
    }

    #[inline]
    fn entries(&mut self) -> &mut [usize] {
        // SAFETY: the table owns these entries, and compiled code is not running.
        unsafe { &mut *span(self.address, (1 << self.bits) + TAIL_ENTRIES) }
    }

    #[inline]
    pub fn probe(&mut self, line: usize) -> Probe {
        let key = line - FAR_BASE;
        let first = self.first_index(line);
        let entries = self.entries();
        for (index, &entry) in (first..).zip(&entries[first..entries.len() - 1]) {
            if entry == 0 {
                return Probe::Vacant { index };
            }
            if entry >> NUMBER_BITS == key {
                return Probe::Found { index, number: entry & WANTED };
            }
        }
        Probe::Full
    }

    #[inline]
    fn first_index(&self, line: usize) -> usize {
        line.wrapping_mul(HASH_FACTOR) >> (usize::BITS - self.bits)
    }

    #[inline]
    pub fn prefetch(&self, line: usize) {
        crate::scout::prefetch(self.address + 8 * self.first_index(line));
    }

    /// Fills the vacant entry that `probe` found.
    #[inline]
    pub fn want(&mut self, index: usize, line: usize) {
        self.entries()[index] = (line - FAR_BASE) << NUMBER_BITS | WANTED;
        self.len += 1;
    }

    #[inline]
    pub fn set(&mut self, index: usize, number: usize) {
        let entry = &mut self.entries()[index];
        *entry = *entry & !WANTED | number;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_a_map(offsets in prop::collection::vec(1..400usize, 0..300), stride in 1..1usize << 30) {
            let mut memory = vec![u64::MAX; Table::bytes_for(300) / 8];
            // SAFETY: `memory` outlives the table.
            let mut table = unsafe { Table::new(memory.as_mut_ptr() as usize, 300) };
            table.reset(300);
            let mut model = HashMap::new();
            for (next, line) in offsets.into_iter().map(|offset| FAR_BASE + offset * stride).enumerate() {
                match table.probe(line) {
                    Probe::Found { number, .. } => prop_assert_eq!(model.get(&line), Some(&number)),
                    Probe::Vacant { index } => {
                        table.want(index, line);
                        table.set(index, next);
                        prop_assert_eq!(model.insert(line, next), None);
                    }
                    Probe::Full => prop_assert!(!model.contains_key(&line)),
                }
            }
        }
    }
}
