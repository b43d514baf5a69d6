//! `qsort` for an array that does not fit in local memory.
//!
//! glibc's is a merge sort that sweeps the array twice for each level. It sorts wide elements through pointers, and so takes a page
//! fault for each comparison. Here parts that fit are sorted first, and a tournament does several levels of the other merges at once.
//! Not even those parts go to glibc: it would need a second buffer, and if that is refused it silently sorts unstably.
//!
//! **Invariant: the same pairs of elements are compared as by glibc,** only in another order. So the result is glibc's even if the
//! comparator is no order. Each argument points into the array, which holds every element whenever the comparator runs.
//! An exception or a `longjmp` passes through these frames, and leaks the buffer as it does glibc's.

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr::{self, with_exposed_provenance_mut as pointer};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use farside_abi::{LEAST_SORTED_BYTES, LINE_BYTES, PAGE_BYTES};
use farside_cache::{Cache, Intent};
use farside_gate::Call;

use crate::backing::is_far;
use crate::caller::Caller;
use crate::glibc::{errno, next, set_errno};
use crate::job::JOB;
use crate::malloc::{free, malloc};
use crate::mode::Mode;
use crate::symbols::look_up;
use crate::syscalls::make;
use crate::thread::Thread;

/// The most levels that one tournament has. Its cursors are on the program's stack.
const MOST_LEVELS: u32 = 6;
/// A part or a tournament takes one in so many of its share of the budget. The rest is for the buffer, or for lines on their way.
const SLACK: usize = 3;
/// glibc sorts wider elements through pointers, so that they keep their places until the last comparison.
const WIDEST_MOVED: usize = 32;

/// The sorts that divide the budget now.
static SORTS: AtomicUsize = AtomicUsize::new(0);

/// glibc too passes the third argument to a comparator that has only two.
type Compare = unsafe extern "C" fn(*const c_void, *const c_void, *mut c_void) -> c_int;

