//! Memory as a twin sees it: the program's own, under an overlay that holds the twin's stores.
//!
//! A sector is copied into the overlay when it is first stored to, and the overlay is thrown away after each pass. Nothing is
//! ever copied back, so other threads and signal handlers may store anywhere meanwhile, even to this thread's stack.
//! Bytes that cannot be read are *unknown*, and so are those to which an unknown value has been stored.

use std::ops::Range;

use farside_abi::general::{Answer, View};
use farside_abi::{FAR_RANGE, PAGE_BYTES, SECTOR_BYTES};
use farside_cache::move_short;

use super::far::{Far, ZEROS};
use super::overlay::{Overlay, Sector, VARIABLES, view_number};
use super::tables::Tables;
use crate::job::Job;
use crate::readable::Snapshot;

/// Only this much of a range is looked at. A longer one is a sweep, which is cheap enough without help.
pub(super) const MAX_BYTES: usize = 2048;
/// Addresses that exist only in the overlay: a twin's local variables, and then the blocks that it allocates.
const PRIVATE: Range<usize> = VARIABLES.start..VARIABLES.start + (1 << 40);
/// A sector for what the imitated functions keep between their calls. No block has this address.
pub(super) const LIBRARY_STATE: usize = VARIABLES.end;
const FIRST_BLOCK: usize = LIBRARY_STATE + SECTOR_BYTES;
/// The distance between those blocks. It is an odd number of sectors, so that they use different views.
const BLOCK_BYTES: usize = (1 << 20) + 3 * SECTOR_BYTES;
/// The pages of unknown local memory that one episode may have the kernel copy.
const SNAPSHOTS: usize = 16;

#[repr(C)]
pub(super) struct Memory {
    /// It comes first, as twins pass its address for the whole.
    pub overlay: Overlay,
    pub far: Far,
    pub tables: Tables,
    /// The twin has come to the end of the input that is buffered, or of its thread's chunk of a loop.
    pub is_blocked: bool,
    local: Local,
    next_block: usize,
    /// Where the two halves of a load that straddles sectors are put together.
    joined: Sector,
}

/// The program's local memory.
struct Local {
    job: &'static Job,
    /// Ranges that may be read in place during this episode, and pages that have been copied, each with its copy if any.
    in_place: Vec<Range<usize>>,
    pages: Vec<(usize, Option<usize>)>,
    snapshots: Vec<Snapshot>,
}

/// One bit for each byte of a length, from 1 to 64.
#[inline]
fn bits(bytes: usize) -> u64 {
    u64::MAX >> (SECTOR_BYTES - bytes)
}

impl Memory {
    pub fn new(job: &'static Job) -> Self {
        Self {
            overlay: Overlay::new(),
            far: Far::new(job),
            tables: Tables::default(),
            is_blocked: false,
            local: Local { job, in_place: Vec::new(), pages: Vec::new(), snapshots: Vec::new() },
            next_block: 0,
            joined: ZEROS,
        }
    }

    /// Forgets which memory was readable.
    pub fn forget_readable(&mut self) {
        self.local.in_place.clear();
        self.local.pages.clear();
        self.far.forget_mapped();
    }

    /// Forgets the last pass's stores, and all that it has seen. The next is meant to want so many sectors.
    pub fn begin_pass(&mut self, sectors: usize, stack_pointer: usize) {
        self.overlay.begin_spine(stack_pointer);
        self.far.begin_pass(sectors);
        (self.next_block, self.is_blocked) = (FIRST_BLOCK, false);
    }

    /// How much the pass has used of the overlay, or of its share of the shared cache.
    pub fn fullness(&self) -> f64 {
        self.overlay.fullness().max(self.far.fullness()).max(self.tables.are_enough(&self.far).into())
    }

    /// What this pass's log and fetches take.
    pub fn bytes(&self) -> usize {
        self.overlay.bytes() + self.far.bytes()
    }

    /// The same, with what is left of longer logs.
    #[inline]
    pub fn kept_bytes(&self) -> usize {
        self.overlay.kept_bytes() + self.far.bytes()
    }

    /// Frees that, between passes.
    pub fn free(&mut self) {
        self.overlay.free();
    }

    /// The address of a new block of zeros.
    pub fn allocate(&mut self) -> usize {
        self.next_block += BLOCK_BYTES;
        self.next_block
    }

    /// Where to read from 1 to 64 bytes.
    #[inline]
    pub fn load(&mut self, address: usize, bytes: usize) -> Answer {
        let within = address % SECTOR_BYTES;
        if within + bytes > SECTOR_BYTES {
            return self.load_straddling(address, bytes);
        }
        let view = self.readable_view(address);
        Answer {
            value: address.wrapping_add(view.shift),
            is_unknown: (view.unknown >> within & bits(bytes) != 0).into(),
        }
    }

