//! Facts about this machine and this process's share of it.

use anyhow::{Context, Result};
pub use farside_launch::memory::{MEMINFO, available_bytes, memory_limit_bytes, spare_bytes};
use rustix::fs::{PROC_SUPER_MAGIC, statfs};
use rustix::process::{Resource, Rlimit, getrlimit, getuid, setrlimit};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// More descriptors than this only slow down programs that close every possible one.
const USEFUL_DESCRIPTORS: u64 = 65_536;

/// The name of this machine, or of the container.
pub fn name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// A name for this machine that all its containers agree on, whatever each is called, and without asking anyone. It lasts until
/// the next boot, as does everything that a lender holds.
pub fn boot_name() -> Result<String> {
    /// 48 random bits. Two machines that drew the same would only pass for one.
    const CHARACTERS: usize = 13;
    let id = std::fs::read_to_string(BOOT_ID).with_context(|| format!("cannot read {BOOT_ID}"))?;
    Ok(format!("boot-{}", String::from_iter(id.trim().chars().take(CHARACTERS))))
}

/// Whether another file has been mounted over the kernel's boot id. LXC and systemd-nspawn give each container its own so, and
/// the [`boot_name`] then says nothing of the machine.
pub fn is_boot_id_covered() -> bool {
    statfs(BOOT_ID).is_ok_and(|file_system| file_system.f_type != PROC_SUPER_MAGIC)
}

/// Names this machine's boot, and this process's namespace of processes. `None` if `/proc` does not say.
pub fn process_space() -> Option<String> {
    Some(format!("{} {}", boot_name().ok()?, std::fs::read_link("/proc/self/ns/pid").ok()?.display()))
}

/// Whether all processes of that [`process_space`] are in this one's too. The kernel's first namespace, whose number is fixed, has all.
pub fn sees_into(space: &str) -> bool {
    process_space().is_some_and(|own| {
        own == space || own.strip_suffix("pid:[4026531836]").is_some_and(|boot| space.starts_with(boot))
    })
}

/// This process's user id, and its name. Another machine may lack the name, or give it another number.
pub fn account() -> String {
    format!("{}:{}", getuid().as_raw(), account_name())
}

/// Whether two of those have the same number, or the same name.
pub fn is_same_account(one: &str, other: &str) -> bool {
    one.split(':').zip(other.split(':')).any(|(one, other)| one == other)
}

/// The name of this process's user id, or failing that the number.
fn account_name() -> String {
    let uid = getuid().as_raw();
    accounts().into_iter().find(|it| it.1 == uid).map_or_else(|| uid.to_string(), |it| it.0)
}

/// What this process's user is called. The environment knows best in a container, but not if it names another account of this machine:
/// supervisors that change the user leave their own name there.
pub fn user() -> String {
    let is_anothers =
        |name: &String| !getuid().is_root() && accounts().iter().any(|it| it.0 == *name && it.1 != getuid().as_raw());
    let mut named = ["USER", "LOGNAME"].into_iter().filter_map(|variable| std::env::var(variable).ok());
    named.find(|name| !name.trim().is_empty() && !is_anothers(name)).unwrap_or_else(account_name)
}

fn accounts() -> Vec<(String, u32)> {
    let parse = |line: &str| Some((line.split(':').next()?.to_owned(), line.split(':').nth(2)?.parse().ok()?));
    std::fs::read_to_string("/etc/passwd").unwrap_or_default().lines().filter_map(parse).collect()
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

fn address_plan() -> Result<farside_cache::AddressPlan, farside_cache::StartError> {
    let hard_limit = [Resource::As, Resource::Data].into_iter().filter_map(|it| getrlimit(it).maximum).min();
    hard_limit.map_or(Ok(farside_cache::AddressPlan::UNLIMITED), farside_cache::AddressPlan::under)
}

/// The most that one process of a job can keep local under this process's hard limits, if that is less than `budget_bytes`.
pub fn process_bound_below(budget_bytes: u64) -> Option<u64> {
    Some(address_plan().ok()?.max_budget_bytes as u64).filter(|&bytes| bytes < budget_bytes)
}

/// Fails if a job that starts here could not reserve far memory's addresses. It would raise its soft limits for that.
pub fn check_addresses() -> Result<(), farside_cache::StartError> {
    use rustix::mm::{MapFlags, ProtFlags};
    let limits = [Resource::As, Resource::Data].map(|resource| (resource, getrlimit(resource)));
    let plan = address_plan()?;
    limits.iter().for_each(|&(resource, limit)| _ = setrlimit(resource, Rlimit { current: limit.maximum, ..limit }));
    // The runtime's tables and its own heap take less than the sixteenth.
    let (bytes, flags) = (plan.far.len() / 16 * 17, MapFlags::PRIVATE | MapFlags::NORESERVE);
    // SAFETY: it replaces nothing, and nobody uses it.
    let tried = unsafe {
        rustix::mm::mmap_anonymous(std::ptr::null_mut(), bytes, ProtFlags::READ | ProtFlags::WRITE, flags)
            .and_then(|trial| rustix::mm::munmap(trial, bytes))
    };
    limits.into_iter().for_each(|(resource, limit)| _ = setrlimit(resource, limit));
    tried.map_err(|error| farside_cache::StartError::NoAddresses(error.into()))
}
