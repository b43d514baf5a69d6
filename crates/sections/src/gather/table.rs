//! The table that finds a gathered line by its address, with linear probing. It numbers lines as they are added.

use farside_abi::{FAR_BITS, INDEX_FACTOR, Traced};

use crate::buffers::{span, zero};

/// Probes run on past the end instead of wrapping round.
const TAIL_CELLS: usize = 128;
const FEWEST_BITS: u32 = 6;
/// A cell holds a line's distance from the start of far memory, and below that its number. The first far line is
/// never allocated, so zero is vacant.
const NUMBER_BITS: u32 = usize::BITS - FAR_BITS;

pub(crate) struct Table {
    cells: usize,
    lines: usize,
    capacity: usize,
    bits: u32,
    len: usize,
}

impl Table {
    fn bits_for(lines: usize) -> u32 {
        (lines * 8 / 5).next_power_of_two().ilog2().max(FEWEST_BITS)
    }

    fn cells_bytes(bits: u32) -> usize {
        size_of::<usize>() * ((1 << bits) + TAIL_CELLS)
    }

    /// The memory that a table of up to `capacity` lines needs.
    pub fn bytes_for(capacity: usize) -> usize {
        Self::cells_bytes(Self::bits_for(capacity)) + capacity * size_of::<Traced>()
    }

    /// # Safety
    ///
    /// The table must own `bytes_for(capacity)` at `address`, aligned to eight.
    pub unsafe fn new(address: usize, capacity: usize) -> Self {
        let lines = address + Self::cells_bytes(Self::bits_for(capacity));
        let mut table = Self { cells: address, lines, capacity, bits: FEWEST_BITS, len: 1 };
        table.reset(0);
        table
    }

    /// Empties the table, and sizes it for `lines`: a small one is quicker to empty, and stays in the processor's cache.
    pub fn reset(&mut self, lines: usize) {
        let bits = Self::bits_for(lines.min(self.capacity));
        if self.len > 0 || bits > self.bits {
            // SAFETY: the table owns these cells.
            unsafe { zero(self.cells, Self::cells_bytes(bits)) };
        }
        (self.bits, self.len) = (bits, 0);
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// How many more lines fit before probes grow long.
    pub fn room(&self) -> usize {
        ((5usize << self.bits) / 8).min(self.capacity).saturating_sub(self.len)
    }

    /// Its lines, by their numbers.
    #[inline]
    pub fn lines(&mut self) -> &mut [Traced] {
        // SAFETY: the table owns them, and has written so many.
        unsafe { &mut *span(self.lines, self.len) }
    }

    #[inline]
    fn first_index(&self, line: usize) -> usize {
        line.wrapping_mul(INDEX_FACTOR) >> (usize::BITS - self.bits)
    }

    /// The line's cell, or the vacant one where it would go.
    #[inline]
    fn probe(&mut self, line: usize) -> Option<&mut usize> {
        // SAFETY: the table owns these cells.
        let cells = unsafe { &mut *span::<usize>(self.cells, (1 << self.bits) + TAIL_CELLS) };
        let matches = |cell: usize| cell == 0 || (cell ^ line << NUMBER_BITS) >> NUMBER_BITS == 0;
        cells[self.first_index(line)..].iter_mut().find(|cell| matches(**cell))
    }

    /// The place of a far line.
    #[inline]
    pub fn get(&mut self, line: usize) -> Option<usize> {
        let cell = *self.probe(line).filter(|cell| **cell != 0)?;
        Some(self.lines()[cell % (1 << NUMBER_BITS)].place)
    }

    /// The number of a far line, which is added without a place if it is new. `None` if it does not fit.
    #[inline]
    pub fn add(&mut self, line: usize) -> Option<usize> {
        let (number, is_full) = (self.len, self.len == self.capacity);
        let cell = self.probe(line)?;
        if *cell != 0 {
            return Some(*cell % (1 << NUMBER_BITS));
        }
        *cell = (!is_full).then_some(line << NUMBER_BITS | number)?;
        self.len += 1;
        self.lines()[number] = Traced { line, place: 0 };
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
            for (place, line) in offsets.into_iter().map(|offset| FAR_BASE + offset * stride).enumerate() {
                prop_assert_eq!(table.get(line), model.get(&line).copied());
                if let Some(number) = table.add(line) {
                    table.lines()[number].place = place;
                    model.insert(line, place);
                }
                prop_assert_eq!(table.len(), model.len());
            }
        }
    }
}
