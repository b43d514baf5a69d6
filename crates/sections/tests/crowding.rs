//! Sections that are short of memory, or that store to the same addresses.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[expect(dead_code, reason = "these loops have no runahead slices")]
#[path = "model/compiled.rs"]
mod compiled;

use std::sync::{Barrier, LazyLock};
use std::time::{Duration, Instant};

use compiled::simple_loop;
use farside_abi::{Effect, Kind, LINE_BYTES};
use farside_cache::{Cache, Class, Object, ObjectSpec, Op};
use farside_store::testing::LocalCluster;
use parking_lot::Mutex;

/// The tests take turns at the one budget.
static CACHE: LazyLock<Mutex<&'static Cache>> = LazyLock::new(|| {
    let cluster = Box::leak(Box::new(LocalCluster::start(2, 512 << 20)));
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    let resident_bytes = 4096 * statm.split(' ').nth(1).unwrap().parse::<usize>().unwrap();
    let cache = Cache::start(farside_cache::Config::new(resident_bytes + (128 << 20)), cluster.store()).unwrap();
    compiled::start_sections(cache, farside_launch::Governing::Off);
    // More than the budget, so that lines start as zeros on the lenders.
    allocate(cache, 160 << 20);
    Mutex::new(cache)
});

fn allocate(cache: &Cache, bytes: usize) -> Object {
    let address_bytes = bytes.next_multiple_of(LINE_BYTES);
    let spec = ObjectSpec { address_bytes, align_bytes: LINE_BYTES, site: "crowding", stripe_width: 0, density: 0.0 };
    cache.space.allocate(spec).unwrap()
}

#[test]
fn pinned_objects_and_buffers_fit_the_budget_together() {
    let cache = CACHE.lock();
    let object = allocate(&cache, cache.budget_bytes() / 100 * 60);
    let run = |kind, density| unsafe {
        let mut nest = simple_loop(kind, Effect::Load, density);
        nest.enter();
        nest.pointer(0, object.range().start);
        nest.leave();
        object.is_pinned()
    };
    assert!(run(Kind::Tile, 1.0));
    let borrowed = cache.buffers.borrow(cache.budget_bytes() / 100 * 45).unwrap();
    assert!(!run(Kind::Tile, 1.0));
    drop(borrowed);
    assert!(run(Kind::Tile, 1.0));
    cache.pager.pin(object, false);
}

#[test]
fn cursors_that_were_refused_buffers_get_them_in_the_same_loop() {
    const CURSORS: usize = 40;
    let cache = CACHE.lock();
    let start = allocate(&cache, CURSORS * LINE_BYTES).range().start;
    let mut nest = simple_loop(Kind::Combining, Effect::Store, 0.0);
    let mut addresses = std::iter::repeat_with(|| start + fastrand::usize(..CURSORS) * LINE_BYTES);
    let borrowed: Vec<_> = std::iter::from_fn(|| cache.buffers.borrow_from_reserve(16 << 10)).collect();
    unsafe {
        nest.enter();
        let is_buffered = |address| (nest.poll(), nest.pointer(0, address)).1 as usize != address;
        addresses.by_ref().take(200).for_each(|address| _ = is_buffered(address));
        drop(borrowed);
        let deadline = Instant::now() + Duration::from_secs(60);
        assert!(addresses.take_while(|_| Instant::now() < deadline).any(is_buffered));
        nest.leave();
    }
}

