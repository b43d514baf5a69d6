//! A loop that sweeps each of its moving ranges there and back has its lines fetched ahead, and only once. Short ranges are left to
//! page faults.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[allow(dead_code, reason = "it runs no slice")]
#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use std::ops::Range;

use compiled::{Loop, simple_loop};
use farside_abi::{Effect, Kind, LINE_BYTES, PAGE_BYTES, Section};
use support::Far;

const BUDGET_BYTES: usize = 128 << 20;
const LINES: usize = 128;
const STEP_BYTES: usize = PAGE_BYTES / 2;

fn tile_bytes() -> usize {
    farside_sections::stats().iter().filter(|it| it.kind == "tile").map(|it| it.fetched_bytes as usize).sum()
}

/// Checks each range forwards and then backwards, and returns the bytes that the tile has fetched.
unsafe fn sweep_each(ranges: impl Iterator<Item = Range<usize>>) -> usize {
    let simple = simple_loop(Kind::Tile, Effect::Load, 0.0);
    let mut nest = Loop::new(vec![Section { range_share: 0.01, ..simple.sections[0] }], vec![simple.accesses[0]]);
    let before = tile_bytes();
    nest.enter();
    for range in ranges {
        let addresses = range.step_by(STEP_BYTES);
        for address in addresses.clone().chain(addresses.rev()) {
            nest.poll();
            assert_eq!(nest.pointer(0, address).cast::<usize>().read_volatile(), address);
        }
    }
    nest.leave();
    tile_bytes() - before
}

#[test]
fn ranges_that_are_swept_there_and_back_are_fetched_ahead_and_once() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let far = Far::new(cache, LINES);
    let mut filling = simple_loop(Kind::Combining, Effect::Store, 0.0);
    unsafe {
        filling.enter();
        far.range().step_by(STEP_BYTES).for_each(|address| filling.pointer(0, address).cast::<usize>().write(address));
        filling.leave();
    }
    let start_of = |line: usize| far.range().start + line * LINE_BYTES;

    let across_edges = (1..LINES).step_by(5).map(|line| start_of(line) - PAGE_BYTES..start_of(line) + PAGE_BYTES);
    assert_eq!(unsafe { sweep_each(across_edges) }, 0);

    let (count, lines) = (8, 8);
    let long_ranges =
        (0..count).map(|number| number * 5 % count * 16).map(|line| start_of(line)..start_of(line + lines));
    let fetched_lines = unsafe { sweep_each(long_ranges) } / LINE_BYTES;
    // It looks two lines beyond each end.
    assert!((count * lines / 2..=count * (lines + 4)).contains(&fetched_lines), "{fetched_lines} lines");
}
