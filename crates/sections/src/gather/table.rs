//! The table that finds a gathered record by its address, with linear probing. It numbers records as they are added.

use farside_abi::{FAR_BITS, GatherEntry, INDEX_FACTOR};

use crate::buffers::{span, zero};

/// Cells after the last that a hash can name. Probes run on into them, which spares wrapping round.
const TAIL_CELLS: usize = 128;
/// The smallest table has `1 << MIN_BITS` cells, which are cleared in a few instructions.
const MIN_BITS: u32 = 6;
/// A cell holds a record's distance from the start of far memory, and in this many bits below that its number. The
/// first far line is never allocated, so zero is vacant.
const NUMBER_BITS: u32 = usize::BITS - FAR_BITS;

pub(crate) struct Table {
    cells: usize,
    records: usize,
    capacity: usize,
    bits: u32,
    len: usize,
}

impl Table {
    fn bits_for(records: usize) -> u32 {
        (records * 8 / 5).next_power_of_two().ilog2().max(MIN_BITS)
    }

    fn cells_bytes(bits: u32) -> usize {
        size_of::<usize>() * ((1 << bits) + TAIL_CELLS)
    }

    /// The memory that a table of up to `capacity` records needs.
    pub fn bytes_for(capacity: usize) -> usize {
        Self::cells_bytes(Self::bits_for(capacity)) + capacity * size_of::<GatherEntry>()
    }

    /// # Safety
    ///
    /// The table must own `bytes_for(capacity)` at `address`, aligned to eight.
    pub unsafe fn new(address: usize, capacity: usize) -> Self {
        let records = address + Self::cells_bytes(Self::bits_for(capacity));
        let mut table = Self { cells: address, records, capacity, bits: MIN_BITS, len: 1 };
        table.reset(0);
        table
    }

    /// Empties the table, and sizes it for `records`: a small one is quicker to empty, and stays in the processor's cache.
    pub fn reset(&mut self, records: usize) {
        let bits = Self::bits_for(records.min(self.capacity));
        if self.len > 0 || bits > self.bits {
            // SAFETY: the table owns these cells.
            unsafe { zero(self.cells, Self::cells_bytes(bits)) };
        }
        (self.bits, self.len) = (bits, 0);
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// How many more records fit before probes grow long.
    pub fn room(&self) -> usize {
        ((5usize << self.bits) / 8).min(self.capacity).saturating_sub(self.len)
    }

    /// Its records, by their numbers.
    #[inline]
    pub fn records(&mut self) -> &mut [GatherEntry] {
        // SAFETY: the table owns them, and has written this many.
        unsafe { &mut *span(self.records, self.len) }
    }

    #[inline]
    fn first_index(&self, record: usize) -> usize {
        record.wrapping_mul(INDEX_FACTOR) >> (usize::BITS - self.bits)
    }

    /// The record's cell, or the vacant one where it would go.
    #[inline]
    fn probe(&mut self, record: usize) -> Option<&mut usize> {
        // SAFETY: the table owns these cells.
        let cells = unsafe { &mut *span::<usize>(self.cells, (1 << self.bits) + TAIL_CELLS) };
        let matches = |cell: usize| cell == 0 || (cell ^ record << NUMBER_BITS) >> NUMBER_BITS == 0;
        cells[self.first_index(record)..].iter_mut().find(|cell| matches(**cell))
    }

    /// The place of a far record.
    #[inline]
    pub fn get(&mut self, record: usize) -> Option<usize> {
        let cell = *self.probe(record).filter(|cell| **cell != 0)?;
        Some(self.records()[cell % (1 << NUMBER_BITS)].place)
    }

    /// The number of a far record, which is added without a place if it is new. `None` if it does not fit.
    #[inline]
    pub fn add(&mut self, record: usize) -> Option<usize> {
        let (number, is_full) = (self.len, self.len == self.capacity);
        let cell = self.probe(record)?;
        if *cell != 0 {
            return Some(*cell % (1 << NUMBER_BITS));
        }
        *cell = (!is_full).then_some(record << NUMBER_BITS | number)?;
        self.len += 1;
        self.records()[number] = GatherEntry { record, place: 0 };
        Some(number)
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
            for (place, record) in offsets.into_iter().map(|offset| FAR_BASE + offset * stride).enumerate() {
                prop_assert_eq!(table.get(record), model.get(&record).copied());
                if let Some(number) = table.add(record) {
                    table.records()[number].place = place;
                    model.insert(record, place);
                }
                prop_assert_eq!(table.len(), model.len());
            }
        }
    }
}
