//! Whether a guardian knows anything that a successor would lack. Its agent reads that after its death, which may come at any instant.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::event::{EventfdFlags, eventfd};

/// An event counter, which is above zero while the guardian is occupied.
pub struct Occupation {
    counter: OwnedFd,
    /// What this process has last said. That spares it system calls.
    is_occupied: bool,
}

impl Occupation {
    pub fn new() -> io::Result<Self> {
        Ok(Self::from(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    /// For the guardian. It says `true` before it takes a message out of a process's socket.
    pub fn set(&mut self, is_occupied: bool) {
        match (std::mem::replace(&mut self.is_occupied, is_occupied), is_occupied) {
            (false, true) => _ = rustix::io::write(&self.counter, &1_u64.to_ne_bytes()).expect("the counter was zero"),
            (true, false) => _ = rustix::io::read(&self.counter, &mut [0; 8]),
            _ => {}
        }
    }

    /// For the agent, once the guardian has gone.
    pub fn was_occupied(self) -> bool {
        rustix::io::read(&self.counter, &mut [0; 8]).is_ok()
    }
}

impl From<OwnedFd> for Occupation {
    fn from(counter: OwnedFd) -> Self {
        Self { counter, is_occupied: false }
    }
}

impl AsFd for Occupation {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.counter.as_fd()
    }
}
