//! The userfaultfd of another process. That process may end, or change its mappings, at any moment.

use std::ffi::c_int;
use std::ops::Range;

use farside_abi::PAGE_BYTES;
use farside_shelter::{Kept, userfault};
use linux_raw_sys::general::{
    UFFD_EVENT_PAGEFAULT, UFFD_EVENT_REMOVE, UFFD_EVENT_UNMAP, UFFD_PAGEFAULT_FLAG_WRITE, UFFDIO_REGISTER_MODE_MINOR,
    UFFDIO_REGISTER_MODE_MISSING, uffd_msg,
};
use linux_raw_sys::ioctl::{UFFDIO_CONTINUE, UFFDIO_COPY, UFFDIO_REGISTER, UFFDIO_UNREGISTER, UFFDIO_ZEROPAGE};

/// The same bit for every way to fill a page.
const DONT_WAKE: usize = 1;

pub(crate) struct Userfault(pub Kept);

pub(crate) enum Event {
    /// A thread is waiting for this page, perhaps to write there.
    Fault { page: usize, is_write: bool },
    /// By `madvise`.
    Discarded(Range<usize>),
    /// By `munmap`, or by a fixed mapping in their place.
    Unmapped(Range<usize>),
    /// By `mremap`.
    Moved,
}

/// What to map at a page that has nothing.
#[derive(Clone, Copy)]
pub(crate) enum Filling<'a> {
    Zeros,
    Copy(&'a [u8]),
    /// The page of the file that is mapped there.
    File,
}

impl Userfault {
    /// Whether its process has neither ended nor called `exec`.
    pub fn has_memory(&self) -> bool {
        farside_gate::has_memory(&self.0)
    }

    /// Every request's argument is a row of words. The error is an `errno`.
    ///
    /// # Safety
    /// The words are the request's argument.
    unsafe fn request(&self, request: u32, words: &mut [usize]) -> Result<(), c_int> {
        // SAFETY: passed on to the caller.
        let result =
            self.0.with(|file| unsafe { userfault::request(file, request, words) }).map_err(|_| libc::EMFILE)?;
        result.map_err(|error| error.raw_os_error().unwrap_or(libc::EIO))
    }

    /// Takes the faults on pages that are not mapped. In a file, that includes those which the file has.
    pub fn watch(&self, range: &Range<usize>, is_file: bool) -> Result<(), c_int> {
        let mode = UFFDIO_REGISTER_MODE_MISSING | if is_file { UFFDIO_REGISTER_MODE_MINOR } else { 0 };
        // SAFETY: that is a `uffdio_register`.
        unsafe { self.request(UFFDIO_REGISTER, &mut [range.start, range.len(), mode as usize, 0]) }
    }

    pub fn unwatch(&self, range: &Range<usize>) -> Result<(), c_int> {
        // SAFETY: that is a `uffdio_range`.
        unsafe { self.request(UFFDIO_UNREGISTER, &mut [range.start, range.len()]) }
    }

    pub fn wake(&self, range: &Range<usize>) {
        let _ = self.0.with(|file| userfault::wake(file, range));
    }

    /// Fills the pages of `range` that have nothing mapped. It may stop early for a reason that passes;
    /// a thread that is woken then faults again.
    pub fn fill(&self, range: &Range<usize>, filling: Filling) -> Result<(), c_int> {
        let (mut start, mut step_bytes) = (range.start, range.len());
        while start < range.end {
            let bytes = step_bytes.min(range.end - start);
            let (request, mut words, result_index) = match filling {
                Filling::Zeros => (UFFDIO_ZEROPAGE, [start, bytes, DONT_WAKE, 0, 0], 3),
                Filling::File => (UFFDIO_CONTINUE, [start, bytes, DONT_WAKE, 0, 0], 3),
                Filling::Copy(from) => {
                    let from = from[start - range.start..][..bytes].as_ptr().expose_provenance();
                    (UFFDIO_COPY, [start, from, bytes, DONT_WAKE, 0], 4)
                }
            };
            // SAFETY: that is a `uffdio_zeropage`, a `uffdio_continue` or a `uffdio_copy`.
            start += match unsafe { self.request(request, &mut words) } {
                Ok(()) => bytes,
                Err(libc::EAGAIN) if words[result_index].cast_signed() > 0 => words[result_index],
                // A request cannot span two of the kernel's mappings.
                Err(libc::ENOENT) if bytes > PAGE_BYTES => {
                    step_bytes = PAGE_BYTES;
                    0
                }
                Err(libc::EEXIST | libc::ENOENT) => PAGE_BYTES,
                Err(libc::EAGAIN | libc::EINTR | libc::ENOMEM | libc::ESRCH) => break,
                Err(error) => return Err(error),
            };
        }
        Ok(())
    }

    /// It never waits.
    #[expect(clippy::cast_possible_truncation, reason = "addresses are 64 bits wide")]
    pub fn next_event(&self) -> Option<Event> {
        let mut bytes = [0_u8; size_of::<uffd_msg>()];
        self.0
            .with(|userfault| rustix::io::read(userfault, &mut bytes))
            .ok()?
            .ok()
            .filter(|&read_bytes| read_bytes == bytes.len())?;
        // SAFETY: a message is plain integers, and its event says which member of the union is meant.
        unsafe {
            let message: uffd_msg = std::mem::transmute(bytes);
            let range = message.arg.remove.start as usize..message.arg.remove.end as usize;
            Some(match u32::from(message.event) {
                UFFD_EVENT_PAGEFAULT => Event::Fault {
                    page: message.arg.pagefault.address as usize / PAGE_BYTES * PAGE_BYTES,
                    is_write: message.arg.pagefault.flags & u64::from(UFFD_PAGEFAULT_FLAG_WRITE) != 0,
                },
                UFFD_EVENT_REMOVE => Event::Discarded(range),
                UFFD_EVENT_UNMAP => Event::Unmapped(range),
                _ => Event::Moved,
            })
        }
    }
}
