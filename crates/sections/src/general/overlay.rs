//! A twin's stores, and the views through which it finds both those and the program's own bytes.
//!
//! A sector is copied when it is first stored to. The *spine* of a pass appends its copies to a log. Each strand that it leaves
//! behind must go on seeing the log as it was then, so a fork freezes the log, and later stores make new *versions*.
//! A strand's own stores go to copies that it carries with it, and that no other strand sees.
//!
//! Variables that the spine writes again and again become its own copies too, and each strand starts with a copy of those. That costs
//! a quarter as much as a new version in each iteration, which every turn would then have to look up.

use std::ops::Range;

use farside_abi::general::{Episode, HISTORIES, VALUES_BYTES, VIEWS, View};
use farside_abi::{FAR_RANGE, INDEX_FACTOR, SECTOR_BYTES};

use super::addresses::prefetch;

pub(super) type Sector = [u8; SECTOR_BYTES];

/// The most copies in the log, and in one strand. A store that needs another is dropped.
const LOG_COPIES: usize = 16 << 10;
const OWN_COPIES: usize = 48;
/// The most of those that a strand gets from the spine.
const INHERITED_COPIES: usize = OWN_COPIES / 3;
/// A twin's local variables have addresses that exist only in the overlay.
pub(super) const VARIABLES: Range<usize> = FAR_RANGE.end..FAR_RANGE.end + (1 << 32);
/// How much of the program's stack, above the frame in which a twin starts, is taken for variables too.
const STACK_BYTES: usize = 64 << 10;
const INDEX_BITS: u32 = (2 * LOG_COPIES).ilog2();

#[derive(Clone, Copy)]
#[repr(C)]
pub(super) struct Private {
    bytes: Sector,
    /// As [`View::unknown`]. While a view lets this copy be written, the view's bits are the newer ones.
    unknown: u64,
    address: usize,
}

/// How the log's versions of one sector are linked.
struct Version {
    address: usize,
    /// The position of the next, or one that no log reaches.
    later: u16,
    /// In the first: the position of the one that was found last.
    found: u16,
}

#[repr(C)]
pub(super) struct Overlay {
    /// It comes first, as twins pass its address for the whole.
    pub episode: Episode,
    /// Views point into this and into `own`, so neither ever grows beyond its first capacity.
    log: Vec<Private>,
    versions: Vec<Version>,
    /// The most that earlier logs have touched.
    earlier_bytes: usize,
    /// An open-addressed table of the position of each sector's first version.
    index: Box<[u16; 1 << INDEX_BITS]>,
    /// A bit for each place in that which is taken. It stays in the processor's first cache.
    taken: [u64; (1 << INDEX_BITS) / 64],
    /// How much of the log may no longer be written.
    frozen: usize,
    /// How much of it the running strand sees. `None` in the spine.
    visible: Option<usize>,
    own: Vec<Private>,
    /// A bit for each sector number, modulo 64, of those that have lost their views. The others need never be searched for.
    own_filter: u64,
    /// Where stores to missing sectors go.
    scrap: Private,
    /// The program's variables.
    stack: Range<usize>,
    /// The views that are right only for this strand, or for this iteration of the spine, and some that were. If there are too many, all are.
    passing: [u16; VIEWS],
    passing_count: usize,
}

/// What the overlay has of a sector.
enum Found {
    Writable(*mut Private),
    Frozen(*mut Private),
    /// Only versions that this strand does not see.
    Later,
    Nothing,
}

#[inline(always)]
pub(super) fn view_number(address: usize) -> usize {
    address / SECTOR_BYTES % VIEWS
}

/// An address that does not belong to this view, so that no access matches it.
#[inline(always)]
fn foreign(view: usize) -> usize {
    (view ^ 1) * SECTOR_BYTES
}

#[inline(always)]
fn filter_bit(address: usize) -> u64 {
    1 << (address / SECTOR_BYTES % 64)
}

