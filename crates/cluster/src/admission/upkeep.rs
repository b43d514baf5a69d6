//! Keeping a running job's reservation whole, while lenders come and go.
//!
//! What is missing follows from the lenders' reports alone, and [restoring](restore) it only raises holds. So anybody may do that,
//! also several at once: the job's agent, a job that is about to take room, and a lender that joins, leaves or changes its size while the agent is silent.
//! Only the agent lowers any, when it [divides anew](divide_anew) a reservation whose shares have grown, and only once the new shares are held.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crate::directory::{Directory, JobRecord, Jobs, LEASE_TIME};
use farside_lender::Report;
use farside_wire::{LenderId, Member, SLAB_UNIT_BYTES, Secret, most_heap_bytes};

use super::shares::{self, Share};
use super::{Holds, LONGEST_SETTLING, booked_bytes, room_bytes};
use crate::liveness_probe::{self, Presence};
use crate::{cluster, jobs};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Between two tries for a reservation that stays short, unless the members change.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// Between two looks at a list of members that is out of date.
const OLD_LIST_PAUSE: Duration = Duration::from_millis(500);
/// A backup's lenders have lost their leases by then. One that is still listed lives, and its address leads elsewhere from here.
const LONGEST_OLD_LIST: Duration = LEASE_TIME.saturating_mul(2);
/// The least time for which members and holds stay as they are before each step of a new division. Others' reports are out of date by then.
const CALM_TIME: Duration = Duration::from_secs(2);

/// Starts the agent's thread. `members` gives the listed lenders, or `None` once the reservation is given up.
/// `held` is what they are known to hold.
pub fn keep(
    job: JobRecord,
    mut held: BTreeMap<LenderId, u64>,
    directory: Arc<Directory>,
    secret: Secret,
    members: impl Fn() -> Option<Vec<Member>> + Send + 'static,
) {
    let (mut before, mut pause, mut tried_at) = (Vec::new(), None::<Duration>, Instant::now());
    let first_largest_bytes = held.values().copied().max().unwrap_or(0);
    let have_grown = move |held: &BTreeMap<LenderId, u64>| held.values().any(|&bytes| bytes > first_largest_bytes);
    let (mut changed_at, mut settling_since, mut replaced_since) = (Instant::now(), None, None);
    thread::spawn(move || {
        loop {
            thread::sleep(POLL_INTERVAL);
            let Some(listed) = members() else { return };
            if listed != before {
                let holds = listed
                    .iter()
                    .map(|it| (it.host.as_str(), held.get(&it.id).map_or(0, |&bytes| bytes.min(it.capacity_bytes))));
                // What is left of a share then depends on the lender's other jobs.
                let sizes = BTreeMap::from_iter(before.iter().map(|it: &Member| (it.id, it.capacity_bytes)));
                let has_shrunk =
                    |it: &Member| sizes.get(&it.id).is_some_and(|&old| (1..old).contains(&it.capacity_bytes));
                pause =
                    (listed.iter().any(has_shrunk) || have_grown(&held) || !shares::cover(job.reserved_bytes, holds))
                        .then_some(Duration::ZERO);
                (before, changed_at) = (listed, Instant::now());
            }
            let Some(time) = pause.filter(|&time| tried_at.elapsed() >= time) else { continue };
            // One that has left in good order stays in the agent's list for a while.
            let registered = directory.members().ok();
            let present = registered.as_ref().unwrap_or(&before);
            let reports = cluster::query_all(present.iter(), &secret);
            // A restored etcd lists lenders that have long been replaced, and lacks others. No share is lost, and none is to grow.
            let is_settling = registered.is_some() && directory.is_settling().unwrap_or(false);
            let is_any_replaced = registered.is_some() && cluster::is_any_replaced(&reports);
            let awaits_others = is_recent(is_settling, &mut settling_since, LONGEST_SETTLING);
            let awaits_lapses = is_recent(is_any_replaced, &mut replaced_since, LONGEST_OLD_LIST);
            if awaits_others || awaits_lapses {
                (pause, tried_at) = (Some(OLD_LIST_PAUSE), Instant::now());
                continue;
            }
            let lenders = Vec::from_iter(present.iter().zip(reports.iter().map(|it| it.as_ref().ok())));
            let shares = shares_of(&job, &lenders);
            let is_whole = shares::cover(job.reserved_bytes, shares.iter().map(|it| (it.host, it.held_bytes)));
            let now_held = present.iter().map(|it| it.id).zip(shares.iter().map(|it| it.held_bytes)).collect();
            let has_changed = std::mem::replace(&mut held, now_held) != held;
            if restore(&job, &lenders, &secret) || has_changed {
                changed_at = Instant::now();
            }
            pause = (!is_whole || have_grown(&held)).then(|| (2 * time + POLL_INTERVAL).min(LONGEST_PAUSE));
            if have_grown(&held) && has_changed {
                pause = pause.min(Some(CALM_TIME));
            }
            let is_calm = registered.is_some() && changed_at.elapsed() >= CALM_TIME;
            if have_grown(&held) && is_calm && members().is_some() && divide_anew(&job, &lenders, &directory, &secret) {
                (pause, changed_at) = (Some(Duration::ZERO), Instant::now());
            }
            tried_at = Instant::now();
        }
    });
}

