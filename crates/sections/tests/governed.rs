//! The governor on a real cache. Its policy is replayed in its own crate; this holds the path from a section's costs to its mode.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[expect(dead_code, reason = "this loop has no runahead slice")]
#[path = "model/compiled.rs"]
mod compiled;

use std::time::{Duration, Instant};

use compiled::simple_loop;
use farside_abi::{Effect, Kind, LINE_BYTES};
use farside_cache::{Cache, Object, ObjectSpec};
use farside_store::testing::LocalCluster;

const LINES: usize = 56;
const PASSES: usize = 100;
/// It only turns a hang into a failure. A busy machine may mislead the governor for a while.
const PATIENCE: Duration = Duration::from_secs(600);

fn start() -> &'static Cache {
    let cluster = Box::leak(Box::new(LocalCluster::start(2, 512 << 20)));
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    let resident_bytes = 4096 * statm.split(' ').nth(1).unwrap().parse::<usize>().unwrap();
    let cache = Cache::start(farside_cache::Config::new(resident_bytes + (128 << 20)), cluster.store()).unwrap();
    compiled::start_sections(cache, farside_launch::Governing::Measured);
    // More than the budget, so that lines start as zeros on the lenders.
    allocate(cache, 160 << 20);
    cache
}

fn allocate(cache: &Cache, bytes: usize) -> Object {
    let address_bytes = bytes.next_multiple_of(LINE_BYTES);
    let spec = ObjectSpec { address_bytes, align_bytes: LINE_BYTES, site: "governed", stripe_width: 0, density: 0.0 };
    cache.space.allocate(spec).unwrap()
}

fn lines_fetched_by_tiles() -> usize {
    let tiles = farside_sections::stats().into_iter().filter(|section| section.kind == "tile");
    tiles.map(|tile| tile.fetched_bytes as usize / LINE_BYTES).sum()
}

#[test]
fn a_tile_that_uses_little_of_its_lines_gives_up() {
    let cache = start();
    let _borrowed = cache.buffers.borrow(cache.budget_bytes() / 100 * 45).unwrap();
    let object = allocate(cache, LINES * LINE_BYTES);
    object.range().step_by(LINE_BYTES).for_each(|line| unsafe { (line as *mut u64).write_volatile(1) });
    let (mut nest, deadline) = (simple_loop(Kind::Tile, Effect::Load, 0.0), Instant::now() + PATIENCE);
    loop {
        let before = lines_fetched_by_tiles();
        for _ in 0..PASSES {
            unsafe {
                nest.enter();
                for address in object.range().step_by(LINE_BYTES / 4) {
                    nest.poll();
                    nest.pointer(0, address).read_volatile();
                }
                nest.leave();
            }
        }
        let lines = lines_fetched_by_tiles() - before;
        println!("{lines} lines in {PASSES} passes");
        if lines < PASSES * LINES / 10 {
            break;
        }
        assert!(Instant::now() < deadline, "the tile still fetches a whole line for four words");
    }
}
