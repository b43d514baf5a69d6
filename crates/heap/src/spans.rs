//! The spans of one size class in one arena.
//!
//! Only a span that has both free and taken slots is recorded here, as a bit for each slot. A full span is known by its
//! entries in the table alone, and an empty one is pages again. So a hundred million live blocks cost next to nothing.

use std::collections::BTreeMap;

struct Partial {
    free_bits: Box<[u64]>,
    free_slots: usize,
}

/// A slot was freed twice, or an address was freed that is not a slot's.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct NotTaken;

pub(crate) struct Spans {
    slot_bytes: usize,
    span_bytes: usize,
    slot_count: usize,
    span_count: usize,
    partial: BTreeMap<usize, Partial>,
}

impl Spans {
    pub(crate) fn new(slot_bytes: usize, span_bytes: usize) -> Self {
        Self { slot_bytes, span_bytes, slot_count: span_bytes / slot_bytes, span_count: 0, partial: BTreeMap::new() }
    }

    pub(crate) fn span_bytes(&self) -> usize {
        self.span_bytes
    }

    /// The size of all spans, full or not.
    pub(crate) fn held_bytes(&self) -> usize {
        self.span_count * self.span_bytes
    }

    /// Adds a span whose slots are all free.
    pub(crate) fn add(&mut self, span: usize) {
        let word = |index: usize| u64::MAX >> (64 * (index + 1)).saturating_sub(self.slot_count);
        let free_bits = (0..self.slot_count.div_ceil(64)).map(word).collect();
        self.partial.insert(span, Partial { free_bits, free_slots: self.slot_count });
        self.span_count += 1;
    }

    /// Adds a span whose slots are all taken.
    pub(crate) fn add_taken(&mut self) {
        self.span_count += 1;
    }

    /// Moves free slots to `slots` until it has `wanted`. The lowest go first, which keeps the arena dense.
    pub(crate) fn take(&mut self, slots: &mut Vec<usize>, wanted: usize) {
        while slots.len() < wanted
            && let Some(mut first) = self.partial.first_entry()
        {
            let (span, partial) = (*first.key(), first.get_mut());
            for (index, word) in partial.free_bits.iter_mut().enumerate() {
                while *word != 0 && slots.len() < wanted {
                    slots.push(span + (index * 64 + word.trailing_zeros() as usize) * self.slot_bytes);
                    *word &= *word - 1;
                    partial.free_slots -= 1;
                }
            }
            if partial.free_slots == 0 {
                first.remove();
            }
        }
    }

    /// Takes back slots of one span. Returns true if that emptied the span, which is then forgotten.
    pub(crate) fn give(&mut self, span: usize, slots: &[usize]) -> Result<bool, NotTaken> {
        let none_free = || Partial { free_bits: vec![0; self.slot_count.div_ceil(64)].into(), free_slots: 0 };
        let partial = self.partial.entry(span).or_insert_with(none_free);
        for &address in slots {
            let (slot, rest) = ((address - span) / self.slot_bytes, (address - span) % self.slot_bytes);
            let bit = 1 << (slot % 64);
            if rest != 0 || slot >= self.slot_count || partial.free_bits[slot / 64] & bit != 0 {
                return Err(NotTaken);
            }
            partial.free_bits[slot / 64] |= bit;
        }
        partial.free_slots += slots.len();
        let is_empty = partial.free_slots == self.slot_count;
        if is_empty {
            self.partial.remove(&span);
            self.span_count -= 1;
        }
        Ok(is_empty)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_span_costs_nothing_and_an_empty_one_is_given_up() {
        let mut spans = Spans::new(48, 4800);
        spans.add(9600);
        let mut slots = Vec::new();
        spans.take(&mut slots, 1000);
        assert_eq!(slots, (9600..14400).step_by(48).collect::<Vec<_>>());
        assert!(spans.partial.is_empty());
        assert_eq!(spans.give(9600, &slots[1..]), Ok(false));
        assert_eq!(spans.give(9600, &slots[..1]), Ok(true));
        assert_eq!(spans.held_bytes(), 0);
    }

    #[test]
    fn bad_frees_are_noticed() {
        let mut spans = Spans::new(48, 4800);
        spans.add(0);
        spans.take(&mut Vec::new(), 3);
        assert_eq!(spans.give(0, &[50]), Err(NotTaken));
        assert_eq!(spans.give(0, &[48, 48]), Err(NotTaken));
    }
}