    #[inline(never)]
    fn load_straddling(&mut self, address: usize, bytes: usize) -> Answer {
        let mut joined = ZEROS;
        let is_unknown = (self.read(address, &mut joined[..bytes]) != 0).into();
        self.joined = joined;
        Answer { value: self.joined.as_ptr() as usize, is_unknown }
    }

    /// Copies from 1 to 64 bytes. Returns a bit for each that is unknown.
    pub fn read(&mut self, address: usize, into: &mut [u8]) -> u64 {
        let within = address % SECTOR_BYTES;
        let (first, rest) = into.split_at_mut(into.len().min(SECTOR_BYTES - within));
        let view = *self.readable_view(address);
        // SAFETY: a view's sector can be read, if not always with the same result.
        unsafe { move_short(address.wrapping_add(view.shift) as *const u8, first.as_mut_ptr(), first.len()) };
        let later = if rest.is_empty() { 0 } else { self.read(address.wrapping_add(first.len()), rest) << first.len() };
        view.unknown >> within & bits(first.len()) | later
    }

    /// The word at an address, if it is known.
    #[inline]
    pub fn word(&mut self, address: usize) -> Option<usize> {
        let Answer { value, is_unknown } = self.load(address, size_of::<usize>());
        // SAFETY: so many bytes can be read at a load's place.
        (is_unknown == 0).then(|| unsafe { (value as *const usize).read_unaligned() })
    }

    /// Where the bytes from an address to the end of its sector can be read, and how many of the first are known.
    #[inline]
    pub fn rest_of_sector(&mut self, address: usize) -> (*const u8, usize) {
        let (View { shift, unknown, .. }, within) = (*self.readable_view(address), address % SECTOR_BYTES);
        let known = ((unknown >> within).trailing_zeros() as usize).min(SECTOR_BYTES - within);
        (address.wrapping_add(shift) as *const u8, known)
    }

    /// Some bytes from an address on, and how many of the first are known. They end where the sector does.
    pub fn bytes_at(&mut self, address: usize) -> (Sector, usize) {
        let (mut bytes, count) = (ZEROS, SECTOR_BYTES - address % SECTOR_BYTES);
        let unknown = self.read(address, &mut bytes[..count]);
        (bytes, count.min(unknown.trailing_zeros() as usize))
    }

    /// Stores the low bytes of a word, of which there are from 1 to 8.
    pub fn set_value(&mut self, address: usize, bytes: usize, value: Option<usize>) {
        let word = value.unwrap_or(0).to_le_bytes();
        let from = &word[..bytes.max(1)];
        // SAFETY: so many bytes can be written at a store's place.
        unsafe { from.as_ptr().copy_to(self.store(address, from.len(), value.is_none()) as *mut u8, from.len()) };
    }

    /// Where to write from 1 to 64 bytes. A store that straddles sectors only makes its bytes unknown.
    #[inline]
    pub fn store(&mut self, address: usize, bytes: usize, is_unknown: bool) -> usize {
        let first = bytes.min(SECTOR_BYTES - address % SECTOR_BYTES);
        let place = self.place_of_store(address, first, if is_unknown || first < bytes { u64::MAX } else { 0 });
        if first < bytes {
            self.place_of_store(address.wrapping_add(first), bytes - first, u64::MAX);
        }
        place.filter(|_| first == bytes).unwrap_or(self.overlay.episode.sink.as_mut_ptr() as usize)
    }

    /// Stores bytes that lie in one sector.
    pub fn write(&mut self, address: usize, from: &[u8], unknown: u64) {
        assert!(address % SECTOR_BYTES + from.len() <= SECTOR_BYTES);
        if let Some(place) = self.place_of_store(address, from.len(), unknown) {
            // SAFETY: it lies in one of the overlay's copies.
            unsafe { move_short(from.as_ptr(), place as *mut u8, from.len()) };
        }
    }

    /// Looks for the sectors of a range, and says whether it has newly lacked any.
    #[inline]
    pub fn lacks(&mut self, start: usize, bytes: usize) -> bool {
        let (lacked, first) = (self.far.lacked, start - start % SECTOR_BYTES);
        if FAR_RANGE.contains(&start) && bytes > 0 {
            (first..start + bytes.min(MAX_BYTES)).step_by(SECTOR_BYTES).for_each(|at| _ = self.readable_view(at));
        }
        self.far.lacked != lacked
    }

    /// Whether a move shifts records along a far node or vector. It is not made: they are seldom read again soon, and would take up the overlay.
    #[inline]
    pub fn only_shifts(&self, to: usize, from: usize) -> bool {
        to.abs_diff(from) <= SECTOR_BYTES && self.far.is_shared(to)
    }

