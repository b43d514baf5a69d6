//! A connection to a lender that never blocks, from `connect` through the handshake.

use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use farside_wire::handshake::{Challenge, Hello, Role, Verdict, Welcome};
use farside_wire::{FrameError, LenderId, Secret, tcp};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvFlags, SendAncillaryBuffer, SendFlags, recvmsg, sendmsg};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, SockRef, Type};
use zerocopy::{FromZeros, IntoBytes};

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

struct Handshake {
    role: Role,
    lender: LenderId,
    challenge: Challenge,
    /// Once it has been sent.
    hello: Option<Hello>,
    welcome: Welcome,
    received_bytes: usize,
}

pub(crate) struct Socket {
    socket: socket2::Socket,
    handshake: Option<Box<Handshake>>,
}

impl Socket {
    pub fn connect(contact: &Contact, role: Role) -> Result<Self, Loss> {
        let create = || socket2::Socket::new(Domain::for_address(contact.address), Type::STREAM.nonblocking(), None);
        let socket = create().or_else(|error| {
            // The program's soft limit on files was not meant for these.
            if Errno::from_io_error(&error) == Some(Errno::MFILE) {
                let files = getrlimit(Resource::Nofile);
                setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
            }
            create()
        })?;
        let socket = farside_shelter::shelter(socket);
        tcp::tune(SockRef::from(&socket))?;
        // What an abandoned connection has not yet sent is of no use to anyone.
        socket.set_linger(Some(Duration::ZERO))?;
        match socket.connect(&contact.address.into()) {
            Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => return Err(error.into()),
            _ => {}
        }
        let (challenge, welcome) = (Challenge::new_zeroed(), Welcome::new_zeroed());
        let handshake = Handshake { role, lender: contact.id, challenge, hello: None, welcome, received_bytes: 0 };
        Ok(Self { socket, handshake: Some(Box::new(handshake)) })
    }

    /// Whether the handshake is done.
    pub fn is_open(&self) -> bool {
        self.handshake.is_none()
    }

    /// Goes on with the handshake, when the socket is readable. The lender speaks first.
    pub fn shake(&mut self, secret: &Secret) -> Result<(), Loss> {
        let Some(mut shake) = self.handshake.take() else { return Ok(()) };
        let message = if shake.hello.is_some() { shake.welcome.as_mut_bytes() } else { shake.challenge.as_mut_bytes() };
        shake.received_bytes += self.receive(&mut [IoSliceMut::new(&mut message[shake.received_bytes..])])?;
        if shake.received_bytes == message.len() {
            if let Some(hello) = &shake.hello {
                let proved = shake.challenge.verify(secret, hello, &shake.welcome).map_err(io::Error::from)?;
                return if proved == (shake.lender, Verdict::Accepted) { Ok(()) } else { Err(Loss::Gone) };
            }
            let hello = shake.challenge.answer(secret, shake.role)?;
            if self.send(&[IoSlice::new(hello.as_bytes())])? < size_of::<Hello>() {
                return Err(Loss::Broken);
            }
            (shake.hello, shake.received_bytes) = (Some(hello), 0);
        }
        self.handshake = Some(shake);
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