impl Overlay {
    pub fn new() -> Self {
        let episode = Episode {
            fuel: 0,
            variables: 0,
            stack_limit: 0,
            values: [0; VALUES_BYTES],
            sink: [0; SECTOR_BYTES],
            views: std::array::from_fn(|view| View {
                readable: foreign(view),
                writable: foreign(view),
                shift: 0,
                unknown: 0,
            }),
            histories: [0; HISTORIES],
            boundary: 0,
        };
        Self {
            episode,
            log: Vec::with_capacity(LOG_COPIES),
            versions: Vec::new(),
            earlier_bytes: 0,
            index: Box::new([0; 1 << INDEX_BITS]),
            taken: [0; (1 << INDEX_BITS) / 64],
            frozen: 0,
            visible: None,
            own: Vec::with_capacity(OWN_COPIES),
            own_filter: 0,
            scrap: Private { bytes: [0; SECTOR_BYTES], unknown: 0, address: 0 },
            stack: 0..0,
            passing: [0; VIEWS],
            passing_count: 0,
        }
    }

    /// Forgets all stores, and all that has been seen. The twin is to start in the program's frame at `stack_pointer`.
    pub fn begin_spine(&mut self, stack_pointer: usize) {
        self.close_views();
        self.episode.variables = VARIABLES.start;
        self.stack = stack_pointer.saturating_sub(SECTOR_BYTES)..stack_pointer + STACK_BYTES;
        self.earlier_bytes = self.kept_bytes();
        self.log.clear();
        self.versions.clear();
        self.taken.fill(0);
        self.own.clear();
        (self.frozen, self.visible, self.own_filter) = (0, None, 0);
    }

    /// Forgets where all sectors are. The spine must end with this.
    pub fn close_views(&mut self) {
        self.freeze();
        self.passing_count = usize::MAX;
        self.close_passing_views();
    }

    /// Ends a strand's turn, or an iteration of the spine.
    #[inline]
    pub fn close_passing_views(&mut self) {
        let mut close = |number: usize| {
            let view = &mut self.episode.views[number % VIEWS];
            if self.visible.is_none() && view.writable != foreign(number) {
                // SAFETY: a writable view shows a copy, and copies never move.
                unsafe { (*(view.writable.wrapping_add(view.shift) as *mut Private)).unknown = view.unknown };
                self.own_filter |= filter_bit(view.writable);
            }
            (view.readable, view.writable) = (foreign(number), foreign(number));
        };
        match self.passing.get(..std::mem::take(&mut self.passing_count)).filter(|listed| listed.len() < VIEWS) {
            Some(listed) => listed.iter().for_each(|&number| close(number.into())),
            None => (0..VIEWS).for_each(close),
        }
    }

    /// How much of the log is used.
    pub fn fullness(&self) -> f64 {
        self.log.len() as f64 / (LOG_COPIES - VIEWS) as f64
    }

