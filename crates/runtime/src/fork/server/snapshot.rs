//! One fork's snapshot, and the part of it that is in its window. The fork's child shares both with its own descendants.

use std::collections::VecDeque;
use std::ops::Range;

use farside_abi::{FAR_BASE, FAR_RANGE};
use farside_cache::{Cache, Fork};
use farside_shelter::Kept;
use rangemap::RangeSet;
use rustix::fs::FallocateFlags;

pub(super) struct Snapshot {
    cache: &'static Cache,
    fork: Fork,
    /// Unknown until the child is ready.
    time: Option<u64>,
    pub window: Option<Kept>,
    /// The addresses whose bytes are in the window, and the same in the order in which they came.
    present: RangeSet<usize>,
    arrivals: VecDeque<Range<usize>>,
    present_bytes: usize,
}

impl Snapshot {
    pub fn new(cache: &'static Cache, fork: Fork) -> Self {
        let (time, window, present, arrivals, present_bytes) = Default::default();
        Self { cache, fork, time, window, present, arrivals, present_bytes }
    }

    pub fn time(&self) -> Option<u64> {
        self.time
    }

    /// Only the first call counts, which is for the job's own child.
    pub fn set_time(&mut self, time: u64) {
        self.cache.forks.set_time(self.fork, *self.time.get_or_insert(time));
    }

    pub fn has(&self, range: &Range<usize>) -> bool {
        self.present.gaps(range).next().is_none()
    }

    /// Empties the window for good, so that all that is delivered from now on is copied, and stays. Says whether that worked.
    pub fn close_window(&mut self) -> bool {
        if self.window.as_ref().is_some_and(|window| !cut_out(window, &FAR_RANGE)) {
            return false;
        }
        (self.window, self.present, self.arrivals, self.present_bytes) = Default::default();
        true
    }

    /// Puts bytes in the window, after cutting out the oldest until it holds at most `most_bytes`. Says whether that worked.
    pub fn put(&mut self, range: &Range<usize>, bytes: &[u8], most_bytes: usize) -> bool {
        let Some(window) = &self.window else { return false };
        while self.present_bytes + bytes.len() > most_bytes
            && let Some(oldest) = self.arrivals.pop_front()
        {
            // If this fails, the pages only stay.
            cut_out(window, &oldest);
            self.present_bytes -= oldest.len();
            self.present.remove(oldest);
        }
        for gap in self.present.gaps(range).collect::<Vec<_>>() {
            let part = &bytes[gap.start - range.start..gap.end - range.start];
            let written = window.with(|window| rustix::io::pwrite(window, part, (gap.start - FAR_BASE) as u64));
            if written.ok() != Some(Ok(part.len())) {
                return false;
            }
            self.present_bytes += gap.len();
            self.present.insert(gap.clone());
            self.arrivals.push_back(gap);
        }
        true
    }
}

fn cut_out(window: &Kept, range: &Range<usize>) -> bool {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let (offset, bytes) = ((range.start - FAR_BASE) as u64, range.len() as u64);
    matches!(window.with(|window| rustix::fs::fallocate(window, flags, offset, bytes)), Ok(Ok(())))
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        self.cache.forks.release(self.fork);
    }
}
