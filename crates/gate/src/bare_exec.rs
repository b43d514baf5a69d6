//! A small forked child's `exec` by a bare instruction, of which its runtime hears nothing.
//!
//! The kernel's limits on its memory are higher than the program's, by an amount that only that runtime knows. The next program
//! would inherit those, and so have no limit to speak of.

use std::os::fd::AsFd;

use farside_abi::FAR_BASE;
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::children::tell_process;
use crate::listener::Stopped;
use crate::threads::{Mappings, Status, read};

const REFUSAL: &str = "farside: refused a forked child's `exec` by a bare instruction, after which its limit on memory would not hold. \
    Call the C library's `execve` or `syscall`\n";

/// Whether a stopped call is such an `exec` under a limit. If so, its caller is told why it fails.
pub(crate) fn would_lose_a_limit(stopped: &Stopped) -> bool {
    let is_finite = |line: &str| {
        let mut rests = ["Max data size", "Max address space"].into_iter().filter_map(|name| line.strip_prefix(name));
        rests.any(|rest| !rest.trim_start().starts_with("unlimited"))
    };
    let has_far_addresses = |it: Mappings| it.have_runtime() && it.all().any(|range| range.start == FAR_BASE);
    let would_lose = matches!(stopped.call().number, libc::SYS_execve | libc::SYS_execveat)
        && read(stopped.thread, "limits").is_some_and(|limits| limits.lines().any(is_finite))
        && Mappings::of(stopped.thread).is_some_and(has_far_addresses);
    if would_lose && let Some(process) = Status::of(stopped.thread).and_then(|it| Pid::from_raw(it.process()?)) {
        let _ = pidfd_open(process, PidfdFlags::empty()).map(|handle| tell_process(handle.as_fd(), REFUSAL));
    }
    would_lose
}
