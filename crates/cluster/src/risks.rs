//! How much of the cluster's data is at risk, as `status`, `doctor` and a lender's readiness judge it.
//!
//! Lenders report only what they hold or keep room for. A slab whose lenders are all silent is in no report, so its absence
//! proves nothing. What is missing shows only beside the size that each job's agent has listed.

use std::collections::BTreeMap;

use crate::directory::JobRecord;
use farside_lender::Report;
use farside_wire::{JobId, Member, Risks, Secret, SlabId, are_two_hosts};

use crate::cluster;

/// Judges the data of the `jobs` by the `reports` of those lenders of the `roster` that have answered, which may be asked again.
/// `None` if nothing is known to be at risk, but some data may be out of sight.
pub fn assess<'a>(
    roster: impl IntoIterator<Item = &'a Member>,
    reports: &[(&Member, &Report)],
    jobs: impl IntoIterator<Item = &'a JobRecord>,
    secret: &Secret,
) -> Option<Risks> {
    let answering = || reports.iter().map(|&(member, _)| member);
    let hosts = || answering().map(|member| member.host.as_str());
    let silent = Vec::from_iter(roster.into_iter().filter(|member| answering().all(|it| it.id != member.id)));
    if reports.is_empty() && !silent.is_empty() {
        return None;
    }
    let mut risks = Report::risks(hosts().zip(reports.iter().map(|&(_, report)| report)), || {
        hosts().zip(cluster::query_all(answering(), secret)).map(|(host, answer)| Some((host, answer.ok()?))).collect()
    });

    // One silent host cannot hide both copies of a slab. The listed sizes are then left alone: they lag by some seconds, in
    // which memory that a job has freed would pass for missing.
    if are_two_hosts(hosts()) && !are_two_hosts(silent.iter().map(|member| member.host.as_str())) {
        return Some(risks);
    }
    let seen = seen_bytes_by_job(reports);
    let mut is_any_size_unknown = false;
    for job in jobs.into_iter().filter(|job| !job.is_waiting) {
        let seen_bytes = seen.get(&job.id).copied().unwrap_or(0);
        match job.far_bytes {
            Some(far_bytes) => risks.under_replicated_bytes += far_bytes.saturating_sub(seen_bytes),
            None => is_any_size_unknown |= seen_bytes == 0,
        }
    }
    (risks.under_replicated_bytes > 0 || !is_any_size_unknown).then_some(risks)
}

/// The total size of each job's slabs of which some report has a copy, or a promise of room.
fn seen_bytes_by_job(reports: &[(&Member, &Report)]) -> BTreeMap<JobId, u64> {
    let mut slabs = BTreeMap::<(JobId, SlabId), u64>::new();
    for (_, report) in reports {
        slabs.extend(report.copies.iter().map(|copy| ((copy.job, copy.slab), copy.bytes)));
        slabs.extend(report.promises.iter().map(|&(heap, slab, promise)| ((heap, slab), promise.bytes)));
    }
    let mut sums = BTreeMap::new();
    for ((heap, _), bytes) in slabs {
        *sums.entry(heap.job()).or_default() += bytes;
    }
    sums
}
