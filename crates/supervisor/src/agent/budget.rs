//! The value of `--local-memory`.

use anyhow::{Context, Result, ensure};

use farside_cluster::host;
use farside_cluster::values::{self, show_size};

/// For the agent, the gatekeeper and a shell around them.
const OTHERS_BYTES: u64 = 128 << 20;
/// The kernel needs this fraction more, for its own data and for the files that the job is reading or writing.
const KERNELS_DIVISOR: u64 = 20;

/// A job's bound on its local memory, as the user asked for it.
#[derive(Clone, Copy)]
pub enum Budget {
    /// Whatever the cgroup or the machine can spare.
    Auto,
    /// The size that the user gave.
    Bytes(u64),
}

impl Budget {
    /// Reads a size, or `auto`.
    pub fn parse(text: &str) -> Result<Self, String> {
        if text == "auto" { Ok(Self::Auto) } else { values::size(text).map(Self::Bytes) }
    }

    /// A job evicts nothing until it reaches its budget. With too high a one the kernel would kill it, perhaps hours from now.
    pub fn bytes(self) -> Result<u64> {
        let Self::Bytes(bytes) = self else {
            let spare_bytes = farside_launch::memory::spare_bytes(farside_launch::memory::MEMINFO.as_ref());
            return within(spare_bytes.context("--local-memory auto needs /proc/meminfo. Give a size")?);
        };
        let limit_bytes = host::memory_limit_bytes().unwrap_or(u64::MAX);
        ensure!(
            bytes <= limit_bytes,
            "--local-memory is {}, but this machine or its cgroup allows only {}. Lower --local-memory to less than that, \
             leaving room for other processes, or write `auto`",
            show_size(bytes),
            show_size(limit_bytes)
        );
        let most_bytes = max_bytes();
        if bytes > most_bytes {
            eprintln!(
                "farside: the job keeps to {} of its --local-memory, so that its helper processes and the kernel have room \
                 within the {} that this machine or its cgroup allows",
                show_size(most_bytes),
                show_size(limit_bytes)
            );
        }
        Ok(bytes.min(most_bytes))
    }
}

/// The highest budget that this machine and its cgroups allow now.
pub(super) fn max_bytes() -> u64 {
    let limit_bytes = host::memory_limit_bytes().unwrap_or(u64::MAX);
    // A cgroup is also charged for Farside's other processes, and for the kernel's memory. Half of a small one is enough for those.
    jobs_part(limit_bytes).max(limit_bytes / 2).max(farside_cache::MIN_BUDGET_BYTES as u64)
}

/// The highest budget that a job which has `used_bytes` could fill, beside all else that runs here.
pub(super) fn possible_bytes(used_bytes: u64) -> u64 {
    let spare_bytes = farside_launch::memory::spare_bytes(farside_launch::memory::MEMINFO.as_ref());
    jobs_part(used_bytes + spare_bytes.unwrap_or(0))
}

/// What the job's own processes may have of so much memory.
fn jobs_part(bytes: u64) -> u64 {
    (bytes - bytes / KERNELS_DIVISOR).saturating_sub(OTHERS_BYTES)
}

fn within(spare_bytes: u64) -> Result<u64> {
    let bytes = jobs_part(spare_bytes);
    ensure!(
        bytes >= farside_cache::MIN_BUDGET_BYTES as u64,
        "--local-memory is auto, but this machine or its cgroup has only {} to spare. Raise its limit",
        show_size(spare_bytes)
    );
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_automatic_budget_leaves_room_or_says_that_there_is_none() {
        assert_eq!(within(2000 << 20).unwrap(), 1772 << 20);
        assert!(within(150 << 20).unwrap_err().to_string().contains("only 150.0 MiB"));
    }
}
