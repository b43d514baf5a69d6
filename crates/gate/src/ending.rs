//! The gatekeeper's view of the record by which a job ends as a whole.

use std::os::fd::BorrowedFd;
use std::ptr::{self, NonNull};
use std::time::Duration;

use farside_shelter::{Ending, Step};
use rustix::fs::SealFlags;
use rustix::mm::{MapFlags, ProtFlags};

/// The longest that a job may take to get ready for its end.
pub(crate) const PATIENCE: Duration = farside_shelter::WINDING_UP_TIME.saturating_mul(2);

pub(crate) struct SharedEnding(NonNull<Ending>);

impl SharedEnding {
    /// A stranger may have sent the file, so it must be one that cannot shrink.
    pub fn map(file: BorrowedFd) -> Option<Self> {
        let (access, bytes) = (ProtFlags::READ | ProtFlags::WRITE, size_of::<Ending>());
        rustix::fs::fcntl_get_seals(file).ok().filter(|seals| seals.contains(SealFlags::SHRINK))?;
        rustix::fs::fstatfs(file).ok().filter(|system| system.f_type == libc::TMPFS_MAGIC)?;
        rustix::fs::fstat(file).ok().filter(|status| status.st_size.unsigned_abs() >= bytes as u64)?;
        // SAFETY: the mapping replaces nothing.
        let start = unsafe { rustix::mm::mmap(ptr::null_mut(), bytes, access, MapFlags::SHARED, file, 0) };
        NonNull::new(start.ok()?.cast()).map(Self)
    }

    pub fn get(&self) -> &Ending {
        // SAFETY: it is mapped until the drop.
        unsafe { self.0.as_ref() }
    }

    /// Whether no process of the job's would see another one end.
    pub fn is_ready(&self) -> bool {
        self.get().has(Step::FirstIsDone) && self.get().has(Step::OthersAreStopped)
    }
}

impl Drop for SharedEnding {
    fn drop(&mut self) {
        // SAFETY: nothing refers to it any more.
        let _ = unsafe { rustix::mm::munmap(self.0.as_ptr().cast(), size_of::<Ending>()) };
    }
}
