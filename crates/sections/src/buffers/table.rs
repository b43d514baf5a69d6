//! The table that finds a gathered line by its address, with linear probing.

use farside_abi::Traced;

use super::{span, zero};

const HASH_FACTOR: usize = 0x9e37_79b9_7f4a_7c15;
/// Probes run on past the end instead of wrapping round.
const TAIL_ENTRIES: usize = 128;
const FEWEST_BITS: u32 = 6;

pub(super) struct Table {
    address: usize,
    most_bits: u32,
    bits: u32,
    len: usize,
}

impl Table {
    fn bits_for(lines: usize) -> u32 {
        (lines * 8 / 5).next_power_of_two().ilog2().max(FEWEST_BITS)
    }

    /// The memory that a table of up to `lines` needs.
    pub fn bytes_for(lines: usize) -> usize {
        size_of::<Traced>() * ((1 << Self::bits_for(lines)) + TAIL_ENTRIES)
    }

    /// # Safety
    ///
    /// The table must own `bytes_for(lines)` at `address`, aligned to eight.
    pub unsafe fn new(address: usize, lines: usize) -> Self {
        let mut table = Self { address, most_bits: Self::bits_for(lines), bits: FEWEST_BITS, len: 1 };
        table.reset(0);
        table
    }

    /// Empties the table, and sizes it for `lines`: a small one is quicker to empty, and stays in the processor's cache.
    pub fn reset(&mut self, lines: usize) {
        let bits = Self::bits_for(lines).min(self.most_bits);
        if self.len > 0 || bits > self.bits {
            // SAFETY: the table owns these entries.
            unsafe { zero(self.address, size_of::<Traced>() * ((1 << bits) + TAIL_ENTRIES)) };
        }
        (self.bits, self.len) = (bits, 0);
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// How many more lines fit before probes grow long.
    pub fn room(&self) -> usize {
        ((5usize << self.bits) / 8).saturating_sub(self.len)
    }

    #[inline]
    fn first_index(&self, line: usize) -> usize {
        line.wrapping_mul(HASH_FACTOR) >> (usize::BITS - self.bits)
    }

    #[inline]
    pub fn prefetch(&self, line: usize) {
        crate::scout::prefetch(self.address + size_of::<Traced>() * self.first_index(line));
    }

    /// The line's entry, or the vacant one where it would go.
    #[inline]
    fn probe(&mut self, line: usize) -> Option<&mut Traced> {
        // SAFETY: the table owns these entries.
        let entries = unsafe { &mut *span::<Traced>(self.address, (1 << self.bits) + TAIL_ENTRIES) };
        entries[self.first_index(line)..].iter_mut().find(|entry| **entry == Traced::VACANT || entry.line() == line)
    }

    #[inline]
    pub fn get(&mut self, line: usize) -> Option<&mut Traced> {
        self.probe(line).filter(|entry| **entry != Traced::VACANT)
    }

    /// False if its line is there already, or if there is no place for it.
    #[inline]
    pub fn add(&mut self, traced: Traced) -> bool {
        let added = self.probe(traced.line()).filter(|entry| **entry == Traced::VACANT).map(|entry| *entry = traced);
        self.len += usize::from(added.is_some());
        added.is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use farside_abi::FAR_BASE;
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
            for (number, line) in offsets.into_iter().map(|offset| FAR_BASE + offset * stride).enumerate() {
                let traced = Traced::new(line, number);
                if table.add(traced) {
                    prop_assert_eq!(model.insert(line, traced), None);
                }
                prop_assert_eq!(table.get(line).copied(), model.get(&line).copied());
            }
        }
    }
}
