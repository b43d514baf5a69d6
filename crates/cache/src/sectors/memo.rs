//! A thread's memo of the ways that it has lately used.
//!
//! Other cores keep writing to the index, so each look there is a miss of the processor's. A memo stays in its own
//! core's cache. It is only a guess, which is checked against the way's tag: nobody ever corrects it, and threads may
//! share one.

use std::arch::x86_64::{
    __m128i, _mm_and_si128, _mm_castsi128_ps, _mm_cmpeq_epi32, _mm_cvtsi32_si128, _mm_movemask_ps, _mm_or_si128,
    _mm_set1_epi32, _mm_slli_si128,
};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::{INDEX_FACTOR, SECTOR_BYTES};

use super::ring::{WAY_BITS, WAY_MASK, prefetch};
use crate::address::narrow;
use crate::protocol::Intent;

/// Four notes, the newest first.
pub(super) const BUCKET_BYTES: usize = size_of::<__m128i>();
const ASKED: u32 = 1 << WAY_BITS;
const MARK_MASK: u32 = !(WAY_MASK | ASKED);

/// A way's number, whether this thread has asked for its bytes, and a few bits of its sector's address.
#[derive(Clone, Copy)]
pub(super) struct Note(u32);

impl Note {
    #[inline]
    pub fn way(self) -> u32 {
        self.0 & WAY_MASK
    }

    #[inline]
    pub fn was_asked_for(self) -> bool {
        self.0 & ASKED != 0
    }
}

/// One memo, by its distance from the first.
#[derive(Clone, Copy)]
pub(super) struct Memo(usize);

impl Memo {
    pub const FIRST: Self = Self(0);
}

pub(super) struct Memos {
    start: usize,
    count: usize,
    /// That of a bucket's offset in its memo.
    mask: usize,
    taken: Box<AtomicUsize>,
}

impl Memos {
    /// `buckets` is a power of two.
    ///
    /// # Safety
    /// So many memos of so many buckets lie at `start`, aligned, for as long as this lives.
    pub unsafe fn new(start: usize, count: usize, buckets: usize) -> Self {
        Self { start, count, mask: (buckets - 1) * BUCKET_BYTES, taken: Box::default() }
    }

    /// How many notes a memo keeps with hardly any loss.
    pub fn reliable_notes(&self) -> usize {
        (self.mask / BUCKET_BYTES + 1) * 3 / 2
    }

    /// The one that was taken longest ago.
    pub fn take(&self) -> Memo {
        Memo(self.taken.fetch_add(1, Relaxed) % self.count * (self.mask + BUCKET_BYTES))
    }

    #[inline(always)]
    fn locate(&self, memo: Memo, address: usize) -> (*mut __m128i, u32) {
        let hash = narrow((address / SECTOR_BYTES).wrapping_mul(INDEX_FACTOR) >> 32);
        ((self.start + memo.0 + (hash as usize & self.mask)) as *mut _, hash & MARK_MASK)
    }

    #[inline]
    pub fn prefetch(&self, memo: Memo, address: usize) {
        prefetch(self.locate(memo, address).0.addr(), Intent::Read);
    }

    #[inline(always)]
    pub fn find(&self, memo: Memo, address: usize) -> Option<Note> {
        let (bucket, mark) = self.locate(memo, address);
        // SAFETY: every x86-64 has SSE2. The bucket is ours and aligned, and each note is read whole.
        unsafe {
            let marks = _mm_and_si128(bucket.read_volatile(), _mm_set1_epi32(MARK_MASK.cast_signed()));
            let found = _mm_movemask_ps(_mm_castsi128_ps(_mm_cmpeq_epi32(marks, _mm_set1_epi32(mark.cast_signed()))));
            (found != 0).then(|| Note(bucket.cast::<u32>().add(found.trailing_zeros() as usize).read_volatile()))
        }
    }

    #[inline]
    pub fn note(&self, memo: Memo, address: usize, way: u32, is_asked_for: bool) {
        let (bucket, mark) = self.locate(memo, address);
        let note = mark | way | if is_asked_for { ASKED } else { 0 };
        // SAFETY: as above; and each note is written whole.
        unsafe {
            let older = _mm_slli_si128::<4>(bucket.read_volatile());
            bucket.write_volatile(_mm_or_si128(older, _mm_cvtsi32_si128(note.cast_signed())));
        }
    }
}
