//! How many addresses a process reserves for what. Without a hard limit on its memory (`ulimit -v` or `-d`), that is terabytes.
//!
//! See `journal/a-hard-limit-on-addresses.md`.

use std::ops::Range;

use farside_abi::{FAR_BASE, FAR_RANGE, LINE_BYTES};

use crate::config::{SPARSE_SLOTS, StartError};

/// The cache's tables have 0.8 GiB whatever the limit. The rest is for the local pool, and the program's code and stacks.
const FIXED_BYTES: usize = 1280 << 20;
/// The lowest hard limit under which a job starts.
const MIN_LIMIT_BYTES: usize = 2 << 30;
/// Enough for the write-backs of split lines, and as many again for the faults that are being served.
const MIN_SPARSE_SLOTS: usize = 48;
const MAX_LOCAL_HEAP_BYTES: usize = 528 << 30;
const MIN_LOCAL_HEAP_BYTES: usize = 66 << 20;

/// The sizes of a process's large reservations.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AddressPlan {
    /// The part of the far range that is mapped.
    pub far: Range<usize>,
    /// The highest budget that can have frames.
    pub max_budget_bytes: usize,
    /// See [`Config::sparse_slots`](crate::Config::sparse_slots).
    pub sparse_slots: usize,
    /// For the runtime's own data.
    pub local_heap_bytes: usize,
}

impl AddressPlan {
    /// About this fraction of a hard limit stays free.
    pub const FREE_DIVISOR: u64 = 8;

    /// That of a process without a hard limit.
    pub const UNLIMITED: Self = Self {
        far: FAR_RANGE,
        max_budget_bytes: FAR_RANGE.end - FAR_RANGE.start,
        sparse_slots: SPARSE_SLOTS,
        local_heap_bytes: MAX_LOCAL_HEAP_BYTES,
    };

    /// Divides a hard limit. An eighth stays free, for the program's files and threads.
    pub fn under(limit_bytes: u64) -> Result<Self, StartError> {
        let limit = usize::try_from(limit_bytes).unwrap_or(usize::MAX);
        if limit < MIN_LIMIT_BYTES {
            return Err(StartError::LowLimit { limit_bytes, least_bytes: MIN_LIMIT_BYTES });
        }
        let parts = |count: usize| (limit - FIXED_BYTES) / 64 * count / LINE_BYTES * LINE_BYTES;
        Ok(Self {
            far: FAR_BASE..FAR_BASE + parts(42).min(FAR_RANGE.len()),
            max_budget_bytes: parts(10),
            sparse_slots: (parts(3) / LINE_BYTES).clamp(MIN_SPARSE_SLOTS, SPARSE_SLOTS),
            local_heap_bytes: parts(1).clamp(MIN_LOCAL_HEAP_BYTES, MAX_LOCAL_HEAP_BYTES),
        })
    }

    /// The addresses that one more cache takes beside its far range, as a worker's does.
    pub fn bytes_for_a_cache(&self, max_budget_bytes: usize) -> usize {
        FIXED_BYTES * 3 / 4 + max_budget_bytes + self.sparse_slots * LINE_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_plan_fits_its_limit() {
        for limit in (31..50).flat_map(|bits| [1_usize << bits, 3 << (bits - 1)]) {
            let plan = AddressPlan::under(limit as u64).unwrap();
            let bytes = plan.far.len() + plan.local_heap_bytes + plan.bytes_for_a_cache(plan.max_budget_bytes);
            assert!(bytes + (256 << 20) < limit && plan.max_budget_bytes >= crate::MIN_BUDGET_BYTES, "{plan:?}");
        }
        assert!(AddressPlan::under(MIN_LIMIT_BYTES as u64 - 1).is_err());
    }
}
