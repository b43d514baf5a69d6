//! The system calls after which the kernel refers to far memory, and the forks that the C library does not announce.
//!
//! `journal/system-calls-that-keep-references.md` has the table of them all.

use std::ffi::{CStr, c_int};
use std::io::IoSliceMut;
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use farside_cache::Cache;
use farside_gate::{Call, Verdict, bypass};
use rustix::fs::OFlags;

use crate::fork;
use crate::glibc::say;
use crate::job::JOB;
use crate::mode::Mode;
use crate::wires::{self, Purpose};

/// The futex operations in which the kernel writes to a word, as a bit for each. They fail with `EFAULT` unless the
/// word is mapped and writable, whereas those that only read wait for the fault.
pub(crate) const WRITING_FUTEX_OPERATIONS: u32 = FIRST_WORD_WRITERS | SECOND_WORD_WRITERS;
const FIRST_WORD_WRITERS: u32 =
    1 << libc::FUTEX_LOCK_PI | 1 << libc::FUTEX_LOCK_PI2 | 1 << libc::FUTEX_TRYLOCK_PI | 1 << libc::FUTEX_UNLOCK_PI;
const SECOND_WORD_WRITERS: u32 =
    1 << libc::FUTEX_WAKE_OP | 1 << libc::FUTEX_WAIT_REQUEUE_PI | 1 << libc::FUTEX_CMP_REQUEUE_PI;
const RSEQ_FLAG_UNREGISTER: c_int = 1;

/// Decides a call that has matched a rule, if it is one of this module's.
pub(crate) fn serve(call: &Call) -> Option<Verdict> {
    let cache = JOB.get().filter(|_| Mode::get() == Mode::Far)?.cache;
    let [first, second, _, fourth, ..] = call.arguments;
    let thread = || call.thread.unwrap_or_else(wires::this_thread);
    match call.number {
        libc::SYS_sendto | libc::SYS_sendmsg | libc::SYS_sendmmsg | libc::SYS_vmsplice => cache.expect_references(),
        // What is submitted to a ring cannot be seen, and may be a zero-copy send.
        libc::SYS_io_uring_setup => {
            cache.expect_references();
            return None;
        }
        libc::SYS_ioctl if farside_gate::DEVICE_MAPPINGS.contains(&call.int(1)) => cache.expect_devices(),

        libc::SYS_open => return Some(open_directly(file_system_of(libc::AT_FDCWD, first))),
        libc::SYS_openat => return Some(open_directly(file_system_of(call.int(0), second))),
        libc::SYS_fcntl => return Some(open_directly(file_system_of(call.int(0), c"".as_ptr().expose_provenance()))),

        libc::SYS_rseq if call.int(2) & RSEQ_FLAG_UNREGISTER != 0 => {
            wires::clear(thread(), Purpose::RestartableSequences)
        }
        libc::SYS_rseq => wires::set(cache, thread(), Purpose::RestartableSequences, first),
        libc::SYS_set_tid_address => wires::set(cache, thread(), Purpose::ThreadId(0), first),
        libc::SYS_clone if call.int(0) & libc::CLONE_VM != 0 => wire_new_thread_id(cache, fourth),
        libc::SYS_clone3 => {}
        libc::SYS_set_robust_list => {
            say(
                "refused `set_robust_list`: when a thread dies, the kernel cannot reach locks of the program's own making \
                 in far memory. Use robust pthread mutexes",
            );
            return Some(Verdict::Return(Err(libc::ENOSYS)));
        }
        libc::SYS_fork | libc::SYS_clone => {
            say(
                "refused a `fork` that was made by a bare instruction: its child could not reach far memory. Use the C \
                 library's `fork`, `_Fork`, `clone` or `syscall`",
            );
            return Some(Verdict::Return(Err(libc::ENOSYS)));
        }
        _ => return None,
    }
    Some(Verdict::Proceed)
}

