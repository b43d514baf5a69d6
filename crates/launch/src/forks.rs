//! What passes between a job's guardian and its processes, on sockets that keep the bounds of messages.
//!
//! A process that is about to fork sends [`Report`]s of its own heap, the last with one end of a new connection. The child inherits
//! the other end, describes itself there in [`Message`]s, and waits until it is served. Later it uses the connection only to
//! announce its own forks and its syncs. A message takes no allocation.

use std::ffi::c_int;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use farside_shelter::passing;
use farside_wire::{StoredLine, control};
use rustix::event::Timespec;
use rustix::io::Errno;
use rustix::net::{AddressFamily, RecvFlags, SocketFlags, SocketType, UCred};
use rustix::process::{Pid, Uid};
use serde::{Deserialize, Serialize};

/// So many always fit, with all their holes and copies.
pub const LINES_IN_A_REPORT: usize = 32;
/// The limit on an encoded [`Report`].
pub const MAX_REPORT_BYTES: usize = 160 << 10;
/// A [`Message`] has three words. So the first of `Unneeded` is this plus its fork.
const FIRST_UNNEEDED: u64 = 1 << 63;
/// Why a job ends that has forked children and no guardian.
pub const WITHOUT_GUARDIAN: &str = "the job's guardian has been killed, and the child of a `fork` cannot read far memory \
    without that process. The whole job ends here rather than lose the child's work";
/// Why one ends whose child cannot announce a fork.
pub const CANNOT_FORK: &str = "the child of a `fork` cannot fork: it has closed the runtime's descriptors, or has set a seccomp filter \
    that forbids what a fork needs";

/// What a process says of its own heap. A fork is known by a number that rises.
#[derive(Serialize, Deserialize)]
pub enum Report {
    /// Some of the snapshot of the coming fork. What its child lacks of other lines is zeros.
    Lines(u64, Vec<StoredLine>),
    /// That snapshot is complete. With the guardian's end of the child's connection.
    Birth {
        /// Which fork.
        fork: u64,
        /// Of the heap's addresses. The page there is never allocated, and a child writes to it to say that it cannot fork.
        start: usize,
    },
    /// The snapshots that have a line at the first place must read it at the second from now on.
    Moved(StoredLine, StoredLine),
    /// The process is about to go. [`Message::Done`] says that all snapshots have been released that can be.
    Leaving,
    /// The process has been refused far memory. `Done` says that all orphaned heaps have been freed that can be.
    LacksRoom,
    /// Its snapshots cannot stay on the lenders. `Done` says that the guardian has copied and released them, or cannot.
    Rescue,
}

/// How some of a child's far addresses get their pages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mapping {
    /// The child has inherited them. The missing ones are copied in, and stay.
    Inherited,
    /// They are a private mapping of its window's file.
    Window,
    /// The C library wrote to them before they could be fetched, and what it wrote is lost.
    Premature,
}

/// What a forked process and the guardian say to each other, and the guardian to a parent.
pub enum Message {
    /// The child is about to fork. With the guardian's end of its own child's connection.
    Birth,
    /// The child has no right to make a userfaultfd, and asks for the loan of the device.
    DeviceWanted,
    /// With the child's userfaultfd.
    Userfault,
    /// With an empty file for a window. The guardian answers alike, with the file that the child is to map.
    Window,
    /// How these of its addresses are mapped.
    Mapped(Mapping, Range<usize>),
    /// The child has said all. The kernel adds its process id.
    Ready(Option<Pid>),
    /// The child cannot be served, because of this `errno`.
    Failed(c_int),
    /// The child has become another user. Whatever it or its descendants do from now on ends only themselves, and they get no loan.
    Estranged,
    /// The child has become a worker. That is one of the job's processes, whichever user it becomes.
    Grown,
    /// The child asks that its snapshot be saved. With a socket, on which `Done` says that it has been, or `Failed` why not.
    Sync,
    /// The child has every page of these lines, and will serve them itself. With a socket, on which `Done` says that they are let go.
    Adopted(Range<usize>),
    /// The child could not take those lines after all. It still has every page there. With such a socket too.
    Kept(Range<usize>),
    /// The child's own heap on the lenders has all of these lines, which it has adopted.
    Saved(Range<usize>),
    /// The guardian's answer. To `DeviceWanted` it comes with the device, and to `Ready` with the lifeline.
    Done,
    /// The same answer to `Ready`, if the child must keep its userfaultfd open itself.
    KeepUserfault,
    /// To a parent: nobody reads this fork's snapshot any more.
    Released(u64),
    /// To a parent: nobody reads these lines of this fork's snapshot any more.
    Unneeded(u64, Range<usize>),
    /// From the agent, with the guardian's end of the socket of the program that has the heap with this number.
    /// The guardian sends it back if it cannot keep that.
    NewHeap(u32),
}

/// The second is the guardian's end.
pub fn pair() -> io::Result<(OwnedFd, OwnedFd)> {
    let pair = rustix::net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    // Without this the guardian merely cannot kill the child.
    let _ = rustix::net::sockopt::set_socket_passcred(&pair.1, true);
    Ok(pair)
}

/// The kernel refuses a file while its user has too many in sockets, which would end the job. Some are there only for a moment, as a
/// guardian's notes are.
fn send_patiently(socket: impl AsFd, bytes: &[u8], file: Option<BorrowedFd>) -> io::Result<()> {
    const TRIES: u32 = 200;
    const PAUSE: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };
    for _ in 1..TRIES {
        match passing::send_message(&socket, bytes, file) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::TOOMANYREFS) => {
                let _ = rustix::event::poll(&mut [], Some(&PAUSE));
            }
            sent => return sent,
        }
    }
    passing::send_message(socket, bytes, file)
}

