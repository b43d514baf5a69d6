//! The buffers in which records are made and opened. Each is borrowed for one call, so a process has only as many as
//! it has had calls at once, and a core mostly gets the one that is in its cache.
//!
//! There is no lock for a fork to copy, and no destructor for a thread to run.

use std::ops::{Deref, DerefMut};
use std::ptr;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::record::{MAX_RECORD_BYTES, MAX_TEXT_BYTES};
use crate::tcp;

/// The most records in one system call: a line of 256 KiB and its framing, as in the clear.
const MAX_BATCH_RECORDS: usize = 17;
pub(super) const MIN_BATCH_RECORDS: usize = 4;
/// A batch, and what goes before it: a key's renewal, or the start of a record that an earlier read has left.
const BUFFER_BYTES: usize = (MAX_BATCH_RECORDS + 1) * MAX_RECORD_BYTES;
const SLOTS: usize = 64;

type Buffer = [u8; BUFFER_BYTES];

/// Null, or a boxed buffer that nobody is using.
#[repr(align(64))]
struct Slot(AtomicPtr<Buffer>);

static SPARE: [Slot; SLOTS] = [const { Slot(AtomicPtr::new(ptr::null_mut())) }; _];

/// How many full records one system call moves. A job with a small budget has small sockets. It then touches only the start of each
/// buffer, and what a full socket leaves with its tunnel is at most half of what the kernel holds.
pub(super) fn batch_records() -> usize {
    (tcp::send_buffer_bytes() / 2 / MAX_TEXT_BYTES).clamp(MIN_BATCH_RECORDS, MAX_BATCH_RECORDS)
}

/// A borrowed buffer. It holds whatever its last user left.
pub(super) struct Scratch {
    buffer: *mut Buffer,
    core: usize,
}

impl Scratch {
    pub fn borrow() -> Self {
        // SAFETY: it has no preconditions.
        let core = usize::try_from(unsafe { libc::sched_getcpu() }).unwrap_or(0);
        let full_slots = slots_from(core).filter(|slot| !slot.load(Relaxed).is_null());
        let spare = full_slots.map(|slot| slot.swap(ptr::null_mut(), Acquire)).find(|buffer| !buffer.is_null());
        // Its pages take no memory until they are touched.
        let fresh = || Box::into_raw(vec![0_u8; BUFFER_BYTES].into_boxed_slice()).cast();
        Self { buffer: spare.unwrap_or_else(fresh), core }
    }
}

/// Every slot, and the core's own first.
fn slots_from(core: usize) -> impl Iterator<Item = &'static AtomicPtr<Buffer>> {
    (core..core + SLOTS).map(|index| &SPARE[index % SLOTS].0)
}

impl Drop for Scratch {
    fn drop(&mut self) {
        for slot in slots_from(self.core) {
            if slot.compare_exchange(ptr::null_mut(), self.buffer, Release, Relaxed).is_ok() {
                return;
            }
        }
        // SAFETY: `borrow` has made it from a box of this size, and nobody else has it.
        drop(unsafe { Box::from_raw(self.buffer) });
    }
}

impl Deref for Scratch {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the buffer is this borrower's alone until it is dropped.
        unsafe { &*self.buffer }
    }
}

impl DerefMut for Scratch {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: the buffer is this borrower's alone until it is dropped.
        unsafe { &mut *self.buffer }
    }
}
