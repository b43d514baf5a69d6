//! What a loop has pinned or buffered goes to page faults once no loop runs any more.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[expect(dead_code, reason = "this loop has no runahead slice")]
#[path = "model/compiled.rs"]
mod compiled;

use std::time::{Duration, Instant};

use compiled::{Loop, simple_loop};
use farside_abi::{Access, Effect, Entry, Kind, LINE_BYTES, Nest, Section};
use farside_cache::{Cache, Config, ObjectSpec};
use farside_store::testing::LocalCluster;

unsafe extern "C" {
    fn farside_enter_2(nest: &Nest) -> Entry;
}

#[test]
fn a_sweep_on_page_faults_and_any_faults_that_turn_the_budget_over_get_the_memory_of_a_loop_that_has_ended() {
    let cluster = Box::leak(Box::new(LocalCluster::start(2, 256 << 20)));
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    let resident_bytes = 4096 * statm.split(' ').nth(1).unwrap().parse::<usize>().unwrap();
    let after_turnover = farside_sections::give_back_unused;
    let config = Config { after_turnover, ..Config::new(resident_bytes + (48 << 20)) };
    let cache = Cache::start(config, cluster.store()).unwrap();
    compiled::start_sections(cache, farside_launch::Governing::Measured);
    let [array, table] = [48, 2].map(|lines| {
        let address_bytes = lines * LINE_BYTES;
        let spec = ObjectSpec { address_bytes, align_bytes: LINE_BYTES, site: "ended", stripe_width: 0, density: 0.0 };
        cache.space.allocate(spec).unwrap()
    });
    let fill = |byte| unsafe { (array.range().start as *mut u8).write_bytes(byte, array.range().len()) };
    fill(1);

    let [stream, tile] =
        [(Kind::Stream, 0.0), (Kind::Tile, 1.0)].map(|(kind, density)| simple_loop(kind, Effect::Load, density));
    let mut nest = Loop::new(
        vec![Section { ..stream.sections[0] }, Section { ..tile.sections[0] }],
        vec![stream.accesses[0], Access { section: 1, ..stream.accesses[0] }],
    );
    let mut first_byte = || unsafe {
        nest.enter();
        nest.pointer(1, table.range().start);
        let byte = nest.pointer(0, array.range().start).read_volatile();
        nest.leave();
        byte
    };
    let idle_bytes = cache.usage().buffer_bytes;
    assert_eq!(first_byte(), 1);
    assert!(cache.usage().buffer_bytes > idle_bytes);
    let sweep = simple_loop(Kind::Tile, Effect::Load, 0.0);
    assert!(unsafe { farside_enter_2(sweep.nest) }.frame.is_null());
    assert!(cache.usage().buffer_bytes <= idle_bytes, "the loop keeps its buffers into the sweep");

    assert_eq!(first_byte(), 1);
    assert!(table.is_pinned() && cache.usage().buffer_bytes > idle_bytes);
    let deadline = Instant::now() + Duration::from_secs(120);
    fill(2);
    while table.is_pinned() || cache.usage().buffer_bytes > idle_bytes {
        assert!(Instant::now() < deadline, "the loop keeps its memory");
        fill(2);
    }
    assert_eq!(first_byte(), 2);
}
