//! Tangles: an object that one section of a loop reads while another stores to it, although the plan took them for two.
//!
//! `to[i] = from[order[i]]` has a gather for `from`. If `to` is the same array, each store ends the gather's claim, and each load
//! is then a round trip. So once claims keep ending like that, the frame tells conflicts by the sector instead of by the object.
//! Every access to the object then calls the runtime, and the only buffers for it are read-only gathers and those that fetch nothing.
//!
//! **Invariant:** a sector that has been stored to since the buffers were all last empty is used only by the way that stored to it.

use std::ops::Range;

use farside_abi::{MAX_WIDTH, SECTOR_BYTES};
use rustc_hash::FxHashMap;

use super::Frame;

/// An object is tangled once this many claims have ended, each within this many iterations of the last.
const EVICTIONS: u64 = 8;
/// The most sectors that are remembered, and the most accesses in a row that may go one way before the tangle ends.
const PATIENCE: usize = 14 << 10;

/// The section whose buffers an access goes through, or `None` for in place.
type Way = Option<usize>;

#[derive(Default)]
pub(super) struct Tangle {
    /// The object. It is empty unless the tangle has begun.
    pub range: Range<usize>,
    stored: FxHashMap<usize, Way>,
    last_way: (Way, usize),
    /// Where the last claim was ended, and the frame's countdown then.
    last_eviction: (usize, i64),
    evictions: u64,
}

impl Tangle {
    /// Notes that a conflict at `address` has ended a claim that a tangle would have kept.
    pub fn note_eviction(&mut self, address: usize, countdown: i64) {
        if self.range.is_empty() {
            let is_soon = countdown.abs_diff(self.last_eviction.1) <= EVICTIONS;
            self.evictions = if is_soon { self.evictions + 1 } else { 0 };
            self.last_eviction = (address, countdown);
        }
    }

    /// Whether it has begun, or is to.
    #[inline]
    pub fn is_due(&self) -> bool {
        self.evictions >= EVICTIONS
    }

    pub fn overlaps(&self, range: &Range<usize>) -> bool {
        self.range.start < range.end && range.start < self.range.end
    }

    /// The part of `range` that lies on the same side of the object as `address`.
    pub fn beside(&self, range: Range<usize>, address: usize) -> Range<usize> {
        match address < self.range.start {
            true => range.start..range.end.min(self.range.start),
            false => range.start.max(self.range.end)..range.end,
        }
    }
}

impl Frame {
    /// Prepares for an access of the loop, if a tangle is due. Returns whether it is to the tangled object.
    #[inline(never)]
    pub(super) fn pass_through_tangle(&mut self, way: Way, bytes: &Range<usize>, stores: bool) -> bool {
        if self.tangle.range.is_empty() {
            let object = self.job.cache.object_at(self.tangle.last_eviction.0);
            self.set_tangle(object.map_or(0..0, |object| object.range()));
        }
        let tangle = &mut self.tangle;
        let is_inside = tangle.range.start <= bytes.start && bytes.end <= tangle.range.end && bytes.len() <= MAX_WIDTH;
        let has_turned = is_inside && way != tangle.last_way.0;
        tangle.last_way = if has_turned { (way, 0) } else { (tangle.last_way.0, tangle.last_way.1 + 1) };
        if tangle.last_way.1 > PATIENCE || !is_inside && tangle.overlaps(bytes) {
            self.set_tangle(0..0);
            return false;
        }
        if is_inside {
            let sectors = bytes.start / SECTOR_BYTES..bytes.end.div_ceil(SECTOR_BYTES);
            let conflicts = sectors.clone().any(|sector| tangle.stored.get(&sector).is_some_and(|&by| by != way));
            if conflicts || tangle.stored.len() + sectors.len() > PATIENCE {
                self.make_way(&self.tangle.range.clone(), true, None);
                self.tangle.stored.clear();
            }
            self.tangle.stored.extend(sectors.filter(|_| stores).map(|sector| (sector, way)));
        }
        is_inside
    }

    /// Begins a tangle, or with an empty `range` ends it. No slice is running, as this frees buffers.
    #[cold]
    pub(super) fn set_tangle(&mut self, range: Range<usize>) {
        for index in 0..self.sections.len() {
            self.clear(index);
            self.sections[index].set_tangled(!range.is_empty());
        }
        self.runaheads.slices.iter_mut().for_each(|slice| slice.start_over());
        self.tangle = Tangle { evictions: if range.is_empty() { 0 } else { EVICTIONS }, range, ..Tangle::default() };
    }
}
