//! What a forked child does before `fork` returns in it, so that the job's guardian can serve its faults from outside.
//!
//! Nobody can take an anonymous page away from another process, but anybody can cut a page out of a file. So wherever the
//! child has inherited nothing that it needs, it puts a private mapping of a file in memory, its *window*. The guardian fills the
//! window and empties it again. A page that the child writes becomes its own, and stays.
//!
//! After `_Fork` the C library's locks may be held by threads that no longer exist, and so may the cache's. Nothing here takes one.

use std::ffi::{CStr, c_int};
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::{FAR_BASE, FAR_RANGE};
use farside_cache::{Cache, Userfault};
use farside_gate::{Call, bypass};
use farside_launch::forks::{Mapping, Message};
use linux_raw_sys::general::{UFFD_FEATURE_EVENT_REMAP, UFFD_FEATURE_EVENT_REMOVE, UFFD_FEATURE_EVENT_UNMAP};
use rustix::fs::MemfdFlags;
use rustix::process::Resource;

use super::estrangement;
use super::filters::{FORBIDS_USERFAULTFD, FORBIDS_WINDOW};

pub(crate) const WINDOW_NAME: &CStr = c"farside-window";

/// Each piece of the window costs the child two of the 65,530 mappings that Linux allows by default.
const MAX_PIECES: usize = 16 << 10;

/// Returns once the guardian serves this process. A later descendant has inherited its window, and the guardian knows where that is.
/// Says whether the guardian parks a copy of the userfaultfd in the socket.
pub(super) fn connect(cache: &Cache, socket: BorrowedFd, is_jobs_child: bool) -> io::Result<bool> {
    if is_jobs_child {
        describe_memory(cache, socket)?;
    }
    let borrow_device = || Message::DeviceWanted.send(socket, None).ok().and(Message::receive(socket).ok())?.1;
    let device = || if estrangement::is_estranged() { Userfault::device() } else { borrow_device() };
    let events = UFFD_FEATURE_EVENT_REMOVE | UFFD_FEATURE_EVENT_REMAP | UFFD_FEATURE_EVENT_UNMAP;
    let userfault = Userfault::open_with(events, !FORBIDS_USERFAULTFD.load(Relaxed), device)?;
    Message::Userfault.send(socket, Some(userfault.as_fd()))?;
    Message::Ready(None).send(socket, None)?;
    let (answer, lifeline) = Message::receive(socket)?;
    farside_gate::entrust_child(userfault.as_fd(), lifeline.ok_or(rustix::io::Errno::MFILE)?.as_fd())?;
    let is_parked = !matches!(answer, Message::KeepUserfault);
    if !is_parked {
        std::mem::forget(userfault);
    }
    Ok(is_parked)
}

/// Only a userfaultfd keeps the kernel from filling missing pages with zeros to make a huge one, and a new child has none yet. Its own children inherit the advice.
fn forbid_huge_pages() {
    // SAFETY: the advice changes no byte.
    let _ =
        unsafe { bypass(&Call::new(libc::SYS_madvise, &[FAR_BASE, FAR_RANGE.len(), libc::MADV_NOHUGEPAGE as usize])) };
}

fn describe_memory(cache: &Cache, socket: BorrowedFd) -> io::Result<()> {
    forbid_huge_pages();
    let mut result = Ok(());
    let mut say = |mapping, range| {
        if result.is_ok() {
            result = Message::Mapped(mapping, range).send(socket, None);
        }
    };
    // The child has inherited all of a ceded line, which may not even be anonymous memory.
    let own = cache
        .restrictions
        .unceded_ranges()
        .map(|range| range.start.max(cache.addresses().start)..range.end.min(cache.addresses().end));
    own.filter(|range| !range.is_empty()).for_each(|range| say(Mapping::Inherited, range));
    cache.forks.visit_adopted_lines(|range| say(Mapping::Inherited, range));
    cache.forks.unmap_premature_pages(!super::IS_DIVERTED.load(Relaxed), |pages| say(Mapping::Premature, pages));
    // Without a window the child is right all the same, and only keeps what it reads.
    let Some(window) = obtain_window(socket)? else { return result };
    let (mut pieces, mut failure) = (0, None);
    cache.forks.visit_saved_lines(|range| {
        if pieces < MAX_PIECES && map(window.as_fd(), &range).is_ok() {
            cache.restrictions.visit_protections(&range, |piece, protection| {
                let protection = protection.cast_unsigned() as usize;
                // SAFETY: it gives the pages the protection that they had.
                let protected =
                    unsafe { bypass(&Call::new(libc::SYS_mprotect, &[piece.start, piece.len(), protection])) };
                (pieces, failure) = (pieces + 1, failure.or(protected.err()));
            });
            pieces += 1;
            say(Mapping::Window, range);
        }
    });
    forbid_huge_pages();
    let no_dump = [FAR_BASE, FAR_RANGE.len(), libc::MADV_DONTDUMP as usize];
    // SAFETY: the advice changes no byte. A core dump would show zeros for all that is missing.
    let _ = unsafe { bypass(&Call::new(libc::SYS_madvise, &no_dump)) };
    failure.map_or(result, |error| Err(io::Error::from_raw_os_error(error)))
}

/// Offers the guardian a new window, and gets that back or a sibling's.
fn obtain_window(socket: BorrowedFd) -> io::Result<Option<OwnedFd>> {
    let Some(offered) = (!FORBIDS_WINDOW.load(Relaxed)).then(new_window).flatten() else { return Ok(None) };
    Message::Window.send(socket, Some(offered.as_fd()))?;
    // There may be room for only one descriptor.
    drop(offered);
    Ok(Message::receive(socket)?.1)
}

/// An empty file, as large as the far range.
fn new_window() -> Option<OwnedFd> {
    // Going past this limit would raise a signal.
    let limit_bytes = rustix::process::getrlimit(Resource::Fsize).current;
    let bytes = Some(FAR_RANGE.len() as u64).filter(|&bytes| limit_bytes.is_none_or(|limit| bytes <= limit))?;
    let file = rustix::fs::memfd_create(WINDOW_NAME, MemfdFlags::CLOEXEC).ok()?;
    rustix::fs::ftruncate(&file, bytes).ok().map(|()| file)
}

fn map(window: BorrowedFd, range: &Range<usize>) -> Result<usize, c_int> {
    let (access, flags) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_FIXED | libc::MAP_NORESERVE);
    let [access, flags, file] = [access, flags, window.as_raw_fd()].map(|word| word.cast_unsigned() as usize);
    // SAFETY: the snapshot has all that was mapped there.
    unsafe {
        bypass(&Call::new(libc::SYS_mmap, &[range.start, range.len(), access, flags, file, range.start - FAR_BASE]))
    }
}
