//! What all private buffers have in common: their contract with a frame, their [memory], and their
//! [transfers](transfer).
//!
//! For example, a load misses its access slot. The frame claims the load's object and calls [`Buffer::access`]. The
//! buffer fetches the bytes into its memory, points the slot's view at them so that the next loads hit inline, and
//! returns where they are. At a release the frame calls [`Buffer::release`], and when the claim ends,
//! [`Buffer::clear`].

pub mod by_slab;
pub mod marks;
pub mod memory;
pub mod outbox;
mod overflow;
pub mod pipeline;
pub mod transfer;

use std::ops::Range;

use farside_abi::Order;

pub(crate) use self::memory::BufferMemory;
use crate::handle::AccessHandle;

/// The buffer of one section in one frame.
///
/// The frame calls `access` and `access_ahead` only for addresses in an object that the section has claimed, and
/// nothing outside that object may be buffered. A buffer may point its section's access slots at its memory. The frame
/// closes their views after `clear`, and the whole slots before it drops the buffer.
pub(crate) trait Buffer {
    /// Serves an access of the loop. A store writes through the pointer before the next call.
    fn access(&mut self, miss: &Miss) -> Served;

    /// Serves an access of a runahead slice. `now` says that it is the next that the loop will make in this section.
    fn access_ahead(&mut self, _ask: &Miss, _now: bool) -> Ahead {
        Ahead::Later
    }

    /// Returns once every buffered store has reached its home.
    fn release(&mut self);

    /// Releases, and forgets every buffered byte.
    fn clear(&mut self);

    /// Whether it holds bytes that can change without their object's version, so that it must be cleared at an acquire.
    fn is_unversioned(&self) -> bool {
        false
    }

    /// Tells it that its accesses keep alternating between objects. True if it should then serve them all, even pinned
    /// ones.
    fn interleave(&mut self) -> bool {
        false
    }

    /// Itself, if its runahead slice fills it in batches.
    fn batched(&mut self) -> Option<&mut dyn Batched> {
        None
    }

    /// Itself, if it is a growth log.
    fn growth_log(&mut self) -> Option<&mut dyn Growing> {
        None
    }

    /// The part of it that an earlier loop's slice fills, if there is one.
    fn forecast(&mut self) -> Option<&mut dyn Batched> {
        None
    }
}

/// What can put off the copies and the frees by which vectors grow.
pub(crate) trait Growing {
    /// Logs a copy between two claimed ranges that do not overlap.
    fn copy(&mut self, from: usize, to: usize, bytes: usize);

    /// Counts a block that the program has freed.
    fn note_free(&mut self, bytes: usize);

    /// How many of the blocks that were freed last must not go back to the heap yet.
    fn held_frees(&self) -> usize;
}

/// What a runahead slice fills, a batch of iterations at a time.
///
/// For each batch the frame calls `begin_batch`; then `end_round`, `send` and `receive` once a round; and then `seal`.
pub(crate) trait Batched {
    /// The slice is about to run over this many iterations.
    fn begin_batch(&mut self, iterations: usize);

    /// How many iterations the batch that has begun has room for, if they want as much as those of the last.
    fn room_iterations(&self) -> usize {
        usize::MAX
    }

    /// The batch that has begun is to have only this many iterations.
    fn shorten(&mut self, _iterations: usize) {}

    /// Queues requests for what the last round wanted. False if it wanted nothing.
    fn send(&mut self) -> bool;

    /// Whether it is an in-order gather, or the forecast of one.
    fn has_trace(&self) -> bool {
        false
    }

    /// A round has ended. What it wanted may be requested with that of later rounds.
    fn end_round(&mut self) {}

    /// Whether the slice never looks at what it wants here. That is then requested after its last round, all at once.
    fn can_wait(&self) -> bool {
        false
    }

    /// Whether the loop can do without the slice from here on, by following a forecast.
    fn follow_forecast(&mut self) -> bool {
        false
    }

    /// Whether all that `send` requested is there.
    fn has_arrived(&self) -> bool;

    /// Waits for all that `send` requested. If it has not arrived even then, a read has failed, and the buffer must be cleared.
    fn receive(&mut self);

    /// The last round is over and all has arrived, so the loop may use the batch.
    fn seal(&mut self) {}

    /// Turns the access slots and the other calls to the batch at a [stage](pipeline). False if there is no room for so many
    /// batches. The default suits what holds no bytes of its own.
    fn select(&mut self, _stage: usize) -> bool {
        true
    }

    /// The loop moves on to the batch that was the next.
    fn promote(&mut self) {}
}

/// An access that has missed.
pub(crate) struct Miss {
    pub handle: AccessHandle,
    pub address: usize,
    /// The range of the claimed object that it is in.
    pub object: Range<usize>,
    /// Its place in the batch of the section's slice.
    pub order: Order,
}

/// The outcome of [`Buffer::access`].
pub(crate) enum Served {
    /// The bytes are here.
    At(usize),
    /// They are here now, but the slice had not foreseen them.
    Unpredicted(usize),
    /// This access cannot be buffered.
    Refused,
}

/// The outcome of [`Buffer::access_ahead`].
pub(crate) enum Ahead {
    /// The bytes are here.
    At(usize),
    /// Perhaps in the next round.
    Later,
    /// There is no room to look this far ahead.
    Full,
}

/// A count or an offset for the wire. All are bounded by a buffer's or a slab's size.
#[inline]
pub(crate) fn narrow(value: usize) -> u32 {
    u32::try_from(value).expect("buffers and slabs are smaller than 4 GiB")
}

/// The raw slice of `length` elements at `address`.
pub(crate) fn span<T>(address: usize, length: usize) -> *mut [T] {
    std::ptr::slice_from_raw_parts_mut(address as *mut T, length)
}

/// Copies between buffers, or between a buffer and far memory.
///
/// # Safety
///
/// Both ranges must be valid and apart.
#[inline]
pub(crate) unsafe fn copy(from: usize, to: usize, bytes: usize) {
    let (from, to) = (from as *const u8, to as *mut u8);
    // SAFETY: the caller's. Naming the usual widths lets each be one move, not a call.
    unsafe {
        match bytes {
            4 => from.copy_to_nonoverlapping(to, 4),
            8 => from.copy_to_nonoverlapping(to, 8),
            16 => from.copy_to_nonoverlapping(to, 16),
            _ => from.copy_to_nonoverlapping(to, bytes),
        }
    }
}

/// Zeroes part of a buffer.
///
/// # Safety
///
/// The range must be valid.
pub(crate) unsafe fn zero(address: usize, bytes: usize) {
    // SAFETY: the caller's.
    unsafe { (address as *mut u8).write_bytes(0, bytes) }
}
