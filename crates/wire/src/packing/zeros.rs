//! Zero-byte suppression, for records of any size: padding, short strings in long fields, small numbers in wide ones.
//!
//! ```text
//! body:  a bit for each byte of the page, set if it is not zero | those bytes
//! ```

use std::arch::x86_64::*;

use zerocopy::{transmute, transmute_mut, transmute_ref};

use super::{PAGE_BYTES, Page};

const WORD_BYTES: usize = 8;
const MASK_BYTES: usize = PAGE_BYTES / WORD_BYTES;

type Word = [u8; WORD_BYTES];

/// For each mask of a word's bytes, the shuffles that move those bytes to the front, and back again.
static SHUFFLES: ([Word; 256], [Word; 256]) = {
    /// In a shuffle, this stands for a zero.
    const NONE: Word = [0x80; WORD_BYTES];
    let (mut squeezes, mut spreads, mut mask) = ([NONE; 256], [NONE; 256], 0);
    while mask < 256 {
        let (mut byte, mut kept) = (0_u8, 0_u8);
        while byte < 8 {
            if mask >> byte & 1 == 1 {
                (squeezes[mask][kept as usize], spreads[mask][byte as usize]) = (byte, kept);
                kept += 1;
            }
            byte += 1;
        }
        mask += 1;
    }
    (squeezes, spreads)
};

#[target_feature(enable = "avx2,popcnt")]
pub(super) fn packed_bytes(page: &Page) -> usize {
    MASK_BYTES + page.as_chunks().0.iter().map(|&bytes| mask_of(bytes).count_ones() as usize).sum::<usize>()
}

/// Returns [`packed_bytes`], which must leave a word of the body spare.
#[target_feature(enable = "avx2,popcnt")]
pub(super) fn pack(page: &Page, body: &mut Page) -> usize {
    let (groups, mut end): (&[[Word; 4]; MASK_BYTES / 4], _) = (transmute_ref!(page), MASK_BYTES);
    for (index, words) in groups.iter().enumerate() {
        let masks = mask_of(transmute!(*words)).to_le_bytes();
        body[4 * index..][..4].copy_from_slice(&masks);
        for (&word, mask) in words.iter().zip(masks) {
            // The bound is never reached. It spares a check and its branch.
            let at = end.min(PAGE_BYTES - WORD_BYTES);
            body[at..at + WORD_BYTES].copy_from_slice(&shuffle(word, SHUFFLES.0[usize::from(mask)]));
            end += mask.count_ones() as usize;
        }
    }
    end
}

/// `None` if the body is not one that [`pack`] makes.
#[target_feature(enable = "avx2,popcnt")]
pub(super) fn unpack(body: &[u8], page: &mut Page) -> Option<()> {
    let (masks, kept) = body.split_first_chunk::<MASK_BYTES>()?;
    // Whole words are read, so the last bytes need room behind them.
    let mut padded = [0; PAGE_BYTES + WORD_BYTES];
    padded.get_mut(..kept.len())?.copy_from_slice(kept);
    let (words, mut end): (&mut [Word; MASK_BYTES], _) = (transmute_mut!(page), 0);
    for (word, &mask) in words.iter_mut().zip(masks) {
        // No more than a word is taken for each, so the remainder changes nothing. It spares a check and its branch.
        *word = shuffle(*padded[end % PAGE_BYTES..].first_chunk()?, SHUFFLES.1[usize::from(mask)]);
        end += mask.count_ones() as usize;
    }
    (end == kept.len()).then_some(())
}

#[target_feature(enable = "avx2")]
fn mask_of(bytes: [u8; 32]) -> u32 {
    !_mm256_movemask_epi8(_mm256_cmpeq_epi8(transmute!(bytes), _mm256_setzero_si256())).cast_unsigned()
}

#[target_feature(enable = "avx2")]
fn shuffle(word: Word, order: Word) -> Word {
    let vector = |word: Word| _mm_cvtsi64_si128(i64::from_le_bytes(word));
    _mm_cvtsi128_si64(_mm_shuffle_epi8(vector(word), vector(order))).to_le_bytes()
}
