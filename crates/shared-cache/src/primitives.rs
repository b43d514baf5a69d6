//! All that the concurrent core takes from the processor. `tests/loom.rs` supplies loom's versions of these names.

use std::arch::asm;
use std::arch::x86_64::{
    __m128i, _MM_HINT_T0, _mm_and_si128, _mm_castsi128_ps, _mm_cmpeq_epi32, _mm_cvtsi32_si128, _mm_movemask_epi8,
    _mm_movemask_ps, _mm_or_si128, _mm_packs_epi16, _mm_packs_epi32, _mm_prefetch, _mm_set1_epi32, _mm_slli_si128,
};
pub(crate) use std::sync::atomic::{AtomicU32, AtomicU64, fence};

pub(crate) use farside_critical::{Critical, SpinWait};

/// Four atomic words that can be searched with one instruction.
///
/// Rust has no atomic vector access, and a plain or volatile one would be a data race. An aligned `movdqa` reads or writes
/// each word whole, so as inline assembly it stands for four relaxed atomic accesses.
#[derive(Default)]
#[repr(C, align(16))]
pub(crate) struct Quad(pub [AtomicU32; 4]);

impl Quad {
    #[inline(always)]
    fn load(&self) -> __m128i {
        let words;
        // SAFETY: the memory is aligned and ours, and the instruction acts as four relaxed loads.
        unsafe {
            asm!("movdqa {}, [{}]", out(xmm_reg) words, in(reg) self, options(readonly, nostack, preserves_flags));
        }
        words
    }

    /// All ones in each word that has `value` in the bits of `mask`.
    #[inline(always)]
    fn compare(&self, mask: u32, value: u32) -> __m128i {
        // SAFETY: every x86-64 has SSE2.
        unsafe {
            let masked = _mm_and_si128(self.load(), _mm_set1_epi32(mask.cast_signed()));
            _mm_cmpeq_epi32(masked, _mm_set1_epi32(value.cast_signed()))
        }
    }

    /// A bit for each word that has `value` in the bits of `mask`.
    #[inline(always)]
    pub fn matching(&self, mask: u32, value: u32) -> u32 {
        // SAFETY: every x86-64 has SSE2.
        unsafe { _mm_movemask_ps(_mm_castsi128_ps(self.compare(mask, value))).cast_unsigned() }
    }

    /// A bit for each of sixteen words that has `value` in the bits of `mask`.
    #[inline(always)]
    pub fn matching_among([a, b, c, d]: &[Self; 4], mask: u32, value: u32) -> u32 {
        // SAFETY: every x86-64 has SSE2.
        unsafe {
            let low = _mm_packs_epi32(a.compare(mask, value), b.compare(mask, value));
            let high = _mm_packs_epi32(c.compare(mask, value), d.compare(mask, value));
            _mm_movemask_epi8(_mm_packs_epi16(low, high)).cast_unsigned()
        }
    }

    /// Shifts the words up by one, and puts `value` first. A concurrent call's value may be lost.
    #[inline(always)]
    pub fn push_front(&self, value: u32) {
        // SAFETY: every x86-64 has SSE2; the memory is aligned and atomic, and the store acts as four relaxed ones.
        unsafe {
            let words = _mm_or_si128(_mm_slli_si128::<4>(self.load()), _mm_cvtsi32_si128(value.cast_signed()));
            asm!("movdqa [{}], {}", in(reg) self, in(xmm_reg) words, options(nostack, preserves_flags));
        }
    }
}

/// Starts to bring memory into the processor's cache. The pointer need not be valid.
#[inline]
pub(crate) fn prefetch<T>(pointer: *const T) {
    // SAFETY: a prefetch accesses nothing.
    unsafe { _mm_prefetch(pointer.cast(), _MM_HINT_T0) }
}

/// Prefetches for a write. Memory that is prefetched only to be read has to come a second time to be written.
#[inline]
pub(crate) fn prefetch_to_write<T>(pointer: *const T) {
    // SAFETY: a prefetch accesses nothing, and a processor that lacks this one takes it for no operation.
    unsafe { asm!("prefetchw [{}]", in(reg) pointer, options(readonly, nostack, preserves_flags)) }
}
