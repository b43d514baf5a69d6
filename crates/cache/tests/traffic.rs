//! What crosses the network, and what does not. The counters are the process's, so this is one test in stages.

mod support;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farside_abi::LINE_BYTES;
use farside_cache::{Cache, Home, Intent};
use support::Far;

const BUDGET_BYTES: usize = 128 << 20;
const LINES: usize = 256;
const BYTES: u64 = (LINES * LINE_BYTES) as u64;
const PAGE_WORDS: usize = 512;

/// What `work` fetched, wrote (counting one copy) and faulted.
#[derive(Debug, Default, PartialEq)]
struct Traffic {
    fetched_bytes: u64,
    written_bytes: u64,
    faults: u64,
}

fn traffic(cache: &Cache, work: impl FnOnce()) -> Traffic {
    let before = cache.stats();
    work();
    let after = cache.stats();
    Traffic {
        fetched_bytes: after.fetched_bytes - before.fetched_bytes,
        written_bytes: (after.written_bytes - before.written_bytes) / 2,
        faults: after.faults - before.faults,
    }
}

/// The first word of each page, with the value that it is given.
fn pages(far: &Far) -> impl DoubleEndedIterator<Item = (&AtomicU64, u64)> {
    far.words().iter().step_by(PAGE_WORDS).enumerate().map(|(page, word)| (word, page as u64 + 1))
}

fn fill(far: &Far) {
    pages(far).for_each(|(word, value)| word.store(value, Relaxed));
}

fn check((word, value): (&AtomicU64, u64)) {
    assert_eq!(word.load(Relaxed), value);
}

#[test]
fn only_what_must_move_does() {
    let cache = support::start(BUDGET_BYTES);
    let small = a_job_that_fits_is_left_to_the_kernel(cache);
    let far = Far::new(cache, LINES);
    assert!(!cache.is_roomy());
    fresh_memory_is_not_fetched_and_is_written_once(cache, &far);
    pages(&small).for_each(check);
    scans_come_in_lines_and_write_nothing(cache, &far);
    reserved_lines_wait_for_their_thread_and_leave_room_for_another(cache, &far);
    scattered_reads_come_in_pages(cache, &far);
    a_hinted_sweep_takes_no_fault(cache, &far);
    a_working_set_that_just_fits_comes_to_rest(cache, &far);
    cursors_in_more_lines_than_fit_come_to_rest(cache, &far);
    freed_memory_is_not_written(cache);
    a_sparse_object_is_not_written_whole(cache);
    holes_are_neither_fetched_nor_written(cache);
    assert!(support::peak_resident_bytes() <= BUDGET_BYTES);
}

fn a_job_that_fits_is_left_to_the_kernel(cache: &'static Cache) -> Far {
    let (small, untouched) = (Far::new(cache, 8), Far::new(cache, 8));
    assert!(cache.is_roomy());
    assert_eq!(traffic(cache, || fill(&small)), Traffic::default());
    assert_eq!(traffic(cache, || cache.sync().unwrap()).written_bytes, 8 * LINE_BYTES as u64);
    assert!(untouched.lines().all(|line| cache.home(line) == Home::Zero));
    assert_eq!(traffic(cache, || cache.sync().unwrap()), Traffic::default());
    small
}

fn fresh_memory_is_not_fetched_and_is_written_once(cache: &Cache, far: &Far) {
    let seen = traffic(cache, || {
        fill(far);
        cache.sync().unwrap();
    });
    assert_eq!((seen.fetched_bytes, seen.written_bytes), (0, BYTES));
}

fn scans_come_in_lines_and_write_nothing(cache: &Cache, far: &Far) {
    for seen in [traffic(cache, || pages(far).for_each(check)), traffic(cache, || pages(far).rev().for_each(check))] {
        assert!(seen.faults < 2 * LINES as u64 && seen.fetched_bytes < BYTES + BYTES / 8, "{seen:?}");
        assert_eq!(seen.written_bytes, 0);
    }
}

fn reserved_lines_wait_for_their_thread_and_leave_room_for_another(cache: &Cache, far: &Far) {
    let lines: Vec<usize> = far.lines().collect();
    let (others, unread) = lines.split_at(LINES / 2);
    let take_all = |lines: &[usize]| -> Vec<_> {
        let take = |&line: &usize| {
            Some((line, cache.pager.reserve(line))).filter(|_| cache.pager.prefetch(line, Intent::Read))
        };
        lines.iter().map_while(take).collect()
    };
    let first = take_all(unread);
    let second = std::thread::scope(|scope| scope.spawn(|| take_all(&unread[first.len()..])).join().unwrap());
    assert!(first.len() >= 2 && second.len() >= 2, "{} and {}", first.len(), second.len());

    // Long enough for a line that was merely prefetched to count as abandoned.
    std::thread::sleep(Duration::from_secs(1));
    others.iter().for_each(|&line| _ = cache.pager.require(line, Intent::Read));
    assert!(first.iter().chain(&second).all(|&(line, _)| !cache.pager.require(line, Intent::Read)));
}

