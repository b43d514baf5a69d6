//! Whose turn it is. Each waiting job works that out for itself from the directory, so there is no scheduler to fail.

use std::collections::BTreeMap;

use crate::directory::JobRecord;
use farside_wire::JobId;

use crate::values::show_size;

pub const REGISTERING: &str = "it is registering with etcd again";

/// Why a job may not try for its memory yet, given all `jobs` in the order of their arrival.
///
/// First come, first served, so that small jobs cannot starve a large one. But a job that waits for its owner's quota
/// holds up only that owner, and so does one that stands aside.
pub fn obstacle(job: JobId, jobs: &[JobRecord], quotas: &BTreeMap<String, u64>) -> Option<String> {
    let Some(place) = jobs.iter().position(|each| each.id == job) else {
        return Some(REGISTERING.to_owned());
    };
    let exceeded_quota = |place: usize| {
        let owner = &jobs[place].owner;
        let counted = jobs.iter().enumerate().filter(|&(at, it)| it.owner == *owner && (at <= place || !it.is_waiting));
        let reserved_bytes: u64 = counted.map(|(_, it)| it.reserved_bytes).sum();
        quotas.get(owner).copied().filter(|&quota| reserved_bytes > quota)
    };
    if let Some(quota) = exceeded_quota(place) {
        return Some(beyond_quota(&jobs[place].owner, quota));
    }
    let ahead =
        (0..place).filter(|&at| jobs[at].is_waiting && !jobs[at].stands_aside && exceeded_quota(at).is_none()).count();
    (ahead > 0).then(|| format!("it is number {} in the queue", ahead + 1))
}

/// What those of the owner's `jobs` have reserved that have left the queue.
pub fn started_bytes(owner: &str, jobs: &[JobRecord]) -> u64 {
    jobs.iter().filter(|it| it.owner == owner && !it.is_waiting).map(|it| it.reserved_bytes).sum()
}

pub fn beyond_quota(owner: &str, quota: u64) -> String {
    format!("other jobs of {owner} leave too little of the quota of {}", show_size(quota))
}
