//! Size classes: steps of 16 bytes up to 128, then four to each doubling.
//!
//! A container that doubles asks for a power of two, often with a header. The next quarter would waste a fifth of those, so they have
//! a class of their own. Finer classes strand each other's spans: see journal/bugs/rounded-sizes-break-the-sizing-rule.md.

use crate::GRANULE_BYTES;

/// The alignment of every block, as C's `max_align_t` demands.
pub const MIN_ALIGN_BYTES: usize = 16;
pub(crate) const MAX_SLOT_BYTES: usize = 32 << 10;
pub(crate) const CLASS_COUNT: usize = 47;
const HEADER_BYTES: usize = 32;

const SLOT_BYTES: [usize; CLASS_COUNT] = {
    let mut sizes = [MIN_ALIGN_BYTES; CLASS_COUNT];
    let mut index = 1;
    while index < CLASS_COUNT {
        let before = sizes[index - 1];
        let quarter = if before < 4 * MIN_ALIGN_BYTES { MIN_ALIGN_BYTES } else { (1 << before.ilog2()) / 4 };
        let has_class_for_header = before.is_power_of_two() && quarter > HEADER_BYTES;
        sizes[index] =
            if has_class_for_header { before + HEADER_BYTES } else { (before + 1).next_multiple_of(quarter) };
        index += 1;
    }
    sizes
};

/// The class of each size, in units of 16 bytes rounded up.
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
pub(crate) struct Class(pub(crate) u8);

impl Class {
    pub(crate) fn all() -> impl Iterator<Item = Self> {
        (0..).take(CLASS_COUNT).map(Self)
    }

    /// The smallest class that holds `bytes`.
    #[inline]
    pub(crate) fn of(bytes: usize) -> Option<Self> {
        (bytes <= MAX_SLOT_BYTES).then(|| Self(CLASS_OF[bytes.div_ceil(MIN_ALIGN_BYTES)]))
    }

    /// The smallest class that holds `bytes`, and whose every slot is aligned. Spans start on a granule.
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

    /// The smallest span of at least `min_bytes` that wastes at most one part in `waste_divisor`.
    pub(crate) fn span_bytes(self, min_bytes: usize, waste_divisor: usize) -> usize {
        let mut bytes = min_bytes;
        while bytes % self.slot_bytes() > bytes / waste_divisor {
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
        assert_eq!(SLOT_BYTES.last(), Some(&MAX_SLOT_BYTES));
        assert_eq!(Class::of(MAX_SLOT_BYTES + 1), None);
    }

    #[test]
    fn aligned_classes_are_multiples_of_the_alignment() {
        assert_eq!(Class::aligned(1, 64).map(Class::slot_bytes), Some(64));
        assert_eq!(Class::aligned(130, 128).map(Class::slot_bytes), Some(256));
        assert_eq!(Class::aligned(1, 2 * GRANULE_BYTES), None);
    }
}
