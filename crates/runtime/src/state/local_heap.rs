//! A job's own allocator, for all that must stay local: the runtime's data, the dynamic linker's, and streams.
//!
//! Serving a fault allocates. So it must not use an allocator whose memory may be far, or whose locks a faulting thread may
//! hold. This one is `dlmalloc` over plain system calls, in a few *shards* with a lock and an address range each. A thread holds
//! such a lock only on the runtime's stack, with signals postponed.
//!
//! A fork takes none of the locks. The child starts afresh in each shard that was locked, and never frees what that had given.
//! One more shard has the keys of connections under TLS. A child finds zeros there, and starts afresh too. Core dumps leave it out.

use std::alloc::Layout;
use std::cell::{Cell, UnsafeCell};
use std::ffi::{c_int, c_long};
use std::ptr;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU64, AtomicUsize};

use dlmalloc::Dlmalloc;
use farside_abi::PAGE_BYTES;
use farside_gate::{Call, bypass};
use rustix_futex_sync::Mutex;

const MAX_SHARDS: usize = 33;
/// The last one.
const KEYS_SHARD: usize = MAX_SHARDS - 1;
/// Each shard keeps some free memory, so a job has one for this much of its budget.
const BUDGET_BYTES_A_SHARD: usize = 16 << 20;
/// A shard gives its free end back after freeing a block of this size.
const TRIMMING_BYTES: usize = 16 << 10;
const SPARE_BYTES: usize = 128 << 10;
const READ_WRITE: usize = (libc::PROT_READ | libc::PROT_WRITE) as usize;

/// Where the shards' ranges begin, or 0 outside a job. The page before has the [`Locks`].
static BASE: AtomicUsize = AtomicUsize::new(0);
/// The size of each range.
static SHARD_BYTES: AtomicUsize = AtomicUsize::new(0);
static SHARDS_IN_USE: AtomicUsize = AtomicUsize::new(1);
/// A bit for each shard that has ever been locked. To try the others' locks would copy their pages, in each step and forked child.
static USED_SHARDS: AtomicU64 = AtomicU64::new(0);
static SHARDS: [Shard; MAX_SHARDS] = {
    let mut shards = [const { Shard::new(0) }; MAX_SHARDS];
    let mut index = 0;
    while index < MAX_SHARDS {
        shards[index] = Shard::new(index);
        index += 1;
    }
    shards
};

/// Whether the shards' locks are this process's own. The kernel resets it in a child, however that was forked.
#[repr(u8)]
enum Locks {
    Inherited = 0,
    BeingChecked,
    Own,
}

#[repr(align(128))]
struct Shard {
    index: usize,
    allocator: UnsafeCell<Mutex<Dlmalloc<Pages>>>,
    /// These are offsets in its range. Blocks below the first are of an allocator that was abandoned at a fork.
    floor: AtomicUsize,
    end: AtomicUsize,
}

// SAFETY: the cell is written only in a new child, before any thread may lock it.
unsafe impl Sync for Shard {}

/// The pages of the shard with this index, which grow and shrink at their end.
struct Pages(usize);

#[inline]
fn shard_bytes() -> usize {
    SHARD_BYTES.load(Relaxed)
}

/// Reserves about `total_bytes` of addresses for the shards. Call it once. It allocates nothing.
pub(crate) fn start(total_bytes: usize) -> std::io::Result<()> {
    SHARD_BYTES.store((total_bytes / MAX_SHARDS).next_multiple_of(PAGE_BYTES), Relaxed);
    let bytes = PAGE_BYTES + MAX_SHARDS * shard_bytes();
    let reserve = || {
        let page = map(bytes, 0)?;
        // Huge pages would take memory that nobody uses. A kernel without them refuses, which is as good.
        let _ = system(libc::SYS_madvise, &[page, bytes, libc::MADV_NOHUGEPAGE as usize]);
        // A debugger would write all of it to a core file.
        system(libc::SYS_madvise, &[page, bytes, libc::MADV_DONTDUMP as usize])?;
        system(libc::SYS_madvise, &[page + bytes - shard_bytes(), shard_bytes(), libc::MADV_WIPEONFORK as usize])?;
        system(libc::SYS_mprotect, &[page, PAGE_BYTES, READ_WRITE])?;
        system(libc::SYS_madvise, &[page, PAGE_BYTES, libc::MADV_WIPEONFORK as usize]).map(|_| page)
    };
    let page = reserve().map_err(std::io::Error::from_raw_os_error)?;
    BASE.store(page + PAGE_BYTES, Release);
    Ok(())
}

