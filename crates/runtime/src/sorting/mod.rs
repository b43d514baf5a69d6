//! `qsort`, for wide rows that do not fit in local memory.
//!
//! glibc sorts pointers to rows of over 32 bytes, and then moves each row along its cycle. Both are random, so nearly each step would
//! be a page fault. Here [`merging`] has the rows' pages fetched in batches, and [`placing`] moves the rows by sweeps.
//!
//! **Invariant: the program sees what it would of glibc's.** Its allocator is asked for one block of the same size. Its comparator gets
//! the same addresses in the same order, and no row moves before the last comparison. Then the same rows change, by plain stores.
//! An exception or a `longjmp` passes through these frames, and leaks the block as it does glibc's.

mod merging;
mod placing;

use std::ffi::c_void;
use std::ptr;

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_cache::Cache;

use crate::c_library::caller::call_program;
use crate::c_library::glibc::{errno, next, set_errno};
use crate::c_library::symbols::look_up;
use crate::job::JOB;
use crate::state::mode::is_own;

/// glibc moves narrower rows as it merges them, and so only sweeps. To move a wider one at random costs less than our sweeps do.
const SERVED_WIDTHS: std::ops::RangeInclusive<usize> = 33..=PAGE_BYTES;
/// A smaller array fits in any budget.
const MIN_SERVED_BYTES: usize = 2 * LINE_BYTES;
/// In a job that is short of memory, a sort is taken to fit if the budget would hold this many like it.
const FITTING_SORTS: usize = 8;

type Qsort = unsafe extern "C" fn(*mut u8, usize, usize, *const c_void);
type QsortR = unsafe extern "C" fn(*mut u8, usize, usize, *const c_void, *mut c_void);

/// An array whose elements are known only by their width.
#[derive(Clone, Copy)]
struct Rows {
    start: *mut u8,
    width: usize,
}

impl Rows {
    fn at(self, index: usize) -> *mut u8 {
        self.start.wrapping_add(index * self.width)
    }

    /// The cache that serves them. A comparator may have forked, so it is not kept.
    fn cache(self) -> Option<&'static Cache> {
        JOB.get().filter(|_| is_own(self.start.addr())).map(|job| job.cache)
    }
}

/// The program's function, and its third argument. glibc too passes that to a comparator that has only two.
#[derive(Clone, Copy)]
struct Comparator {
    function: usize,
    data: usize,
}

#[unsafe(no_mangle)]
unsafe extern "C" fn qsort(start: *mut u8, count: usize, width: usize, compare: *const c_void) {
    // SAFETY: that is its signature, and the caller's contract is passed on.
    unsafe {
        if !is_large(count, width) || !sort_far(start, count, width, compare, ptr::null_mut()) {
            next!(c"qsort" as Qsort)(start, count, width, compare);
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn qsort_r(start: *mut u8, count: usize, width: usize, compare: *const c_void, data: *mut c_void) {
    // SAFETY: that is its signature, and the caller's contract is passed on.
    unsafe {
        if !is_large(count, width) || !sort_far(start, count, width, compare, data) {
            next!(c"qsort_r" as QsortR)(start, count, width, compare, data);
        }
    }
}

fn is_large(count: usize, width: usize) -> bool {
    SERVED_WIDTHS.contains(&width) && count.checked_mul(width).is_some_and(|bytes| bytes >= MIN_SERVED_BYTES)
}

/// Returns false if the array is left to glibc.
///
/// # Safety
/// As for `qsort_r`.
#[cold]
#[inline(never)]
unsafe fn sort_far(start: *mut u8, count: usize, width: usize, compare: *const c_void, data: *mut c_void) -> bool {
    let rows = Rows { start, width };
    let Some(cache) = rows.cache() else { return false };
    let block_bytes = 2 * count * size_of::<usize>() + width;
    let room_bytes = if cache.is_roomy() { cache.budget_bytes() } else { cache.budget_bytes() / FITTING_SORTS };
    let fits = count * width + block_bytes <= room_bytes;
    let old_errno = errno();
    let is_served = !fits && glibc_would_merge(block_bytes);
    // SAFETY: that is the program's `malloc`.
    let block =
        is_served.then(|| unsafe { call_program(block_bytes, 0, 0, look_up!(first, c"malloc" as fn()) as usize) });
    set_errno(old_errno);
    let Some(block @ 1..) = block else { return false };
    // SAFETY: the block is ours, with room for two numbers for each row. Each is written before it is read.
    unsafe {
        let numbers = std::slice::from_raw_parts_mut(ptr::with_exposed_provenance_mut(block), 2 * count);
        let (order, spare) = numbers.split_at_mut(count);
        merging::find_order(rows, Comparator { function: compare.addr(), data: data.addr() }, order, spare);
        placing::rearrange(rows, order, spare);
        call_program(block, 0, 0, look_up!(first, c"free" as fn()) as usize);
    }
    true
}

/// Whether the next `qsort` is sure to be glibc's merge sort, if it gets its block. Up to version 2.38 it has a quicksort for what would
/// need over a quarter of the machine's memory.
fn glibc_would_merge(block_bytes: usize) -> bool {
    // SAFETY: only the functions' addresses are used, and `sysconf` has no preconditions.
    unsafe {
        let next = [next!(c"qsort" as fn()), next!(c"qsort_r" as fn())];
        let glibcs = [look_up!(in_glibc, c"qsort" as fn()), look_up!(in_glibc, c"qsort_r" as fn())];
        let machine_pages = usize::try_from(libc::sysconf(libc::_SC_PHYS_PAGES)).unwrap_or(0);
        next.map(|it| it as usize) == glibcs.map(|it| it as usize) && block_bytes / PAGE_BYTES <= machine_pages / 4
    }
}
