//! Facts about this machine and this process's share of it.

use std::path::{Path, PathBuf};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// More descriptors than this only slow down programs that close every possible one.
const USEFUL_DESCRIPTORS: u64 = 65_536;

/// This machine's name.
pub fn name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// The memory that could be committed now without swapping, if the kernel tells; in a container, at most its limit.
pub fn available_bytes() -> Option<u64> {
    Some(meminfo_bytes("MemAvailable:")?.min(memory_limit_bytes()?))
}

/// The most memory that this process can ever have: the machine's, or the lowest limit of the cgroups that it is in.
pub fn memory_limit_bytes() -> Option<u64> {
    let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = limit_files(&cgroups).filter_map(|file| std::fs::read_to_string(file).ok()?.trim().parse().ok());
    limits.chain(meminfo_bytes("MemTotal:")).min()
}

fn meminfo_bytes(key: &str) -> Option<u64> {
    let meminfo = std::fs::read_to_string("/proc/meminfo").ok()?;
    let line = meminfo.lines().find_map(|line| line.strip_prefix(key))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}

/// The files that may limit the memory of a process with this `/proc/PID/cgroup`: its group's and each ancestor's.
fn limit_files(cgroups: &str) -> impl Iterator<Item = PathBuf> {
    let memory_groups = cgroups.lines().filter_map(|line| match line.split_once(':')?.1.split_once(":/")? {
        ("", group) => Some(("/sys/fs/cgroup", group, "memory.max")),
        ("memory", group) => Some(("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes")),
        _ => None,
    });
    memory_groups.flat_map(|(root, group, name)| {
        Path::new(group).ancestors().map(move |group| Path::new(root).join(group).join(name))
    })
}

/// Raises the soft limit on descriptors, to make room for a job's sockets. Returns the limit now in force.
pub fn raise_descriptor_limit() -> u64 {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let (current, wanted) = (current.unwrap_or(u64::MAX), maximum.unwrap_or(u64::MAX).min(USEFUL_DESCRIPTORS));
    let raised = current < wanted && setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum }).is_ok();
    if raised { wanted } else { current }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_are_looked_for_in_both_versions_of_cgroups_and_in_ancestors() {
        let files: Vec<_> = limit_files("5:pids:/other\n4:memory:/\n0::/batch\n").collect();
        let expected = ["memory/memory.limit_in_bytes", "batch/memory.max", "memory.max"];
        assert_eq!(files, expected.map(|file| Path::new("/sys/fs/cgroup").join(file)));
    }
}
