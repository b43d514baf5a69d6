//! Which way holds which sector, for all threads: sets of fifteen entries, each set behind a lock.
//!
//! An entry is a way's number and a few bits of its line, so whoever finds one checks the way's own tag. The entry is made
//! under the set's lock before the way gets its tag, and is cleared under the way's lock as the sector leaves. Those are
//! the only times that a set is written, and when way prediction works they are the only times that it is read.

use std::ops::Range;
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
        let mut bits = Quad::matching_among(&self.0, mask, value);
        std::iter::from_fn(move || {
            let number = Some(bits.trailing_zeros() as usize).filter(|&number| number < ENTRIES)?;
            bits &= bits - 1;
            Some(self.word(number))
        })
    }

    /// The ways that may hold sectors of the line of an address. None that does is left out.
    #[inline]
    pub fn candidates(&self, address: usize) -> impl Iterator<Item = u32> {
        self.ways_marked(mark(address))
    }

    #[inline]
    fn ways_marked(&self, mark: u32) -> impl Iterator<Item = u32> {
        self.matching(!WAY_MASK, mark).map(|entry| entry.load(Relaxed) & WAY_MASK)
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
    /// Neighbours fall in neighbouring sets, so that a region is flushed by one sweep.
    #[inline]
    fn position_of(self, address: usize) -> usize {
        (address / SECTOR_BYTES + hash_line(address) as usize) & (self.0.len() - 1)
    }

    #[inline]
    pub fn set_of(self, address: usize) -> &'static Set {
        &self.0[self.position_of(address)]
    }

    /// The ways that may hold sectors of some regions of one line. If that is closed to new sectors, none is left out.
    pub fn ways_of(self, regions: impl Iterator<Item = Range<usize>> + Clone) -> Vec<u32> {
        let mut ways = Vec::new();
        let mut visit = |start: usize, sectors: usize| {
            let (first, mark) = (self.position_of(start), mark(start));
            for position in first..first + sectors {
                let set = &self.0[position & (self.0.len() - 1)];
                set.wait_unlocked();
                ways.extend(set.ways_marked(mark));
            }
        };
        let sectors: usize = regions.clone().map(|region| region.len() / SECTOR_BYTES).sum();
        match regions.clone().next() {
            // A small index has fewer sets than that.
            Some(any) if sectors >= self.0.len() => visit(any.start, self.0.len()),
            _ => regions.for_each(|region| visit(region.start, region.len() / SECTOR_BYTES)),
        }
        ways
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
