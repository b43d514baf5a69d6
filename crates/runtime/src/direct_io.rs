//! Refuses direct I/O on file systems that are not known to pin the pages that they use.
//!
//! The block layer pins them, so they stay. A network file system may only count a reference, and the reply to a read
//! would then land in a page that had been evicted.

use std::ffi::{CStr, c_int};
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use farside_gate::{Call, Verdict};
use rustix::fs::{FsWord, OFlags};

use crate::glibc::{read_memory, say};

const PIPEFS_MAGIC: FsWord = 0x5049_5045;
const SAFE: [FsWord; 7] = [
    libc::EXT4_SUPER_MAGIC,
    libc::XFS_SUPER_MAGIC,
    libc::BTRFS_SUPER_MAGIC,
    libc::F2FS_SUPER_MAGIC,
    libc::OVERLAYFS_SUPER_MAGIC,
    // This has the nodes of block devices too.
    libc::TMPFS_MAGIC,
    PIPEFS_MAGIC,
];

/// Decides an `open`, `openat` or `fcntl` that asks for `O_DIRECT`, or any `openat2`.
pub(crate) fn serve(call: &Call) -> Verdict {
    let [first, second, third, ..] = call.arguments;
    let mut flags = [0; size_of::<c_int>()];
    let file_system = match call.number {
        libc::SYS_open => file_system_of(libc::AT_FDCWD, first),
        libc::SYS_fcntl => file_system_of(call.int(0), c"".as_ptr().expose_provenance()),
        libc::SYS_openat2
            if read_memory(third, &mut flags).is_none() || c_int::from_ne_bytes(flags) & libc::O_DIRECT == 0 =>
        {
            None
        }
        _ => file_system_of(call.int(0), second),
    };
    if file_system.is_none_or(|kind| SAFE.contains(&kind)) {
        return Verdict::Proceed;
    }
    say("refused O_DIRECT on a file system that is not known to pin the pages that it uses; open the file without it");
    Verdict::Return(Err(libc::EINVAL))
}

/// Looks for such a file among those that the job was started with.
pub(crate) fn check_inherited() -> Result<(), String> {
    let entries = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    for number in entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
        // SAFETY: it is open, and the program has not started.
        let file = unsafe { BorrowedFd::borrow_raw(number) };
        if rustix::fs::fcntl_getfl(file).is_ok_and(|flags| flags.contains(OFlags::DIRECT))
            && rustix::fs::fstatfs(file).is_ok_and(|status| !SAFE.contains(&status.f_type))
        {
            return Err(format!(
                "it has inherited descriptor {number} with O_DIRECT, on a file system that is not known to pin the pages \
                 that it uses; open the file without it"
            ));
        }
    }
    Ok(())
}

/// Whether a file system of another machine is mounted, or may be mounted on demand. As for `df`, that is one whose
/// source names a host.
pub(crate) fn may_reach_network_files() -> bool {
    let is_remote = |mount: &str| {
        let mut fields = mount.split(' ');
        fields.next().is_some_and(|source| source.contains(':') || source.starts_with("//"))
            || fields.next().is_some_and(|place| !place.starts_with("/proc/")) && fields.next() == Some("autofs")
    };
    std::fs::read("/proc/thread-self/mounts")
        .ok()
        .is_none_or(|all| String::from_utf8_lossy(&all).lines().any(is_remote))
}

/// The kind of file system that holds a file, or would if it were created. An empty path means the descriptor itself.
fn file_system_of(folder: c_int, path: usize) -> Option<FsWord> {
    let mut bytes = vec![0; libc::PATH_MAX as usize];
    let length = read_memory(path, &mut bytes)?;
    let path = Path::new(std::ffi::OsStr::from_bytes(CStr::from_bytes_until_nul(&bytes[..length]).ok()?.to_bytes()));
    // SAFETY: the caller is waiting in a call that uses the descriptor, and the kernel checks its number.
    let folder = unsafe { BorrowedFd::borrow_raw(if folder < 0 { libc::AT_FDCWD } else { folder }) };
    let open =
        |path: &Path| rustix::fs::openat(folder, path, OFlags::PATH | OFlags::CLOEXEC, rustix::fs::Mode::empty());
    let status = match path.parent() {
        None if path.as_os_str().is_empty() => rustix::fs::fstatfs(folder),
        parent => rustix::fs::fstatfs(open(path).or_else(|_| open(&Path::new(".").join(parent.unwrap_or(path)))).ok()?),
    };
    Some(status.ok()?.f_type)
}
