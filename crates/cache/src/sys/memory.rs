//! Anonymous memory, by direct system calls: the runtime interposes on the C library's `mmap` and its kin.

use std::fs::File;
use std::io;
use std::marker::PhantomData;
use std::ops::{Deref, Range};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Release};

use farside_abi::LINE_BYTES;
use linux_raw_sys::general::{
    PAGE_IS_FILE, PAGE_IS_HUGE, PAGE_IS_PFNZERO, PAGE_IS_PRESENT, PAGE_IS_SWAPPED, page_region, pm_scan_arg,
};
use linux_raw_sys::mempolicy::{MPOL_LOCAL, MPOL_MF_MOVE, MPOL_MF_STRICT};

use super::core_dump::unless_dying;
use super::huge_pages::with_huge_pages;
use super::{broken, checked};
use crate::address::{LINE_PAGES, PAGE_BYTES, PageSet};

const READ_WRITE: i32 = libc::PROT_READ | libc::PROT_WRITE;

/// Private, writable addresses that cost nothing until they are touched. Unmapped on drop.
pub(crate) struct Region(Range<usize>);

impl Region {
    /// Maps exactly `range`, unless something is there.
    pub fn at(range: Range<usize>) -> io::Result<Self> {
        Self::map(range.start, range.len(), READ_WRITE, libc::MAP_FIXED_NOREPLACE)
    }

    pub fn anywhere(bytes: usize) -> io::Result<Self> {
        Self::map(0, bytes, READ_WRITE, 0)
    }

    /// Maps `bytes` that start where a huge page can. An unreadable page stays below them, so that whoever reads past the
    /// end of a neighbour, as the sampler may, cannot pin or fill a frame.
    pub fn aligned(bytes: usize) -> io::Result<Self> {
        let mut region = Self::anywhere(PAGE_BYTES + bytes + LINE_BYTES)?;
        let start = (region.0.start + PAGE_BYTES).next_multiple_of(LINE_BYTES);
        // SAFETY: nothing uses that page.
        unsafe { protect(&(start - PAGE_BYTES..start), libc::PROT_NONE, None) }
            .map_err(io::Error::from_raw_os_error)?;
        let outer = std::mem::replace(&mut region.0, start..start + bytes);
        drop([Self(outer.start..start - PAGE_BYTES), Self(start + bytes..outer.end)]);
        Ok(region)
    }

    fn map(address: usize, bytes: usize, access: i32, flags: i32) -> io::Result<Self> {
        let flags = flags | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: a new mapping replaces nothing, unless the caller has validated that with `MAP_FIXED`.
        let start = checked(unsafe { libc::syscall(libc::SYS_mmap, address, bytes, access, flags, -1, 0_usize) })?;
        let start = usize::try_from(start).map_err(io::Error::other)?;
        Ok(Self(start..start + bytes))
    }

    /// See [`advise_as_frames`].
    pub fn for_frames(self) -> io::Result<Self> {
        advise_as_frames(&self.0).map(|()| self)
    }

    /// Like [`Self::for_frames`], but a forked child finds zeros there.
    pub fn for_sectors(self) -> io::Result<Self> {
        let region = self.for_frames()?;
        // SAFETY: none of this advice changes what this process reads.
        unsafe {
            advise(&region.0, libc::MADV_WIPEONFORK)?;
            advise(&region.0, libc::MADV_DOFORK)?;
        }
        Ok(region)
    }

    /// Keeps the addresses for the life of the process.
    pub fn leak(self) -> Range<usize> {
        std::mem::ManuallyDrop::new(self).range()
    }

    #[inline]
    pub fn range(&self) -> Range<usize> {
        self.0.clone()
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        if !self.0.is_empty() {
            // SAFETY: the region owns these addresses.
            unsafe { libc::syscall(libc::SYS_munmap, self.0.start, self.0.len()) };
        }
    }
}