/// Whether a sign `shows`, and has done so at every look for less than the `longest` time. `since` remembers the first of those looks.
fn is_recent(shows: bool, since: &mut Option<Instant>, longest: Duration) -> bool {
    *since = shows.then(|| since.unwrap_or_else(Instant::now));
    since.is_some_and(|since| since.elapsed() < longest)
}

/// Takes one step towards the shares that the job would be given now, if those are smaller. Says whether any lender was asked.
///
/// One call raises holds. A later one, whose reports show all the new shares held, lowers the others. So the reservation is never short.
fn divide_anew(
    job: &JobRecord,
    lenders: &[(&Member, Option<&Report>)],
    directory: &Directory,
    secret: &Secret,
) -> bool {
    let lenders = Vec::from_iter(lenders.iter().copied().filter(|(member, _)| member.capacity_bytes > 0));
    let reports = Vec::from_iter(lenders.iter().filter_map(|it| it.1));
    let shares = shares_of(job, &lenders);
    let is_any_unsteady = reports.len() < lenders.len()
        || lenders.iter().any(|(member, _)| member.draining)
        || shares.iter().any(|share| share.is_cut);
    if is_any_unsteady || jobs::abandoned(reports.iter().copied()).contains(&job.id) {
        return false;
    }
    let rooms = Vec::from_iter(lenders.iter().zip(&shares).map(|(&(member, _), share)| (member, share.most_bytes)));
    let Some(wanted) = shares::divide(job.reserved_bytes, &rooms) else { return false };
    let held = || shares.iter().map(|share| share.held_bytes);
    let is_smaller = wanted.iter().sum::<u64>() < held().sum()
        && wanted.iter().map(|bytes| bytes + SLAB_UNIT_BYTES).max() < held().max();
    // Others would raise shares that do not cover it.
    if !is_smaller || !shares::cover(job.reserved_bytes, shares.iter().map(|it| it.host).zip(wanted.iter().copied())) {
        return false;
    }
    let larger = raised(&lenders, &shares, &wanted);
    if larger.0.is_empty() {
        let smaller = lenders.iter().zip(held()).zip(wanted).filter(|&((_, held_bytes), bytes)| bytes < held_bytes);
        Holds(smaller.map(|((&(member, _), _), bytes)| (member.clone(), bytes)).collect()).ask(job.id, secret);
        return true;
    }
    // As for any job that is about to take room, what is due to the others comes first.
    let Ok(all_jobs) = directory.jobs().map(jobs::all) else { return false };
    if !existing(&all_jobs, &reports).into_iter().any(|other| restore(other, &lenders, secret)) {
        larger.ask(job.id, secret);
    }
    true
}

/// A lender's part, for the jobs that have no lease, or whose agents have only just been stopped.
pub fn restore_for_silent_jobs(directory: &Directory, secret: &Secret) {
    let Ok(Jobs { mut leased, lapsed, .. }) = directory.jobs() else { return };
    leased.retain(|job| job.reserved_bytes > 0 && !job.is_waiting);
    let presences = cluster::ask_all(leased.iter(), liveness_probe::call);
    let stopped = leased.into_iter().zip(presences).filter(|it| it.1 == Presence::Stopped).map(|it| it.0);
    let silent = Vec::from_iter(stopped.chain(lapsed).filter(|job| job.reserved_bytes > 0));
    if silent.is_empty() {
        return;
    }
    let reports = cluster::query_all(directory.members().unwrap_or_default().iter(), secret);
    for job in existing(&silent, &Vec::from_iter(reports.iter().flatten())) {
        let members = directory.members().unwrap_or_default();
        let reports = cluster::query_all(members.iter(), secret);
        restore(job, &Vec::from_iter(members.iter().zip(reports.iter().map(|it| it.as_ref().ok()))), secret);
    }
}