/// Spreads the threads over as many shards as the budget allows.
pub(crate) fn fit_to(budget_bytes: usize) {
    SHARDS_IN_USE.store((budget_bytes / BUDGET_BYTES_A_SHARD).clamp(1, KEYS_SHARD), Relaxed);
}

/// Does what a fork does to the locks. Call it when every other thread that may have held one has been ended.
pub(crate) fn forget_other_threads() {
    let _ = system(libc::SYS_madvise, &[BASE.load(Relaxed) - PAGE_BYTES, PAGE_BYTES, libc::MADV_DONTNEED as usize]);
}

/// True in a job and in its forked children, and once the profiler has had to do without glibc's allocator.
#[inline]
pub(crate) fn is_started() -> bool {
    BASE.load(Acquire) != 0
}

#[inline]
pub(crate) fn contains(address: usize) -> bool {
    is_started() && address.wrapping_sub(BASE.load(Relaxed)) < MAX_SHARDS * shard_bytes()
}

/// Null if the kernel has no more.
pub(crate) fn allocate(layout: Layout) -> *mut u8 {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    thread_local! {
        static NUMBER: Cell<Option<usize>> = const { Cell::new(None) };
    }
    farside_critical::run(|| {
        let number = NUMBER.get().unwrap_or_else(|| THREADS.fetch_add(1, Relaxed));
        NUMBER.set(Some(number));
        let shards = if farside_transport::is_handling_keys() { &SHARDS[KEYS_SHARD..] } else { &SHARDS[..KEYS_SHARD] };
        let shards = shards.iter().cycle().skip(number % SHARDS_IN_USE.load(Relaxed)).take(shards.len());
        // SAFETY: a layout's alignment is a power of two.
        let mut blocks = shards.map(|shard| shard.with(|heap| unsafe { heap.malloc(layout.size(), layout.align()) }));
        blocks.find(|block| !block.is_null()).unwrap_or(ptr::null_mut())
    })
}

/// # Safety
/// `block` came from [`allocate`] with this size, and is not used again.
pub(crate) unsafe fn free(block: *mut u8, bytes: usize) {
    let offset = block.addr() - BASE.load(Relaxed);
    let shard = &SHARDS[offset / shard_bytes()];
    // SAFETY: the caller's, and the block is of the shard's present allocator.
    let free = |heap: &mut Dlmalloc<Pages>| unsafe {
        if offset % shard_bytes() >= shard.floor.load(Relaxed) {
            heap.c_free(block);
            if bytes >= TRIMMING_BYTES {
                heap.trim(SPARE_BYTES);
            }
        }
    };
    farside_critical::run(|| shard.with(free));
}

/// Gives back what many small blocks have left free at the shards' ends.
pub(crate) fn trim() {
    // SAFETY: it frees no block.
    farside_critical::run(|| Shard::used().for_each(|shard| _ = shard.with(|heap| unsafe { heap.trim(0) })));
}

/// A mapping of its own, for a large block. It is all zeros, and takes memory only where it is touched.
pub(crate) fn map_block(bytes: usize) -> *mut u8 {
    ptr::with_exposed_provenance_mut(map(bytes, READ_WRITE).unwrap_or(0))
}

/// # Safety
/// `block` came from [`map_block`] with this size, and is not used again.
pub(crate) unsafe fn unmap_block(block: *mut u8, bytes: usize) {
    let _ = system(libc::SYS_munmap, &[block.addr(), bytes]);
}

/// Null if it stays as it was.
///
/// # Safety
/// As for [`unmap_block`].
pub(crate) unsafe fn remap_block(block: *mut u8, bytes: usize, new_bytes: usize) -> *mut u8 {
    let moved = system(libc::SYS_mremap, &[block.addr(), bytes, new_bytes, libc::MREMAP_MAYMOVE as usize]);
    ptr::with_exposed_provenance_mut(moved.unwrap_or(0))
}

fn map(bytes: usize, protection: usize) -> Result<usize, c_int> {
    system(libc::SYS_mmap, &[0, bytes, protection, (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS) as usize, usize::MAX])
}

