//! The exact bytes that a scatter writes, by which [turns](super::turns) tell that two scatters over the same lines are apart.
//!
//! Threads that fill their own rows of one table interleave in every line, and often in one sector, but share no byte.

use farside_abi::SECTOR_BYTES;
use rustc_hash::FxHashMap;

use crate::address::narrow;

/// The size of a filter, for each element. So about one sector in this many passes it by chance.
const FILTER_BITS_PER_ELEMENT: usize = 16;
/// The most sectors that are compared byte by byte, which bounds the memory for that. Scatters that share more count as overlapping.
const MAX_SUSPECTS: usize = 14 << 10;

const _: () = assert!(SECTOR_BYTES == u64::BITS as usize, "a word has a bit for each byte of a sector");

/// A copy of a scatter's offsets and mask, which may outlast the scatter.
pub(crate) struct Footprint {
    width: usize,
    offsets: Box<[u32]>,
    /// A bit for each byte of each element, the first in the lowest bit. Without it, every byte is written.
    mask: Option<Box<[u8]>>,
}

/// The part of an element that lies in one sector of the slab.
struct Piece {
    sector: u32,
    /// Where it starts in that sector, and in the mask.
    first_byte: usize,
    first_bit: usize,
    bytes: usize,
}

impl Footprint {
    pub fn new(width: usize, offsets: &[u32], mask: Option<&[u8]>) -> Self {
        Self { width, offsets: offsets.into(), mask: mask.map(Box::from) }
    }

    /// Whether it is certain that no byte is written by both.
    pub fn is_apart_from(&self, other: &Self) -> bool {
        // A filter of this one's sectors leaves few of the other's to be looked at closely.
        let bits = (FILTER_BITS_PER_ELEMENT * self.offsets.len()).next_power_of_two().max(u64::BITS as usize);
        let bit_of = |piece: &Piece| piece.sector as usize & (bits - 1);
        let mut filter = vec![0_u64; bits / 64];
        self.for_each_piece(|piece| filter[bit_of(&piece) / 64] |= 1 << (bit_of(&piece) % 64));

        let mut suspects = FxHashMap::<u32, u64>::default();
        other.for_each_piece(|piece| {
            if filter[bit_of(&piece) / 64] >> (bit_of(&piece) % 64) & 1 != 0 && suspects.len() < MAX_SUSPECTS {
                *suspects.entry(piece.sector).or_default() |= other.written_bytes(&piece);
            }
        });
        if suspects.is_empty() || suspects.len() == MAX_SUSPECTS {
            return suspects.is_empty();
        }

        let mut is_apart = true;
        self.for_each_piece(|piece| {
            is_apart &= suspects.get(&piece.sector).is_none_or(|theirs| theirs & self.written_bytes(&piece) == 0);
        });
        is_apart
    }

    #[inline(always)]
    fn for_each_piece(&self, mut visit: impl FnMut(Piece)) {
        for (element, &offset) in self.offsets.iter().enumerate() {
            let mut done = 0;
            while done < self.width {
                let at = offset as usize + done;
                let (sector, first_byte) = (narrow(at / SECTOR_BYTES), at % SECTOR_BYTES);
                let bytes = (self.width - done).min(SECTOR_BYTES - first_byte);
                visit(Piece { sector, first_byte, first_bit: element * self.width + done, bytes });
                done += bytes;
            }
        }
    }

    /// A bit for each byte of its sector that a piece writes.
    fn written_bytes(&self, piece: &Piece) -> u64 {
        let mut written = u64::MAX >> (SECTOR_BYTES - piece.bytes);
        if let Some(mask) = &self.mask {
            let covering = &mask[piece.first_bit / 8..(piece.first_bit + piece.bytes).div_ceil(8)];
            let bits = covering.iter().rev().fold(0_u128, |bits, &byte| bits << 8 | u128::from(byte));
            written =
                u64::try_from(bits >> (piece.first_bit % 8) & u128::from(written)).expect("it has been cut to a word");
        }
        written << piece.first_byte
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// A scatter, and each byte that it writes.
    fn random_scatter(random: &mut fastrand::Rng) -> (Footprint, BTreeSet<usize>) {
        let width = random.choice([1, 4, 7, 24, 64, 200]).unwrap();
        let offsets: Vec<_> = (0..random.usize(..6)).map(|_| random.u32(..1500) + 4096 * random.u32(..2)).collect();
        let mask: Vec<_> = (0..(offsets.len() * width).div_ceil(8)).map(|_| 1 << random.u8(..8)).collect();
        let mask = random.bool().then_some(&mask[..]);
        let bits = (0..offsets.len() * width).filter(|bit| mask.is_none_or(|mask| mask[bit / 8] >> (bit % 8) & 1 != 0));
        let bytes = bits.map(|bit| offsets[bit / width] as usize + bit % width).collect();
        (Footprint::new(width, &offsets, mask), bytes)
    }

    #[test]
    fn two_scatters_are_apart_exactly_if_they_share_no_byte() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let ((one, its_bytes), (other, others_bytes)) = (random_scatter(&mut random), random_scatter(&mut random));
            assert_eq!(one.is_apart_from(&other), its_bytes.is_disjoint(&others_bytes));
        }
    }

    #[test]
    fn an_overlap_is_seen_behind_more_shared_sectors_than_are_compared() {
        let cells = |within| (0..=narrow(MAX_SUSPECTS)).map(|sector: u32| sector * 64 + within).collect::<Vec<_>>();
        let (own, mut others) = (cells(0), cells(8));
        others[MAX_SUSPECTS] = own[MAX_SUSPECTS];
        assert!(!Footprint::new(8, &own, None).is_apart_from(&Footprint::new(8, &others, None)));
    }
}
