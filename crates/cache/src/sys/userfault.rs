//! The userfaultfd: taking faults, and moving, copying and protecting pages.
//!
//! No operation wakes a faulting thread by itself. The handler that read the fault does, once it is done.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use farside_shelter::shelter;
use farside_shelter::userfault::{self, UFFDIO_MOVE, span};
use linux_raw_sys::general::{
    UFFD_API, UFFD_FEATURE_MOVE, UFFD_FEATURE_PAGEFAULT_FLAG_WP, UFFD_FEATURE_THREAD_ID, UFFD_PAGEFAULT_FLAG_WP,
    UFFD_PAGEFAULT_FLAG_WRITE, UFFDIO_COPY_MODE_DONTWAKE, UFFDIO_COPY_MODE_WP, UFFDIO_REGISTER_MODE_MISSING,
    UFFDIO_REGISTER_MODE_WP, UFFDIO_ZEROPAGE_MODE_DONTWAKE, uffd_msg, uffdio_api, uffdio_copy, uffdio_move,
    uffdio_register, uffdio_writeprotect, uffdio_zeropage,
};
use linux_raw_sys::ioctl::{
    UFFDIO_API, UFFDIO_COPY, UFFDIO_REGISTER, UFFDIO_UNREGISTER, UFFDIO_WAKE, UFFDIO_WRITEPROTECT, UFFDIO_ZEROPAGE,
};

use super::core_dump::unless_dying;
use super::{broken, checked};
use crate::address::PAGE_BYTES;

// From <linux/userfaultfd.h>; `linux-raw-sys` lacks these.
const USERFAULTFD_IOC_NEW: libc::Ioctl = 0xaa00;
const MOVE_DONTWAKE: u64 = 1;
const MOVE_ALLOW_SOURCE_HOLES: u64 = 2;
const PROTECT: u64 = 1;
const UNPROTECT_DONTWAKE: u64 = 2;

/// How often a move that makes no progress is tried again before its pages count as held by a device.
const MOVE_ATTEMPTS: u32 = 100;

/// A userfaultfd. An operation that must succeed for reads to be right ends the process if it does not.
pub struct Userfault(OwnedFd);

/// A thread is waiting for an address.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    /// The start of the page.
    pub address: usize,
    /// Whether it wants to write there.
    pub write: bool,
    /// Nothing was mapped there; otherwise the page was write-protected.
    pub missing: bool,
    /// The kernel's id for the thread.
    pub thread_id: u32,
}

impl AsFd for Userfault {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Userfault {
    /// Opens one that also takes the kernel's faults. Fails with `Unsupported` if the kernel cannot move pages.
    pub fn open() -> io::Result<Self> {
        Self::open_with(0, true, Self::device)
    }

    /// Whether this thread has the right to open one.
    pub fn is_allowed() -> bool {
        // SAFETY: the call takes no pointer, and its descriptor is nobody else's.
        let opened = unsafe {
            checked(libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC)).map(|it| libc::syscall(libc::SYS_close, it))
        };
        opened.is_ok() || Self::device().is_some()
    }

    /// The kernel's other way to grant the right is access to this device.
    pub fn device() -> Option<OwnedFd> {
        File::options().read(true).write(true).open("/dev/userfaultfd").ok().map(OwnedFd::from)
    }

    /// Like [`Self::open`], with more features and another way to the device. Whoever asks for events must read the
    /// descriptor itself. The system call is tried first, if one `may_call` it.
    pub fn open_with(features: u32, may_call: bool, device: impl FnOnce() -> Option<OwnedFd>) -> io::Result<Self> {
        let flags = libc::O_CLOEXEC | libc::O_NONBLOCK;
        // SAFETY: the call takes no pointer.
        let call = || checked(unsafe { libc::syscall(libc::SYS_userfaultfd, flags) });
        let by_call = if may_call { call() } else { Err(io::Error::from_raw_os_error(libc::EPERM)) };
        let descriptor =
            by_call.and_then(|number| i32::try_from(number).map_err(io::Error::other)).or_else(|error| {
                let device = device().ok_or(error)?;
                // SAFETY: the request takes no pointer.
                checked(unsafe { libc::ioctl(device.as_raw_fd(), USERFAULTFD_IOC_NEW, flags) })
            })?;
        // SAFETY: the descriptor is new, and nobody else's.
        let this = Self(shelter(unsafe { OwnedFd::from_raw_fd(descriptor) }));
        let features =
            u64::from(features | UFFD_FEATURE_MOVE | UFFD_FEATURE_PAGEFAULT_FLAG_WP | UFFD_FEATURE_THREAD_ID);
        // SAFETY: the request and its argument match.
        unsafe { this.request(UFFDIO_API, &mut uffdio_api { api: UFFD_API.into(), features, ioctls: 0 }) }
            .map_err(|error| io::Error::new(io::ErrorKind::Unsupported, error))?;
        Ok(this)
    }

