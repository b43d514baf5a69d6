//! What the program has asked the kernel to do with its far pages: protect them, lock them, or map a file over them.
//!
//! The kernel enforces these [`Attributes`] itself, whether or not a page is local, because it keeps them for a range of
//! addresses and checks them before it tells us of a fault. The cache keeps a copy, for three purposes:
//!
//! - **Nothing may go round the kernel's check.** Buffers, sectors and look-ahead stay out of a *restricted* line, so the
//!   program's accesses there run in place.
//! - **The kernel moves only writable pages, and only to a place with the same protection.** Pages that cannot be written are
//!   [`frozen`], and leave by being copied. For those that are executable too, the frame is made so for a moment.
//! - A line with any other unusual page is *ceded* to the kernel, and is ordinary local memory for as long as that lasts.

pub mod frozen;
mod missing;

use std::collections::VecDeque;
use std::ffi::c_int;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicUsize};

use farside_abi::{FAR_RANGE, LINE_BYTES};
use libc::{PROT_NONE, PROT_READ, PROT_WRITE};
use rangemap::RangeMap;

use crate::address::{FAR_LINES, LineId, addresses, lines_touched, overlap};
use crate::protocol::Intent;
use crate::sys::{SharedLock, ZeroedArray};

/// A line's restrictions: some page of it must be written only in place, or must be read only in place.
const WRITE_IN_PLACE: u8 = 1;
const READ_IN_PLACE: u8 = 2;

/// All that the kernel knows of a page besides its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attributes {
    /// As for `mprotect`.
    pub protection: c_int,
    /// As for `pkey_mprotect`.
    pub key: c_int,
    /// `MADV_GUARD_INSTALL` forbids every access, whatever the protection.
    pub is_guard: bool,
    /// By `mlock`.
    pub is_locked: bool,
    /// A thread has been given it as its stack.
    pub is_stack: bool,
    /// Another mapping has taken its place: a file's, or shared memory.
    pub is_overlaid: bool,
    /// A device held it when it stopped being writable, and may still write to it, and a copy would not do.
    pub(crate) is_device_held: bool,
    /// The program has unmapped it.
    pub(crate) fence: Option<Fence>,
}

/// What makes an access to an unmapped page fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fence {
    /// That takes one of the 65,530 mappings that Linux allows by default, which a real hole would not.
    Protection,
    /// The cache maps nothing there, and makes each fault fail: see [`missing`]. A ceded line has none, as its faults are the kernel's.
    Missing,
}

impl Attributes {
    /// What far memory starts with.
    pub const PLAIN: Self = Self {
        protection: PROT_READ | PROT_WRITE,
        key: 0,
        is_guard: false,
        is_locked: false,
        is_stack: false,
        is_overlaid: false,
        is_device_held: false,
        fence: None,
    };

    /// The accesses that the kernel allows.
    pub(crate) fn enforced(self) -> c_int {
        if self.is_guard || self.fence.is_some() { PROT_NONE } else { self.protection }
    }

    /// The protection that the kernel is given.
    pub(crate) fn of_mapping(self) -> c_int {
        if self.is_kept_missing() { Self::PLAIN.protection } else { self.enforced() }
    }

    pub(crate) fn is_kept_missing(self) -> bool {
        self.fence == Some(Fence::Missing)
    }

    pub(crate) fn allows(self, access: c_int) -> bool {
        self.enforced() & access == access
    }

    /// Whether the page can be neither moved nor safely copied.
    pub fn stays_local(self) -> bool {
        self.is_locked || self.is_stack || self.is_overlaid || self.key != 0
    }

    fn restrictions(self) -> u8 {
        match self {
            Self::PLAIN => 0,
            _ if self.stays_local() || !self.allows(PROT_READ) => WRITE_IN_PLACE | READ_IN_PLACE,
            _ => WRITE_IN_PLACE,
        }
    }
}

#[derive(Default)]
pub(crate) struct Ranges {
    /// What the kernel has, wherever that is not plain. Both change only under the lock's exclusive hold.
    current: RangeMap<usize, Attributes>,
    /// What changes that are under way will ask it for.
    pub coming: Vec<(Range<usize>, Attributes)>,
    /// The [missing] pages that have `PROT_NONE` for now, oldest first.
    closed_pages: VecDeque<usize>,
}