fn scattered_reads_come_in_pages(cache: &Cache, far: &Far) {
    let mut random = fastrand::Rng::with_seed(1);
    let before = cache.stats().fault_bytes;
    let seen = traffic(cache, || {
        for page in std::iter::repeat_with(|| random.usize(..far.words().len() / PAGE_WORDS)).take(2000) {
            check((&far.words()[page * PAGE_WORDS], page as u64 + 1));
        }
    });
    assert!(seen.fetched_bytes < 2000 * 4 * 4096, "{seen:?}");
    assert!(cache.stats().fault_bytes > before);
}

fn a_hinted_sweep_takes_no_fault(cache: &Cache, far: &Far) {
    let seen = traffic(cache, || {
        for (line, words) in far.lines().zip(far.words().chunks(LINE_BYTES / 8)) {
            cache.pager.prefetch(line + LINE_BYTES, Intent::Write);
            let hold = cache.pager.hold(line);
            cache.pager.require(line, Intent::Write);
            words[1].store(1, Relaxed);
            drop(hold);
            cache.pager.retire(line);
        }
        cache.sync().unwrap();
    });
    assert_eq!((seen.faults, seen.written_bytes), (0, BYTES));
}

fn a_working_set_that_just_fits_comes_to_rest(cache: &Cache, far: &Far) {
    let lines = cache.budget_bytes() / LINE_BYTES - 2;
    // Every other line, so that this is no stream.
    let working_set = || pages(far).skip(100).step_by(2 * LINE_BYTES / 4096).take(lines);
    working_set().for_each(|(word, _)| _ = cache.pager.require(word.as_ptr() as usize, Intent::Read));
    let faults: Vec<_> = (0..8).map(|_| traffic(cache, || working_set().for_each(check)).faults).collect();
    assert_eq!(faults.last(), Some(&0), "{faults:?}");
}

fn cursors_in_more_lines_than_fit_come_to_rest(cache: &Cache, far: &Far) {
    const CURSORS_A_LINE: usize = 64;
    const TURNS: usize = 100;
    let cursors = (cache.budget_bytes() / LINE_BYTES + 2) * CURSORS_A_LINE;
    let mut order: Vec<_> = (0..cursors).map(|cursor| cursor * LINE_BYTES / 8 / CURSORS_A_LINE).collect();
    let mut random = fastrand::Rng::with_seed(2);
    let mut append = |turn: usize| {
        random.shuffle(&mut order);
        traffic(cache, || order.iter().for_each(|&start| far.words()[start + 1 + turn].store(1, Relaxed))).faults
    };
    assert!((0..TURNS).any(|turn| append(turn) == 0));
    cache.sync().unwrap();
}

fn freed_memory_is_not_written(cache: &'static Cache) {
    let seen = traffic(cache, || {
        let dead = Far::new(cache, 24);
        // Kept until it is freed: any other dirty line may rightly be cleaned while it is still alive.
        cache.pager.pin(dead.object, true);
        fill(&dead);
        drop(dead);
        cache.sync().unwrap();
    });
    assert_eq!(seen.written_bytes, 0);
}

fn a_sparse_object_is_not_written_whole(cache: &'static Cache) {
    let sparse = Far::new(cache, 8);
    let touched = || pages(&sparse).skip(100).step_by(LINE_BYTES / 4096);
    let seen = traffic(cache, || {
        touched().for_each(|(word, value)| word.store(value, Relaxed));
        cache.sync().unwrap();
    });
    assert!(seen.written_bytes < LINE_BYTES as u64, "{seen:?}");
    touched().for_each(check);
}

fn holes_are_neither_fetched_nor_written(cache: &'static Cache) {
    let far = Far::new(cache, 1);
    let (line, holes) = (far.range().start, 100..164);
    fill(&far);
    cache.sync().unwrap();
    let seen = traffic(cache, || {
        assert_eq!(cache.space.punch(line + holes.start * 4096..line + holes.end * 4096), []);
        pages(&far).take(holes.end).skip(holes.start).for_each(|(word, _)| check((word, 0)));
        cache.sync().unwrap();
    });
    assert_eq!((seen.fetched_bytes, seen.written_bytes), (0, 0));

    assert_eq!(cache.home(line), Home::Unsettled);
    cache.pager.settle(line);
    cache.sync().unwrap();
    assert!(matches!(cache.home(line), Home::Lenders { .. }));
    for (page, (word, value)) in pages(&far).enumerate() {
        check((word, if holes.contains(&page) { 0 } else { value }));
    }
}
