//! A connection to a lender that never blocks, from `connect` through the handshake.

use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use farside_wire::handshake::{Caller, Next, Role, Verdict};
use farside_wire::{FrameError, LenderId, Secret, tcp};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvFlags, SendAncillaryBuffer, SendFlags, recvmsg, sendmsg};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use zerocopy::IntoBytes;

use crate::protocol::{Contact, Loss};

impl From<io::Error> for Loss {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::ConnectionRefused { Self::Refused } else { Self::Broken }
    }
}

impl From<FrameError> for Loss {
    fn from(_: FrameError) -> Self {
        Self::Broken
    }
}

pub(crate) struct Socket {
    socket: socket2::Socket,
    lender: LenderId,
    handshake: Option<Box<Caller>>,
}

impl Socket {
    pub fn connect(contact: &Contact, role: Role) -> Result<Self, Loss> {
        let socket = match tcp::connect(contact.address) {
            // The program's soft limit on files was not meant for these.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::MFILE) => {
                let files = getrlimit(Resource::Nofile);
                setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).map_err(io::Error::from)?;
                tcp::connect(contact.address)?
            }
            result => result?,
        };
        let handshake = Some(Box::new(Caller::new(role)));
        Ok(Self { socket: farside_shelter::shelter(socket), lender: contact.id, handshake })
    }

    /// Whether the handshake is done.
    pub fn is_open(&self) -> bool {
        self.handshake.is_none()
    }

    /// Goes on with the handshake, when the socket is readable. The lender speaks first.
    pub fn shake(&mut self, secret: &Secret) -> Result<(), Loss> {
        let Some(mut caller) = self.handshake.take() else { return Ok(()) };
        let bytes = self.receive(&mut [IoSliceMut::new(caller.space())])?;
        match caller.handle_received(bytes, secret)? {
            Next::Proceed(lender, Verdict::Accepted) if lender == self.lender => return Ok(()),
            Next::Proceed(..) => return Err(Loss::Gone),
            Next::Send(hello) if self.send(&[IoSlice::new(hello.as_bytes())])? < size_of_val(&hello) => {
                return Err(Loss::Broken);
            }
            Next::Send(_) | Next::Receive => self.handshake = Some(caller),
        }
        Ok(())
    }

    /// Returns how much the socket took.
    pub fn send(&self, pieces: &[IoSlice<'_>]) -> Result<usize, Loss> {
        match sendmsg(&self.socket, pieces, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL) {
            Err(Errno::AGAIN | Errno::INTR) => Ok(0),
            result => Ok(result.map_err(io::Error::from)?),
        }
    }

    /// Returns how much the socket had.
    pub fn receive(&self, pieces: &mut [IoSliceMut<'_>]) -> Result<usize, Loss> {
        match recvmsg(&self.socket, pieces, &mut RecvAncillaryBuffer::default(), RecvFlags::empty()) {
            Ok(message) if message.bytes == 0 => Err(Loss::Broken),
            Err(Errno::AGAIN | Errno::INTR) => Ok(0),
            result => Ok(result.map_err(io::Error::from)?.bytes),
        }
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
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
    let _ = rustix::event::poll(sockets, Timespec::try_from(timeout).ok().as_ref());
}
