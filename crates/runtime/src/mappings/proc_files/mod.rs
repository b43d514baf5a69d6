//! The files in `/proc` through which a process reads, writes or asks about its own memory.
//!
//! The kernel answers from its page tables, and never waits for a fault of ours there. So an evicted page would give `EIO` in `mem`,
//! and pass for untouched in `pagemap`. An offset in either file stands for an address, so only calls with rare offsets need a look.

mod memory;
mod page_map;

use std::ffi::c_int;
use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};

use farside_cache::{Intent, SignalMask};
use farside_gate::{Call, Verdict, bypass};

use super::far::read;
use crate::backing::is_far;

/// In the place of an offset, as for `preadv2`.
pub(crate) const POSITION: usize = usize::MAX;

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

#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Memory,
    PageMap,
    /// That of another process that has the runtime.
    OthersPageMap,
}

impl Kind {
    /// The file in which this offset concerns far memory.
    #[inline]
    pub(crate) fn of_offset(offset: usize) -> Option<Self> {
        let is_entry = is_far(page_map::address_at(offset));
        if is_far(offset) { Some(Self::Memory) } else { is_entry.then_some(Self::PageMap) }
    }

    pub(crate) fn of(descriptor: c_int, offset: usize) -> Option<Self> {
        match Self::of_offset(offset)? {
            Self::Memory => is_own_file(descriptor, "mem").then_some(Self::Memory),
            _ => match folder_of(descriptor, "pagemap")? {
                folder if is_own_folder(&folder) => Some(Self::PageMap),
                folder => crate::limits::has_far_addresses(&folder).then_some(Self::OthersPageMap),
            },
        }
    }

    fn serve(self, transfer: Transfer) -> Result<usize, c_int> {
        match self {
            Self::Memory => memory::serve(transfer),
            Self::PageMap => page_map::serve(transfer, page_map::may_hold_bytes),
            Self::OthersPageMap => page_map::serve(transfer, |_| true),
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
    folder_of(descriptor, name).is_some_and(|folder| is_own_folder(&folder))
}

/// The folder in `/proc` that a descriptor's file is in, if that has this name.
pub(crate) fn folder_of(descriptor: c_int, name: &str) -> Option<PathBuf> {
    const PROC_BLOCK_BYTES: i64 = 1024;
    // SAFETY: the kernel checks its number.
    let status = (descriptor >= 0).then(|| rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(descriptor) }).ok())?;
    status.filter(|it| it.st_size == 0 && it.st_blksize == PROC_BLOCK_BYTES)?;
    let mut path = std::fs::read_link(format!("/proc/thread-self/fd/{descriptor}")).ok()?;
    (path.ends_with(name) && path.pop()).then_some(path)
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
    let start = if at == POSITION { seek(0, libc::SEEK_CUR).ok()? } else { at };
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