    /// # Safety
    /// `T` is the request's argument, and what it asks for is sound.
    unsafe fn request<T>(&self, request: u32, argument: &mut T) -> io::Result<()> {
        // SAFETY: passed on to the caller.
        unless_dying(|| unsafe { userfault::request(self.0.as_fd(), request, argument) })
    }

    /// Lets pages be moved into `range`, and protected there. The kernel still fills its missing pages.
    pub fn register(&self, range: &Range<usize>) -> io::Result<()> {
        self.register_modes(range, UFFDIO_REGISTER_MODE_WP)
    }

    /// Takes over the missing pages of `range` too.
    pub fn watch(&self, range: &Range<usize>) -> io::Result<()> {
        self.register_modes(range, UFFDIO_REGISTER_MODE_WP | UFFDIO_REGISTER_MODE_MISSING)
    }

    /// Leaves all of the faults in `range` to the kernel.
    pub fn unregister(&self, range: &Range<usize>) -> io::Result<()> {
        // SAFETY: the request and its argument match. It is made by `syscall`, which the job's gate does not stop.
        checked(unsafe { libc::syscall(libc::SYS_ioctl, self.0.as_raw_fd(), UFFDIO_UNREGISTER, &span(range)) })
            .map(drop)
    }

    fn register_modes(&self, range: &Range<usize>, modes: u32) -> io::Result<()> {
        let mut argument = uffdio_register { range: span(range), mode: modes.into(), ioctls: 0 };
        // SAFETY: the request and its argument match.
        unsafe { self.request(UFFDIO_REGISTER, &mut argument) }
    }

