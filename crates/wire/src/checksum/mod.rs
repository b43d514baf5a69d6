//! CRC-32C, in pieces, so that each piece can be summed while it is still in the processor's cache.

#[cfg(target_arch = "x86_64")]
mod fused;

use crc_fast::{CrcAlgorithm, Digest};

/// The checksum of the bytes added so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checksum(u32);

impl Checksum {
    /// The checksum of `bytes` alone.
    pub fn of(bytes: &[u8]) -> Self {
        let mut sum = Self::default();
        sum.add(bytes);
        sum
    }

    /// Appends `bytes` to what is summed.
    pub fn add(&mut self, bytes: &[u8]) {
        #[cfg(target_arch = "x86_64")]
        let bytes = {
            let (sum, rest) = fused::add(self.0, bytes);
            self.0 = sum;
            rest
        };
        if self.0 == 0 {
            // Zero is the sum of nothing, and a CRC has no other state than its sum.
            self.0 = crc_fast::crc32_iscsi(bytes);
        } else if !bytes.is_empty() {
            let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, u64::from(!self.0));
            digest.update(bytes);
            self.0 = u32::try_from(digest.finalize()).expect("a 32-bit CRC");
        }
    }

    /// The sum, as it is sent.
    pub fn value(self) -> u32 {
        self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_sum_like_the_whole() {
        assert_eq!(Checksum::of(b"123456789").value(), 0xe306_9283);
        let bytes: Vec<u8> = (0..=255).cycle().take(50_000).collect();
        for piece_bytes in [1, 7, 64, 300, 4999, 20_000] {
            let mut sum = Checksum::default();
            bytes.chunks(piece_bytes).for_each(|piece| sum.add(piece));
            assert_eq!(sum, Checksum::of(&bytes));
        }
    }
}
