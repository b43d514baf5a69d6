//! Everything races with everything in a tiny budget. The tests share one cache, so they also evict each other.

mod support;

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::LazyLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread;

use farside_abi::LINE_BYTES;
use farside_cache::{Cache, Class, Home, Intent, ObjectSpec, Op};
use support::Far;

const BUDGET_BYTES: usize = 48 << 20;
const LINE_WORDS: usize = LINE_BYTES / 8;
const PAGE_WORDS: usize = 512;

/// A cache that is never roomy.
static CACHE: LazyLock<&Cache> = LazyLock::new(|| {
    let cache = support::start(BUDGET_BYTES);
    std::mem::forget(Far::new(cache, BUDGET_BYTES / LINE_BYTES));
    cache
});

/// Runs `work` on some threads, while another calls `disturb` until they are done. Then checks the budget.
fn race(threads: usize, work: impl Fn(usize) + Sync, mut disturb: impl FnMut() + Send) {
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                disturb();
                thread::yield_now();
            }
        });
        let work = &work;
        let workers: Vec<_> = (0..threads).map(|index| scope.spawn(move || work(index))).collect();
        let results: Vec<_> = workers.into_iter().map(|worker| worker.join()).collect();
        done.store(true, Relaxed);
        assert!(results.iter().all(Result::is_ok));
    });
    assert!(support::peak_resident_bytes() <= BUDGET_BYTES, "{} bytes resident", support::peak_resident_bytes());
}

/// Gives one of an object's lines a random hint.
fn hint(far: &Far) {
    let line = far.range().start + fastrand::usize(..far.range().len());
    let intent = if fastrand::bool() { Intent::Read } else { Intent::Write };
    match fastrand::u8(..8) {
        0 => drop(CACHE.pager.prefetch(line, intent)),
        1 => _ = CACHE.pager.require(line, intent),
        2 => CACHE.pager.settle(line),
        _ => CACHE.pager.retire(line),
    }
}

/// Reads a word from the lenders, whatever its home is.
fn stored_word(address: usize) -> u64 {
    let ((slab, offset), mut bytes) = (CACHE.place(address).unwrap(), [0; 8]);
    // SAFETY: `bytes` outlives the request.
    unsafe { CACHE.lane().read(slab, Class::Demand, Op::Read { offset, into: &raw mut bytes[..] }) }.wait();
    u64::from_ne_bytes(bytes)
}

/// Reads a word as a section does: from its home, if the version stands.
fn buffered_load(word: &AtomicU64) -> u64 {
    let address = word.as_ptr() as usize;
    loop {
        let version = CACHE.table.version(address);
        let value = match CACHE.home(address) {
            Home::Mapped => return word.load(Relaxed),
            Home::Zero => 0,
            Home::Lenders { .. } => stored_word(address),
            Home::Unsettled => {
                CACHE.pager.settle(address);
                continue;
            }
        };
        if CACHE.table.version(address) == version {
            return value;
        }
    }
}

/// Writes a word as a section does: by a drain if it may. Says whether it might.
fn buffered_store(word: &AtomicU64, value: u64) -> bool {
    let (address, bytes) = (word.as_ptr() as usize, value.to_ne_bytes());
    let (slab, offset) = CACHE.place(address).unwrap();
    // SAFETY: `bytes` outlives the request, which writes to that line only.
    let ticket =
        unsafe { CACHE.pager.drain(CACHE.lane(), slab, &[address], Op::Write { offset, from: &raw const bytes[..] }) };
    ticket.map_or_else(|| word.store(value, Relaxed), |ticket| ticket.wait());
    ticket.is_some()
}

