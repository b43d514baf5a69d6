//! The system calls that only a fork needs, and what becomes of one under a seccomp filter that kills whoever makes them.
//!
//! Such a filter is not refused, as most programs that set one never fork. A call that merely fails is dealt with where it is made.

use std::ffi::c_long;
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const FOR_WINDOW: [c_long; 2] = [libc::SYS_memfd_create, libc::SYS_ftruncate];
const NEEDED: [(&str, c_long); 3] =
    [("prlimit64", libc::SYS_prlimit64), ("socketpair", libc::SYS_socketpair), ("openat", libc::SYS_openat)];

pub(super) static FORBIDS_WINDOW: AtomicBool = AtomicBool::new(false);
/// The device can make a userfaultfd too.
pub(super) static FORBIDS_USERFAULTFD: AtomicBool = AtomicBool::new(false);
static FORBIDDEN_NEED: OnceLock<&str> = OnceLock::new();

/// Call it before this process sets a filter.
pub(crate) fn expect_filter(kills: impl Fn(c_long) -> bool) {
    FORBIDS_WINDOW.fetch_or(FOR_WINDOW.into_iter().any(&kills), Relaxed);
    FORBIDS_USERFAULTFD.fetch_or(kills(libc::SYS_userfaultfd), Relaxed);
    NEEDED.into_iter().find(|&(_, number)| kills(number)).map(|(name, _)| FORBIDDEN_NEED.set(name));
}

/// Fails if a child could not be served.
pub(super) fn check() -> io::Result<()> {
    FORBIDDEN_NEED.get().map_or(Ok(()), |name| Err(io::Error::other(format!("a seccomp filter forbids `{name}`"))))
}