    /// `memmove`.
    #[inline]
    pub fn copy(&mut self, to: usize, from: usize, bytes: usize) {
        if self.only_shifts(to, from) {
            self.far.want_range(from, bytes.min(MAX_BYTES), true);
            return self.far.want_range(to + bytes.min(MAX_BYTES).saturating_sub(1), bytes.min(1), false);
        }
        if to.wrapping_sub(from) < bytes {
            return self.copy_backwards(to, from, bytes);
        }
        let (end, mut done) = (bytes.min(MAX_BYTES), 0);
        while done < end {
            done += self.copy_piece(to.wrapping_add(done), from.wrapping_add(done), end - done);
        }
    }

    #[inline(never)]
    fn copy_backwards(&mut self, to: usize, from: usize, bytes: usize) {
        let mut left = bytes.min(MAX_BYTES);
        while left > 0 {
            let in_sector = |start: usize| start.wrapping_add(left - 1) % SECTOR_BYTES + 1;
            let piece = left.min(in_sector(to)).min(in_sector(from));
            left -= piece;
            self.copy_piece(to.wrapping_add(left), from.wrapping_add(left), piece);
        }
    }

    /// Copies as many bytes, up to `most`, as lie in one sector on both sides. Returns how many that is.
    #[inline(always)]
    fn copy_piece(&mut self, to: usize, from: usize, most: usize) -> usize {
        let bytes = most.min(SECTOR_BYTES - (to % SECTOR_BYTES).max(from % SECTOR_BYTES));
        let View { shift, unknown, .. } = *self.readable_view(from);
        if let Some(place) = self.place_of_store(to, bytes, unknown >> (from % SECTOR_BYTES)) {
            // SAFETY: a view's sector can be read even after the view is replaced, and the place is in one of the overlay's copies.
            unsafe { move_short(from.wrapping_add(shift) as *const u8, place as *mut u8, bytes) };
        }
        bytes
    }

    /// `None` drops the store: its sector is missing, so all of that reads as unknown anyway.
    #[inline(always)]
    fn place_of_store(&mut self, address: usize, bytes: usize, unknown: u64) -> Option<usize> {
        let (within, number) = (address % SECTOR_BYTES, view_number(address));
        if self.overlay.episode.views[number].writable != address - within {
            self.open_for_stores(address - within)?;
        }
        let view = &mut self.overlay.episode.views[number];
        view.unknown = view.unknown & !(bits(bytes) << within) | (unknown & bits(bytes)) << within;
        Some(address.wrapping_add(view.shift))
    }

    #[inline(never)]
    fn open_for_stores(&mut self, sector: usize) -> Option<()> {
        self.overlay.open_for_stores(sector, || find(&mut self.far, &mut self.local, sector, false))
    }

    #[inline(always)]
    fn readable_view(&mut self, address: usize) -> &View {
        let (sector, number) = (address - address % SECTOR_BYTES, view_number(address));
        if self.overlay.episode.views[number].readable != sector {
            self.open_for_loads(address);
        }
        &self.overlay.episode.views[number]
    }

    #[inline(never)]
    fn open_for_loads(&mut self, address: usize) {
        let sector = address - address % SECTOR_BYTES;
        self.overlay.open_for_loads(sector, || find(&mut self.far, &mut self.local, address, true));
    }
}

/// Where the program's own bytes of an address's sector can be read. If they are far and missing, they are wanted.
#[inline(always)]
fn find(far: &mut Far, local: &mut Local, address: usize, reads: bool) -> Option<usize> {
    if FAR_RANGE.contains(&address) { far.find(address, reads) } else { local.find(address - address % SECTOR_BYTES) }
}

impl Local {
    #[inline(never)]
    fn find(&mut self, sector: usize) -> Option<usize> {
        if PRIVATE.contains(&sector) {
            return Some(ZEROS.as_ptr() as usize);
        }
        if self.in_place.iter().any(|range| range.contains(&sector)) {
            return Some(sector);
        }
        let page = sector - sector % PAGE_BYTES;
        let copy = match self.pages.iter().find(|(known, _)| *known == page) {
            Some(&(_, copy)) => copy,
            None if page == 0 => None,
            None => {
                // A sector lies in one page, so it is readable if any of its bytes is.
                if let Some(range) = self.job.readable.around(sector) {
                    self.in_place.push(range);
                    return Some(sector);
                }
                self.take_snapshot(page)
            }
        };
        Some(copy? + (sector - page))
    }

    fn take_snapshot(&mut self, page: usize) -> Option<usize> {
        let number = Some(self.pages.len()).filter(|&count| count < SNAPSHOTS)?;
        self.snapshots.resize_with(self.snapshots.len().max(number + 1), Snapshot::new);
        let copy =
            self.snapshots[number].take(page).filter(|(range, _)| range.len() >= PAGE_BYTES).map(|(_, copy)| copy);
        self.pages.push((page, copy));
        copy
    }
}
