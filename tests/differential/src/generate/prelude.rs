// The start of every generated Rust program. prelude.c has the same names.
#![allow(warnings, arithmetic_overflow)]

use std::collections::HashMap;
use std::sync::atomic::{Ordering::*, *};

extern "C" {
    static flags: *mut u64;
    fn strcmp(left: *mut u8, right: *mut u8) -> i32;
    fn strncmp(left: *mut u8, right: *mut u8, bytes: usize) -> i32;
    fn start();
    fn evict();
    fn lock();
    fn unlock();
    fn meet();
    fn make(array: u64, bytes: u64, seed: u64);
    fn relocate(array: u64);
    fn bind_view(view: u64, array: u64);
    fn digest(array: u64);
    fn peek(from: *const u8, bytes: u64) -> u64;
    fn poke(to: *mut u8, bytes: u64, value: u64);
    fn run(number: u64, body: unsafe extern "C" fn(u64, *mut *mut u8, u64) -> u64, threads: u64);
}

fn mix(x: u64) -> u64 { (x ^ x >> 31) * 0xd6e8feb86659fd93 >> 11 }
fn below(x: u64, limit: u64) -> u64 { (x as u128 * limit as u128 >> 64) as u64 }
unsafe fn copy(to: *mut u8, from: *mut u8, bytes: u64) { to.copy_from(from, bytes as usize) }
unsafe fn set(to: *mut u8, value: u64, bytes: u64) { to.write_bytes(value as u8, bytes as usize) }
unsafe fn load_word(from: *mut u8) -> u64 { from.cast::<u64>().read_unaligned() }
unsafe fn store_word(to: *mut u8, word: u64) { to.cast::<u64>().write_unaligned(word) }
fn pointer(address: u64) -> *mut u8 { address as *mut u8 }
unsafe fn text_length(text: *mut u8) -> u64 { std::ffi::CStr::from_ptr(text.cast()).count_bytes() as u64 }
fn order_of(sign: i32) -> u64 { if sign == 0 { 1 } else if sign < 0 { 7 } else { 4 } }
unsafe fn order_of_texts(left: *mut u8, right: *mut u8) -> u64 { order_of(strcmp(left, right)) }
unsafe fn order_of_starts(left: *mut u8, right: *mut u8, bytes: u64) -> u64 { order_of(strncmp(left, right, bytes as usize)) }
fn bail() { std::panic::resume_unwind(Box::new(())) }

unsafe fn differs(left: *mut u8, right: *mut u8, bytes: u64) -> u64 {
    let slice = |start| std::slice::from_raw_parts(start, bytes as usize);
    (slice(left) != slice(right)) as u64
}

// Synchronisation that the pass can see into.
static SPIN_WORD: AtomicU64 = AtomicU64::new(0);
static ARRIVALS: [AtomicU64; 64] = [const { AtomicU64::new(0) }; 64];

fn spin_while(is_waiting: impl Fn() -> bool) {
    for tries in (1u64..).take_while(|_| is_waiting()) {
        if tries % 64 == 0 { std::thread::yield_now() }
    }
}

fn spin_lock() { spin_while(|| SPIN_WORD.swap(1, Acquire) != 0) }
fn spin_unlock() { SPIN_WORD.store(0, Release) }

fn spin_meet(phase: u64, expected: u64) {
    ARRIVALS[phase as usize].fetch_add(1, Release);
    spin_while(|| ARRIVALS[phase as usize].load(Acquire) < expected)
}

fn fenced_meet(phase: u64, expected: u64) {
    fence(Release);
    ARRIVALS[phase as usize].fetch_add(1, Relaxed);
    spin_while(|| ARRIVALS[phase as usize].load(Relaxed) < expected);
    fence(Acquire)
}

// Each thread raises a flag of its own, in far memory, with a relaxed store that must not wait in a buffer.
unsafe fn flag_meet(phase: u64, thread: u64, threads: u64, round: u64) {
    let flag = |thread| AtomicU64::from_ptr(flags.add((phase * 4096 + thread) as usize));
    fence(Release);
    flag(thread).store(round + 1, Relaxed);
    (0..threads).for_each(|other| spin_while(|| flag(other).load(Acquire) <= round))
}

// A thread's own containers, which grow and move in the middle of loops, and are dropped by unwinding.
struct Own { log: Vec<u64>, table: HashMap<u64, u64>, list: Vec<Box<u64>> }

