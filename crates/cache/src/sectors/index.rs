//! Which way holds which sector, for all threads: sets of fifteen entries, each set behind a lock.
//!
//! An entry is a way's number and a few bits of its line, so whoever finds one checks the way's own tag. It is made
//! under the set's lock before the stay begins, and is cleared under the way's lock as the stay ends. Those are the only
//! times that a set is written to, and with a [memo](super::memo) they are the only times that it is read.

use std::arch::x86_64::{
    __m128i, _mm_and_si128, _mm_cmpeq_epi32, _mm_movemask_epi8, _mm_packs_epi16, _mm_packs_epi32, _mm_set1_epi32,
};
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};

use farside_abi::{INDEX_FACTOR, LINE_BYTES, SECTOR_BYTES};
use farside_critical::Critical;

use super::ring::{WAY_BITS, WAY_MASK, prefetch};
use crate::address::narrow;
use crate::patience::Patience;
use crate::protocol::Intent;
use crate::sys::Region;

pub(super) const ENTRIES: usize = 15;

#[repr(C, align(64))]
pub(super) struct Set {
    /// Zero is a free one.
    entries: [AtomicU32; ENTRIES],
    lock: AtomicU32,
}

impl Set {
    /// The entries that have `value` in the bits of `mask`.
    #[inline]
    fn matching(&self, mask: u32, value: u32) -> impl Iterator<Item = &AtomicU32> {
        // SAFETY: every x86-64 has SSE2, the set is four aligned vectors, and each entry is read whole.
        let mut bits = unsafe {
            let (mask, value) = (_mm_set1_epi32(mask.cast_signed()), _mm_set1_epi32(value.cast_signed()));
            let part = |index| std::ptr::from_ref(self).cast::<__m128i>().add(index).read_volatile();
            let [a, b, c, d] = [0, 1, 2, 3].map(|index| _mm_cmpeq_epi32(_mm_and_si128(part(index), mask), value));
            _mm_movemask_epi8(_mm_packs_epi16(_mm_packs_epi32(a, b), _mm_packs_epi32(c, d))).cast_unsigned()
        };
        std::iter::from_fn(move || {
            let entry = self.entries.get(bits.trailing_zeros() as usize)?;
            bits &= bits - 1;
            Some(entry)
        })
    }

    /// The ways that may hold sectors of the line of an address. None that does is left out.
    #[inline]
    pub fn candidates(&self, address: usize) -> impl Iterator<Item = u32> {
        self.matching(!WAY_MASK, mark(address)).map(|entry| entry.load(Relaxed) & WAY_MASK)
    }

    /// The way of each entry.
    pub fn ways(&self) -> impl Iterator<Item = u32> {
        self.entries.iter().map(|entry| entry.load(Relaxed)).filter(|&entry| entry != 0).map(|entry| entry & WAY_MASK)
    }

    /// Clears the entry of a way, which the caller has locked.
    #[inline]
    pub fn remove(&self, address: usize, way: u32) {
        self.matching(u32::MAX, mark(address) | way).next().expect("a stay has an entry").store(0, Release);
    }

    /// Returns at a moment when it is not locked. Whoever locks it later sees all that the caller had published.
    #[inline]
    pub fn quiet(&self) {
        if self.lock.load(SeqCst) != 0 {
            Patience::spin(|| (self.lock.load(SeqCst) == 0).then_some(()));
        }
    }

    #[inline]
    pub fn lock<'a>(&'a self, _: &'a Critical) -> SetGuard<'a> {
        while self.lock.swap(1, SeqCst) != 0 {
            self.quiet();
        }
        SetGuard(self)
    }
}

/// A locked set.
pub(super) struct SetGuard<'a>(&'a Set);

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
        self.0.lock.store(0, Release);
    }
}

pub(super) struct Vacancy<'a>(&'a AtomicU32);

impl Vacancy<'_> {
    #[inline]
    pub fn fill(self, address: usize, way: u32) {
        self.0.store(mark(address) | way, Release);
    }
}

pub(super) struct Index {
    sets: Region,
    count: usize,
}

impl Index {
    /// `count` is a power of two. No memory is touched.
    pub fn new(count: usize) -> io::Result<Self> {
        Ok(Self { sets: Region::aligned(count * size_of::<Set>())?.for_frames()?, count })
    }

    /// Its memory, which must never be dropped, as a set may be locked at any time.
    pub fn memory(&self) -> Range<usize> {
        self.sets.range()
    }

    #[inline]
    pub fn all(&self) -> &[Set] {
        // SAFETY: the region holds `count` sets, for which zeros are a value.
        unsafe { std::slice::from_raw_parts(self.sets.range().start as *const Set, self.count) }
    }

    /// Neighbours fall in neighbouring sets, so that a line is recalled by one sweep.
    #[inline]
    pub fn set_of(&self, address: usize) -> &Set {
        &self.all()[(address / SECTOR_BYTES + (hash_line(address) >> 32)) & (self.count - 1)]
    }

    /// Those of the line at `start`.
    pub fn sets_of_line(&self, start: usize) -> impl Iterator<Item = &Set> {
        (start..start + LINE_BYTES).step_by(SECTOR_BYTES).take(self.count).map(|address| self.set_of(address))
    }

    /// Starts to bring the set of an address into the processor's cache, to be written.
    #[inline]
    pub fn prefetch(&self, address: usize) {
        prefetch(std::ptr::from_ref(self.set_of(address)).addr(), Intent::Write);
    }
}

#[inline]
fn hash_line(address: usize) -> usize {
    (address / LINE_BYTES).wrapping_mul(INDEX_FACTOR)
}

/// The high bits of the entries of an address's line. They are never all zero.
#[inline]
fn mark(address: usize) -> u32 {
    (narrow(hash_line(address) >> 32) | 1 << WAY_BITS) & !WAY_MASK
}
