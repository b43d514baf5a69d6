//! What runahead slices may ask about sectors. Every answer is a hint: it may be out of date by the time that it is given.

use farside_abi::{Reach, SECTOR_BYTES};

use super::memo::Memo;
use super::way::Tag;
use crate::Cache;

/// A sector that is going to be used: its address, and in the low bits what is needed of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Want(usize);

impl Want {
    const FETCHES: usize = 1;
    const INSISTS: usize = 2;

    /// The sector of an address that will only be written.
    #[inline]
    pub fn room(address: usize) -> Self {
        Self(address - address % SECTOR_BYTES)
    }

    /// The sector of an address that will be read.
    #[inline]
    pub fn fetch(address: usize) -> Self {
        Self(Self::room(address).0 | Self::FETCHES)
    }

    /// The same, even if it seems to have been asked for already.
    pub(super) fn insist(address: usize) -> Self {
        Self(Self::fetch(address).0 | Self::INSISTS)
    }

    #[inline]
    pub(super) fn address(self) -> usize {
        Self::room(self.0).0
    }

    #[inline]
    pub(super) fn fetches(self) -> bool {
        self.0 & Self::FETCHES != 0
    }

    #[inline]
    pub(super) fn insists(self) -> bool {
        self.0 & Self::INSISTS != 0
    }
}

/// What a thread's slice needs for a round of looking at sectors.
#[derive(Clone, Copy)]
pub struct Outlook {
    memo: Memo,
    hand: u32,
}

impl Cache {
    /// How many sectors a window may want, if so many threads each have two under way.
    pub fn sectors_per_batch(&self, threads: usize) -> usize {
        let table = &self.sectors.table;
        (table.ring.len() / 4 / threads.max(1)).min(table.memos.reliable_notes() / 2)
    }

    /// Whether an address would be reached through a sector, and not in place.
    #[inline]
    pub fn wants_sector(&self, address: usize) -> bool {
        match self.table.reach(address) {
            Reach::Shared => true,
            Reach::Mapped => false,
            Reach::Elsewhere => self.may_share(address),
        }
    }

    /// This thread's, as of now.
    pub fn outlook(&self) -> Outlook {
        let table = &self.sectors.table;
        table.adopt_memo();
        Outlook { memo: table.memo(), hand: table.ring.hand() }
    }

    /// Where the bytes of an address's sector are, if this thread remembers it and all of it is here. They can be read for
    /// ever, but may change at any time. The sector is spared for a while.
    #[inline(always)]
    pub fn glimpse(&self, outlook: Outlook, address: usize) -> Option<usize> {
        let (way, note) = self.sectors.table.guess(outlook.memo, address)?;
        (way.tag().is_for(address) && way.is_whole()).then(|| {
            self.spare(note.way(), outlook.hand);
            way.place()
        })
    }

    /// The same, whether it remembers it or not. That is a miss of the processor's.
    pub fn look_up(&self, outlook: Outlook, address: usize) -> Option<usize> {
        let table = &self.sectors.table;
        let (number, _) = self.is_shared(address).then(|| table.find(address))??;
        table.ring.way(number).is_whole().then(|| {
            self.spare(number, outlook.hand);
            table.memos.note(outlook.memo, address, number, false);
            table.ring.way(number).place()
        })
    }

    /// The aligned word at an address, if a sector knows it. Nobody is going to use that sector soon.
    #[inline]
    pub fn glance(&self, address: usize) -> Option<usize> {
        let (table, mut word) = (&self.sectors.table, [0; size_of::<usize>()]);
        let way = table.ring.way(table.find(address)?.0);
        // SAFETY: that is the array's length, and an aligned word lies in one sector.
        let is_known =
            address.is_multiple_of(word.len()) && unsafe { way.read(address, word.as_mut_ptr(), word.len()) };
        is_known.then(|| usize::from_ne_bytes(word))
    }

    /// Sees to it that the hand will not take a way for most of a lap.
    #[inline(always)]
    pub(super) fn spare(&self, number: u32, hand: u32) {
        let ring = &self.sectors.table.ring;
        let tag = ring.way(number).tag();
        if !tag.has(Tag::SPARED) && !ring.is_young(number, hand) && tag.address() != 0 {
            ring.way(number).set_spared(tag, true);
        }
    }
}
