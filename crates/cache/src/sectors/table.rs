//! The ring, the index and the memos together: finding a sector's way, giving it one, and taking that away.

use std::cell::Cell;
use std::io;
use std::ops::Range;

use farside_critical::Critical;

use super::index::{Index, Set};
use super::memo::{BUCKET_BYTES, Memo, Memos, Note};
use super::ring::{BLOCK_WAYS, Block, Ring, WAY_BITS, Way, WayGuard};
use super::way::Tag;
use crate::parcel::Stay;
use crate::protocol::Intent;
use crate::sys::Region;

/// With more ways for each set, sets would often be full.
const WAYS_PER_SET: Range<usize> = 3..5;
const FEWEST_SETS: usize = 1 << 12;
const MOST_SETS: usize = 1 << ((1 << WAY_BITS) / WAYS_PER_SET.end).ilog2();
/// More would hit a little more often, but leave the processor's cache.
const MOST_SETS_PER_CORE: usize = 8 << 10;
/// Threads come and go, and two that are busy should seldom have the same memo.
const MEMOS_PER_CORE: usize = 2;
/// A larger memo would not stay in its core's cache.
const MOST_BUCKETS: usize = 8 << 10;
/// How many ways ahead of its next a thread has the processor prefetch the entries that it will clear. The ways
/// themselves come twice as early.
const AHEAD: u32 = 8;

/// One thread's part.
struct Own {
    memo: Cell<Memo>,
    block: Cell<Block>,
}

thread_local! {
    static OWN: Own =
        const { Own { memo: Cell::new(Memo::FIRST), block: Cell::new(Block { next: 0, end: 0, lap: 0 }) } };
}

impl Own {
    /// The reference cannot leave the thread, as `Own` is not `Sync`.
    #[inline(always)]
    fn get() -> &'static Self {
        // SAFETY: it has no destructor, and so lasts as long as the thread.
        unsafe { &*OWN.with(std::ptr::from_ref) }
    }
}

/// Why a sector has been given no way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Refusal {
    /// Its line is not shared.
    Unshared,
    /// The thread needs another block.
    NoBlock,
    /// Its set is full.
    NoEntry,
}

pub(super) struct Table {
    pub ring: Ring,
    pub index: Index,
    pub memos: Memos,
    /// The memos, and then the ways.
    bodies: Region,
}

impl Table {
    /// A table of about so many bytes. No memory is touched.
    pub fn new(bytes: usize, cores: usize) -> io::Result<Self> {
        let fitting = bytes / (size_of::<Set>() + WAYS_PER_SET.start * size_of::<Way>());
        let sets = 1 << fitting.min(MOST_SETS_PER_CORE * cores).clamp(FEWEST_SETS, MOST_SETS).ilog2();
        let fitting = bytes.saturating_sub(sets * size_of::<Set>()) / (size_of::<Way>() + BUCKET_BYTES);
        let blocks = fitting.clamp(WAYS_PER_SET.start * sets, WAYS_PER_SET.end * sets) / BLOCK_WAYS;
        let memos = MEMOS_PER_CORE * cores;
        let buckets = 1 << (blocks * BLOCK_WAYS / memos).clamp(1, MOST_BUCKETS).ilog2();
        let memo_bytes = memos * buckets * BUCKET_BYTES;
        let bodies = Region::aligned(memo_bytes + blocks * BLOCK_WAYS * size_of::<Way>())?.for_frames()?;
        let start = bodies.range().start;
        // SAFETY: the region has room for both, and lives as long as they do.
        let (memos, ring) = unsafe { (Memos::new(start, memos, buckets), Ring::new(start + memo_bytes, blocks)) };
        Ok(Self { ring, index: Index::new(sets)?, memos, bodies })
    }

    /// The memory that may be dropped while every way is vacant.
    pub fn bodies(&self) -> Range<usize> {
        self.bodies.range()
    }

    /// This thread's memo.
    #[inline]
    pub fn memo(&self) -> Memo {
        Own::get().memo.get()
    }

    /// The way that a memo guesses an address's sector to be in.
    #[inline(always)]
    pub fn guess(&self, memo: Memo, address: usize) -> Option<(&Way, Note)> {
        self.memos.find(memo, address).map(|note| (self.ring.way(note.way()), note))
    }

    /// The stay of an address's sector, unless that is just beginning or ending.
    #[inline]
    pub fn find(&self, address: usize) -> Option<(u32, Tag)> {
        let tagged = |way| (way, self.ring.way(way).tag());
        self.index.set_of(address).candidates(address).map(tagged).find(|(_, tag)| tag.is_for(address))
    }

    /// The same, if need be by beginning one. That happens only if the line `is_shared` once the set is locked. One that
    /// had begun already is spared for another lap.
    #[inline]
    pub fn find_or_add(&self, address: usize, is_shared: impl FnOnce() -> bool) -> Result<Stay, Refusal> {
        let critical = Critical::begin();
        let set = self.index.set_of(address).lock(&critical);
        if let Some((way, tag)) = self.find(address) {
            if !tag.has(Tag::SPARED) {
                self.ring.way(way).set_spared(tag, true);
            }
            return Ok(Stay { way, name: tag.name() });
        }
        if !is_shared() {
            return Err(Refusal::Unshared);
        }
        let vacancy = set.vacancy().ok_or(Refusal::NoEntry)?;
        let (way, mut guard, lap) = self.take_way(&critical).ok_or(Refusal::NoBlock)?;
        vacancy.fill(address, way);
        guard.tag = Tag::new(address, lap);
        Ok(Stay { way, name: guard.tag.name() })
    }

