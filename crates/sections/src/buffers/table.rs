//! The table that finds a gathered line by its address. Compiled code probes it too: see `farside_abi::POSITION_BITS`.

use farside_abi::{FAR_BASE, HASH_FACTOR, POSITION_BITS};

use super::{span, zero};

/// The position of a line that is used in place.
pub(super) const MAPPED: usize = 0;
/// The position of a line that has been wanted, but not yet requested.
pub(super) const WANTED: usize = (1 << POSITION_BITS) - 1;
/// Probes run on past the end instead of wrapping round. The very last entry stays empty, to stop them.
const TAIL_ENTRIES: usize = 128;
const FEWEST_BITS: u32 = 6;

pub(super) struct Table {
    pub address: usize,
    most_bits: u32,
    bits: u32,
    len: usize,
}

pub(super) enum Probe {
    Found { index: usize, position: usize },
    Vacant { index: usize },
    Full,
}

impl Table {
    fn bits_for(lines: usize) -> u32 {
        (2 * lines).next_power_of_two().ilog2().max(FEWEST_BITS)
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

    pub fn shift(&self) -> usize {
        (u64::BITS - self.bits) as usize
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
    #[expect(clippy::cast_possible_truncation, reason = "addresses have 64 bits")]
    pub fn probe(&mut self, line: usize) -> Probe {
        let key = line - FAR_BASE;
        let first = key.wrapping_mul(HASH_FACTOR as usize) >> self.shift();
        let entries = self.entries();
        for (index, &entry) in entries[..entries.len() - 1].iter().enumerate().skip(first) {
            if entry == 0 {
                return Probe::Vacant { index };
            }
            if entry >> POSITION_BITS == key {
                return Probe::Found { index, position: entry & WANTED };
            }
        }
        Probe::Full
    }

    /// Fills the vacant entry that `probe` found.
    #[inline]
    pub fn want(&mut self, index: usize, line: usize) {
        self.entries()[index] = (line - FAR_BASE) << POSITION_BITS | WANTED;
        self.len += 1;
    }

    #[inline]
    pub fn set_position(&mut self, index: usize, position: usize) {
        let entry = &mut self.entries()[index];
        *entry = *entry & !WANTED | position;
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
                    Probe::Found { position, .. } => prop_assert_eq!(model.get(&line), Some(&position)),
                    Probe::Vacant { index } => {
                        table.want(index, line);
                        table.set_position(index, next);
                        prop_assert_eq!(model.insert(line, next), None);
                    }
                    Probe::Full => prop_assert!(!model.contains_key(&line)),
                }
            }
        }
    }
}
