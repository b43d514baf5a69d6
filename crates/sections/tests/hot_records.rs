//! A gather that has to wait for its lenders comes to keep its hot records, and no store to one goes unseen.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use std::time::{Duration, Instant};

use compiled::{Loop, Step, simple_loop, with_shared};
use farside_abi::{Effect, Kind, LINE_BYTES, Lookup, Section};
use support::{Far, signal_lenders};

const BUDGET_BYTES: usize = 96 << 20;
const RECORDS: usize = 1000;
const STEPS: usize = 1 << 19;
const PATIENCE: Duration = Duration::from_secs(60);

fn fetched_bytes() -> usize {
    farside_sections::stats().iter().filter(|it| it.kind == "gather").map(|it| it.fetched_bytes as usize).sum()
}

unsafe fn store(kind: Kind, addresses: &[usize], salt: usize) {
    let mut nest = simple_loop(kind, Effect::Store, 0.0);
    nest.enter();
    for &address in addresses {
        let write = |pointer: *mut u8| pointer.cast::<usize>().write_volatile(address ^ salt);
        let pointer = nest.pointer(0, address);
        if kind == Kind::Shared { with_shared(address, 8, true, write) } else { write(pointer) }
    }
    nest.leave();
}

/// Checks every step's record, and says whether most were hot.
unsafe fn gather(nest: &mut Loop, steps: &[Step], salt: usize) -> bool {
    let before = fetched_bytes();
    nest.enter();
    for (at, &(_, address)) in steps.iter().enumerate() {
        nest.header(&steps[at..]);
        assert_eq!(nest.pointer(0, address).cast::<usize>().read(), address ^ salt);
    }
    nest.leave();
    fetched_bytes() - before < steps.len() * size_of::<usize>() / 4
}

#[test]
fn hot_records_are_kept_until_they_change() {
    let cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let (far, mut rng) = (Far::new(cache, 2 * BUDGET_BYTES / LINE_BYTES), fastrand::Rng::with_seed(1));
    let addresses = Vec::from_iter((0..RECORDS).map(|_| rng.usize(far.range()) & !7));
    let steps: Vec<Step> = (0..STEPS).map(|_| (0, addresses[rng.usize(..RECORDS)])).collect();
    let work = move || {
        let simple = simple_loop(Kind::Gather, Effect::Load, 0.0);
        let section = Section { lookup: Lookup::InOrder, runahead: 0, ..simple.sections[0] };
        let (mut nest, began) = (Loop::new(vec![section], simple.accesses.to_vec()), Instant::now());
        for (salt, kind) in
            [Kind::Scatter, Kind::Combining, Kind::Guard, Kind::Shared, Kind::Scatter].into_iter().enumerate()
        {
            unsafe { store(kind, &addresses, salt) };
            while !(unsafe { gather(&mut nest, &steps, salt) } && cache.usage().granted_bytes > 0) {
                assert!(began.elapsed() < PATIENCE, "the records are not kept after {kind:?}");
            }
        }
    };
    let worker = std::thread::spawn(work);
    while !worker.is_finished() {
        if cache.usage().granted_bytes == 0 {
            signal_lenders(libc::SIGSTOP);
            std::thread::sleep(Duration::from_millis(10));
            signal_lenders(libc::SIGCONT);
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    worker.join().unwrap();
}