/// Makes a call on the program's own thread, if it is one that needs something done after it as well as before.
///
/// # Safety
/// Whatever the call itself requires.
pub(crate) unsafe fn make(call: &Call) -> Option<Result<usize, c_int>> {
    // SAFETY: passed on to the caller.
    let proceed = || unsafe { bypass(call) };
    let [first, second, _, _, fifth, _] = call.arguments;
    let (flags, stack) = match call.number {
        libc::SYS_futex => {
            let word = if FIRST_WORD_WRITERS >> (second % 32) & 1 == 1 { first } else { fifth };
            wires::on_this_thread(|cache, thread| wires::set(cache, thread, Purpose::Futex(word), word));
            let result = proceed();
            wires::on_this_thread(|_, thread| wires::clear(thread, Purpose::Futex(word)));
            return Some(result);
        }
        libc::SYS_fork => (0, 0),
        libc::SYS_clone => (first as u64, second as u64),
        libc::SYS_clone3 => {
            let mut fields = [0; 6 * 8];
            // The kernel says what is wrong with arguments that cannot be read.
            read_memory(first, &mut fields).filter(|&bytes| bytes == fields.len())?;
            let field = |index: usize| u64::from_ne_bytes(std::array::from_fn(|byte| fields[index * 8 + byte]));
            if has(field(0), libc::CLONE_VM) && has(field(0), libc::CLONE_CHILD_CLEARTID) {
                wires::on_this_thread(|cache, _| wire_new_thread_id(cache, usize::try_from(field(2)).unwrap_or(0)));
            }
            (field(0), field(5))
        }
        _ => return None,
    };
    (!has(flags, libc::CLONE_VM)).then(|| fork::by_system_call(flags, stack != 0, proceed))
}

fn has(flags: u64, flag: c_int) -> bool {
    flags & u64::from(flag.cast_unsigned()) != 0
}

/// The new thread has no id yet, so the wire belongs to the main thread, and lasts as long as the job.
fn wire_new_thread_id(cache: &Cache, address: usize) {
    wires::set(cache, rustix::process::getpid().as_raw_pid(), Purpose::ThreadId(address), address);
}

/// Returns how many bytes were readable.
pub(crate) fn read_memory(address: usize, into: &mut [u8]) -> Option<usize> {
    let from = libc::iovec { iov_base: std::ptr::with_exposed_provenance_mut(address), iov_len: into.len() };
    let (into, process) = (IoSliceMut::new(into), libc::pid_t::try_from(std::process::id()).ok()?);
    // SAFETY: an `IoSliceMut` is an `iovec`, and the kernel checks the other address.
    usize::try_from(unsafe { libc::process_vm_readv(process, (&raw const into).cast(), 1, &raw const from, 1, 0) }).ok()
}

/// Direct I/O is safe where the kernel pins the pages, as the block layer does. Network file systems may only count a
/// reference, and the reply to a read would then land in a page that had been evicted.
fn open_directly(file_system: Option<rustix::fs::FsWord>) -> Verdict {
    const PIPEFS_MAGIC: rustix::fs::FsWord = 0x5049_5045;
    const SAFE: [rustix::fs::FsWord; 7] = [
        libc::EXT4_SUPER_MAGIC,
        libc::XFS_SUPER_MAGIC,
        libc::BTRFS_SUPER_MAGIC,
        libc::F2FS_SUPER_MAGIC,
        libc::OVERLAYFS_SUPER_MAGIC,
        // This has the nodes of block devices too.
        libc::TMPFS_MAGIC,
        PIPEFS_MAGIC,
    ];
    if file_system.is_none_or(|kind| SAFE.contains(&kind)) {
        return Verdict::Proceed;
    }
    say("refused O_DIRECT on a file system that is not known to pin the pages that it uses; open the file without it");
    Verdict::Return(Err(libc::EINVAL))
}

/// The kind of file system that holds a file, or would if it were created. An empty path means the descriptor itself.
fn file_system_of(folder: c_int, path: usize) -> Option<rustix::fs::FsWord> {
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
