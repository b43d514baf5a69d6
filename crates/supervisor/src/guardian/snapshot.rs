//! One fork's snapshot. The fork's child shares it with its own descendants.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use farside_abi::FAR_RANGE;
use rangemap::RangeSet;

use super::heap::Heap;
use super::window::Window;

pub(crate) struct Snapshot {
    heap: Rc<RefCell<Heap>>,
    pub fork: u64,
    /// The fork's own child has said how its memory is mapped.
    pub is_described: bool,
    pub(super) window: Option<Rc<RefCell<Window>>>,
    /// One of its descendants has gone, or has given up some of it, since it was last [narrowed](Self::narrow_to).
    pub may_narrow: bool,
}

impl Snapshot {
    pub fn new(heap: Rc<RefCell<Heap>>, fork: u64) -> Self {
        heap.borrow_mut().add(fork, Vec::new());
        Self { heap, fork, is_described: false, window: None, may_narrow: false }
    }

    /// One that a dead guardian has served.
    pub(super) fn resume(heap: Rc<RefCell<Heap>>, fork: u64, window: Option<Rc<RefCell<Window>>>) -> Self {
        Self { heap, fork, is_described: true, window, may_narrow: true }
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

    /// Whether its window holds all of `range`.
    pub fn has(&self, range: &Range<usize>) -> bool {
        self.window.as_ref().is_some_and(|window| window.borrow().has(range))
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        if let Some(window) = &self.window {
            window.borrow_mut().fetched_bytes.remove(&self.fork);
        }
        self.heap.borrow_mut().release(self.fork);
    }
}
