//! Zero suppression, for records of any size: padding, short strings in long fields, small numbers in wide ones.
//!
//! ```text
//! body:  a bit for each 32-bit word of the page, set if it is not zero | those words
//! ```
//!
//! One permutation moves eight words. A bit for each byte would leave about as much of typical records, as its masks take an
//! eighth of the page, and would need four times the instructions.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::{PAGE_BYTES, Page};

pub(super) const WORD_BYTES: usize = size_of::<u32>();
const VECTOR_BYTES: usize = size_of::<__m256i>();
/// A vector's mask is a byte.
pub(super) const MASK_BYTES: usize = PAGE_BYTES / VECTOR_BYTES;
/// The vectors whose masks make up 64 bits.
const GROUP_BYTES: usize = 8 * VECTOR_BYTES;

type Vector = [u8; VECTOR_BYTES];
pub(super) type Masks = [u8; MASK_BYTES];
/// For each word of the result, the word that it is taken from. A negative one stands for a zero.
type Order = [i8; VECTOR_BYTES / WORD_BYTES];

/// For each mask, the orders that move its words to the front, and back again.
static ORDERS: ([Order; 256], [Order; 256]) = {
    let (mut squeezes, mut spreads, mut mask) = ([[-1; _]; 256], [[-1; _]; 256], 0);
    while mask < 256 {
        let (mut word, mut kept) = (0_u8, 0_u8);
        while word < 8 {
            if mask >> word & 1 == 1 {
                squeezes[mask][kept as usize] = word.cast_signed();
                spreads[mask][word as usize] = kept.cast_signed();
                kept += 1;
            }
            word += 1;
        }
        mask += 1;
    }
    (squeezes, spreads)
};

#[target_feature(enable = "avx2")]
pub(super) fn packed_bytes(page: &Page) -> usize {
    let count = |counts, &bytes| _mm256_sub_epi32(counts, zeros_of(bytes));
    let counts: [u32; 8] = transmute!(page.as_chunks().0.iter().fold(_mm256_setzero_si256(), count));
    MASK_BYTES + PAGE_BYTES - WORD_BYTES * counts.iter().sum::<u32>() as usize
}

/// Returns [`packed_bytes`], which must leave a vector of the body spare.
#[target_feature(enable = "avx2,popcnt")]
pub(super) fn pack(page: &Page, body: &mut Page) -> usize {
    let mut end = MASK_BYTES;
    for (index, &bytes) in page.as_chunks().0.iter().enumerate() {
        let mask = !_mm256_movemask_ps(_mm256_castsi256_ps(zeros_of(bytes))).to_le_bytes()[0];
        body[index] = mask;
        let kept: Vector =
            transmute!(_mm256_permutevar8x32_epi32(transmute!(bytes), widen(ORDERS.0[usize::from(mask)])));
        // The bound is never reached. It spares a check and its branch.
        body[end.min(PAGE_BYTES - VECTOR_BYTES)..][..VECTOR_BYTES].copy_from_slice(&kept);
        end += WORD_BYTES * mask.count_ones() as usize;
    }
    end
}

/// `None` unless `kept` has just one word for each bit of the masks.
pub(super) fn unpack_words(masks: &Masks, kept: &[u8], page: &mut Page) -> Option<()> {
    let mut kept = kept.chunks(WORD_BYTES);
    for (at, word) in page.as_chunks_mut().0.iter_mut().enumerate() {
        *word = if masks[at / 8] >> (at % 8) & 1 == 1 { kept.next()?.try_into().ok()? } else { [0; WORD_BYTES] };
    }
    kept.next().is_none().then_some(())
}

/// What [`unpack_words`] does, eight words at a time.
#[target_feature(enable = "avx2,popcnt")]
pub(super) fn unpack_vectors(masks: &Masks, kept: &[u8], page: &mut Page) -> Option<()> {
    let count = |word: &[u8; 8]| u64::from_le_bytes(*word).count_ones() as usize;
    if WORD_BYTES * masks.as_chunks().0.iter().map(count).sum::<usize>() != kept.len() {
        return None;
    }
    // Whole vectors are read, so the last words need room behind them.
    let (tail_start, mut tail, mut end) = (kept.len().saturating_sub(GROUP_BYTES), [0; 2 * GROUP_BYTES], 0);
    tail[..kept.len() - tail_start].copy_from_slice(&kept[tail_start..]);
    for (group, masks) in page.as_chunks_mut::<GROUP_BYTES>().0.iter_mut().zip(masks.as_chunks::<8>().0) {
        let words: &[u8; GROUP_BYTES] = kept[end..].first_chunk().or_else(|| tail[end - tail_start..].first_chunk())?;
        let bits = u64::from_le_bytes(*masks);
        for (index, bytes) in group.as_chunks_mut::<VECTOR_BYTES>().0.iter_mut().enumerate() {
            // Each vector finds its words by itself, so that none waits for the one before.
            let start = WORD_BYTES * (bits & ((1 << (8 * index)) - 1)).count_ones() as usize;
            let order = widen(ORDERS.1[usize::from(masks[index])]);
            // SAFETY: the vectors before this one have taken at most their own length of the group.
            let spread =
                _mm256_permutevar8x32_epi32(unsafe { _mm256_loadu_si256(words.as_ptr().add(start).cast()) }, order);
            *bytes = transmute!(_mm256_andnot_si256(_mm256_srai_epi32::<31>(order), spread));
        }
        end += WORD_BYTES * count(masks);
    }
    Some(())
}

/// All ones for each word that is zero.
#[target_feature(enable = "avx2")]
fn zeros_of(bytes: Vector) -> __m256i {
    _mm256_cmpeq_epi32(transmute!(bytes), _mm256_setzero_si256())
}

#[target_feature(enable = "avx2")]
fn widen(order: Order) -> __m256i {
    _mm256_cvtepi8_epi32(_mm_cvtsi64_si128(transmute!(order)))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::packing::tests::records;
    use crate::packing::{MAX_PACKED_PAGE_BYTES, is_supported};

    proptest! {
        #[test]
        fn every_kind_of_processor_has_the_same_format(data in records(), cut in 1..40_usize) {
            let Some(page) = data.first_chunk().filter(|_| is_supported()) else { return Ok(()) };
            let [mut body, mut out, mut other_out] = [[0xaa; PAGE_BYTES]; 3];
            // SAFETY: the processor has the features.
            unsafe {
                let bytes = packed_bytes(page);
                if bytes <= MAX_PACKED_PAGE_BYTES {
                    prop_assert_eq!(pack(page, &mut body), bytes);
                    for length in [bytes - cut, bytes + cut, bytes] {
                        let Some((masks, kept)) = body[..length].split_first_chunk() else { continue };
                        let results = [unpack_vectors(masks, kept, &mut out), unpack_words(masks, kept, &mut other_out)];
                        prop_assert_eq!(results, [(length == bytes).then_some(()); 2]);
                    }
                    prop_assert!([out, other_out] == [*page; 2]);
                }
            }
        }
    }
}
