//! What is fetched around a load that no runahead slice foresaw.
//!
//! Such loads are mostly a callee's sweep through one block, as when a table is rehashed. So a miss fetches a little around
//! itself, and a second miss near that one fetches the whole block. Where blocks are too small or too large for that, runs
//! grow instead.

use std::cell::Cell;
use std::ops::Range;

use farside_abi::{LINE_BYTES, SECTOR_BYTES};

use crate::Cache;

/// The program's block around an address, looking back so many bytes for its start. It takes no lock, and is only a hint.
pub type BlockAround = fn(address: usize, reach_bytes: usize) -> Option<Range<usize>>;

const FIRST_RUN_BYTES: usize = 512;
const GROWTH: usize = 4;
const MOST_GROWN_BYTES: usize = 64 << 10;
/// A run takes at most this fraction of the ways.
const RING_DIVISOR: usize = 16;
/// So many runs are followed at once: a table's rehash reads its control bytes forwards and its buckets backwards.
const RUNS: usize = 4;

thread_local! {
    /// The start and the end of what this thread's latest misses fetched, the newest first.
    static RECENT: Cell<[(usize, usize); RUNS]> = const { Cell::new([(0, 0); RUNS]) };
}

impl Cache {
    /// Says how to find the program's blocks. Only the first call counts.
    pub fn know_blocks(&self, block_around: BlockAround) {
        self.sectors.block_around.get_or_init(|| block_around);
    }

    pub(super) fn most_run_bytes(&self) -> usize {
        self.sectors.table.ring.len() / RING_DIVISOR * SECTOR_BYTES
    }

    /// What to fetch for a miss.
    pub(super) fn run_around(&self, address: usize) -> Range<usize> {
        let mut recent = RECENT.get();
        let is_near = |&(start, end): &(usize, usize)| (start - (end - start)..end + (end - start)).contains(&address);
        let earlier = recent.iter().position(is_near);
        let run = match earlier.map(|index| recent[index]) {
            Some((start, end)) if !(start..end).contains(&address) => self.run_after(start..end, address),
            _ => address - FIRST_RUN_BYTES / 2..address + FIRST_RUN_BYTES / 2,
        };
        recent[..=earlier.unwrap_or(RUNS - 1)].rotate_right(1);
        recent[0] = (run.start, run.end);
        RECENT.set(recent);
        let line = address - address % LINE_BYTES;
        run.start.max(line)..run.end.min(line + LINE_BYTES)
    }

    /// The same for one that carries on from an earlier run.
    fn run_after(&self, earlier: Range<usize>, address: usize) -> Range<usize> {
        let most_bytes = self.most_run_bytes();
        let bytes = (GROWTH * earlier.len()).min(MOST_GROWN_BYTES).min(most_bytes);
        let block = self.sectors.block_around.get().and_then(|block_around| block_around(address, most_bytes));
        match block.filter(|block| (FIRST_RUN_BYTES..=most_bytes).contains(&block.len())) {
            Some(block) if block.contains(&earlier.start.midpoint(earlier.end)) => block,
            Some(_) if earlier.len() > MOST_GROWN_BYTES => address - FIRST_RUN_BYTES / 2..address + FIRST_RUN_BYTES / 2,
            _ if address < earlier.start => address + SECTOR_BYTES - bytes..address + SECTOR_BYTES,
            _ => address..address + bytes,
        }
    }
}
