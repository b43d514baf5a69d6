//! Passing a descriptor to another process over a Unix socket.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use rustix::io::{Errno, retry_on_intr};
use rustix::net::{
    MMsgHdr, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, UCred,
};

/// What has come with a message.
pub struct Received {
    /// The message's length.
    pub bytes: usize,
    /// It closes at an `exec`.
    pub file: Option<OwnedFd>,
    /// Known only on a socket that asks for credentials.
    pub sender: Option<UCred>,
}

/// Sends a copy of `file`.
pub fn send(socket: impl AsFd, file: impl AsFd) -> io::Result<()> {
    send_message(socket, &[0], Some(file.as_fd()))
}

/// Sends `bytes`, with a copy of `file`. It allocates nothing.
pub fn send_message(socket: impl AsFd, bytes: &[u8], file: Option<BorrowedFd>) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut rights = SendAncillaryBuffer::new(&mut space);
    if file.is_some() {
        rights.push(SendAncillaryMessage::ScmRights(file.as_slice()));
    }
    retry_on_intr(|| rustix::net::sendmsg(&socket, &[IoSlice::new(bytes)], &mut rights, SendFlags::NOSIGNAL))?;
    Ok(())
}

/// Sends several such messages in one system call, and returns how many have gone.
pub fn send_messages(socket: impl AsFd, messages: &[(&[u8], BorrowedFd)]) -> io::Result<usize> {
    let mut spaces = vec![[MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]; messages.len()];
    let mut parts = Vec::new();
    for ((bytes, file), space) in messages.iter().zip(&mut spaces) {
        let mut rights = SendAncillaryBuffer::new(space);
        rights.push(SendAncillaryMessage::ScmRights(std::slice::from_ref(file)));
        parts.push(([IoSlice::new(bytes)], rights));
    }
    let mut headers = Vec::from_iter(parts.iter_mut().map(|(bytes, rights)| MMsgHdr::new(bytes, rights)));
    Ok(rustix::net::sendmmsg(socket, &mut headers, SendFlags::NOSIGNAL)?)
}

/// Who is at the other end, or has made the pair. `None` if that is unknown, or in an outer namespace.
pub fn peer(socket: impl AsFd) -> Option<libc::ucred> {
    let (mut peer, mut bytes) = (libc::ucred { pid: 0, uid: 0, gid: 0 }, size_of::<libc::ucred>().try_into().ok()?);
    let socket = socket.as_fd().as_raw_fd();
    // SAFETY: the kernel fills in that many bytes.
    unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, (&raw mut peer).cast(), &raw mut bytes) };
    (peer.pid > 0).then_some(peer)
}

/// Waits for a descriptor. Returns `None` if the socket was closed instead.
pub fn receive(socket: impl AsFd) -> io::Result<Option<OwnedFd>> {
    Ok(receive_message(socket, &mut [0], RecvFlags::empty())?.file)
}

/// Reads one message. It allocates nothing.
pub fn receive_message(socket: impl AsFd, into: &mut [u8], flags: RecvFlags) -> Result<Received, Errno> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1), ScmCredentials(1))];
    let (mut extras, parts) = (RecvAncillaryBuffer::new(&mut space), &mut [IoSliceMut::new(into)]);
    let message = retry_on_intr(|| rustix::net::recvmsg(&socket, parts, &mut extras, flags | RecvFlags::CMSG_CLOEXEC))?;
    let mut received = Received { bytes: message.bytes, file: None, sender: None };
    extras.drain().for_each(|extra| match extra {
        RecvAncillaryMessage::ScmRights(mut files) => received.file = files.next(),
        RecvAncillaryMessage::ScmCredentials(credentials) => received.sender = Some(credentials),
        _ => {}
    });
    Ok(received)
}
