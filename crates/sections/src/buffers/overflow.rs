//! Memory for drains that wait for the repair of their slab, so that their buffers are free for the stores to all other slabs.
//!
//! It is borrowed from the budget only when a loop would otherwise wait, and goes back as those drains complete.

use std::cell::RefCell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_cache::{Buffer, Cache, Ticket};

/// All threads together take at most one part in so many of the budget.
const BUDGET_DIVISOR: usize = 4;
/// A thread borrows one part in so many at a time, within these bounds.
const CHUNK_DIVISOR: usize = 1024;
const MIN_CHUNK_BYTES: usize = 64 << 10;
const MAX_CHUNK_BYTES: usize = 2 * LINE_BYTES;
/// No drain takes less. That bounds their number, and so their records, as a lane's requests are bounded.
const MIN_DRAIN_BYTES: usize = PAGE_BYTES;

static BORROWED_BYTES: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// The chunk that this thread is filling, and how much of that it has used.
    static FILLING: RefCell<(Weak<Chunk>, usize)> = const { RefCell::new((Weak::new(), 0)) };
}

/// It lives until the last of its drains has completed.
struct Chunk(Buffer);

impl Chunk {
    fn borrow(cache: &Cache, least_bytes: usize) -> Option<Self> {
        let budget_bytes = cache.budget_bytes();
        let usual_bytes = (budget_bytes / CHUNK_DIVISOR).clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        let bytes = least_bytes.max(usual_bytes).next_multiple_of(PAGE_BYTES);
        let more = |borrowed: usize| Some(borrowed + bytes).filter(|&all| all <= budget_bytes / BUDGET_DIVISOR);
        BORROWED_BYTES.fetch_update(Relaxed, Relaxed, more).ok()?;
        let buffer = cache.buffers.borrow_from_reserve(bytes);
        if buffer.is_none() {
            BORROWED_BYTES.fetch_sub(bytes, Relaxed);
        }
        buffer.map(Self)
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        BORROWED_BYTES.fetch_sub(self.0.bytes(), Relaxed);
    }
}

/// Moves a drain's bytes here, if it waits for a repair and there is room. Says whether it has.
pub(super) fn take_in(cache: &Cache, ticket: Ticket) -> bool {
    let Some((chunk, offset)) = ticket.held_bytes().and_then(|bytes| find_room(cache, bytes.max(MIN_DRAIN_BYTES)))
    else {
        return false;
    };
    // SAFETY: that much of the chunk is this drain's alone.
    unsafe { ticket.move_held(chunk.0.as_ptr().add(offset), chunk) };
    true
}

fn find_room(cache: &Cache, bytes: usize) -> Option<(Arc<Chunk>, usize)> {
    let (chunk, used_bytes) = FILLING.try_with(|filling| filling.borrow().clone()).ok()?;
    let (chunk, offset) = match chunk.upgrade().filter(|chunk| used_bytes + bytes <= chunk.0.bytes()) {
        Some(chunk) => (chunk, used_bytes),
        None => (Arc::new(Chunk::borrow(cache, bytes)?), 0),
    };
    FILLING.set((Arc::downgrade(&chunk), offset + bytes));
    Some((chunk, offset))
}
