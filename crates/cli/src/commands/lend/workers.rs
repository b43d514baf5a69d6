//! How many workers a lender can afford, and how much for their buffers.
//!
//! A burst of writes fills the buffers of all lenders at once. If that took them past their cgroups' limits, the kernel
//! would kill several together, and with them both copies.

use std::path::Path;

use anyhow::{Result, ensure};
use farside_lender::{LEAST_BUFFER_BYTES, USUAL_BUFFER_BYTES};

use farside_cluster::host;
use farside_cluster::values::show_size;

/// For the program, its threads, and its books.
const FIXED_BYTES: u64 = 16 << 20;

#[derive(Debug, PartialEq, Eq)]
pub struct Workers {
    pub count: usize,
    /// For each.
    pub buffer_bytes: usize,
}

/// The most that this process can have beside what others use now, such as the machine's other lenders.
pub fn limit_bytes(meminfo: &Path) -> u64 {
    // Part of the fixed cost has been paid already.
    let spare_bytes = host::spare_bytes(meminfo).map(|bytes| bytes + FIXED_BYTES);
    spare_bytes.into_iter().chain(host::memory_limit_bytes()).min().unwrap_or(u64::MAX)
}

/// Fits the buffers into half of what `limit_bytes` leaves beside the capacity. The other half is for the kernel's
/// sockets and for handshakes. `asked` is `--threads`, and `most` the default.
pub fn fit(capacity_bytes: u64, limit_bytes: u64, asked: Option<usize>, most: usize) -> Result<Workers> {
    let room_bytes = usize::try_from(limit_bytes.saturating_sub(capacity_bytes + FIXED_BYTES) / 2)?;
    let count = asked.unwrap_or((room_bytes / USUAL_BUFFER_BYTES).clamp(1, most));
    ensure!(
        room_bytes / count >= LEAST_BUFFER_BYTES,
        "cannot lend {}: buffers need another {}, and this machine or its cgroup has only {} to spare. Lower --capacity{}",
        show_size(capacity_bytes),
        show_size(FIXED_BYTES + (2 * LEAST_BUFFER_BYTES).saturating_mul(count) as u64),
        show_size(limit_bytes),
        if count > 1 { " or --threads" } else { "" },
    );
    Ok(Workers { count, buffer_bytes: (room_bytes / count).min(USUAL_BUFFER_BYTES) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_that_others_use_is_no_room_for_buffers() {
        let meminfo = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&meminfo, "MemTotal: 268435456 kB\nMemAvailable: 65536 kB\n").unwrap();
        assert!(fit(64 << 20, limit_bytes(meminfo.path()), None, 8).is_err());
    }

    #[test]
    fn the_capacity_and_all_buffers_fit_within_the_limit_or_the_lender_is_refused() {
        const CAPACITY_BYTES: u64 = 1 << 30;
        let with_room = |mib: u64, asked| fit(CAPACITY_BYTES, CAPACITY_BYTES + (mib << 20), asked, 8);
        assert_eq!(with_room(4096, None).unwrap(), Workers { count: 8, buffer_bytes: USUAL_BUFFER_BYTES });
        assert_eq!(with_room(96, None).unwrap(), Workers { count: 1, buffer_bytes: LEAST_BUFFER_BYTES });
        assert!(with_room(0, None).is_err() && with_room(96, Some(2)).is_err());
        for (mib, asked) in (0..4096).flat_map(|mib| [None, Some(1), Some(16)].map(|asked| (mib, asked))) {
            let taken_bytes = with_room(mib, asked).map_or(0, |workers| workers.count * workers.buffer_bytes);
            assert!(2 * taken_bytes as u64 <= mib << 20);
        }
    }
}
