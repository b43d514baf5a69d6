//! Loads, stores and copies that go through sectors where they can, and in place where they cannot.
//!
//! The `try_` calls make no system call that can fail, and wait for nothing but a way's lock. For all but
//! [`SharedCache::try_load`], the caller's stack and the local side of a load or a store must not be far.

use std::ops::Range;

use farside_abi::SECTOR_BYTES;

use crate::misses::pieces;
use crate::owner::{Lenders, Lines};
use crate::primitives::Critical;
use crate::ring::Way;
use crate::sector::Sector;
use crate::table::edit;
use crate::traffic::own_predictor;
use crate::{SharedCache, recent};

/// A longer copy is quicker by faults and whole lines.
const MAX_COPY_BYTES: usize = 512 << 10;
const BOUNCE_BYTES: usize = 512;
/// Stores that nobody predicted mostly fill a new block, in one direction or the other.
const NEIGHBOUR_BYTES: usize = 2 * SECTOR_BYTES;

#[inline]
fn is_in_one_sector(address: usize, bytes: usize) -> bool {
    (1..=SECTOR_BYTES - address % SECTOR_BYTES).contains(&bytes)
}

/// How many of some bytes lie in the sector that they start in.
#[inline]
pub fn bytes_in_first_sector(address: usize, bytes: usize) -> usize {
    bytes.min(SECTOR_BYTES - address % SECTOR_BYTES)
}

/// Loads bytes if they lie in one sector that this thread has just used, and are valid there. It needs no cache: a way's memory
/// stays mapped, and in a forked child every way is vacant.
#[inline(always)]
pub fn try_load_again(address: usize, into: &mut [u8]) -> bool {
    is_in_one_sector(address, into.len()) && recent::find(address).is_some_and(|way| way.read(address, into))
}

impl<L: Lines, B: Lenders> SharedCache<L, B> {
    /// Loads bytes if they lie in one sector whose way this thread predicts, and are valid there.
    #[inline(always)]
    pub fn try_load(&self, address: usize, into: &mut [u8]) -> bool {
        let Some(way) = self.guess_way(address, into.len(), false) else { return false };
        way.read(address, into)
    }

    /// Loads any bytes, up to the first sector whose way this thread does not predict. Returns how many that is.
    #[inline]
    pub fn load_predicted(&self, address: usize, into: &mut [u8]) -> usize {
        let mut done = 0;
        while done < into.len() {
            let end = done + bytes_in_first_sector(address + done, into.len() - done);
            if !self.try_load(address + done, &mut into[done..end]) {
                break;
            }
            done = end;
        }
        done
    }

