//! What a job says to the gatekeeper: [`Request`]s, which are stopped calls, and [`Message`]s on its socket.

use std::ffi::c_int;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, RawFd};

use farside_shelter::Kept;
use farside_shelter::passing::{self, Received};
use rustix::net::RecvFlags;
use zerocopy::IntoBytes;

use crate::rules::REQUEST_ADVICE;
use crate::{Call, Verdict};

/// The kernel tells the gatekeeper which thread has made one, so nobody can speak for another.
#[derive(Clone, Copy)]
pub(crate) enum Request {
    /// By the main thread: make this process a job. Returns the number of its socket.
    Join,
    /// By another thread: the process is a job for as long as this thread lives.
    Witness,
    /// Put the [parcel](Message::Parcel) at this number.
    Deliver(RawFd),
    /// By the only thread of a job's forked [child](crate::children). Returns the number of a socket, on which it sends its
    /// userfaultfd to be kept, and its lifeline as a parcel. A byte comes back if both have arrived.
    Entrust,
    /// Returns 1, which no kernel does. The Rust and Python APIs make this call too, where there is no runtime.
    Greet,
    /// Returns the number of the thread's own `maps`, from `/proc`.
    Mappings,
    /// Returns 1 once the process's heap has been [saved from outside](crate::syncs). Without a list, that is all of its private,
    /// anonymous memory. The Rust and Python APIs make this call too.
    Sync(Option<List>),
    /// Returns the start or the end with this index among its [unseen](crate::unseen) mappings, or 0 after the last.
    Unseen(usize),
    /// The process runs, or is about to run, a program that has not joined the job. Returns 1 once a rerun would learn of that.
    StayLocal,
}

/// So many pairs of a start and an end, in the caller's memory.
#[derive(Clone, Copy)]
pub(crate) struct List {
    pub address: usize,
    pub count: usize,
}

impl Request {
    /// A `madvise` of no bytes.
    pub fn call(self) -> Call {
        let (kind, [first, second]) = match self {
            Self::Join => (1, [0; 2]),
            Self::Witness => (2, [0; 2]),
            Self::Deliver(number) => (3, [number.cast_unsigned() as usize, 0]),
            Self::Entrust => (9, [0; 2]),
            Self::Greet => (20, [0; 2]),
            Self::Sync(None) => (21, [0; 2]),
            Self::Sync(Some(List { address, count })) => (22, [address, count]),
            Self::Mappings => (31, [0; 2]),
            Self::Unseen(index) => (32, [index, 0]),
            Self::StayLocal => (33, [0; 2]),
        };
        Call::new(libc::SYS_madvise, &[kind, 0, REQUEST_ADVICE as usize, first, second])
    }

    pub fn of(call: &Call) -> Option<Self> {
        let request = match call.arguments[0] {
            1 => Self::Join,
            2 => Self::Witness,
            3 => Self::Deliver(call.int(3)),
            9 => Self::Entrust,
            20 => Self::Greet,
            21 => Self::Sync(None),
            22 => Self::Sync(Some(List { address: call.arguments[3], count: call.arguments[4] })),
            31 => Self::Mappings,
            32 => Self::Unseen(call.arguments[3]),
            33 => Self::StayLocal,
            // An older runtime asks with 0, and would wait for the listener. The kernel refuses its call.
            _ => return None,
        };
        (call.number == libc::SYS_madvise && call.int(2) == REQUEST_ADVICE).then_some(request)
    }
}

pub(crate) enum Message<File> {
    /// Of the stopped call with this id.
    Verdict(u64, Verdict),
    /// Keep this open for as long as the job runs.
    Keep(File),
    /// Keep this until it is [delivered](Request::Deliver).
    Parcel(File),
}

impl Message<BorrowedFd<'_>> {
    pub fn send(&self, socket: impl AsFd) -> io::Result<()> {
        let (words, file): ([u64; 3], _) = match *self {
            Self::Verdict(id, Verdict::Proceed) => ([0, id, 0], None),
            Self::Verdict(id, Verdict::Return(Ok(value))) => ([1, id, value as u64], None),
            Self::Verdict(id, Verdict::Return(Err(error))) => ([2, id, error.unsigned_abs().into()], None),
            Self::Keep(file) => ([3, 0, 0], Some(file)),
            Self::Parcel(file) => ([4, 0, 0], Some(file)),
        };
        passing::send_message(socket, words.as_bytes(), file)
    }
}

impl Message<Option<Kept>> {
    /// It never waits. A file is missing if it cannot be kept. Fails at the end, and at nonsense.
    pub fn receive(socket: &Kept) -> io::Result<Option<Self>> {
        socket.with(Self::receive_from)?
    }

    fn receive_from(socket: BorrowedFd) -> io::Result<Option<Self>> {
        let mut words = [0_u64; 3];
        let Received { bytes, file, .. } =
            match passing::receive_message(socket, words.as_mut_bytes(), RecvFlags::DONTWAIT) {
                Err(rustix::io::Errno::AGAIN) => return Ok(None),
                received => received?,
            };
        let file = file.and_then(|file| Kept::new(file).ok());
        let message = match words {
            _ if bytes != size_of_val(&words) => None,
            [0, id, _] => Some(Self::Verdict(id, Verdict::Proceed)),
            [1, id, value] => value.try_into().ok().map(|value| Self::Verdict(id, Verdict::Return(Ok(value)))),
            [2, id, error] => c_int::try_from(error).ok().map(|error| Self::Verdict(id, Verdict::Return(Err(error)))),
            [3, ..] => Some(Self::Keep(file)),
            [4, ..] => Some(Self::Parcel(file)),
            _ => None,
        };
        message.map(Some).ok_or(io::ErrorKind::InvalidData.into())
    }
}
