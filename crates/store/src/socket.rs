//! A connection to a lender that never blocks, from `connect` through the handshake.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use farside_transport::{Stream, tcp};
use farside_wire::handshake::{Caller, Role, Verdict};
use farside_wire::{FrameError, LenderId, Secret};
use rustix::event::{PollFd, PollFlags, Timespec};

use crate::protocol::Loss;

impl From<io::Error> for Loss {
    fn from(error: io::Error) -> Self {
        if error.kind() == ErrorKind::ConnectionRefused { Self::Refused } else { Self::Broken }
    }
}

impl From<FrameError> for Loss {
    fn from(_: FrameError) -> Self {
        Self::Broken
    }
}

pub(crate) struct Socket {
    stream: Stream,
    lender: LenderId,
    handshake: Option<Box<Caller>>,
    mismatch: Option<io::Error>,
}

impl Socket {
    /// Takes a socket that is not connected.
    pub fn new(socket: OwnedFd, lender: LenderId, role: Role) -> Self {
        Self {
            stream: Stream::new(socket),
            lender,
            handshake: Some(Box::new(Caller::new(lender, role))),
            mismatch: None,
        }
    }

    pub fn connect(&self, address: SocketAddr) -> Result<(), Loss> {
        Ok(tcp::connect(self, address)?)
    }

    pub fn disconnect(self) -> io::Result<OwnedFd> {
        self.stream.disconnect()
    }

    /// Whether the handshake is done.
    pub fn is_open(&self) -> bool {
        self.handshake.is_none()
    }

    /// Goes on with the handshake, when the socket is readable. The lender speaks first.
    pub fn shake(&mut self, secret: &Secret) -> Result<(), Loss> {
        let Some(caller) = &mut self.handshake else { return Ok(()) };
        match self.stream.shake(caller, secret) {
            Ok((lender, Verdict::Accepted)) if lender == self.lender => self.handshake = None,
            Ok((lender, _)) if lender == self.lender => return Err(Loss::Gone),
            Ok((other, _)) => return Err(Loss::Displaced(other)),
            Err(error) if is_transient(&error) => {}
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                self.mismatch = Some(error);
                return Err(Loss::Broken);
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// The lender and the error, if the handshake has failed because their protocol versions differ.
    pub fn mismatch(&self) -> Option<(LenderId, &io::Error)> {
        Some((self.lender, self.mismatch.as_ref()?))
    }

    /// Returns how much the socket took. The next call has to start with the rest, and offer at least [`Self::owed_bytes`].
    pub fn send(&mut self, pieces: &[IoSlice<'_>]) -> Result<usize, Loss> {
        match self.stream.write_vectored(pieces) {
            Err(error) if is_transient(&error) => Ok(0),
            result => Ok(result?),
        }
    }

    /// How much has been offered, and is neither taken nor free to be held back.
    pub fn owed_bytes(&self) -> usize {
        self.stream.owed_bytes()
    }

    /// Returns how much the socket had.
    pub fn receive(&mut self, pieces: &mut [IoSliceMut<'_>]) -> Result<usize, Loss> {
        match self.stream.read_vectored(pieces) {
            Ok(0) => Err(Loss::Broken),
            Err(error) if is_transient(&error) => Ok(0),
            result => Ok(result?),
        }
    }

    /// Whether it is readable, whatever [`wait`] says.
    pub fn has_input(&self) -> bool {
        self.stream.has_input()
    }
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

/// What to wait for on a socket.
pub(crate) fn interest(fd: BorrowedFd<'_>, is_blocked: bool) -> PollFd<'_> {
    PollFd::from_borrowed_fd(fd, if is_blocked { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN })
}

/// Whether a read would tell something: data, the end, or an error.
pub(crate) fn is_readable(events: PollFlags) -> bool {
    !events.difference(PollFlags::OUT).is_empty()
}

/// Waits for any of the sockets. An interrupted or failed wait is one in which nothing happened.
pub(crate) fn wait(sockets: &mut [PollFd<'_>], timeout: Duration) {
    let mut poll = |timeout| rustix::event::poll(sockets, Timespec::try_from(timeout).ok().as_ref());
    // The kernel takes no more sockets than the soft limit on open files. The program cannot change that while it is raised.
    if poll(timeout) == Err(rustix::io::Errno::INVAL) {
        let _raised = farside_shelter::Raised::default();
        let _ = poll(timeout.min(Duration::from_millis(1)));
    }
}
