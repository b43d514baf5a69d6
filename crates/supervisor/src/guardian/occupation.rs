//! Whether a guardian knows anything that a successor would lack. Its agent reads that after its death, which may come at any instant.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, AtomicU64, Ordering::SeqCst};

use memmap2::MmapRaw;
use rustix::fs::MemfdFlags;

/// It is in memory that a guardian shares with its agent and its successors. All zeros is its first value.
#[repr(C)]
pub struct Occupation {
    /// Rises before each change of what the guardian knows. [Notes](super::notes) are good while it has the value that they name.
    version: AtomicU64,
    /// Unless it is set, the guardian keeps no snapshot and owes no answer.
    is_occupied: AtomicBool,
    /// How many [`Unsettled`] there are.
    unsettled: AtomicU32,
    /// The guardian's part of the job's count of what orphaned heaps have on the lenders.
    pub(super) left_bytes: AtomicU64,
    /// How many guardians have had it. Each one's stores fence off those of the last.
    pub(super) generation: AtomicU16,
}

/// What a dead guardian's successor needs, beside the programs' sockets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Nothing,
    /// The notes of this version.
    Notes(u64),
}

/// While it lives the guardian cannot be replaced: it may have taken a message or an event, and not yet know what that is.
pub(super) struct Unsettled(&'static Occupation);

impl Occupation {
    pub fn new_file() -> io::Result<File> {
        let file = File::from(rustix::fs::memfd_create("farside-occupation", MemfdFlags::CLOEXEC)?);
        file.set_len(size_of::<Self>() as u64)?;
        Ok(file)
    }

    /// Maps that file for good.
    pub fn map(file: &OwnedFd) -> io::Result<&'static Self> {
        let mapping = Box::leak(Box::new(MmapRaw::map_raw(file)?));
        // SAFETY: the file is that large, and all who share it use it as these atomics.
        Ok(unsafe { &*mapping.as_ptr().cast() })
    }

    pub(super) fn unsettle(&'static self) -> Unsettled {
        self.unsettled.fetch_add(1, SeqCst);
        Unsettled(self)
    }

    /// Call it before a change can have any effect outside the guardian.
    pub(super) fn note_change(&self) {
        self.version.fetch_add(1, SeqCst);
        self.is_occupied.store(true, SeqCst);
    }

    pub(super) fn note_idleness(&self) {
        self.is_occupied.store(false, SeqCst);
    }

    pub fn need(&self) -> Need {
        if self.is_occupied.load(SeqCst) { Need::Notes(self.version.load(SeqCst)) } else { Need::Nothing }
    }

    /// For the agent, once the guardian has gone.
    pub fn was_settled(&self) -> bool {
        self.unsettled.load(SeqCst) == 0
    }
}

impl Drop for Unsettled {
    fn drop(&mut self) {
        self.0.unsettled.fetch_sub(1, SeqCst);
    }
}
