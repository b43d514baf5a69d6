//! The memory that is lent: committed at start, in huge pages, and zeroed between owners.
//!
//! A region is contiguous, so that an offset needs no translation. Where the pool is too fragmented for that, the
//! kernel moves free units side by side, and back afterwards. Each run of them costs one of the process's mappings, and
//! a lender that could map nothing more would end. So when those are scarce, the units' memory goes back to the machine
//! instead, and as much is committed in the [`OverflowArea`], which needs few mappings.
//!
//! Freed units are zeroed by idle workers, but can be granted at once. A request that reaches one first zeroes it.
//!
//! Free units can be released to the machine. They keep their addresses, and are committed again before they are granted.

use std::collections::HashMap;
use std::ffi::c_void;
use std::io;
use std::ops::Range;
use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use farside_wire::{MAX_SLAB_BYTES, SLAB_UNIT_BYTES};
use parking_lot::Mutex;
use rustix::mm::{Advice, MapFlags, MremapFlags, ProtFlags, madvise, mmap_anonymous, mremap_fixed, munmap};

use crate::storage::bulk;
use crate::storage::layout::{Layouts, UNIT_BYTES};
#[cfg(feature = "regenerating")]
use crate::storage::regenerating::Regenerated;

/// The kernel's default for `vm.max_map_count`.
const USUAL_MAPPINGS: usize = 65_530;

/// The size of each of the overflow area's mappings: that of the largest slab.
const OVERFLOW_AREA_UNITS: usize = (MAX_SLAB_BYTES / SLAB_UNIT_BYTES) as usize;

/// How many mappings moved units may take. The rest are left for the overflow area, threads and buffers.
fn mapping_allowance() -> usize {
    let limit = std::fs::read_to_string("/proc/sys/vm/max_map_count").ok().and_then(|text| text.trim().parse().ok());
    limit.unwrap_or(USUAL_MAPPINGS) / 2
}

/// Anonymous memory that starts on a huge page's boundary.
#[derive(Debug)]
struct Mapping {
    start: NonNull<c_void>,
    bytes: usize,
}

// SAFETY: a `Mapping` only owns an address range. Those who use the memory behind it answer for that.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    fn new(units: usize, flags: MapFlags) -> io::Result<Self> {
        let bytes = (units + 1) * UNIT_BYTES;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks the address, so nothing is replaced.
        let start = unsafe { mmap_anonymous(ptr::null_mut(), bytes, access, MapFlags::PRIVATE | flags)? };
        Ok(Self { start: NonNull::new(start).expect("mmap succeeded"), bytes })
    }

    /// For memory that is lent. None of it is committed yet.
    fn for_lending(units: usize, flags: MapFlags) -> io::Result<Self> {
        let mapping = Self::new(units, flags)?;
        let (start, bytes) = (mapping.start.as_ptr(), mapping.bytes);
        // SAFETY: the range is the new mapping, and none of this advice changes its contents.
        unsafe {
            // A kernel without huge pages serves too, only slower.
            let _ = madvise(start, bytes, Advice::LinuxHugepage);
            madvise(start, bytes, Advice::LinuxDontDump)?;
            madvise(start, bytes, Advice::LinuxDontFork)?;
        }
        Ok(mapping)
    }

    fn unit(&self, index: usize) -> *mut u8 {
        let start = self.start.as_ptr().cast::<u8>();
        start.map_addr(|address| address.next_multiple_of(UNIT_BYTES) + index * UNIT_BYTES)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the range is this mapping's, and all who use it hold its owner alive.
        unsafe { munmap(self.start.as_ptr(), self.bytes) }.expect("the range was mapped");
    }
}

/// Moves a unit's pages, and leaves its old place mapped but empty, so that nothing else is put there.
///
/// # Safety
/// Both are units of live mappings, and nobody else uses either.
unsafe fn move_unit(from: *mut u8, to: *mut u8) -> rustix::io::Result<()> {
    let flags = MremapFlags::MAYMOVE | MremapFlags::DONTUNMAP;
    // SAFETY: as the caller promises.
    unsafe { mremap_fixed(from.cast(), UNIT_BYTES, UNIT_BYTES, flags, to.cast()) }.map(drop)
}

