//! The files in `/proc` through which a process reads, writes or asks about its own memory.
//!
//! The kernel answers from its page tables, and never waits for a fault of ours there. So an evicted page would give `EIO` in `mem`,
//! and pass for untouched in `pagemap`. An offset in either file stands for an address, so only calls with rare offsets need a look.
//! Not every read can be seen, so whoever opens `pagemap` gets [an unreadable descriptor](unreadable) in its place.
//!
//! Reads of the files that [count its threads](thread_counts) come the same way.

mod memory;
mod page_map;
pub(crate) mod thread_counts;
mod unreadable;

use std::ffi::c_int;
use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};

use farside_cache::{Intent, SignalMask};
use farside_gate::{Call, Verdict, bypass};

use super::far::read;
use crate::state::backing::is_far;

/// In the place of an offset, as for `preadv2`.
pub(crate) const POSITION: usize = usize::MAX;
/// A link to a descriptor's link.
const STANDARD_INPUT: &str = "/dev/stdin";

#[derive(Clone, Copy)]
pub(crate) enum Buffers {
    /// Its address and its size.
    One(usize, usize),
    /// The address of so many `iovec`s.
    Many(usize, usize),
}

/// A read or a write of a file.
#[derive(Clone, Copy)]
struct Transfer {
    intent: Intent,
    descriptor: c_int,
    buffer: usize,
    bytes: usize,
    offset: usize,
}

enum Kind {
    Memory,
    PageMap(page_map::PageMap),
    Counting(thread_counts::CountingFile),
}

/// Whether an offset concerns far memory in one of the two files.
#[inline]
pub(crate) fn is_far_offset(offset: usize) -> bool {
    is_far(offset) || is_far(page_map::address_at(offset))
}

/// Whether [`transfer`] serves this descriptor at this offset.
pub(crate) fn is_served(descriptor: c_int, offset: usize) -> bool {
    Kind::of(descriptor, offset).is_some()
}

/// Whether a descriptor is for a `pagemap` that [`transfer`] serves.
pub(crate) fn is_page_map(descriptor: c_int) -> bool {
    page_map::PageMap::of(descriptor).is_some()
}

/// Whether an `open` of `path` could give a `pagemap`: by its name, or by a link to a descriptor.
#[inline]
pub(crate) fn may_name_page_map(path: &[u8]) -> bool {
    let mut name = path.iter().rev().take_while(|&&byte| byte != b'/');
    path.ends_with(b"pagemap") || path == STANDARD_INPUT.as_bytes() || name.all(u8::is_ascii_digit)
}

/// Makes a descriptor [`unreadable`], if it is for a `pagemap` that could mislead, and says whether it is. It has just been opened by
/// this `path`, which begins at the folder `base`. The error is an `errno`.
pub(crate) fn guard(descriptor: c_int, base: c_int, path: &Path) -> Result<bool, c_int> {
    // To open an unreadable descriptor again gives the file that it is really for.
    let reopened = || folder_of(descriptor, unreadable::FILE_NAME).filter(|_| unreadable::is_behind(base, path));
    let folder = page_map::PageMap::of(descriptor).map(|page_map| page_map.folder).or_else(reopened);
    folder.map_or(Ok(false), |folder| unreadable::substitute(descriptor, &folder).map(|()| true))
}

impl Kind {
    fn of(descriptor: c_int, offset: usize) -> Option<Self> {
        if is_far(offset) {
            return is_own_file(descriptor, "mem").then_some(Self::Memory);
        }
        let counting = thread_counts::CountingFile::of(descriptor).map(Self::Counting);
        counting.or_else(|| page_map::PageMap::of(descriptor).map(Self::PageMap))
    }

    fn serve(&self, transfer: Transfer) -> Result<usize, c_int> {
        match self {
            Self::Memory => memory::serve(transfer),
            Self::PageMap(page_map) => page_map.serve(transfer),
            Self::Counting(file) => file.serve(transfer),
        }
    }
}

impl Transfer {
    fn by_kernel(self) -> Result<usize, c_int> {
        let number = if self.intent == Intent::Read { libc::SYS_pread64 } else { libc::SYS_pwrite64 };
        let descriptor = self.descriptor.cast_unsigned() as usize;
        // SAFETY: the program has asked for it, and the buffer is its own or ours.
        unsafe { bypass(&Call::new(number, &[descriptor, self.buffer, self.bytes, self.offset])) }
    }
}

