//! glibc's `qsort`, written again so that it uses sectors, and a twin can run ahead of it.
//!
//! `build.rs` compiles this file to LLVM IR, and `src/qsort.rs` gives each such call a copy of its own.
//!
//! **Invariant: the same pairs of elements are compared as by glibc,** only in another order. So the result is glibc's even if the
//! comparator is no order. Each argument points into the array, which holds every element whenever the comparator runs.
//! An exception or a `longjmp` passes through these frames, and leaks the buffer as it does glibc's.

#![no_std]
#![allow(unsafe_op_in_unsafe_fn)]

use core::mem::transmute;
use core::ptr::copy_nonoverlapping;

/// What so many elements point to stays in the shared cache while they are sorted.
const BLOCK_ELEMENTS: usize = 2048;

type Address = *const ();
type Compare = unsafe extern "C-unwind" fn(*mut u8, *mut u8) -> i32;
type CompareWithData = unsafe extern "C-unwind" fn(*mut u8, *mut u8, Address) -> i32;

unsafe extern "C" {
    fn farside_qsort_is_left_to_caller(count: usize, width: usize, library: Address) -> bool;
    fn malloc(bytes: usize) -> *mut u8;
    fn free(block: *mut u8);
    fn __errno_location() -> *mut i32;
}

/// False if the array is still to be sorted by the `library`, which is `qsort_r` if it `has_data`. One of over `most_bytes` is.
#[unsafe(export_name = "stand_in.qsort")]
#[inline(never)]
pub unsafe extern "C-unwind" fn sort(
    array: *mut u8,
    count: usize,
    width: usize,
    compare: Address,
    data: Address,
    has_data: usize,
    library: Address,
    most_bytes: usize,
) -> bool {
    if count < 2 || count.wrapping_mul(width) > most_bytes || !farside_qsort_is_left_to_caller(count, width, library) {
        return false;
    }
    let (errno, buffer) = (__errno_location().read_volatile(), malloc(count * width));
    __errno_location().write_volatile(errno);
    if buffer.is_null() {
        return false;
    }
    let levels = halvings(count.div_ceil(BLOCK_ELEMENTS));
    for block in 0_usize..1 << levels {
        let (first, length) = part(count, levels, block);
        sort_block(array.add(first * width), length, buffer, width, compare, data, has_data);
        for up in 0..block.trailing_ones() {
            let (first, length) = part(count, levels - up - 1, block >> (up + 1));
            merge_blocks(array.add(first * width), length, buffer, width, compare, data, has_data);
        }
    }
    free(buffer);
    true
}

/// How often so many must be halved until no part has more than one.
#[inline(always)]
fn halvings(count: usize) -> u32 {
    usize::BITS - (count - 1).leading_zeros()
}

/// The first element and the length of one of the parts into which glibc cuts `count` elements by halving them so often.
#[inline(always)]
fn part(count: usize, levels: u32, index: usize) -> (usize, usize) {
    (0..levels).rev().fold((0, count), |(first, length), level| match index >> level & 1 {
        0 => (first, length / 2),
        _ => (first + length / 2, length - length / 2),
    })
}

/// It goes level by level, so that one short loop comes to all of the keys.
#[unsafe(export_name = "stand_in.qsort.sort_block")]
#[inline(never)]
pub unsafe extern "C-unwind" fn sort_block(
    block: *mut u8,
    count: usize,
    buffer: *mut u8,
    width: usize,
    compare: Address,
    data: Address,
    has_data: usize,
) {
    for levels in (0..halvings(count)).rev() {
        let mut start = block;
        for index in 0..1_u16 << levels {
            // Each halving rounds down for the left half, and up for the right.
            let length = (count + (usize::from(index.reverse_bits()) >> (u16::BITS - levels))) >> levels;
            merge(start, length, buffer, width, compare, data, has_data);
            start = start.add(length * width);
        }
    }
}

/// The long merges have a loop of their own, and so a plan and a governor of their own.
#[unsafe(export_name = "stand_in.qsort.merge_blocks")]
#[inline(never)]
pub unsafe extern "C-unwind" fn merge_blocks(
    start: *mut u8,
    count: usize,
    buffer: *mut u8,
    width: usize,
    compare: Address,
    data: Address,
    has_data: usize,
) {
    merge(start, count, buffer, width, compare, data, has_data);
}

/// Merges the two halves of so many elements.
#[inline(always)]
unsafe fn merge(
    start: *mut u8,
    count: usize,
    buffer: *mut u8,
    width: usize,
    compare: Address,
    data: Address,
    has_data: usize,
) {
    let (middle, end) = (start.add(count / 2 * width), start.add(count * width));
    let (mut left, mut right, mut to) = (start, middle, buffer);
    while left < middle && right < end {
        let order = match has_data {
            0 => transmute::<Address, Compare>(compare)(left, right),
            _ => transmute::<Address, CompareWithData>(compare)(left, right, data),
        };
        let (from, step) = if order > 0 { (right, width) } else { (left, 0) };
        copy_nonoverlapping(from, to, width);
        (left, right, to) = (left.add(width - step), right.add(step), to.add(width));
    }
    if right != middle {
        copy_nonoverlapping(left, to, middle.offset_from_unsigned(left));
        copy_nonoverlapping(buffer, start, right.offset_from_unsigned(start));
    }
}
