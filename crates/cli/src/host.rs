//! Facts about this machine and this process's share of it.

pub use farside_launch::memory::{MEMINFO, available_bytes, memory_limit_bytes, spare_bytes};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// More descriptors than this only slow down programs that close every possible one.
const USEFUL_DESCRIPTORS: u64 = 65_536;

/// This machine's name.
pub fn name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// The name of this process's user, or failing that the number.
pub fn user() -> String {
    let named = ["USER", "LOGNAME"].into_iter().find_map(|variable| std::env::var(variable).ok());
    let uid = rustix::process::getuid().as_raw().to_string();
    let listed = || {
        let users = std::fs::read_to_string("/etc/passwd").ok()?;
        let entry = users.lines().find(|line| line.split(':').nth(2) == Some(&uid))?;
        entry.split(':').next().map(str::to_owned)
    };
    named.or_else(listed).unwrap_or(uid)
}

/// The seconds since 1970.
pub fn unix_seconds() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs())
}

/// Raises the soft limit on descriptors, to make room for a job's sockets. Returns the limit now in force.
pub fn raise_descriptor_limit() -> u64 {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let (current, wanted) = (current.unwrap_or(u64::MAX), maximum.unwrap_or(u64::MAX).min(USEFUL_DESCRIPTORS));
    let raised = current < wanted && setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum }).is_ok();
    if raised { wanted } else { current }
}