/// # Safety
/// The advice must not destroy bytes that are still needed.
unsafe fn advise(range: &Range<usize>, advice: i32) -> io::Result<()> {
    // SAFETY: passed on to the caller.
    unless_dying(|| checked(unsafe { libc::syscall(libc::SYS_madvise, range.start, range.len(), advice) })).map(drop)
}

/// Asks for huge pages, and keeps `range` from forked children and from core dumps, which would both see zeros wherever a page is missing.
pub(crate) fn advise_as_frames(range: &Range<usize>) -> io::Result<()> {
    // SAFETY: none of this advice changes what this process reads.
    unsafe {
        // A kernel without huge pages refuses this, and is only slower.
        let _ = advise(range, libc::MADV_HUGEPAGE);
        advise(range, libc::MADV_DONTFORK)?;
        advise(range, libc::MADV_DONTDUMP)
    }
}

/// Keeps KSM from merging the pages of `range`, which could cost them userfaultfd's write protection.
pub(crate) fn forbid_merging(range: &Range<usize>) -> io::Result<()> {
    // SAFETY: the advice changes no byte.
    match unsafe { advise(range, libc::MADV_UNMERGEABLE) } {
        // The kernel has no KSM.
        Err(error) if error.raw_os_error() == Some(libc::EINVAL) => Ok(()),
        result => result,
    }
}

/// Frees the memory behind `range`, and the page table of each whole line in it.
///
/// # Safety
/// The range is the cache's, and its bytes are dead or held elsewhere.
pub(crate) unsafe fn drop_pages(range: &Range<usize>) {
    // SAFETY: passed on to the caller. The `LOCKED` variant also works if the program has called `mlock`.
    unsafe { advise(range, libc::MADV_DONTNEED_LOCKED) }.unwrap_or_else(|error| broken("unmap a line", &error));
}

/// Has the kernel reclaim what it can of `range`, as it would if memory were short. It does so only for files that the process
/// owns or may write to, and that no other process has mapped.
///
/// `MADV_DONTNEED` would leave them in the page cache. But it would also destroy a private page that has been written, or
/// whatever the program has mapped there since we looked.
pub(crate) fn page_out(range: &Range<usize>) {
    // SAFETY: the advice changes no byte.
    let _ = unsafe { advise(range, libc::MADV_PAGEOUT) };
}

/// Copies a page that cannot be read where it is, and unmaps it. It is opened only once it lies where the program cannot find it.
///
/// # Safety
/// The page is the cache's, and is mapped.
pub(crate) unsafe fn take_page(page: usize, into: &mut [u8]) {
    let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_DONTUNMAP;
    // SAFETY: passed on to the caller. The new mapping is ours alone.
    let take = || unsafe {
        let moved = checked(libc::syscall(libc::SYS_mremap, page, PAGE_BYTES, PAGE_BYTES, flags, 0_usize))?;
        let start = usize::try_from(moved).map_err(io::Error::other)?;
        let moved = Region(start..start + PAGE_BYTES);
        protect(&moved.0, libc::PROT_READ, None).map_err(io::Error::from_raw_os_error)?;
        into.copy_from_slice(std::slice::from_raw_parts(start as *const u8, PAGE_BYTES));
        Ok(())
    };
    unless_dying(take).unwrap_or_else(|error: io::Error| broken("evict memory under mprotect", &error));
}

/// Says whether forked children get `range`.
pub(crate) fn set_inherited(range: &Range<usize>, is_inherited: bool) {
    // SAFETY: the advice changes no byte.
    match unsafe { advise(range, if is_inherited { libc::MADV_DOFORK } else { libc::MADV_DONTFORK }) } {
        // That only reports holes, which a forked child may have made. The rest has been advised.
        Err(error) if error.raw_os_error() != Some(libc::ENOMEM) => broken("prepare far memory for a fork", &error),
        _ => {}
    }
}