#[test]
fn threads_that_write_neighbouring_words_lose_nothing() {
    const THREADS: usize = 12;
    const CELLS: usize = 600;
    let far = Far::new(*CACHE, 40);
    let work = |thread: usize| {
        let word = |cell: usize| &far.words()[cell * (far.words().len() / CELLS) + thread];
        let mut expected = [0; CELLS];
        for _ in 0..400 {
            let cell = fastrand::usize(..CELLS);
            assert_eq!(word(cell).load(Relaxed), expected[cell]);
            expected[cell] = fastrand::u64(..);
            word(cell).store(expected[cell], Relaxed);
        }
        (0..CELLS).for_each(|cell| assert_eq!(word(cell).load(Relaxed), expected[cell]));
    };
    race(THREADS, work, || hint(&far));
}

#[test]
fn a_write_between_the_move_and_the_protection_is_pinned() {
    let far = Far::new(*CACHE, 1);
    let (line, word) = (far.range().start, &far.words()[7]);
    let work = |_| {
        for round in 1..=300 {
            let mut is_mapped = 0;
            while is_mapped & 1 == 0 {
                // SAFETY: there is one byte for the one page.
                unsafe { libc::mincore(line as *mut _, 1, &raw mut is_mapped) };
            }
            assert_eq!(word.fetch_add(1, Relaxed), round - 1);
            CACHE.pager.retire(line);
            CACHE.pager.settle(line);
            assert_eq!(buffered_load(word), round);
        }
    };
    race(1, work, || _ = CACHE.pager.require(line, Intent::Read));
}

#[test]
fn drains_and_buffered_loads_race_with_faults() {
    const CELLS: usize = 64;
    let far = Far::new(*CACHE, 16);
    let word = |cell: usize, thread: usize| &far.words()[cell * (far.words().len() / CELLS) + thread];
    let published: [[AtomicU64; 6]; CELLS] = std::array::from_fn(|_| Default::default());
    let drains = AtomicUsize::new(0);
    let work = |thread: usize| {
        for value in 1..=500 {
            let (cell, other) = (fastrand::usize(..CELLS), fastrand::usize(..6));
            if thread.is_multiple_of(3) {
                word(cell, thread).store(value, Relaxed);
            } else {
                drains.fetch_add(buffered_store(word(cell, thread), value).into(), Relaxed);
            }
            published[cell][thread].store(value, Release);
            let at_least = published[cell][other].load(Acquire);
            let seen = if value % 4 == 0 { word(cell, other).load(Relaxed) } else { buffered_load(word(cell, other)) };
            assert!(seen >= at_least, "saw {seen} after {at_least} was written");
        }
        (0..CELLS).for_each(|cell| assert_eq!(word(cell, thread).load(Relaxed), published[cell][thread].load(Relaxed)));
    };
    race(6, work, || hint(&far));
    assert!(drains.into_inner() > 0);
}

#[test]
fn a_prefetch_that_a_drain_has_overtaken_is_dropped() {
    let mut prefetches = 0;
    while prefetches < 100 {
        let far = Far::new(*CACHE, 1);
        let (line, word) = (far.range().start, &far.words()[0]);
        buffered_store(word, 1);
        prefetches += u32::from(CACHE.pager.prefetch(line, Intent::Read));
        // This thread leaves the reply on its lane until another has written, and then takes it in.
        thread::scope(|scope| scope.spawn(|| buffered_store(word, 2)).join().unwrap());
        assert_eq!(stored_word(line), 2);
        // A demand's reply overtakes a prefetch's. In every other round, one that queues behind it makes sure of it.
        if prefetches % 2 == 0 {
            let ((slab, offset), mut byte) = (CACHE.place(line).unwrap(), [0]);
            // SAFETY: `byte` outlives the request.
            unsafe { CACHE.lane().read(slab, Class::Prefetch, Op::Read { offset, into: &raw mut byte[..] }) }.wait();
        }
        assert_eq!(word.load(Relaxed), 2, "a late prefetch brought the old value back");
    }
}

