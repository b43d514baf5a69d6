//! A field that packs tightly is kept, even if one that does not has taken all the room before it.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[allow(dead_code, reason = "it runs no slice")]
#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use std::time::{Duration, Instant};

use compiled::{Loop, simple_loop};
use farside_abi::{Effect, Kind, LINE_BYTES, PAGE_BYTES, Section};
use support::Far;

const BUDGET_BYTES: usize = 64 << 20;
/// Neither array could be pinned.
const LINES: usize = BUDGET_BYTES / LINE_BYTES;
const PATIENCE: Duration = Duration::from_secs(120);

type Page = [u8; PAGE_BYTES];

fn fetched_bytes() -> usize {
    farside_sections::stats().iter().filter(|it| it.kind == "stream").map(|it| it.fetched_bytes as usize).sum()
}

/// An array on the lenders, whose pages are all alike.
unsafe fn filled(cache: &'static farside_cache::Cache, page: &Page) -> Far {
    let far = Far::new(cache, LINES);
    far.range().step_by(PAGE_BYTES).for_each(|address| (address as *mut Page).write(*page));
    let began = Instant::now();
    for line in far.lines() {
        while !matches!(cache.home(line), farside_cache::Home::Lenders { .. }) {
            assert!(began.elapsed() < PATIENCE, "a line stays mapped");
            cache.pager.retire(line);
            cache.pager.settle(line);
        }
    }
    far
}

/// Checks a word of each page, and returns the bytes that this has fetched.
unsafe fn sweep(far: &Far, page: &Page) -> usize {
    let simple = simple_loop(Kind::Stream, Effect::Load, 0.0);
    let (mut nest, before) =
        (Loop::new(vec![Section { ..simple.sections[0] }], vec![simple.accesses[0]]), fetched_bytes());
    nest.enter();
    for address in far.range().step_by(PAGE_BYTES) {
        assert_eq!(nest.pointer(0, address).cast::<[u8; 8]>().read(), page[..8]);
    }
    nest.leave();
    fetched_bytes() - before
}

#[test]
fn a_field_that_packs_tightly_displaces_one_that_does_not() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let mut rng = fastrand::Rng::with_seed(1);
    let noise: Page = std::array::from_fn(|_| rng.u8(..));
    let small_numbers: Page = std::array::from_fn(|at| if at % 8 == 0 { rng.u8(..) } else { 0 });
    unsafe {
        let (loose, tight) = (filled(cache, &noise), filled(cache, &small_numbers));
        let began = Instant::now();
        // Until a sweep finds no more room than the last.
        let mut granted_bytes = 0;
        while granted_bytes == 0 || granted_bytes != cache.usage().granted_bytes {
            granted_bytes = cache.usage().granted_bytes;
            sweep(&loose, &noise);
            assert!(began.elapsed() < PATIENCE, "the room is not filled");
        }
        while sweep(&tight, &small_numbers) > LINES * LINE_BYTES / 8 {
            sweep(&loose, &noise);
            assert!(began.elapsed() < PATIENCE, "the small numbers are not kept");
        }
    }
}
