//! Loads, stores and copies that go through sectors where they can, and in place where they cannot.
//!
//! The `try_` calls make no system call that can fail, and wait for nothing but a way's lock. For all but
//! [`Cache::try_load`], the caller's stack and the local side of a load or a store must not be far.

use std::cell::Cell;
use std::ops::Range;

use farside_abi::SECTOR_BYTES;
use farside_critical::Critical;

use super::foresight::Want;
use super::ring::Way;
use super::way::{Sector, copy_short};
use crate::Cache;
use crate::lane::Ticket;
use crate::stats::Counter;
use crate::sys;

/// A longer copy is quicker by faults and whole lines.
const MOST_COPY_BYTES: usize = 512 << 10;
const BOUNCE_BYTES: usize = 512;
/// A long run is asked for in pieces, so that lenders work on one while the next is given its ways.
const REQUEST_SECTORS: usize = 768;
/// Stores that nobody foresaw mostly fill a new block, in one direction or the other.
const NEIGHBOUR_BYTES: usize = 2 * SECTOR_BYTES;

thread_local! {
    static MISSES: Cell<usize> = const { Cell::new(0) };
}

/// How often this thread has had to wait for sectors that nobody had asked for.
#[inline]
pub fn own_sector_misses() -> usize {
    MISSES.get()
}

/// The parts of a range that each lie in one aligned unit.
#[inline]
fn pieces(range: Range<usize>, unit_bytes: usize) -> impl DoubleEndedIterator<Item = Range<usize>> {
    let units = range.start / unit_bytes..range.end.div_ceil(unit_bytes);
    units.map(move |unit| range.start.max(unit * unit_bytes)..range.end.min((unit + 1) * unit_bytes))
}

#[inline]
fn is_in_one_sector(address: usize, bytes: usize) -> bool {
    (1..=SECTOR_BYTES - address % SECTOR_BYTES).contains(&bytes)
}

impl Cache {
    /// Loads bytes if they lie in one sector that this thread remembers, and that has them all.
    #[inline(always)]
    pub fn try_load(&self, address: usize, into: &mut [u8]) -> bool {
        let table = &self.sectors.table;
        self.note_use();
        let guess = is_in_one_sector(address, into.len()).then(|| table.guess(table.memo(), address)).flatten();
        // SAFETY: that is the slice's length.
        guess.is_some_and(|(way, _)| unsafe { way.read(address, into.as_mut_ptr(), into.len()) })
    }

    /// The way of an address's sector if it has one, at a moment when that is not locked. This thread will remember it.
    #[inline]
    fn find_way(&self, address: usize) -> Option<&Way> {
        let table = &self.sectors.table;
        let (number, _) = self.is_shared(address).then(|| table.find(address))??;
        table.memos.note(table.memo(), address, number, false);
        table.ring.way(number).quiet();
        Some(table.ring.way(number))
    }

    /// Loads bytes that lie in one sector; an aligned word at one moment. False if the caller is to load them in place.
    pub fn load_sector(&self, address: usize, into: &mut [u8]) -> bool {
        assert!(is_in_one_sector(address, into.len()));
        let mut run = None;
        while !self.try_load(address, into) {
            if !self.share(address) {
                return false;
            }
            let way = self.find_way(address);
            // SAFETY: that is the slice's length.
            if way.is_some_and(|way| unsafe { way.read(address, into.as_mut_ptr(), into.len()) }) {
                break;
            }
            if !way.is_some_and(|way| way.knows(address, into.len())) {
                self.demand(run.replace(address..address + 1).unwrap_or_else(|| self.run_around(address)));
            }
        }
        true
    }

    /// Loads any bytes.
    ///
    /// # Safety
    /// The program may read them.
    pub unsafe fn load(&self, address: usize, into: &mut [u8]) {
        for piece in pieces(address..address + into.len(), SECTOR_BYTES) {
            let into = &mut into[piece.start - address..piece.end - address];
            if !self.load_sector(piece.start, into) {
                // SAFETY: passed on to the caller.
                unsafe { copy_short(piece.start as *const u8, into.as_mut_ptr(), into.len()) };
            }
        }
    }

