//! The C library's functions that list a folder or describe a file, so that `/proc` shows neither [our threads](thread_counts)
//! nor [hidden helpers](super::helpers).

use std::ffi::{CStr, c_int, c_long};
use std::ops::Range;
use std::os::fd::BorrowedFd;

use farside_gate::{Call, bypass};

use super::helpers::Helpers;
use super::syscalls::returned;
use super::transfers::stand_ins;
use crate::c_library::own_threads;
use crate::c_library::symbols::look_up;
use crate::mappings::proc_files::thread_counts::{self, Description, PROC_BLOCK_BYTES};
use crate::state::thread::Thread;

// Those that begin with `__` are what programs call that were built for a glibc before 2.33.
stand_ins! {
    stat c"stat", stat64 c"stat64", lstat c"lstat", lstat64 c"lstat64", fstat c"fstat", fstat64 c"fstat64":
        (file, to) then |result| described(result, to);
    __xstat c"__xstat", __xstat64 c"__xstat64", __lxstat c"__lxstat", __lxstat64 c"__lxstat64", __fxstat c"__fxstat",
        __fxstat64 c"__fxstat64": (version, file, to) then |result| described(result, to);
    fstatat c"fstatat", fstatat64 c"fstatat64": (folder, path, to, flags) then |result| described(result, to);
    __fxstatat c"__fxstatat", __fxstatat64 c"__fxstatat64":
        (version, folder, path, to, flags) then |result| described(result, to);
    statx c"statx": (folder, path, flags, mask, to) then |result| described_fully(result, to);
}

/// All of the C library's ways to list a folder end in one function, which this [diverts](crate::c_library::diversion).
/// Call it before the program runs.
pub(crate) fn prepare() {
    unsafe extern "C" fn getdents64(folder: usize, to: usize, bytes: usize) -> c_long {
        // SAFETY: the caller's contract is passed on.
        unsafe { list(&Call::new(libc::SYS_getdents64, &[folder, to, bytes.min(c_int::MAX as usize)])) }
    }
    crate::c_library::diversion::replace(c"getdents64", (getdents64 as *const ()).addr());
}

/// Whether [`serve`] makes the call with this number.
pub(super) const fn is_served(number: c_long) -> bool {
    matches!(
        number,
        libc::SYS_getdents64
            | libc::SYS_stat
            | libc::SYS_lstat
            | libc::SYS_fstat
            | libc::SYS_newfstatat
            | libc::SYS_statx
    )
}

/// Makes a call that has come through the C library's `syscall`, if it is one of this module's.
///
/// # Safety
/// Whatever the call itself requires.
pub(super) unsafe fn serve(call: &Call) -> Option<c_long> {
    // SAFETY: passed on to the caller.
    is_served(call.number).then(|| unsafe {
        match call.number {
            libc::SYS_getdents64 => list(call),
            libc::SYS_statx => described_fully(returned(bypass(call)), call.arguments[4]),
            libc::SYS_newfstatat => described(returned(bypass(call)), call.arguments[2]),
            _ => described(returned(bypass(call)), call.arguments[1]),
        }
    })
}

/// # Safety
/// The call is a `getdents64`, and has what that requires.
unsafe fn list(call: &Call) -> c_long {
    loop {
        // SAFETY: passed on to the caller, and the kernel has filled that much of the buffer.
        let entries = match unsafe { bypass(call) } {
            // SAFETY: as above.
            Ok(bytes @ 1..) => unsafe { std::slice::from_raw_parts_mut(call.arguments[1] as *mut u8, bytes) },
            end => return returned(end),
        };
        // An empty answer would mean the folder's end.
        if let bytes @ 1.. = leave_out_ours(call.int(0), entries) {
            return returned(Ok(bytes));
        }
    }
}

