//! A sync that cannot save sectors fails, and loses none of them.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use support::{Far, signal_lenders};

#[test]
fn a_sync_that_cannot_save_sectors_fails_and_loses_nothing() {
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

    while cache.sync().is_err() {}
    assert!(!cache.shared.is_shared(address));
    assert_eq!([0, 1].map(|index| far.words()[index].load(Relaxed)), [1, 7]);
}
