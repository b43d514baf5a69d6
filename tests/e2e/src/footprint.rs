//! What `--local-memory` bounds, measured from outside the job.

use std::os::fd::{AsRawFd, OwnedFd};

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

/// A live process's peak resident size so far, plus its page tables and socket buffers now. `None` once it has ended.
pub(crate) fn footprint_bytes(pid: u32) -> Option<u64> {
    let socket_bytes = socket_bytes(pid)?;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kib = |key| {
        let value = status.lines().find_map(|line| line.strip_prefix(key))?;
        value.trim_end_matches("kB").trim().parse::<u64>().ok()
    };
    Some(((kib("VmHWM:")? + kib("VmPTE:")?) << 10) + socket_bytes)
}

/// What is queued in all of its sockets.
pub(crate) fn socket_bytes(pid: u32) -> Option<u64> {
    Some(descriptors(pid)?.map(|copy| buffer_bytes(&copy)).sum())
}

/// A copy of each that it has.
pub(crate) fn descriptors(pid: u32) -> Option<impl Iterator<Item = OwnedFd>> {
    let process = pidfd_open(Pid::from_raw(pid.cast_signed())?, PidfdFlags::empty()).ok()?;
    let entries = std::fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten();
    let numbers = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    Some(numbers.filter_map(move |number| pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).ok()))
}

/// What is queued in a socket, each way, as the kernel counts it. 0 for any other descriptor.
fn buffer_bytes(descriptor: &OwnedFd) -> u64 {
    let mut counts = [0_u32; 6];
    let (into, mut length) = (counts.as_mut_ptr().cast(), libc::socklen_t::try_from(size_of_val(&counts)).unwrap());
    // SAFETY: the pointer and the length describe `counts`.
    unsafe { libc::getsockopt(descriptor.as_raw_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO, into, &mut length) };
    let count = |which: i32| u64::from(counts[which.cast_unsigned() as usize]);
    count(libc::SK_MEMINFO_RMEM_ALLOC) + count(libc::SK_MEMINFO_WMEM_QUEUED)
}
