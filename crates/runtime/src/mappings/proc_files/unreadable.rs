//! The descriptor that a job gets when it opens `pagemap`. Only the runtime can read through it.
//!
//! The kernel's answer would call evicted pages untouched, and some reads go there unseen: those of `io_uring`, of a bare instruction,
//! or from within the C library. On this descriptor they fail with `EBADF`.
//!
//! It is for another file in the same process's folder, opened neither for reading nor for writing. So it has a position, and tells
//! whose pages are meant, after any `dup`, `fork` or `exec`.

use std::ffi::c_int;
use std::fs::File;
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::path::Path;

use farside_gate::{Call, bypass};
use rustix::fs::{Mode, OFlags};
use rustix::io::{DupFlags, FdFlags};

use super::{STANDARD_INPUT, Transfer};

/// It has the same owner as `pagemap`, who may read and write it, and its position may be any offset.
pub(super) const FILE_NAME: &str = "oom_score_adj";
/// Linux's access mode 3, which allows neither.
const NO_ACCESS: OFlags = OFlags::ACCMODE;

/// Whether a descriptor, whose file has this `path` in `/proc`, is such a one.
pub(super) fn is_one(descriptor: c_int, path: &Path) -> bool {
    // SAFETY: the kernel checks its number.
    let flags = || rustix::fs::fcntl_getfl(unsafe { BorrowedFd::borrow_raw(descriptor) });
    path.ends_with(FILE_NAME) && flags().is_ok_and(|flags| flags.contains(NO_ACCESS))
}

/// Whether a `link` to a descriptor, such as `/dev/fd/3`, is to such a one. The link's path begins at the folder `base`.
pub(super) fn is_behind(base: c_int, link: &Path) -> bool {
    let link = if link == Path::new(STANDARD_INPUT) { Path::new("/dev/fd/0") } else { link };
    let flags = || {
        let description = link.parent()?.join("../fdinfo").join(link.file_name()?);
        // SAFETY: the kernel has just accepted that descriptor.
        let base = unsafe { BorrowedFd::borrow_raw(base) };
        let file = File::from(rustix::fs::openat(base, &description, OFlags::CLOEXEC, Mode::empty()).ok()?);
        let text = std::io::read_to_string(file).ok()?;
        u32::from_str_radix(text.lines().find_map(|line| line.strip_prefix("flags:"))?.trim(), 8).ok()
    };
    flags().is_some_and(|flags| OFlags::from_bits_retain(flags).contains(NO_ACCESS))
}

/// Puts one for the process of `folder` in the place of a descriptor that has just been opened. The error is an `errno`.
pub(super) fn substitute(descriptor: c_int, folder: &Path) -> Result<(), c_int> {
    // SAFETY: it is open, the program does not know it yet, and it is not closed here.
    let mut place = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(descriptor) });
    let mut replace = || {
        let unreadable = rustix::fs::open(folder.join(FILE_NAME), NO_ACCESS | OFlags::CLOEXEC, Mode::empty())?;
        let closes_at_exec = rustix::io::fcntl_getfd(&*place)?.contains(FdFlags::CLOEXEC);
        rustix::io::dup3(unreadable, &mut place, if closes_at_exec { DupFlags::CLOEXEC } else { DupFlags::empty() })
    };
    replace().map_err(|error| error.raw_os_error())
}

/// Makes a read of the real `pagemap` in `folder`.
pub(super) fn read(folder: &Path, transfer: Transfer) -> Result<usize, c_int> {
    with_real_file(folder, |descriptor| Transfer { descriptor, ..transfer }.by_kernel())
}

/// Makes a `PAGEMAP_SCAN` of the real `pagemap` in `folder`.
pub(super) fn scan(folder: &Path, call: &Call) -> Result<usize, c_int> {
    with_real_file(folder, |descriptor| {
        let arguments = [descriptor.cast_unsigned() as usize, call.arguments[1], call.arguments[2]];
        // SAFETY: the program has asked for it.
        unsafe { bypass(&Call::new(libc::SYS_ioctl, &arguments)) }
    })
}

fn with_real_file(folder: &Path, work: impl FnOnce(c_int) -> Result<usize, c_int>) -> Result<usize, c_int> {
    let open = || File::open(folder.join("pagemap")).map(OwnedFd::from);
    let file = farside_shelter::make(open).map_err(|error| error.raw_os_error().unwrap_or(libc::EIO))?;
    work(file.as_raw_fd())
}
