//! Long copies into and out of slabs, which are never in the processor's cache.
//!
//! The C library's routines suit neither. An ordinary store first reads the line that it overwrites, which doubles the
//! memory traffic of a write and pushes the sockets' buffers out of the cache. And on some processors the `rep movsb`
//! that it uses for copies of this size is several times slower than a loop when the source is cold.

use std::arch::x86_64::*;
use std::ptr::copy_nonoverlapping;

/// A line of the processor's cache.
pub(crate) const LINE_BYTES: usize = 64;
/// Shorter copies are not worth a fence, or a run-up of prefetches.
const LEAST_BYTES: usize = 2 << 10;
/// The processor's own prefetcher stops at the end of each 4 KiB.
const AHEAD_BYTES: usize = 2 << 10;

pub(crate) type Line = [__m128i; LINE_BYTES / size_of::<__m128i>()];

/// Asks for the line at `address`, which need not be valid, in the first-level cache.
#[inline(always)]
pub(crate) fn prefetch_near(address: *const u8) {
    // SAFETY: a prefetch never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
}

/// Fills `out` from a slab.
///
/// # Safety
/// `from` is valid for as many bytes.
pub(crate) unsafe fn load(from: *const u8, out: &mut [u8]) {
    // SAFETY: as the caller promises.
    unsafe {
        if out.len() < LEAST_BYTES {
            return copy_nonoverlapping(from, out.as_mut_ptr(), out.len());
        }
        let (lines, rest) = out.as_chunks_mut::<LINE_BYTES>();
        for (index, line) in lines.iter_mut().enumerate() {
            let from = from.add(index * LINE_BYTES);
            prefetch_near(from.wrapping_add(AHEAD_BYTES));
            *line = from.cast::<[u8; LINE_BYTES]>().read();
            // Or the compiler would turn the loop back into a call.
            std::arch::asm!("", options(nostack, preserves_flags));
        }
        copy_nonoverlapping(from.add(lines.len() * LINE_BYTES), rest.as_mut_ptr(), rest.len());
    }
}

/// Copies `data` into a slab, past the cache.
///
/// # Safety
/// `to` is valid for as many bytes.
pub(crate) unsafe fn store(data: &[u8], to: *mut u8) {
    let head_bytes = if data.len() < LEAST_BYTES { data.len() } else { to.addr().wrapping_neg() % LINE_BYTES };
    let (head, aligned) = data.split_at(head_bytes);
    let (lines, tail) = aligned.as_chunks::<LINE_BYTES>();
    // SAFETY: as the caller promises; and the head ends where a line begins, if there are any.
    unsafe {
        copy_nonoverlapping(head.as_ptr(), to, head.len());
        if !lines.is_empty() {
            stream(lines.iter().map(|&line| zerocopy::transmute!(line)), to.add(head.len()));
        }
        copy_nonoverlapping(tail.as_ptr(), to.add(data.len() - tail.len()), tail.len());
    }
}

/// Zeroes whole lines, past the cache.
///
/// # Safety
/// `to` is aligned to a line, and valid for `bytes`, which is a multiple of one.
pub(crate) unsafe fn zero(to: *mut u8, bytes: usize) {
    // SAFETY: as the caller promises.
    unsafe { stream(std::iter::repeat_n(zerocopy::transmute!([0u8; LINE_BYTES]), bytes / LINE_BYTES), to) };
}

/// # Safety
/// `to` is aligned to a line, and valid for all of them.
#[inline(always)]
unsafe fn stream(lines: impl Iterator<Item = Line>, to: *mut u8) {
    // SAFETY: as the caller promises.
    unsafe {
        for (index, line) in lines.enumerate() {
            stream_line(line, to.add(index * LINE_BYTES));
        }
    }
    fence();
}

/// Stores one line past the cache. A [`fence`] must follow.
///
/// # Safety
/// `to` is aligned to a line, and valid for one.
#[inline(always)]
pub(crate) unsafe fn stream_line(line: Line, to: *mut u8) {
    for (part, bytes) in line.into_iter().enumerate() {
        // SAFETY: as the caller promises.
        unsafe { _mm_stream_si128(to.cast::<__m128i>().add(part), bytes) };
    }
}

/// Orders stores that went past the cache before later ones, such as those that tell another thread of them.
pub(crate) fn fence() {
    // SAFETY: every x86-64 processor has the instruction.
    unsafe { _mm_sfence() };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_move_exactly_their_bytes_at_any_alignment() {
        let data: Vec<u8> = (1..=251).cycle().take(3 * LEAST_BYTES).collect();
        for start in 0..=LINE_BYTES {
            for bytes in [0, 1, LEAST_BYTES - 1, LEAST_BYTES, LEAST_BYTES + 63, data.len()] {
                let (mut slab, mut out) = (vec![0; data.len() + 2 * LINE_BYTES], vec![0; bytes]);
                let mut expected = slab.clone();
                expected[start..][..bytes].copy_from_slice(&data[..bytes]);
                // SAFETY: the slab is longer than any start and length together.
                unsafe {
                    store(&data[..bytes], slab.as_mut_ptr().add(start));
                    load(slab.as_ptr().add(start), &mut out);
                }
                assert!(slab == expected && out == data[..bytes]);
            }
        }
    }
}