#[test]
fn freed_lines_come_back_as_zeros_whatever_was_in_flight() {
    let work = |_| {
        for round in 1..=12 {
            let far = Far::new(*CACHE, 3);
            let probes = || far.words().iter().step_by(LINE_WORDS / 2);
            for pass in 0..2 {
                assert!(probes().all(|word| buffered_load(word) == 0 && word.load(Relaxed) == 0));
                probes().for_each(|word| word.store(round, Relaxed));
                (0..6).for_each(|_| hint(&far));
                if (round + pass) % 2 == 0 {
                    CACHE.space.discard(far.range());
                } else {
                    CACHE.space.decommit(far.object, far.range().start + LINE_BYTES..far.range().end);
                    CACHE.space.discard(far.range());
                    CACHE.space.commit(far.object, far.range()).unwrap();
                }
            }
            // What the lenders still hold must not show through beside a part that is written.
            buffered_store(&far.words()[1], round);
            assert!(probes().all(|word| buffered_load(word) == 0));
            assert_eq!(far.words()[1].load(Relaxed), round);
            (0..3).for_each(|_| hint(&far));
        }
    };
    race(3, work, || CACHE.sync().unwrap());
}

#[test]
fn an_object_keeps_its_bytes_as_it_grows_moves_and_shrinks() {
    let work = |_| {
        let far = Far::new(*CACHE, 1);
        let mut expected = Vec::new();
        for _ in 0..20 {
            CACHE.space.resize(far.object, fastrand::usize(1..8) * LINE_BYTES, true).unwrap();
            let probes = far.words().iter().step_by(LINE_WORDS / 3 + 1);
            expected.resize(probes.len(), 0);
            for (word, expected) in probes.zip(&mut expected) {
                assert_eq!(word.load(Relaxed), *expected);
                if fastrand::bool() {
                    *expected = fastrand::u64(..);
                    word.store(*expected, Relaxed);
                }
            }
            (0..4).for_each(|_| hint(&far));
        }
    };
    race(3, work, || drop(CACHE.space.allocate(ObjectSpec::new(1)).map(|object| CACHE.space.destroy(object))));
}

#[test]
fn copies_that_straddle_lines_finish_however_greedy_the_hints_are() {
    const THREADS: usize = 8;
    let (far, hog) = (Far::new(*CACHE, 4 * THREADS), Far::new(*CACHE, 30));
    CACHE.pager.pin(hog.object, true);
    let _holds: Vec<_> = hog.lines().step_by(2).map(|line| CACHE.pager.hold(line)).collect();
    let _buffers: Vec<_> = std::iter::from_fn(|| CACHE.buffers.borrow(1 << 20)).collect();
    let work = |thread: usize| {
        let edge = |line: usize| (far.range().start + (4 * thread + line) * LINE_BYTES - 4) as *mut u64;
        for round in 0..40_u64 {
            // SAFETY: both words are inside this thread's part of the object. One instruction needs all four lines.
            unsafe {
                edge(1).write_unaligned(!round);
                std::arch::asm!("movsq", inout("rsi") edge(1) => _, inout("rdi") edge(3) => _);
                assert_eq!(edge(3).read_unaligned(), !round);
                CACHE.pager.retire(edge(3) as usize);
            }
        }
    };
    race(THREADS, work, || hint(&hog));
}

