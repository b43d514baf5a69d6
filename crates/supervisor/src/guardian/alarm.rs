//! Tells forked children that the guardian has been killed, even if no other process of the job is left to do so.
//!
//! Only the guardian can write to a pipe, and its agent for as long as it could start a successor. Each child has a reading end, for which the kernel sends it a signal when the writing one closes.

use std::fs::File;
use std::io::{self, PipeWriter};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;

use linux_raw_sys::general::F_SETSIG;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::process::Pid;

/// How long it may take the kernel to close the files of a child that has just called `exec`.
const CLOSING_TIME: Timespec = Timespec { tv_sec: 60, tv_nsec: 0 };

pub(crate) struct Alarm(PipeWriter);

impl From<OwnedFd> for Alarm {
    fn from(writer: OwnedFd) -> Self {
        Self(writer.into())
    }
}

impl AsFd for Alarm {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        io::pipe().map(|(_, writer)| Self(writer))
    }

    /// The end that has to stay open for as long as this child is served, and no longer.
    pub fn for_child(&self, child: Pid) -> Option<File> {
        let path = format!("/proc/thread-self/fd/{}", self.0.as_raw_fd());
        let reader = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path).ok()?;
        let steps = [
            (libc::F_SETOWN, child.as_raw_pid()),
            (F_SETSIG.cast_signed(), farside_gate::CHILDRENS_SIGNAL),
            (libc::F_SETFL, libc::O_ASYNC),
        ];
        // SAFETY: none of them takes a pointer.
        steps
            .iter()
            .all(|&(command, value)| unsafe { libc::fcntl(reader.as_raw_fd(), command, value) } == 0)
            .then_some(reader)
    }

    /// Call it before an orderly exit.
    pub fn await_readers_end(&self) {
        let _ = rustix::event::poll(&mut [PollFd::new(&self.0, PollFlags::ERR)], Some(&CLOSING_TIME));
    }
}
