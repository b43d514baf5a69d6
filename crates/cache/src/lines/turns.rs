//! The order of the drains to one line.
//!
//! The store orders the writes of one channel only. If two lanes had writes to one byte in flight together, the slab's copies
//! could apply them in different orders, and would disagree from then on. Any two threads may cause that: by atomic stores, or
//! by a race of which either outcome would suit the program.
//!
//! So a drain first joins a queue in each of its lines, and stays there until it has completed. It is sent when no drain of
//! another lane that may overlap it is ahead. Nobody overtakes, so nobody starves. A drain joins its lines' queues in the order
//! of their addresses, and only waits in the last that it has joined, so waits form no cycle.

use std::ops::Range;
use std::ptr;
use std::sync::atomic::Ordering::Relaxed;

use farside_store::lanes::Lane;
use smallvec::SmallVec;

/// A drain's place in the queues.
#[derive(Clone)]
pub(crate) struct Turn {
    /// Among its lane's drains.
    serial: u64,
    lane: &'static Lane,
    /// The offsets in the slab outside which it writes nothing.
    span: Range<u32>,
}

impl Turn {
    pub fn new(lane: &'static Lane, span: Range<u32>) -> Self {
        Self { serial: lane.drains.fetch_add(1, Relaxed), lane, span }
    }

    fn is(&self, other: &Self) -> bool {
        ptr::eq(self.lane, other.lane) && self.serial == other.serial
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        !ptr::eq(self.lane, other.lane) && self.span.start < other.span.end && other.span.start < self.span.end
    }
}

/// One line's drains, oldest first. A partition's block, or a scatter over a large table, is alone in its lines.
#[derive(Default)]
pub(crate) struct Turns(SmallVec<[Turn; 1]>);

impl Turns {
    pub fn join(&mut self, turn: &Turn) {
        self.0.push(turn.clone());
    }

    /// The lane of a drain that must complete before this one is sent.
    pub fn ahead_of(&self, turn: &Turn) -> Option<&'static Lane> {
        let mut ahead = self.0.iter().take_while(|other| !other.is(turn));
        ahead.find(|other| other.conflicts_with(turn)).map(|other| other.lane)
    }

    pub fn leave(&mut self, turn: &Turn) {
        self.0.retain(|other| !other.is(turn));
        if self.0.is_empty() {
            *self = Self::default();
        }
    }
}
