//! Without huge pages, a line that is only read is dropped unchecked. No change to it may be lost by that.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_cache::{Cache, Config, Intent};
use support::Far;

const LINES: usize = 96;
const LINE_WORDS: usize = LINE_BYTES / 8;
const PAGE_WORDS: usize = PAGE_BYTES / 8;

#[test]
fn lines_that_are_copied_in_for_reading_lose_no_change() {
    let cache = Cache::start(Config { huge_pages: false, ..Config::new(64 << 20) }, support::store(|_| ())).unwrap();
    let far = Far::new(cache, LINES);
    far.words().iter().step_by(PAGE_WORDS).for_each(|word| word.store(1, Relaxed));
    cache.sync().unwrap();

    let written_bytes = cache.stats().written_bytes;
    assert_eq!(sum(&far), LINES * LINE_WORDS / PAGE_WORDS);
    cache.sync().unwrap();
    assert_eq!(cache.stats().written_bytes, written_bytes, "lines that were only read have been written");

    stores_that_race_with_the_copy_are_kept(cache, &far);
    a_page_that_is_dropped_unseen_stays_zeros(cache, &far);
}

/// It pushes every line out.
fn sum(far: &Far) -> usize {
    far.words().iter().step_by(PAGE_WORDS).map(|word| usize::try_from(word.load(Relaxed)).unwrap()).sum()
}

fn stores_that_race_with_the_copy_are_kept(cache: &'static Cache, far: &Far) {
    let (before, arriving, is_done) = (sum(far), AtomicUsize::new(0), AtomicBool::new(false));
    let stores = std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut stores = 0;
            while !is_done.load(Relaxed) {
                far.words()[arriving.load(Relaxed) * LINE_WORDS].fetch_add(1, Relaxed);
                stores += 1;
            }
            stores
        });
        for (index, line) in far.lines().enumerate() {
            cache.pager.prefetch(line, Intent::Read);
            arriving.store(index, Relaxed);
            cache.pager.require(line, Intent::Read);
        }
        is_done.store(true, Relaxed);
        writer.join().unwrap()
    });
    assert_eq!(sum(far), before + stores);
}

fn a_page_that_is_dropped_unseen_stays_zeros(cache: &'static Cache, far: &Far) {
    let (before, line) = (sum(far), far.range().start);
    cache.pager.require(line, Intent::Read);
    // SAFETY: the page is this test's.
    assert_eq!(unsafe { libc::madvise((line + PAGE_BYTES) as *mut _, PAGE_BYTES, libc::MADV_DONTNEED) }, 0);
    for other in far.lines().skip(1) {
        cache.pager.require(other, Intent::Read);
    }
    assert_eq!(sum(far), before - 1);
}