/// Takes our threads or helpers out of the `entries` that `getdents64` has given for `folder`. Returns how many bytes are left.
fn leave_out_ours(folder: c_int, entries: &mut [u8]) -> usize {
    const PROC_ROOT_INODE: u64 = 1;
    let mut all = std::iter::successors(Entry::at(entries, 0), |entry| Entry::at(entries, entry.bytes.end));
    if !all.any(|entry| entry.id.is_some()) {
        return entries.len();
    }
    // SAFETY: the caller has just read from it.
    let status = rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(folder) });
    let Some(status) = status.ok().filter(|it| it.st_blksize == PROC_BLOCK_BYTES) else { return entries.len() };
    if status.st_ino == PROC_ROOT_INODE
        && let Some(helpers) = Helpers::hidden()
        && Helpers::are_confirmed()
    {
        leave_out(entries, |id| c_int::try_from(id).is_ok_and(|process| helpers.include(process)))
    } else if thread_counts::lists_own_threads(&status) {
        leave_out(entries, |thread| Thread::current().inside(|| own_threads::is_or_was_own(thread)))
    } else {
        entries.len()
    }
}

fn leave_out(entries: &mut [u8], is_ours: impl Fn(usize) -> bool) -> usize {
    let (mut next, mut kept_bytes) = (0, 0);
    while let Some(Entry { bytes, id }) = Entry::at(entries, next) {
        next = bytes.end;
        if !id.is_some_and(&is_ours) {
            entries.copy_within(bytes.clone(), kept_bytes);
            kept_bytes += bytes.len();
        }
    }
    kept_bytes
}

/// A `linux_dirent64`.
struct Entry {
    bytes: Range<usize>,
    /// Its name, if it is a folder and that is a number.
    id: Option<usize>,
}

impl Entry {
    fn at(entries: &[u8], start: usize) -> Option<Self> {
        const LENGTH: usize = std::mem::offset_of!(libc::dirent64, d_reclen);
        let (&[low, high, kind], name) = entries.get(start + LENGTH..)?.split_first_chunk()?;
        let number = || CStr::from_bytes_until_nul(name).ok()?.to_str().ok()?.parse().ok();
        let bytes = start..start + usize::from(u16::from_ne_bytes([low, high]));
        (!bytes.is_empty() && bytes.end <= entries.len())
            .then(|| Self { bytes, id: (kind == libc::DT_DIR).then(number).flatten() })
    }
}

/// Whether a function that returns an `int` has succeeded. The register's upper half holds garbage.
fn has_succeeded(result: c_long) -> bool {
    result & c_long::from(u32::MAX) == 0
}

/// # Safety
/// A call that fills a `stat` at `to` has just returned `result`.
#[inline]
unsafe fn described(result: c_long, to: usize) -> c_long {
    let to = to as *mut libc::stat;
    // SAFETY: the kernel has filled it.
    unsafe {
        if let Some(status) = has_succeeded(result).then(|| to.read_unaligned()) {
            let libc::stat {
                st_mode: mode,
                st_blksize: block_bytes,
                st_nlink: links,
                st_dev: device,
                st_ino: inode,
                ..
            } = status;
            if let Some(links) =
                thread_counts::links_of_task_folder(&Description { mode, block_bytes, links, device, inode })
            {
                (&raw mut (*to).st_nlink).write_unaligned(links);
            }
        }
    }
    result
}

/// # Safety
/// A call that fills a `statx` at `to` has just returned `result`.
#[inline]
unsafe fn described_fully(result: c_long, to: usize) -> c_long {
    let to = to as *mut libc::statx;
    // SAFETY: the kernel has filled it.
    unsafe {
        if let Some(status) = has_succeeded(result).then(|| to.read_unaligned()) {
            let file = Description {
                mode: status.stx_mode.into(),
                block_bytes: status.stx_blksize.into(),
                links: status.stx_nlink.into(),
                device: libc::makedev(status.stx_dev_major, status.stx_dev_minor),
                inode: status.stx_ino,
            };
            if let Some(links) = thread_counts::links_of_task_folder(&file).and_then(|links| links.try_into().ok()) {
                (&raw mut (*to).stx_nlink).write_unaligned(links);
            }
        }
    }
    result
}