fn open_own(length: u64) -> Own { Own { log: vec![0; length as usize], table: HashMap::new(), list: Vec::new() } }
fn append(own: &mut Own, value: u64) { own.log.push(value) }
fn recall(own: &mut Own, at: u64) -> u64 { own.log[at as usize % own.log.len()] }
fn stack(own: &mut Own, value: u64) { own.list.push(Box::new(value)) }
fn unstack(own: &mut Own) -> u64 { own.list.pop().map_or(0, |value| *value) }

fn tally(own: &mut Own, key: u64, value: u64) -> u64 {
    let total = own.table.entry(key).or_insert(0);
    *total += value;
    *total
}

unsafe fn close_own(own: &mut Own) -> u64 {
    let sum = peek(own.log.as_ptr().cast(), own.log.len() as u64 * 8);
    own.list.drain(..).rev().fold(sum, |sum, value| sum * 3 + *value) + own.table.len() as u64
}

// A long list in no order, which is summed, turned round, and freed.
struct Node { next: *mut Node, value: u64 }

#[inline(always)]
unsafe fn wander(count: u64, seed: u64) -> u64 {
    let (mut nodes, mut first, mut turned) = (Vec::new(), std::ptr::null_mut(), std::ptr::null_mut::<Node>());
    for at in 0..count {
        nodes.push(Box::into_raw(Box::new(Node { next: first, value: 0 })));
        nodes.swap(at as usize, (mix(seed + at) % (at + 1)) as usize);
    }
    for (at, &node) in (1..).zip(&nodes) { *node = Node { next: first, value: mix(at) }; first = node; }
    let (mut sum, mut node) = (0, first);
    evict();
    while !node.is_null() { sum = sum * 3 + (*nodes[((*node).value % count) as usize]).value; node = (*node).next; }
    while !first.is_null() { let next = (*first).next; *first = Node { next: turned, value: (*first).value ^ sum }; sum += 1; turned = first; first = next; }
    evict();
    while !turned.is_null() { let node = Box::from_raw(turned); sum = sum * 5 + node.value; turned = node.next; }
    sum
}

// Counters that all threads add to, each beside its own mutex. `digest_counters` prints them.
#[repr(C)]
struct Counter { mutex: [u64; 5], count: u64, unused: u64 }

unsafe extern "C" {
    static counters: *mut Counter;
    fn pthread_mutex_lock(mutex: *mut [u64; 5]) -> i32;
    fn pthread_mutex_unlock(mutex: *mut [u64; 5]) -> i32;
    fn digest_counters();
}

unsafe fn count_under_locks(count: u64, seed: u64) {
    for at in 0..count {
        let counter = counters.add((mix(seed + at) % if at % 4 == 0 { 3 } else { 50000 }) as usize);
        pthread_mutex_lock(&raw mut (*counter).mutex);
        (*counter).count += at;
        pthread_mutex_unlock(&raw mut (*counter).mutex);
    }
}

// Keys of the rows in `hazards.c`. None has an effect on a harmless row.
unsafe extern "C" {
    static harmless: [u8; 4096];
    fn watch(how: u64);
    fn make_hazards(has_guards: u64);
    fn harmful_rows(kind: u64) -> u64;
    fn await_flag(body: unsafe extern "C" fn(u64, *mut *mut u8, u64) -> u64, offset: u64);
}

unsafe fn is_harmless(row: u64) -> bool { harmless.as_ptr().add(row as usize).read_volatile() != 0 }
fn real_quotient(row: u64) -> u64 { (1024.0 / f64::from_bits(row)).to_bits() }
fn long_real_quotient(row: u64) -> u64 { (1024.0 / f64::from_bits(row) * 3.0).to_bits() }
fn real_remainder(row: u64) -> u64 { (1003.0 % f64::from_bits(row)).to_bits() }
fn quotient(row: u64) -> u64 { (i64::MIN / row as i64) as u64 + 1003 % row }
unsafe fn follow(row: u64) -> u64 { load_word(pointer(row)) }

fn collatz_steps(mut row: u64) -> u64 {
    let mut steps = 0;
    while row != 1 { row = if row % 2 == 1 { 3 * row + 1 } else { row / 2 }; steps += 1; }
    steps
}