#[test]
fn both_copies_agree_after_threads_scatter_atomically_to_the_same_words() {
    const THREADS: u64 = 4;
    const WORDS: usize = 4096;
    let turn = CACHE.lock();
    let cache = *turn;
    let start = allocate(cache, LINE_BYTES).range().start;
    let (slab, offset) = cache.place(start).unwrap();
    // Each read picks a copy for itself.
    let read = || {
        let mut bytes = vec![0u8; 8 * WORDS];
        unsafe { cache.lane().read(slab, Class::Demand, Op::Read { offset, into: &raw mut bytes[..] }) }.wait();
        bytes
    };
    let barrier = Barrier::new(THREADS as usize);
    let disagreements = |thread: u64| {
        let mut nest = simple_loop(Kind::Scatter, Effect::AtomicStore, 0.0);
        let disagree = |round: &u64| unsafe {
            nest.enter();
            (0..WORDS).for_each(|word| nest.pointer(0, start + 8 * word).cast::<u64>().write(round * THREADS + thread));
            barrier.wait();
            nest.leave();
            barrier.wait();
            let first = read();
            let differs = (0..4).any(|_| read() != first);
            barrier.wait();
            differs
        };
        (0..100).filter(disagree).count()
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..THREADS).map(|thread| scope.spawn(move || disagreements(thread))).collect();
        threads.into_iter().for_each(|thread| assert_eq!(thread.join().unwrap(), 0));
    });
}

#[test]
fn a_sleeping_thread_gives_its_buffers_back_for_the_next_phase() {
    let turn = CACHE.lock();
    let cache = *turn;
    // An earlier test's thread gives its buffers back as it ends, which is after its turn.
    let deadline = Instant::now() + Duration::from_secs(120);
    while cache.usage().buffer_bytes > 0 {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(1));
    }
    let start = allocate(cache, 8 * LINE_BYTES).range().start;
    let run = |kind, effect| unsafe {
        let mut nest = simple_loop(kind, effect, 0.0);
        nest.enter();
        nest.pointer(0, start);
        nest.leave();
        cache.usage().buffer_bytes
    };
    let (before, barrier) = (run(Kind::Tile, Effect::Load), Barrier::new(2));
    let (asleep, after) = std::thread::scope(|scope| {
        scope.spawn(|| (run(Kind::Stream, Effect::Load), barrier.wait(), barrier.wait()));
        barrier.wait();
        let bytes = (cache.usage().buffer_bytes, run(Kind::Tile, Effect::Load));
        barrier.wait();
        bytes
    });
    assert!(asleep > before && after <= before, "{before} {asleep} {after}");
}

#[test]
fn copies_of_a_loop_share_their_buffers() {
    let cache = CACHE.lock();
    let start = allocate(&cache, 8 * LINE_BYTES).range().start;
    let place_of = |address| unsafe {
        let mut copy = simple_loop(Kind::Stream, Effect::Load, 0.0);
        copy.enter();
        let place = copy.pointer(0, address) as usize;
        copy.leave();
        place
    };
    let first = place_of(start);
    assert_ne!(first, start);
    assert_eq!(place_of(start + 8192), first + 8192);
}

/// The loop runs alone, so the watcher sends some of its logs. Each place is stored to in several of them.
#[test]
fn more_cursors_than_blocks_go_over_to_a_log_that_keeps_their_order() {
    const CURSORS: usize = 50_000;
    const PITCH: usize = 1024;
    let cache = CACHE.lock();
    let start = allocate(&cache, CURSORS * PITCH).range().start;
    let mut nest = simple_loop(Kind::Combining, Effect::Store, 0.0);
    let place = |cursor: usize, turn: usize| start + cursor * PITCH + turn % 2 * 8;
    unsafe {
        nest.enter();
        for turn in 0..20 {
            for cursor in 0..CURSORS {
                nest.pointer(0, place(cursor, turn)).cast::<usize>().write_unaligned(turn * CURSORS + cursor);
            }
        }
        nest.leave();
    }
    let is_logged = farside_sections::stats().iter().any(|one| one.kind == "combining" && one.line_bytes == 8);
    assert!(is_logged, "it kept to its blocks");
    for cursor in 0..CURSORS {
        for turn in [18, 19] {
            assert_eq!(unsafe { (place(cursor, turn) as *const usize).read_volatile() }, turn * CURSORS + cursor);
        }
    }
}