/// Puts writable memory behind all of `range`, keeping what is there.
pub(crate) fn populate(range: &Range<usize>) -> io::Result<()> {
    // SAFETY: populating changes no byte.
    unsafe { advise(range, libc::MADV_POPULATE_WRITE) }
}

/// Takes a read fault on each page.
pub(crate) fn populate_readable(range: &Range<usize>) -> io::Result<()> {
    // SAFETY: populating changes no byte.
    unsafe { advise(range, libc::MADV_POPULATE_READ) }
}

/// Has the kernel break up what is left of a huge page in a line, unless something refers to it. It does not say whether it has.
pub(crate) fn split_pieces(line: &Range<usize>) {
    for half in [line.start..line.start + LINE_BYTES / 2, line.start + LINE_BYTES / 2..line.end] {
        // SAFETY: the advice changes no byte. It splits each huge page of which it covers only a part.
        let _ = unsafe { advise(&half, libc::MADV_COLD) };
    }
}

/// Says whether the kernel may make huge pages in `range`.
pub(crate) fn allow_huge_pages(range: &Range<usize>, is_allowed: bool) -> io::Result<()> {
    // SAFETY: the advice changes no byte.
    unsafe { advise(range, if is_allowed { libc::MADV_HUGEPAGE } else { libc::MADV_NOHUGEPAGE }) }
}

/// Copies 2 MiB into a new huge page. It fails with `EAGAIN` if something refers to one of the old pages.
pub(crate) fn collapse(range: &Range<usize>) -> io::Result<()> {
    // SAFETY: the advice changes no byte.
    unsafe { advise(range, libc::MADV_COLLAPSE) }
}

/// Whether the kernel holds a reference of any kind to a page in `range`. It finds out by migrating them all, which the
/// kernel does only to pages that nobody else refers to. That copies them, and takes the best part of a millisecond.
pub(crate) fn resists_migration(range: &Range<usize>) -> io::Result<bool> {
    // This policy names no node, so every page counts as misplaced.
    let (policy, flags) = (MPOL_LOCAL as usize, (MPOL_MF_STRICT | MPOL_MF_MOVE) as usize);
    // SAFETY: migration changes no byte.
    let migrate =
        || unsafe { libc::syscall(libc::SYS_mbind, range.start, range.len(), policy, 0_usize, 0_usize, flags) };
    match unless_dying(|| checked(migrate())) {
        Err(error) if error.raw_os_error() == Some(libc::EIO) => Ok(true),
        result => result.map(|_| false),
    }
}

/// Takes back the policy that [`resists_migration`] has set, which would keep `range` a mapping of its own.
pub(crate) fn reset_placement(range: &Range<usize>) {
    // SAFETY: the default policy, with no flags, changes no byte.
    unsafe { libc::syscall(libc::SYS_mbind, range.start, range.len(), 0_usize, 0_usize, 0_usize, 0_usize) };
}

/// The question of [`resists_migration`] for the 2 MiB of `frame`, by two things that the kernel also does only to pages that nobody else refers to:
/// splitting a huge page, and collapsing small ones into one. The frame has no holes afterwards, and must not be write-protected.
pub(crate) fn resists_collapse(frame: &Range<usize>, page_map: &PageMap) -> io::Result<bool> {
    // The huge page of zeros cannot be split. A split may leave small pages of zeros, which a collapse takes for holes.
    populate(frame)?;
    split_huge_page(frame)?;
    if page_map.is_huge(frame) {
        return Ok(true);
    }
    populate(frame)?;
    match with_huge_pages(|| collapse(frame)) {
        Err(error) if error.raw_os_error() == Some(libc::EAGAIN) => Ok(true),
        // It looks for a huge page only when it has counted the references. But a gap ends the count, with the same error.
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOMEM | libc::EBUSY)) => Ok(page_map.has_gaps(frame)),
        result => result.map(|()| false),
    }
}

