//! The order of the drains to one line.
//!
//! The store orders the writes of one channel only. If two lanes had writes to one byte in flight together, the slab's copies
//! could apply them in different orders, and would disagree from then on. Any two threads may cause that: by atomic stores, or
//! by a race of which either outcome would suit the program.
//!
//! So a drain first joins a queue in each of its lines, and stays there until it has completed. It is sent when no drain of
//! another lane that may overlap it is ahead. Nobody overtakes, so nobody starves. A drain joins its lines' queues in the order
//! of their addresses, and only waits in the last that it has joined, so waits form no cycle.
//!
//! The spans of two threads' scatters to one table nearly always overlap. So those are compared by their [`Footprint`]s.

use std::ops::Range;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use farside_store::lanes::Lane;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::footprint::Footprint;

/// A drain's place in the queues.
#[derive(Clone)]
pub(crate) struct Turn {
    /// Among its lane's drains.
    serial: u64,
    pub lane: &'static Lane,
    /// The offsets in the slab outside which it writes nothing.
    span: Range<u32>,
    footprint: Option<Arc<Footprint>>,
}

impl Turn {
    pub fn new(lane: &'static Lane, span: Range<u32>, footprint: Option<Footprint>) -> Self {
        Self { serial: lane.drains.fetch_add(1, Relaxed), lane, span, footprint: footprint.map(Arc::new) }
    }

    /// Whether both are scatters that are known to share no byte. It takes a few nanoseconds for each of their elements.
    pub fn is_apart_from(&self, other: &Self) -> bool {
        self.footprint.as_ref().zip(other.footprint.as_ref()).is_some_and(|(own, others)| own.is_apart_from(others))
    }

    pub fn is(&self, other: &Self) -> bool {
        ptr::eq(self.lane, other.lane) && self.serial == other.serial
    }

    fn key(&self) -> (*const Lane, u64) {
        (self.lane, self.serial)
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        !ptr::eq(self.lane, other.lane) && self.span.start < other.span.end && other.span.start < self.span.end
    }
}

/// The drains that one is known to share no byte with. While a slab awaits its repair they can be thousands.
#[derive(Default)]
pub(crate) struct Apart(FxHashSet<(*const Lane, u64)>);

impl Apart {
    pub fn add(&mut self, turn: &Turn) {
        self.0.insert(turn.key());
    }
}

/// One line's drains, oldest first. A partition's block, or a scatter over a large table, is alone in its lines.
#[derive(Default)]
pub(crate) struct Turns(SmallVec<[Turn; 1]>);

impl Turns {
    pub fn join(&mut self, turn: &Turn) {
        self.0.push(turn.clone());
    }

    /// A drain that may have to complete before this one is sent, other than those that are known to be `apart` from it.
    pub fn ahead_of(&self, turn: &Turn, apart: &Apart) -> Option<Turn> {
        let mut ahead = self.0.iter().take_while(|other| !other.is(turn));
        ahead.find(|other| other.conflicts_with(turn) && !apart.0.contains(&other.key())).cloned()
    }

    pub fn leave(&mut self, turn: &Turn) {
        self.0.retain(|other| !other.is(turn));
        if self.0.is_empty() {
            *self = Self::default();
        }
    }
}
