//! A loop that has a forecast reads the right bytes, also where it leaves the forecast's way and after another's store.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[allow(dead_code, reason = "it shares no sectors")]
#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use compiled::{Loop, Step, simple_loop};
use farside_abi::{Access, Effect, Kind, LINE_BYTES, Lookup, Section};
use support::Far;

const BUDGET_BYTES: usize = 64 << 20;
const STEPS: usize = 300_000;
const STEP_BYTES: usize = 1024;

#[test]
fn a_loop_with_a_forecast_sees_what_is_there() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let far = Far::new(cache, 2 * BUDGET_BYTES / LINE_BYTES);
    let mut values = Vec::from_iter(0..far.range().len() / STEP_BYTES);
    let address_of = |record: usize| far.range().start + record * STEP_BYTES;
    values.iter().for_each(|&record| unsafe { (address_of(record) as *mut usize).write_volatile(record) });

    let (simple, mut rng) = (simple_loop(Kind::Gather, Effect::Load, 0.0), fastrand::Rng::with_seed(1));
    let section = Section { lookup: Lookup::InOrder, runahead: 0, ..simple.sections[0] };
    let mut nest = Loop::new(vec![section], vec![simple.accesses[0], Access { forecaster: 1, ..simple.accesses[0] }]);
    let records = Vec::from_iter((0..STEPS).map(|_| rng.usize(..values.len()) >> rng.u8(..16)));
    let steps: Vec<Step> = records.iter().map(|&record| (0, address_of(record))).collect();
    unsafe {
        nest.enter();
        for at in 0..STEPS {
            nest.header(&steps[at..]);
            let record = match at % 100_000 {
                40_000..40_003 | 50_000..50_020 => continue,
                60_000 => rng.usize(..values.len()),
                _ => records[at],
            };
            assert_eq!(nest.pointer(0, address_of(record)).cast::<usize>().read(), values[record], "step {at}");
            if at % 100_000 == 30_000 {
                nest.leave();
                values[records[at + 9]] = at;
                (steps[at + 9].1 as *mut usize).write_volatile(at);
                nest.enter();
            }
        }
        nest.leave();
    }
    let stats = farside_sections::stats().into_iter().find(|it| it.kind == "gather").unwrap();
    // Each acquire throws away what was fetched ahead.
    assert!(stats.misses < 100 && stats.fetched_bytes < STEPS as u64 * stats.line_bytes * 2, "{stats:?}");
}
