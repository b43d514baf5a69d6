//! What anyone may know of a line or an object without a lock. Only `lines` and `space` write here.

pub mod object;
mod readers;

use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU64};

use farside_abi::{LINE_BYTES, Reach};
use farside_store::{MAX_SLAB_BYTES, Slab};

use crate::address::{FAR_LINES, LINE_PAGES, LineId, PAGE_BYTES, PageSet, narrow};
use crate::protocol::HomeKind;
use crate::sys::{Zeroable, ZeroedArray};
use crate::table::object::{MAX_OBJECTS, Object, Objects};

/// Where the current value of a line's bytes is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Home {
    /// Whole and in place: use the address.
    Mapped,
    /// On the lenders.
    Lenders {
        /// The slab that holds the line.
        slab: Slab,
        /// The offset in the slab of the very byte that was asked about.
        offset: u32,
    },
    /// Never written, or unallocated.
    Zero,
    /// In dirty pages, in sectors, or in a write-back in flight.
    Unsettled,
}

/// A committed line's owner, and its place on the lenders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub object: u32,
    pub slab: Slab,
    /// Where the line starts in the slab.
    pub offset: u32,
}

impl Place {
    /// The offset in the slab of an address in this line.
    #[inline]
    pub fn offset_of(self, address: usize) -> u32 {
        self.offset + narrow(address % LINE_BYTES)
    }
}

/// A line's home and place in one word, so that they are read together. From the top: the slab (32 bits), the
/// line's number in it (10), the object (20, and 0 for a vacant line), and the home (2).
#[derive(Clone, Copy)]
pub(crate) struct Summary(u64);

const OBJECT_SHIFT: u32 = 2;
const OFFSET_SHIFT: u32 = 1;
const OFFSET_MASK: u64 = MAX_SLAB_BYTES - LINE_BYTES as u64;
const _: () =
    assert!(MAX_OBJECTS << OBJECT_SHIFT <= LINE_BYTES << OFFSET_SHIFT && OFFSET_MASK << OFFSET_SHIFT < 1 << 32);

impl Summary {
    pub fn new(place: Option<Place>, home: HomeKind) -> Self {
        Self(place.map_or(0, |place| {
            u64::from(place.slab.0) << 32
                | u64::from(place.offset) << OFFSET_SHIFT
                | u64::from(place.object) << OBJECT_SHIFT
                | home as u64
        }))
    }

    #[inline]
    pub fn place(self) -> Option<Place> {
        Some(self.unpack()).filter(|place| place.object != 0)
    }

    #[inline]
    #[expect(clippy::cast_possible_truncation, reason = "each field is masked or shifted to fit")]
    fn unpack(self) -> Place {
        Place {
            object: (self.0 >> OBJECT_SHIFT & (MAX_OBJECTS as u64 - 1)) as u32,
            slab: Slab((self.0 >> 32) as u32),
            offset: (self.0 >> OFFSET_SHIFT & OFFSET_MASK) as u32,
        }
    }

    #[inline]
    pub fn home(self, address: usize) -> Home {
        const ZERO: u64 = HomeKind::Zero as u64;
        const LENDERS: u64 = HomeKind::Lenders as u64;
        const MAPPED: u64 = HomeKind::Mapped as u64;
        match self.0 & 3 {
            LENDERS => Home::Lenders { slab: self.unpack().slab, offset: self.unpack().offset_of(address) },
            MAPPED => Home::Mapped,
            ZERO => Home::Zero,
            _ => Home::Unsettled,
        }
    }
}

struct Entry {
    summary: AtomicU64,
    /// Never reset, so a version never repeats even when the address is reused.
    version: AtomicU64,
}

// SAFETY: two integers.
unsafe impl Zeroable for Entry {}

// SAFETY: an integer.
unsafe impl Zeroable for AtomicU8 {}

/// The pages that are mapped in a line that is split.
#[repr(align(64))]
struct SplitPages([AtomicU64; LINE_PAGES / 64]);

// SAFETY: integers.
unsafe impl Zeroable for SplitPages {}

/// Each line's entry, and its [`Reach`], which compiled code reads; and the objects. Copies share them.
#[derive(Clone, Copy)]
pub struct Table {
    entries: &'static [Entry; FAR_LINES],
    reaches: &'static [AtomicU8; FAR_LINES],
    split_pages: &'static [SplitPages; FAR_LINES],
    objects: Objects,
}

/// The homes of all lines, for a loop that looks up thousands.
#[derive(Clone, Copy)]
pub struct Homes<'a>(&'a [Entry; FAR_LINES]);

impl Homes<'_> {
    /// The slab and offset of a far address, if its home is [`Home::Lenders`].
    #[inline]
    pub fn on_lenders(self, address: usize) -> Option<(Slab, u32)> {
        let summary = Summary(self.0[address / LINE_BYTES % FAR_LINES].summary.load(Acquire));
        let place = (summary.0 & 3 == HomeKind::Lenders as u64).then(|| summary.unpack())?;
        Some((place.slab, place.offset_of(address)))
    }
}

