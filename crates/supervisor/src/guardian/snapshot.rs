//! One fork's snapshot, and the part of it that is in its window. The fork's child shares both with its own descendants.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use farside_abi::{FAR_BASE, FAR_RANGE};
use farside_shelter::Kept;
use rangemap::RangeSet;
use rustix::fs::FallocateFlags;

use super::heap::Heap;
use super::rereads::Rereads;

pub(crate) struct Snapshot {
    heap: Rc<RefCell<Heap>>,
    pub fork: u64,
    /// The fork's own child has said how its memory is mapped.
    pub is_described: bool,
    pub window: Option<Kept>,
    /// One of its descendants has gone, or has given up some of it, since it was last [narrowed](Self::narrow_to).
    pub may_narrow: bool,
    /// The addresses whose bytes are in the window, and the same in the order in which they came.
    present: RangeSet<usize>,
    arrivals: VecDeque<Range<usize>>,
    present_bytes: usize,
    pub(super) rereads: Rereads,
}

impl Snapshot {
    pub fn new(heap: Rc<RefCell<Heap>>, fork: u64) -> Self {
        let (is_described, window, present, arrivals, present_bytes, rereads) = Default::default();
        heap.borrow_mut().add(fork, Vec::new());
        Self { heap, fork, is_described, window, may_narrow: false, present, arrivals, present_bytes, rereads }
    }

    /// Its heap, and which of that one's forks it is.
    pub fn origin(&self) -> (Rc<RefCell<Heap>>, u64) {
        (Rc::clone(&self.heap), self.fork)
    }

    /// Gives up all but the `needed` lines, so that the parent need not keep their old bytes.
    pub fn narrow_to(&mut self, needed: &RangeSet<usize>) {
        self.may_narrow = false;
        self.heap.borrow_mut().give_up(self.fork, needed.gaps(&FAR_RANGE));
    }

    pub fn has(&self, range: &Range<usize>) -> bool {
        self.present.gaps(range).next().is_none()
    }

    /// What its window holds.
    pub fn window_bytes(&self) -> usize {
        self.present_bytes
    }

    /// Cuts the oldest bytes out of the window, until it holds at most `most_bytes`.
    pub fn trim_window(&mut self, most_bytes: usize) {
        let Some(window) = &self.window else { return };
        while self.present_bytes > most_bytes
            && let Some(oldest) = self.arrivals.pop_front()
        {
            // If this fails, the pages only stay.
            cut_out(window, &oldest);
            self.present_bytes -= oldest.len();
            self.present.remove(oldest);
        }
    }

    /// Puts bytes in the window, which then holds at most `most_bytes`. Says whether that worked.
    pub fn put(&mut self, range: &Range<usize>, bytes: &[u8], most_bytes: usize) -> bool {
        self.trim_window(most_bytes.saturating_sub(bytes.len()));
        let Some(window) = &self.window else { return false };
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

fn cut_out(window: &Kept, range: &Range<usize>) {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let (offset, bytes) = ((range.start - FAR_BASE) as u64, range.len() as u64);
    let _ = window.with(|window| rustix::fs::fallocate(window, flags, offset, bytes));
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        self.heap.borrow_mut().release(self.fork);
    }
}
