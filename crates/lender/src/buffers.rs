//! A worker's buffers for frames. Connections hold them only while a frame passes, so that thousands of idle ones
//! cost nothing, and the one in use is usually still in the processor's cache.

use std::cell::{Cell, RefCell};
use std::ops::{Deref, DerefMut};
use std::rc::Rc;

/// Sizes are powers of two plus this, so that a round payload fits together with its framing.
const FRAMING_BYTES: usize = 128;
const SMALLEST_BYTES: usize = 128;
/// Buffers beyond this are given back to the system, not kept for reuse.
const SPARE_LIMIT_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct Buffers {
    /// By the logarithm of their size.
    spare: RefCell<[Vec<Box<[u8]>>; 32]>,
    spare_bytes: Cell<usize>,
    held_bytes: Cell<usize>,
}

impl Buffers {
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
        if home.spare_bytes.get() + bytes.len() <= SPARE_LIMIT_BYTES {
            home.spare_bytes.set(home.spare_bytes.get() + bytes.len());
            home.spare.borrow_mut()[(bytes.len() - FRAMING_BYTES).ilog2() as usize].push(bytes);
        }
    }
}
