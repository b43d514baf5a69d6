//! glibc's merge sort, on the rows' numbers. A merge knows which rows each of its sides will bring next, and has their pages fetched.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::ffi::c_int;

use farside_abi::{LINE_BYTES, PAGE_BYTES};

use super::{Comparator, Rows};
use crate::c_library::caller::call_program;
use crate::state::thread::Thread;

/// A smaller merge finds its rows still mapped, as the merges below it have just swept them.
const MIN_FETCHING_BYTES: usize = LINE_BYTES / 2;
/// A side fetches this share of the budget at once, so that the pages of many threads' merges stay until they are used.
const BATCHES_IN_BUDGET: usize = 64;
/// To map this many pages takes a few milliseconds, beside which a round trip costs little.
const MAX_BATCH_ROWS: usize = 256;
/// Rows that are no further apart may be part of a sweep.
const NEAR_BYTES: usize = 4 * PAGE_BYTES;
/// So many comparisons of a side outlast a miss in the processor's caches.
const WARMED_ROWS: usize = 8;

/// Fills `order` with the rows' numbers, as they are to follow each other. `spare` is as long.
///
/// # Safety
/// The comparator takes any two of so many rows.
pub(super) unsafe fn find_order(rows: Rows, comparator: Comparator, order: &mut [usize], spare: &mut [usize]) {
    // SAFETY: passed on to the caller.
    unsafe { Sort { rows, comparator }.sort(0, order, spare) }
}

struct Sort {
    rows: Rows,
    comparator: Comparator,
}

impl Sort {
    /// Finds the order of the rows from `first` on.
    unsafe fn sort(&self, first: usize, order: &mut [usize], spare: &mut [usize]) {
        if let [only] = order {
            *only = first;
            return;
        }
        let middle = order.len() / 2;
        // SAFETY: these are rows of the array.
        unsafe {
            self.sort(first, &mut order[..middle], spare);
            self.sort(first + middle, &mut order[middle..], spare);
            self.merge(order, middle, spare);
        }
    }

    /// Merges the numbers before `middle` with those after it.
    unsafe fn merge(&self, order: &mut [usize], middle: usize, spare: &mut [usize]) {
        let (mut left, mut right, mut merged) = (0, middle, 0);
        let is_small = order.len() * self.rows.width < MIN_FETCHING_BYTES;
        // Each side's rows have been fetched up to here.
        let (mut left_end, mut right_end) = if is_small { (middle, order.len()) } else { (left, right) };
        while left < middle && right < order.len() {
            if left == left_end {
                left_end += self.fetch_batch(&order[left..middle]);
            }
            if right == right_end {
                right_end += self.fetch_batch(&order[right..]);
            }
            while left < left_end && right < right_end {
                // SAFETY: these are rows of the array.
                let is_descent = unsafe { self.compare(order[left], order[right]) } > 0;
                // With a branch the processor overlaps the rows' cache misses. Without one, a local sort took twice as long.
                if is_descent {
                    spare[merged] = order[right];
                    right += 1;
                    self.warm(order.get(right + WARMED_ROWS));
                } else {
                    spare[merged] = order[left];
                    left += 1;
                    self.warm(order.get(left + WARMED_ROWS));
                }
                merged += 1;
            }
        }
        // What is left of the right side is in its place already.
        order.copy_within(left..middle, merged);
        order[..merged].copy_from_slice(&spare[..merged]);
    }

    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_possible_wrap,
        reason = "the rest of the register is undefined"
    )]
    unsafe fn compare(&self, one: usize, other: usize) -> c_int {
        let [one, other] = [one, other].map(|number| self.rows.at(number).expose_provenance());
        // SAFETY: the comparator takes these.
        unsafe { call_program(one, other, self.comparator.data, self.comparator.function) as c_int }
    }

    /// Asks the processor for a row's first bytes. That never faults.
    fn warm(&self, number: Option<&usize>) {
        if let Some(&number) = number {
            // SAFETY: it reads nothing.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(self.rows.at(number).cast()) };
        }
    }

    /// Has the pages of the first few rows mapped if those are scattered, and returns how many rows those are.
    #[inline(never)]
    fn fetch_batch(&self, numbers: &[usize]) -> usize {
        let Some(cache) = self.rows.cache() else { return numbers.len() };
        let most_rows = (cache.budget_bytes() / BATCHES_IN_BUDGET / PAGE_BYTES).clamp(1, MAX_BATCH_ROWS);
        let batch = &numbers[..numbers.len().min(most_rows)];
        if self.is_sweep(batch) {
            return batch.len();
        }
        let starts = batch.iter().map(|&number| self.rows.at(number).addr());
        let ends_too = starts.flat_map(|start| [start, start + self.rows.width - 1]);
        Thread::current().inside(|| cache.require_pages(ends_too));
        batch.len()
    }

    /// Whether most of these rows lie near the one before, or all lie near each other. They are then only a few pages, and faults
    /// fetch whole lines ahead of them.
    fn is_sweep(&self, numbers: &[usize]) -> bool {
        let span_rows = numbers.iter().max().zip(numbers.iter().min()).map_or(0, |(last, first)| last - first);
        if span_rows * self.rows.width < numbers.len() * PAGE_BYTES / 4 {
            return true;
        }
        let leaps = numbers.windows(2).filter(|pair| pair[0].abs_diff(pair[1]) * self.rows.width > NEAR_BYTES);
        leaps.count() < numbers.len() / 4
    }
}
