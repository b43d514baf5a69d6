//! Atomic loads that a gather serves, while another thread stores.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[expect(dead_code, reason = "these loops have no runahead slices")]
#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use compiled::simple_loop;
use farside_abi::{Effect, Kind, LINE_BYTES};
use support::Far;

const BUDGET_BYTES: usize = 64 << 20;

#[test]
fn a_gathered_atomic_load_sees_every_store_that_has_ended() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let in_place = |word: usize, value| unsafe { AtomicU64::from_ptr(word as *mut u64) }.store(value, SeqCst);
    let by_sector = |word: usize, value: u64| unsafe { cache.shared.store(word, &value.to_ne_bytes()) };
    let by_drain = |word: usize, value: u64| unsafe {
        let mut scatter = simple_loop(Kind::Scatter, Effect::AtomicStore, 0.0);
        scatter.enter();
        scatter.pointer(0, word).cast::<u64>().write(value);
        scatter.leave();
    };
    let stores: [&(dyn Fn(usize, u64) + Sync); 3] = [&in_place, &by_sector, &by_drain];
    // More than the budget, so that lines start as zeros on the lenders.
    let far = Far::new(cache, 2 * BUDGET_BYTES / LINE_BYTES);
    for (word, store) in far.lines().zip(stores.iter().cycle()) {
        by_drain(word, 1);
        let mut gather = simple_loop(Kind::Gather, Effect::Load, 0.0);
        // The loop makes no acquire between its first load and its last.
        std::thread::scope(|scope| unsafe {
            gather.enter();
            let first = gather.load_atomically(0, word);
            let (writer, mut seen) = (scope.spawn(move || store(word, 2)), vec![1]);
            let mut has_ended = false;
            while !has_ended {
                has_ended = writer.is_finished();
                seen.push(gather.load_atomically(0, word).0);
                seen.dedup();
            }
            gather.leave();
            assert_eq!((first, seen), ((1, true), vec![1, 2]));
        });
    }
}
