//! A grant gives way to what cannot do without its room, however much is at stake.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::time::{Duration, Instant};

use farside_abi::LINE_BYTES;
use farside_cache::{Buffer, Room};
use farside_governor::grants::Want;

const BUDGET_BYTES: usize = 128 << 20;
const ALL: Want = Want { bytes: usize::MAX, stake: 100.0 };

/// Goes on asking for all, and gives back only what the grant does not cover.
fn obey_until(room: &Room, kept: &mut Vec<Buffer>, what: &str, is_done: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_done() {
        assert!(began.elapsed() < Duration::from_secs(30), "no room is made for {what}");
        kept.truncate(room.ask(ALL) / LINE_BYTES);
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn a_grant_yields_to_the_rest_of_the_process_and_to_a_large_buffer() {
    let cache = support::start(BUDGET_BYTES);
    let room = cache.buffers.room();
    let borrow = || {
        room.ask(ALL);
        cache.buffers.borrow_in(&room, LINE_BYTES)
    };
    let mut kept: Vec<_> = std::iter::from_fn(borrow).collect();
    assert!(room.used_bytes() > BUDGET_BYTES / 2);

    // Stacks and globals that grow lower the capacity in the same way.
    let total_bytes = BUDGET_BYTES / 8 * 3;
    cache.set_total_budget_bytes(total_bytes);
    obey_until(&room, &mut kept, "the process", || cache.budget_bytes() + cache.usage().other_bytes <= total_bytes);

    cache.set_total_budget_bytes(BUDGET_BYTES);
    obey_until(&room, &mut kept, "the grant", || room.granted_bytes() > BUDGET_BYTES / 2);
    kept.extend(std::iter::from_fn(borrow));
    obey_until(&room, &mut kept, "a buffer", || cache.buffers.borrow(BUDGET_BYTES / 6).is_some());
}
