//! Room is granted, used within the budget, and lapses.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farside_abi::LINE_BYTES;
use farside_governor::grants::Want;
use support::Far;

const BUDGET_BYTES: usize = 128 << 20;

#[test]
fn a_grant_takes_the_room_of_idle_lines_and_lapses_with_its_reason() {
    let cache = support::start(BUDGET_BYTES);
    let far = Far::new(cache, 128);
    let pages = || far.words().iter().step_by(512).zip(1..);
    pages().for_each(|(word, value)| word.store(value, Relaxed));

    let room = cache.buffers.room();
    assert!(room.lend(1).is_none());
    let borrow = || {
        room.ask(Want { bytes: usize::MAX, stake: 100.0 });
        cache.buffers.borrow_in(&room, LINE_BYTES)
    };
    let kept: Vec<_> = std::iter::from_fn(borrow).collect();
    assert!(room.used_bytes() == kept.len() * LINE_BYTES && room.used_bytes() > BUDGET_BYTES / 2, "{}", kept.len());
    assert!(cache.buffers.borrow(LINE_BYTES / 2).is_some(), "loops still get their buffers");
    pages().for_each(|(word, value)| assert_eq!(word.load(Relaxed), value));
    assert!(support::peak_resident_bytes() <= BUDGET_BYTES);

    while room.granted_bytes() > 0 {
        std::thread::sleep(Duration::from_millis(10));
    }
    drop(kept);
    assert_eq!((room.used_bytes(), cache.usage().buffer_bytes), (0, 0));

    cache.set_total_budget_bytes(BUDGET_BYTES / 2);
    while cache.budget_bytes() > BUDGET_BYTES / 2 {
        std::thread::sleep(Duration::from_millis(10));
    }
    pages().for_each(|(word, value)| assert_eq!(word.load(Relaxed), value));
    assert!(cache.usage().mapped_bytes + cache.usage().fallback_bytes <= BUDGET_BYTES / 2);
}
