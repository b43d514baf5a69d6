//! Like `failed_sync.rs`, with an atomic update between the two syncs. A process can have only one cache.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use support::{Far, signal_lenders};

#[test]
fn an_atomic_update_ends_the_recall_that_a_sync_has_given_up() {
    let cache = support::start_with(64 << 20, |config| config.unreachable_timeout = Duration::from_secs(5));
    let far = Far::new(cache, 64);
    far.words().iter().step_by(512).for_each(|word| word.store(1, Relaxed));
    cache.sync().unwrap();

    signal_lenders(libc::SIGSTOP);
    let address = far.range().start + 8;
    // SAFETY: the word is in the object.
    unsafe { cache.shared.store(address, &7_u64.to_ne_bytes()) };
    let (was_shared, result) = (cache.shared.is_shared(address), cache.sync());
    signal_lenders(libc::SIGCONT);
    assert!(was_shared && result.is_err(), "{was_shared}, {result:?}");

    // An atomic update, as rewritten code makes it, must end the recall that the sync has given up.
    let (mut word, mut tries) = ([0; 8], 0..1000);
    // SAFETY: as above.
    while cache.shared.load_sector(address, &mut word) && !unsafe { cache.shared.exchange(address, &word, &word) } {
        assert!(tries.next().is_some(), "the sector can be loaded, but never changed");
    }

    while cache.sync().is_err() {}
    assert!(!cache.shared.is_shared(address));
    assert_eq!([0, 1].map(|index| far.words()[index].load(Relaxed)), [1, 7]);
}
