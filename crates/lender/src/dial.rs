//! Blocking connections to a lender, for those who have a thread to spare: a pull, and a query.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use farside_wire::handshake::{Challenge, Role, Welcome};
use farside_wire::{LenderId, Secret, tcp};
use socket2::{Domain, SockRef, Socket, Type};
use zerocopy::{FromBytes, IntoBytes};

/// Connects and shakes hands. Every step, and every later read or write, fails after `timeout` of silence.
pub(crate) fn dial(
    address: SocketAddr,
    secret: &Secret,
    role: Role,
    timeout: Duration,
) -> io::Result<(TcpStream, LenderId)> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    tcp::tune(SockRef::from(&socket))?;
    socket.connect_timeout(&address.into(), timeout)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))?;
    let mut stream = TcpStream::from(socket);

    let challenge: Challenge = receive(&mut stream)?;
    let hello = challenge.answer(secret, role)?;
    stream.write_all(hello.as_bytes())?;
    let welcome: Welcome = receive(&mut stream)?;
    let (lender, _) = challenge.verify(secret, &hello, &welcome)?;
    Ok((stream, lender))
}

/// Reads one message of a fixed size.
pub(crate) fn receive<T: FromBytes + IntoBytes>(stream: &mut TcpStream) -> io::Result<T> {
    let mut message = T::new_zeroed();
    stream.read_exact(message.as_mut_bytes()).map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => io::ErrorKind::TimedOut.into(),
        _ => error,
    })?;
    Ok(message)
}