    /// Moves the pages of `from` to `to`. If one will not move, as when a device holds it, the error is the
    /// number of bytes that did.
    ///
    /// # Safety
    /// Both ranges are the cache's, and nothing is mapped at `to`.
    pub unsafe fn try_move(&self, from: &Range<usize>, to: usize) -> Result<(), usize> {
        let (mut moved, mut attempts, mut step_bytes) = (0, 0, from.len());
        while attempts < MOVE_ATTEMPTS {
            let bytes = step_bytes.min(from.len() - moved);
            let (dst, src, len) = ((to + moved) as u64, (from.start + moved) as u64, bytes as u64);
            let mut argument = uffdio_move { dst, src, len, mode: MOVE_DONTWAKE | MOVE_ALLOW_SOURCE_HOLES, move_: 0 };
            // SAFETY: the request and its argument match, and the caller vouches for the ranges.
            let Err(error) = (unsafe { self.request(UFFDIO_MOVE, &mut argument) }) else {
                (moved, step_bytes) = (moved + bytes, from.len());
                if moved == from.len() {
                    return Ok(());
                }
                continue;
            };
            match usize::try_from(argument.move_) {
                Ok(bytes) if bytes > 0 => moved += bytes,
                _ if matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EINTR)) => attempts += 1,
                // A move cannot span two of the kernel's mappings, and the program's calls may have split ours.
                _ if error.raw_os_error() == Some(libc::EINVAL) && bytes > PAGE_BYTES => {
                    step_bytes = (bytes / 2).next_multiple_of(PAGE_BYTES);
                }
                _ => break,
            }
        }
        Err(moved)
    }

    /// Maps a copy of the bytes at `from` at each page of `to` that has nothing mapped. Returns whether that was all.
    ///
    /// # Safety
    /// `to` is the cache's, and `from` is readable for as many bytes.
    pub unsafe fn copy(&self, from: usize, to: &Range<usize>, writable: bool) -> bool {
        let mode = u64::from(UFFDIO_COPY_MODE_DONTWAKE | if writable { 0 } else { UFFDIO_COPY_MODE_WP });
        let (mut done, mut step_bytes, mut was_empty) = (0, to.len(), true);
        while done < to.len() {
            let bytes = step_bytes.min(to.len() - done);
            let (dst, src) = ((to.start + done) as u64, (from + done) as u64);
            let mut argument = uffdio_copy { dst, src, len: bytes as u64, mode, copy: 0 };
            // SAFETY: the request and its argument match, and the caller vouches for the ranges.
            done += match unsafe { self.request(UFFDIO_COPY, &mut argument) } {
                Ok(()) => bytes,
                Err(error) => match error.raw_os_error() {
                    Some(libc::EAGAIN | libc::EINTR) => usize::try_from(argument.copy).unwrap_or(0),
                    Some(libc::EEXIST) => {
                        was_empty = false;
                        PAGE_BYTES
                    }
                    // The program has changed the protection of a part, and a copy cannot span two mappings.
                    Some(libc::ENOENT) if bytes > PAGE_BYTES => {
                        step_bytes = PAGE_BYTES;
                        0
                    }
                    _ => broken("map far memory", &error),
                },
            };
        }
        was_empty
    }

    /// Fills a part of an empty frame with the bytes at `from`.
    ///
    /// # Safety
    /// Those are readable, and the frame is the caller's.
    pub(crate) unsafe fn copy_to_frame(&self, from: usize, to: &Range<usize>) {
        // SAFETY: passed on to the caller.
        unsafe {
            // Even a stray read of the empty frame maps zeros there, which the kernel's copy would leave as they are.
            while !self.copy(from, to, true) {
                super::drop_pages(to);
            }
        }
    }

    /// Maps the shared page of zeros at `page`, unless something is there. A write makes it private, without a fault
    /// of ours.
    ///
    /// # Safety
    /// The page is the cache's, and should read as zeros if it is missing.
    pub unsafe fn map_zeros(&self, page: usize) {
        let range = span(&(page..page + PAGE_BYTES));
        let mut argument = uffdio_zeropage { range, mode: UFFDIO_ZEROPAGE_MODE_DONTWAKE.into(), zeropage: 0 };
        // SAFETY: the request and its argument match. If it fails, the thread faults again.
        let _ = unsafe { self.request(UFFDIO_ZEROPAGE, &mut argument) };
    }

    /// Makes writes to `range` fault, or lets them through. When it returns, that holds on every core.
    pub fn set_protected(&self, range: &Range<usize>, protected: bool) {
        let mode = if protected { PROTECT } else { UNPROTECT_DONTWAKE };
        let mut argument = uffdio_writeprotect { range: span(range), mode };
        // SAFETY: the request and its argument match.
        while let Err(error) = unsafe { self.request(UFFDIO_WRITEPROTECT, &mut argument) } {
            if error.raw_os_error() != Some(libc::EAGAIN) {
                broken("write-protect far memory", &error);
            }
        }
    }

    /// Lets the threads that faulted in `range` try again.
    pub fn wake(&self, range: &Range<usize>) {
        // SAFETY: the request and its argument match.
        unsafe { self.request(UFFDIO_WAKE, &mut span(range)) }.unwrap_or_else(|error| broken("wake a thread", &error));
    }

    /// The next fault that no handler has taken yet.
    pub fn take_fault(&self) -> Option<Fault> {
        // SAFETY: a message is plain integers.
        let mut message: uffd_msg = unsafe { std::mem::zeroed() };
        // SAFETY: the pointer and the length describe `message`.
        match checked(unsafe { libc::read(self.0.as_raw_fd(), (&raw mut message).cast(), size_of::<uffd_msg>()) }) {
            Ok(_) => {}
            Err(error) if matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EINTR)) => return None,
            Err(error) => broken("read page faults", &error),
        }
        // SAFETY: no event but page faults was asked for.
        let fault = unsafe { message.arg.pagefault };
        Some(Fault {
            address: usize::try_from(fault.address).ok()?,
            write: fault.flags & u64::from(UFFD_PAGEFAULT_FLAG_WRITE) != 0,
            missing: fault.flags & u64::from(UFFD_PAGEFAULT_FLAG_WP) == 0,
            // SAFETY: the union has only this field.
            thread_id: unsafe { fault.feat.ptid },
        })
    }

    /// A place for one handler to sleep. A fault wakes only one of those that do, and so does the `bell`.
    pub fn listener(&self, bell: Option<&Bell>) -> io::Result<FaultListener> {
        // SAFETY: the call takes no pointer, and its descriptor is nobody else's.
        let epoll = shelter(unsafe { OwnedFd::from_raw_fd(checked(libc::epoll_create1(libc::EPOLL_CLOEXEC))?) });
        for (source, flags) in bell.map(|bell| (&bell.0, libc::EPOLLET)).into_iter().chain([(&self.0, 0)]) {
            let mut event =
                libc::epoll_event { events: (libc::EPOLLIN | libc::EPOLLEXCLUSIVE | flags).cast_unsigned(), u64: 0 };
            // SAFETY: `event` outlives the call.
            checked(unsafe {
                libc::epoll_ctl(epoll.as_raw_fd(), libc::EPOLL_CTL_ADD, source.as_raw_fd(), &mut event)
            })?;
        }
        Ok(FaultListener(epoll))
    }
}

/// Wakes a handler for other work than a fault.
pub struct Bell(OwnedFd);

impl Bell {
    pub(crate) fn new() -> io::Result<Self> {
        // SAFETY: the call takes no pointer, and its descriptor is nobody else's.
        Ok(Self(shelter(unsafe { OwnedFd::from_raw_fd(checked(libc::eventfd(0, libc::EFD_CLOEXEC))?) })))
    }

    /// It is heard only by a handler that is asleep, or about to be.
    pub(crate) fn ring(&self) {
        // SAFETY: the call takes no pointer.
        unsafe { libc::eventfd_write(self.0.as_raw_fd(), 1) };
    }
}

/// Where one thread waits for faults.
pub struct FaultListener(OwnedFd);

impl FaultListener {
    /// Sleeps until there may be a fault to take.
    pub fn sleep(&self) {
        let mut event = libc::epoll_event { events: 0, u64: 0 };
        // SAFETY: there is room for the one event asked for.
        match checked(unsafe { libc::epoll_wait(self.0.as_raw_fd(), &mut event, 1, -1) }) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => broken("wait for page faults", &error),
            _ => {}
        }
    }
}