/// Whether a descriptor is the file of this name in the folder of this process, or of one of its threads.
pub(crate) fn is_own_file(descriptor: c_int, name: &str) -> bool {
    own_file_name(descriptor, &[name]).is_some()
}

/// Likewise for several names. Returns the one that it has.
fn own_file_name<'a>(descriptor: c_int, names: &[&'a str]) -> Option<&'a str> {
    let path = path_in_proc(descriptor)?;
    names.iter().copied().find(|name| path.ends_with(name)).filter(|_| path.parent().is_some_and(is_own_folder))
}

/// The folder in `/proc` that a descriptor's file is in, if that has this name.
pub(crate) fn folder_of(descriptor: c_int, name: &str) -> Option<PathBuf> {
    let mut path = path_in_proc(descriptor)?;
    (path.ends_with(name) && path.pop()).then_some(path)
}

fn path_in_proc(descriptor: c_int) -> Option<PathBuf> {
    const PROC_BLOCK_BYTES: i64 = 1024;
    // SAFETY: the kernel checks its number.
    let status = (descriptor >= 0).then(|| rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(descriptor) }).ok())?;
    status.filter(|it| it.st_size == 0 && it.st_blksize == PROC_BLOCK_BYTES)?;
    std::fs::read_link(format!("/proc/thread-self/fd/{descriptor}")).ok()
}

fn is_own_folder(folder: &Path) -> bool {
    folder.file_name().is_some_and(|thread| Path::new("/proc/self/task").join(thread).exists())
}

/// Makes a read or a write, if it concerns far memory.
pub(crate) fn transfer(intent: Intent, descriptor: c_int, buffers: Buffers, at: usize) -> Option<Result<usize, c_int>> {
    let seek = |offset, whence: c_int| {
        let [file, whence] = [descriptor, whence].map(|word| word.cast_unsigned() as usize);
        // SAFETY: it takes no pointer.
        unsafe { bypass(&Call::new(libc::SYS_lseek, &[file, offset, whence])) }
    };
    let start = if at == POSITION {
        seek(0, libc::SEEK_CUR).inspect_err(|_| thread_counts::clear(descriptor)).ok()?
    } else {
        at
    };
    let (kind, _signals) = (Kind::of(descriptor, start)?, SignalMask::block());
    let pieces: Vec<[usize; 2]> = match buffers {
        Buffers::One(buffer, bytes) => vec![[buffer, bytes]],
        Buffers::Many(_, count) if count > libc::UIO_MAXIOV as usize => return None,
        Buffers::Many(first, count) => {
            let piece = |index| read(first.wrapping_add(index * size_of::<libc::iovec>())).ok();
            (0..count).map(piece).collect::<Option<_>>()?
        }
    };
    let mut offset = start;
    for [buffer, bytes] in pieces {
        let done = kind.serve(Transfer { intent, descriptor, buffer, bytes, offset });
        if done.is_err() && offset == start {
            return Some(done);
        }
        offset += done.unwrap_or(0);
        if done != Ok(bytes) {
            break;
        }
    }
    let moved = if at == POSITION { seek(offset, libc::SEEK_SET) } else { Ok(0) };
    Some(moved.and(Ok(offset - start)))
}

/// Decides a call that has matched a rule, if it is one of this module's.
pub(super) fn serve(call: &Call) -> Option<Verdict> {
    let ([_, buffer, bytes, offset, ..], descriptor) = (call.arguments, call.int(0));
    let (intent, buffers) = match call.number {
        libc::SYS_pread64 => (Intent::Read, Buffers::One(buffer, bytes)),
        libc::SYS_preadv | libc::SYS_preadv2 => (Intent::Read, Buffers::Many(buffer, bytes)),
        libc::SYS_pwrite64 => (Intent::Write, Buffers::One(buffer, bytes)),
        libc::SYS_lseek if call.thread.is_none() => return Some(Verdict::Proceed),
        libc::SYS_lseek => return Some(page_map::seek_by_bare_instruction(descriptor)),
        libc::SYS_ioctl if call.int(1) == farside_gate::PAGEMAP_SCAN => return Some(page_map::scan(call)),
        _ => return None,
    };
    Some(transfer(intent, descriptor, buffers, offset).map_or(Verdict::Proceed, Verdict::Return))
}
