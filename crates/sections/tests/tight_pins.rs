//! A gather's buffers grow only into the room that a pinned object leaves.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[allow(dead_code, reason = "it shares no sectors")]
#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use compiled::{Loop, Step, simple_loop};
use farside_abi::{Access, Effect, Kind, LINE_BYTES, Section};
use support::Far;

const BUDGET_BYTES: usize = 64 << 20;
const STEPS: usize = 300_000;

#[test]
fn long_batches_leave_room_for_an_object_that_no_buffer_can_serve() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let (far, mut rng) = (Far::new(cache, 2 * BUDGET_BYTES / LINE_BYTES), fastrand::Rng::with_seed(1));
    let steps: Vec<Step> = (0..STEPS).map(|_| (0, rng.usize(far.range()) & !7)).collect();
    let table = Far::new(cache, cache.budget_bytes() / 10 * 7 / LINE_BYTES);

    let [gather, tile] =
        [(Kind::Gather, 0.0), (Kind::Tile, 1.0)].map(|(kind, density)| simple_loop(kind, Effect::Load, density));
    let access = gather.accesses[0];
    let mut nest = Loop::new(
        vec![Section { runahead: 0, ..gather.sections[0] }, Section { ..tile.sections[0] }],
        vec![access, Access { section: 1, ..access }],
    );
    let mut buffer_bytes = |uses_table: bool| unsafe {
        nest.enter();
        for at in 0..STEPS {
            nest.poll();
            uses_table.then(|| nest.pointer(1, table.range().start));
            nest.header(&steps[at..]);
            nest.pointer(0, steps[at].1);
        }
        nest.leave();
        cache.usage().buffer_bytes
    };
    let [alone_bytes, beside_bytes] = [false, true].map(&mut buffer_bytes);
    assert!(beside_bytes < alone_bytes / 3 * 2, "{beside_bytes} beside the table, and {alone_bytes} alone");
}
