//! A worker's buffers for frames. Connections hold them only while a frame passes, so that thousands of idle ones
//! cost nothing, and the one in use is usually still in the processor's cache.

use std::cell::{Cell, RefCell};
use std::ops::{Deref, DerefMut};
use std::rc::Rc;

/// Sizes are powers of two plus this, so that a round payload fits together with its framing.
const FRAMING_BYTES: usize = 128;
const SMALLEST_BYTES: usize = 128;
/// What a worker's buffers may take if memory is not short.
pub const USUAL_BUFFER_BYTES: usize = 160 << 20;
/// Room for a few of the largest frames.
pub const LEAST_BUFFER_BYTES: usize = 40 << 20;

pub(crate) struct Limits {
    /// When connections hold more than this, those that have stood still the longest are closed.
    pub held_bytes: usize,
    /// The part of that which [large writes](crate::serve::intake) may take. The rest is always left for replies and small requests.
    pub write_bytes: usize,
    /// Unused buffers beyond this are given back to the system.
    spare_bytes: usize,
}

pub(crate) struct Buffers {
    pub limits: Limits,
    /// By the logarithm of their size.
    spare: RefCell<[Vec<Box<[u8]>>; 32]>,
    spare_bytes: Cell<usize>,
    held_bytes: Cell<usize>,
}

impl Buffers {
    /// Those in use and those kept for reuse take about `total_bytes` at most.
    pub fn new(total_bytes: usize) -> Self {
        let spare_bytes = total_bytes.max(LEAST_BUFFER_BYTES) / 5;
        let held_bytes = 4 * spare_bytes;
        let limits = Limits { held_bytes, write_bytes: held_bytes / 4 * 3, spare_bytes };
        Self { limits, spare: RefCell::default(), spare_bytes: Cell::new(0), held_bytes: Cell::new(0) }
    }

    /// A buffer of this length. It holds whatever its last user left, so all that is sent must be written first.
    pub fn take(self: &Rc<Self>, length: usize) -> Buffer {
        let round_bytes = length.saturating_sub(FRAMING_BYTES).max(SMALLEST_BYTES).next_power_of_two();
        let spare = self.spare.borrow_mut()[round_bytes.ilog2() as usize].pop();
        let spare = spare.inspect(|bytes| self.spare_bytes.set(self.spare_bytes.get() - bytes.len()));
        let bytes = spare.unwrap_or_else(|| vec![0; round_bytes + FRAMING_BYTES].into());
        self.held_bytes.set(self.held_bytes.get() + bytes.len());
        Buffer { bytes, length, home: Rc::clone(self) }
    }

    /// A buffer with a copy of `bytes`.
    pub fn copy(self: &Rc<Self>, bytes: &[u8]) -> Buffer {
        let mut buffer = self.take(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer
    }

    /// Whether so many are in use that connections should take as little as they can.
    pub fn are_short(&self) -> bool {
        self.held_bytes() >= self.limits.held_bytes / 2
    }

    /// The size of the buffers in use.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes.get()
    }
}

pub(crate) struct Buffer {
    bytes: Box<[u8]>,
    length: usize,
    home: Rc<Buffers>,
}

impl Buffer {
    /// What it counts for against the [`Limits`], which is up to twice its length.
    pub fn memory_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Its first `length` bytes. They move if they are only a small part, so that what waits to be sent holds little memory.
    pub fn shrink(mut self, length: usize) -> Self {
        self.length = length.min(self.length);
        if length < self.bytes.len() / 8 { self.home.copy(&self) } else { self }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[..self.length]
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let (home, bytes) = (&self.home, std::mem::take(&mut self.bytes));
        home.held_bytes.set(home.held_bytes.get() - bytes.len());
        if home.spare_bytes.get() + bytes.len() <= home.limits.spare_bytes {
            home.spare_bytes.set(home.spare_bytes.get() + bytes.len());
            home.spare.borrow_mut()[(bytes.len() - FRAMING_BYTES).ilog2() as usize].push(bytes);
        }
    }
}
