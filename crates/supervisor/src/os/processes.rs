//! Handles on processes, which stay true when an id is used again.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags};

/// It becomes readable when the process has ended.
pub fn handle_of(pid: u32) -> Result<OwnedFd, Errno> {
    rustix::process::pidfd_open(Pid::from_raw(pid.cast_signed()).ok_or(Errno::SRCH)?, PidfdFlags::empty())
}

/// Waits for the end of a process, for as long as it takes if there is no `timeout`.
pub fn has_ended(process: &OwnedFd, timeout: Option<Duration>) -> bool {
    await_any(&mut [PollFd::new(process, PollFlags::IN)], timeout)
}

/// The status of a process that has exited, although it is not our child. `None` if a signal has ended it, if its parent is slow to
/// wait for it, or before Linux 6.15.
pub fn exit_status_of(process: &OwnedFd) -> Option<u8> {
    const REAPING_TIME: Duration = Duration::from_secs(1);
    // The handle hangs up when the process has been waited for.
    await_any(&mut [PollFd::new(process, PollFlags::empty())], Some(REAPING_TIME));
    let wanted = u64::from(libc::PIDFD_INFO_EXIT);
    // SAFETY: it is plain data, and the request names its size.
    let info = unsafe {
        let mut info = std::mem::zeroed::<libc::pidfd_info>();
        info.mask = wanted;
        (libc::ioctl(process.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info) == 0).then_some(info)?
    };
    let has_exited = info.mask & wanted != 0 && libc::WIFEXITED(info.exit_code);
    has_exited.then(|| libc::WEXITSTATUS(info.exit_code).try_into().ok())?
}

/// Says whether any of the events has come in time.
pub fn await_any(events: &mut [PollFd], timeout: Option<Duration>) -> bool {
    let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
    rustix::io::retry_on_intr(|| rustix::event::poll(events, timeout.as_ref())).is_ok_and(|count| count > 0)
}

/// Has the kernel send SIGCONT when the socket closes, or a new program calls on it. A scheduler suspends the agent
/// with its job, and whoever then kills only the job would leave nobody to report the exit.
pub fn resume_on_news(socket: impl AsFd) {
    const F_SETSIG: libc::c_int = 10;
    let flags = rustix::fs::fcntl_getfl(&socket).map_or(0, |flags| flags.bits().cast_signed()) | libc::O_ASYNC;
    for (command, argument) in
        [(libc::F_SETOWN, std::process::id().cast_signed()), (F_SETSIG, libc::SIGCONT), (libc::F_SETFL, flags)]
    {
        // SAFETY: each takes an integer. Should one fail, every signal is blocked, so none can do harm.
        unsafe { libc::fcntl(socket.as_fd().as_raw_fd(), command, argument) };
    }
}

/// Whether there is such a process, and it is no zombie.
pub fn is_alive(pid: u32) -> bool {
    handle_of(pid).is_ok_and(|process| !has_ended(&process, Some(Duration::ZERO)))
}
