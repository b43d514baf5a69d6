//! A gather that reads lines which others still use through sectors.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[expect(dead_code, reason = "these loops have no runahead slices")]
#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use std::collections::HashMap;

use compiled::{Loop, simple_loop};
use farside_abi::{Effect, Kind, LINE_BYTES, Lookup, Section};
use farside_cache::Cache;
use support::Far;

const BUDGET_BYTES: usize = 64 << 20;
/// Several times what sectors hold, so that most stores have been written back when they are read.
const SHARED_LINES: usize = 16;

#[test]
fn a_gather_sees_every_store_to_a_sector_and_leaves_its_line_shared() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let far = Far::new(cache, 3 * BUDGET_BYTES / LINE_BYTES);
    far.lines().for_each(|line| unsafe { (line as *mut u64).write_volatile(1) });
    cache.sync().unwrap();
    let ordered = simple_loop(Kind::Gather, Effect::Load, 0.0);
    let hashed = Loop::new(
        vec![Section { lookup: Lookup::Hashed, record_bytes: 32, ..ordered.sections[0] }],
        ordered.accesses.to_vec(),
    );
    for (gather, start) in [ordered, hashed].into_iter().zip(far.lines().step_by(SHARED_LINES + 1)) {
        check(cache, gather, start);
    }
}

fn check(cache: &Cache, mut gather: Loop, start: usize) {
    // Some words straddle two sectors.
    let word = |number: usize| start + 20 + 40 * number;
    let (mut stored, mut left_shared) = (HashMap::new(), 0);
    let mut rng = fastrand::Rng::with_seed(1);
    let mut earlier = Vec::new();
    for round in 0..100 {
        let words: Vec<_> = (0..4000).map(|_| word(rng.usize(..SHARED_LINES * LINE_BYTES / 40))).collect();
        // The gather has buffered the last round's first words, and no version says that they change.
        for &address in words.iter().chain(earlier.iter().rev().take(10)) {
            stored.insert(address, rng.u64(..));
            unsafe { cache.shared.store(address, &stored[&address].to_ne_bytes()) };
        }
        earlier.extend(&words[..10]);
        let old = (0..10).map(|_| earlier[rng.usize(..earlier.len())]);
        unsafe {
            gather.enter();
            for address in earlier.iter().copied().rev().take(20).chain(old) {
                let was_shared = cache.shared.is_shared(address);
                assert_eq!(
                    gather.pointer(0, address).cast::<u64>().read_unaligned(),
                    stored[&address],
                    "round {round}"
                );
                left_shared += usize::from(was_shared && cache.shared.is_shared(address));
            }
            gather.leave();
        }
    }
    assert!(left_shared > 0, "no line was shared, so this test has proved nothing");
}