#[unsafe(no_mangle)]
unsafe extern "C" fn qsort(array: *mut c_void, count: usize, width: usize, compare: Option<Compare>) {
    // SAFETY: that is its signature, and the caller's contract is passed on.
    unsafe {
        if !is_large(array, count, width) || !sort_far(array, count, width, compare, ptr::null_mut()) {
            next!(c"qsort" as unsafe extern "C" fn(*mut c_void, usize, usize, Option<Compare>))(
                array, count, width, compare,
            );
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn qsort_r(
    array: *mut c_void,
    count: usize,
    width: usize,
    compare: Option<Compare>,
    data: *mut c_void,
) {
    // SAFETY: the caller's contract is passed on.
    unsafe {
        if !is_large(array, count, width) || !sort_far(array, count, width, compare, data) {
            next_qsort_r()(array, count, width, compare, data);
        }
    }
}

fn next_qsort_r() -> unsafe extern "C" fn(*mut c_void, usize, usize, Option<Compare>, *mut c_void) {
    // SAFETY: that is its signature.
    unsafe { next!(c"qsort_r" as unsafe extern "C" fn(*mut c_void, usize, usize, Option<Compare>, *mut c_void)) }
}

fn is_large(array: *mut c_void, count: usize, width: usize) -> bool {
    count.wrapping_mul(width) >= LEAST_SORTED_BYTES && is_far(array.addr())
}

/// Whether the next `qsort` is sure to be glibc's merge sort. Up to version 2.38 it has a quicksort for what would need a buffer
/// of over a quarter of the machine's memory.
fn would_merge(count: usize, width: usize) -> bool {
    let buffer_bytes = if width > WIDEST_MOVED { 2 * count * size_of::<usize>() + width } else { count * width };
    // SAFETY: it has no preconditions.
    let pages = || usize::try_from(unsafe { libc::sysconf(libc::_SC_PHYS_PAGES) }).unwrap_or(0);
    // SAFETY: only their addresses are used.
    let is_glibcs = unsafe {
        [next!(c"qsort" as fn()), next!(c"qsort_r" as fn())].map(|it| it as usize)
            == [look_up!(in_glibc, c"qsort" as fn()), look_up!(in_glibc, c"qsort_r" as fn())].map(|it| it as usize)
    };
    is_glibcs && (buffer_bytes < LEAST_SORTED_BYTES || buffer_bytes / PAGE_BYTES <= pages() / 4)
}

/// Whether a tuned program is to use its own copy of glibc's sort, in place of this function of the `library`.
///
/// A comparator can notice that the copy moves wide elements, so it gets only those that glibc would not get anyway.
#[unsafe(no_mangle)]
extern "C" fn farside_qsort_is_left_to_caller(count: usize, width: usize, library: *const ()) -> bool {
    let is_wanted = match Mode::get() {
        Mode::Far => JOB.get().is_some_and(|job| {
            !job.cache.is_roomy()
                && (width <= WIDEST_MOVED || count.wrapping_mul(width) > job.cache.budget_bytes() / SLACK)
        }),
        mode => mode == Mode::Profiling,
    };
    let kept = errno();
    let is_left = is_wanted
        && [qsort as *const (), qsort_r as *const ()].contains(&library)
        && width > 0
        && would_merge(count, width);
    set_errno(kept);
    is_left
}

/// False if the array is left to glibc.
#[cold]
unsafe fn sort_far(
    array: *mut c_void,
    count: usize,
    width: usize,
    compare: Option<Compare>,
    data: *mut c_void,
) -> bool {
    let job = JOB.get().filter(|job| Mode::get() == Mode::Far && !job.cache.is_roomy());
    let (Some(job), Some(compare)) = (job, compare) else { return false };
    let (start, bytes, kept) = (array.expose_provenance(), count * width, errno());
    SORTS.fetch_add(1, Relaxed);
    let mut sort = Sort { cache: job.cache, width, compare, data, buffer: 0 };
    let allocate = || malloc(bytes, sort.program()).expose_provenance();
    sort.buffer = if bytes > sort.room_bytes() && would_merge(count, width) { allocate() } else { 0 };
    set_errno(kept);
    if sort.buffer != 0 {
        // SAFETY: the caller's contract is passed on, and the buffer is as large as the array.
        unsafe {
            sort.sort(start..start + bytes);
            free(pointer(sort.buffer), sort.program());
        }
    }
    SORTS.fetch_sub(1, Relaxed);
    sort.buffer != 0
}

struct Sort {
    cache: &'static Cache,
    width: usize,
    compare: Compare,
    data: *mut c_void,
    buffer: usize,
}

impl Sort {
    /// What this library asks for in its own name is local.
    fn program(&self) -> Caller {
        Caller(self.compare as usize)
    }

    fn room_bytes(&self) -> usize {
        (self.cache.budget_bytes() / SORTS.load(Relaxed) / SLACK).max(2 * LINE_BYTES)
    }

    /// One of the parts into which glibc cuts a range by halving it so often.
    fn part(&self, range: &Range<usize>, levels: u32, index: usize) -> Range<usize> {
        (0..levels).rev().fold(range.clone(), |range, level| {
            let middle = range.start + range.len() / self.width / 2 * self.width;
            if index >> level & 1 == 0 { range.start..middle } else { middle..range.end }
        })
    }

    unsafe fn sort(&self, range: Range<usize>) {
        let parts = range.len().div_ceil(self.room_bytes().max(self.width));
        let levels = parts.next_power_of_two().ilog2().min(MOST_LEVELS);
        // SAFETY: these are elements of the array.
        unsafe {
            if levels == 0 {
                lines(&range).for_each(|line| self.enter(line, &range, Intent::Write));
                let (start, count) = (range.start, range.len() / self.width);
                return match self.width {
                    4 => self.sort_locally::<4>(start, count),
                    8 => self.sort_locally::<8>(start, count),
                    16 => self.sort_locally::<16>(start, count),
                    _ => self.sort_locally::<0>(start, count),
                };
            }
            (0..1 << levels).for_each(|index| self.sort(self.part(&range, levels, index)));
            self.merge(&range, levels);
        }
    }

    /// A plain merge sort. `WIDTH` is the elements' width, or zero for one that has no code of its own.
    unsafe fn sort_locally<const WIDTH: usize>(&self, start: usize, count: usize) {
        if count < 2 {
            return;
        }
        let width = if WIDTH == 0 { self.width } else { WIDTH };
        let (middle, end) = (start + count / 2 * width, start + count * width);
        let (mut left, mut right, mut to) = (start, middle, self.buffer);
        // SAFETY: these are elements of the array, and the buffer has room for them.
        unsafe {
            self.sort_locally::<WIDTH>(start, count / 2);
            self.sort_locally::<WIDTH>(middle, count - count / 2);
            while left < middle && right < end {
                let is_descent = (self.compare)(pointer(left), pointer(right), self.data) > 0;
                let (from, step) = if is_descent { (right, width) } else { (left, 0) };
                ptr::copy_nonoverlapping(pointer::<u8>(from), pointer(to), width);
                (left, right, to) = (left + width - step, right + step, to + width);
            }
            ptr::copy_nonoverlapping(pointer::<u8>(left), pointer(to), middle - left);
            ptr::copy_nonoverlapping(pointer::<u8>(self.buffer), pointer(start), right - start);
        }
    }

    /// Merges a range's sorted parts, in as few sweeps as there is room for by now.
    unsafe fn merge(&self, range: &Range<usize>, levels: u32) {
        let at_once = (self.room_bytes() / LINE_BYTES).ilog2().min(levels);
        // SAFETY: as above.
        unsafe {
            if at_once < levels {
                (0..1 << at_once).for_each(|index| self.merge(&self.part(range, at_once, index), levels - at_once));
            }
            self.merge_to_buffer(range, at_once);
            self.copy_back(range);
        }
    }

    #[inline(never)]
    unsafe fn merge_to_buffer(&self, range: &Range<usize>, levels: u32) {
        let (ways, width, output) = (1 << levels, self.width, self.buffer..self.buffer + range.len());
        let mut rests = [const { 0..0 }; 1 << MOST_LEVELS];
        // Node `n` has the children `2n` and `2n + 1`, and the leaves begin at `ways`. Each names the part that wins there.
        let mut winners = [0_u8; 2 << MOST_LEVELS];
        let play = |winners: &mut [u8], rests: &[Range<usize>], node: usize| {
            let [left, right] = [0, 1].map(|side| &rests[usize::from(winners[2 * node + side])]);
            // SAFETY: these are elements of the array.
            let is_descent = || unsafe { (self.compare)(pointer(left.start), pointer(right.start), self.data) > 0 };
            winners[node] = winners[2 * node + usize::from(left.is_empty() || !right.is_empty() && is_descent())];
        };
        for (index, way) in (0..ways).zip(0..) {
            (rests[index], winners[ways + index]) = (self.part(range, levels, index), way);
            self.enter(rests[index].start, &rests[index], Intent::Read);
        }
        (1..ways).rev().for_each(|node| play(&mut winners, &rests, node));
        for to in output.clone().step_by(width) {
            let index = usize::from(winners[1]);
            let rest = &mut rests[index];
            for (address, swept, intent) in [(rest.start, &*rest, Intent::Read), (to, &output, Intent::Write)] {
                if address % LINE_BYTES < width {
                    self.enter(address, swept, intent);
                }
            }
            // SAFETY: an element goes to its place in the buffer.
            unsafe { ptr::copy_nonoverlapping(pointer::<u8>(rest.start), pointer(to), width) };
            rest.start += width;
            (1..=levels).for_each(|level| play(&mut winners, &rests, (ways + index) >> level));
        }
    }

    /// Neither the lines that are overwritten nor those of the buffer are needed again, so neither are moved.
    unsafe fn copy_back(&self, range: &Range<usize>) {
        let merged = self.buffer..self.buffer + range.len();
        // SAFETY: the buffer has all of the range's elements.
        unsafe {
            for line in lines(range) {
                let part = line.max(range.start)..(line + LINE_BYTES).min(range.end);
                let from = self.buffer + (part.start - range.start);
                self.discard(&part);
                self.enter(from + part.len() - 1, &merged, Intent::Read);
                self.hint(|cache| _ = cache.pager.require(line, Intent::Write));
                ptr::copy_nonoverlapping(pointer::<u8>(from), pointer(part.start), part.len());
                self.discard(&(from.saturating_sub(LINE_BYTES - 1).max(self.buffer)..from + part.len()));
            }
        }
    }

    /// Gives up the whole lines in a range. If that fails, as it does for locked memory, they are only moved in vain.
    unsafe fn discard(&self, range: &Range<usize>) {
        let whole = range.start.next_multiple_of(LINE_BYTES)..range.end - range.end % LINE_BYTES;
        if !whole.is_empty() {
            let (advice, kept) = ([whole.start, whole.len(), libc::MADV_DONTNEED as usize], errno());
            // SAFETY: the caller needs none of those bytes.
            _ = unsafe { make(&Call::new(libc::SYS_madvise, &advice), self.program()) };
            set_errno(kept);
        }
    }

    /// A sweep of `range` has come to the line of `address`.
    fn enter(&self, address: usize, range: &Range<usize>, intent: Intent) {
        let ahead = (address + 1).next_multiple_of(LINE_BYTES);
        self.hint(|cache| {
            _ = ahead < range.end && cache.pager.prefetch(ahead, intent);
            cache.pager.require(address, intent);
        });
    }

    /// A comparator may have forked.
    fn hint(&self, hint: impl FnOnce(&Cache)) {
        if Mode::get() == Mode::Far {
            Thread::current().inside(|| hint(self.cache));
        }
    }
}

/// The starts of the lines that a range touches.
fn lines(range: &Range<usize>) -> impl Iterator<Item = usize> + use<> {
    (range.start - range.start % LINE_BYTES..range.end).step_by(LINE_BYTES)
}
