//! How both ends set up their sockets, and the system calls that move their bytes.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::OnceLock;
use std::time::Duration;

use rustix::net::{RecvAncillaryBuffer, RecvFlags, SendAncillaryBuffer, SendFlags, recvmsg, sendmsg};
use socket2::{Domain, SockRef, Socket, Type};

/// Enough for a few whole lines to wait in the socket, so that neither end has to attend to the other.
const BUFFER_BYTES: usize = 4 << 20;

/// The size that [`limit_send_buffers`] asks for.
static SEND_LIMIT_BYTES: OnceLock<usize> = OnceLock::new();
/// The size that [`limit_receive_buffers`] asks for.
static RECEIVE_LIMIT_BYTES: OnceLock<usize> = OnceLock::new();

/// Bounds what the kernel holds for each socket that this process tunes from now on, when its peer is slow or cut off.
/// Only the first call counts.
pub fn limit_send_buffers(bytes: usize) {
    // The kernel grants twice what is asked for.
    SEND_LIMIT_BYTES.get_or_init(|| bytes / 2);
}

/// The same for what has arrived, while no thread comes for it.
pub fn limit_receive_buffers(bytes: usize) {
    RECEIVE_LIMIT_BYTES.get_or_init(|| bytes / 2);
}

/// About the most that the kernel holds for one of this process's sockets, to send.
pub(crate) fn send_buffer_bytes() -> usize {
    SEND_LIMIT_BYTES.get().map_or(BUFFER_BYTES, |&bytes| 2 * bytes)
}

/// Prepares a socket, best before it connects or listens. Accepted sockets inherit their listener's options.
pub fn tune(socket: SockRef<'_>) -> io::Result<()> {
    static MAY_GROW: OnceLock<[bool; 2]> = OnceLock::new();

    socket.set_tcp_nodelay(true)?;
    // BBR paces with timers, which costs a burst more than it saves. Where reno is not allowed the default serves.
    let _ = socket.set_tcp_congestion(b"reno");
    // Asking for a size turns the kernel's own tuning off, so ask only if the whole size will be granted.
    let [receive, send] = *MAY_GROW.get_or_init(|| ["rmem_max", "wmem_max"].map(allows_large_buffers));
    if let Some(bytes) = RECEIVE_LIMIT_BYTES.get().copied().or(receive.then_some(BUFFER_BYTES)) {
        socket.set_recv_buffer_size(bytes)?;
    }
    match SEND_LIMIT_BYTES.get() {
        // The kernel's own tuning stops at about `BUFFER_BYTES` in all, so only a lower limit is worth turning it off for.
        Some(&bytes) if send || 2 * bytes < BUFFER_BYTES => socket.set_send_buffer_size(bytes.min(BUFFER_BYTES))?,
        None if send => socket.set_send_buffer_size(BUFFER_BYTES)?,
        _ => {}
    }
    Ok(())
}

/// A socket for an address of this family. It never blocks, and drops what it has not sent when it is closed: an
/// abandoned connection's requests are of no use to anyone.
pub fn open(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    tune(SockRef::from(&socket))?;
    socket.set_linger(Some(Duration::ZERO))?;
    Ok(socket)
}

/// Whether a socket is of the address's family.
pub fn suits(socket: &impl AsFd, address: SocketAddr) -> bool {
    SockRef::from(socket).domain().is_ok_and(|domain| domain == Domain::for_address(address))
}

/// Starts to connect a socket from [`open`]. It calls the C library, so that a proxy which is preloaded into a lender sees every call.
pub fn connect(socket: impl AsFd, address: SocketAddr) -> io::Result<()> {
    match SockRef::from(&socket).connect(&address.into()) {
        Err(error) if error.raw_os_error() == Some(libc::EINPROGRESS) => Ok(()),
        started => started,
    }
}

/// How long ago the kernel at the other end last sent data or an acknowledgement. It does that for a stopped process too.
pub fn silence(socket: &impl AsFd) -> io::Result<Duration> {
    // SAFETY: it consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut bytes = libc::socklen_t::try_from(size_of_val(&info)).expect("it is small");
    let (file, space) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
    // SAFETY: the kernel writes at most `bytes` to `info`.
    if unsafe { libc::getsockopt(file, libc::IPPROTO_TCP, libc::TCP_INFO, space, &raw mut bytes) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(Duration::from_millis(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv).into()))
}

/// Whether some of the socket's packets are still queued for this machine's network card.
pub fn waits_for_link(socket: &impl AsFd) -> bool {
    let mut counts = [0_u32; libc::SK_MEMINFO_WMEM_ALLOC as usize + 1];
    let mut bytes = libc::socklen_t::try_from(size_of_val(&counts)).expect("it is small");
    let (file, space) = (socket.as_fd().as_raw_fd(), counts.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `bytes` to `counts`. If the call fails, they stay zeros.
    unsafe { libc::getsockopt(file, libc::SOL_SOCKET, libc::SO_MEMINFO, space, &raw mut bytes) };
    counts[libc::SK_MEMINFO_WMEM_ALLOC as usize] > 0
}

pub(crate) fn send(socket: &Socket, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
    Ok(sendmsg(socket, pieces, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)?)
}

/// Sends one piece, for which the kernel need not read a list.
pub(crate) fn send_one(socket: &Socket, bytes: &[u8]) -> io::Result<usize> {
    Ok(rustix::net::send(socket, bytes, SendFlags::NOSIGNAL)?)
}

/// Sends part of a handshake. All of those together fit in any socket's buffer, so there is no need to wait for room.
pub(crate) fn send_opening(socket: &Socket, message: &[u8]) -> io::Result<()> {
    match send_one(socket, message) {
        Ok(bytes) if bytes == message.len() => Ok(()),
        Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
        _ => Err(io::ErrorKind::WriteZero.into()),
    }
}

pub(crate) fn receive(socket: &Socket, pieces: &mut [IoSliceMut<'_>]) -> io::Result<usize> {
    Ok(recvmsg(socket, pieces, &mut RecvAncillaryBuffer::default(), RecvFlags::empty())?.bytes)
}

fn allows_large_buffers(limit: &str) -> bool {
    let text = std::fs::read_to_string(format!("/proc/sys/net/core/{limit}")).unwrap_or_default();
    text.trim().parse().is_ok_and(|bytes: usize| bytes >= BUFFER_BYTES)
}
