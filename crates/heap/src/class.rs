//! Size classes. The *coarse* ones are steps of 16 bytes up to 128, then four to each doubling.
//!
//! Those waste up to a fifth, which lenders must hold twice. So sizes that a program uses heavily get *fine* classes, 32 to
//! each doubling. If all did, a small heap would be mostly spans that it has hardly begun.

use crate::GRANULE_BYTES;

/// The alignment of every block, as C's `max_align_t` demands.
pub const MIN_ALIGN_BYTES: usize = 16;
pub(crate) const MAX_SLOT_BYTES: usize = 32 << 10;
/// Fine classes go on for as long as whole pages would waste more.
const MAX_FINE_SLOT_BYTES: usize = 128 << 10;
pub(crate) const COARSE_COUNT: usize = 40;
const FINE_STEPS: usize = 32;
/// The coarse classes that waste nothing, and need no fine ones.
const EXACT_COUNT: usize = 8;
const CLASS_COUNT: usize = Class::fine_index(MAX_FINE_SLOT_BYTES) + 1;

const SLOT_BYTES: [usize; CLASS_COUNT] = {
    let mut sizes = [0; CLASS_COUNT];
    let mut index = 0;
    while index < CLASS_COUNT {
        sizes[index] = match index {
            ..EXACT_COUNT => 16 * (index + 1),
            EXACT_COUNT..COARSE_COUNT => (5 + index % 4) << (3 + index / 4),
            _ => {
                let rank = index - COARSE_COUNT + EXACT_COUNT;
                let shift = (rank / FINE_STEPS).saturating_sub(1);
                ((rank + 1 - shift * FINE_STEPS) * MIN_ALIGN_BYTES) << shift
            }
        };
        index += 1;
    }
    sizes
};

/// The coarse class of each size, in units of 16 bytes rounded up.
static CLASS_OF: [u8; MAX_SLOT_BYTES / MIN_ALIGN_BYTES + 1] = {
    let mut classes = [0; MAX_SLOT_BYTES / MIN_ALIGN_BYTES + 1];
    let (mut units, mut class) = (0, 0);
    while units < classes.len() {
        if SLOT_BYTES[class as usize] < units * MIN_ALIGN_BYTES {
            class += 1;
        }
        classes[units] = class;
        units += 1;
    }
    classes
};

/// A size of slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Class(pub(crate) u16);

impl Class {
    pub(crate) fn all() -> impl Iterator<Item = Self> {
        (0..).take(CLASS_COUNT).map(Self)
    }

    /// The smallest coarse class that holds `bytes`.
    #[inline]
    pub(crate) fn of(bytes: usize) -> Option<Self> {
        (bytes <= MAX_SLOT_BYTES).then(|| Self(CLASS_OF[bytes.div_ceil(MIN_ALIGN_BYTES)].into()))
    }

    /// The smallest fine class that holds `bytes`. Its slots are aligned to any power of two that divides both those and a granule.
    #[inline]
    pub(crate) fn fine(bytes: usize) -> Option<Self> {
        let has_one = (SLOT_BYTES[EXACT_COUNT - 1] + 1..=MAX_FINE_SLOT_BYTES).contains(&bytes);
        has_one.then(|| u16::try_from(Self::fine_index(bytes)).ok().map(Self))?
    }

    const fn fine_index(bytes: usize) -> usize {
        let units = (bytes - 1) / MIN_ALIGN_BYTES;
        let shift = units.ilog2().saturating_sub(FINE_STEPS.ilog2()) as usize;
        COARSE_COUNT - EXACT_COUNT + shift * FINE_STEPS + (units >> shift)
    }

    #[inline]
    pub(crate) fn is_fine(self) -> bool {
        self.index() >= COARSE_COUNT
    }

    /// The smallest coarse class that holds `bytes`, and whose every slot is aligned. Spans start on a granule.
    pub(crate) fn aligned(bytes: usize, align_bytes: usize) -> Option<Self> {
        let smallest = Self::of(bytes).filter(|_| align_bytes <= GRANULE_BYTES)?;
        Self::all().skip(smallest.index()).find(|class| class.slot_bytes().is_multiple_of(align_bytes))
    }

    #[inline]
    pub(crate) fn index(self) -> usize {
        self.0.into()
    }

    pub(crate) fn slot_bytes(self) -> usize {
        SLOT_BYTES[self.index()]
    }

    /// The smallest span of at least `min_bytes` that wastes at most an eighth. For a fine class that is a sixty-fourth.
    pub(crate) fn span_bytes(self, min_bytes: usize) -> usize {
        let mut bytes = min_bytes;
        while bytes % self.slot_bytes() > bytes / if self.is_fine() { 64 } else { 8 } {
            bytes += GRANULE_BYTES;
        }
        bytes
    }

    /// How many free slots a thread keeps. It trades half of them with an arena at a time.
    pub(crate) fn cached_slots(self) -> usize {
        ((16 << 10) / self.slot_bytes()).clamp(2, 256)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_size_gets_the_smallest_class_that_holds_it() {
        for bytes in 0..=MAX_SLOT_BYTES {
            assert_eq!(Class::of(bytes), Class::all().find(|class| class.slot_bytes() >= bytes));
        }
        assert_eq!(SLOT_BYTES[COARSE_COUNT - 1], MAX_SLOT_BYTES);
        assert_eq!(Class::of(MAX_SLOT_BYTES + 1), None);
    }

    #[test]
    fn and_the_smallest_fine_one_which_keeps_its_alignment() {
        for bytes in 129..=MAX_FINE_SLOT_BYTES + 1 {
            let class = Class::fine(bytes);
            assert_eq!(class, Class::all().find(|class| class.is_fine() && class.slot_bytes() >= bytes));
            assert!(class.is_none_or(|class| class.slot_bytes().trailing_zeros() >= bytes.trailing_zeros()));
        }
        assert_eq!(SLOT_BYTES.last(), Some(&MAX_FINE_SLOT_BYTES));
        assert!(Class::all().all(|class| class.span_bytes(GRANULE_BYTES) <= 256 * GRANULE_BYTES));
    }

    #[test]
    fn aligned_classes_are_multiples_of_the_alignment() {
        assert_eq!(Class::aligned(1, 64).map(Class::slot_bytes), Some(64));
        assert_eq!(Class::aligned(130, 128).map(Class::slot_bytes), Some(256));
        assert_eq!(Class::aligned(1, 2 * GRANULE_BYTES), None);
    }
}