/// Makes a call on this module's own mappings.
fn system(number: c_long, arguments: &[usize]) -> Result<usize, c_int> {
    // SAFETY: the callers name only pages that hold no live block.
    unsafe { bypass(&Call::new(number, arguments)) }
}

impl Shard {
    const fn new(index: usize) -> Self {
        let allocator = UnsafeCell::new(Mutex::new(Dlmalloc::new_with_allocator(Pages(index))));
        Self { index, allocator, floor: AtomicUsize::new(0), end: AtomicUsize::new(0) }
    }

    fn used() -> impl Iterator<Item = &'static Self> {
        let used = USED_SHARDS.load(SeqCst);
        (0..MAX_SHARDS).filter(move |index| used & 1 << index != 0).map(|index| &SHARDS[index])
    }

    /// The caller is on the runtime's stack.
    fn with<T>(&self, work: impl FnOnce(&mut Dlmalloc<Pages>) -> T) -> T {
        // SAFETY: `start` has mapped the page.
        let locks = unsafe { AtomicU8::from_ptr(ptr::with_exposed_provenance_mut(BASE.load(Relaxed) - PAGE_BYTES)) };
        if locks.load(Acquire) != Locks::Own as u8 {
            Self::check_locks(locks);
        }
        if USED_SHARDS.load(SeqCst) & 1 << self.index == 0 {
            USED_SHARDS.fetch_or(1 << self.index, SeqCst);
        }
        // SAFETY: nobody writes to the cell from here on.
        work(&mut unsafe { &*self.allocator.get() }.lock())
    }

    #[cold]
    fn check_locks(locks: &AtomicU8) {
        if locks.compare_exchange(Locks::Inherited as u8, Locks::BeingChecked as u8, Acquire, Relaxed).is_ok() {
            for shard in Self::used() {
                // SAFETY: every other thread of this process waits below. The old allocator is not dropped.
                unsafe {
                    if shard.index == KEYS_SHARD || (*shard.allocator.get()).is_locked() {
                        shard.floor.store(shard.end.load(Relaxed), Relaxed);
                        shard.allocator.get().write(Self::new(shard.index).allocator.into_inner());
                    }
                }
            }
            locks.store(Locks::Own as u8, Release);
        }
        while locks.load(Acquire) != Locks::Own as u8 {
            std::thread::yield_now();
        }
    }
}

impl Pages {
    fn start(&self) -> usize {
        BASE.load(Relaxed) + self.0 * shard_bytes()
    }
}

// SAFETY: it gives out each page of the shard's range once, until that is given back.
unsafe impl dlmalloc::Allocator for Pages {
    fn alloc(&self, bytes: usize) -> (*mut u8, usize, u32) {
        let end = &SHARDS[self.0].end;
        let start = self.start() + end.load(Relaxed);
        // With a page that is open but left out of cores, each of the two calls only moves a border between mappings. So a
        // shard can grow although the program has all the mappings that the kernel allows.
        let opened = bytes.saturating_add(PAGE_BYTES);
        if opened > shard_bytes() - end.load(Relaxed)
            || system(libc::SYS_mprotect, &[start, opened, READ_WRITE]).is_err()
        {
            return (ptr::null_mut(), 0, 0);
        }
        if self.0 != KEYS_SHARD {
            let _ = system(libc::SYS_madvise, &[start, bytes, libc::MADV_DODUMP as usize]);
        }
        end.fetch_add(bytes, Relaxed);
        (ptr::with_exposed_provenance_mut(start), bytes, 0)
    }

    fn free_part(&self, segment: *mut u8, bytes: usize, new_bytes: usize) -> bool {
        let (end, new_end) = (&SHARDS[self.0].end, segment.addr() + new_bytes);
        let is_freed = new_bytes < bytes
            && segment.addr() + bytes == self.start() + end.load(Relaxed)
            && system(libc::SYS_madvise, &[new_end, bytes - new_bytes, libc::MADV_DONTNEED as usize]).is_ok();
        if is_freed {
            end.store(new_end - self.start(), Relaxed);
        }
        is_freed
    }

    fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
        ptr::null_mut()
    }

    fn free(&self, _: *mut u8, _: usize) -> bool {
        false
    }

    fn can_release_part(&self, _: u32) -> bool {
        true
    }

    fn allocates_zeros(&self) -> bool {
        false
    }

    fn page_size(&self) -> usize {
        PAGE_BYTES
    }
}