    /// The way in which this thread expects some bytes that it is about to use, if they lie in one sector.
    #[inline(always)]
    fn guess_way(&self, address: usize, bytes: usize, writes: bool) -> Option<&'static Way> {
        if !is_in_one_sector(address, bytes) {
            return None;
        }
        recent::find(address).filter(|way| way.tag().is_for(address)).or_else(|| self.predict_way(address, writes))
    }

    /// It is not inlined, so that a use of a recent way saves few registers.
    #[inline(never)]
    fn predict_way(&self, address: usize, writes: bool) -> Option<&'static Way> {
        self.sectors.note_use();
        let (way, _) = self.sectors.table.follow(own_predictor(), address, writes)?;
        recent::note(address, way);
        Some(way)
    }

    /// As [`Self::try_load`], but only if the line is shared. The sectors of a line whose recall was given up can still be loaded, and not changed: a
    /// caller who loads for an [exchange](Self::exchange) would try for ever.
    #[inline(always)]
    pub fn try_load_shared(&self, address: usize, into: &mut [u8]) -> bool {
        self.is_shared(address) && self.try_load(address, into)
    }

    /// The way of an address's sector if it has one, at a moment when that is not locked. This thread will predict it next time.
    #[inline]
    fn find_way(&self, address: usize) -> Option<&Way> {
        let table = &self.sectors.table;
        self.note_slow_load(address);
        let (number, _) = self.is_shared(address).then(|| table.find(address))??;
        table.predictors.record(own_predictor(), address, number, false);
        table.ring.way(number).wait_unlocked();
        Some(table.ring.way(number))
    }

    /// Loads bytes that lie in one sector; an aligned word at one moment. False if the caller is to load them in place.
    pub fn load_sector(&self, address: usize, into: &mut [u8]) -> bool {
        assert!(is_in_one_sector(address, into.len()));
        let mut run = None;
        while !self.try_load_shared(address, into) {
            if !self.lines.share(address) {
                return false;
            }
            let way = self.find_way(address);
            if way.is_some_and(|way| way.read(address, into)) {
                break;
            }
            if !way.is_some_and(|way| way.is_valid(address, into.len())) {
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
                unsafe { move_short(piece.start as *const u8, into.as_mut_ptr(), into.len()) };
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

    /// As [`Self::load`], for a reader that has no use for sectors itself, and so should not keep them open.
    ///
    /// # Safety
    /// The program may read the bytes.
    pub unsafe fn load_in_passing(&self, address: usize, into: &mut [u8]) {
        let table = &self.sectors.table;
        for piece in pieces(address..address + into.len(), SECTOR_BYTES) {
            let into = &mut into[piece.start - address..piece.end - address];
            let way = table.find(piece.start).map(|(number, _)| table.ring.way(number));
            if !way.is_some_and(|way| way.read(piece.start, into)) {
                // SAFETY: passed on to the caller.
                unsafe { self.load(piece.start, into) };
            }
        }
    }

    /// Stores bytes if they lie in one sector whose way this thread predicts.
    ///
    /// # Safety
    /// The program may write them.
    #[inline(always)]
    pub unsafe fn try_store(&self, address: usize, from: &[u8]) -> bool {
        // Without closures, so that a constant width reaches the write.
        let (Some(way), critical) = (self.guess_way(address, from.len(), true), Critical::begin()) else {
            return false;
        };
        let Some(mut sector) = way.lock_if(&critical, |tag| tag.is_for(address)) else { return false };
        let takes_stores = self.lines.takes_stores(address);
        if takes_stores {
            sector.write(address % SECTOR_BYTES, from);
        }
        takes_stores
    }

    /// Stores any bytes, up to the first sector whose way this thread does not predict. Returns how many that is.
    ///
    /// # Safety
    /// The program may write them.
    #[inline]
    pub unsafe fn store_predicted(&self, address: usize, from: &[u8]) -> usize {
        let mut done = 0;
        while done < from.len() {
            let end = done + bytes_in_first_sector(address + done, from.len() - done);
            // SAFETY: passed on to the caller.
            if !unsafe { self.try_store(address + done, &from[done..end]) } {
                break;
            }
            done = end;
        }
        done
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
            let mut is_stored = self.is_shared(address) && unsafe { self.try_store(address, from) };
            while !is_stored {
                self.lines.allow_stores(address);
                let Some(found) = self.sectors.find_or_add(&self.lines, address) else {
                    // SAFETY: passed on to the caller.
                    unsafe { move_short(from.as_ptr(), address as *mut u8, from.len()) };
                    break;
                };
                table.predictors.record(own_predictor(), address, found.way, false);
                recent::note(address, table.ring.way(found.way));
                table.index.prefetch(address - NEIGHBOUR_BYTES);
                table.index.prefetch(address + NEIGHBOUR_BYTES);
                let write = |sector: &mut Sector| sector.write(address % SECTOR_BYTES, from);
                is_stored =
                    edit(table.ring.way(found.way), address, || self.lines.takes_stores(address), write).is_some();
            }
        }
    }

    /// Atomically stores `new` if a sector holds `old` there. If not, the caller loads again.
    ///
    /// # Safety
    /// The program may write the bytes, of which there are as many as in both slices.
    #[inline(always)]
    pub unsafe fn exchange(&self, address: usize, old: &[u8], new: &[u8]) -> bool {
        self.lines.allow_stores(address);
        let predicted = self.guess_way(address, new.len(), true);
        let way = predicted.filter(|way| way.tag().is_for(address)).or_else(|| self.find_way(address));
        // Without closures, so that a constant width reaches the write.
        let (Some(way), critical) = (way.filter(|_| is_in_one_sector(address, new.len())), Critical::begin()) else {
            return false;
        };
        let Some(mut sector) = way.lock_if(&critical, |tag| tag.is_for(address)) else { return false };
        let holds = self.lines.takes_stores(address) && sector.holds(address % SECTOR_BYTES, old);
        if holds && old.iter().ne(new) {
            sector.write(address % SECTOR_BYTES, new);
        }
        holds
    }

    /// Fetches the sectors of a range that is about to be read, as far as they are worth fetching at once.
    fn expect_sectors(&self, address: usize, bytes: usize) {
        let table = &self.sectors.table;
        let is_missing = |piece: Range<usize>| {
            let has_bytes = |way: &Way| way.tag().is_for(piece.start) && way.is_valid(piece.start, piece.len());
            self.wants_sector(piece.start)
                && !table.predict(own_predictor(), piece.start).is_some_and(|(way, _)| has_bytes(way))
                && !self.find_way(piece.start).is_some_and(has_bytes)
        };
        let range = address..address + bytes.min(self.most_run_bytes());
        if bytes > 0 && pieces(range.clone(), SECTOR_BYTES).any(is_missing) {
            self.demand(range);
        }
    }

    /// `memmove`, between any addresses.
    ///
    /// # Safety
    /// The ranges are valid for that C function.
    pub unsafe fn copy(&self, from: usize, to: usize, bytes: usize) {
        if !self.is_worth_sharing(from, bytes) && !self.is_worth_sharing(to, bytes) {
            // SAFETY: passed on to the caller.
            return unsafe { std::ptr::copy(from as *const u8, to as *mut u8, bytes) };
        }
        let (mut bounce, mut has_fetched) = ([0; BOUNCE_BYTES], false);
        let mut copy_piece = |piece: Range<usize>| {
            let bounce = &mut bounce[..piece.len()];
            let done = if self.is_shared(piece.start) { self.load_predicted(piece.start, bounce) } else { 0 };
            // SAFETY: passed on to the caller.
            unsafe {
                if done < bounce.len() {
                    if !std::mem::replace(&mut has_fetched, true) {
                        self.expect_sectors(from, bytes);
                    }
                    self.load(piece.start + done, &mut bounce[done..]);
                }
                self.store(to + (piece.start - from), bounce);
            }
        };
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
    /// The ranges are valid for that C function.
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
        (1..=MAX_COPY_BYTES).contains(&bytes) && (self.lines.share(address) || self.lines.share(address + bytes - 1))
    }
}

/// `memmove` for at most a sector, without a call: two moves that may overlap. A word takes one, so this can make the program's own access.
///
/// # Safety
/// Both ranges must be valid.
#[inline(always)]
pub unsafe fn move_short(from: *const u8, to: *mut u8, bytes: usize) {
    #[inline(always)]
    unsafe fn ends<const WIDTH: usize>(from: *const u8, to: *mut u8, bytes: usize) {
        // SAFETY: the caller vouches for both ranges, and no move is wider than those.
        unsafe {
            let first = from.cast::<[u8; WIDTH]>().read();
            if bytes > WIDTH {
                let last = from.add(bytes - WIDTH).cast::<[u8; WIDTH]>().read();
                to.cast::<[u8; WIDTH]>().write(first);
                to.add(bytes - WIDTH).cast::<[u8; WIDTH]>().write(last);
            } else {
                to.cast::<[u8; WIDTH]>().write(first);
            }
        }
    }
    // SAFETY: passed on to the caller.
    unsafe {
        match bytes {
            32.. => ends::<32>(from, to, bytes),
            16.. => ends::<16>(from, to, bytes),
            8.. => ends::<8>(from, to, bytes),
            4.. => ends::<4>(from, to, bytes),
            2.. => ends::<2>(from, to, bytes),
            1 => ends::<1>(from, to, bytes),
            0 => {}
        }
    }
}
