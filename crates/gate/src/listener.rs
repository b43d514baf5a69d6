//! The kernel's end of the gate: taking stopped calls from the filter, and answering them.

use std::ffi::c_long;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};

use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::filter::AUDIT_ARCH_X86_64;
use crate::foreign::X32_BIT;
use crate::{Call, Verdict};

/// `struct seccomp_notif`: a call whose thread is waiting for an answer.
#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Stopped {
    pub id: u64,
    pub thread: i32,
    flags: u32,
    number: i32,
    architecture: u32,
    pub return_address: usize,
    arguments: [usize; 6],
}

impl Stopped {
    /// Whether both are the same instruction of the same thread, with the same registers.
    pub fn is_like(&self, other: &Self) -> bool {
        let traits = |it: &Self| (it.thread, it.number, it.return_address, it.arguments);
        traits(self) == traits(other)
    }

    pub fn call(&self) -> Call {
        let mark = if self.architecture == AUDIT_ARCH_X86_64 { 0 } else { X32_BIT };
        Call { number: c_long::from(self.number) | mark, arguments: self.arguments, thread: Some(self.thread) }
    }
}

pub(crate) struct Listener(pub OwnedFd);

impl Listener {
    /// Fails if a signal has interrupted the call since it was stopped. It then comes again.
    pub fn take(&self) -> io::Result<Stopped> {
        let mut stopped = Stopped::new_zeroed();
        // SAFETY: the request and its argument match.
        unsafe { self.request(libc::SECCOMP_IOCTL_NOTIF_RECV, &mut stopped) }.map(|_| stopped)
    }

    pub fn answer(&self, id: u64, verdict: Verdict) {
        const PROCEED: u32 = 1;
        let (value, error, flags) = match verdict {
            Verdict::Proceed => (0, 0, PROCEED),
            Verdict::Return(Ok(value)) => (value as u64, 0, 0),
            Verdict::Return(Err(error)) => (0, -error, 0),
        };
        let mut answer = libc::seccomp_notif_resp { id, val: value.cast_signed(), error, flags };
        // SAFETY: the request and its argument match. It fails only if the caller has been killed.
        let _ = unsafe { self.request(libc::SECCOMP_IOCTL_NOTIF_SEND, &mut answer) };
    }

    /// Gives the caller's process a copy of `file`, at `number` or else at the lowest. Returns its number there.
    pub fn give(&self, stopped: &Stopped, file: BorrowedFd, number: Option<RawFd>) -> io::Result<usize> {
        let (srcfd, newfd_flags) = (file.as_raw_fd().cast_unsigned(), libc::O_CLOEXEC.cast_unsigned());
        const AT_NUMBER: u32 = 1;
        let (flags, newfd) = number.map_or((0, 0), |number| (AT_NUMBER, number.cast_unsigned()));
        let mut gift = libc::seccomp_notif_addfd { id: stopped.id, flags, srcfd, newfd, newfd_flags };
        // SAFETY: the request and its argument match.
        unsafe { self.request(libc::SECCOMP_IOCTL_NOTIF_ADDFD, &mut gift) }
    }

    /// # Safety
    /// `T` is the request's argument.
    unsafe fn request<T>(&self, request: libc::Ioctl, argument: &mut T) -> io::Result<usize> {
        // SAFETY: passed on to the caller.
        let returned = unsafe { libc::ioctl(self.0.as_raw_fd(), request, std::ptr::from_mut(argument)) };
        usize::try_from(returned).map_err(|_| io::Error::last_os_error())
    }
}
