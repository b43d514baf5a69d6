//! Facts about this machine and this process's share of it.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// More descriptors than this only slow down programs that close every possible one.
const USEFUL_DESCRIPTORS: u64 = 65_536;

/// This machine's name.
pub fn name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// The memory that could be committed now without swapping, if the kernel tells; in a container, at most its limit.
pub fn available_bytes() -> Option<u64> {
    let meminfo = std::fs::read_to_string("/proc/meminfo").ok()?;
    let line = meminfo.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    let available_bytes = line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10;
    let limit = std::fs::read_to_string("/sys/fs/cgroup/memory.max").unwrap_or_default();
    Some(available_bytes.min(limit.trim().parse().unwrap_or(u64::MAX)))
}

/// Raises the soft limit on descriptors, to make room for a job's sockets. Returns the limit now in force.
pub fn raise_descriptor_limit() -> u64 {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let (current, wanted) = (current.unwrap_or(u64::MAX), maximum.unwrap_or(u64::MAX).min(USEFUL_DESCRIPTORS));
    let raised = current < wanted && setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum }).is_ok();
    if raised { wanted } else { current }
}
