//! How much of the cluster's data is at risk, as `status`, `doctor` and a lender's readiness judge it.
//!
//! Lenders report only what they hold or keep room for. A slab whose lenders are all silent is in no report, so its absence
//! proves nothing. What is missing shows only beside each job's size, which its agent tells when asked, and lists now and then.
//!
//! Without the agent, a slab that is newer than the listed size shows only at its own lenders, which are on two hosts at least.
//! So the directory counts the hosts that have been lost since nothing was last seen to be at risk, and from two on the answer is unknown.

use std::collections::{BTreeMap, BTreeSet};

use farside_lender::Report;
use farside_wire::{JobId, Member, Risks, Secret, SlabId, are_two_hosts};

use crate::directory::{Directory, Error, JobRecord, Jobs};
use crate::{cluster, jobs, liveness_probe};

/// How often a job that seems to miss something is compared with the reports. It may have grown or shrunk meanwhile.
const LOOKS: usize = 3;

/// Judges the data of the `jobs` by the `reports` of those lenders of the `roster` that have answered, which may be asked again.
/// `None` if nothing is known to be at risk, but some data may be out of sight. If all is safe, it strikes off the lenders that are gone.
pub fn assess<'a>(
    roster: impl IntoIterator<Item = &'a Member>,
    reports: &[(&Member, &Report)],
    jobs: &Jobs,
    directory: &Directory,
    secret: &Secret,
) -> Option<Risks> {
    // An empty roster may be one that etcd has lost.
    if reports.is_empty() {
        return None;
    }
    let roster = Vec::from_iter(roster);
    let mut gone = directory.holders().ok()?;
    gone.retain(|&lender, _| reports.iter().all(|(member, _)| member.id != lender));
    // These have joined since the roster was read.
    let latest_roster = directory.roster().ok()?;
    for newcomer in latest_roster.iter().filter(|new| roster.iter().all(|old| old.id != new.member.id)) {
        gone.remove(&newcomer.member.id);
    }
    let answering = || reports.iter().map(|&(member, _)| member);
    let hosts = || answering().map(|member| member.host.as_str());
    let ask_again =
        || -> Option<Vec<_>> { cluster::query_all(answering(), secret).into_iter().map(Result::ok).collect() };
    let mut risks = Report::risks(hosts().zip(reports.iter().map(|&(_, report)| report)), || {
        Some(hosts().zip(ask_again()?).collect())
    });

    let silent = Vec::from_iter(roster.into_iter().filter(|member| answering().all(|it| it.id != member.id)));
    // One that is struck off may live and take new slabs, unless it is draining.
    let may_hold_data = silent.iter().filter(|member| !member.draining || gone.contains_key(&member.id));
    let unlisted = gone.iter().filter(|&(&lender, _)| silent.iter().all(|member| member.id != lender));
    let lost_hosts = may_hold_data.map(|member| &member.host).chain(unlisted.map(|(_, host)| host));
    let could_hide_a_slab = are_two_hosts(lost_hosts.map(String::as_str));
    let seems_whole = silent.is_empty() && are_two_hosts(hosts()) && !could_hide_a_slab;
    let seen = seen_bytes_by_job(reports.iter().map(|&(_, report)| report));
    let seen_bytes = |job: &JobRecord| seen.get(&job.id).copied().unwrap_or(0);
    let known = BTreeSet::from_iter(reports.iter().flat_map(|(_, report)| report.jobs()));
    // Even if all of the roster answer, the job's own lenders may have been restarted empty, or etcd may have lost them.
    let is_doubted = |job: &&JobRecord| {
        !job.is_waiting && (!seems_whole || !known.contains(&job.id) || job.far_bytes > Some(seen_bytes(job)))
    };
    // Each call would stay in the queue of a suspended job's agent.
    let seems_awake = |job: &&JobRecord| reports.iter().all(|(_, report)| !report.silent.contains(&job.id));
    let awake = jobs.leased.iter().chain(jobs.lapsed.iter().filter(seems_awake));
    // A slab that is half granted could stand in for a hidden one. But a suspended job's request may never reach a lender.
    let ask_size = |job: &JobRecord| {
        let [granted_bytes, with_requests] = liveness_probe::ask_sizes(job, secret)?;
        Some(if could_hide_a_slab { with_requests } else { granted_bytes })
    };
    let missing = missing_bytes_by_job(awake.filter(is_doubted).collect(), ask_again, ask_size);

    let is_running = |job: &JobRecord| {
        reports.iter().any(|(_, report)| report.connected.contains(&job.id) && !report.silent.contains(&job.id))
    };
    let mut may_miss_data = false;
    for job in jobs.leased.iter().chain(&jobs.lapsed).filter(is_doubted) {
        if let Some(bytes) = missing.get(&job.id) {
            risks.under_replicated_bytes += bytes;
        } else if seems_whole && is_running(job) {
            // Its agent is behind a firewall. The job has freed the difference, or it would have ended for the loss.
        } else {
            // The listed size lags. It lacks the newest slabs, of which only their own lenders know.
            risks.under_replicated_bytes += job.far_bytes.unwrap_or(0).saturating_sub(seen_bytes(job));
            may_miss_data |= could_hide_a_slab || !known.contains(&job.id);
            may_miss_data |= !seems_whole && job.far_bytes.is_none() && seen_bytes(job) == 0;
        }
    }
    if risks.under_replicated_bytes == 0 && !may_miss_data {
        // If this fails, they go on counting, which is the safe side.
        let _ = gone.into_keys().try_for_each(|lender| directory.strike_off(lender));
    }
    (risks.under_replicated_bytes > 0 || !may_miss_data).then_some(risks)
}