impl Ranges {
    pub fn set(&mut self, range: Range<usize>, attributes: Attributes) {
        if attributes == Attributes::PLAIN {
            self.current.remove(range)
        } else {
            self.current.insert(range, attributes)
        }
    }

    /// How a new hole is to be fenced off.
    pub fn fence_for(&self, hole: &Range<usize>) -> Fence {
        const FEW_PIECES: usize = 2048;
        /// Each line of a hole that is kept missing has to be visited. Few holes are larger.
        const MAX_MISSING_BYTES: usize = 16 * LINE_BYTES;
        let stays_local = |index| self.of_line(LineId::new(index)).any(Attributes::stays_local);
        if self.current.len() < FEW_PIECES || hole.len() > MAX_MISSING_BYTES || lines_touched(hole).any(stays_local) {
            Fence::Protection
        } else {
            Fence::Missing
        }
    }

    /// All of `range` in pieces, in order.
    pub fn pieces(&self, range: &Range<usize>) -> Vec<(Range<usize>, Attributes)> {
        let unusual = self.current.overlapping(range).map(|(piece, &attributes)| (overlap(piece, range), attributes));
        let mut pieces: Vec<_> = unusual.chain(self.current.gaps(range).map(|gap| (gap, Attributes::PLAIN))).collect();
        pieces.retain(|(piece, _)| !piece.is_empty());
        pieces.sort_by_key(|(piece, _)| piece.start);
        pieces
    }

    /// Those that some page of a line has, or is about to have.
    pub fn of_line(&self, id: LineId) -> impl Iterator<Item = Attributes> {
        let coming = self.coming.iter().filter(move |(piece, _)| !overlap(piece, &id.range()).is_empty());
        self.current.overlapping(id.range()).map(|(_, &attributes)| attributes).chain(coming.map(|coming| coming.1))
    }
}

/// The attributes of all far pages.
pub struct Restrictions {
    /// It may be taken while a line is locked.
    pub(crate) ranges: SharedLock<Ranges>,
    restrictions: ZeroedArray<AtomicU8, FAR_LINES>,
    /// Which lines are ceded. Each changes under its line's lock, but a forked child must read them without.
    ceded: ZeroedArray<AtomicU8, FAR_LINES>,
    /// Every line that was ever restricted lies between these. Most programs have none, and pay only for this test.
    first_line: AtomicUsize,
    end_line: AtomicUsize,
    /// The process's own memory, through which the kernel lets us read what the program cannot. It is opened at the
    /// start, as the program may give up the right to.
    memory: File,
}

