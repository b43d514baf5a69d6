//! A counting sort by slab: it turns a batch's scattered addresses into one request for each slab.
//!
//! The first pass gives each element a *key*: the number of its slab's group, and below that its rank in the group. The
//! second turns keys into positions, and only reads the sort's state.

use std::ops::Range;

use farside_cache::Slab;

use super::narrow;

/// The low half of a key.
const RANK_BITS: u32 = 16;
/// One sort has fewer elements than this.
pub(crate) const MAX_ELEMENTS: usize = 1 << RANK_BITS;

/// Call `count` for each element, `assign`, `position` for each key, and then `finish`.
pub(crate) struct BySlab {
    /// By slab: its next key, or zero if it has no group.
    next_keys: Vec<u32>,
    /// Each group's slab and first position. Group zero is never used, so that no key is below `1 << RANK_BITS`.
    groups: Vec<(Slab, usize)>,
}

impl Default for BySlab {
    fn default() -> Self {
        Self { next_keys: Vec::new(), groups: vec![(Slab(0), 0)] }
    }
}

impl BySlab {
    /// Counts an element, and returns its key.
    #[inline]
    pub fn count(&mut self, slab: Slab) -> u32 {
        self.count_in_known(slab).unwrap_or_else(|| self.add_group(slab))
    }

    /// Counts an element, unless it is the first of its slab. This makes no call.
    #[inline(always)]
    pub fn count_in_known(&mut self, slab: Slab) -> Option<u32> {
        let next = self.next_keys.get_mut(slab.0 as usize).filter(|next| **next != 0)?;
        Some(std::mem::replace(next, *next + 1))
    }

    #[cold]
    fn add_group(&mut self, slab: Slab) -> u32 {
        let (index, key) = (slab.0 as usize, narrow(self.groups.len()) << RANK_BITS);
        self.next_keys.resize(self.next_keys.len().max(index + 1), 0);
        self.next_keys[index] = key + 1;
        self.groups.push((slab, 0));
        key
    }

    /// Gives each slab a range of positions from `first` on. Returns the end of the last.
    pub fn assign(&mut self, first: usize) -> usize {
        self.groups[1..].iter_mut().fold(first, |next, (slab, start)| {
            *start = next;
            next + self.next_keys[slab.0 as usize] as usize % MAX_ELEMENTS
        })
    }

    /// Whether a number can be a key.
    #[inline(always)]
    pub fn is_key(number: u32) -> bool {
        number >> RANK_BITS != 0
    }

    /// The slab and the position of the element with this key. The elements of a slab keep their order.
    #[inline(always)]
    pub fn position(&self, key: u32) -> (Slab, usize) {
        let (slab, first) = self.groups[(key >> RANK_BITS) as usize];
        (slab, first + key as usize % MAX_ELEMENTS)
    }

    /// The positions alone, in a form that a loop keeps in registers.
    #[inline(always)]
    pub fn positions(&self) -> impl Fn(u32) -> usize {
        let groups = &self.groups[..];
        move |key| groups[(key >> RANK_BITS) as usize].1 + key as usize % MAX_ELEMENTS
    }

    /// Each slab with its positions. When all have been taken, the next sort can begin.
    pub fn finish(&mut self) -> impl ExactSizeIterator<Item = (Slab, Range<usize>)> {
        self.groups.drain(1..).map(|(slab, first)| {
            (slab, first..first + std::mem::take(&mut self.next_keys[slab.0 as usize]) as usize % MAX_ELEMENTS)
        })
    }
}
