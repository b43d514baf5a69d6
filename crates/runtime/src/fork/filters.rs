//! The system calls that only a fork needs, and what becomes of one under a seccomp filter that kills whoever makes them.
//!
//! Such a filter is not refused, as most programs that set one never fork. A call that merely fails is dealt with where it is made.

use std::ffi::{c_int, c_long};
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const FOR_WINDOW: [c_long; 2] = [libc::SYS_memfd_create, libc::SYS_ftruncate];
const NEEDED: [(&str, c_long); 3] =
    [("prlimit64", libc::SYS_prlimit64), ("socketpair", libc::SYS_socketpair), ("openat", libc::SYS_openat)];
/// With these too, a child asks the guardian to sync.
const FOR_SYNC: [c_long; 7] = [
    libc::SYS_sendmsg,
    libc::SYS_recvmsg,
    libc::SYS_setsockopt,
    libc::SYS_fstat,
    libc::SYS_fcntl,
    libc::SYS_close,
    libc::SYS_getpid,
];

pub(super) static FORBIDS_SYNC: AtomicBool = AtomicBool::new(false);
/// Those to the gatekeeper.
pub(super) static FORBIDS_REQUESTS: AtomicBool = AtomicBool::new(false);
pub(super) static FORBIDS_WINDOW: AtomicBool = AtomicBool::new(false);
/// The device can make a userfaultfd too.
pub(super) static FORBIDS_USERFAULTFD: AtomicBool = AtomicBool::new(false);
pub(super) static FORBIDS_PTRACER: AtomicBool = AtomicBool::new(false);
static FORBIDS_AIO: AtomicBool = AtomicBool::new(false);
static FORBIDDEN_NEED: OnceLock<&str> = OnceLock::new();

/// Call it before this process sets a filter.
pub(crate) fn expect_filter(kills_with: impl Fn(c_long, &[c_int]) -> bool) {
    let kills = |number| kills_with(number, &[]);
    FORBIDS_REQUESTS.fetch_or(kills_with(libc::SYS_madvise, &[0, 0, farside_gate::REQUEST_ADVICE]), Relaxed);
    FORBIDS_SYNC.fetch_or(FOR_SYNC.into_iter().any(&kills), Relaxed);
    FORBIDS_WINDOW.fetch_or(FOR_WINDOW.into_iter().any(&kills), Relaxed);
    FORBIDS_USERFAULTFD.fetch_or(kills(libc::SYS_userfaultfd), Relaxed);
    FORBIDS_PTRACER.fetch_or(kills_with(libc::SYS_prctl, &[libc::PR_SET_PTRACER]), Relaxed);
    let kills_renaming = [libc::PR_GET_NAME, libc::PR_SET_NAME].iter().any(|&it| kills_with(libc::SYS_prctl, &[it]));
    crate::c_library::limits::FORBIDS_RENAMING.fetch_or(kills_renaming, Relaxed);
    FORBIDS_AIO.fetch_or(kills(libc::SYS_io_setup) || kills(libc::SYS_io_submit), Relaxed);
    NEEDED.into_iter().find(|&(_, number)| kills(number)).map(|(name, _)| FORBIDDEN_NEED.set(name));
}

/// For a process whose seccomp filter forbids `PR_SET_PTRACER`.
pub(crate) fn do_without_ptracer() {
    FORBIDS_PTRACER.store(true, Relaxed);
}

/// For a process whose seccomp filter forbids asynchronous I/O.
pub(crate) fn do_without_aio() {
    FORBIDS_AIO.store(true, Relaxed);
}

/// Whether this process may receive a file from the guardian, and begin asynchronous I/O on it.
pub(super) fn may_use_aio() -> bool {
    check().is_ok() && !FORBIDS_SYNC.load(Relaxed) && !FORBIDS_AIO.load(Relaxed)
}

/// Fails if a child could not be served.
pub(super) fn check() -> io::Result<()> {
    FORBIDDEN_NEED.get().map_or(Ok(()), |name| Err(io::Error::other(format!("a seccomp filter forbids `{name}`"))))
}
