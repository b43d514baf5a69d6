//! A read ahead gives way to the read that is needed, so that a loop waits the unreachable timeout only once.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use farside_store::{Class, Op};
use support::{Far, signal_lenders};

/// The needed read is the older, and its failure would end this process.
#[test]
fn a_read_ahead_fails_before_a_needed_one() {
    let cache = support::start_with(48 << 20, |config| config.unreachable_timeout = Duration::from_secs(40));
    let far = Far::new(cache, 1);
    far.words()[0].store(7, Relaxed);
    cache.sync().unwrap();
    let ((slab, offset), has_failed) = (cache.table.place(far.range().start).unwrap(), Arc::<AtomicBool>::default());
    let [needed, ahead] = Box::leak(Box::new([[0]; 2]));

    signal_lenders(libc::SIGSTOP);
    // SAFETY: both buffers outlive their reads.
    unsafe {
        // A lender may answer while it is stopping.
        while !has_failed.load(Relaxed) {
            let ticket = cache.lane().read(slab, Class::Demand, Op::Read { offset, into: &raw mut needed[..] });
            let op = Op::Read { offset, into: &raw mut ahead[..] };
            cache.lane().read_ahead(slab, Class::Demand, op, &has_failed).wait();
            if has_failed.load(Relaxed) {
                signal_lenders(libc::SIGCONT);
                ticket.wait();
            }
        }
    }
    assert_eq!(*needed, [7]);
}
