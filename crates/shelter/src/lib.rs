//! Keeps Farside's file descriptors, and its [floating-point arithmetic](floats), out of the way of the program that it runs in.
//!
//! A program believes that it owns every descriptor: it will `dup2` onto 3, or close all that it did not open. If that
//! closed the userfaultfd, far memory would read as zeros; if it replaced a socket, heap data would go to a file. So each
//! long-lived descriptor is moved to a high number and recorded here, and the runtime's `close` and its kin skip it.
//! Once the program runs, new descriptors come only from [`make`] and [`privately`], which take no low number.
//!
//! As every process of a job links this crate, it also has the one copy of [`proc`], [`passing`] and [`userfault`].

mod descriptor_thread;
mod ending;
mod file_limit;
pub mod floats;
mod last_acts;
mod newcomers;
mod notices;
mod others;
mod overflow_tables;
pub mod passing;
mod peeking;
mod per_process;
mod posting;
pub mod proc;
pub mod userfault;

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::SeqCst};

pub use descriptor_thread::{
    Courier, appoint_descriptor_thread, make, make_pair, privately, share_with_descriptor_thread,
    use_private_descriptors,
};
pub use ending::{Ending, Step};
pub use file_limit::{Raised, as_the_programs, change_file_limit, file_limits, restore_file_limit};
pub use last_acts::{
    PRINTING_TIME, WINDING_UP_TIME, decide_ending, end_job, end_job_after, follow_ending, share_ending, unshare_ending,
    yield_to_ending,
};
pub use newcomers::Newcomers;
pub use notices::{keep_standard_error, say};
pub use others::{MARKED_LIMITS, is_last_process, is_mark, marked_limits};
pub use overflow_tables::{Kept, Poller};
pub use peeking::{peek, stop_peeking};
pub use per_process::{Latest, PerProcess, begin_anew, note_fork, process_mark};
pub use posting::{post, start_posting};

/// Descriptors from this number on cannot be sheltered.
pub const LIMIT: RawFd = 1 << 16;

/// Where the shelter begins if the limit on open files allows: above what programs choose for themselves, and what
/// `select` can take.
pub const USUAL_FLOOR: RawFd = 4096;

/// A program with a lower limit needs all of its numbers itself.
const LOWEST_FLOOR: RawFd = 128;
/// A runtime that uses no lender yet has fewer descriptors than this.
const IDLE_DESCRIPTORS: u64 = 64;

/// The lowest number of a sheltered descriptor; 0 while there is no shelter.
static FLOOR: AtomicI32 = AtomicI32::new(0);
static SHELTERED: [AtomicU64; LIMIT as usize / 64] = [const { AtomicU64::new(0) }; LIMIT as usize / 64];

/// Where the shelter begins in a process whose hard limit on open files is `limit`.
pub fn floor_under(limit: u64) -> RawFd {
    RawFd::try_from(limit / 2).map_or(USUAL_FLOOR, |half| half.min(USUAL_FLOOR))
}

/// Whether these limits on open files leave numbers for us that the program cannot have.
pub fn has_room_above(soft: u64, hard: u64) -> bool {
    soft.saturating_add(IDLE_DESCRIPTORS) <= hard.min(LIMIT as u64)
}

/// Opens the shelter, at `floor` and above; 0 shuts it. Whoever opens it must [`forget`] each descriptor that is really closed.
pub fn open(floor: RawFd) {
    FLOOR.store(floor, SeqCst);
}

/// The lowest number that a sheltered descriptor may have, or 0 while there is no shelter.
pub fn floor() -> RawFd {
    FLOOR.load(SeqCst)
}

/// Moves a socket or file into the shelter. Where there is none, or it is full, it is left as it is.
///
/// Call it before the descriptor's number is handed to anything, such as an epoll set, and before the program runs.
pub fn shelter<T: AsFd + From<OwnedFd>>(file: T) -> T {
    sheltered_copy(&file).ok().flatten().map_or(file, T::from)
}

/// Like [`shelter`], but a descriptor that is high enough already keeps its number.
pub fn shelter_in_place<T: AsFd + From<OwnedFd>>(file: T) -> T {
    let (descriptor, floor) = (file.as_fd().as_raw_fd(), floor());
    let Some((word, bit)) = flag(descriptor).filter(|_| floor > 0 && descriptor >= floor) else { return shelter(file) };
    word.fetch_or(bit, SeqCst);
    file
}

/// Like [`shelter`], but if the shelter is full the file is closed.
fn try_shelter(file: OwnedFd) -> io::Result<OwnedFd> {
    Ok(sheltered_copy(&file)?.unwrap_or(file))
}

/// A copy of `file` in the shelter, or `None` while there is no shelter.
pub fn sheltered_copy(file: &impl AsFd) -> io::Result<Option<OwnedFd>> {
    if floor() == 0 {
        return Ok(None);
    }
    let (_raised, [soft, hard]) = Raised::with_limits();
    // The program may have lowered its hard limit.
    FLOOR.fetch_min(floor_under(hard).max(LOWEST_FLOOR), SeqCst);
    let copy_from = |lowest| rustix::io::fcntl_dupfd_cloexec(file, floor().max(lowest));
    let copy = copy_from(if has_room_above(soft, hard) { soft.try_into().unwrap_or(0) } else { 0 });
    let copy = copy.or_else(|_| copy_from(0))?;
    let (word, bit) = flag(copy.as_raw_fd()).ok_or(rustix::io::Errno::MFILE)?;
    word.fetch_or(bit, SeqCst);
    Ok(Some(copy))
}

/// Whether a descriptor is sheltered. It takes no lock.
pub fn holds(descriptor: RawFd) -> bool {
    flag(descriptor).is_some_and(|(word, bit)| word.load(SeqCst) & bit != 0)
}

/// Notes that a descriptor is about to be closed by its owner.
pub fn forget(descriptor: RawFd) {
    if let Some((word, bit)) = flag(descriptor) {
        word.fetch_and(!bit, SeqCst);
    }
}

/// The sheltered descriptors, in ascending order.
pub fn all() -> impl Iterator<Item = RawFd> {
    let used_words = (0..).step_by(64).zip(&SHELTERED).filter(|(_, word)| word.load(SeqCst) != 0);
    used_words.flat_map(|(first, _)| first..first + 64).filter(|&descriptor| holds(descriptor))
}

fn flag(descriptor: RawFd) -> Option<(&'static AtomicU64, u64)> {
    let index = usize::try_from(descriptor).ok()?;
    Some((SHELTERED.get(index / 64)?, 1 << (index % 64)))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_sheltered_socket_moves_up_and_still_works() {
        let (near, mut peer) = UnixStream::pair().unwrap();
        let near = shelter(near);
        assert!(!holds(near.as_raw_fd()));

        open(200);
        let mut moved = shelter(near);
        assert_eq!(all().collect::<Vec<_>>(), [200]);
        moved.write_all(b"x").unwrap();
        peer.read_exact(&mut [0]).unwrap();

        forget(moved.as_raw_fd());
        assert_eq!(all().count(), 0);
    }
}
