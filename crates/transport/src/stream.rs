//! A connection's bytes, which pass through a [`Tunnel`] if its lender asks for TLS.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use farside_wire::handshake::{Caller, Challenge, Next, Verdict};
use farside_wire::{LenderId, Secret};
use socket2::Socket;
use zerocopy::IntoBytes;

use crate::tcp;
use crate::tls::Tunnel;

/// A socket that blocks or does not, as it was made to. It never raises `SIGPIPE`.
///
/// With TLS or without, a short read means that the socket is empty, and bytes that a write has taken are with the
/// kernel. Users owe it two things in return:
///
/// - A write that was not taken whole is followed by one that starts with the rest, and offers at least [`Self::owed_bytes`].
/// - Before they wait for the socket to be readable, they have had a short read, or have asked [`Self::has_input`].
pub struct Stream {
    socket: Socket,
    tunnel: Option<Box<Tunnel>>,
}

impl Stream {
    /// Starts in the clear.
    pub fn new(socket: impl Into<Socket>) -> Self {
        Self { socket: socket.into(), tunnel: None }
    }

    /// Goes on with the caller's side of the handshake, and returns who answered. On a socket that does not block, it
    /// fails with [`io::ErrorKind::WouldBlock`] until the lender has said all.
    pub fn shake(&mut self, caller: &mut Caller, secret: &Secret) -> io::Result<(LenderId, Verdict)> {
        loop {
            let bytes = match self.read(caller.space()) {
                // A read with a timeout ends so if its process is stopped and continued.
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                read => read?,
            };
            if bytes == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            match caller.handle_received(bytes, secret)? {
                Next::Receive => {}
                Next::Send(hello, None) => tcp::send_opening(&self.socket, hello.as_bytes())?,
                Next::Send(hello, Some(key)) => {
                    self.tunnel = Some(Tunnel::connect(&self.socket, &key, hello.as_bytes())?);
                }
                Next::Proceed(lender, verdict) => return Ok((lender, verdict)),
            }
        }
    }

    /// The lender's side: says `challenge` in the clear, and everything after it under TLS.
    pub fn demand_tls(&mut self, challenge: &Challenge, secret: &Secret) -> io::Result<()> {
        tcp::send_opening(&self.socket, challenge.as_bytes())?;
        self.tunnel = Some(Tunnel::accept(challenge, secret));
        Ok(())
    }

    /// Whether a read would return bytes that have left the socket already, and of which `poll` therefore knows nothing.
    pub fn has_input(&self) -> bool {
        self.tunnel.as_ref().is_some_and(|tunnel| tunnel.has_input())
    }

    /// How much the next write must offer again. An earlier one has encrypted that, so it can no longer be held back.
    pub fn owed_bytes(&self) -> usize {
        self.tunnel.as_ref().map_or(0, |tunnel| tunnel.encrypted_bytes())
    }

    /// Resets the connection, and drops all that is unsent or unread. The socket can then connect anew.
    pub fn disconnect(self) -> io::Result<OwnedFd> {
        rustix::net::connect_unspec(&self.socket)?;
        Ok(self.socket.into())
    }

    /// The other end's address, unless it has gone.
    pub fn peer(&self) -> Option<SocketAddr> {
        self.socket.peer_addr().ok()?.as_socket()
    }
}

impl Read for Stream {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        match &mut self.tunnel {
            None => (&self.socket).read(into),
            Some(tunnel) => tunnel.read(&self.socket, &mut [IoSliceMut::new(into)]),
        }
    }

    fn read_vectored(&mut self, pieces: &mut [IoSliceMut<'_>]) -> io::Result<usize> {
        match &mut self.tunnel {
            None => tcp::receive(&self.socket, pieces),
            Some(tunnel) => tunnel.read(&self.socket, pieces),
        }
    }
}

impl Write for Stream {
    fn write(&mut self, from: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(from)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        match &mut self.tunnel {
            None => tcp::send(&self.socket, pieces),
            Some(tunnel) => tunnel.write(&self.socket, pieces),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
