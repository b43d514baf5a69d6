//! A loop whose iterations turn slow just after a poll, when the governor will not hear of it for thousands more.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[expect(dead_code, reason = "this loop has no runahead slice")]
#[path = "model/compiled.rs"]
mod compiled;

use farside_abi::{Effect, Kind, LINE_BYTES};
use farside_cache::{Cache, ObjectSpec};
use farside_store::testing::LocalCluster;

const LINES: usize = 128;
/// The most that a loop is allowed between two polls.
const ITERATIONS: usize = 16_384;

#[test]
fn a_tile_fetches_nothing_for_a_loop_that_jumps() {
    let cluster = Box::leak(Box::new(LocalCluster::start(2, 512 << 20)));
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    let resident_bytes = 4096 * statm.split(' ').nth(1).unwrap().parse::<usize>().unwrap();
    let cache = Cache::start(farside_cache::Config::new(resident_bytes + (64 << 20)), cluster.store()).unwrap();
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let address_bytes = LINES * LINE_BYTES;
    let spec = ObjectSpec { address_bytes, align_bytes: LINE_BYTES, site: "crawling", stripe_width: 0, density: 0.0 };
    let range = cache.space.allocate(spec).unwrap().range();
    range.clone().step_by(LINE_BYTES).for_each(|line| unsafe { (line as *mut u64).write_volatile(1) });

    let mut nest = compiled::simple_loop(Kind::Tile, Effect::Load, 0.0);
    unsafe { nest.enter() };
    for step in 0..ITERATIONS {
        let line = range.start + step * 59 % LINES * LINE_BYTES;
        assert_eq!(unsafe { nest.pointer(0, line).read_volatile() }, 1);
    }
    unsafe { nest.leave() };
    let tiles = farside_sections::stats().into_iter().filter(|section| section.kind == "tile");
    let lines: usize = tiles.map(|tile| tile.fetched_bytes as usize / LINE_BYTES).sum();
    assert_eq!(lines, 0);
}
