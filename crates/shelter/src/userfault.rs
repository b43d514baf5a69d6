//! Requests to a userfaultfd, whichever process has made it.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

use linux_raw_sys::general::uffdio_range;
use linux_raw_sys::ioctl::UFFDIO_WAKE;

/// From <linux/userfaultfd.h>; `linux-raw-sys` lacks it.
pub const UFFDIO_MOVE: u32 = 0xc028_aa05;

/// Makes one of the `UFFDIO` requests.
///
/// # Safety
/// `T` is the request's argument, and what it asks for is sound.
pub unsafe fn request<T: ?Sized>(userfault: BorrowedFd, request: u32, argument: &mut T) -> io::Result<()> {
    // SAFETY: passed on to the caller.
    match unsafe { libc::ioctl(userfault.as_raw_fd(), request.into(), std::ptr::from_mut(argument).cast::<u8>()) } {
        0.. => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// A range as the requests take it.
pub fn span(range: &Range<usize>) -> uffdio_range {
    uffdio_range { start: range.start as u64, len: range.len() as u64 }
}

/// Lets the threads that faulted in `range` try again.
pub fn wake(userfault: BorrowedFd, range: &Range<usize>) -> io::Result<()> {
    // SAFETY: the request and its argument match.
    unsafe { request(userfault, UFFDIO_WAKE, &mut span(range)) }
}
