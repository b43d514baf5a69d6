//! Room for the descriptors that a fork needs, in a process that has used up its limit on open files.
//!
//! A few numbers are kept occupied by copies of one of our sockets, and each fork uses those, so that no other thread can take or close its new ones. They lie in the
//! shelter, unless the program lowers its hard limit below that. Then they are the highest that it may use, and it may take
//! them over. Nothing here allocates. The callers take turns.

use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicI32, AtomicU64, AtomicUsize, Ordering::Relaxed};

use farside_gate::{Call, bypass};
use rustix::process::{Resource, getrlimit};

/// A child has five at once: its connection, its userfaultfd, its lifeline, a socket to the gatekeeper, and one as it is moved.
const COUNT: usize = 5;
/// A program with a tiny limit needs all of its numbers itself.
const LOWEST: u64 = 16;

static NUMBERS: [AtomicI32; COUNT] = [const { AtomicI32::new(-1) }; _];
/// Tells the copies from files that have replaced them.
static INODE: AtomicU64 = AtomicU64::new(0);
/// How many have been taken, and not replaced.
static TAKEN: AtomicUsize = AtomicUsize::new(0);

/// While it lives, the spare numbers are free and the soft limit is out of the way.
pub(super) struct Room {
    _raised: farside_shelter::Raised,
}

impl Room {
    pub fn make() -> Self {
        for number in NUMBERS.iter().map(|number| number.swap(-1, Relaxed)) {
            close_if(number, INODE.load(Relaxed));
        }
        TAKEN.store(0, Relaxed);
        Self { _raised: Default::default() }
    }

    /// Occupies the spare numbers again, with copies of `socket`.
    pub fn give_back(self, socket: BorrowedFd) {
        self.give_back_under(getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX), socket);
    }

    /// Likewise, for a process that is about to have this hard limit.
    pub fn give_back_under(self, hard_limit: u64, socket: BorrowedFd) {
        let Ok(status) = rustix::fs::fstat(socket) else { return };
        INODE.store(status.st_ino, Relaxed);
        let highest = RawFd::try_from(hard_limit.saturating_sub(COUNT as u64).max(LOWEST)).unwrap_or(RawFd::MAX);
        for number in &NUMBERS {
            let copy = if highest >= farside_shelter::floor() {
                farside_shelter::sheltered_copy(&socket).ok().flatten()
            } else {
                rustix::io::fcntl_dupfd_cloexec(socket, highest).ok()
            };
            number.store(copy.map_or(-1, IntoRawFd::into_raw_fd), Relaxed);
        }
    }
}

/// One of the spare descriptors, for the caller to replace. If it were closed, another thread could take its number.
pub(super) fn take() -> Option<OwnedFd> {
    let number =
        NUMBERS.iter().map(|it| it.swap(-1, Relaxed)).find(|&number| is_socket(number, INODE.load(Relaxed)))?;
    TAKEN.fetch_add(1, Relaxed);
    // SAFETY: it is ours, and no longer on the list.
    Some(unsafe { OwnedFd::from_raw_fd(number) })
}

/// Closes a file. If a spare has been [taken](take), a copy of `socket` becomes one in its place.
pub(super) fn close(file: OwnedFd, socket: BorrowedFd) {
    let is_owed = TAKEN.fetch_update(Relaxed, Relaxed, |taken| taken.checked_sub(1)).is_ok();
    let Some(place) = NUMBERS.iter().find(|number| is_owed && number.load(Relaxed) < 0) else { return };
    let arguments = [socket.as_raw_fd(), file.as_raw_fd(), libc::O_CLOEXEC].map(|word| word.cast_unsigned() as usize);
    let _raised = farside_shelter::Raised::default();
    // SAFETY: both descriptors are ours.
    if unsafe { bypass(&Call::new(libc::SYS_dup3, &arguments)) }.is_ok() {
        place.store(file.into_raw_fd(), Relaxed);
    }
}

/// Whether all of the spare numbers are below this limit.
pub(super) fn are_under(limit: u64) -> bool {
    NUMBERS.iter().all(|number| u64::try_from(number.load(Relaxed)).is_ok_and(|number| number < limit))
}

/// Whether a descriptor is still the socket with this inode.
pub(super) fn is_socket(number: RawFd, inode: u64) -> bool {
    // SAFETY: the kernel checks the number.
    let status = (number >= 0).then(|| rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(number) }));
    matches!(status, Some(Ok(status)) if status.st_ino == inode && status.st_mode & libc::S_IFMT == libc::S_IFSOCK)
}

/// Closes one of our sockets, unless the program has done so.
pub(super) fn close_if(number: RawFd, inode: u64) {
    if is_socket(number, inode) {
        // SAFETY: it is ours.
        unsafe { libc::close(number) };
    }
}