/// Splits the huge page at `frame`, unless the kernel holds a reference to it.
pub(crate) fn split_huge_page(frame: &Range<usize>) -> io::Result<()> {
    // SAFETY: the advice changes no byte.
    unsafe { advise(&(frame.start..frame.start + PAGE_BYTES), libc::MADV_COLD) }
}

/// Sets the protection of `range`, and perhaps its protection key. The error is an `errno`, here and below.
///
/// # Safety
/// The cache will not access `range` in a way that they forbid.
pub(crate) unsafe fn protect(range: &Range<usize>, protection: i32, key: Option<i32>) -> Result<(), i32> {
    let call = if key.is_some() { libc::SYS_pkey_mprotect } else { libc::SYS_mprotect };
    let (protection, key) = (libc::c_long::from(protection), libc::c_long::from(key.unwrap_or(0)));
    // SAFETY: passed on to the caller.
    status(unsafe { libc::syscall(call, range.start, range.len(), protection, key) })
}

pub(crate) fn lock(range: &Range<usize>, flags: i32) -> Result<(), i32> {
    // SAFETY: locking changes no byte.
    status(unsafe { libc::syscall(libc::SYS_mlock2, range.start, range.len(), flags) })
}

pub(crate) fn unlock(range: &Range<usize>) -> Result<(), i32> {
    // SAFETY: unlocking changes no byte.
    status(unsafe { libc::syscall(libc::SYS_munlock, range.start, range.len()) })
}

/// Puts fresh memory, made as the far range was, in the place of whatever is mapped at `range`.
///
/// # Safety
/// The range is far, and its bytes are dead.
pub(crate) unsafe fn replace_with_zeros(range: &Range<usize>) -> Result<(), i32> {
    let region = Region::map(range.start, range.len(), READ_WRITE, libc::MAP_FIXED).and_then(Region::for_frames);
    region.map(std::mem::forget).map_err(|_| libc::ENOMEM)
}

/// Puts a new mapping, without a page table, in a frame's place. It is closed until it takes huge pages: a stray read would
/// otherwise map a small one.
///
/// # Safety
/// The frame's bytes are dead.
pub(crate) unsafe fn renew_frame(frame: &Range<usize>) -> io::Result<()> {
    let closed = Region::map(frame.start, frame.len(), libc::PROT_NONE, libc::MAP_FIXED)?;
    // SAFETY: the mapping is new.
    let open =
        |frame: Region| unsafe { protect(&frame.leak(), READ_WRITE, None) }.map_err(io::Error::from_raw_os_error);
    closed.for_frames().and_then(open).unwrap_or_else(|error| broken("renew a frame", &error));
    Ok(())
}

fn status(returned: libc::c_long) -> Result<(), i32> {
    checked(returned).map(drop).map_err(|error| error.raw_os_error().unwrap_or(libc::ENOMEM))
}

/// This process's page tables. They tell a page that is swapped out from one that is missing, which `mincore` does not.
pub(crate) struct PageMap(pub File);

impl PageMap {
    /// Call it at the start: the program may give up the right to.
    pub fn open() -> io::Result<Self> {
        Ok(Self(farside_shelter::shelter(File::open("/proc/self/pagemap")?)))
    }

    /// The pages of the 2 MiB at `start` for which the kernel has no bytes, in memory or in swap.
    pub fn missing_pages(&self, start: usize) -> PageSet {
        let mut entries = [[0; size_of::<u64>()]; LINE_PAGES];
        let offset = start / PAGE_BYTES * size_of::<u64>();
        (self.0.read_exact_at(entries.as_flattened_mut(), offset as u64))
            .unwrap_or_else(|error| broken("look at a line's pages", &error));
        missing_among(entries.map(u64::from_ne_bytes))
    }

    /// Whether the 2 MiB of `range` are mapped as one huge page.
    pub fn is_huge(&self, range: &Range<usize>) -> bool {
        self.has_any(range, PAGE_IS_HUGE)
    }

