//! The frames that have no memory, sorted by what their last use has left behind.
//!
//! A huge page can move only to a slot that has no page table. Ridding a slot of one takes the address space's lock for writing six
//! times, and each time every fault of the job waits. A huge page that is mapped leaves such a slot behind, so there are enough for
//! all of them to leave again, as long as no other use spoils those.

use std::ops::Range;

use farside_abi::LINE_BYTES;

/// What a slot is good for. Each kind also serves for the later ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// It has no page table, so a huge page can move there.
    Bare,
    /// A full frame was dropped there, so the kernel is likely to fill it with a huge page.
    Emptied,
    /// Small pages have been there.
    Used,
}

#[derive(Default)]
pub(super) struct Slots {
    free: [Vec<usize>; 3],
    /// The addresses that have never been handed out.
    fresh: Range<usize>,
}

impl Slots {
    pub fn new(fresh: Range<usize>) -> Self {
        Self { fresh, ..Self::default() }
    }

    /// A slot's start, and whether it is bare. It is better than is `wanted` only if there is no other.
    pub fn take(&mut self, wanted: Kind) -> (usize, bool) {
        let kinds = self.free.len();
        let mut pop = |kind: usize| Some((self.free[kind].pop()?, kind == Kind::Bare as usize));
        let fresh = || {
            let start = self.fresh.start;
            self.fresh.nth(LINE_BYTES - 1).map(|_| (start, true))
        };
        let slot = (wanted as usize..kinds).find_map(&mut pop).or_else(fresh);
        slot.or_else(|| (0..kinds).rev().find_map(pop)).expect("more frames are in use than the budget allows")
    }

    pub fn put(&mut self, start: usize, kind: Kind) {
        self.free[kind as usize].push(start);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bare_slots_are_kept_for_huge_pages_while_there_are_others() {
        let mut slots = Slots::new(0..2 * LINE_BYTES);
        let (first, _) = slots.take(Kind::Emptied);
        slots.put(first, Kind::Bare);
        let (second, _) = slots.take(Kind::Used);
        slots.put(second, Kind::Used);
        assert_eq!([slots.take(Kind::Bare), slots.take(Kind::Bare)], [(first, true), (second, false)]);
        slots.put(first, Kind::Bare);
        assert_eq!(slots.take(Kind::Used), (first, true));
    }
}
