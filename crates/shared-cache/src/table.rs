//! The ring, the index and the predictors together: finding a sector's way, giving it one, and taking that away.

use std::cell::Cell;

use crate::index::{Index, Set};
use crate::predictor::{Prediction, Predictor, Predictors};
use crate::primitives::Critical;
use crate::ring::{Block, Ring, SectorRef, Way, WayGuard};
use crate::sector::{Sector, Tag};

/// How many ways ahead of its next a thread has the processor prefetch the entries that it will clear. The ways
/// themselves come twice as early.
const AHEAD: u32 = 8;

/// Why a sector has been given no way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    /// Its line is not open to new sectors.
    Unshared,
    /// The thread needs another block.
    NoBlock,
    /// Its set is full.
    NoEntry,
}

#[derive(Clone, Copy)]
pub(crate) struct Table {
    pub ring: Ring,
    pub index: Index,
    pub predictors: Predictors,
}

impl Table {
    /// The way that a predictor expects an address's sector to be in.
    #[inline(always)]
    pub fn predict(&self, predictor: Predictor, address: usize) -> Option<(&'static Way, Prediction)> {
        self.predictors.find(predictor, address).map(|prediction| (self.ring.way(prediction.way()), prediction))
    }

    /// The same for a use of the sector. The processor prefetches one that will be used soon, in the same way.
    #[inline(always)]
    pub fn follow(&self, predictor: Predictor, address: usize, writes: bool) -> Option<(&'static Way, Prediction)> {
        let (way, prediction) = self.predict(predictor, address)?;
        match writes {
            true => self.ring.prefetch_to_write(self.predictors.later(predictor, prediction, AHEAD / 2)),
            false => self.ring.prefetch(self.predictors.later(predictor, prediction, AHEAD)),
        }
        Some((way, prediction))
    }

    /// Has the processor prefetch the way of an address's sector, if it seems to have one.
    #[inline(always)]
    pub fn prefetch_way(&self, address: usize) {
        if let Some(way) = self.index.set_of(address).candidates(address).next() {
            self.ring.prefetch(way);
        }
    }

    /// The way and the tag of an address's sector, unless the sector is just coming or leaving.
    #[inline]
    pub fn find(&self, address: usize) -> Option<(u32, Tag)> {
        self.find_in(self.index.set_of(address), address)
    }

    #[inline(always)]
    fn find_in(&self, set: &Set, address: usize) -> Option<(u32, Tag)> {
        let tagged = |way| (way, self.ring.way(way).tag());
        set.candidates(address).map(tagged).find(|(_, tag)| tag.is_for(address))
    }

    /// Finds an address's sector and marks it as referenced, or else gives it a way from the thread's `block`. That happens
    /// only if it `is_admitted` once the set is locked.
    #[inline(always)]
    pub fn find_or_add(
        &self,
        address: usize,
        block: &Cell<Block>,
        is_admitted: impl FnOnce() -> bool,
    ) -> Result<SectorRef, Refusal> {
        let critical = Critical::begin();
        let own_set = self.index.set_of(address);
        let set = own_set.lock(&critical);
        if let Some((way, tag)) = self.find_in(own_set, address) {
            if !tag.has(Tag::REFERENCED) {
                self.ring.way(way).set_referenced(tag, true);
            }
            return Ok(SectorRef { way, id: tag.id() });
        }
        if !is_admitted() {
            return Err(Refusal::Unshared);
        }
        let vacancy = set.vacancy().ok_or(Refusal::NoEntry)?;
        let (way, mut guard, lap) = self.take_way(block, &critical).ok_or(Refusal::NoBlock)?;
        vacancy.fill(address, way);
        guard.tag = Tag::new(address, lap);
        Ok(SectorRef { way, id: guard.tag.id() })
    }

    /// Vacates the next way of this thread's block that is idle and has not been referenced.
    #[inline(always)]
    fn take_way<'a>(&self, own: &Cell<Block>, critical: &'a Critical) -> Option<(u32, WayGuard<'a>, u64)> {
        loop {
            let block @ Block { next, end, lap } = Some(own.get()).filter(|block| block.next < block.end)?;
            own.set(Block { next: next + 1, ..block });
            if next + 2 * AHEAD < end {
                self.ring.prefetch_to_write(next + 2 * AHEAD);
            }
            if next + AHEAD < end {
                self.prefetch_entry(next + AHEAD);
            }
            let (way, tag) = (self.ring.way(next), self.ring.way(next).tag());
            if tag.has(Tag::REFERENCED) {
                way.set_referenced(tag, false);
            } else if tag.is_idle()
                && let Some(mut guard) = way.try_lock(tag, critical)
                && self.vacate(next, &mut guard)
            {
                return Some((next, guard, lap));
            }
        }
    }

    #[inline]
    fn prefetch_entry(&self, way: u32) {
        self.index.prefetch(self.ring.way(way).tag().address());
    }

    /// Removes a way's sector if it is idle, and says whether the way is vacant.
    #[inline]
    fn vacate(&self, way: u32, guard: &mut WayGuard) -> bool {
        let (address, is_vacant) = (guard.tag.address(), guard.vacate());
        if is_vacant && address != 0 {
            self.index.set_of(address).remove(address, way);
        }
        is_vacant
    }

    /// Removes a way's sector if its address `is_meant` and it is idle. False if such a sector stays.
    pub fn try_to_vacate(&self, way: u32, is_meant: impl Fn(usize) -> bool) -> bool {
        let critical = Critical::begin();
        let guard = self.ring.way(way).lock_if(&critical, |tag| tag.address() != 0 && is_meant(tag.address()));
        guard.is_none_or(|mut guard| self.vacate(way, &mut guard))
    }

    /// Gives a thread another block. Returns how many all threads had taken before.
    pub fn take_block(&self, own: &Cell<Block>) -> u64 {
        let (block, count) = self.ring.take_block();
        (block.next..block.next + 2 * AHEAD).for_each(|way| self.ring.prefetch_to_write(way));
        (block.next..block.next + AHEAD).for_each(|way| self.prefetch_entry(way));
        own.set(block);
        count
    }
}

/// Changes a way's sector if that is an address's, and its line `is_shared` once the way is locked.
#[inline(always)]
pub(crate) fn edit<R>(
    way: &Way,
    address: usize,
    is_shared: impl FnOnce() -> bool,
    change: impl FnOnce(&mut Sector) -> R,
) -> Option<R> {
    let critical = Critical::begin();
    let mut sector = way.lock_if(&critical, |tag| tag.is_for(address))?;
    is_shared().then(|| change(&mut sector))
}
