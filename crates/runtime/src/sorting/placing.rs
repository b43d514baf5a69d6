//! Moves rows to their places, in no more memory, and by sweeps: rows change halves until the parts fit, and only then go at random.
//!
//! A row that is in its place is never written, as it is not by glibc.

use std::ptr;

use farside_abi::LINE_BYTES;

use super::Rows;

/// A part that is rearranged at random takes this share of the budget, which other threads may be sorting in too.
const PARTS_IN_BUDGET: usize = 32;
const MIN_PART_BYTES: usize = LINE_BYTES / 2;

/// Brings the row whose number is `order[n]` to the place `n`. `spare` is as long, and both are overwritten.
///
/// # Safety
/// `order` has the number of each of the rows once.
pub(super) unsafe fn rearrange(rows: Rows, order: &mut [usize], spare: &mut [usize]) {
    let part_bytes =
        rows.cache().map_or(usize::MAX, |cache| (cache.budget_bytes() / PARTS_IN_BUDGET).max(MIN_PART_BYTES));
    // Each place goes to the number of its row. So `spare` then has each row's place.
    for (place, number) in spare.iter_mut().enumerate() {
        *number = place;
    }
    let places = Rows { start: spare.as_mut_ptr().cast(), width: size_of::<usize>() };
    // SAFETY: each list has every number once, and there are so many rows.
    unsafe {
        send_home(places, 0, order, part_bytes);
        send_home(rows, 0, spare, part_bytes);
    }
}

/// Moves the row `first + n` to `homes[n]`.
///
/// # Safety
/// `homes` has each number from `first` on once, and those are rows of the array.
unsafe fn send_home(rows: Rows, first: usize, homes: &mut [usize], part_bytes: usize) {
    let swap = |homes: &mut [usize], one: usize, other: usize| {
        debug_assert_ne!(one, other);
        homes.swap(one, other);
        // SAFETY: these are two rows of the array.
        unsafe { ptr::swap_nonoverlapping(rows.at(first + one), rows.at(first + other), rows.width) };
    };
    if homes.len() * (rows.width + size_of::<usize>()) <= part_bytes {
        for at in 0..homes.len() {
            while homes[at] != first + at {
                let home = homes[at] - first;
                swap(homes, at, home);
            }
        }
        return;
    }

    // As many rows must go up as down.
    let middle = homes.len() / 2;
    let mut upper = middle;
    for lower in 0..middle {
        if homes[lower] >= first + middle {
            while homes[upper] >= first + middle {
                upper += 1;
            }
            swap(homes, lower, upper);
        }
    }
    let (lower_homes, upper_homes) = homes.split_at_mut(middle);
    // SAFETY: each half now has its own numbers.
    unsafe {
        send_home(rows, first, lower_homes, part_bytes);
        send_home(rows, first + middle, upper_homes, part_bytes);
    }
}
