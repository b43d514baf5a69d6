//! A line's pages come and go by the run. The counters are the process's, so this is one test in stages.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_cache::{Cache, Home, Intent};
use support::{Far, signal_lenders};

const PAGES: usize = LINE_BYTES / PAGE_BYTES;

fn word(far: &Far, page: usize) -> &AtomicU64 {
    &far.words()[page * PAGE_BYTES / 8]
}

/// A line of ones, which has been written back and is still in its frame.
fn saved_line(cache: &'static Cache) -> Far {
    let far = Far::new(cache, 1);
    (0..PAGES).for_each(|page| word(&far, page).store(1, Relaxed));
    cache.sync().unwrap();
    far
}

#[test]
fn a_line_moves_by_the_run() {
    let cache = support::start_with(64 << 20, |config| config.unreachable_timeout = Duration::from_secs(5));
    let _too_large_to_fit = Far::new(cache, 64);
    // It needs a thread without habits, and a new one may share this one's.
    a_line_that_is_used_at_random_comes_back_whole(cache);
    a_store_to_a_line_that_has_just_left_takes_back_one_run(cache);
    zeros_cross_the_network_in_neither_direction(cache);
    for fails in [false, true] {
        other_pages_are_freed_and_written_during_a_write_back(cache, fails);
    }
}

fn a_store_to_a_line_that_has_just_left_takes_back_one_run(cache: &'static Cache) {
    let far = saved_line(cache);
    let before = cache.stats();
    word(&far, 100).store(2, Relaxed);
    assert_eq!(word(&far, 400).load(Relaxed), 1);
    cache.sync().unwrap();
    let after = cache.stats();
    assert_eq!(after.fetched_bytes, before.fetched_bytes);
    assert!((1..=LINE_BYTES as u64 / 8).contains(&((after.written_bytes - before.written_bytes) / 2)));
    assert!((0..PAGES).all(|page| word(&far, page).load(Relaxed) == if page == 100 { 2 } else { 1 }));
}

fn zeros_cross_the_network_in_neither_direction(cache: &'static Cache) {
    let far = saved_line(cache);
    let line = far.range().start;
    let save = |value| {
        let before = cache.stats().written_bytes;
        cache.pager.require(line, Intent::Write);
        (1..PAGES).for_each(|page| word(&far, page).store(value, Relaxed));
        cache.sync().unwrap();
        (cache.stats().written_bytes - before) / 2 / PAGE_BYTES as u64
    };
    assert_eq!([0, 0, 5, 0].map(save), [512, 1, 512, 512]);
    // That also takes the line out of its frame.
    assert_eq!(cache.space.punch(line..line + PAGE_BYTES), []);
    let before = cache.stats().fetched_bytes;
    assert!((0..PAGES).all(|page| word(&far, page).load(Relaxed) == 0));
    assert_eq!(cache.stats().fetched_bytes, before);
}

fn a_line_that_is_used_at_random_comes_back_whole(cache: &'static Cache) {
    let far = saved_line(cache);
    let pages = [40, 300, 170, 420, 100].into_iter();
    pages.clone().for_each(|page| word(&far, page).store(2, Relaxed));
    assert_eq!(cache.home(far.range().start), Home::Mapped);
    assert!((0..PAGES).all(|page| word(&far, page).load(Relaxed) == 1 + u64::from(pages.clone().any(|it| it == page))));
}

fn other_pages_are_freed_and_written_during_a_write_back(cache: &'static Cache, fails: bool) {
    const FREED: Range<usize> = 300..400;
    let far = saved_line(cache);
    let address = |page| far.range().start + page * PAGE_BYTES;
    word(&far, 100).store(2, Relaxed);

    signal_lenders(libc::SIGSTOP);
    let sync = std::thread::spawn(|| cache.sync());
    while !cache.lines.mapped_around(address(100)).is_empty() && !sync.is_finished() {
        std::thread::yield_now();
    }
    // No lender answers, so neither of these has waited for the write-back.
    let unfreed = cache.space.punch(address(FREED.start)..address(FREED.end));
    word(&far, 350).store(3, Relaxed);
    while fails && !sync.is_finished() {
        std::thread::sleep(Duration::from_millis(10));
    }
    signal_lenders(libc::SIGCONT);
    assert!(sync.join().unwrap().is_err() || !fails);
    assert_eq!(unfreed, []);

    let expected = |page| match page {
        100 => 2,
        350 => 3,
        _ => u64::from(!FREED.contains(&page)),
    };
    assert_eq!([100, 350].map(|page| word(&far, page).load(Relaxed)), [2, 3]);
    while cache.sync().is_err() {}
    (0..PAGES).for_each(|page| assert_eq!(word(&far, page).load(Relaxed), expected(page), "page {page}"));
}
