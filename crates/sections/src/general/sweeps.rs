//! Notices when a twin sweeps through a line. A line that is fetched whole costs less than an eighth of its sectors
//! do, and the real run then uses it in place. So a loop that skips most rows, such as those of other threads' keys, still sweeps.

use farside_abi::{LINE_BYTES, PAGE_BYTES, SECTOR_BYTES};

/// This many lines are watched at once. A random access to another line may take a sweep's place, but only a young one's.
const WATCHED: usize = 256;
/// A run is a sweep once it is this long, if it has touched one sector in so many. It may skip a page at each step.
const SWEEP_BYTES: usize = 256 << 10;
const SPARSEST: usize = 8;

/// Sectors that were touched one after another. Passes go over them again, which changes nothing.
#[derive(Clone, Copy, Default)]
struct Run {
    low: usize,
    high: usize,
    sectors: usize,
    /// How many touches elsewhere it outlasts.
    strength: usize,
}

/// Mapping a line costs about as much as fetching this many of its sectors.
const CROWDED_SECTORS: usize = LINE_BYTES / SECTOR_BYTES / SPARSEST / 4;

/// Finds the lines that draw so many of a thread's misses within about two windows, in whatever order, that they are cheaper whole.
/// A loop over a graph's communities drifts through its edges in that way.
pub(super) struct Crowds([(usize, usize); WATCHED]);

impl Crowds {
    pub fn new() -> Self {
        Self([(0, 0); WATCHED])
    }

    /// A pass has used this much of its room.
    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it is a part of the count")]
    pub fn fade(&mut self, fullness: f64) {
        let kept = 1.0 / (1.0 + fullness);
        self.0.iter_mut().for_each(|(_, misses)| *misses = (*misses as f64 * kept) as usize);
    }

    /// Notes a miss, and says whether to map its line.
    #[inline]
    pub fn note(&mut self, sector: usize) -> bool {
        let (line, misses) = &mut self.0[sector / LINE_BYTES % WATCHED];
        if *misses == 0 {
            *line = sector / LINE_BYTES;
        }
        *misses = if *line == sector / LINE_BYTES { *misses + 1 } else { *misses - 1 };
        *misses >= CROWDED_SECTORS && std::mem::take(misses) > 0
    }
}

pub(super) struct Sweeps([Run; WATCHED]);

impl Sweeps {
    pub fn new() -> Self {
        Self([Run::default(); WATCHED])
    }

    /// Notes a touch. If that makes a sweep, returns the address of the line that the sweep will come to next.
    #[inline(always)]
    pub fn touch(&mut self, sector: usize) -> Option<usize> {
        let run = &mut self.0[sector / LINE_BYTES % WATCHED];
        let bytes = run.high - run.low;
        if sector.wrapping_sub(run.low.wrapping_sub(PAGE_BYTES)) > bytes + 2 * PAGE_BYTES {
            match run.strength.checked_sub(1) {
                Some(strength) => run.strength = strength,
                None => *run = Run { low: sector, high: sector, sectors: 1, strength: 0 },
            }
            return None;
        }
        let next = if sector < run.low { sector - LINE_BYTES } else { sector + LINE_BYTES };
        let (low, high) = (run.low.min(sector), run.high.max(sector));
        let sectors = run.sectors + usize::from(high - low > bytes);
        *run = Run { low, high, sectors, strength: (run.strength + 2).min(WATCHED) };
        (bytes < SWEEP_BYTES && (SWEEP_BYTES..=sectors * SPARSEST * SECTOR_BYTES).contains(&(high - low)))
            .then_some(next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_that_skips_rows_sweeps_unless_its_sectors_cost_less() {
        let sweeps = |most_skipped: usize| {
            let (mut sweeps, mut random, mut sector) = (Sweeps::new(), fastrand::Rng::with_seed(1), 8 * LINE_BYTES);
            std::iter::from_fn(|| {
                sector += random.usize(1..=most_skipped) * SECTOR_BYTES;
                (sector < 9 * LINE_BYTES).then(|| sweeps.touch(sector))
            })
            .flatten()
            .count()
        };
        assert_eq!([1, 10, 30].map(sweeps), [1, 1, 0]);
    }
}
