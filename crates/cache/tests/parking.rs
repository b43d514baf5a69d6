//! Dirty lines that faults have pushed out wait before they are sent. The counters are the process's, so this is one test in stages.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_cache::{Cache, Config, Home};
use farside_lender::Reader;
use farside_store::{JobId, StoredLine};
use support::Far;

const BUDGET_BYTES: usize = 192 << 20;
const LINES: usize = BUDGET_BYTES / LINE_BYTES * 5 / 4;
/// Of the one word that is used in each line. It is far from the edges, so the faults make no sweep.
const OFFSET_BYTES: usize = 100 * PAGE_BYTES;

static SNAPSHOT: Mutex<BTreeMap<usize, StoredLine>> = Mutex::new(BTreeMap::new());

fn words(far: &Far) -> impl DoubleEndedIterator<Item = &AtomicU64> {
    far.words().iter().skip(OFFSET_BYTES / 8).step_by(LINE_BYTES / 8)
}

/// Stores a one in line after line, until some have left and stay unsent. It stops there, as a thread that has to wait for room sends them.
fn filled(cache: &'static Cache) -> Far {
    let far = Far::new(cache, LINES);
    let has_unsent = || far.lines().any(|line| cache.home(line) == Home::Unsettled);
    for word in words(&far) {
        word.store(1, Relaxed);
        std::thread::sleep(Duration::from_millis(2));
        if (0..10).all(|_| has_unsent().then(|| std::thread::sleep(Duration::from_millis(20))).is_some()) {
            break;
        }
    }
    far
}

#[test]
fn parked_lines_come_back_and_are_not_missed() {
    let redirect_snapshots = |_, to: StoredLine| drop(SNAPSHOT.lock().unwrap().insert(to.start, to));
    let mut config = Config::new(BUDGET_BYTES);
    config.forks.redirect_snapshots = redirect_snapshots;
    let cache = Cache::start(config, support::store(|_| ())).unwrap();
    assert!((0..50).any(|_| a_line_that_has_just_left_comes_back_whole(cache)));
    a_sync_saves_them(cache);
    a_child_reads_them_as_they_were(cache);
}

fn a_line_that_has_just_left_comes_back_whole(cache: &'static Cache) -> bool {
    let far = filled(cache);
    let unsent = far.lines().enumerate().filter(|&(_, line)| cache.home(line) == Home::Unsettled);
    let Some((index, line)) = unsent.last() else { return false };
    assert_eq!(far.words()[(index * LINE_BYTES + OFFSET_BYTES) / 8].load(Relaxed), 1);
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
    let missed: Vec<_> = far.lines().filter(|&line| !matches!(cache.home(line), Home::Mapped | Home::Zero)).collect();
    cache.forks.begin_fork();
    assert!(cache.forks.freeze());
    let (fork, lines) = cache.forks.take_snapshot();
    SNAPSHOT.lock().unwrap().extend(lines.map(|line| (line.start, line)));
    let is_inherited = |line: &usize| !cache.lines.mapped_around(line + OFFSET_BYTES).is_empty();
    let missed = Vec::from_iter(missed.into_iter().filter(|line| !is_inherited(line)));
    cache.forks.end_fork();
    words(&far).rev().for_each(|word| word.store(2, Relaxed));
    for line in missed {
        let (StoredLine { slab, offset, holes, .. }, mut byte) = (SNAPSHOT.lock().unwrap()[&line].clone(), [0]);
        let mut reader =
            Reader::connect(slab.copies[0], &support::secret(), JobId(1), Duration::from_secs(60)).unwrap();
        reader
            .read(slab.id, slab.copies[0].epoch, slab.version, offset + u32::try_from(OFFSET_BYTES).unwrap(), &mut byte)
            .unwrap();
        assert!(byte == [1] && holes.iter().all(|hole| !hole.contains(&(line + OFFSET_BYTES))));
    }
    cache.forks.release(fork);
    assert!(words(&far).all(|word| word.load(Relaxed) == 2));
}
