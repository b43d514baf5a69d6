//! What the calls that change a mapping do to far memory.
//!
//! The kernel knows the far range as one mapping, which belongs to the cache. So the program's calls on far addresses
//! never reach the kernel: each is given its meaning here.

use std::ffi::c_int;
use std::ops::Range;

use farside_gate::{Call, Verdict, bypass};
use farside_heap::{Access, Backing, Heap, MappingError, PAGE_BYTES, Tag};
use libc::{MAP_ANONYMOUS, MAP_FIXED, MAP_PRIVATE, PROT_NONE, PROT_READ, PROT_WRITE};

use crate::backing::{FarMemory, is_far};
use crate::glibc::say;
use crate::job;
use crate::mode::{HEAP, Mode};
use crate::thread::Thread;

/// `PROT_NONE` is enforced on ranges up to this size.
const MAX_GUARD_BYTES: usize = 64 << 10;
/// Flags that say nothing of what a mapping means.
const INDIFFERENT_FLAGS: c_int = libc::MAP_NORESERVE | libc::MAP_POPULATE | libc::MAP_NONBLOCK;
const READ_WRITE: c_int = PROT_READ | PROT_WRITE;
const MADV_GUARD_INSTALL: c_int = 102;

fn heap() -> &'static Heap<FarMemory> {
    HEAP.get().expect("a job has a heap")
}

pub(crate) fn may_be_far(protection: c_int, flags: c_int) -> bool {
    flags & !INDIFFERENT_FLAGS == MAP_PRIVATE | MAP_ANONYMOUS && matches!(protection, PROT_NONE | READ_WRITE)
}

/// Makes a new far mapping.
pub(crate) fn map(tag: Tag, bytes: usize, protection: c_int) -> Result<usize, c_int> {
    let access = if protection == PROT_NONE { Access::Reserved } else { Access::Open };
    heap().map(tag, pages(0, bytes)?.len(), access).map_err(|why| errno_of(why.into(), bytes))
}

pub(crate) fn serve(call: &Call) -> Verdict {
    let [address, bytes, new_bytes, ..] = call.arguments;
    if call.number == libc::SYS_mlockall {
        return Verdict::Return(Err(libc::ENOMEM));
    }
    if !is_far(address) {
        return Verdict::Proceed;
    }
    if Mode::get() == Mode::Forked {
        return match (call.number, call.int(2)) {
            (libc::SYS_mremap, _) => Verdict::Return(Err(libc::ENOMEM)),
            (libc::SYS_madvise, libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED) => {
                let flags = (MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | libc::MAP_NORESERVE) as usize;
                let zeros = Call::new(libc::SYS_mmap, &[address, bytes, READ_WRITE as usize, flags, usize::MAX]);
                // SAFETY: the caller has given up the contents.
                Verdict::Return(unsafe { bypass(&zeros) }.map(|_| 0))
            }
            _ => Verdict::Proceed,
        };
    }
    let range = pages(address, bytes);
    Verdict::Return(match call.number {
        libc::SYS_mmap => range.and_then(|range| replace(range, call.int(2), call.int(3))).map(|()| address),
        libc::SYS_munmap => range.and_then(unmap).map(|()| 0),
        libc::SYS_mremap => range.and_then(|range| remap(range, new_bytes, call.int(3))),
        libc::SYS_mprotect => range.and_then(|range| protect(range, call.int(2))).map(|()| 0),
        libc::SYS_madvise => range.and_then(|range| advise(range, call.int(2))).map(|()| 0),
        _ => return Verdict::Proceed,
    })
}

fn replace(range: Range<usize>, protection: c_int, flags: c_int) -> Result<(), c_int> {
    if !may_be_far(protection, flags & !MAP_FIXED) {
        say("refused to map a file, or shared or executable memory, over a far mapping");
        return Err(libc::ENOMEM);
    }
    let (heap, bytes) = (heap(), range.len());
    heap.backing().cache.unguard(range.clone());
    let replaced = if protection == PROT_NONE {
        heap.close(range)
    } else {
        heap.open(range.clone()).map(|()| heap.backing().zero(range))
    };
    replaced.map_err(|error| errno_of(error, bytes))
}

fn unmap(range: Range<usize>) -> Result<(), c_int> {
    if range.is_empty() {
        return Err(libc::EINVAL);
    }
    heap().backing().cache.unguard(range.clone());
    heap().unmap(range);
    Ok(())
}

fn remap(old: Range<usize>, new_bytes: usize, flags: c_int) -> Result<usize, c_int> {
    if flags & !libc::MREMAP_MAYMOVE != 0 || old.is_empty() || new_bytes == 0 {
        return Err(libc::EINVAL);
    }
    let new_bytes = new_bytes.checked_next_multiple_of(PAGE_BYTES).ok_or(libc::EINVAL)?;
    heap().backing().cache.unguard(old.clone());
    heap().remap(old, Thread::current().tag.get(), new_bytes, flags != 0).map_err(|error| match error {
        MappingError::NotMapped => libc::EFAULT,
        MappingError::Exhausted(_) if flags == 0 => libc::ENOMEM,
        error => errno_of(error, new_bytes),
    })
}

fn protect(range: Range<usize>, protection: c_int) -> Result<(), c_int> {
    let cache = heap().backing().cache;
    if protection == PROT_NONE && range.len() > MAX_GUARD_BYTES {
        return Ok(());
    }
    match if protection == PROT_NONE { Ok(()) } else { heap().open(range.clone()) } {
        Ok(()) | Err(MappingError::NotMapped) => {}
        Err(error) => return Err(errno_of(error, range.len())),
    }
    if matches!(protection, PROT_WRITE | READ_WRITE) {
        cache.unguard(range);
        return Ok(());
    }
    farside_sections::stop();
    match (cache.guard(range, protection), protection & libc::PROT_EXEC) {
        (true, _) => Ok(()),
        (false, 0) => {
            say("protected memory has to stay local, and there is too much; some is left writable");
            Ok(())
        }
        (false, _) => Err(libc::ENOMEM),
    }
}

fn advise(range: Range<usize>, advice: c_int) -> Result<(), c_int> {
    let backing = heap().backing();
    match advice {
        libc::MADV_DONTNEED | libc::MADV_DONTNEED_LOCKED => {
            backing.cache.unguard(range.clone());
            backing.zero(range);
        }
        libc::MADV_FREE => backing.discard(range),
        libc::MADV_REMOVE | libc::MADV_WIPEONFORK | MADV_GUARD_INSTALL => return Err(libc::EINVAL),
        _ => {}
    }
    Ok(())
}

/// The whole pages that a call names.
fn pages(start: usize, bytes: usize) -> Result<Range<usize>, c_int> {
    if !start.is_multiple_of(PAGE_BYTES) {
        return Err(libc::EINVAL);
    }
    let end = bytes.checked_next_multiple_of(PAGE_BYTES).and_then(|bytes| start.checked_add(bytes));
    Ok(start..end.ok_or(libc::ENOMEM)?)
}

fn errno_of(error: MappingError, bytes: usize) -> c_int {
    if let MappingError::Exhausted(why) = error {
        job::report_refusal(bytes, &why);
    }
    libc::ENOMEM
}
