//! A slice that follows chains runs two batches ahead of its loop, which still reads the right bytes whatever interrupts that.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[allow(dead_code, reason = "it shares no sectors")]
#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use std::sync::atomic::Ordering::SeqCst;

use compiled::{LAST_BEGUN, LINK_BYTES, Loop, Step, simple_loop};
use farside_abi::{Effect, Kind, LINE_BYTES, Section};
use support::Far;

const BUDGET_BYTES: usize = 96 << 20;
const CHAIN_BYTES: usize = 4096;
const LINKS: usize = 3;

#[test]
fn a_slice_that_follows_chains_runs_two_batches_ahead() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let far = Far::new(cache, 2 * BUDGET_BYTES / LINE_BYTES);
    let mut values = Vec::from_iter(0..far.range().len() / CHAIN_BYTES);
    let links_of = |chain: usize| (0..LINKS).map(move |link| chain * CHAIN_BYTES + link * LINK_BYTES);
    let set = |chain: usize, value: usize| {
        for offset in links_of(chain) {
            unsafe { ((far.range().start + offset) as *mut usize).write_volatile(value + offset) };
        }
    };
    values.iter().for_each(|&chain| set(chain, chain));

    let (simple, mut rng) = (simple_loop(Kind::Gather, Effect::Load, 0.0), fastrand::Rng::with_seed(1));
    let mut nest = Loop::new(vec![Section { runahead: 0, ..simple.sections[0] }], simple.accesses.into());
    nest.links = |_| LINKS;
    let chains = Vec::from_iter((0..1_500_000).map(|_| rng.usize(..values.len())));
    let steps: Vec<Step> = chains.iter().map(|chain| (0, far.range().start + chain * CHAIN_BYTES)).collect();
    let (mut at, mut upsets, mut last_batches) = (0, 0, [0; 2]);
    let lead_at = |at: usize| LAST_BEGUN.load(SeqCst).saturating_sub(steps[at..].as_ptr().addr()) / size_of::<Step>();
    unsafe {
        nest.enter();
        while upsets < 5 {
            assert!(at < steps.len(), "the slice has got two batches ahead only {upsets} times");
            let former_lead_steps = lead_at(at);
            nest.header(&steps[at..]);
            let lead_steps = lead_at(at);
            // A slice begins all the steps of a batch in one call.
            if lead_steps > former_lead_steps {
                last_batches = [last_batches[1], lead_steps - former_lead_steps];
            }
            for offset in links_of(chains[at]) {
                let found = nest.pointer(0, far.range().start + offset).cast::<usize>().read();
                assert_eq!(found, values[chains[at]] + offset, "step {at}");
            }
            at += 1;
            if lead_steps <= last_batches[0] + last_batches[1] {
                continue;
            }
            upsets += 1;
            if upsets % 2 == 0 {
                // The loop departs from its slice.
                at += 5000;
            } else {
                // Records change in every batch, before an acquire.
                nest.leave();
                for &chain in chains[at..at + lead_steps].iter().step_by(997) {
                    values[chain] = at;
                    set(chain, at);
                }
                nest.enter();
            }
            LAST_BEGUN.store(0, SeqCst);
        }
        nest.leave();
    }
}
