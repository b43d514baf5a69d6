//! Notices when strands wander through most of a neighbourhood, one sector in each turn, as along the linked edges of vertices that were
//! added together. It is then fetched whole after its first few misses. Some neighbourhoods never are, and show whether that pays.

use std::ops::Range;

use farside_abi::{INDEX_FACTOR, SECTOR_BYTES};
use farside_governor::runs::NEIGHBOURHOOD_BYTES;

/// So many are watched at once. The first thirty-second of those are the samples.
const WATCHED: usize = 512;
/// A neighbourhood is fetched at this miss.
const SUSPICIOUS_MISSES: u32 = 3;
/// That costs about as much as this many turns.
const PRICE_TURNS: i32 = 24;

pub(super) struct Dense {
    /// Each one's number, and a bit for each sector that has been missed.
    watched: [(usize, u128); WATCHED],
    /// The turns that fetching the samples would lately have saved, less its price.
    gain: i32,
}

impl Dense {
    pub fn new() -> Self {
        Self { watched: [(0, 0); WATCHED], gain: 0 }
    }

    /// Notes a miss, and returns what to fetch with it.
    #[inline]
    pub fn note(&mut self, sector: usize) -> Option<Range<usize>> {
        let number = sector / NEIGHBOURHOOD_BYTES;
        let place = number.wrapping_mul(INDEX_FACTOR) >> (usize::BITS - WATCHED.ilog2());
        let (watched, bit) = (&mut self.watched[place], 1 << (sector % NEIGHBOURHOOD_BYTES / SECTOR_BYTES));
        let earlier = if watched.0 == number { watched.1 } else { 0 };
        *watched = (number, earlier | bit);
        let beyond =
            (earlier != 0 && earlier & bit == 0).then(|| watched.1.count_ones())?.checked_sub(SUSPICIOUS_MISSES)?;
        if place < WATCHED / 32 {
            self.gain =
                (self.gain + if beyond == 0 { -PRICE_TURNS } else { 1 }).clamp(-8 * PRICE_TURNS, 16 * PRICE_TURNS);
            return None;
        }
        (beyond == 0 && self.gain > 0).then(|| number * NEIGHBOURHOOD_BYTES..(number + 1) * NEIGHBOURHOOD_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_neighbourhoods_that_are_mostly_used_are_fetched() {
        let fetched = |used: usize| {
            let mut dense = Dense::new();
            let sector =
                |miss: usize| miss / used * NEIGHBOURHOOD_BYTES + miss * 37 * SECTOR_BYTES % NEIGHBOURHOOD_BYTES;
            (0..1000 * used).filter_map(|miss| dense.note(sector(miss))).count()
        };
        assert_eq!(fetched(12), 0);
        assert!(fetched(100) > 900);
    }
}
