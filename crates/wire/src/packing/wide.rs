//! The same blocks by AVX-512, in which one instruction drops or restores the zeros of 64 bytes.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::Page;
use super::frame::Frames;
use super::zeros::{MASK_BYTES, Masks, WORD_BYTES};

const VECTOR_BYTES: usize = size_of::<__m512i>();

/// Whether this processor has the instructions. The first that had them slow their clocks for them, and are known by their lack of VBMI2.
pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512vbmi2")
}

/// A page's frames, and its length without its zeros.
#[target_feature(enable = "avx512f")]
pub(super) fn survey(page: &Page) -> (Frames, usize) {
    let (mut least, mut most) = (_mm512_set1_epi32(i32::MAX), _mm512_set1_epi32(i32::MIN));
    let mut kept_words = _mm512_setzero_si512();
    for &bytes in page.as_chunks::<VECTOR_BYTES>().0 {
        let words: __m512i = transmute!(bytes);
        (least, most) = (_mm512_min_epi32(least, words), _mm512_max_epi32(most, words));
        kept_words = _mm512_add_epi32(kept_words, _mm512_min_epu32(words, _mm512_set1_epi32(1)));
    }
    let frames = Frames::spanning::<4>(transmute!(least), transmute!(most));
    (frames, MASK_BYTES + WORD_BYTES * _mm512_reduce_add_epi32(kept_words).cast_unsigned() as usize)
}

/// Returns the length that [`survey`] gives, which must leave a vector of the body spare.
#[target_feature(enable = "avx512f,popcnt")]
pub(super) fn drop_zeros(page: &Page, body: &mut Page) -> usize {
    let (masks, kept) = body.split_at_mut(MASK_BYTES);
    let (last_place, mut end) = (kept.len() - VECTOR_BYTES, 0);
    for (&bytes, mask_bytes) in page.as_chunks::<VECTOR_BYTES>().0.iter().zip(masks.as_chunks_mut().0) {
        let words: __m512i = transmute!(bytes);
        let mask = _mm512_test_epi32_mask(words, words);
        *mask_bytes = mask.to_le_bytes();
        // The instruction that compresses straight into memory is very slow on some processors.
        let squeezed: [u8; VECTOR_BYTES] = transmute!(_mm512_maskz_compress_epi32(mask, words));
        // The bound is never reached. It spares a check and its branch.
        kept[end.min(last_place)..][..VECTOR_BYTES].copy_from_slice(&squeezed);
        end += WORD_BYTES * mask.count_ones() as usize;
    }
    MASK_BYTES + end
}

/// `None` unless `kept` has just one word for each bit of the masks.
#[target_feature(enable = "avx512f,popcnt")]
pub(super) fn restore_zeros(masks: &Masks, mut kept: &[u8], page: &mut Page) -> Option<()> {
    for (bytes, &mask_bytes) in page.as_chunks_mut::<VECTOR_BYTES>().0.iter_mut().zip(masks.as_chunks().0) {
        let mask = u16::from_le_bytes(mask_bytes);
        let words = kept.split_off(..WORD_BYTES * mask.count_ones() as usize)?;
        // SAFETY: the instruction reads only a word for each bit of the mask.
        *bytes = transmute!(unsafe { _mm512_maskz_expandloadu_epi32(mask, words.as_ptr().cast()) });
    }
    kept.is_empty().then_some(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use zerocopy::IntoBytes;

    use super::*;
    use crate::packing::tests::records;
    use crate::packing::{MAX_PACKED_PAGE_BYTES, PAGE_BYTES, zeros};

    proptest! {
        #[test]
        fn wide_vectors_make_and_read_the_same_blocks_as_narrow_ones(data in records(), cut in 1..40_usize) {
            let Some(page) = data.first_chunk().filter(|_| is_supported()) else { return Ok(()) };
            let [mut body, mut narrow_body, mut out] = [[0xaa; PAGE_BYTES]; 3];
            // SAFETY: the processor has the features.
            unsafe {
                let ((frames, bytes), narrow_frames) = (survey(page), Frames::of(page));
                prop_assert_eq!((frames.as_bytes(), bytes), (narrow_frames.as_bytes(), zeros::packed_bytes(page)));
                if bytes <= MAX_PACKED_PAGE_BYTES {
                    prop_assert_eq!([drop_zeros(page, &mut body), zeros::pack(page, &mut narrow_body)], [bytes; 2]);
                    prop_assert_eq!(&body[..bytes], &narrow_body[..bytes]);
                    for length in [bytes - cut, bytes + cut, bytes] {
                        let Some((masks, kept)) = body[..length].split_first_chunk() else { continue };
                        prop_assert_eq!(restore_zeros(masks, kept, &mut out), (length == bytes).then_some(()));
                    }
                    prop_assert!(out == *page);
                }
            }
        }
    }
}