/// Those of the `jobs` that have a reservation, if anything shows that they exist. An entry does not: a restored etcd has those of jobs that have long ended.
pub(super) fn existing<'a>(jobs: &'a [JobRecord], reports: &[&Report]) -> Vec<&'a JobRecord> {
    let reserving = jobs.iter().filter(|job| !job.is_waiting && job.reserved_bytes > 0);
    let (mut known, unknown): (Vec<_>, Vec<_>) =
        reserving.partition(|job| reports.iter().any(|it| it.jobs().contains(&job.id)));
    let presences = cluster::ask_all(unknown.iter().copied(), liveness_probe::call);
    known.extend(unknown.into_iter().zip(presences).filter(|it| it.1 != Presence::Unknown).map(|it| it.0));
    known
}

/// Raises a job's holds as far as is due, by these reports. Says whether any lender was asked, which outdates them.
pub(super) fn restore(job: &JobRecord, lenders: &[(&Member, Option<&Report>)], secret: &Secret) -> bool {
    let reports = || lenders.iter().filter_map(|it| it.1);
    if jobs::abandoned(reports()).contains(&job.id) {
        return false;
    }
    let shares = shares_of(job, lenders);
    let holds = raised(lenders, &shares, &shares::top_up(job.reserved_bytes, &shares));
    holds.ask(job.id, secret);
    !holds.0.is_empty()
}

/// Raises the `jobs`' holds as they will be due once a lender has shrunk to the size that it has among the `members`. Says whether all were granted.
/// If that would leave one of the jobs short, nothing is raised, and that job is the error.
pub fn hold_elsewhere<'a>(
    jobs: &'a [JobRecord],
    shrinking: LenderId,
    members: &[Member],
    mut reports: Vec<Option<Report>>,
    secret: &Secret,
) -> Result<bool, &'a JobRecord> {
    let mut plans = Vec::new();
    for job in jobs {
        let lenders = Vec::from_iter(members.iter().zip(reports.iter().map(Option::as_ref)));
        let shares = shares_of(job, &lenders);
        if !members.iter().zip(&shares).any(|(member, share)| member.id == shrinking && share.is_cut) {
            continue;
        }
        let wanted = shares::top_up(job.reserved_bytes, &shares);
        let holds = shares.iter().zip(&wanted).map(|(share, &bytes)| (share.host, bytes));
        if most_heap_bytes(&Vec::from_iter(holds)) < job.reserved_bytes {
            return Err(job);
        }
        plans.push((job.id, raised(&lenders, &shares, &wanted)));
        let added = Vec::from_iter(shares.iter().zip(wanted).map(|(share, bytes)| bytes - share.held_bytes));
        for (report, bytes) in reports.iter_mut().zip(added).filter_map(|(it, bytes)| Some((it.as_mut()?, bytes))) {
            report.counters.held_bytes += bytes;
            report.accounts.iter_mut().for_each(|it| it.most_held_bytes = it.most_held_bytes.saturating_sub(bytes));
        }
    }
    Ok(plans.iter().all(|(job, holds)| holds.ask(*job, secret)))
}

/// Those of the `wanted` holds that are larger than the `shares`.
fn raised(lenders: &[(&Member, Option<&Report>)], shares: &[Share], wanted: &[u64]) -> Holds {
    let larger = lenders.iter().zip(shares).zip(wanted).filter(|&((_, share), &bytes)| bytes > share.held_bytes);
    Holds(larger.map(|((&(member, _), _), &bytes)| (member.clone(), bytes)).collect())
}

/// A lender that drains keeps its share for as long as it has its memory, but gets no more.
/// On one that has shrunk, a share is worth what the other jobs' copies, promises and holds leave of it.
fn shares_of<'a>(job: &JobRecord, lenders: &[(&'a Member, Option<&Report>)]) -> Vec<Share<'a>> {
    let share = |&(member, report): &(&'a Member, Option<&Report>)| {
        let host = &member.host;
        let Some(report @ Report { counters, .. }) = report else {
            return Share { host, held_bytes: 0, most_bytes: 0, is_cut: false };
        };
        let account = report.accounts.iter().find(|it| it.job == job.id);
        let beyond = |bytes: u64| bytes.saturating_sub(member.capacity_bytes);
        let granted_bytes = account.map_or(0, |it| it.held_bytes);
        let held_bytes = granted_bytes
            .saturating_sub(beyond(booked_bytes(report).min(report.max_capacity_bytes).max(granted_bytes)));
        let most_bytes = account.map_or(room_bytes(report), |it| it.most_held_bytes);
        let is_cut = held_bytes < granted_bytes && member.capacity_bytes > 0;
        let most_bytes =
            if member.draining || is_cut { 0 } else { most_bytes.saturating_sub(beyond(counters.capacity_bytes)) };
        Share { host, held_bytes, most_bytes, is_cut }
    };
    lenders.iter().map(share).collect()
}
