//! What passes between a job's server and a forked descendant, on sockets that keep the bounds of messages.
//!
//! A process that is about to fork sends a [`Message::Birth`] with one end of a new connection. The child inherits the other
//! end, describes itself there, and waits until it is served. Later it uses the connection only to announce its own forks,
//! its syncs, and its wish for a signal at its parent's end.
//! Nothing here allocates.

use std::ffi::c_int;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use farside_abi::PAGE_BYTES;
use farside_cache::Fork;
use rustix::io::Errno;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, SocketFlags, SocketType,
};
use rustix::process::Pid;

/// How some of a child's far addresses get their pages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mapping {
    /// The child has inherited them. The missing ones are copied in, and stay.
    Inherited,
    /// They are a private mapping of its window's file.
    Window,
    /// The C library wrote to them before they could be fetched, and what it wrote is lost.
    Premature,
}

pub(super) enum Message {
    /// With the server's end of the child's connection. The fork counts only if the job itself sends it.
    Birth(Fork),
    /// The child has no right to make a userfaultfd, and asks for the loan of the device.
    DeviceWanted,
    /// With the child's userfaultfd.
    Userfault,
    /// With the file of a window.
    Window,
    Mapped(Mapping, Range<usize>),
    /// The child has said all, and gives the time of its fork. The kernel adds its process id.
    Ready(u64, Option<Pid>),
    /// The child cannot be served, because of this `errno`.
    Failed(c_int),
    /// The child has asked for this signal at its parent's end. Zero is none.
    DeathSignal(c_int),
    /// The child has become another user. Whatever it or its descendants do from now on ends only themselves.
    Estranged,
    /// The child asks that its snapshot be saved. With a socket, on which `Done` says that it has been.
    Sync,
    /// The server's answer. To `DeviceWanted` it comes with the device, and to `Ready` with the lifeline.
    Done,
    /// The same answer to `Ready`, if the child must keep its userfaultfd open itself.
    KeepUserfault,
}

/// Why a child wants the whole job to end. It says so by touching a far page that is never allocated, which takes neither a
/// descriptor nor a system call.
#[derive(Clone, Copy)]
pub(super) enum Alarm {
    CannotFork,
}

impl Alarm {
    pub const ALL: [Self; 1] = [Self::CannotFork];

    /// In the heap whose addresses begin at `start`.
    pub fn page(self, start: usize) -> usize {
        start + self as usize * PAGE_BYTES
    }
}

/// The second is the server's end. In the shelter, the children of other forks close them.
pub(super) fn pair() -> io::Result<(OwnedFd, OwnedFd)> {
    let open = || {
        let pair = rustix::net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        // Only a job whose gatekeeper is killed needs this for more than speed.
        let _ = rustix::net::sockopt::set_socket_passcred(&pair.1, true);
        Ok(pair)
    };
    // A program that has lowered its limit on open files may have left no room in the shelter.
    farside_shelter::make_pair(open).or_else(|_| open())
}

impl Message {
    pub fn send(&self, socket: impl AsFd, file: Option<BorrowedFd>) -> io::Result<()> {
        let words: [u64; 3] = match *self {
            Self::Mapped(mapping, ref range) => [mapping as u64, range.start as u64, range.end as u64],
            Self::Birth(fork) => [3, fork.0, 0],
            Self::DeviceWanted => [4, 0, 0],
            Self::Userfault => [5, 0, 0],
            Self::Window => [6, 0, 0],
            Self::Ready(time, _) => [7, time, 0],
            Self::Failed(error) => [8, error.unsigned_abs().into(), 0],
            Self::Done => [9, 0, 0],
            Self::KeepUserfault => [10, 0, 0],
            Self::Sync => [12, 0, 0],
            Self::Estranged => [20, 0, 0],
            Self::DeathSignal(signal) => [11, signal.unsigned_abs().into(), 0],
        };
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut rights = SendAncillaryBuffer::new(&mut space);
        if file.is_some() {
            rights.push(SendAncillaryMessage::ScmRights(file.as_slice()));
        }
        let bytes = words.map(u64::to_ne_bytes);
        let parts = [IoSlice::new(bytes.as_flattened())];
        rustix::io::retry_on_intr(|| rustix::net::sendmsg(&socket, &parts, &mut rights, SendFlags::NOSIGNAL))?;
        Ok(())
    }

    /// Fails with `EPIPE` at the end, and at nonsense. A file is missing if the receiver has no room for it.
    pub fn receive(socket: impl AsFd) -> Result<(Self, Option<OwnedFd>), Errno> {
        let (mut bytes, mut space) =
            ([[0; 8]; 3], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1), ScmCredentials(1))]);
        let mut rights = RecvAncillaryBuffer::new(&mut space);
        let parts = &mut [IoSliceMut::new(bytes.as_flattened_mut())];
        let received =
            rustix::io::retry_on_intr(|| rustix::net::recvmsg(&socket, parts, &mut rights, RecvFlags::CMSG_CLOEXEC))?;
        let (mut file, mut sender) = (None, None);
        rights.drain().for_each(|extra| match extra {
            RecvAncillaryMessage::ScmRights(mut files) => file = files.next(),
            RecvAncillaryMessage::ScmCredentials(credentials) => sender = Some(credentials.pid),
            _ => {}
        });
        let [kind, first, _] = bytes.map(u64::from_ne_bytes);
        let [_, start, end] = bytes.map(usize::from_ne_bytes);
        let message = match kind {
            _ if received.bytes != size_of_val(&bytes) => return Err(Errno::PIPE),
            0 if start < end => Self::Mapped(Mapping::Inherited, start..end),
            1 if start < end => Self::Mapped(Mapping::Window, start..end),
            2 if start < end => Self::Mapped(Mapping::Premature, start..end),
            3 => Self::Birth(Fork(first)),
            4 => Self::DeviceWanted,
            5 => Self::Userfault,
            6 => Self::Window,
            7 => Self::Ready(first, sender),
            8 => Self::Failed(first.try_into().unwrap_or(libc::EINVAL)),
            9 => Self::Done,
            10 => Self::KeepUserfault,
            11 => Self::DeathSignal(first.try_into().unwrap_or(0)),
            12 => Self::Sync,
            20 => Self::Estranged,
            _ => return Err(Errno::PIPE),
        };
        Ok((message, file))
    }
}
