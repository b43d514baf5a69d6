//! Local blocks: for our own Rust code, and for callers of `malloc` that must not be given far memory.
//!
//! In a job they come from the [`local_heap`], and otherwise from glibc. Either way a block's address says whose it is.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_void;
use std::ptr;
use std::sync::Once;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering::AcqRel, Ordering::Relaxed};

use farside_abi::PAGE_BYTES;
use farside_heap::MIN_ALIGN_BYTES;

use crate::c_library::glibc;
use crate::state::local_heap;
use crate::state::thread::Thread;

/// A block of this size has a mapping of its own, so that it is given back at once; unless the program has taken all the mappings
/// that the kernel allows.
const LARGE_BYTES: usize = 128 << 10;

/// Rust's default allocator would call `malloc`.
struct Local;

#[global_allocator]
static LOCAL: Local = Local;

/// Our first blocks, of which only the latest can be freed. glibc's allocator would move the break before the local heap has started, and a program
/// with its own `malloc` may rely on finding that where the kernel has put it.
static EARLY: [AtomicU8; 256 << 10] = [const { AtomicU8::new(0) }; _];

static USED_BYTES: AtomicUsize = AtomicUsize::new(0);

fn allocate_early(layout: Layout) -> Option<*mut u8> {
    let base = EARLY.as_ptr().addr();
    let offset = |used: usize| (base + used).next_multiple_of(layout.align()) - base;
    let take = |used| Some(offset(used) + layout.size()).filter(|&end| end <= EARLY.len());
    USED_BYTES.fetch_update(AcqRel, Relaxed, take).ok().map(|used| EARLY[offset(used)..].as_ptr().cast_mut().cast())
}

/// Starts the local heap if the profiler has been called from inside glibc's allocator, by a hook that is being tuned.
/// It is not started for every profile, as its addresses would count against a limit that the program sets.
fn leave_glibc_if_locked() {
    const PROFILERS_BYTES: usize = 2 << 30;
    static STARTED: Once = Once::new();
    if !local_heap::is_started() && Thread::current().is_in_glibcs_allocator.get() {
        STARTED.call_once(|| {
            if local_heap::start(PROFILERS_BYTES).is_err() {
                glibc::end_job("the profiler cannot reserve addresses; lift any limit on them (`ulimit -v unlimited`)");
            }
        });
    }
}

fn is_large(layout: Layout) -> bool {
    layout.size() >= LARGE_BYTES && layout.align() <= PAGE_BYTES
}

fn has_own_mapping(block: *mut u8, layout: Layout) -> bool {
    is_large(layout) && !local_heap::contains(block.addr())
}

/// The runtime cannot go on without its own memory. Left to itself, Rust would abort and name no cause.
#[inline]
fn granted(block: *mut u8) -> *mut u8 {
    if block.is_null() {
        crate::c_library::glibc::end_job(
            "the kernel gives the runtime no more local memory. If the program has made very many mappings, as by \
             protecting single pages, raise `sysctl vm.max_map_count`",
        );
    }
    block
}

// SAFETY: each source gives blocks of the layout, and each block goes back to the source that it came from.
unsafe impl GlobalAlloc for Local {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        leave_glibc_if_locked();
        granted(if is_large(layout) {
            let block = local_heap::map_block(layout.size());
            if block.is_null() && local_heap::is_started() { local_heap::allocate(layout) } else { block }
        } else if local_heap::is_started() {
            local_heap::allocate(layout)
        } else {
            allocate_early(layout).unwrap_or_else(|| glibc::memalign(layout.align(), layout.size()).cast())
        })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's, and the block is that long.
        unsafe {
            let block = self.alloc(layout);
            if !has_own_mapping(block, layout) {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller's.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(bytes, layout.align());
            if has_own_mapping(block, layout) && is_large(new_layout) {
                let moved = local_heap::remap_block(block, layout.size(), bytes);
                if !moved.is_null() {
                    return moved;
                }
            }
            let moved = self.alloc(new_layout);
            moved.copy_from_nonoverlapping(block, bytes.min(layout.size()));
            self.dealloc(block, layout);
            moved
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's.
        unsafe {
            if has_own_mapping(block, layout) {
                local_heap::unmap_block(block, layout.size());
            } else if local_heap::contains(block.addr()) {
                local_heap::free(block, layout.size());
            } else if EARLY.as_ptr_range().contains(&block.cast_const().cast()) {
                let start = block.addr() - EARLY.as_ptr().addr();
                let _ = USED_BYTES.compare_exchange(start + layout.size(), start, AcqRel, Relaxed);
            } else if !Thread::current().is_in_glibcs_allocator.get() {
                // Otherwise the block is lost, as this thread may hold the lock that freeing it takes.
                glibc::free(block.cast());
            }
        }
    }
}

/// C does not say how large a block is when it frees it. So this lies just before each of those from the local heap.
struct Header {
    /// From the start of what the heap gave.
    offset: usize,
    bytes: usize,
}

/// Like `memalign`. The local heap must have started, and `align_bytes` be a power of two.
pub(crate) fn allocate(bytes: usize, align_bytes: usize, zeroed: bool) -> *mut c_void {
    let offset = align_bytes.max(MIN_ALIGN_BYTES);
    let whole =
        Layout::from_size_align(bytes.saturating_add(offset), offset).map_or(ptr::null_mut(), local_heap::allocate);
    if whole.is_null() {
        glibc::set_errno(libc::ENOMEM);
        return ptr::null_mut();
    }
    // SAFETY: there is room for the header and the block.
    unsafe {
        let block = whole.add(offset);
        block.cast::<Header>().sub(1).write(Header { offset, bytes });
        block.write_bytes(0, if zeroed { bytes } else { 0 });
        block.cast()
    }
}

/// # Safety
/// `block` came from [`allocate`], and is live.
pub(crate) unsafe fn usable_bytes(block: *mut c_void) -> usize {
    // SAFETY: the caller's.
    unsafe { (*block.cast::<Header>().sub(1)).bytes }
}

/// # Safety
/// `block` came from [`allocate`], and is not used again.
pub(crate) unsafe fn free(block: *mut c_void) {
    // SAFETY: the caller's.
    unsafe {
        let Header { offset, bytes } = block.cast::<Header>().sub(1).read();
        let errno = glibc::errno();
        local_heap::free(block.byte_sub(offset).cast(), offset + bytes);
        glibc::set_errno(errno);
    }
}