impl Table {
    pub(crate) fn new() -> io::Result<Self> {
        let (entries, reaches) = (ZeroedArray::new()?.leak(), ZeroedArray::new()?.leak());
        Ok(Self { entries, reaches, split_pages: ZeroedArray::new()?.leak(), objects: Objects::new()? })
    }

    /// The object that holds a committed address. Any address may be asked about, far or not.
    #[inline]
    pub fn object_at(&self, address: usize) -> Option<Object> {
        self.summary(address).place().map(|place| self.object(place.object))
    }

    /// Where the current value of a far address is.
    #[inline]
    pub fn home(&self, address: usize) -> Home {
        self.summary(address).home(address)
    }

    /// The homes of all lines, in a form that suits a loop over many addresses.
    #[inline]
    pub fn homes(&self) -> Homes<'_> {
        Homes(self.entries)
    }

    /// The slab and offset of a committed address, wherever its home is.
    #[inline]
    pub fn place(&self, address: usize) -> Option<(Slab, u32)> {
        self.summary(address).place().map(|place| (place.slab, place.offset_of(address)))
    }

    /// Moves on after the line's home has stopped being `Lenders` or `Zero` and before any thread can write to it, at
    /// the completion of each drain, and when it is freed or moved. Sample it before asking for the home.
    #[inline]
    pub fn version(&self, address: usize) -> u64 {
        LineId::of(address).map_or(0, |line| self.entries[line.index()].version.load(Acquire))
    }

    /// Whether an address's page is mapped although its line is not. It is only a hint, which may be out of date.
    #[inline]
    pub fn is_in_split_page(&self, address: usize) -> bool {
        let page = address % LINE_BYTES / PAGE_BYTES;
        let word = LineId::of(address).map_or(0, |line| self.split_pages[line.index()].0[page / 64].load(Relaxed));
        word >> (page % 64) & 1 == 1
    }

    /// The address of an array that has a bit for each far page, which says what [`Self::is_in_split_page`] does.
    pub fn split_pages(&self) -> *const u64 {
        const { assert!(size_of::<SplitPages>() * 8 == LINE_PAGES) };
        self.split_pages.as_ptr().cast()
    }

    /// The address of an array that has a [`Reach`] for each far line.
    pub fn reaches(&self) -> *const u8 {
        self.reaches.as_ptr().cast()
    }

    /// An address that is not far is mapped, as far as we know.
    #[inline]
    pub(crate) fn reach(&self, address: usize) -> Reach {
        match LineId::of(address).map(|line| self.reaches[line.index()].load(SeqCst)) {
            Some(reach) if reach == Reach::Shared as u8 => Reach::Shared,
            Some(reach) if reach == Reach::Elsewhere as u8 => Reach::Elsewhere,
            _ => Reach::Mapped,
        }
    }

    #[inline]
    pub(crate) fn object(&self, id: u32) -> Object {
        self.objects.get(id)
    }

    /// The summary of the line that holds an address. One that is not far is vacant.
    #[inline]
    fn summary(&self, address: usize) -> Summary {
        Summary(LineId::of(address).map_or(0, |line| self.entries[line.index()].summary.load(Acquire)))
    }

    pub(crate) fn admit_sectors(&self, line: LineId) {
        self.reaches[line.index()].store(Reach::Shared as u8, SeqCst);
    }

    pub(crate) fn publish(&self, line: LineId, summary: Summary) {
        let reach = if summary.home(0) == Home::Mapped { Reach::Mapped } else { Reach::Elsewhere };
        self.reaches[line.index()].store(reach as u8, SeqCst);
        self.entries[line.index()].summary.store(summary.0, SeqCst);
    }

    /// It writes only what has changed, so lines that are never split take no memory here.
    pub(crate) fn publish_split_pages(&self, line: LineId, mapped: &PageSet) {
        for (word, &bits) in self.split_pages[line.index()].0.iter().zip(mapped.words()) {
            if word.load(Relaxed) != bits {
                word.store(bits, Relaxed);
            }
        }
    }

    pub(crate) fn bump(&self, line: LineId) {
        self.entries[line.index()].version.fetch_add(1, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_summary_holds_the_largest_place() {
        let offset = u32::try_from(OFFSET_MASK).unwrap();
        let place = Place { object: narrow(MAX_OBJECTS - 1), slab: Slab(u32::MAX), offset };
        let summary = Summary::new(Some(place), HomeKind::Lenders);
        assert_eq!(summary.place(), Some(place));
        assert_eq!(summary.home(5 * LINE_BYTES + 7), Home::Lenders { slab: place.slab, offset: offset + 7 });
        assert_eq!(Summary::new(Some(place), HomeKind::Unsettled).home(0), Home::Unsettled);
    }

    #[test]
    fn a_vacant_line_reads_as_zeros() {
        assert_eq!((Summary(0).place(), Summary(0).home(0)), (None, Home::Zero));
    }
}