/// Strikes off the lenders that have been replaced, if there are any, and if all data is safe without them.
pub fn account_for_replaced_lenders(directory: &Directory, secret: &Secret) -> Result<(), Error> {
    let roster = Vec::from_iter(directory.roster()?.into_iter().map(|record| record.member));
    if directory.holders()?.keys().any(|&holder| roster.iter().all(|member| member.id != holder)) {
        let answers = cluster::query_all(roster.iter(), secret);
        let reports =
            Vec::from_iter(roster.iter().zip(&answers).filter_map(|(it, answer)| Some((it, answer.as_ref().ok()?))));
        assess(&roster, &reports, &jobs::list(directory, secret)?, directory, secret);
    }
    Ok(())
}

/// By how much the present size of each job whose agent answers exceeds what the lenders show of it.
fn missing_bytes_by_job(
    mut jobs: Vec<&JobRecord>,
    ask_lenders: impl Fn() -> Option<Vec<Report>>,
    ask_size: impl Fn(&JobRecord) -> Option<u64> + Sync,
) -> BTreeMap<JobId, u64> {
    let ask_agents = |jobs: &[&JobRecord]| -> BTreeMap<JobId, u64> {
        let ask = |job: &JobRecord| Some((job.id, ask_size(job)?));
        cluster::ask_all(jobs.iter().copied(), ask).into_iter().flatten().collect()
    };
    let (mut missing, mut before) = (BTreeMap::new(), ask_agents(&jobs));
    jobs.retain(|job| before.contains_key(&job.id));
    for _ in 0..LOOKS {
        if jobs.is_empty() {
            break;
        }
        // A lender that has fallen silent meanwhile has put the earlier reports in doubt too.
        let seen = seen_bytes_by_job(&ask_lenders().unwrap_or_default());
        let after = ask_agents(&jobs);
        for (job, &bytes) in &after {
            // With the larger size, neither a new slab nor a freed one can stand in for one that is missing.
            missing.insert(*job, bytes.max(before[job]).saturating_sub(seen.get(job).copied().unwrap_or(0)));
        }
        jobs.retain(|job| after.contains_key(&job.id) && missing[&job.id] > 0);
        before = after;
    }
    missing
}

/// The total size of each job's slabs that [`Report::risks`] judges: by a copy, or by a promise for a pair that is out of reach.
fn seen_bytes_by_job<'a>(reports: impl IntoIterator<Item = &'a Report>) -> BTreeMap<JobId, u64> {
    let reports = Vec::from_iter(reports);
    let in_reach = BTreeSet::from_iter(reports.iter().map(|report| report.id));
    let mut slabs = BTreeMap::<(JobId, SlabId), u64>::new();
    for report in reports {
        slabs.extend(report.copies.iter().map(|copy| ((copy.job, copy.slab), copy.bytes)));
        let promises = report.promises.iter();
        let judged = promises.filter(|(.., it)| !in_reach.contains(&it.against) && !in_reach.contains(&it.partner));
        slabs.extend(judged.map(|&(heap, slab, promise)| ((heap, slab), promise.bytes)));
    }
    let mut sums = BTreeMap::new();
    for ((heap, _), bytes) in slabs {
        *sums.entry(heap.job()).or_default() += bytes;
    }
    sums
}