    /// Whether a few bytes of one line are on the lenders, although that line is shared: none of them has a sector. A fetch
    /// then sees every store that happened before this call, for a sector goes only once both copies have acknowledged it.
    /// But later stores move no version.
    #[inline]
    pub fn is_between_sectors(&self, range: Range<usize>) -> bool {
        let is_absent = |piece: Range<usize>| self.sectors.table.find(piece.start).is_none();
        self.is_shared(range.start) && pieces(range, SECTOR_BYTES).all(is_absent)
    }

    /// As [`Cache::load`], for a reader that has no use for sectors itself, and so should not keep them open.
    ///
    /// # Safety
    /// The program may read the bytes.
    pub unsafe fn load_in_passing(&self, address: usize, into: &mut [u8]) {
        let table = &self.sectors.table;
        for piece in pieces(address..address + into.len(), SECTOR_BYTES) {
            let into = &mut into[piece.start - address..piece.end - address];
            let way = table.find(piece.start).map(|(number, _)| table.ring.way(number));
            // SAFETY: that is the slice's length; and the rest is passed on to the caller.
            unsafe {
                if !way.is_some_and(|way| way.read(piece.start, into.as_mut_ptr(), into.len())) {
                    self.load(piece.start, into);
                }
            }
        }
    }

    /// Changes a way's sector, if that is an address's and its line is shared.
    #[inline(always)]
    fn edit<R>(&self, way: &Way, address: usize, change: impl FnOnce(&mut Sector) -> R) -> Option<R> {
        let critical = Critical::begin();
        let mut sector = way.lock_if(&critical, |tag| tag.is_for(address))?;
        self.is_shared(address).then(|| change(&mut sector))
    }

    /// Stores bytes if they lie in one sector that this thread remembers.
    ///
    /// # Safety
    /// The program may write them.
    #[inline(always)]
    pub unsafe fn try_store(&self, address: usize, from: &[u8]) -> bool {
        let table = &self.sectors.table;
        self.note_use();
        let guess = is_in_one_sector(address, from.len()).then(|| table.guess(table.memo(), address)).flatten();
        guess
            .and_then(|(way, _)| self.edit(way, address, |sector| sector.write(address % SECTOR_BYTES, from)))
            .is_some()
    }

    /// Stores any bytes. Nothing is fetched for them.
    ///
    /// # Safety
    /// The program may write them.
    pub unsafe fn store(&self, address: usize, from: &[u8]) {
        let table = &self.sectors.table;
        for piece in pieces(address..address + from.len(), SECTOR_BYTES) {
            let (address, from) = (piece.start, &from[piece.start - address..piece.end - address]);
            // SAFETY: passed on to the caller.
            let mut is_stored = unsafe { self.try_store(address, from) };
            while !is_stored {
                let Some(stay) = self.stay_of(address) else {
                    // SAFETY: likewise.
                    unsafe { copy_short(from.as_ptr(), address as *mut u8, from.len()) };
                    break;
                };
                table.memos.note(table.memo(), address, stay.way, false);
                table.index.prefetch(address - NEIGHBOUR_BYTES);
                table.index.prefetch(address + NEIGHBOUR_BYTES);
                let write = |sector: &mut Sector| sector.write(address % SECTOR_BYTES, from);
                is_stored = self.edit(table.ring.way(stay.way), address, write).is_some();
            }
        }
    }

    /// Atomically stores `new` if a sector holds `old` there. If not, the caller loads again.
    ///
    /// # Safety
    /// The program may write the bytes, of which there are as many as in both slices.
    #[inline]
    pub unsafe fn exchange(&self, address: usize, old: &[u8], new: &[u8]) -> bool {
        let (table, offset) = (&self.sectors.table, address % SECTOR_BYTES);
        let exchange = |way: &Way| {
            self.edit(way, address, |sector| {
                let holds = sector.holds(offset, old);
                if holds && old.iter().ne(new) {
                    sector.write(offset, new);
                }
                holds
            })
        };
        let guessed = || exchange(table.guess(table.memo(), address)?.0);
        is_in_one_sector(address, new.len()) && guessed().or_else(|| exchange(self.find_way(address)?)) == Some(true)
    }

