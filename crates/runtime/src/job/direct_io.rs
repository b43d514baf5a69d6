//! Decides whether pages must be tested for direct I/O as they leave.
//!
//! The block layer pins the pages that it uses, so they stay. A network file system may only count a reference, and the reply
//! to a read would then land in a page that had been evicted. The cache can test each page that leaves for such references.
//!
//! Nothing tells a process reliably that it does such I/O: descriptors arrive by many routes, and any process that shares one
//! can set `O_DIRECT` on it. So **pages are tested whenever the kernel has such a file system,** though that is slow.
//!
//! The test needs `mbind`, or else a kernel with transparent huge pages. With neither, no page can safely leave, and the job ends.

use std::ffi::{CStr, c_int};
use std::fs::File;
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use farside_cache::may_test_references;
use farside_gate::{Call, Verdict};
use farside_shelter::PerProcess;
use farside_shelter::shelter;
use rustix::fs::FsWord;

use crate::c_library::glibc::{end_job, post, read_memory, say};
use crate::job::JOB;

const PIPEFS_MAGIC: FsWord = 0x5049_5045;
const PINNING: [FsWord; 6] = [
    libc::EXT4_SUPER_MAGIC,
    libc::XFS_SUPER_MAGIC,
    libc::BTRFS_SUPER_MAGIC,
    libc::F2FS_SUPER_MAGIC,
    // This has the nodes of block devices too.
    libc::TMPFS_MAGIC,
    PIPEFS_MAGIC,
];
/// The kinds of file system without a block device that have no direct I/O of their own.
const HARMLESS: &str = "autofs bdev binder binfmt_misc bpf cgroup cgroup2 configfs cpuset debugfs devpts devtmpfs ecryptfs \
    efivarfs fusectl hugetlbfs mqueue nfsd overlay pidfs pipefs proc pstore ramfs resctrl rpc_pipefs securityfs selinuxfs \
    sockfs sysfs tmpfs tracefs";
const FUSE: [&str; 3] = ["fuse", "fuseblk", "virtiofs"];

/// FUSE pins pages from Linux 6.9 on.
static FUSE_PINS: LazyLock<bool> = LazyLock::new(|| {
    let system = rustix::system::uname();
    let release = system.release().to_string_lossy();
    release.split(['.', '-']).map_while(|number| number.parse::<u32>().ok()).ge([6, 9])
});
static IS_TESTING: AtomicBool = AtomicBool::new(false);
/// The kernel's list of the file systems that it has.
static KINDS: PerProcess<File> = PerProcess::empty();
/// The folder that lists the whole machine's FUSE mounts, if FUSE does not pin.
static FUSE_CONNECTIONS: PerProcess<File> = PerProcess::empty();

/// Call it before the program runs.
pub(crate) fn prepare() {
    const FUSE_CTL_SUPER_MAGIC: FsWord = 0x6573_5543;
    let open = |path| File::open(path).ok().map(shelter);
    let _ = open("/proc/filesystems").map(|list| KINDS.get_or_init(|| list));
    let connections = "/sys/fs/fuse/connections";
    if !*FUSE_PINS && rustix::fs::statfs(connections).is_ok_and(|status| status.f_type == FUSE_CTL_SUPER_MAGIC) {
        let _ = open(connections).map(|folder| FUSE_CONNECTIONS.get_or_init(|| folder));
    }
}

/// The cache asks this after it has moved pages out. Whatever can hold them then was there before, so no answer is late.
pub(crate) fn needs_test() -> bool {
    if !IS_TESTING.load(SeqCst) && !may_kernel_not_pin() {
        return false;
    }
    let cause = "on this machine any descriptor";
    if !try_to_test(cause) {
        end_job(refusal(cause, "use a machine whose /proc/filesystems lists no such file system"));
    }
    true
}

/// Whether the kernel has a file system that is not known to pin. It may load one at any time.
fn may_kernel_not_pin() -> bool {
    let may_not_pin = |entry: &str| {
        let (flag, kind) = entry.split_once('\t').unwrap_or_default();
        if FUSE.contains(&kind) {
            let is_empty = |folder| rustix::fs::fstat(folder).is_ok_and(|status| status.st_nlink == 2);
            return !*FUSE_PINS && !FUSE_CONNECTIONS.get().is_some_and(is_empty);
        }
        flag == "nodev" && !HARMLESS.split(' ').any(|known| known == kind)
    };
    let mut text = [0; 2048];
    let length = KINDS.get().and_then(|list| list.read_at(&mut text, 0).ok()).filter(|&length| length < text.len());
    length.and_then(|length| str::from_utf8(&text[..length]).ok()).is_none_or(|list| list.lines().any(may_not_pin))
}

fn danger(cause: &str) -> String {
    format!(
        "{cause} may bring direct I/O on a file system that is not known to pin the pages that it uses, such as NFS"
    )
}

/// Has the cache test pages from now on, if the kernel allows that.
fn try_to_test(cause: &str) -> bool {
    if may_test_references() && !IS_TESTING.load(SeqCst) {
        JOB.get().inspect(|job| job.cache.lines.try_reference_test());
        if may_test_references() && !IS_TESTING.swap(true, SeqCst) {
            // A line may be locked, which whoever holds standard error may be waiting for.
            post(format_args!("{}. Each page is now tested before it is evicted, which is slower", danger(cause)));
        }
    }
    may_test_references()
}

fn refusal(cause: &str, other_cure: &str) -> String {
    format!(
        "{}. That is refused, as far memory can then be evicted only with the help of `mbind` or of transparent huge pages, \
         and this job has neither. Allow one of them, or {other_cure}",
        danger(cause)
    )
}

/// Whether direct I/O on this kind of file system needs the test.
fn is_suspect(kind: FsWord) -> bool {
    match kind {
        libc::FUSE_SUPER_MAGIC => !*FUSE_PINS,
        // The file is really on another one.
        libc::OVERLAYFS_SUPER_MAGIC => may_kernel_not_pin(),
        _ => !PINNING.contains(&kind),
    }
}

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
    if file_system.is_some_and(is_suspect) && !try_to_test("`O_DIRECT`") {
        say(refusal("`O_DIRECT`", "do without direct I/O"));
        return Verdict::Return(Err(libc::EINVAL));
    }
    Verdict::Proceed
}

/// The kind of file system that holds a file, or would if it were created. An empty path means the descriptor itself.
fn file_system_of(folder: c_int, path: usize) -> Option<FsWord> {
    let mut bytes = vec![0; libc::PATH_MAX as usize];
    let length = read_memory(path, &mut bytes)?;
    let path = Path::new(std::ffi::OsStr::from_bytes(CStr::from_bytes_until_nul(&bytes[..length]).ok()?.to_bytes()));
    // Nothing is opened, as that would take one of the program's numbers.
    let whole =
        if folder < 0 { Path::new(".").into() } else { PathBuf::from(format!("/proc/thread-self/fd/{folder}")) };
    let whole = whole.join(path);
    let status = rustix::fs::statfs(&whole).ok().or_else(|| rustix::fs::statfs(whole.parent()?).ok());
    // Without /proc, the folder has to speak for the file.
    // SAFETY: the caller is waiting in a call that uses the descriptor, and the kernel checks its number.
    let of_folder = || (folder >= 0).then(|| rustix::fs::fstatfs(unsafe { BorrowedFd::borrow_raw(folder) }).ok())?;
    Some(status.or_else(of_folder)?.f_type)
}
