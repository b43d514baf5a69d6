//! CRC-32C for processors that multiply without carries in 256 bits, but not in 512. `crc-fast` uses only 128 on those,
//! which takes twice as long, and nearly as long as the kernel's copy of the same bytes.
//!
//! The multiplier and the CRC instruction work side by side, each on its own parts of a block. A CRC is linear, so the
//! parts' states add up once each has been moved past the bytes that follow it.

use std::arch::x86_64::*;

/// In each step the multiplier takes 64 bytes, and each of three runs of the CRC instruction takes 32.
const STEPS: usize = 51;
const FOLDED_BYTES: usize = 64 * STEPS;
const RUN_BYTES: usize = 32 * STEPS;
/// Just under 8 KiB.
const BLOCK_BYTES: usize = FOLDED_BYTES + 3 * RUN_BYTES;

/// Adds the whole blocks of `bytes` to `sum`, if this is the best way on this processor. Returns the sum and the rest.
#[inline]
pub(super) fn add(sum: u32, bytes: &[u8]) -> (u32, &[u8]) {
    if bytes.len() < BLOCK_BYTES || !is_possible() || is_x86_feature_detected!("avx512vl") {
        return (sum, bytes);
    }
    let (blocks, rest) = bytes.as_chunks();
    // SAFETY: the processor has the features.
    (!unsafe { add_blocks(!sum, blocks) }, rest)
}

fn is_possible() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("vpclmulqdq")
}

/// `x` to this power, modulo the polynomial, with the lowest power in the highest bit.
const fn power(mut exponent: usize) -> i64 {
    let mut remainder = 1 << 31;
    while exponent > 0 {
        (remainder, exponent) = ((remainder >> 1) ^ ((remainder & 1) * 0x82f6_3b78), exponent - 1);
    }
    remainder
}

#[target_feature(enable = "avx2,vpclmulqdq")]
fn add_blocks(state: u32, blocks: &[[u8; BLOCK_BYTES]]) -> u32 {
    // A product of reflected numbers comes out one bit low, and a remainder stands 32 bits above its message.
    let (low, high) = const { (power(512 + 31), power(512 - 33)) };
    let (past_step, past_run) = (_mm256_set_epi64x(high, low, high, low), const { power(8 * RUN_BYTES - 33) });
    let add_words = |state, bytes: &[u8]| {
        bytes.as_chunks().0.iter().fold(state, |state, word| _mm_crc32_u64(state, u64::from_le_bytes(*word)))
    };
    let skip_run = |state: u64| {
        let product = _mm_clmulepi64_si128(_mm_cvtsi64_si128(state.cast_signed()), _mm_cvtsi64_si128(past_run), 0);
        _mm_crc32_u64(0, _mm_cvtsi128_si64(product).cast_unsigned())
    };
    let mut state = u64::from(state);
    for block in blocks {
        let (mut lanes, mut runs) = ([_mm256_setzero_si256(); 2], [0; 3]);
        let mut carried = _mm256_set_epi64x(0, 0, 0, state.cast_signed());
        for step in 0..STEPS {
            for (lane, bytes) in lanes.iter_mut().zip(block[64 * step..].as_chunks::<32>().0) {
                let low = _mm256_clmulepi64_epi128(*lane, past_step, 0x00);
                let high = _mm256_clmulepi64_epi128(*lane, past_step, 0x11);
                let carried = std::mem::replace(&mut carried, _mm256_setzero_si256());
                *lane = _mm256_xor_si256(
                    _mm256_xor_si256(low, _mm256_xor_si256(zerocopy::transmute!(*bytes), carried)),
                    high,
                );
            }
            for (index, run) in runs.iter_mut().enumerate() {
                *run = add_words(*run, &block[FOLDED_BYTES + index * RUN_BYTES + 32 * step..][..32]);
            }
        }
        let folded: [u8; 64] = zerocopy::transmute!(lanes);
        state = runs.into_iter().fold(add_words(0, &folded), |state, run| skip_run(state) ^ run);
    }
    u32::try_from(state).expect("a 32-bit CRC")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_the_crate(bytes in prop::collection::vec(any::<u8>(), 3 * BLOCK_BYTES + 9), start in 0..9usize) {
            let (before, (blocks, rest)) = (crc_fast::crc32_iscsi(&bytes[..start]), bytes[start..].as_chunks());
            if is_possible() {
                // SAFETY: the processor has the features.
                let sum = !unsafe { add_blocks(!before, blocks) };
                prop_assert_eq!(sum, crc_fast::crc32_iscsi(&bytes[..bytes.len() - rest.len()]));
            }
        }
    }
}
