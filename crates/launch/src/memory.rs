//! How much memory this machine and this process's cgroups have.

use std::path::{Path, PathBuf};

/// Where the kernel tells of the machine's memory.
pub const MEMINFO: &str = "/proc/meminfo";

/// The memory that could be committed now without swapping, if the kernel tells; in a container, at most its limit.
pub fn available_bytes() -> Option<u64> {
    Some(meminfo_bytes("MemAvailable:")?.min(memory_limit_bytes()?))
}

/// The most memory that this process can ever have: the machine's, or the lowest limit of the cgroups that it is in.
pub fn memory_limit_bytes() -> Option<u64> {
    let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = limit_files(&cgroups).filter_map(|file| std::fs::read_to_string(file).ok()?.trim().parse().ok());
    limits.chain(machine_bytes()).min()
}

/// The size of this machine's memory, whatever its cgroups allow for now.
pub fn machine_bytes() -> Option<u64> {
    meminfo_bytes("MemTotal:")
}

/// How much more could be used before the machine, or a cgroup that this process is in, runs out. `meminfo` stands for
/// the kernel's file of that name. Cached files count as spare.
pub fn spare_bytes(meminfo: &Path) -> Option<u64> {
    let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    limit_files(&cgroups)
        .filter_map(|file| cgroup_spare_bytes(&file))
        .chain(read_meminfo(meminfo, "MemAvailable:"))
        .min()
}

fn cgroup_spare_bytes(limit_file: &Path) -> Option<u64> {
    let read = |name: &str| std::fs::read_to_string(limit_file.with_file_name(name)).ok();
    let limit_bytes: u64 = std::fs::read_to_string(limit_file).ok()?.trim().parse().ok()?;
    let is_v2 = !limit_file.ends_with("memory.limit_in_bytes");
    let (usage, prefix) = if is_v2 { ("memory.current", "") } else { ("memory.usage_in_bytes", "total_") };
    let (used_bytes, stat) = (read(usage)?.trim().parse::<u64>().ok()?, read("memory.stat")?);
    let fields = stat.lines().filter_map(|line| line.strip_prefix(prefix)?.split_once(' '));
    let cached = fields.filter(|(name, _)| matches!(*name, "active_file" | "inactive_file"));
    let cached_bytes = cached.filter_map(|(_, bytes)| bytes.parse::<u64>().ok()).sum();
    Some(limit_bytes.saturating_sub(used_bytes.saturating_sub(cached_bytes)))
}

/// The size of a process's private writable mappings, touched or not, and of all that it has given back since it was largest.
pub fn mapped_bytes(pid: u32) -> Option<u64> {
    let [data, peak, size] = process_sizes(pid, "status", ["VmData:", "VmPeak:", "VmSize:"])?;
    Some(data + peak.saturating_sub(size))
}

/// The size after `key` in one of a process's files, such as `status`.
pub fn process_bytes(pid: u32, file: &str, key: &str) -> Option<u64> {
    process_sizes(pid, file, [key]).map(|[bytes]| bytes)
}

/// Several of those, from one reading.
pub fn process_sizes<const N: usize>(pid: u32, file: &str, keys: [&str; N]) -> Option<[u64; N]> {
    let bytes = std::fs::read(format!("/proc/{pid}/{file}")).ok()?;
    let text = String::from_utf8_lossy(&bytes);
    Vec::from_iter(keys.iter().filter_map(|key| find_bytes(&text, key))).try_into().ok()
}

fn meminfo_bytes(key: &str) -> Option<u64> {
    read_meminfo(Path::new(MEMINFO), key)
}

fn read_meminfo(file: &Path, key: &str) -> Option<u64> {
    find_bytes(&std::fs::read_to_string(file).ok()?, key)
}

/// The size after `key` in the text of such a file.
pub fn find_bytes(text: &str, key: &str) -> Option<u64> {
    let line = text.lines().find_map(|line| line.strip_prefix(key))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? << 10)
}

/// The files that may limit the memory of a process with this `/proc/PID/cgroup`: its group's and each ancestor's.
fn limit_files(cgroups: &str) -> impl Iterator<Item = PathBuf> {
    let memory_groups = cgroups.lines().filter_map(|line| match line.split_once(':')?.1.split_once(":/")? {
        // Above `memory.high` the kernel kills nobody, but slows the group down until it nearly stands still.
        ("", group) => Some(("/sys/fs/cgroup", group, &["memory.max", "memory.high"][..])),
        (controllers, group) if controllers.split(',').any(|name| name == "memory") => {
            Some(("/sys/fs/cgroup/memory", group, &["memory.limit_in_bytes"][..]))
        }
        _ => None,
    });
    memory_groups.flat_map(|(root, group, names)| {
        let files = move |group| names.iter().map(move |name| Path::new(root).join(group).join(name));
        Path::new(group).ancestors().flat_map(files)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cgroups_cached_files_are_spare() {
        let group = tempfile::tempdir().unwrap();
        let stat = "anon 700\ninactive_file 150\nactive_file 50\n";
        for (name, text) in [("memory.max", "1000\n"), ("memory.current", "900\n"), ("memory.stat", stat)] {
            std::fs::write(group.path().join(name), text).unwrap();
        }
        assert_eq!(cgroup_spare_bytes(&group.path().join("memory.max")), Some(300));
    }

    #[test]
    fn limits_are_looked_for_in_both_versions_of_cgroups_and_in_ancestors() {
        let files: Vec<_> = limit_files("5:pids:/other\n4:memory:/\n0::/batch\n").collect();
        let expected =
            ["memory/memory.limit_in_bytes", "batch/memory.max", "batch/memory.high", "memory.max", "memory.high"];
        assert_eq!(files, expected.map(|file| Path::new("/sys/fs/cgroup").join(file)));
        assert_eq!(Vec::from_iter(limit_files("4:cpu,memory:/\n")), files[..1]);
    }
}
