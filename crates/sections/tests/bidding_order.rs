//! A gather does not pin an object that a needier section of its nest would push out again.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[allow(dead_code, reason = "it shares no sectors")]
#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use std::ffi::CStr;
use std::time::Duration;

use compiled::{Loop, Step, simple_loop};
use farside_abi::{Access, Effect, Kind, LINE_BYTES, Section};
use support::Far;

const BUDGET_BYTES: usize = 256 << 20;
const STEPS: usize = 200_000;

#[test]
fn a_gather_bids_after_needier_sections_however_late_they_come() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let [column, sums] = [40, 30].map(|percent| Far::new(cache, cache.budget_bytes() / 100 * percent / LINE_BYTES));
    let mut rng = fastrand::Rng::with_seed(1);
    let steps: Vec<Step> = (0..STEPS).map(|_| (0, rng.usize(column.range()) & !7)).collect();

    // Whether the column gets pinned within so many steps, by the nest at `site`, which uses the sums from `first_sum` on.
    let pins_column = |site: &'static CStr, first_sum: usize, most_steps: usize| unsafe {
        let [gather, tile] = [Kind::Gather, Kind::Tile].map(|kind| simple_loop(kind, Effect::Load, 1.0));
        let access = gather.accesses[0];
        let mut nest = Loop::new(
            vec![Section { runahead: 0, ..gather.sections[0] }, Section { site: site.as_ptr(), ..tile.sections[0] }],
            vec![access, Access { section: 1, ..access }],
        );
        nest.enter();
        let is_pinned = (0..most_steps).any(|at| {
            if at == 10 {
                std::thread::sleep(Duration::from_millis(300));
            }
            (at >= first_sum).then(|| nest.pointer(1, sums.range().start));
            nest.header(&steps[at % STEPS..]);
            nest.pointer(0, steps[at % STEPS].1);
            column.object.is_pinned()
        });
        nest.leave();
        is_pinned
    };
    assert!(!pins_column(c"late", 2000, STEPS));
    assert!(pins_column(c"never", usize::MAX, 100 * STEPS), "a section that never runs has kept the gather waiting");
}
