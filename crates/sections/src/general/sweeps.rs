//! Notices when a twin sweeps through a line. A line that is fetched whole costs a fifth as much for each byte as its sectors
//! do, and the real run then uses it in place.

use farside_abi::{LINE_BYTES, SECTOR_BYTES};

/// This many lines are watched at once. A random access to another line may take a sweep's place, but only a young one's.
const WATCHED: usize = 256;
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
        if sector.wrapping_sub(run.low.wrapping_sub(GAP_BYTES)) > bytes + 2 * GAP_BYTES {
            match run.strength.checked_sub(1) {
                Some(strength) => run.strength = strength,
                None => *run = Run { low: sector, high: sector, strength: 0 },
            }
            return None;
        }
        let next = if sector < run.low { sector - LINE_BYTES } else { sector + LINE_BYTES };
        *run = Run { low: run.low.min(sector), high: run.high.max(sector), strength: (run.strength + 2).min(WATCHED) };
        (bytes < SWEEP_BYTES && run.high - run.low >= SWEEP_BYTES).then_some(next)
    }
}
