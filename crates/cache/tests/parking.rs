//! Dirty lines that faults have pushed out wait before they are sent. The counters are the process's, so this is one test in stages.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_cache::{Cache, Home};
use support::Far;

const BUDGET_BYTES: usize = 192 << 20;
const LINES: usize = BUDGET_BYTES / LINE_BYTES * 5 / 4;

fn pages(far: &Far) -> impl DoubleEndedIterator<Item = &AtomicU64> {
    far.words().iter().step_by(PAGE_BYTES / 8)
}

/// More lines of ones than fit.
fn filled(cache: &'static Cache) -> Far {
    let far = Far::new(cache, LINES);
    pages(&far).for_each(|word| word.store(1, Relaxed));
    far
}

#[test]
fn parked_lines_come_back_and_are_not_missed() {
    let cache = support::start(BUDGET_BYTES);
    // A thread that has to wait for room sends them early.
    assert!((0..50).any(|_| a_line_that_has_just_left_comes_back_whole(cache)));
    a_sync_saves_them(cache);
    a_child_reads_them_as_they_were(cache);
}

fn a_line_that_has_just_left_comes_back_whole(cache: &'static Cache) -> bool {
    let far = filled(cache);
    let (index, line) = far.lines().enumerate().filter(|&(_, line)| cache.home(line) != Home::Mapped).last().unwrap();
    assert_eq!(far.words()[(index * LINE_BYTES + 100 * PAGE_BYTES) / 8].load(Relaxed), 1);
    cache.home(line) == Home::Mapped
}

fn a_sync_saves_them(cache: &'static Cache) {
    let far = filled(cache);
    // With nothing else to send, the sync never waits for its window.
    far.lines()
        .filter(|&line| cache.home(line) == Home::Mapped)
        .for_each(|line| cache.space.discard(line..line + LINE_BYTES));
    cache.sync().unwrap();
    assert!(far.lines().all(|line| cache.home(line) != Home::Unsettled));
}

fn a_child_reads_them_as_they_were(cache: &'static Cache) {
    let far = filled(cache);
    let missed: Vec<_> = far.lines().filter(|&line| cache.home(line) != Home::Mapped).collect();
    let (fork, time) = (cache.forks.begin_fork(), cache.forks.time());
    cache.forks.end_fork();
    pages(&far).rev().for_each(|word| word.store(2, Relaxed));
    for line in missed {
        let mut page = vec![0; PAGE_BYTES];
        cache.forks.read(time, line, &mut page);
        assert_eq!(page[0], 1);
    }
    cache.forks.release(fork);
    assert!(pages(&far).all(|word| word.load(Relaxed) == 2));
}