impl Report {
    /// It waits while the socket is full.
    pub fn send(&self, socket: impl AsFd, file: Option<BorrowedFd>) -> io::Result<()> {
        send_patiently(socket, &control::encode(self), file)
    }

    /// Like [`Message::receive`]. The `buffer` has [`MAX_REPORT_BYTES`].
    pub fn receive(socket: impl AsFd, buffer: &mut [u8]) -> Result<(Self, Option<OwnedFd>), Errno> {
        let (bytes, file, _) = receive(socket, buffer)?;
        control::decode(&buffer[..bytes], MAX_REPORT_BYTES).ok().flatten().map(|(it, _)| (it, file)).ok_or(Errno::PIPE)
    }
}

impl Message {
    /// Sends it, with a copy of `file`.
    pub fn send(&self, socket: impl AsFd, file: Option<BorrowedFd>) -> io::Result<()> {
        send_patiently(socket, self.bytes().as_flattened(), file)
    }

    /// Sends each with its file, in one system call. Returns how many have gone.
    pub fn send_together(socket: impl AsFd, messages: &[(Self, BorrowedFd)]) -> io::Result<usize> {
        let bytes = Vec::from_iter(messages.iter().map(|(message, _)| message.bytes()));
        let messages = bytes.iter().zip(messages).map(|(bytes, &(_, file))| (bytes.as_flattened(), file));
        passing::send_messages(socket, &Vec::from_iter(messages))
    }

    fn bytes(&self) -> [[u8; 8]; 3] {
        let words: [u64; 3] = match *self {
            Self::Mapped(mapping, ref range) => [mapping as u64, range.start as u64, range.end as u64],
            Self::Birth => [3, 0, 0],
            Self::DeviceWanted => [4, 0, 0],
            Self::Userfault => [5, 0, 0],
            Self::Window => [6, 0, 0],
            Self::Ready(_) => [7, 0, 0],
            Self::Failed(error) => [8, error.unsigned_abs().into(), 0],
            Self::Done => [9, 0, 0],
            Self::KeepUserfault => [10, 0, 0],
            Self::Sync => [12, 0, 0],
            Self::Adopted(ref lines) => [30, lines.start as u64, lines.end as u64],
            Self::Kept(ref lines) => [32, lines.start as u64, lines.end as u64],
            Self::Saved(ref lines) => [33, lines.start as u64, lines.end as u64],
            Self::Unneeded(fork, ref lines) => [FIRST_UNNEEDED + fork, lines.start as u64, lines.end as u64],
            Self::Estranged => [20, 0, 0],
            Self::Grown => [21, 0, 0],
            Self::Released(fork) => [30, fork, 0],
            Self::NewHeap(heap) => [31, heap.into(), 0],
        };
        words.map(u64::to_ne_bytes)
    }

    /// Fails with `EPIPE` at the end, and at nonsense. A file is missing if the receiver has no room for it.
    pub fn receive(socket: impl AsFd) -> Result<(Self, Option<OwnedFd>), Errno> {
        Self::receive_with_user(socket).map(|(message, file, _)| (message, file))
    }

    /// Like [`Message::receive`]. At the guardian's end the kernel also names the sender's real user, or another that it could become.
    pub fn receive_with_user(socket: impl AsFd) -> Result<(Self, Option<OwnedFd>, Option<Uid>), Errno> {
        let mut bytes = [[0; 8]; 3];
        let (received_bytes, file, sender) = receive(socket, bytes.as_flattened_mut())?;
        let [kind, first, _] = bytes.map(u64::from_ne_bytes);
        let [_, start, end] = bytes.map(usize::from_ne_bytes);
        let message = match kind {
            _ if received_bytes != size_of_val(&bytes) => return Err(Errno::PIPE),
            0 if start < end => Self::Mapped(Mapping::Inherited, start..end),
            1 if start < end => Self::Mapped(Mapping::Window, start..end),
            2 if start < end => Self::Mapped(Mapping::Premature, start..end),
            3 => Self::Birth,
            4 => Self::DeviceWanted,
            5 => Self::Userfault,
            6 => Self::Window,
            7 => Self::Ready(sender.map(|it| it.pid)),
            8 => Self::Failed(first.try_into().unwrap_or(libc::EINVAL)),
            9 => Self::Done,
            10 => Self::KeepUserfault,
            12 => Self::Sync,
            30 if start < end => Self::Adopted(start..end),
            32 if start < end => Self::Kept(start..end),
            33 if start < end => Self::Saved(start..end),
            FIRST_UNNEEDED.. if start < end => Self::Unneeded(kind - FIRST_UNNEEDED, start..end),
            20 => Self::Estranged,
            21 => Self::Grown,
            30 => Self::Released(first),
            31 => Self::NewHeap(first.try_into().map_err(|_| Errno::PIPE)?),
            _ => return Err(Errno::PIPE),
        };
        Ok((message, file, sender.map(|it| it.uid)))
    }
}

/// Returns the message's length, its file and its sender.
fn receive(socket: impl AsFd, into: &mut [u8]) -> Result<(usize, Option<OwnedFd>, Option<UCred>), Errno> {
    loop {
        match passing::receive_message(&socket, into, RecvFlags::empty()) {
            // A peer that has left a message unread causes one reset, which overtakes what it has sent.
            Err(Errno::CONNRESET) => {}
            received => return received.map(|it| (it.bytes, it.file, it.sender)),
        }
    }
}
