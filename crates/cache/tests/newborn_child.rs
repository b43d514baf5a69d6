//! A forked child has no userfaultfd at first, so the kernel may fill its missing pages with zeros to make a huge one. The child must
//! keep none of those, even if it has no `/proc`, or if another thread had the line locked at the fork.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_cache::Cache;
use support::{Far, resident_pages};

const LINES: usize = 64;
const LINE_PAGES: usize = LINE_BYTES / PAGE_BYTES;
const PAGE_WORDS: usize = PAGE_BYTES / 8;
const FORKS: usize = 15;
const WRITERS: usize = 4;

/// The child's whole life. Says whether it is left with a page of zeros.
fn keeps_zeros(cache: &Cache, far: &Far, has_proc: bool) -> bool {
    // Like khugepaged, it takes only lines that have a page.
    for line in far.lines().filter(|&line| resident_pages(line).next().is_some()) {
        // SAFETY: the advice changes no page that is there.
        unsafe { libc::madvise(line as *mut _, LINE_BYTES, libc::MADV_COLLAPSE) };
    }
    if !has_proc {
        // SAFETY: the kernel only reads the limit.
        unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &libc::rlimit { rlim_cur: 0, rlim_max: 0 }) };
    }
    cache.forks.unmap_premature_pages(false, drop);
    far.lines().flat_map(resident_pages).any(|page| far.words()[(page - far.range().start) / 8].load(Relaxed) == 0)
}

/// Forks as a job does, and returns the child's status.
fn status_of_child(cache: &Cache, child: impl FnOnce() -> bool) -> i32 {
    cache.forks.begin_fork();
    cache.forks.freeze();
    let (fork, lines) = cache.forks.take_snapshot();
    lines.for_each(drop);
    // SAFETY: the child takes no lock.
    let id = unsafe { libc::fork() };
    if id == 0 {
        // SAFETY: it takes no pointer.
        unsafe { libc::_exit(child().into()) };
    }
    cache.forks.end_fork();
    cache.forks.release(fork);
    let mut status = -1;
    // SAFETY: it only fills in the status.
    unsafe { libc::waitpid(id, &raw mut status, 0) };
    status
}

#[test]
fn a_newborn_child_keeps_no_page_that_a_collapse_has_zeroed() {
    let cache = support::start(48 << 20);
    let far = Far::new(cache, LINES);
    far.words().iter().step_by(PAGE_WORDS).for_each(|word| word.store(1, Relaxed));
    let is_done = AtomicBool::new(false);
    let write_at_random = |mut state: usize| {
        while !is_done.load(Relaxed) {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            // Only a part of each line, so that it stays split.
            let page = (state >> 32) % LINES * LINE_PAGES + (state >> 48) % (LINE_PAGES / 2);
            far.words()[page * PAGE_WORDS].store(1, Relaxed);
        }
    };
    let statuses = std::thread::scope(|scope| {
        for seed in 0..WRITERS {
            scope.spawn(move || write_at_random(seed));
        }
        let statuses = [true, false].map(|has_proc| {
            Vec::from_iter((0..FORKS).map(|_| status_of_child(cache, || keeps_zeros(cache, &far, has_proc))))
        });
        is_done.store(true, Relaxed);
        statuses
    });
    assert_eq!(statuses.map(|all| all.iter().filter(|&&status| status != 0).count()), [0, 0], "with and without /proc");
}
