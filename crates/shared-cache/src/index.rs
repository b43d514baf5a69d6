//! Which way holds which sector, for all threads: sets of fifteen entries, each set behind a lock.
//!
//! An entry is a way's number and a few bits of its line, so whoever finds one checks the way's own tag. The entry is made
//! under the set's lock before the way gets its tag, and is cleared under the way's lock as the sector leaves. Those are
//! the only times that a set is written, and when way prediction works they are the only times that it is read.

use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};

use farside_abi::{INDEX_FACTOR, LINE_BYTES, SECTOR_BYTES};

use crate::primitives::{AtomicU32, Critical, Quad, SpinWait, prefetch_to_write};
use crate::ring::{WAY_BITS, WAY_MASK};

pub(crate) const ENTRIES: usize = 15;

/// The entries, of which a free one is zero, and then the lock.
#[derive(Default)]
#[repr(C, align(64))]
pub(crate) struct Set([Quad; 4]);

impl Set {
    #[inline]
    fn word(&self, number: usize) -> &AtomicU32 {
        &self.0[number / 4].0[number % 4]
    }

    /// The entries that have `value` in the bits of `mask`.
    #[inline]
    fn matching(&self, mask: u32, value: u32) -> impl Iterator<Item = &AtomicU32> {
        let mut bits = self.0.iter().rev().fold(0, |bits, quad| bits << 4 | quad.matching(mask, value));
        std::iter::from_fn(move || {
            let number = Some(bits.trailing_zeros() as usize).filter(|&number| number < ENTRIES)?;
            bits &= bits - 1;
            Some(self.word(number))
        })
    }

    /// The ways that may hold sectors of the line of an address. None that does is left out.
    #[inline]
    pub fn candidates(&self, address: usize) -> impl Iterator<Item = u32> {
        self.matching(!WAY_MASK, mark(address)).map(|entry| entry.load(Relaxed) & WAY_MASK)
    }

    /// The way of each entry.
    pub fn ways(&self) -> impl Iterator<Item = u32> {
        (0..ENTRIES)
            .map(|number| self.word(number).load(Relaxed))
            .filter(|&entry| entry != 0)
            .map(|entry| entry & WAY_MASK)
    }

    /// Clears the entry of a way, which the caller has locked.
    #[inline]
    pub fn remove(&self, address: usize, way: u32) {
        self.matching(u32::MAX, mark(address) | way).next().expect("a sector has an entry").store(0, Release);
    }

    /// Returns at a moment when it is not locked. Whoever locks it later sees all that the caller had published.
    #[inline]
    pub fn wait_unlocked(&self) {
        if self.word(ENTRIES).load(SeqCst) != 0 {
            SpinWait::until(|| (self.word(ENTRIES).load(SeqCst) == 0).then_some(()));
        }
    }

    #[inline]
    pub fn lock<'a>(&'a self, _: &'a Critical) -> SetGuard<'a> {
        while self.word(ENTRIES).compare_exchange(0, 1, SeqCst, Relaxed).is_err() {
            self.wait_unlocked();
        }
        SetGuard(self)
    }
}

/// A locked set.
pub(crate) struct SetGuard<'a>(&'a Set);

impl SetGuard<'_> {
    /// An entry that nobody else can take.
    #[inline]
    pub fn vacancy(&self) -> Option<Vacancy<'_>> {
        self.0.matching(u32::MAX, 0).next().map(Vacancy)
    }
}

impl Drop for SetGuard<'_> {
    #[inline]
    fn drop(&mut self) {
        self.0.word(ENTRIES).store(0, Release);
    }
}

pub(crate) struct Vacancy<'a>(&'a AtomicU32);

impl Vacancy<'_> {
    #[inline]
    pub fn fill(self, address: usize, way: u32) {
        self.0.store(mark(address) | way, Release);
    }
}

/// The sets, whose number is a power of two.
#[derive(Clone, Copy)]
pub(crate) struct Index(pub &'static [Set]);

impl Index {
    /// Neighbours fall in neighbouring sets, so that a line is flushed by one sweep.
    #[inline]
    pub fn set_of(self, address: usize) -> &'static Set {
        &self.0[(address / SECTOR_BYTES + hash_line(address) as usize) & (self.0.len() - 1)]
    }

    /// The ways that may hold sectors of the line at `start`. If the line has stopped being shared, none is left out.
    pub fn ways_of_line(self, start: usize) -> Vec<u32> {
        let sets = (start..start + LINE_BYTES).step_by(SECTOR_BYTES).take(self.0.len()).map(|at| self.set_of(at));
        sets.inspect(|set| set.wait_unlocked()).flat_map(|set| set.candidates(start)).collect()
    }

    /// Starts to bring the set of an address into the processor's cache, to be written.
    #[inline]
    pub fn prefetch(self, address: usize) {
        prefetch_to_write(self.set_of(address));
    }
}

/// Multiplicative hashing: the high half of the product.
#[inline]
#[expect(clippy::cast_possible_truncation, reason = "32 bits are left")]
pub(crate) fn hash(number: usize) -> u32 {
    (number.wrapping_mul(INDEX_FACTOR) >> 32) as u32
}

#[inline]
fn hash_line(address: usize) -> u32 {
    hash(address / LINE_BYTES)
}

/// The high bits of the entries of an address's line. They are never all zero.
#[inline]
fn mark(address: usize) -> u32 {
    (hash_line(address) | 1 << WAY_BITS) & !WAY_MASK
}
