//! Where Farside's messages go: to the standard error that the job started with.
//!
//! The program may close descriptor 2, and its next file then has that number. So a job keeps a copy in the shelter.

use std::os::fd::{BorrowedFd, IntoRawFd, RawFd};
use std::sync::OnceLock;

use crate::{holds, sheltered_copy};

const STANDARD_ERROR: RawFd = 2;

/// A file's device and inode.
type Identity = (u64, u64);

/// The copy's number, and the file's identity. Either may be missing, as the job may start with no standard error.
static KEPT: OnceLock<(Option<RawFd>, Option<Identity>)> = OnceLock::new();

/// Keeps the present standard error for all later messages. Call it once the shelter is open. Unless it `may_hold_open`
/// the file, messages are lost once the program has closed that.
pub fn keep_standard_error(may_hold_open: bool) {
    let copy = may_hold_open.then(|| sheltered_copy(&borrow(STANDARD_ERROR)).ok()?).flatten();
    KEPT.get_or_init(|| (copy.map(IntoRawFd::into_raw_fd), identity(STANDARD_ERROR)));
}

/// Writes `text` with one system call. It neither locks nor allocates, so it is safe in a handler and in a forked child.
pub fn say(text: &str) {
    let descriptor = match KEPT.get() {
        None => Some(STANDARD_ERROR),
        // A forked child closes the copy, so that a daemon does not hold its parent's pipe open.
        Some(&(copy, kept)) => [copy.filter(|&copy| holds(copy)), Some(STANDARD_ERROR)]
            .into_iter()
            .flatten()
            .find(|&descriptor| kept.is_some() && identity(descriptor) == kept),
    };
    // There is nobody to tell if that fails.
    let _ = descriptor.map(|descriptor| rustix::io::write(borrow(descriptor), text.as_bytes()));
}

fn identity(descriptor: RawFd) -> Option<Identity> {
    rustix::fs::fstat(borrow(descriptor)).ok().map(|status| (status.st_dev, status.st_ino))
}

fn borrow(descriptor: RawFd) -> BorrowedFd<'static> {
    // SAFETY: the kernel checks the number.
    unsafe { BorrowedFd::borrow_raw(descriptor) }
}
