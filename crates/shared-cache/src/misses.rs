//! Loads that no runahead slice predicted, and what is fetched around them.
//!
//! Such loads are mostly a callee's sweep through one heap block, as when a table is rehashed. So a miss fetches a little
//! around itself, and a second miss near that one fetches the whole block. Where blocks are too small or too large for
//! that, [`Runs`] grow instead. Misses that are near each other, but not in a row, are [`Clusters`].

use std::cell::{Cell, RefCell};
use std::ops::Range;

use farside_abi::{LINE_BYTES, SECTOR_BYTES};
use farside_governor::runs::{Clusters, NEIGHBOURHOOD_BYTES, Runs};

use crate::SharedCache;
use crate::owner::{Lenders, Lines};
use crate::ring::RING_DIVISOR;
use crate::runahead::Want;

/// Finds the program's heap block around an address, looking back `reach_bytes` for its start. It takes no lock, and is only
/// a hint.
pub type BlockAround = fn(address: usize, reach_bytes: usize) -> Option<Range<usize>>;

/// What a first miss fetches, and the most that a run grows to without a block to go by.
const FIRST_RUN_BYTES: usize = 512;
const MAX_GROWN_BYTES: usize = 64 << 10;
/// A long run is requested in pieces, so that lenders work on one while the next is given its ways.
const REQUEST_SECTORS: usize = 768;

thread_local! {
    static RUNS: Cell<Runs> = const { Cell::new(Runs::NONE) };
    static CLUSTERS: RefCell<Clusters> = const { RefCell::new(Clusters::NONE) };
    static MISSES: Cell<usize> = const { Cell::new(0) };
}

/// How often this thread has had to wait for sectors that nobody had asked for.
#[inline]
pub fn own_sector_misses() -> usize {
    MISSES.get()
}

/// The parts of a range that each lie in one aligned unit.
#[inline]
pub(crate) fn pieces(range: Range<usize>, unit_bytes: usize) -> impl DoubleEndedIterator<Item = Range<usize>> {
    let units = range.start / unit_bytes..range.end.div_ceil(unit_bytes);
    units.map(move |unit| range.start.max(unit * unit_bytes)..range.end.min((unit + 1) * unit_bytes))
}

impl<L: Lines, B: Lenders> SharedCache<L, B> {
    /// Says how to find the program's heap blocks. Only the first call counts.
    pub fn set_block_finder(&self, block_around: BlockAround) {
        self.block_around.get_or_init(|| block_around);
    }

    pub(crate) fn most_run_bytes(&self) -> usize {
        self.sectors.table.ring.len() / RING_DIVISOR * SECTOR_BYTES
    }

    /// What to fetch for a miss.
    pub(crate) fn run_around(&self, address: usize) -> Range<usize> {
        let (mut runs, most_bytes) = (RUNS.get(), self.most_run_bytes());
        let earlier = runs.continued_by(address).filter(|earlier| !earlier.contains(&address));
        let grown = runs.missed(&(address..address + 1), &(0..usize::MAX), most_bytes.min(MAX_GROWN_BYTES) - 1);
        let continued = earlier.and_then(|earlier| {
            let block = self.block_around.get().and_then(|block_around| block_around(address, most_bytes));
            match block.filter(|block| (FIRST_RUN_BYTES..=most_bytes).contains(&block.len())) {
                Some(block) if block.contains(&earlier.start.midpoint(earlier.end)) => Some(block),
                // The earlier run was a whole block, and this is the next one.
                Some(_) if earlier.len() > MAX_GROWN_BYTES => None,
                _ => Some(grown),
            }
        });
        let run = continued.unwrap_or_else(|| {
            let start = address - address % NEIGHBOURHOOD_BYTES;
            match CLUSTERS.with(|clusters| clusters.try_borrow_mut().is_ok_and(|mut clusters| clusters.missed(address)))
            {
                true => start..start + NEIGHBOURHOOD_BYTES,
                false => address - FIRST_RUN_BYTES / 2..address + FIRST_RUN_BYTES / 2,
            }
        });
        runs.fetched_instead(&run);
        RUNS.set(runs);
        let line = address - address % LINE_BYTES;
        run.start.max(line)..run.end.min(line + LINE_BYTES)
    }

    /// Fetches a range, and waits for it.
    #[cold]
    pub(crate) fn demand(&self, range: Range<usize>) {
        let lenders = self.sectors.lenders;
        lenders.count_miss(|| {
            let wants: Vec<_> = pieces(range, SECTOR_BYTES).map(|piece| Want::insist(piece.start)).collect();
            let mut tickets = Vec::new();
            let count: usize = wants.chunks(REQUEST_SECTORS).map(|wants| self.fetch_sectors(wants, &mut tickets)).sum();
            tickets.into_iter().for_each(|ticket| lenders.finish(ticket));
            MISSES.set(MISSES.get() + usize::from(count > 0));
            count * SECTOR_BYTES
        });
    }
}
