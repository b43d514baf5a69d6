//! Notices when a twin sweeps through a line. A line that is fetched whole costs a fifth as much for each byte as its sectors
//! do, and the real run then uses it in place.

use farside_abi::{LINE_BYTES, SECTOR_BYTES};

/// This many lines are watched at once. A random access to another line may take a sweep's place, but only a young one's.
pub(super) const WATCHED_LINES: usize = 256;
/// A run is a sweep once its sectors have cost as much as the line would. It may skip this much at each step.
const SWEEP_BYTES: usize = 256 << 10;
const GAP_BYTES: usize = 4 * SECTOR_BYTES;

/// Sectors that were touched one after another. Passes go over them again, which changes nothing.
#[derive(Clone, Copy, Default)]
struct Run {
    low: usize,
    high: usize,
    /// How many touches elsewhere it outlasts.
    strength: usize,
}

/// Mapping a line costs about as much as fetching this many of its sectors in small rounds.
const CROWDED_SECTORS: usize = SWEEP_BYTES / GAP_BYTES;

/// Finds the lines that draw so many of a thread's misses within about two windows, in whatever order, that they are cheaper whole.
/// A loop over a graph's communities drifts through its edges in that way.
pub(super) struct Crowds([(usize, usize); WATCHED_LINES]);

impl Crowds {
    pub fn new() -> Self {
        Self([(0, 0); WATCHED_LINES])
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
        let (line, misses) = &mut self.0[sector / LINE_BYTES % WATCHED_LINES];
        if *misses == 0 {
            *line = sector / LINE_BYTES;
        }
        *misses = if *line == sector / LINE_BYTES { *misses + 1 } else { *misses - 1 };
        *misses >= CROWDED_SECTORS && std::mem::take(misses) > 0
    }
}

pub(super) struct Sweeps([Run; WATCHED_LINES]);

impl Sweeps {
    pub fn new() -> Self {
        Self([Run::default(); WATCHED_LINES])
    }

    /// Notes a touch. If that makes a sweep, returns the address of the line that the sweep will come to next.
    #[inline(always)]
    pub fn touch(&mut self, sector: usize) -> Option<usize> {
        let run = &mut self.0[sector / LINE_BYTES % WATCHED_LINES];
        let bytes = run.high - run.low;
        if sector.wrapping_sub(run.low.wrapping_sub(GAP_BYTES)) > bytes + 2 * GAP_BYTES {
            match run.strength.checked_sub(1) {
                Some(strength) => run.strength = strength,
                None => *run = Run { low: sector, high: sector, strength: 0 },
            }
            return None;
        }
        let next = if sector < run.low { sector - LINE_BYTES } else { sector + LINE_BYTES };
        *run = Run {
            low: run.low.min(sector),
            high: run.high.max(sector),
            strength: (run.strength + 2).min(WATCHED_LINES),
        };
        (bytes < SWEEP_BYTES && run.high - run.low >= SWEEP_BYTES).then_some(next)
    }
}