/// Further addresses, which have memory only while a region is there. Its mappings are never split.
///
/// Each mapping is cut into places of one size, a power of two. So it has at most twenty mappings for each GiB that is lent.
#[derive(Debug, Default)]
struct OverflowArea {
    mappings: Vec<Mapping>,
    /// By their size in units: each one's mapping, and its first unit there.
    free_places: HashMap<usize, Vec<(usize, usize)>>,
}

impl OverflowArea {
    fn take(&mut self, units: usize) -> io::Result<(usize, usize)> {
        let size = units.next_power_of_two();
        let places = self.free_places.entry(size).or_default();
        if places.is_empty() {
            let units = OVERFLOW_AREA_UNITS.max(size);
            self.mappings.push(Mapping::for_lending(units, MapFlags::NORESERVE)?);
            places.extend((0..units).step_by(size).map(|first| (self.mappings.len() - 1, first)));
        }
        Ok(places.pop().expect("a mapping has a place"))
    }

    fn give_back(&mut self, units: usize, place: (usize, usize)) {
        self.free_places.entry(units.next_power_of_two()).or_default().push(place);
    }
}

#[derive(Debug, Default)]
struct Unit {
    /// It still holds an earlier owner's data.
    is_dirty: AtomicBool,
    scrubbing: Mutex<()>,
}

/// All of a lender's memory.
#[derive(Debug)]
pub(crate) struct Pool {
    mapping: Mapping,
    units: Vec<Unit>,
    is_free: Mutex<Vec<bool>>,
    /// Every dirty unit, and perhaps some that a request has zeroed since.
    to_scrub: Mutex<Vec<usize>>,
    /// The units that have no pages. None of them counts as free.
    released: Mutex<Vec<usize>>,
    /// When a region last needed released units.
    ran_out_at: Mutex<Option<Instant>>,
    /// What is left of the [`mapping_allowance`].
    spare_mappings: AtomicUsize,
    overflow_area: Mutex<OverflowArea>,
}

impl Pool {
    /// Takes real memory from the machine, so that no grant can fail later. A further `released_bytes` begin as released.
    pub fn commit(bytes: u64, released_bytes: u64) -> io::Result<Arc<Self>> {
        let units_in = |bytes| usize::try_from(bytes / SLAB_UNIT_BYTES).map_err(io::Error::other);
        let (committed, units) = (units_in(bytes)?, units_in(bytes + released_bytes)?);
        let mapping = Mapping::for_lending(units, MapFlags::empty())?;
        // Populating holds the lock of the whole address space, and a virtual machine may take seconds to find its
        // pages. In one call that would stop every thread of the process that maps memory, another lender's too.
        for unit in 0..committed {
            // SAFETY: the unit lies in the new mapping, and this advice changes no contents.
            unsafe { madvise(mapping.unit(unit).cast(), UNIT_BYTES, Advice::LinuxPopulateWrite)? };
        }
        let is_free = Mutex::new((0..units).map(|unit| unit < committed).collect());
        let released = Mutex::new((committed..units).rev().collect());
        let units = (0..units).map(|_| Unit::default()).collect();
        Ok(Arc::new(Self {
            mapping,
            units,
            is_free,
            to_scrub: Mutex::default(),
            released,
            ran_out_at: Mutex::default(),
            spare_mappings: AtomicUsize::new(mapping_allowance()),
            overflow_area: Mutex::default(),
        }))
    }

    /// The memory that it has from the machine now.
    pub fn committed_bytes(&self) -> u64 {
        (self.units.len() - self.released.lock().len()) as u64 * SLAB_UNIT_BYTES
    }

    /// Whether a region has had to wait for memory to be committed within this much time.
    pub fn ran_out_within(&self, time: Duration) -> bool {
        self.ran_out_at.lock().is_some_and(|then| then.elapsed() < time)
    }

    /// Takes released memory back until `bytes` are committed, or the kernel refuses, or none is left.
    pub fn grow_to(&self, bytes: u64) {
        while self.committed_bytes() < bytes && self.commit_one() {}
    }

