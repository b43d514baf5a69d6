//! A line whose sectors are only read costs a forked child's snapshot no copy. One whose sectors are written keeps its old bytes.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use farside_cache::{Cache, Config};
use farside_store::{Slab, StoredLine, testing};
use support::Far;

const OLD: [u8; 8] = 1_u64.to_ne_bytes();
const NEW: [u8; 8] = 7_u64.to_ne_bytes();

/// Where the old bytes have been copied to.
static COPIES: Mutex<Vec<StoredLine>> = Mutex::new(Vec::new());

#[test]
fn old_bytes_are_copied_at_a_sectors_first_store_and_not_at_a_load() {
    let (store, mut config) = (support::store(|_| ()), Config::new(64 << 20));
    config.forks.redirect_snapshots = |_, to| COPIES.lock().unwrap().push(to);
    let cache = Cache::start(config, Arc::clone(&store)).unwrap();
    let far = Far::new(cache, 96);
    far.words().iter().step_by(512).for_each(|word| word.store(1, Relaxed));
    cache.sync().unwrap();
    cache.forks.begin_fork();
    cache.forks.freeze();
    let snapshot = Vec::from_iter(cache.forks.take_snapshot().1);
    cache.forks.end_fork();

    // These are far apart, so that the keeper copies none ahead.
    let lines = Vec::from_iter(far.lines().step_by(8).take(4));
    for &line in &lines {
        let mut word = [0; 8];
        assert!((0..1000).any(|_| cache.shared.load_sector(line, &mut word)));
        assert_eq!(word, OLD);
    }
    assert_eq!(COPIES.lock().unwrap().len(), 0);

    let mut word = [0; 8];
    // SAFETY: the words are this test's.
    unsafe {
        cache.shared.store(lines[0], &NEW);
        while !cache.shared.exchange(lines[1], &OLD, &NEW) {
            assert!(cache.shared.load_sector(lines[1], &mut word));
        }
    }
    cache.sync().unwrap();
    let copies = COPIES.lock().unwrap().clone();
    assert_eq!(Vec::from_iter(copies.iter().map(|copy| copy.start)), lines[..2]);
    for (index, &line) in lines.iter().enumerate() {
        let place = copies.iter().chain(&snapshot).find(|place| place.start == line).unwrap();
        assert_eq!(testing::read(&mut store.channel(), Slab::of(place.slab.id), place.offset, 8).unwrap(), OLD);
        let word = far.words()[(line - far.range().start) / 8].load(Relaxed);
        assert_eq!(word.to_ne_bytes(), if index < 2 { NEW } else { OLD });
    }
}