    /// Whether a page of those 2 MiB is missing, or is the shared page of zeros.
    pub fn has_gaps(&self, range: &Range<usize>) -> bool {
        self.has_any(range, PAGE_IS_PFNZERO) || self.missing_pages(range.start) != PageSet::default()
    }

    /// Visits each run of pages in `range` that hold anonymous bytes, in memory or in swap.
    pub fn visit_private(&self, range: &Range<usize>, visit: impl FnMut(Range<usize>)) {
        visit_present_except(&self.0, range, PAGE_IS_FILE | PAGE_IS_PFNZERO, visit)
            .unwrap_or_else(|error| broken("look at the pages of local memory", &error));
    }

    fn has_any(&self, range: &Range<usize>, category: u32) -> bool {
        let mut runs = [page_region { start: 0, end: 0, categories: 0 }];
        scan(&self.0, range, category, 0, &mut runs).unwrap_or_else(|error| broken("look at a line's pages", &error)).0
            > 0
    }
}

fn missing_among(entries: [u64; LINE_PAGES]) -> PageSet {
    const PRESENT: u64 = 1 << 63;
    const SWAPPED: u64 = 1 << 62;
    let mut pages = PageSet::default();
    let missing = (0..LINE_PAGES).filter(|&page| entries[page] & (PRESENT | SWAPPED) == 0);
    missing.for_each(|page| pages.insert(page..page + 1));
    pages
}

/// Visits each run of mapped pages in `range`, swapped ones too. It takes time only for those, and allocates nothing.
pub(crate) fn visit_present(range: &Range<usize>, visit: impl FnMut(Range<usize>)) -> io::Result<()> {
    visit_present_except(&File::open("/proc/self/pagemap")?, range, 0, visit)
}

#[expect(clippy::cast_possible_truncation, reason = "addresses are 64 bits wide")]
pub(super) fn visit_present_except(
    pagemap: &File,
    range: &Range<usize>,
    excluded: u32,
    mut visit: impl FnMut(Range<usize>),
) -> io::Result<()> {
    let mut runs = [page_region { start: 0, end: 0, categories: 0 }; 64];
    let mut start = range.start;
    while start < range.end {
        let (count, end) = scan(pagemap, &(start..range.end), PAGE_IS_PRESENT | PAGE_IS_SWAPPED, excluded, &mut runs)?;
        runs[..count].iter().for_each(|run| visit(run.start as usize..run.end as usize));
        start = end as usize;
    }
    Ok(())
}

/// Lists the runs of pages in `range` that are in any of the `categories`, and in none of the `excluded`. Returns how many, and the address that it got to.
fn scan(
    pagemap: &File,
    range: &Range<usize>,
    categories: u32,
    excluded: u32,
    runs: &mut [page_region],
) -> io::Result<(usize, u64)> {
    const PAGEMAP_SCAN: libc::Ioctl = 0xc060_6610;
    let mut scan = pm_scan_arg {
        size: size_of::<pm_scan_arg>() as u64,
        start: range.start as u64,
        end: range.end as u64,
        vec: runs.as_mut_ptr().expose_provenance() as u64,
        vec_len: runs.len() as u64,
        category_anyof_mask: categories.into(),
        category_inverted: excluded.into(),
        category_mask: excluded.into(),
        // SAFETY: the other fields are integers.
        ..unsafe { std::mem::zeroed() }
    };
    // SAFETY: the request and its argument match, and the kernel fills at most `runs`. The gate would stop `ioctl`.
    let count = checked(unsafe { libc::syscall(libc::SYS_ioctl, pagemap.as_raw_fd(), PAGEMAP_SCAN, &raw mut scan) })?;
    Ok((usize::try_from(count).unwrap_or(0), scan.walk_end))
}

/// A type for which all zero bytes are a value.
///
/// # Safety
/// They must be, and the type must need no more alignment than a page has.
pub(crate) unsafe trait Zeroable {}

