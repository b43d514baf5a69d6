//! Look-ahead that finds both copies out of reach does not end the job, and the loop never sees what it left in the buffers.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use std::sync::Barrier;
use std::time::Duration;

use compiled::{Loop, Step, simple_loop, with_shared};
use farside_abi::{Effect, Kind, LINE_BYTES, Lookup, Section};
use support::{Far, signal_lenders};

const BUDGET_BYTES: usize = 64 << 20;
const LOOPS: [(Kind, Lookup); 4] = [
    (Kind::Stream, Lookup::InOrder),
    (Kind::Gather, Lookup::InOrder),
    (Kind::Gather, Lookup::Hashed),
    (Kind::Shared, Lookup::InOrder),
];
const STEPS: usize = 1000;
const STEP_BYTES: usize = 4096;

#[test]
fn reads_ahead_may_fail() {
    let cache = support::start_with(BUDGET_BYTES, |config| config.unreachable_timeout = Duration::from_secs(5));
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let far = Far::new(cache, 2 * BUDGET_BYTES / LINE_BYTES);
    far.range().step_by(STEP_BYTES).for_each(|address| unsafe { (address as *mut usize).write_volatile(address) });
    cache.sync().unwrap();

    signal_lenders(libc::SIGSTOP);
    let barrier = &Barrier::new(LOOPS.len() + 1);
    std::thread::scope(|scope| {
        for ((kind, lookup), start) in LOOPS.into_iter().zip(far.lines().step_by(4)) {
            scope.spawn(move || unsafe { look_ahead_and_then_read(kind, lookup, start, barrier) });
        }
        barrier.wait();
        signal_lenders(libc::SIGCONT);
    });
}

unsafe fn look_ahead_and_then_read(kind: Kind, lookup: Lookup, start: usize, barrier: &Barrier) {
    let simple = simple_loop(kind, Effect::Load, 0.0);
    let mut nest = Loop::new(vec![Section { lookup, runahead: 0, ..simple.sections[0] }], simple.accesses.to_vec());
    let steps: Vec<Step> = (0..STEPS).map(|step| (0, start + step * STEP_BYTES)).collect();
    nest.enter();
    nest.header(&steps);
    barrier.wait();
    for (at, &(index, address)) in steps.iter().enumerate() {
        let check = |pointer: *mut u8| assert_eq!(pointer.cast::<usize>().read(), address, "{kind:?}, step {at}");
        let pointer = nest.pointer(index, address);
        if kind == Kind::Shared {
            with_shared(address, 8, false, check)
        } else {
            check(pointer)
        }
        nest.header(&steps[at + 1..]);
    }
    nest.leave();
}
