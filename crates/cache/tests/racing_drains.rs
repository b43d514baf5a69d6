//! Threads drain to the same bytes at the same time. Any of them may win, but the same one must win in both copies.

#[expect(dead_code, reason = "it measures no memory")]
mod support;

use std::sync::{Barrier, LazyLock};
use std::thread;

use farside_abi::LINE_BYTES;
use farside_cache::{Cache, Class, Op, Ticket};
use support::Far;

const BUDGET_BYTES: usize = 64 << 20;
const THREADS: u8 = 4;
const ROUNDS: usize = 150;
/// A thread writes this many cells in a round, from a cell of its own choice on.
const CELLS: u32 = 64;
const CELL_BYTES: u32 = 8;
const RACED_BYTES: usize = (2 * CELLS * CELL_BYTES) as usize;

static CACHE: LazyLock<&Cache> = LazyLock::new(|| support::start(BUDGET_BYTES));

/// Stores `value` to cells near the start of `line`, by a drain of a random kind.
fn drain(line: usize, value: u8) {
    let (slab, start) = CACHE.place(line).unwrap();
    let offset = start + fastrand::u32(..CELLS) * CELL_BYTES;
    let mut offsets: Vec<_> = (0..CELLS).map(|cell| offset + cell * CELL_BYTES).collect();
    fastrand::shuffle(&mut offsets);
    let bytes = [value; RACED_BYTES / 2];
    let (from, width) = (&raw const bytes[..], CELL_BYTES);
    let op = match fastrand::u8(..3) {
        0 => Op::Write { offset, from },
        1 => Op::WriteField { offset, stride: width, rows: CELLS, width, from, mask: None },
        _ => Op::Scatter { width, offsets: &raw const offsets[..], from, mask: None },
    };
    // SAFETY: the operation's memory outlives the request, which writes to that line only.
    unsafe { CACHE.pager.drain(CACHE.lane(), slab, &[line], op) }.expect("nothing maps the line").wait();
}

/// Each read goes to a copy of the store's choice.
fn read_from_a_copy(line: usize) -> [u8; RACED_BYTES] {
    let ((slab, offset), mut bytes) = (CACHE.place(line).unwrap(), [0; RACED_BYTES]);
    // SAFETY: `bytes` outlives the request.
    unsafe { CACHE.lane().read(slab, Class::Demand, Op::Read { offset, into: &raw mut bytes[..] }) }.wait();
    bytes
}

/// More than the budget, so that its lines start on the lenders.
fn far_object() -> Far {
    Far::new(*CACHE, 2 * BUDGET_BYTES / LINE_BYTES)
}

/// Has every thread do `work` on one line at the same time, in each round, and then compares the copies.
fn race(work: fn(usize, u8)) {
    let (far, start) = (far_object(), Barrier::new(THREADS.into()));
    let line = far.range().start;
    for round in 0..ROUNDS {
        thread::scope(|scope| {
            for value in 1..=THREADS {
                let start = &start;
                scope.spawn(move || {
                    start.wait();
                    work(line, value);
                });
            }
        });
        let first = read_from_a_copy(line);
        assert!((0..12).all(|_| read_from_a_copy(line) == first), "the copies differ after round {round}");
    }
}

#[test]
fn drains_that_race_leave_the_same_bytes_in_both_copies() {
    race(drain);
}

/// A thread's scatters are compared byte by byte only once it has met another's. About half of these pairs share a cell.
#[test]
fn sparse_scatters_that_race_leave_the_same_bytes_in_both_copies() {
    race(|line, value| {
        let (slab, start) = CACHE.place(line).unwrap();
        for number in 0..6 {
            let offsets = [(); 10].map(|()| start + fastrand::u32(..2 * CELLS) * CELL_BYTES);
            let bytes = [value + THREADS * number; 10 * CELL_BYTES as usize];
            let op = Op::Scatter {
                width: CELL_BYTES,
                offsets: &raw const offsets[..],
                from: &raw const bytes[..],
                mask: None,
            };
            // SAFETY: the operation's memory outlives the request, which writes to that line only.
            unsafe { CACHE.pager.drain(CACHE.lane(), slab, &[line], op) }.expect("nothing maps the line").wait();
        }
    });
}

/// Queues a write of one cell, which nobody sends yet.
fn queue(address: usize) -> Ticket {
    static CELL: [u8; CELL_BYTES as usize] = [1; _];
    let (slab, offset) = CACHE.place(address).unwrap();
    // SAFETY: `CELL` lasts, and the request writes to that line only.
    unsafe { CACHE.pager.drain(CACHE.lane(), slab, &[address], Op::Write { offset, from: &raw const CELL[..] }) }
        .unwrap()
}

#[test]
fn a_drain_waits_for_one_that_it_overlaps_although_the_other_thread_sleeps() {
    let far = far_object();
    let line = far.range().start;
    let (first, own) = (queue(line), CACHE.lane());
    thread::scope(|scope| {
        scope.spawn(|| {
            let second = queue(line + CELL_BYTES as usize - 1);
            // With few cores two threads may share a lane, whose writes are in order anyway.
            assert!(std::ptr::eq(own, CACHE.lane()) || first.is_done());
            second.wait();
        });
    });
}
