//! How other threads reach a worker.

use std::io;
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use farside_wire::JobId;
use farside_wire::control::Answer;
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};

/// Names a connection within its worker, also after the connection's slot has been reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ConnectionId {
    /// First, so that older connections sort first.
    pub serial: u64,
    pub slot: usize,
}

pub(crate) enum Letter {
    /// A connection for this worker to serve.
    Accepted(TcpStream),
    /// The answer to a pull or a probe that this connection asked for.
    Answer(ConnectionId, Answer),
    /// A fence is waiting for this job's half-applied writes.
    Fencing(JobId),
    /// The process has no descriptor left for a new connection.
    OutOfDescriptors,
    /// A worker has closed connections for that reason.
    DescriptorsFreed,
}

pub(crate) struct Mailbox {
    letters: Mutex<Vec<Letter>>,
    bell: OwnedFd,
}

impl Mailbox {
    pub fn new() -> io::Result<Self> {
        Ok(Self { letters: Mutex::default(), bell: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)? })
    }

    pub fn post(&self, letter: Letter) {
        self.letters.lock().push(letter);
        self.ring();
    }

    /// Wakes the worker, which watches the bell edge-triggered and so never has to read it.
    pub fn ring(&self) {
        rustix::io::write(&self.bell, &1_u64.to_ne_bytes()).expect("an eventfd counts to 2^64");
    }

    pub fn bell(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }

    pub fn collect(&self) -> Vec<Letter> {
        std::mem::take(&mut self.letters.lock())
    }
}
