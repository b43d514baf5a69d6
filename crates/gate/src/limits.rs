//! Limits on memory at an `exec` by a bare instruction.
//!
//! The kernel's limits for a process with a runtime are higher than the program's. A next program that inherited those would have no
//! limit to speak of. A small forked child's runtime hears nothing of such an `exec`, and only it knows by how much its soft limits are
//! raised, so the call is refused. A limit that another process sets while the `exec` is under way is raised by just [`LIFTED`], which
//! the gatekeeper takes off when the next program starts.

use std::os::fd::AsFd;

use farside_abi::{FAR_BASE, RUNTIME_LIBRARY};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::children::tell_process;
use crate::listener::Stopped;
use crate::threads::{Mappings, Status, read};

/// A limit from here on limits nothing.
pub const VAST: u64 = 1 << 56;
/// A limit that is raised by this much makes room for any runtime, and can be told from one that a program has set.
pub const LIFTED: u64 = 0x55 * VAST;

const REFUSAL: &str = "farside: refused a forked child's `exec` by a bare instruction, after which its limit on memory would not hold. \
    Call the C library's `execve` or `syscall`\n";

/// Whether one of the kernel's limits is raised by [`LIFTED`].
pub fn is_lifted(limit: u64) -> bool {
    (LIFTED..LIFTED + VAST).contains(&limit)
}

/// Gives the true limits to a program that is starting without the runtime. Its `thread` must be waiting at the gate.
pub(crate) fn make_true_at_start(thread: i32) {
    let lowered = |limits: [u64; 2]| limits.map(|limit| if is_lifted(limit) { limit - LIFTED } else { limit });
    for resource in [libc::RLIMIT_AS, libc::RLIMIT_DATA] {
        let exchange = |new: Option<&[u64; 2]>| {
            let (new, mut old) = (new.map_or(std::ptr::null(), |new| new.as_ptr().cast()), [0_u64; 2]);
            // SAFETY: each is an `rlimit`, or null.
            (unsafe { libc::prlimit(thread, resource, new, old.as_mut_ptr().cast()) } == 0).then_some(old)
        };
        let Some(mut expected) = exchange(None) else { continue };
        let mut wanted = lowered(expected);
        if wanted == expected || may_have_runtime(thread) {
            continue;
        }
        // Another process may set them meanwhile, and its limits then win.
        while let Some(found) = exchange(Some(&wanted)).filter(|&found| found != expected) {
            (expected, wanted) = (wanted, lowered(found));
        }
    }
}

/// The dynamic linker has mapped a program's libraries by now, unless it loads an auditor first.
fn may_have_runtime(thread: i32) -> bool {
    let is_audited = |variables: String| variables.split('\0').any(|variable| variable.starts_with("LD_AUDIT="));
    read(thread, "maps").is_none_or(|mappings| mappings.contains(RUNTIME_LIBRARY))
        || read(thread, "environ").is_some_and(is_audited)
}

/// Whether a stopped call is a small forked child's bare `exec` under a limit. If so, its caller is told why it fails.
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