    /// Releases free memory until only `bytes` are committed, or none is free.
    pub fn shrink_to(&self, bytes: u64) {
        let mut end = self.units.len();
        while self.committed_bytes() > bytes {
            let mut is_free = self.is_free.lock();
            let Some(unit) = is_free[..end].iter().rposition(|&is_free| is_free) else { return };
            (is_free[unit], end) = (false, unit);
            drop(is_free);
            let _scrubbing = self.units[unit].scrubbing.lock();
            // SAFETY: the unit was free, so it is in its place, and the lock keeps scrubbers out of it.
            if unsafe { madvise(self.mapping.unit(unit).cast(), UNIT_BYTES, Advice::LinuxDontNeed) }.is_err() {
                self.is_free.lock()[unit] = true;
                return;
            }
            self.units[unit].is_dirty.store(false, Ordering::Release);
            self.released.lock().push(unit);
        }
    }

    fn commit_one(&self) -> bool {
        let Some(unit) = self.released.lock().pop() else { return false };
        // SAFETY: the unit lies in the mapping, and this advice changes no contents.
        let outcome = unsafe { madvise(self.mapping.unit(unit).cast(), UNIT_BYTES, Advice::LinuxPopulateWrite) };
        match outcome {
            Ok(()) => self.is_free.lock()[unit] = true,
            Err(_) => self.released.lock().push(unit),
        }
        outcome.is_ok()
    }

    /// A region that reads as zeros, or `None` if this much is not free and cannot be committed.
    pub fn allocate(self: &Arc<Self>, bytes: u64) -> Option<Region> {
        self.allocate_committed(bytes).or_else(|| {
            self.grow_to(self.committed_bytes() + bytes);
            *self.ran_out_at.lock() = Some(Instant::now());
            self.allocate_committed(bytes)
        })
    }

    fn allocate_committed(self: &Arc<Self>, bytes: u64) -> Option<Region> {
        let count = usize::try_from(bytes / SLAB_UNIT_BYTES).ok()?;
        let units: Vec<usize> = {
            let mut is_free = self.is_free.lock();
            let is_clean = |unit: usize| is_free[unit] && !self.units[unit].is_dirty.load(Ordering::Relaxed);
            let units: Vec<usize> =
                match self.find_run(count, is_clean).or_else(|| self.find_run(count, |u| is_free[u])) {
                    Some(run) => run.collect(),
                    None => (0..is_free.len()).filter(|&unit| is_free[unit]).take(count).collect(),
                };
            if count == 0 || units.len() < count {
                return None;
            }
            units.iter().for_each(|&unit| is_free[unit] = false);
            units
        };
        let is_contiguous = units[count - 1] - units[0] == count - 1;
        let start = self.mapping.unit(units[0]);
        let mut region = Region::new(self, start, units);
        if !is_contiguous {
            region.bring_together().ok()?;
        }
        Some(region)
    }

    /// Zeroes one freed unit. False if none was left.
    pub fn scrub_one(&self) -> bool {
        let unit = self.to_scrub.lock().pop();
        unit.inspect(|&unit| self.scrub(unit)).is_some()
    }

    fn find_run(&self, count: usize, is_usable: impl Fn(usize) -> bool) -> Option<Range<usize>> {
        let mut start = 0;
        (0..self.units.len()).find_map(|unit| {
            if !is_usable(unit) {
                start = unit + 1;
            }
            (unit + 1 - start == count).then_some(start..unit + 1)
        })
    }

    fn scrub(&self, index: usize) {
        let unit = &self.units[index];
        if unit.is_dirty.load(Ordering::Acquire) {
            let _scrubbing = unit.scrubbing.lock();
            if unit.is_dirty.load(Ordering::Acquire) {
                // SAFETY: a dirty unit is in its place in the pool, and whoever wants to use it comes here first.
                unsafe { bulk::zero(self.mapping.unit(index), UNIT_BYTES) };
                unit.is_dirty.store(false, Ordering::Release);
            }
        }
    }
}

/// The memory of one copy. It returns to the pool when dropped.
#[derive(Debug)]
pub(crate) struct Region {
    pool: Arc<Pool>,
    start: *mut u8,
    units: Vec<usize>,
    /// Where scattered units were moved to, and how many of them.
    moved: Option<(Mapping, usize)>,
    /// What it has taken of the pool's spare mappings.
    mappings: usize,
    /// Its place in the overflow area, if it is there. Its units then have no memory.
    overflowed: Option<(usize, usize)>,
    /// None of the units is dirty any more.
    is_clean: AtomicBool,
    pub layouts: Layouts,
    /// Stands in for the units, of which there are none then.
    #[cfg(feature = "regenerating")]
    pub regenerated: Option<Regenerated>,
}

