//! A loop whose plan took one array for two, and which meets that array just after a poll.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[expect(dead_code, reason = "this loop has no runahead slice")]
#[path = "model/compiled.rs"]
mod compiled;

use farside_abi::{Access, Effect, Kind, LINE_BYTES, Lookup, NO_RUNAHEAD, Section};
use farside_cache::{Cache, ObjectSpec};
use farside_store::testing::LocalCluster;

/// The most that a loop is allowed between two polls.
const ITERATIONS: usize = 16_384;

#[test]
fn a_scatter_is_not_drained_for_each_store_until_the_next_poll() {
    let cluster = Box::leak(Box::new(LocalCluster::start(2, 512 << 20)));
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    let resident_bytes = 4096 * statm.split(' ').nth(1).unwrap().parse::<usize>().unwrap();
    let cache = Cache::start(farside_cache::Config::new(resident_bytes + (64 << 20)), cluster.store()).unwrap();
    compiled::start_sections(cache, farside_launch::Governing::Measured);
    let address_bytes = 64 * LINE_BYTES;
    let spec = ObjectSpec { address_bytes, align_bytes: LINE_BYTES, site: "rivals", stripe_width: 0, density: 0.0 };
    let range = cache.space.allocate(spec).unwrap().range();
    unsafe { (range.start as *mut u8).write_bytes(1, range.len()) };

    let (site, lookup, runahead) = (c"rivals".as_ptr(), Lookup::InOrder, NO_RUNAHEAD);
    let section =
        |kind| Section { kind, runahead, stride: 8, record_bytes: 8, lookup, range_share: 0.0, density: 0.0, site };
    let access = |section, effect| Access {
        section,
        effect,
        width: 8,
        offset: 0,
        column_offset: 0,
        column_width: 0,
        forecaster: runahead,
    };
    // Without calls to the shared cache, the second section's stores go by page faults.
    let sections = vec![section(Kind::Scatter), section(Kind::Shared)];
    let mut nest = compiled::Loop::new(sections, vec![access(0, Effect::Store), access(1, Effect::Store)]);
    let rows = range.step_by(16).take(ITERATIONS).zip(0u64..);
    unsafe { nest.enter() };
    for (row, step) in rows.clone() {
        unsafe { nest.pointer(0, row).cast::<u64>().write_unaligned(step) };
        unsafe { nest.pointer(1, row + 8).cast::<u64>().write_unaligned(!step) };
    }
    unsafe { nest.leave() };
    rows.for_each(|(row, step)| assert_eq!(unsafe { (row as *const [u64; 2]).read_volatile() }, [step, !step]));
    let scatters = farside_sections::stats().into_iter().filter(|section| section.kind == "scatter");
    let stores: usize = scatters.map(|scatter| scatter.written_bytes as usize / (2 * 8)).sum();
    assert!((1..ITERATIONS / 4).contains(&stores), "it sent {stores} stores, one at a time");
}
