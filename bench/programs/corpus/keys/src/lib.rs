//! Skewed keys for the Rust programs, on top of what the benchmark jobs share.

use common::{below, mix};

/// Maps uniform random bits to `0..bound` by Zipf(0.75): the rank's fourth root is uniform.
#[inline]
pub fn skewed(bits: u64, bound: usize) -> usize {
    let square = |x: u64| ((u128::from(x) * u128::from(x)) >> 64) as u64;
    let rank = below(square(square(bits)), bound);
    // A prime stride spreads the popular keys.
    (rank + 1).wrapping_mul(2_654_435_761) % bound
}

/// The digest of a pair. Wrapping sums of these ignore the order of the pairs.
#[inline]
pub fn digest_pair(a: u64, b: u64) -> u64 {
    mix(mix(a) ^ b)
}
