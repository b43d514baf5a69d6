//! A job's end of the gate.

use std::io;
use std::os::fd::{BorrowedFd, FromRawFd, OwnedFd, RawFd};

use farside_shelter::{passing, shelter};
use rustix::net::RecvFlags;
use zerocopy::{FromZeros, IntoBytes};

use crate::listener::{Listener, Stopped};
use crate::rules::JOIN_ADVICE;
use crate::{Call, Verdict, bypass};

/// Where a job receives its stopped calls.
pub struct Gate {
    socket: OwnedFd,
    listener: Listener,
}

impl Gate {
    /// Makes [`bypass`](crate::bypass()) work, and asks the gatekeeper for this process's calls. Call it on the main
    /// thread. From then on a stopped call waits until somebody [serves](Self::serve) it.
    pub fn join() -> io::Result<Self> {
        // SAFETY: the range is empty.
        let number: RawFd = unsafe { libc::syscall(libc::SYS_madvise, 0_usize, 0_usize, JOIN_ADVICE) }
            .try_into()
            .map_err(io::Error::other)?;
        if number < 0 {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the gatekeeper has made the descriptor for us.
        let socket = shelter(unsafe { OwnedFd::from_raw_fd(number) });
        let listener = Listener::receive(&socket)?.ok_or(io::ErrorKind::UnexpectedEof)?;
        // Only now, for the call above had to be stopped.
        bypass::map()?;
        Ok(Self { socket, listener: Listener(shelter(listener.0)) })
    }

    /// Keeps `file` open for as long as the job runs, even if the job closes every descriptor that it has.
    pub fn keep_open(&self, file: BorrowedFd) -> io::Result<()> {
        // The gatekeeper never reads from this socket, so the file stays in its queue.
        passing::send(&self.socket, file)
    }

    /// Decides calls until the gatekeeper has gone. `decide` is also told the address that the call returns to.
    /// Several threads may serve one gate.
    pub fn serve(&self, decide: impl Fn(&Call, usize) -> Verdict) {
        let mut stopped = Stopped::new_zeroed();
        while rustix::io::retry_on_intr(|| rustix::net::recv(&self.socket, stopped.as_mut_bytes(), RecvFlags::empty()))
            .is_ok_and(|(bytes, _)| bytes == size_of::<Stopped>())
        {
            self.listener.answer(&stopped, decide(&stopped.call(), stopped.return_address));
        }
    }
}
