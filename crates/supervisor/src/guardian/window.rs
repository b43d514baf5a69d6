//! A *window*: the file in memory through which forked children read their snapshots. Siblings whose snapshots agree share one.
//!
//! **Invariant: all who map a window have the same heap and [`Listing`],** so what is read for one is right for all, and secret from none.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use farside_abi::{FAR_BASE, FAR_RANGE};
use farside_shelter::Kept;
use rangemap::RangeSet;
use rustix::fs::FallocateFlags;

use super::heap::Listing;
use super::rereads::Rereads;

/// A window that holds all that its readers need looks like one that nobody reads. So once it has not been filled for this long, it is
/// cut by a MiB, and by twice as much after each further step. A reader misses the first cuts, and thereby ends them.
const RESTING_TIME: Duration = Duration::from_secs(1);
const CUTTING_STEP: Duration = Duration::from_millis(250);

pub(super) struct Window {
    pub file: Kept,
    /// `None` if a dead guardian has made it. No further fork shares it then.
    pub listing: Option<Listing>,
    /// The addresses whose bytes are in the file, and the same in the order in which they came.
    present: RangeSet<usize>,
    arrivals: VecDeque<Range<usize>>,
    held_bytes: usize,
    /// When bytes last came, and how much it held then.
    filled_at: Instant,
    filled_bytes: usize,
    /// What has been fetched for each fork that still has descendants.
    pub fetched_bytes: BTreeMap<u64, u64>,
    pub rereads: Rereads,
    /// What all other windows held at the last look.
    pub others_bytes: u64,
}

impl Window {
    pub fn new(file: Kept, listing: Option<Listing>) -> Self {
        Self {
            file,
            listing,
            present: RangeSet::new(),
            arrivals: VecDeque::new(),
            held_bytes: 0,
            filled_at: Instant::now(),
            filled_bytes: 0,
            fetched_bytes: BTreeMap::new(),
            rereads: Rereads::default(),
            others_bytes: 0,
        }
    }

    /// One that a dead guardian has filled. Nobody knows with what, so it is emptied.
    pub fn resume(file: Kept) -> Self {
        cut_out(&file, &FAR_RANGE);
        Self::new(file, None)
    }

    pub fn has(&self, range: &Range<usize>) -> bool {
        self.present.gaps(range).next().is_none()
    }

    pub fn held_bytes(&self) -> u64 {
        self.held_bytes as u64
    }

    /// The part of it that may still be in use.
    pub fn used_bytes(&self) -> usize {
        let Some(idle_time) = self.filled_at.elapsed().checked_sub(RESTING_TIME) else { return self.filled_bytes };
        let steps = u32::try_from(idle_time.as_millis() / CUTTING_STEP.as_millis()).unwrap_or(u32::MAX);
        self.filled_bytes.saturating_sub(2_usize.saturating_pow(steps).saturating_mul(1 << 20))
    }

    /// Cuts the oldest bytes out, until it holds at most `most_bytes`.
    pub fn trim(&mut self, most_bytes: usize) {
        while self.held_bytes > most_bytes
            && let Some(oldest) = self.arrivals.pop_front()
        {
            cut_out(&self.file, &oldest);
            self.held_bytes -= oldest.len();
            self.present.remove(oldest);
        }
    }

    /// Puts bytes in the window, which then holds at most `most_bytes`. Says whether that worked.
    pub fn put(&mut self, range: &Range<usize>, bytes: &[u8], most_bytes: usize) -> bool {
        if self.has(range) {
            return true;
        }
        self.trim(most_bytes.saturating_sub(bytes.len()));
        for gap in self.present.gaps(range).collect::<Vec<_>>() {
            let part = &bytes[gap.start - range.start..gap.end - range.start];
            let written = self.file.with(|file| rustix::io::pwrite(file, part, (gap.start - FAR_BASE) as u64));
            if written.ok() != Some(Ok(part.len())) {
                return false;
            }
            self.held_bytes += gap.len();
            self.present.insert(gap.clone());
            self.arrivals.push_back(gap);
        }
        self.filled_at = Instant::now();
        self.filled_bytes = self.held_bytes;
        true
    }
}

/// The agent may have the file open for a while yet.
impl Drop for Window {
    fn drop(&mut self) {
        cut_out(&self.file, &FAR_RANGE);
    }
}

/// If this fails, the pages only stay.
fn cut_out(file: &Kept, range: &Range<usize>) {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let (offset, bytes) = ((range.start - FAR_BASE) as u64, range.len() as u64);
    let _ = file.with(|file| rustix::fs::fallocate(file, flags, offset, bytes));
}
