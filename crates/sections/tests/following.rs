//! A loop follows its forecast from batch to batch, and reads the right bytes whatever interrupts that.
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

const BUDGET_BYTES: usize = 96 << 20;
/// The first loop runs over this many steps, and then the second over the same.
const BLOCK_STEPS: usize = 1000;
/// More than two batches can hold.
const FOLLOWED_STEPS: usize = 130_000;
const STEPS: usize = 2_000_000;
const STEP_BYTES: usize = 1024;

/// What happens to a loop that has been following for several batches.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Upset {
    /// A record that has been fetched changes, before an acquire.
    Store,
    /// An inner loop's slice takes the section over, and the loop goes another way.
    Takeover,
    /// The loop leaves out this many steps.
    Skip(usize),
}

#[test]
fn a_loop_that_follows_its_forecast_sees_what_is_there() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let far = Far::new(cache, 2 * BUDGET_BYTES / LINE_BYTES);
    let mut values = Vec::from_iter(0..far.range().len() / STEP_BYTES);
    let address_of = |record: usize| far.range().start + record * STEP_BYTES;

    let (simple, mut rng) = (simple_loop(Kind::Gather, Effect::Load, 0.0), fastrand::Rng::with_seed(1));
    // The second section has no access, and only names the inner slice.
    let sections = [(Kind::Gather, 0), (Kind::Guard, 2)].map(|(kind, runahead)| Section {
        kind,
        lookup: Lookup::InOrder,
        runahead,
        ..simple.sections[0]
    });
    let mut nest = Loop::new(sections.into(), vec![simple.accesses[0], Access { forecaster: 1, ..simple.accesses[0] }]);
    let steps: Vec<Step> = (0..STEPS).map(|_| (0, address_of(rng.usize(..values.len())))).collect();
    values.iter().for_each(|&record| unsafe { (address_of(record) as *mut usize).write_volatile(record) });
    let record_of = |address: usize| (address - far.range().start) / STEP_BYTES;
    let mut upsets = vec![Upset::Store, Upset::Skip(3), Upset::Skip(100), Upset::Takeover, Upset::Store];
    let mut followed_steps = 0;
    unsafe {
        nest.enter();
        for first in (0..STEPS).step_by(BLOCK_STEPS) {
            for at in first..first + BLOCK_STEPS {
                nest.poll();
                nest.look(1, false, &steps[at..]);
            }
            let mut upset = None;
            if followed_steps > FOLLOWED_STEPS {
                let Some(next) = upsets.pop() else { break };
                (upset, followed_steps) = (Some(next), 0);
            }
            nest.leave();
            if upset == Some(Upset::Store) {
                for &(_, address) in steps[first..].iter().step_by(997).take(40) {
                    values[record_of(address)] = first;
                    (address as *mut usize).write_volatile(first);
                }
            }
            nest.enter();
            let block = match upset {
                Some(Upset::Takeover) => 0..BLOCK_STEPS,
                Some(Upset::Skip(skipped)) => first + skipped..first + BLOCK_STEPS,
                _ => first..first + BLOCK_STEPS,
            };
            let is_inner = upset == Some(Upset::Takeover);
            for at in block.clone() {
                let has_called = nest.look(if is_inner { 2 } else { 0 }, is_inner, &steps[at..block.end]);
                followed_steps = if has_called { 0 } else { followed_steps + 1 };
                let address = steps[at].1;
                assert_eq!(nest.pointer(0, address).cast::<usize>().read(), values[record_of(address)], "step {at}");
            }
        }
        nest.leave();
    }
    let stats = farside_sections::stats().into_iter().find(|it| it.kind == "gather").unwrap();
    assert!(upsets.is_empty() && followed_steps > FOLLOWED_STEPS, "it does not follow again before {upsets:?}");
    assert!(stats.misses < 100, "{stats:?}");
}