    /// Vacates the next way of this thread's block that is idle and has not been spared.
    #[inline]
    fn take_way<'a>(&'a self, critical: &'a Critical) -> Option<(u32, WayGuard<'a>, u64)> {
        let own = Own::get();
        loop {
            let block @ Block { next, end, lap } = Some(own.block.get()).filter(|block| block.next < block.end)?;
            own.block.set(Block { next: next + 1, ..block });
            if next + 2 * AHEAD < end {
                self.ring.prefetch(next + 2 * AHEAD, Intent::Write);
            }
            if next + AHEAD < end {
                self.prefetch_entry(next + AHEAD);
            }
            let (way, tag) = (self.ring.way(next), self.ring.way(next).tag());
            if tag.has(Tag::SPARED) {
                way.set_spared(tag, false);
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

    /// Ends the stay in a way if it is idle, and says whether the way is vacant.
    #[inline]
    pub fn vacate(&self, way: u32, guard: &mut WayGuard) -> bool {
        let (address, is_vacant) = (guard.tag.address(), guard.vacate());
        if is_vacant && address != 0 {
            self.index.set_of(address).remove(address, way);
        }
        is_vacant
    }

    /// Gives this thread a memo, unless it has had one.
    pub fn adopt_memo(&self) {
        let own = Own::get();
        if own.block.get().end == 0 {
            own.memo.set(self.memos.take());
            own.block.set(Block { next: 1, end: 1, lap: 0 });
        }
    }

    /// Gives this thread another block. Returns how many all threads had taken before.
    pub fn take_block(&self) -> u64 {
        self.adopt_memo();
        let (block, count) = self.ring.take_block();
        (block.next..block.next + 2 * AHEAD).for_each(|way| self.ring.prefetch(way, Intent::Write));
        (block.next..block.next + AHEAD).for_each(|way| self.prefetch_entry(way));
        Own::get().block.set(block);
        count
    }
}

#[cfg(test)]
mod tests {
    use farside_abi::{FAR_BASE, SECTOR_BYTES};

    use super::super::index::ENTRIES;
    use super::*;

    fn add(table: &Table, address: usize) -> Result<Stay, Refusal> {
        let attempt = |_| match table.find_or_add(address, || true) {
            Err(Refusal::NoBlock) => (table.take_block(), None).1,
            other => Some(other),
        };
        (0..=table.ring.len() / BLOCK_WAYS).find_map(attempt).unwrap_or(Err(Refusal::NoBlock))
    }

    fn edit<R>(table: &Table, stay: Stay, change: impl FnOnce(&mut WayGuard) -> R) -> R {
        change(&mut table.ring.way(stay.way).lock_if(&Critical::begin(), |tag| tag.name() == stay.name).unwrap())
    }

    fn sector(number: usize) -> usize {
        FAR_BASE + number * SECTOR_BYTES
    }

    #[test]
    fn only_idle_ways_are_replaced() {
        let table = Table::new(0, 1).unwrap();
        let stays: Vec<_> = (0..table.ring.len()).map(|number| add(&table, sector(number)).unwrap()).collect();
        stays.iter().for_each(|&stay| edit(&table, stay, |sector| sector.write(0, &[1])));
        let late = sector(table.ring.len());
        assert_eq!(add(&table, late).err(), Some(Refusal::NoBlock));
        edit(&table, stays[3], |sector| sector.begin_send().map(drop));
        assert_eq!(add(&table, late).err(), Some(Refusal::NoBlock));
        edit(&table, stays[3], |sector| sector.end_send());
        assert_eq!(add(&table, late).unwrap().way, stays[3].way);
        assert!(table.find(sector(3)).is_none() && table.find(late).is_some());
    }

    #[test]
    fn a_sector_that_comes_back_to_its_way_has_a_new_name() {
        let table = Table::new(0, 1).unwrap();
        let first = add(&table, sector(0)).unwrap();
        assert!(edit(&table, first, |guard| table.vacate(first.way, guard)));
        (1..table.ring.len()).for_each(|number| _ = add(&table, sector(number)).unwrap());
        let second = add(&table, sector(0)).unwrap();
        assert!(second.way == first.way && second.name != first.name);
    }

    #[test]
    fn a_full_set_refuses() {
        let table = Table::new(0, 1).unwrap();
        let is_rival = |&address: &usize| std::ptr::eq(table.index.set_of(address), table.index.set_of(FAR_BASE));
        let rivals: Vec<_> = (0..).map(sector).filter(is_rival).take(ENTRIES + 1).collect();
        let stays: Vec<_> = rivals[..ENTRIES].iter().map(|&address| add(&table, address).unwrap()).collect();
        assert_eq!(add(&table, rivals[ENTRIES]).err(), Some(Refusal::NoEntry));
        assert!(edit(&table, stays[5], |guard| table.vacate(stays[5].way, guard)));
        assert!(add(&table, rivals[ENTRIES]).is_ok());
    }
}
