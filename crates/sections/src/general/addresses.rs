//! Sets of far addresses, with a hash that takes one multiplication.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::collections::HashSet;
use std::hash::{BuildHasherDefault, Hasher};

use farside_abi::{FAR_RANGE, INDEX_FACTOR};

pub(super) const WORD: usize = size_of::<usize>();

pub(super) type AddressSet = HashSet<usize, BuildHasherDefault<Multiply>>;

#[derive(Default)]
pub(super) struct Multiply(usize);

impl Hasher for Multiply {
    fn write(&mut self, _: &[u8]) {
        unreachable!("only addresses are hashed");
    }

    fn write_usize(&mut self, address: usize) {
        // The table takes its bucket from the low bits, and the product's high ones are the better mixed.
        self.0 = address.wrapping_mul(INDEX_FACTOR).rotate_left(26);
    }

    fn finish(&self) -> u64 {
        self.0 as u64
    }
}

/// Whether a word may be a pointer to a far node.
pub(super) fn is_node(word: usize) -> bool {
    FAR_RANGE.contains(&word) && word.is_multiple_of(WORD)
}

/// Starts to bring memory into the processor's cache. The address need not be valid.
#[inline(always)]
pub(super) fn prefetch(address: usize) {
    // SAFETY: a prefetch accesses nothing.
    unsafe { _mm_prefetch(address as *const i8, _MM_HINT_T0) }
}
