//! The loops that lock, allocate or wait as they go. Each has a twin in `client.c`, where its purpose is given.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Barrier, Mutex};
use std::time::Duration;

use crate::THREADS;
use crate::operations::{Answer, FIELDS, ODD, Row, Span, Worker, mix};

const STRIPES: usize = 64;
const GROUPS: usize = 256;
const BATCH: usize = 256;
const TURN: usize = 4 * BATCH;

static BARRIER: Barrier = Barrier::new(THREADS);

unsafe extern "C" {
    fn pthread_mutex_init(mutex: *const Row, attributes: *const u8) -> i32;
    fn pthread_mutex_lock(mutex: *const Row) -> i32;
    fn pthread_mutex_unlock(mutex: *const Row) -> i32;
}

fn bumped(answer: &mut Answer, s: Span, row: usize, word: u64) -> u64 {
    answer.bad += u64::from(s.position(word) != row * FIELDS + s.field);
    word.wrapping_add(ODD)
}

pub fn bump_locked(s: Span, worker: &mut Worker) -> Answer {
    static LOCKS: [Mutex<()>; STRIPES] = [const { Mutex::new(()) }; STRIPES];
    let mut answer = Answer::default();
    for row in worker.shuffle_picks(s).iter().map(|&row| row as usize) {
        let _held = LOCKS[row % STRIPES].lock().unwrap();
        s.cell(row).set(bumped(&mut answer, s, row, s.cell(row).get()));
    }
    answer
}

pub fn bump_cas(s: Span, worker: &mut Worker) -> Answer {
    let mut answer = Answer::default();
    for row in worker.shuffle_picks(s).iter().map(|&row| row as usize) {
        // SAFETY: the cell is aligned, and in this round every thread uses it atomically.
        let cell = unsafe { AtomicU64::from_ptr(s.cell(row).as_ptr()) };
        let mut word = cell.load(Ordering::Acquire);
        while let Err(newer) =
            cell.compare_exchange_weak(word, bumped(&mut answer, s, row, word), Ordering::AcqRel, Ordering::Acquire)
        {
            word = newer;
        }
    }
    answer
}

pub fn regroup(s: Span, worker: &mut Worker) -> Answer {
    let mut answer = Answer::default();
    let mut groups = [const { Vec::new() }; GROUPS];
    for row in worker.shuffle_picks(s).iter().map(|&row| row as usize) {
        let word = s.cell(row).get().wrapping_add(ODD);
        s.cell(row).set(word);
        let group = &mut groups[mix(row) % GROUPS];
        match group.try_reserve_exact(1) {
            Ok(()) => group.push((row, word)),
            Err(_) => s.see(&mut answer, row, s.field, word),
        }
    }
    groups.iter().flatten().for_each(|&(row, word)| s.see(&mut answer, row, s.field, word));
    answer
}

#[inline(never)]
fn read_batches(s: Span, index: Span, picks: &[u32], mut answer: Answer) -> Answer {
    let (mask, mut noted) = (index.rows.len().next_power_of_two() - 1, [0; BATCH]);
    for batch in picks.chunks(BATCH) {
        let mut found = 0;
        for &pick in batch {
            let entry = pick as usize & mask;
            let row = pick as usize - entry + index.position(index.cell(entry).get()) / FIELDS;
            if row < s.end {
                noted[found] = row;
                found += 1;
            }
        }
        noted[..found].iter().for_each(|&row| s.see(&mut answer, row, s.field, s.cell(row).get()));
    }
    answer
}

#[inline(never)]
pub fn select(s: Span, scratch: Span, thread: usize, worker: &mut Worker) -> Answer {
    let mut answer = Answer::default();
    let index = Span { field: (s.field + 1) % FIELDS, ..if scratch.rows.is_empty() { s } else { scratch } };
    for (turn, picks) in worker.shuffle_picks(Span { version: 0, ..s }).chunks(TURN).enumerate() {
        BARRIER.wait();
        if turn % THREADS == thread {
            picks.iter().map(|&row| s.cell(row as usize)).for_each(|cell| cell.set(cell.get().wrapping_add(ODD)));
        }
        BARRIER.wait();
        answer = read_batches(s, index, picks, answer);
    }
    answer
}

#[inline(never)]
pub fn bump_latched(s: Span, thread: usize, worker: &mut Worker) -> Answer {
    let mut answer = Answer::default();
    let rows = worker.shuffle_picks(s).iter().map(|&row| row as usize);
    if thread == 0 {
        for row in rows.clone() {
            // SAFETY: a mutex fits in a row's first five fields, which nothing else uses before the last barrier.
            unsafe { pthread_mutex_init(&s.rows[row], std::ptr::null()) };
        }
    }
    BARRIER.wait();
    for row in rows {
        // SAFETY: the mutex was made before the barrier.
        unsafe { pthread_mutex_lock(&s.rows[row]) };
        s.cell(row).set(bumped(&mut answer, s, row, s.cell(row).get()));
        // SAFETY: this thread holds it.
        unsafe { pthread_mutex_unlock(&s.rows[row]) };
    }
    BARRIER.wait();
    answer
}

/// Unlike its twin's, the followers' loads are atomic.
#[inline(never)]
pub fn follow(s: Span, thread: usize, worker: &mut Worker) -> Answer {
    static PROGRESS: AtomicUsize = AtomicUsize::new(0);
    // SAFETY: the cell is aligned, and in this round every thread uses it atomically.
    let cell = |row: u32| unsafe { AtomicU64::from_ptr(s.cell(row as usize).as_ptr()) };
    let mut answer = Answer::default();
    let picks = worker.shuffle_picks(Span { version: 0, ..s });
    if thread == 0 {
        PROGRESS.store(0, Ordering::Relaxed);
        BARRIER.wait();
        for (i, &row) in picks.iter().enumerate() {
            let word = cell(row).fetch_add(ODD, Ordering::Relaxed).wrapping_add(ODD);
            PROGRESS.store(i + 1, Ordering::Release);
            s.see(&mut answer, row as usize, s.field, word);
        }
        return answer;
    }
    BARRIER.wait();
    let mut done = 0;
    while done < picks.len() {
        let ready = PROGRESS.load(Ordering::Acquire);
        if ready == done {
            std::thread::sleep(Duration::from_millis(1));
        }
        for &row in &picks[done..ready] {
            s.see(&mut answer, row as usize, s.field, cell(row).load(Ordering::Relaxed));
        }
        done = ready;
    }
    answer
}