/// A reference that starts out empty in zeroed memory, which `OnceLock` does not promise. Its value is never dropped.
pub(crate) struct SetOnce<T>(AtomicPtr<T>);

// SAFETY: the null pointer.
unsafe impl<T> Zeroable for SetOnce<T> {}

impl<T: Sync> SetOnce<T> {
    pub fn get(&self) -> Option<&T> {
        // SAFETY: the pointer is null, or a box that `set` has leaked.
        unsafe { self.0.load(Acquire).as_ref() }
    }

    pub fn set(&self, value: Box<T>) {
        self.0.store(Box::into_raw(value), Release);
    }
}

/// A large array, of which only the parts that are written take memory.
pub(crate) struct ZeroedArray<T, const N: usize> {
    region: Region,
    elements: PhantomData<T>,
}

impl<T: Zeroable, const N: usize> ZeroedArray<T, N> {
    pub fn new() -> io::Result<Self> {
        let region = Region::anywhere(size_of::<[T; N]>())?;
        // SAFETY: the advice changes no byte. A huge page for each touched part would waste a small budget.
        let _ = unsafe { advise(&region.0, libc::MADV_NOHUGEPAGE) };
        Ok(Self { region, elements: PhantomData })
    }

    /// Keeps the array for the life of the process.
    pub fn leak(self) -> &'static [T; N] {
        Box::leak::<'static>(Box::new(self))
    }
}

impl<T, const N: usize> Deref for ZeroedArray<T, N> {
    type Target = [T; N];

    #[inline]
    fn deref(&self) -> &[T; N] {
        // SAFETY: the region is as large as the array, and started as zeros, which `Zeroable` makes valid.
        unsafe { &*(self.region.0.start as *const [T; N]) }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::sync::atomic::AtomicBool;

    use super::*;
    use crate::sys::Userfault;

    /// Without the wait it fails only if a writer loses its core in the middle of a copy, which is rare on a kernel that does
    /// not preempt itself.
    #[test]
    fn the_wait_outlasts_a_copy() {
        let [place, frame] = [(); 2].map(|()| Region::anywhere(PAGE_BYTES).unwrap());
        let (userfault, is_over) = (Userfault::open().unwrap(), AtomicBool::new(false));
        let memory = File::options().write(true).open("/proc/self/mem").unwrap();
        populate(&place.0).unwrap();
        userfault.register(&place.0).unwrap();
        userfault.register(&frame.0).unwrap();
        let write = || {
            for byte in (0..=u8::MAX).cycle().take_while(|_| !is_over.load(Acquire)) {
                memory.write_at(&[byte; PAGE_BYTES], place.0.start as u64).unwrap();
            }
        };
        // SAFETY: both regions are ours, and the frame is emptied after each move.
        let is_written_late = |_: &u32| unsafe {
            let _ = userfault.try_move(&place.0, frame.0.start);
            crate::sys::await_remote_copies();
            let last_byte = || ((frame.0.end - 1) as *const u8).read_volatile();
            let before = last_byte();
            std::thread::sleep(std::time::Duration::from_micros(100));
            let has_changed = last_byte() != before;
            drop_pages(&frame.0);
            has_changed
        };
        let late_writes = std::thread::scope(|scope| {
            (0..3).for_each(|_| _ = scope.spawn(write));
            let count = (0..500).filter(is_written_late).count();
            is_over.store(true, Release);
            count
        });
        assert_eq!(late_writes, 0);
    }

    /// A test may not switch swap on, so these entries are made by hand.
    #[test]
    fn a_swapped_page_is_not_missing() {
        let (present, swapped, soft_dirty_hole) = (0x8180_0000_0012_3456, 0x4080_0000_0000_0420, 0x0080_0000_0000_0000);
        let mut entries = [present; LINE_PAGES];
        entries[1..4].copy_from_slice(&[swapped, 0, soft_dirty_hole]);
        assert_eq!(missing_among(entries), PageSet::from(2..4));
    }
}