// SAFETY: `start` points into mappings that the region keeps alive, and is only handed out raw.
unsafe impl Send for Region {}
// SAFETY: as above.
unsafe impl Sync for Region {}

impl Region {
    fn new(pool: &Arc<Pool>, start: *mut u8, units: Vec<usize>) -> Self {
        Self {
            pool: Arc::clone(pool),
            start,
            layouts: Layouts::new(units.len()),
            units,
            moved: None,
            mappings: 0,
            overflowed: None,
            is_clean: AtomicBool::new(false),
            #[cfg(feature = "regenerating")]
            regenerated: None,
        }
    }

    #[cfg(feature = "regenerating")]
    pub fn regenerating(pool: &Arc<Pool>, bytes: u64) -> Self {
        let mut region = Self::new(pool, ptr::null_mut(), Vec::new());
        region.regenerated = Some(Regenerated::new(bytes));
        region
    }

    /// The region's start, if `range` lies within it. No earlier owner's data is left in `range`.
    pub fn open(&self, range: Range<u64>) -> Option<*mut u8> {
        let (start, end) = (usize::try_from(range.start).ok()?, usize::try_from(range.end).ok()?);
        #[cfg(feature = "regenerating")]
        if let Some(regenerated) = &self.regenerated {
            return (end <= regenerated.bytes()).then_some(self.start);
        }
        if end > self.units.len() * UNIT_BYTES {
            return None;
        }
        if !self.is_clean.load(Ordering::Acquire) {
            let units = self.units.iter().take(end.div_ceil(UNIT_BYTES)).skip(start / UNIT_BYTES);
            units.for_each(|&unit| self.pool.scrub(unit));
            if self.units.iter().all(|&unit| !self.pool.units[unit].is_dirty.load(Ordering::Acquire)) {
                self.is_clean.store(true, Ordering::Release);
            }
        }
        Some(self.start)
    }

