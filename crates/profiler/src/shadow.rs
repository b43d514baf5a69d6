//! A lock-free map from any address to the allocation that holds it.
//!
//! Whole pages of an allocation take one entry each, and the rest one for each 16 bytes, which is the allocator's
//! alignment. The tables are reserved a gibibyte of addresses at a time, and cost memory only where they are written.

use std::ops::Range;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::atomic::{AtomicPtr, AtomicU32};

use farside_abi::PAGE_BYTES;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};

pub const GRANULE_BYTES: usize = 16;
const REGION_BYTES: usize = 1 << 30;
const REGION_COUNT: usize = (1 << 47) / REGION_BYTES;

/// Who holds an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    /// One of this context's small allocations, which count as one object.
    Small(u32),
    /// The large allocation with this number.
    Large(u32),
}

/// An entry is 0 for nobody, or else a number with these flags.
const SMALL: u32 = 1 << 29;
const LARGE: u32 = 1 << 30;
const FIRST: u32 = 1 << 31;
/// One more than the greatest number that an owner can have.
pub const OWNER_LIMIT: u32 = SMALL;

impl Owner {
    fn encode(self) -> u32 {
        match self {
            Self::Small(context) => SMALL | context,
            Self::Large(object) => LARGE | object,
        }
    }

    fn decode(entry: u32) -> Option<Self> {
        let number = entry % OWNER_LIMIT;
        (entry != 0).then_some(if entry & LARGE == 0 { Self::Small(number) } else { Self::Large(number) })
    }
}

struct Region {
    pages: [AtomicU32; REGION_BYTES / PAGE_BYTES],
    granules: [AtomicU32; REGION_BYTES / GRANULE_BYTES],
}

impl Region {
    fn page(&self, address: usize) -> &AtomicU32 {
        &self.pages[address % REGION_BYTES / PAGE_BYTES]
    }

    fn granule(&self, address: usize) -> &AtomicU32 {
        &self.granules[address % REGION_BYTES / GRANULE_BYTES]
    }
}

pub struct Shadow {
    regions: Box<[AtomicPtr<Region>]>,
}

impl Shadow {
    pub fn new() -> Self {
        Self { regions: (0..REGION_COUNT).map(|_| AtomicPtr::default()).collect() }
    }

    pub fn owner(&self, address: usize) -> Option<Owner> {
        let region = self.region(address)?;
        Owner::decode(region.page(address).load(Relaxed))
            .or_else(|| Owner::decode(region.granule(address).load(Relaxed)))
    }

    /// The owner of the allocation that begins at `address`, if one does.
    pub fn owner_starting_at(&self, address: usize) -> Option<Owner> {
        let entry = self.granule_entry(address);
        Owner::decode(entry).filter(|_| entry & FIRST != 0 && address.is_multiple_of(GRANULE_BYTES))
    }

    /// The size, in whole granules' bytes, of the small allocation that begins at `address`.
    pub fn small_bytes(&self, address: usize, owner: Owner) -> usize {
        let continues = |offset: &usize| self.granule_entry(address + offset) == owner.encode();
        GRANULE_BYTES * (1 + (GRANULE_BYTES..).step_by(GRANULE_BYTES).take_while(continues).count())
    }

    pub fn insert(&self, range: Range<usize>, owner: Owner) {
        self.fill(range.clone(), owner, owner.encode());
        if let Some(region) = self.region(range.start) {
            region.granule(range.start).store(owner.encode() | FIRST, Relaxed);
        }
    }

    pub fn remove(&self, range: Range<usize>, owner: Owner) {
        self.fill(range, owner, 0);
    }

    fn fill(&self, range: Range<usize>, owner: Owner, entry: u32) {
        let mut address = range.start;
        while address < range.end {
            let Some(region) = self.region_or_new(address) else { return };
            // The first granule is always marked, and small allocations are measured by their granules.
            let whole_page = matches!(owner, Owner::Large(_))
                && address != range.start
                && address.is_multiple_of(PAGE_BYTES)
                && range.end - address >= PAGE_BYTES;
            let (slot, bytes) =
                if whole_page { (region.page(address), PAGE_BYTES) } else { (region.granule(address), GRANULE_BYTES) };
            slot.store(entry, Relaxed);
            address += bytes;
        }
    }

    fn granule_entry(&self, address: usize) -> u32 {
        self.region(address).map_or(0, |region| region.granule(address).load(Relaxed))
    }

    fn region(&self, address: usize) -> Option<&Region> {
        // SAFETY: a published region stays mapped until `self` drops, and zeroed memory is a valid `Region`.
        unsafe { self.regions.get(address / REGION_BYTES)?.load(Acquire).as_ref() }
    }

    /// `None` if the address is out of range or the kernel refuses; the allocation then has no owner.
    fn region_or_new(&self, address: usize) -> Option<&Region> {
        if let Some(region) = self.region(address) {
            return Some(region);
        }
        let slot = self.regions.get(address / REGION_BYTES)?;
        let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: a new mapping, at an address of the kernel's choice.
        let fresh = unsafe { mmap_anonymous(std::ptr::null_mut(), size_of::<Region>(), protection, flags) }.ok()?;
        if slot.compare_exchange(std::ptr::null_mut(), fresh.cast(), AcqRel, Acquire).is_err() {
            // SAFETY: another thread's region won, so nobody has seen this one.
            let _ = unsafe { munmap(fresh, size_of::<Region>()) };
        }
        self.region(address)
    }
}

impl Drop for Shadow {
    fn drop(&mut self) {
        for region in self.regions.iter_mut().map(|slot| *slot.get_mut()).filter(|region| !region.is_null()) {
            // SAFETY: every reference to a region borrows from `self`.
            let _ = unsafe { munmap(region.cast(), size_of::<Region>()) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_allocation_is_owned_to_its_edges_and_across_regions() {
        let shadow = Shadow::new();
        let range = REGION_BYTES - 3 * PAGE_BYTES - 48..REGION_BYTES + 2 * PAGE_BYTES + 32;
        shadow.insert(range.clone(), Owner::Large(7));
        assert!(range.clone().all(|address| shadow.owner(address) == Some(Owner::Large(7))));
        assert_eq!([shadow.owner(range.start - 1), shadow.owner(range.end)], [None, None]);
        assert_eq!(shadow.owner_starting_at(range.start), Some(Owner::Large(7)));
        assert_eq!(shadow.owner_starting_at(range.start + GRANULE_BYTES), None);

        shadow.remove(range.clone(), Owner::Large(7));
        assert!(range.into_iter().all(|address| shadow.owner(address).is_none()));
    }

    #[test]
    fn neighbouring_small_allocations_keep_their_sizes() {
        let shadow = Shadow::new();
        shadow.insert(4096..4096 + 40, Owner::Small(0));
        shadow.insert(4096 + 48..4096 + 64, Owner::Small(0));
        assert_eq!(shadow.small_bytes(4096, Owner::Small(0)), 48);
        assert_eq!(shadow.small_bytes(4096 + 48, Owner::Small(0)), 16);
    }

    #[test]
    fn addresses_outside_user_space_have_no_owner() {
        assert_eq!(Shadow::new().owner(usize::MAX), None);
    }
}
