//! The files in `/proc` through which a process reads, writes or asks about its own memory.
//!
//! The kernel answers from its page tables, and never waits for a fault of ours there. So an evicted page would give `EIO` in `mem`,
//! and pass for untouched in `pagemap`. An offset in either file stands for an address, so only calls with rare offsets need a look.

mod memory;
mod page_map;

use std::ffi::c_int;
use std::os::fd::BorrowedFd;

use farside_cache::Intent;
use farside_gate::{Call, Verdict, bypass};

use crate::backing::is_far;

/// A read or a write of a file.
#[derive(Clone, Copy)]
pub(crate) struct Transfer {
    pub(crate) intent: Intent,
    pub(crate) descriptor: c_int,
    pub(crate) buffer: usize,
    pub(crate) bytes: usize,
    pub(crate) offset: usize,
}

#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Memory,
    PageMap,
}

impl Kind {
    /// The file in which this offset concerns far memory.
    #[inline]
    pub(crate) fn of_offset(offset: usize) -> Option<Self> {
        let is_entry = is_far(page_map::address_at(offset));
        if is_far(offset) { Some(Self::Memory) } else { is_entry.then_some(Self::PageMap) }
    }

    pub(crate) fn of(descriptor: c_int, offset: usize) -> Option<Self> {
        Self::of_offset(offset)
            .filter(|kind| is_own_file(descriptor, if matches!(kind, Self::Memory) { "mem" } else { "pagemap" }))
    }

    pub(crate) fn serve(self, transfer: Transfer) -> Result<usize, c_int> {
        match self {
            Self::Memory => memory::serve(transfer),
            Self::PageMap => page_map::serve(transfer),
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
    const PROC_BLOCK_BYTES: i64 = 1024;
    // SAFETY: the kernel checks its number.
    let status = (descriptor >= 0).then(|| rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(descriptor) }).ok());
    let is_named = || {
        let path = std::fs::read_link(format!("/proc/thread-self/fd/{descriptor}")).ok()?;
        let thread = path.parent()?.file_name()?;
        Some(path.ends_with(name) && std::path::Path::new("/proc/self/task").join(thread).exists())
    };
    status.flatten().is_some_and(|it| it.st_size == 0 && it.st_blksize == PROC_BLOCK_BYTES) && is_named() == Some(true)
}

/// Decides a call that has matched a rule, if it is one of this module's.
pub(super) fn serve(call: &Call) -> Option<Verdict> {
    let ([_, buffer, bytes, offset, ..], descriptor) = (call.arguments, call.int(0));
    let intent = match call.number {
        libc::SYS_pread64 => Intent::Read,
        libc::SYS_pwrite64 => Intent::Write,
        libc::SYS_ioctl if call.int(1) == farside_gate::PAGEMAP_SCAN => return Some(page_map::scan(call)),
        _ => return None,
    };
    let transfer = Transfer { intent, descriptor, buffer, bytes, offset };
    Some(Kind::of(descriptor, offset).map_or(Verdict::Proceed, |kind| Verdict::Return(kind.serve(transfer))))
}
