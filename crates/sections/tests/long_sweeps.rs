//! A long sweep gets a deep ring as it goes, and reads what was written, also if the lenders were told to store that in columns.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[allow(dead_code, reason = "it runs no slice")]
#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use compiled::{Loop, simple_loop};
use farside_abi::{Effect, Kind, LINE_BYTES, NO_RUNAHEAD, PAGE_BYTES, Section};
use support::Far;

const BUDGET_BYTES: usize = 384 << 20;
const SWEPT_BYTES: usize = 32 * LINE_BYTES;
/// A sweep on a crowded core may be too slow to need a deep ring.
const MAX_SWEEPS: usize = 100;

fn loop_of(kind: Kind, effect: Effect, record_bytes: u32) -> Loop {
    let simple = simple_loop(kind, effect, 0.0);
    Loop::new(vec![Section { record_bytes, runahead: NO_RUNAHEAD, ..simple.sections[0] }], vec![simple.accesses[0]])
}

#[test]
fn a_long_sweep_gets_a_deep_ring_and_reads_what_was_written() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let far = Far::new(cache, 2 * BUDGET_BYTES / LINE_BYTES);
    let addresses = || (far.range().start..far.range().start + SWEPT_BYTES).step_by(PAGE_BYTES + 8);
    let (mut filling, mut sweeping) =
        (loop_of(Kind::Combining, Effect::Store, 128), loop_of(Kind::Stream, Effect::Load, 0));
    unsafe {
        filling.enter();
        addresses().for_each(|address| filling.pointer(0, address).cast::<usize>().write(address));
        filling.leave();
    }
    let has_deep_ring = |_| unsafe {
        sweeping.enter();
        for address in addresses() {
            assert_eq!(sweeping.pointer(0, address).cast::<usize>().read(), address);
        }
        sweeping.leave();
        farside_sections::stats().iter().any(|it| it.kind == "stream" && it.line_bytes == 1 << 20)
    };
    assert!((0..MAX_SWEEPS).any(has_deep_ring));
}
