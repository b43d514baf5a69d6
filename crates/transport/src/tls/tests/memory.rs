//! What a tunnel allocates, and where its keys lie.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::io::{Read, Write};

use super::peer::{End, connect};
use super::{MAX_TEXT_BYTES, RECORDS_PER_KEY, noise};
use crate::is_handling_keys;

/// One thread's allocations.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Counts {
    /// Blocks of which forked children get a copy.
    ordinary: u32,
    /// Blocks that they find wiped.
    protected: u32,
    held_bytes: isize,
}

thread_local!(static COUNTS: Cell<Counts> = const { Cell::new(Counts { ordinary: 0, protected: 0, held_bytes: 0 }) });

struct Counter;

#[global_allocator]
static ALLOCATOR: Counter = Counter;

// SAFETY: it passes every call on to the system's allocator.
unsafe impl GlobalAlloc for Counter {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let mut counts = COUNTS.get();
        // The buffers for records are the process's, and are left out.
        if layout.size() < 18 * MAX_TEXT_BYTES {
            counts.ordinary += u32::from(!is_handling_keys());
            counts.protected += u32::from(is_handling_keys());
            counts.held_bytes += layout.size().cast_signed();
        }
        COUNTS.set(counts);
        // SAFETY: the caller gives a layout that is not empty.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        COUNTS.set(Counts { held_bytes: COUNTS.get().held_bytes - layout.size().cast_signed(), ..COUNTS.get() });
        // SAFETY: the caller gives a block that `alloc` got from there with this layout.
        unsafe { System.dealloc(block, layout) }
    }
}

fn counts_of(work: impl FnOnce()) -> Counts {
    COUNTS.set(Counts::default());
    work();
    COUNTS.get()
}

#[test]
fn whole_writes_and_reads_allocate_nothing() {
    let (mut ours, mut stock) = connect(End::Caller);
    for bytes in [1, 1000, MAX_TEXT_BYTES, 100_000] {
        let mut text = noise(bytes);
        assert_eq!(counts_of(|| ours.stream.write_all(&text).unwrap()), Counts::default());
        let echo = stock.open(&ours.sent());
        ours.wire.write_all(&stock.seal(&echo)).unwrap();
        assert_eq!(counts_of(|| ours.stream.read_exact(&mut text).unwrap()), Counts::default());
    }
}

#[test]
fn a_tunnel_keeps_little_of_what_it_was_not_asked_for_and_nothing_when_idle() {
    let (mut ours, mut stock) = connect(End::Lender);
    let mut text = noise(100_000);
    ours.wire.write_all(&stock.seal(&text)).unwrap();
    let kept_bytes = counts_of(|| ours.stream.read_exact(&mut text[..10]).unwrap()).held_bytes;
    assert!(kept_bytes <= 33 << 10, "{kept_bytes}");
    assert_eq!(counts_of(|| ours.stream.read_exact(&mut text[10..]).unwrap()).held_bytes, -kept_bytes);
    let idle_bytes = -counts_of(|| drop(ours.stream)).held_bytes;
    assert!(idle_bytes < 4 << 10, "{idle_bytes}");
}

/// The keys themselves are part of the tunnel. Deriving the next ones allocates, which shows where it is done.
#[test]
fn a_caller_renews_both_keys_where_forked_children_cannot_see_it() {
    let (mut ours, mut stock) = connect(End::Caller);
    let worn = counts_of(|| (0..=RECORDS_PER_KEY).for_each(|_| ours.stream.write_all(b"x").unwrap()));
    assert!(worn.ordinary == 0 && worn.protected > 0, "{worn:?}");
    stock.open(&ours.sent());

    stock.0.refresh_traffic_keys().unwrap();
    ours.wire.write_all(&stock.seal(b"x")).unwrap();
    let followed = counts_of(|| ours.stream.read_exact(&mut [0]).unwrap());
    let requested = counts_of(|| ours.stream.write_all(b"x").unwrap());
    for counts in [followed, requested] {
        assert!(counts.ordinary == 0 && counts.protected > 0, "{counts:?}");
    }
}
