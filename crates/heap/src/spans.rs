//! The spans of one size class in one arena.
//!
//! Only a span that has both free and taken slots is recorded here, as a bit for each slot. A full span is known by its
//! entries in the table alone, and an empty one is pages again. So a hundred million live blocks cost next to nothing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::backing::Backing;
use crate::bitmaps::Bitmaps;

struct Partial {
    free_bits: Box<[u64]>,
    free_slots: u16,
}

/// A slot was freed twice, or an address was freed that is not a slot's.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct NotTaken;

/// How a span is cut into slots.
#[derive(Clone, Copy)]
struct Layout {
    slot_bytes: usize,
    slot_count: u16,
}

impl Layout {
    fn words(self) -> usize {
        usize::from(self.slot_count).div_ceil(64)
    }

    /// Moves a span's lowest free slots to `slots`, until that has `wanted`.
    fn take(self, span: usize, free_bits: &mut [u64], free_slots: &mut u16, slots: &mut Vec<usize>, wanted: usize) {
        for (index, word) in free_bits.iter_mut().enumerate() {
            while *word != 0 && slots.len() < wanted {
                slots.push(span + (index * 64 + word.trailing_zeros() as usize) * self.slot_bytes);
                *word &= *word - 1;
                *free_slots -= 1;
            }
        }
    }

    /// Marks slots as free. True if all of the span's now are; its bits are then zeros, ready for another span.
    fn give(self, span: usize, free_bits: &mut [u64], free_slots: &mut u16, slots: &[usize]) -> Result<bool, NotTaken> {
        for &address in slots {
            let (slot, rest) = ((address - span) / self.slot_bytes, (address - span) % self.slot_bytes);
            let bit = 1 << (slot % 64);
            if rest != 0 || slot >= self.slot_count.into() || free_bits[slot / 64] & bit != 0 {
                return Err(NotTaken);
            }
            free_bits[slot / 64] |= bit;
            *free_slots += 1;
        }
        let is_empty = *free_slots == self.slot_count;
        if is_empty {
            free_bits.fill(0);
        }
        Ok(is_empty)
    }
}

pub(crate) struct Spans {
    layout: Layout,
    span_bytes: usize,
    span_count: usize,
    /// The partly free spans whose bitmaps are in local memory.
    local: BTreeMap<usize, Partial>,
    /// Those whose bitmaps are in far memory, each with its number of free slots.
    far: BTreeMap<usize, u16>,
}

impl Spans {
    pub(crate) fn new(slot_bytes: usize, span_bytes: usize) -> Self {
        let slot_count = u16::try_from(span_bytes / slot_bytes).expect("a span has at most a few thousand slots");
        let layout = Layout { slot_bytes, slot_count };
        Self { layout, span_bytes, span_count: 0, local: BTreeMap::new(), far: BTreeMap::new() }
    }

    pub(crate) fn span_bytes(&self) -> usize {
        self.span_bytes
    }

    /// The size of all spans, full or not.
    pub(crate) fn held_bytes(&self) -> usize {
        self.span_count * self.span_bytes
    }

    /// Adds a span whose slots are all free.
    pub(crate) fn add(&mut self, bitmaps: &Bitmaps, backing: &impl Backing, span: usize) {
        let (mut free_bits, free_slots) = (bitmaps.new_local(backing, self.layout.words()), self.layout.slot_count);
        for (index, word) in free_bits.iter_mut().enumerate() {
            *word = u64::MAX >> (64 * (index + 1)).saturating_sub(free_slots.into());
        }
        self.local.insert(span, Partial { free_bits, free_slots });
        self.add_taken(bitmaps, backing, span);
    }

    /// Adds a span whose slots are all taken.
    pub(crate) fn add_taken(&mut self, bitmaps: &Bitmaps, backing: &impl Backing, span: usize) {
        bitmaps.add_span(backing, span, self.layout.words());
        self.span_count += 1;
    }

    /// Moves free slots to `slots` until it has `wanted`. The lowest go first, which keeps the arena dense; but those
    /// with far bitmaps go last, as they may cost a fault.
    pub(crate) fn take(&mut self, bitmaps: &Bitmaps, backing: &impl Backing, slots: &mut Vec<usize>, wanted: usize) {
        let layout = self.layout;
        while slots.len() < wanted
            && let Some(mut first) = self.local.first_entry()
        {
            let (span, Partial { free_bits, free_slots }) = (*first.key(), first.get_mut());
            layout.take(span, free_bits, free_slots, slots, wanted);
            if *free_slots == 0 {
                first.remove();
                bitmaps.drop_local(layout.words());
            }
        }
        while slots.len() < wanted
            && let Some(mut first) = self.far.first_entry()
        {
            let (span, free_slots) = (*first.key(), first.get_mut());
            bitmaps.with_far(backing, span, layout.words(), |bits| layout.take(span, bits, free_slots, slots, wanted));
            if *free_slots == 0 {
                first.remove();
                bitmaps.drop_far();
            }
        }
    }

