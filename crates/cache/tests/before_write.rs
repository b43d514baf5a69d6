//! The owner of the cache hears of each write before it is sent, also of one for which no page has moved.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::ptr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use farside_cache::{Cache, Config};
use farside_store::Op;
use support::Far;

static WRITES: AtomicUsize = AtomicUsize::new(0);

#[test]
fn a_drain_to_an_absent_line_is_announced() {
    let config = Config { before_write: || _ = WRITES.fetch_add(1, Relaxed), ..Config::new(64 << 20) };
    let cache = Cache::start(config, support::store(|_| ())).unwrap();
    let far = Far::new(cache, 64);
    let (line, bytes) = (far.range().start, [7; 8]);
    let (slab, offset) = cache.place(line).unwrap();
    let op = Op::Write { offset, from: ptr::from_ref(&bytes[..]) };
    // SAFETY: the bytes outlive the ticket, and go to that line.
    let ticket = unsafe { cache.pager.drain(cache.lane(), slab, &[line], op) }.unwrap();
    assert_eq!(WRITES.load(Relaxed), 1);
    ticket.wait();
    assert_eq!(far.words()[0].load(Relaxed), u64::from_ne_bytes(bytes));
    assert_eq!(WRITES.load(Relaxed), 1);
}