#[test]
fn direct_reads_into_far_memory_survive_eviction() {
    const BYTES: usize = 256 << 10;
    let (far, file) = (Far::new(*CACHE, 2), tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    (0..4).for_each(|part| file.as_file().write_all_at(&vec![part; BYTES], u64::from(part) * BYTES as u64).unwrap());
    // Where the file system has no direct I/O, this still tests the kernel's own faults.
    let direct = File::options().read(true).custom_flags(libc::O_DIRECT).open(file.path());
    let direct = direct.or_else(|_| file.reopen()).unwrap();
    // SAFETY: the bytes are inside the object, and nothing else reads or writes them.
    let buffer =
        || unsafe { std::slice::from_raw_parts_mut((far.range().start + LINE_BYTES - BYTES / 2) as *mut u8, BYTES) };
    let work = |_| {
        for part in (0..4).cycle().take(100) {
            direct.read_exact_at(buffer(), u64::from(part) * BYTES as u64).unwrap();
            hint(&far);
            assert!(buffer().iter().step_by(1024).all(|&byte| byte == part));
        }
    };
    race(1, work, || hint(&far));
}

#[test]
fn a_sync_saves_pages_that_cannot_be_moved() {
    let far = Far::new(*CACHE, 2);
    let words = [&far.words()[3 * PAGE_WORDS], &far.words()[LINE_WORDS + 3 * PAGE_WORDS]];
    // The first line is whole when it is pinned, and the second has a chance to be split.
    buffered_store(words[1], 1);
    for word in words {
        // SAFETY: `io_uring_params` is 120 bytes, and the `iovec` names a page of the object. A ring pins its buffers.
        let ring = unsafe {
            let ring = libc::syscall(libc::SYS_io_uring_setup, 1, [0_u64; 15].as_mut_ptr());
            let buffer = libc::iovec { iov_base: word.as_ptr().cast(), iov_len: 4096 };
            libc::syscall(libc::SYS_io_uring_register, ring, 0, &raw const buffer, 1);
            ring
        };
        for value in 2..5 {
            word.store(value, Relaxed);
            CACHE.pager.retire(word.as_ptr() as usize);
            CACHE.sync().unwrap();
            assert_eq!((stored_word(word.as_ptr() as usize), word.load(Relaxed)), (value, value));
        }
        // SAFETY: the descriptor is ours, or is -1 where rings are forbidden.
        unsafe { libc::syscall(libc::SYS_close, ring) };
    }
}

#[test]
fn a_signal_handler_may_fault_in_the_middle_of_any_call() {
    static WORDS: AtomicUsize = AtomicUsize::new(0);
    static SIGNALS: AtomicUsize = AtomicUsize::new(0);
    extern "C" fn handler(_: i32) {
        let line = SIGNALS.fetch_add(1, Relaxed) % 4;
        // SAFETY: the object has four lines, and outlives the thread that is signalled.
        unsafe { &*(WORDS.load(Relaxed) as *const AtomicU64).add(line * LINE_WORDS) }.fetch_add(1, Relaxed);
    }
    let (far, victim) = (Far::new(*CACHE, 4), AtomicUsize::new(0));
    WORDS.store(far.range().start, Relaxed);
    // SAFETY: the handler only uses atomics.
    unsafe { libc::signal(libc::SIGUSR1, handler as extern "C" fn(i32) as usize) };
    let work = |_| {
        // SAFETY: the call has no preconditions.
        victim.store(usize::try_from(unsafe { libc::gettid() }).unwrap(), Relaxed);
        (0..600).for_each(|_| hint(&far));
    };
    race(1, work, || {
        // SAFETY: a thread that has not started or has ended is only an error.
        unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), victim.load(Relaxed), libc::SIGUSR1) };
        thread::sleep(std::time::Duration::from_micros(500));
    });
    let counted: u64 = far.words().iter().step_by(LINE_WORDS).map(|word| word.load(Relaxed)).sum();
    assert_eq!(counted, SIGNALS.load(Relaxed) as u64);
}

#[test]
fn a_stray_read_sees_zeros_and_leaves_nothing_behind() {
    let object = CACHE.space.create(ObjectSpec::new(100 * LINE_BYTES)).unwrap();
    // SAFETY: any far address may be read.
    let word = |line: usize| unsafe { &*((object.range().start + line * LINE_BYTES) as *const AtomicU64) };
    assert!((0..100).all(|line| word(line).load(Relaxed) == 0));
    CACHE.space.commit(object, object.range().end - 1..object.range().end).unwrap();
    word(99).store(1, Relaxed);
    CACHE.sync().unwrap();
    assert_eq!(stored_word(word(99).as_ptr() as usize), 1);
    CACHE.space.destroy(object);
}
