//! The few iterations that probe on along a table do so within windows, and still read the right bytes.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[allow(dead_code, reason = "it shares no sectors")]
#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use std::sync::atomic::Ordering::SeqCst;

use compiled::{LATER_SUSPENSIONS, LINK_BYTES, Loop, Step, simple_loop};
use farside_abi::{Effect, Kind, LINE_BYTES, Section};
use support::Far;

const BUDGET_BYTES: usize = 96 << 20;
const CHAIN_BYTES: usize = 4096;
const STEPS: usize = 600_000;
/// One chain in this many is long, and so is the last of the table.
const LONG_CHAIN_PERIOD: usize = 256;
const LONG_CHAIN_LINKS: usize = 16;

fn links(first: usize) -> usize {
    if first / CHAIN_BYTES % LONG_CHAIN_PERIOD == LONG_CHAIN_PERIOD - 1 { LONG_CHAIN_LINKS } else { 1 }
}

#[test]
fn stragglers_take_several_steps_in_a_round_and_see_what_is_there() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let far = Far::new(cache, 2 * BUDGET_BYTES / LINE_BYTES);
    let mut values = Vec::from_iter(0..far.range().len() / CHAIN_BYTES);
    // A long chain ends with its page, so the windows of some would reach into the next line, or beyond the table.
    let first_of = |chain: usize| far.range().start + (chain + 1) * CHAIN_BYTES - LONG_CHAIN_LINKS * LINK_BYTES;
    let links_of = |chain: usize| (first_of(chain)..).step_by(LINK_BYTES).take(links(first_of(chain)));
    let set = |chain: usize, value: usize| {
        for link in links_of(chain) {
            unsafe { (link as *mut usize).write_volatile(value + link) };
        }
    };
    values.iter().for_each(|&chain| set(chain, chain));

    let (simple, mut rng) = (simple_loop(Kind::Gather, Effect::Load, 0.0), fastrand::Rng::with_seed(1));
    let mut nest = Loop::new(vec![Section { runahead: 0, ..simple.sections[0] }], simple.accesses.into());
    nest.links = links;
    // A hot key is among the stragglers, so several of them want the same record in a row.
    let hot_chain = LONG_CHAIN_PERIOD - 1;
    let chains =
        Vec::from_iter((0..STEPS).map(|_| if rng.u8(..) == 0 { hot_chain } else { rng.usize(..values.len()) }));
    let steps: Vec<Step> = chains.iter().map(|&chain| (0, first_of(chain))).collect();
    let mut later_links = 0;
    unsafe {
        nest.enter();
        for (at, &chain) in chains.iter().enumerate() {
            nest.header(&steps[at..]);
            for link in links_of(chain) {
                assert_eq!(nest.pointer(0, link).cast::<usize>().read(), values[chain] + link, "step {at}");
            }
            later_links += links_of(chain).count() - 1;
            if at == STEPS / 2 {
                // Records change in the windows of every batch, before an acquire.
                nest.leave();
                for long_chain in (hot_chain..values.len()).step_by(LONG_CHAIN_PERIOD) {
                    values[long_chain] = at;
                    set(long_chain, at);
                }
                nest.enter();
            }
        }
        nest.leave();
    }
    let stats = farside_sections::stats().into_iter().find(|it| it.kind == "gather").unwrap();
    let later_suspensions = LATER_SUSPENSIONS.load(SeqCst);
    assert!(later_suspensions < later_links / 3 * 2, "{later_suspensions} waits for {later_links} links");
    assert!(stats.misses < 50, "{stats:?}");
}