    /// Takes back slots of one span. Returns true if that emptied the span, which is then forgotten.
    pub(crate) fn give(
        &mut self,
        bitmaps: &Bitmaps,
        backing: &impl Backing,
        span: usize,
        slots: &[usize],
    ) -> Result<bool, NotTaken> {
        let (layout, words) = (self.layout, self.layout.words());
        let is_empty = match self.local.entry(span) {
            Entry::Vacant(_) if self.far.contains_key(&span) || bitmaps.new_far(backing, span, words) => {
                let free_slots = self.far.entry(span).or_default();
                bitmaps.with_far(backing, span, words, |bits| layout.give(span, bits, free_slots, slots))?
            }
            entry => {
                let none_free = || Partial { free_bits: bitmaps.new_local(backing, words), free_slots: 0 };
                let Partial { free_bits, free_slots } = entry.or_insert_with(none_free);
                layout.give(span, free_bits, free_slots, slots)?
            }
        };
        if is_empty {
            self.span_count -= 1;
            bitmaps.remove_span(words);
            if self.local.remove(&span).is_some() {
                bitmaps.drop_local(words);
            } else {
                self.far.remove(&span);
                bitmaps.drop_far();
            }
        }
        Ok(is_empty)
    }
}

#[cfg(test)]
mod tests {
    use farside_abi::{FAR_BASE, FAR_RANGE, LINE_BYTES};

    use super::*;
    use crate::backing::{ObjectRequest, Purpose, Site};
    use crate::fake::Fake;

    /// Local bitmaps, far ones, and local ones because the lenders are full.
    fn settings() -> [(Bitmaps, Fake); 3] {
        [(usize::MAX, LINE_BYTES), (0, LINE_BYTES), (0, 0)].map(|(allowance_bytes, far_bytes)| {
            (Bitmaps::new(FAR_RANGE), Fake::with_bitmaps(far_bytes, allowance_bytes))
        })
    }

    #[test]
    fn a_full_span_costs_nothing_and_an_empty_one_is_given_up() {
        for (index, (bitmaps, backing)) in settings().iter().enumerate() {
            let (mut spans, mut slots) = (Spans::new(48, 4800), Vec::new());
            spans.add(bitmaps, backing, FAR_BASE);
            spans.take(bitmaps, backing, &mut slots, 1000);
            assert_eq!(slots, (FAR_BASE..FAR_BASE + 4800).step_by(48).collect::<Vec<_>>());
            assert!(spans.local.is_empty());

            let mut again = Vec::new();
            assert_eq!(spans.give(bitmaps, backing, FAR_BASE, &slots[70..]), Ok(false));
            assert_eq!(spans.far.len(), usize::from(index == 1));
            bitmaps.trim(backing);
            spans.take(bitmaps, backing, &mut again, 1000);
            assert_eq!(again, slots[70..]);

            assert_eq!(spans.give(bitmaps, backing, FAR_BASE, &slots[1..]), Ok(false));
            assert_eq!(spans.give(bitmaps, backing, FAR_BASE, &slots[..1]), Ok(true));
            assert_eq!(spans.held_bytes(), 0);
            bitmaps.trim(backing);
            assert!(backing.0.lock().objects.is_empty());
        }
    }

    #[test]
    fn a_bitmap_is_far_although_the_lenders_have_filled_up_since_its_span_was_made() {
        let (bitmaps, backing) = (&Bitmaps::new(FAR_RANGE), &Fake::with_bitmaps(LINE_BYTES, 0));
        let mut spans = Spans::new(48, 4800);
        spans.add_taken(bitmaps, backing, FAR_BASE);
        bitmaps.trim(backing);
        let all = ObjectRequest {
            bytes: LINE_BYTES,
            align_bytes: LINE_BYTES,
            purpose: Purpose::Arena,
            site: Site::UNPLANNED,
        };
        let _ = backing.create(all).and_then(|start| backing.commit(start, start..start + LINE_BYTES));
        assert_eq!(spans.give(bitmaps, backing, FAR_BASE, &[FAR_BASE]), Ok(false));
        assert_eq!(spans.far.len(), 1);
    }

    #[test]
    fn bad_frees_are_noticed() {
        for (bitmaps, backing) in &settings() {
            let mut spans = Spans::new(48, 4800);
            spans.add_taken(bitmaps, backing, FAR_BASE);
            assert_eq!(spans.give(bitmaps, backing, FAR_BASE, &[FAR_BASE + 50]), Err(NotTaken));
            assert_eq!(spans.give(bitmaps, backing, FAR_BASE, &[FAR_BASE + 48; 2]), Err(NotTaken));
        }
    }
}