    /// Fetches the sectors of a range that is about to be read, as far as they are worth fetching at once.
    fn expect_sectors(&self, address: usize, bytes: usize) {
        let table = &self.sectors.table;
        let is_missing = |piece: Range<usize>| {
            let knows = |way: &Way| way.tag().is_for(piece.start) && way.knows(piece.start, piece.len());
            self.wants_sector(piece.start)
                && !table.guess(table.memo(), piece.start).is_some_and(|(way, _)| knows(way))
                && !self.find_way(piece.start).is_some_and(knows)
        };
        let range = address..address + bytes.min(self.most_run_bytes());
        if bytes > 0 && pieces(range.clone(), SECTOR_BYTES).any(is_missing) {
            self.demand(range);
        }
    }

    /// `memmove`, between any addresses.
    ///
    /// # Safety
    /// As for that.
    pub unsafe fn copy(&self, from: usize, to: usize, bytes: usize) {
        if !self.is_worth_sharing(from, bytes) && !self.is_worth_sharing(to, bytes) {
            // SAFETY: passed on to the caller.
            return unsafe { std::ptr::copy(from as *const u8, to as *mut u8, bytes) };
        }
        let mut bounce = [0; BOUNCE_BYTES];
        let mut copy_piece = |piece: Range<usize>| {
            let bounce = &mut bounce[..piece.len()];
            // SAFETY: passed on to the caller.
            unsafe {
                self.load(piece.start, bounce);
                self.store(to + (piece.start - from), bounce);
            }
        };
        self.expect_sectors(from, bytes);
        let pieces = pieces(from..from + bytes, BOUNCE_BYTES);
        if (from..from + bytes).contains(&to) {
            pieces.rev().for_each(copy_piece)
        } else {
            pieces.for_each(&mut copy_piece)
        }
    }

    /// `memset`, at any address.
    ///
    /// # Safety
    /// As for that.
    pub unsafe fn fill(&self, to: usize, byte: u8, bytes: usize) {
        // SAFETY: passed on to the caller.
        unsafe {
            if !self.is_worth_sharing(to, bytes) {
                return std::ptr::write_bytes(to as *mut u8, byte, bytes);
            }
            let pattern = [byte; SECTOR_BYTES];
            pieces(to..to + bytes, SECTOR_BYTES).for_each(|piece| self.store(piece.start, &pattern[..piece.len()]));
        }
    }

    #[inline]
    fn is_worth_sharing(&self, address: usize, bytes: usize) -> bool {
        (1..=MOST_COPY_BYTES).contains(&bytes) && (self.share(address) || self.share(address + bytes - 1))
    }

    /// Fetches what nobody foresaw, and waits for it.
    #[cold]
    fn demand(&self, range: Range<usize>) {
        let _miss = farside_sampler::enter(farside_sampler::Cost::MissTime);
        let (_stall, began_ns) = (self.counters.stall(), sys::now_ns());
        let wants: Vec<_> = pieces(range, SECTOR_BYTES).map(|piece| Want::insist(piece.start)).collect();
        let mut tickets = Vec::new();
        let fetched: usize = wants.chunks(REQUEST_SECTORS).map(|wants| self.fetch_sectors(wants, &mut tickets)).sum();
        tickets.into_iter().for_each(Ticket::finish);
        MISSES.set(MISSES.get() + usize::from(fetched > 0));
        self.counters.add(Counter::SectorMisses, usize::from(fetched > 0));
        if fetched > 0 {
            farside_sampler::count(farside_sampler::Cost::SharedMisses);
        }
        self.counters.add(Counter::SectorMissBytes, fetched * SECTOR_BYTES);
        self.counters.add(Counter::SectorMissNs, usize::try_from(sys::now_ns() - began_ns).unwrap_or(0));
    }
}
