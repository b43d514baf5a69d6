//! A loop may end while its appends to a new object are still in flight. Whoever comes next sees them all the same.
#![allow(unsafe_op_in_unsafe_fn, clippy::undocumented_unsafe_blocks, clippy::cast_possible_truncation)]

#[path = "model/compiled.rs"]
mod compiled;
#[expect(dead_code, reason = "it measures no memory")]
#[path = "../../cache/tests/support/mod.rs"]
mod support;

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use compiled::{Loop, Step, simple_loop, with_shared};
use farside_abi::{Effect, Kind, LINE_BYTES, Lookup, Section};
use farside_cache::Cache;
use support::{Far, signal_lenders};

const BUDGET_BYTES: usize = 32 << 20;

fn steps(far: &Far) -> Vec<Step> {
    far.range().skip(LINE_BYTES - 800).step_by(8).take(200).map(|address| (0, address)).collect()
}

unsafe fn store(kind: Kind, far: &Far, salt: usize) {
    let mut nest = simple_loop(kind, Effect::Store, 0.0);
    for half in steps(far).chunks(100) {
        nest.enter();
        half.iter().for_each(|&(_, address)| nest.pointer(0, address).cast::<usize>().write_unaligned(address ^ salt));
        nest.leave();
    }
}

unsafe fn check((kind, lookup): (Kind, Lookup), far: &Far, salt: usize) {
    let (simple, steps) = (simple_loop(kind, Effect::Load, 0.0), steps(far).leak());
    let mut nest = Loop::new(vec![Section { lookup, runahead: 0, ..simple.sections[0] }], simple.accesses.to_vec());
    nest.enter();
    for (at, &(_, address)) in steps.iter().enumerate() {
        nest.header(&steps[at..]);
        let check = |pointer: *mut u8| assert_eq!(pointer.cast::<usize>().read_unaligned(), address ^ salt, "{kind:?}");
        let pointer = nest.pointer(0, address);
        if kind == Kind::Shared { with_shared(address, 8, false, check) } else { check(pointer) }
    }
    nest.leave();
}

/// Runs `first` on a thread while the lenders are stopped, and begins `then` on another before they go on. That is told whether
/// they have.
fn across_a_stop(first: impl FnOnce() + Send, then: impl FnOnce(&AtomicBool) + Send) {
    let (has_resumed, (done, wait)) = (AtomicBool::new(false), std::sync::mpsc::channel());
    signal_lenders(libc::SIGSTOP);
    std::thread::scope(|scope| {
        // A thread's end waits for its drains.
        scope.spawn(move || (first(), done.send(())));
        wait.recv_timeout(Duration::from_secs(60)).expect("the release has waited");
        scope.spawn(|| then(&has_resumed));
        std::thread::sleep(Duration::from_millis(20));
        has_resumed.store(true, SeqCst);
        signal_lenders(libc::SIGCONT);
    });
}

#[test]
fn only_releases_of_unread_objects_leave_their_appends_in_flight() {
    const IN_PLACE: (Kind, Lookup) = (Kind::Guard, Lookup::InOrder);
    const STREAM: (Kind, Lookup) = (Kind::Stream, Lookup::InOrder);
    let cache: &Cache = support::start(BUDGET_BYTES);
    compiled::start_sections(cache, farside_launch::Governing::Off);
    let new_object = || Far::new(cache, 2 * BUDGET_BYTES / LINE_BYTES);

    let others = [Kind::Tile, Kind::Gather, Kind::Shared].map(|kind| (kind, Lookup::InOrder));
    for reader in [IN_PLACE, STREAM, (Kind::Gather, Lookup::Hashed)].into_iter().chain(others) {
        let far = new_object();
        across_a_stop(|| unsafe { store(Kind::Combining, &far, 1) }, |_| unsafe { check(reader, &far, 1) });
    }
    for writer in [Kind::Guard, Kind::Scatter, Kind::Combining] {
        let far = new_object();
        across_a_stop(|| unsafe { store(Kind::Partition, &far, 1) }, |_| unsafe { store(writer, &far, 2) });
        unsafe { check(STREAM, &far, 2) };
    }

    let far = new_object();
    across_a_stop(
        || unsafe { store(Kind::Combining, &far, 1) },
        |has_resumed| assert!(cache.sync().is_ok() && has_resumed.load(SeqCst)),
    );
    unsafe { check(STREAM, &far, 1) };
    across_a_stop(
        || {},
        |has_resumed| {
            unsafe { store(Kind::Combining, &far, 2) };
            assert!(has_resumed.load(SeqCst));
        },
    );
    unsafe { check(STREAM, &far, 2) };
}