    fn bring_together(&mut self) -> io::Result<()> {
        // One for each run of neighbours, and up to two for the margins around them.
        let wanted = self.units.chunk_by(|unit, next| unit + 1 == *next).count() + 2;
        let take = |spare: usize| spare.checked_sub(wanted);
        if self.pool.spare_mappings.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take).is_err() {
            return self.move_to_overflow_area();
        }
        self.mappings = wanted;
        let (mapping, moved) = self.moved.insert((Mapping::new(self.units.len(), MapFlags::empty())?, 0));
        self.start = mapping.unit(0);
        for &unit in &self.units {
            self.pool.scrub(unit);
            // SAFETY: the unit is this region's, and clean, so no scrubber touches it; the mapping is new.
            unsafe { move_unit(self.pool.mapping.unit(unit), mapping.unit(*moved))? };
            *moved += 1;
        }
        Ok(())
    }

    /// Exchanges one unit at a time, so that the lender never has more of its machine's memory than before.
    fn move_to_overflow_area(&mut self) -> io::Result<()> {
        let mut overflow_area = self.pool.overflow_area.lock();
        let (mapping, first) = *self.overflowed.insert(overflow_area.take(self.units.len())?);
        self.start = overflow_area.mappings[mapping].unit(first);
        drop(overflow_area);
        for (index, &unit) in self.units.iter().enumerate() {
            let _scrubbing = self.pool.units[unit].scrubbing.lock();
            // SAFETY: the unit and the place are this region's, and the lock keeps scrubbers out.
            unsafe {
                madvise(self.pool.mapping.unit(unit).cast(), UNIT_BYTES, Advice::LinuxDontNeed)?;
                self.pool.units[unit].is_dirty.store(false, Ordering::Release);
                madvise(self.start.add(index * UNIT_BYTES).cast(), UNIT_BYTES, Advice::LinuxPopulateWrite)?;
            }
        }
        Ok(())
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        if let Some(place) = self.overflowed {
            // SAFETY: the place is still this region's. Zeroing commits its units anew.
            let emptied = unsafe { madvise(self.start.cast(), self.units.len() * UNIT_BYTES, Advice::LinuxDontNeed) };
            // Otherwise its next owner would read this one's data.
            if emptied.is_ok() {
                self.pool.overflow_area.lock().give_back(self.units.len(), place);
            }
        }
        if let Some((mapping, moved)) = &self.moved {
            for (index, &unit) in self.units[..*moved].iter().enumerate() {
                // SAFETY: both places are still this region's. If the move fails, zeroing commits the unit anew.
                let _ = unsafe { move_unit(mapping.unit(index), self.pool.mapping.unit(unit)) };
            }
        }
        self.pool.spare_mappings.fetch_add(self.mappings, Ordering::Relaxed);
        // A unit that is dirty already is on the list already, so the list never outgrows the pool by much.
        let newly_dirty =
            self.units.iter().filter(|&&unit| !self.pool.units[unit].is_dirty.swap(true, Ordering::AcqRel));
        self.pool.to_scrub.lock().extend(newly_dirty);
        let mut is_free = self.pool.is_free.lock();
        self.units.iter().for_each(|&unit| is_free[unit] = true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks that the region reads as zeros, then spoils it.
    fn use_up(region: &Region) {
        let bytes = region.units.len() * UNIT_BYTES;
        // SAFETY: the range was opened, and this thread alone uses it.
        let contents = unsafe { std::slice::from_raw_parts_mut(region.open(0..bytes as u64).unwrap(), bytes) };
        assert!(contents == vec![0; bytes]);
        contents.fill(0xee);
    }

    #[test]
    fn only_free_memory_is_released_and_it_comes_back_zeroed() {
        let pool = Pool::commit(4 * SLAB_UNIT_BYTES, 0).unwrap();
        let [freed, kept] = [2, 1].map(|units| pool.allocate(units * SLAB_UNIT_BYTES).unwrap());
        [&freed, &kept].into_iter().for_each(use_up);
        drop(freed);
        pool.shrink_to(0);
        assert_eq!(pool.committed_bytes(), SLAB_UNIT_BYTES);
        // SAFETY: the byte was opened, and this thread alone uses it.
        assert_eq!(unsafe { kept.open(0..1).unwrap().read() }, 0xee);
        use_up(&pool.allocate(3 * SLAB_UNIT_BYTES).unwrap());
        assert!(pool.ran_out_within(Duration::MAX));
        assert_eq!(pool.committed_bytes(), 4 * SLAB_UNIT_BYTES);
    }

    #[test]
    fn scattered_regions_are_granted_without_further_mappings_when_those_run_out() {
        let pool = Pool::commit(24 * SLAB_UNIT_BYTES, 0).unwrap();
        pool.spare_mappings.store(7, Ordering::Relaxed);
        let mut regions: Vec<_> = (0..24).map(|_| pool.allocate(SLAB_UNIT_BYTES)).collect();
        regions.iter().flatten().for_each(use_up);
        regions.iter_mut().step_by(2).for_each(|region| *region = None);

        for _ in 0..2 {
            let scattered: Vec<_> = (0..6).map(|_| pool.allocate(2 * SLAB_UNIT_BYTES).unwrap()).collect();
            assert!(pool.allocate(SLAB_UNIT_BYTES).is_none());
            scattered.iter().for_each(use_up);
            assert_eq!(scattered.iter().filter(|region| region.moved.is_some()).count(), 1);
            assert_eq!(pool.overflow_area.lock().mappings.len(), 1);
        }
        drop(regions);
        use_up(&pool.allocate(24 * SLAB_UNIT_BYTES).unwrap());
    }

    #[test]
    fn a_fragmented_pool_grants_all_that_is_free_and_zeroed() {
        let pool = Pool::commit(6 * SLAB_UNIT_BYTES, 0).unwrap();
        let mut regions: Vec<_> = (0..6).map(|_| pool.allocate(SLAB_UNIT_BYTES)).collect();
        regions.iter().flatten().for_each(use_up);
        assert!(pool.allocate(SLAB_UNIT_BYTES).is_none());
        regions.iter_mut().step_by(2).for_each(|region| *region = None);

        let scattered = pool.allocate(3 * SLAB_UNIT_BYTES).unwrap();
        use_up(&scattered);
        assert!(scattered.open(0..3 * SLAB_UNIT_BYTES + 1).is_none());
        drop((scattered, regions));
        assert!(pool.scrub_one());
        use_up(&pool.allocate(6 * SLAB_UNIT_BYTES).unwrap());
    }
}