impl Restrictions {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self {
            ranges: SharedLock::default(),
            restrictions: ZeroedArray::new()?,
            ceded: ZeroedArray::new()?,
            first_line: AtomicUsize::new(FAR_LINES),
            end_line: AtomicUsize::new(0),
            memory: farside_shelter::shelter(File::open("/proc/self/mem")?),
        })
    }

    /// Those lines of `range` that may be restricted.
    #[inline]
    fn suspects(&self, range: &Range<usize>) -> Range<usize> {
        match self.end_line.load(SeqCst) {
            0 => 0..0,
            end_line => overlap(&lines_touched(range), &(self.first_line.load(SeqCst)..end_line)),
        }
    }

    /// Brings the restrictions of the lines of some ranges up to date. Returns whether any has been added.
    pub(crate) fn update<'a>(&self, ranges: &Ranges, changed: impl Iterator<Item = &'a Range<usize>>) -> bool {
        let mut has_added = false;
        for lines in changed.map(lines_touched) {
            self.first_line.fetch_min(lines.start, SeqCst);
            self.end_line.fetch_max(lines.end, SeqCst);
            for line in lines {
                let new = ranges.of_line(LineId::new(line)).fold(0, |all, attributes| all | attributes.restrictions());
                has_added |= new & !self.restrictions[line].swap(new, SeqCst) != 0;
            }
        }
        has_added
    }

    /// All of the far range but the ceded lines, in order. It takes no lock and allocates nothing.
    pub fn unceded_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        let gaps = self.ceded_lines().map(LineId::range).chain(std::iter::once(FAR_RANGE.end..FAR_RANGE.end));
        let ranges = gaps.scan(FAR_RANGE.start, |start, gap| Some(std::mem::replace(start, gap.end)..gap.start));
        ranges.filter(|range| !range.is_empty())
    }

    pub(crate) fn ceded_lines(&self) -> impl Iterator<Item = LineId> {
        self.suspects(&FAR_RANGE).filter(|&line| self.ceded[line].load(SeqCst) != 0).map(LineId::new)
    }

    /// For a forked child: visits the pieces of `range` that are not plain, with the protection that the kernel has for
    /// each. It never waits, and returns false if a change was under way at the fork.
    pub fn visit_protections(&self, range: &Range<usize>, mut visit: impl FnMut(Range<usize>, c_int)) -> bool {
        let Some(ranges) = self.ranges.try_read() else { return false };
        let protected = ranges.current.overlapping(range).filter(|(_, now)| !now.is_kept_missing());
        protected.for_each(|(piece, now)| visit(overlap(piece, range), now.enforced()));
        true
    }

    pub(crate) fn is_ceded(&self, id: LineId) -> bool {
        self.suspects(&id.range()).any(|line| self.ceded[line].load(SeqCst) != 0)
    }

    /// The caller has locked the line.
    pub(crate) fn set_ceded(&self, id: LineId, is_ceded: bool) {
        self.ceded[id.index()].store(is_ceded.into(), SeqCst);
    }

    /// Cedes a line that has never been restricted. The caller has locked it.
    pub(crate) fn admit_ceded(&self, id: LineId) {
        self.first_line.fetch_min(id.index(), SeqCst);
        self.end_line.fetch_max(id.index() + 1, SeqCst);
        self.set_ceded(id, true);
    }

    /// For a forked child: whether a page of `range` may have had such attributes at the fork. It never waits.
    pub fn has_any(&self, range: &Range<usize>, is_such: fn(Attributes) -> bool) -> bool {
        !self.is_plain(range)
            && self.ranges.try_read().is_none_or(|ranges| ranges.current.overlapping(range).any(|it| is_such(*it.1)))
    }

    /// The attributes of all of `range`, in pieces and in order.
    pub fn attributes(&self, range: &Range<usize>) -> Vec<(Range<usize>, Attributes)> {
        self.ranges.read().pieces(range)
    }

    /// Whether every line that `range` touches has only plain pages. It takes no lock.
    #[inline]
    pub fn is_plain(&self, range: &Range<usize>) -> bool {
        self.suspects(range).all(|line| self.restrictions[line].load(SeqCst) == 0)
    }

    /// Whether such an access to the line of `address` must be the program's own, in place. It takes no lock.
    #[inline]
    pub fn is_restricted(&self, address: usize, intent: Intent) -> bool {
        let restriction = if intent == Intent::Write { WRITE_IN_PLACE } else { READ_IN_PLACE };
        let mut line = self.suspects(&(address..address.saturating_add(1)));
        line.any(|line| self.restrictions[line].load(SeqCst) & restriction != 0)
    }

    /// The part of `range` around `address` that no restricted line interrupts. It is empty if the address's own is one.
    #[inline]
    pub fn unrestricted_around(&self, address: usize, range: Range<usize>, intent: Intent) -> Range<usize> {
        let suspects = self.suspects(&range);
        if suspects.is_empty() {
            return range;
        }
        let (suspects, own) = (addresses(&suspects), address - address % LINE_BYTES);
        let is_restricted = |line: &usize| self.is_restricted(*line, intent);
        let below = (suspects.start..suspects.end.min(own + LINE_BYTES)).step_by(LINE_BYTES).rfind(is_restricted);
        let above = (suspects.start.max(own)..suspects.end).step_by(LINE_BYTES).find(is_restricted);
        overlap(&range, &(below.map_or(0, |line| line + LINE_BYTES)..above.unwrap_or(usize::MAX)))
    }
}
