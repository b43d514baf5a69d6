//! What becomes of a pin whose object is still being fetched.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[allow(dead_code, reason = "it shares no sectors")]
#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farside_abi::{Effect, Kind, LINE_BYTES};
use farside_cache::{Home, Object};
use support::Far;

const BUDGET_BYTES: usize = 128 << 20;

/// Runs one iteration of a loop that bids for an object.
fn bid(object: Object, density: f32) {
    let mut nest = compiled::simple_loop(Kind::Tile, Effect::Load, density);
    unsafe {
        nest.enter();
        nest.pointer(0, object.range().start);
        nest.leave();
    }
}

#[test]
fn it_yields_only_to_a_better_bid_and_then_its_load_stops() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let lines = cache.budget_bytes() / 2 / LINE_BYTES;
    let [first, equal, better] = [(); 3].map(|()| Far::new(cache, lines));
    for far in [&first, &Far::new(cache, 6 * lines)] {
        far.words().iter().step_by(512).for_each(|word| word.store(1, Relaxed));
    }
    let is_far = |&line: &usize| matches!(cache.home(line), Home::Lenders { .. });
    assert!(first.lines().filter(is_far).count() > lines / 2);
    let await_pin = |far: &Far| {
        while !far.object.is_pinned() {
            std::thread::yield_now();
        }
    };

    support::signal_lenders(libc::SIGSTOP);
    let mut yields_to_an_equal = false;
    std::thread::scope(|scope| {
        scope.spawn(|| bid(first.object, 1.0));
        await_pin(&first);
        std::thread::sleep(Duration::from_millis(10));
        bid(equal.object, 1.0);
        yields_to_an_equal = equal.object.is_pinned();
        scope.spawn(|| bid(better.object, 10.0));
        await_pin(&better);
        support::signal_lenders(libc::SIGCONT);
    });
    let fetched_lines = cache.stats().fetched_bytes as usize / LINE_BYTES;
    assert!(!yields_to_an_equal && fetched_lines < lines / 2, "{yields_to_an_equal}; {fetched_lines} of {lines}");
}
