//! Shows a job's children what its exit would show them, while it can still serve them.
//!
//! Workers often stay until their parent has gone. If their snapshots are too large to leave them, the job cannot go first.

use std::ffi::c_int;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

use farside_gate::{Call, bypass};
use rustix::process::{Pid, WaitId, WaitIdOptions};

use super::messages;
use super::spares::Room;

/// Closes the program's pipes and sockets, but for the standard descriptors, which the job's statistics may still need.
///
/// Its other threads may still use them. So each is replaced by a socket that is never read or written at its other end.
pub(super) fn let_go_of_pipes() {
    let _room = super::between_forks(Room::make);
    let Ok(pair) = messages::pair() else { return };
    let ours = [pair.0.as_raw_fd(), pair.1.as_raw_fd()];
    let is_programs = |number: &RawFd| !farside_shelter::holds(*number) && !ours.contains(number);
    for number in (libc::STDERR_FILENO + 1..farside_shelter::LIMIT).filter(is_programs) {
        // SAFETY: the kernel checks the number, and the program is exiting.
        unsafe {
            let kind = rustix::fs::fstat(BorrowedFd::borrow_raw(number)).map(|status| status.st_mode & libc::S_IFMT);
            if matches!(kind, Ok(libc::S_IFIFO | libc::S_IFSOCK)) {
                let _ = bypass(&Call::new(libc::SYS_dup2, &[ours[0], number].map(|it| it.cast_unsigned() as usize)));
            }
        }
    }
    std::mem::forget(pair);
}

/// Sends these processes these signals, if they are the job's own children. The kernel tells the others when their parents end.
pub(super) fn send_death_signals(signals: &[(i32, c_int)]) {
    let only_look = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    for &(process_id, signal) in signals {
        if Pid::from_raw(process_id).is_some_and(|id| rustix::process::waitid(WaitId::Pid(id), only_look).is_ok()) {
            // SAFETY: it takes no pointer.
            unsafe { libc::kill(process_id, signal) };
        }
    }
}