    /// The memory of the log.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.log.len() * (size_of::<Private>() + size_of::<Version>())
    }

    /// That of the longest log since it was last [freed](Self::free).
    #[inline]
    pub fn kept_bytes(&self) -> usize {
        self.bytes().max(self.earlier_bytes)
    }

    pub fn free(&mut self) {
        self.begin_spine(0);
        (self.log, self.versions, self.earlier_bytes) = (Vec::with_capacity(LOG_COPIES), Vec::new(), 0);
    }

    /// Saves what a strand that forks now is to see: its own copies, and the length of the log, which is returned.
    #[inline]
    pub fn fork(&mut self, copies: &mut Vec<Private>) -> usize {
        copies.clear();
        // The variables of calls that have returned are left behind.
        let returned = self.episode.variables..VARIABLES.end;
        copies.extend(self.own.iter().filter(|copy| !returned.contains(&copy.address)).map(|copy| {
            let view = &self.episode.views[view_number(copy.address)];
            Private { unknown: if view.writable == copy.address { view.unknown } else { copy.unknown }, ..*copy }
        }));
        self.visible.unwrap_or_else(|| self.freeze())
    }

    #[inline]
    fn freeze(&mut self) -> usize {
        for copy in &mut self.log[self.frozen..] {
            let view = &mut self.episode.views[view_number(copy.address)];
            if view.writable == copy.address {
                (copy.unknown, view.writable) = (view.unknown, foreign(view_number(copy.address)));
            }
        }
        self.frozen = self.log.len();
        self.frozen
    }

    /// Has the processor prefetch the newest copies that a strand sees.
    #[inline]
    pub fn prefetch_log(&self, visible: usize) {
        let end = self.log.as_ptr().wrapping_add(visible).addr();
        (0..4).for_each(|line| prefetch(end - 1 - 64 * line));
        prefetch(self.versions.as_ptr().wrapping_add(visible).addr());
    }

    /// Shows what [`Self::fork`] has saved.
    #[inline]
    pub fn resume(&mut self, copies: &[Private], visible: usize) {
        self.close_passing_views();
        self.own.clear();
        (self.visible, self.own_filter) = (Some(visible), 0);
        self.own.extend_from_slice(copies);
        for position in 0..copies.len() {
            let place = self.own.as_mut_ptr().wrapping_add(position);
            self.show_copy(place, true);
        }
    }

    #[inline(always)]
    fn add_own(&mut self, copy: Private) -> Option<*mut Private> {
        let position = Some(self.own.len()).filter(|&count| count < OWN_COPIES)?;
        self.own.push(copy);
        Some(self.own.as_mut_ptr().wrapping_add(position))
    }

    fn add_version(&mut self, copy: Private) -> Option<*mut Private> {
        let position = u16::try_from(self.log.len()).ok().filter(|_| self.log.len() < LOG_COPIES)?;
        match self.first_version(copy.address) {
            Ok(first) => {
                let last = self.last_version(first, LOG_COPIES);
                self.versions[last].later = position;
            }
            Err(vacancy) => {
                self.index[vacancy] = position;
                self.taken[vacancy / 64] |= 1 << (vacancy % 64);
            }
        }
        self.versions.push(Version { address: copy.address, later: u16::MAX, found: position });
        self.log.push(copy);
        [0, 64].into_iter().for_each(|line| prefetch(self.log.as_ptr_range().end.wrapping_add(8).addr() + line));
        Some(self.log.as_mut_ptr().wrapping_add(position.into()))
    }

    /// The position of a sector's first version, or else the place in the index where that would go.
    #[inline(always)]
    fn first_version(&self, sector: usize) -> Result<usize, usize> {
        let mut place = sector.wrapping_mul(INDEX_FACTOR) >> (usize::BITS - INDEX_BITS);
        while self.taken[place / 64] >> (place % 64) & 1 != 0 {
            let position = usize::from(self.index[place]);
            if self.versions[position].address == sector {
                return Ok(position);
            }
            place = (place + 1) % (1 << INDEX_BITS);
        }
        Err(place)
    }

    /// The last version before `end`. Strands take their turns in the log's order, so it is mostly the one after the last found.
    #[inline(always)]
    fn last_version(&mut self, first: usize, end: usize) -> usize {
        let mut position = Some(self.versions[first].found.into()).filter(|&found| found < end).unwrap_or(first);
        while let later = self.versions[position].later
            && usize::from(later) < end
        {
            (self.versions[first].found, position) = (later, later.into());
        }
        position
    }

    #[inline(always)]
    fn find(&mut self, sector: usize) -> Found {
        if self.own_filter & filter_bit(sector) != 0
            && let Some(position) = self.own.iter().position(|copy| copy.address == sector)
        {
            return Found::Writable(self.own.as_mut_ptr().wrapping_add(position));
        }
        let end = self.visible.unwrap_or(LOG_COPIES);
        match self.first_version(sector) {
            Err(_) => Found::Nothing,
            Ok(first) if first >= end => Found::Later,
            Ok(first) => {
                let position = self.last_version(first, end);
                let place = self.log.as_mut_ptr().wrapping_add(position);
                if position < self.frozen { Found::Frozen(place) } else { Found::Writable(place) }
            }
        }
    }

    /// Has a sector's view show it. Unless the overlay has it, `below` says where the program's bytes are; if nowhere, they are unknown.
    #[inline(always)]
    pub fn open_for_loads(&mut self, sector: usize, below: impl FnOnce() -> Option<usize>) {
        match self.find(sector) {
            Found::Writable(place) => self.show_copy(place, true),
            Found::Frozen(place) => self.show_copy(place, false),
            found => {
                let (place, unknown) = below().map_or((self.episode.sink.as_ptr() as usize, u64::MAX), |at| (at, 0));
                let (writable, shift) = (foreign(view_number(sector)), place.wrapping_sub(sector));
                let is_passing = unknown != 0 || matches!(found, Found::Later);
                self.replace_view(view_number(sector), View { readable: sector, writable, shift, unknown }, is_passing);
            }
        }
    }

    /// Has a sector's view show a copy that may be written, if there can be one.
    #[inline(always)]
    pub fn open_for_stores(&mut self, sector: usize, below: impl FnOnce() -> Option<usize>) -> Option<()> {
        let view = self.episode.views[view_number(sector)];
        let (source, unknown) = match view.readable == sector {
            true if sector.wrapping_add(view.shift) == self.episode.sink.as_ptr() as usize => return None,
            true => (sector.wrapping_add(view.shift), view.unknown),
            false => match self.find(sector) {
                Found::Writable(place) => {
                    self.show_copy(place, true);
                    return Some(());
                }
                // SAFETY: it is in the log.
                Found::Frozen(place) => (place as usize, unsafe { (*place).unknown }),
                Found::Later | Found::Nothing => match below() {
                    Some(place) => (place, 0),
                    None => {
                        self.show_scrap(sector);
                        return Some(());
                    }
                },
            },
        };
        // SAFETY: what a view shows, or what was found, can be read.
        let copy = Private { bytes: unsafe { (source as *const Sector).read() }, unknown, address: sector };
        let place = if self.visible.is_some() || self.is_worth_inheriting(sector) {
            self.add_own(copy)
        } else {
            self.add_version(copy)
        }?;
        self.show_copy(place, true);
        Some(())
    }

    /// Whether a sector has variables that the spine has stored to in an earlier iteration too.
    #[inline(always)]
    fn is_worth_inheriting(&self, sector: usize) -> bool {
        (VARIABLES.contains(&sector) || self.stack.contains(&sector))
            && self.own.len() < INHERITED_COPIES
            && self.first_version(sector).is_ok()
    }

    /// Lets further stores to a missing sector be dropped without a call. A load still looks for it.
    #[inline(always)]
    fn show_scrap(&mut self, sector: usize) {
        let (number, shift) = (view_number(sector), (&raw mut self.scrap as usize).wrapping_sub(sector));
        self.replace_view(number, View { readable: foreign(number), writable: sector, shift, unknown: u64::MAX }, true);
    }

    #[inline(always)]
    fn show_copy(&mut self, place: *mut Private, is_writable: bool) {
        // SAFETY: it is one of the overlay's copies.
        let (address, unknown) = unsafe { ((*place).address, (*place).unknown) };
        let writable = if is_writable { address } else { foreign(view_number(address)) };
        let view = View { readable: address, writable, shift: (place as usize).wrapping_sub(address), unknown };
        self.replace_view(view_number(address), view, self.visible.is_some());
    }

    #[inline(always)]
    fn replace_view(&mut self, number: usize, view: View, is_passing: bool) {
        self.passing[self.passing_count % VIEWS] = number.try_into().expect("there are few views");
        self.passing_count += usize::from(is_passing);
        let old = std::mem::replace(&mut self.episode.views[number], view);
        if old.writable != foreign(number) {
            // SAFETY: a writable view shows a copy, and copies never move.
            unsafe { (*(old.writable.wrapping_add(old.shift) as *mut Private)).unknown = old.unknown };
            if self.own.as_ptr_range().contains(&(old.writable.wrapping_add(old.shift) as *const Private)) {
                self.own_filter |= filter_bit(old.writable);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    static BELOW: Sector = [9; SECTOR_BYTES];
    /// They have the same view.
    const SECTORS: [usize; 2] = [1 << 20, 2 << 20];

    fn load(overlay: &mut Overlay, sector: usize) -> u8 {
        if overlay.episode.views[view_number(sector)].readable != sector {
            overlay.open_for_loads(sector, || Some(BELOW.as_ptr() as usize));
        }
        // SAFETY: the view shows the sector.
        unsafe { *(sector.wrapping_add(overlay.episode.views[view_number(sector)].shift) as *const u8) }
    }

    fn store(overlay: &mut Overlay, sector: usize, byte: u8) {
        if overlay.episode.views[view_number(sector)].writable != sector {
            overlay.open_for_stores(sector, || Some(BELOW.as_ptr() as usize)).unwrap();
        }
        // SAFETY: the view shows a copy.
        unsafe { *(sector.wrapping_add(overlay.episode.views[view_number(sector)].shift) as *mut u8) = byte }
    }

    #[test]
    fn a_strand_sees_its_own_stores_and_the_spines_until_its_fork() {
        let (mut overlay, mut copies) = (Box::new(Overlay::new()), [const { Vec::new() }; 3]);
        overlay.begin_spine(0);
        let visible = [0, 1, 2].map(|strand: u8| {
            let visible = overlay.fork(&mut copies[usize::from(strand)]);
            store(&mut overlay, SECTORS[0], strand);
            visible
        });
        overlay.close_views();
        for (strand, expected) in [(0, [9, 9]), (1, [0, 9]), (2, [1, 9]), (1, [0, 10]), (0, [9, 10]), (1, [0, 11])] {
            overlay.resume(&copies[strand], visible[strand]);
            assert_eq!(SECTORS.map(|sector| load(&mut overlay, sector)), expected);
            store(&mut overlay, SECTORS[1], expected[1] + 1);
            load(&mut overlay, SECTORS[0]);
            assert_eq!(overlay.fork(&mut copies[strand]), visible[strand]);
        }
    }

    #[test]
    fn strands_inherit_the_variables_that_the_spine_keeps_writing_but_not_those_of_calls_that_have_returned() {
        let (mut overlay, mut copies) = (Box::new(Overlay::new()), [const { Vec::new() }; 4]);
        let [live, returned] = [VARIABLES.start, VARIABLES.start + SECTOR_BYTES];
        overlay.begin_spine(0);
        overlay.episode.variables = returned;
        let visible = [0, 1, 2, 3].map(|strand: u8| {
            store(&mut overlay, live, strand);
            store(&mut overlay, returned, strand);
            // This takes the view of the live variable.
            load(&mut overlay, SECTORS[0]);
            overlay.fork(&mut copies[usize::from(strand)])
        });
        assert_eq!((visible, copies.each_ref().map(Vec::len)), ([2; 4], [0, 1, 1, 1]));
        overlay.close_views();
        for strand in [3, 0, 2, 1] {
            overlay.resume(&copies[strand], visible[strand]);
            let seen = [live, SECTORS[0], live].map(|sector| usize::from(load(&mut overlay, sector)));
            assert_eq!(seen, [strand, 9, strand]);
        }
    }

    #[test]
    fn a_store_to_a_missing_sector_is_dropped() {
        let mut overlay = Box::new(Overlay::new());
        overlay.begin_spine(0);
        overlay.open_for_stores(SECTORS[0], || None);
        store(&mut overlay, SECTORS[0], 1);
        assert_eq!((load(&mut overlay, SECTORS[0]), overlay.bytes()), (9, 0));
    }
}
