//! Signalling a job's other processes when no agent is left to do it. Nothing here locks or allocates.

use std::mem::MaybeUninit;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{CWD, Mode, OFlags, RawDir};
use rustix::process::{Pid, Signal, kill_process};

use crate::Ending;

/// Signals all that have the job's mark, but for this process and the first. It goes round until no more have come.
pub(crate) fn signal(ending: &Ending, signal: Signal) {
    let mut before = None;
    while let Some(count) = signal_once(ending, signal).filter(|&count| before.is_none_or(|before| count > before)) {
        before = Some(count);
    }
}

fn signal_once(ending: &Ending, signal: Signal) -> Option<usize> {
    let (own, mut buffer) = (std::process::id(), [MaybeUninit::uninit(); 1024]);
    // Any of the job's processes could have written it, so it must be no limit that strangers have.
    let mark = Some(ending.mark.load(SeqCst)).filter(|&mark| mark_of(own) == Some(mark) && mark >> 62 == 1)?;
    // Another namespace's /proc would name strangers.
    let (name, _) = rustix::fs::readlinkat_raw(CWD, c"/proc/self", &mut buffer).ok()?;
    number(name).filter(|&pid| pid == own)?;
    let folder = rustix::fs::open(c"/proc", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let (mut entries, mut count) = (RawDir::new(folder, &mut buffer), 0);
    while let Some(Ok(entry)) = entries.next() {
        let is_meant = |&pid: &u32| pid != own && pid != ending.first_pid.load(SeqCst) && mark_of(pid) == Some(mark);
        let pid = number(entry.file_name().to_bytes()).filter(is_meant).and_then(|it| Pid::from_raw(it.cast_signed()));
        count += usize::from(pid.is_some_and(|pid| kill_process(pid, signal).is_ok()));
    }
    Some(count)
}

fn number(name: &[u8]) -> Option<u32> {
    str::from_utf8(name).ok()?.parse().ok()
}

fn mark_of(pid: u32) -> Option<u64> {
    let mut limits = [0_u64; 2];
    // SAFETY: the kernel only fills those in.
    (unsafe { libc::syscall(libc::SYS_prlimit64, pid, libc::RLIMIT_LOCKS, 0_usize, &raw mut limits) } == 0)
        .then_some(limits[0])
}
