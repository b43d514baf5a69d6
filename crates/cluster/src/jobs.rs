//! Which jobs a cluster has.
//!
//! A lease shows that a job lives, but its lapse shows nothing: the job may be suspended, or cut off from etcd. So a job
//! without a lease counts for as long as some lender has its account, even an empty one, or its agent is found at its port.
//! Any other is *dormant*. It counts for nothing, but its rerun still finds it, as it may be cut off and running.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use crate::directory::{Directory, Error, JobRecord, Jobs};
use farside_lender::Report;
use farside_wire::control::Abandoned;
use farside_wire::{JobId, Member, Secret};

use crate::cluster::{self, QUERY_TIMEOUT};
use crate::liveness_probe::{self, Caller, Presence};

/// By then an [unlisted](is_any_unlisted) job's agent or its lenders have written its entry again, if any of them can.
pub const RELISTING_TIME: Duration = Duration::from_secs(15);
const RELISTING_PAUSE: Duration = Duration::from_millis(200);

/// The jobs that count, for quotas, the queue, risks and every command that shows jobs. It makes the others dormant.
pub fn list(directory: &Directory, secret: &Secret) -> Result<Jobs, Error> {
    let mut jobs = directory.jobs()?;
    if jobs.lapsed.is_empty() {
        return Ok(jobs);
    }
    let members = directory.members()?;
    let answers = cluster::query_all(members.iter(), secret);
    let have_all_answered = !answers.is_empty() && answers.iter().all(Result::is_ok);
    let is_known = |job: &JobRecord| answers.iter().flatten().any(|report| report.jobs().contains(&job.id));
    // The lenders that knew it may all have been restarted.
    let unknown = jobs.lapsed.iter().filter(|job| have_all_answered && !is_known(job));
    let gone = cluster::ask_all(unknown, |job| (liveness_probe::call(job) == Presence::Unknown).then_some(job.id));
    for job in jobs.lapsed.extract_if(.., |job| gone.contains(&Some(job.id))) {
        // If this fails, the next to list the jobs tries again.
        let _ = directory.make_dormant(&job);
    }
    Ok(jobs)
}

/// The same for a command that wants one job. If that is not there, it waits for the entries that a restored etcd still lacks.
pub fn list_awaiting(
    is_wanted: impl Fn(&JobRecord) -> bool,
    directory: &Directory,
    secret: &Secret,
) -> Result<Jobs, Error> {
    let began = Instant::now();
    loop {
        let jobs = list(directory, secret)?;
        let listed = [&jobs.leased[..], &jobs.lapsed].concat();
        if listed.iter().any(&is_wanted)
            || began.elapsed() >= RELISTING_TIME
            || !may_lack_any(&listed, directory, secret)?
        {
            return Ok(jobs);
        }
        std::thread::sleep(RELISTING_PAUSE);
    }
}

/// The same for a command that means a living job, by its id or its name. That name may also be an earlier job's, which only a backup has.
pub fn list_awaiting_living(wanted: &str, directory: &Directory, secret: &Secret) -> Result<Jobs, Error> {
    let may_have_gone = |job: &JobRecord| liveness_probe::call(job) == Presence::Unknown;
    let is_surely_meant = |job: &JobRecord| job.id.to_string() == wanted || (job.name == wanted && !may_have_gone(job));
    let began = Instant::now();
    loop {
        let jobs = list_awaiting(is_surely_meant, directory, secret)?;
        // A job with a lease goes before any without.
        let has_lease = jobs.leased.iter().any(|job| job.name == wanted);
        let rivals = if has_lease { &jobs.leased } else { &jobs.lapsed };
        let rivals = Vec::from_iter(rivals.iter().filter(|job| job.name == wanted));
        // One that only a restored backup has is soon taken off the list.
        if rivals.len() < 2 || began.elapsed() >= RELISTING_TIME || !rivals.into_iter().any(may_have_gone) {
            return Ok(jobs);
        }
        std::thread::sleep(RELISTING_PAUSE);
    }
}

/// Every job that is not known to have exited, with the dormant ones last among the lapsed. It is for those who end jobs.
pub fn with_dormant(directory: &Directory) -> Result<Jobs, Error> {
    // An entry that is moved meanwhile is found by the second read.
    let mut jobs = directory.jobs()?;
    let mut dormant = directory.dormant_jobs()?;
    dormant.retain(|job| jobs.leased.iter().chain(&jobs.lapsed).all(|listed| listed.id != job.id));
    // It has given up its place in the queue.
    jobs.lapsed.extend(dormant.into_iter().map(|job| JobRecord { place: None, ..job }));
    Ok(jobs)
}

/// What the lenders and its agent's port show of a job. `None` if there are lenders, and nobody answers.
///
/// Any sign of running outranks one of a stop: an agent can be stopped by itself.
pub fn presence(
    job: &JobRecord,
    caller: &mut Caller,
    directory: &Directory,
    secret: &Secret,
) -> Result<Option<Presence>, Error> {
    // The lenders' leases may have lapsed with the job's.
    let answers = cluster::query_all(directory.roster()?.iter().map(|record| &record.member), secret);
    let (reports, agent) = (|| answers.iter().flatten(), caller.call(job.id, job.agent_address));
    // Lenders report the silence only of jobs that hold something. Of any other, a stopped agent is the better sign.
    let is_heard = reports()
        .filter(|report| agent == Presence::Unknown || report.holders.contains(&job.id))
        .any(|report| report.connected.contains(&job.id) && !report.silent.contains(&job.id));
    let is_connected = reports().any(|report| report.connected.contains(&job.id));
    // Lenders of another release cannot be asked, but they still take the notice of an exit from etcd.
    let may_be_connected = answers.iter().any(|it| it.as_ref().is_err_and(|it| it.kind() == ErrorKind::Unsupported))
        && reports().next().is_none();
    Ok(if agent == Presence::Running || is_heard {
        Some(Presence::Running)
    } else if agent == Presence::Stopped || is_connected || may_be_connected {
        Some(Presence::Stopped)
    } else {
        (answers.is_empty() || reports().next().is_some()).then_some(Presence::Unknown)
    })
}

/// Whether etcd has yet to hear again of one of the jobs that lenders are `keeping`, as after it has lost its data or been restored.
pub fn is_any_unlisted(
    keeping: impl IntoIterator<Item = JobId>,
    listed: &[JobRecord],
    directory: &Directory,
) -> Result<bool, Error> {
    let listed = BTreeSet::from_iter(listed.iter().map(|job| job.id));
    for &job in BTreeSet::from_iter(keeping.into_iter().map(JobId::job)).difference(&listed) {
        if !directory.has_exited(job)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether the `listed` jobs may not be all, because etcd has just returned or lacks one that a lender knows.
fn may_lack_any(listed: &[JobRecord], directory: &Directory, secret: &Secret) -> Result<bool, Error> {
    if directory.is_settling()? {
        return Ok(true);
    }
    let answers = cluster::query_all(directory.roster()?.iter().map(|record| &record.member), secret);
    // The roster may be a backup's, and its lenders long replaced: at the same addresses, or at others.
    if cluster::is_any_replaced(&answers) || (!answers.is_empty() && answers.iter().all(Result::is_err)) {
        return Ok(true);
    }
    let known = answers.iter().flatten().flat_map(|report| report.connected.iter().chain(&report.holders));
    is_any_unlisted(known.copied(), listed, directory)
}

/// The jobs whose memory could be had, by these `reports`.
pub fn abandoned<'a>(reports: impl IntoIterator<Item = &'a Report>) -> Vec<JobId> {
    let lists = Vec::from_iter(reports.into_iter().map(|report| (&report.abandoned, report.jobs())));
    Abandoned::agreed(lists.iter().map(|(abandoned, known)| (&abandoned[..], &known[..])))
}

/// The fewest of those without which a request `is_granted`. None if all are not enough.
pub fn in_the_way(abandoned: Vec<JobId>, is_granted: impl Fn(&[JobId]) -> bool) -> Vec<JobId> {
    Abandoned::fewest(abandoned, |gone| is_granted(gone).then_some(())).unwrap_or_default().0
}

/// Has the lenders take the memory of the `displaced` jobs, for a request of `job` that nothing else can make fail any more.
/// False if one of them is back, and none has lost anything.
pub fn forfeit<'a>(
    displaced: &[JobId],
    job: JobId,
    lenders: impl Iterator<Item = &'a Member> + Clone,
    secret: &Secret,
) -> bool {
    if displaced.is_empty() {
        return true;
    }
    let reports = Vec::from_iter(cluster::query_all(lenders.clone(), secret).into_iter().flatten());
    let abandoned = abandoned(&reports);
    if displaced.iter().any(|it| !abandoned.contains(it) && reports.iter().any(|report| report.holders.contains(it))) {
        return false;
    }
    for &silent in displaced {
        // A lender that misses this still offers the job's memory to whoever lacks room there.
        cluster::ask_all(lenders.clone(), |member| farside_lender::forfeit(member, secret, job, silent, QUERY_TIMEOUT));
    }
    true
}

/// The leased jobs in the order of their arrival, and then the others.
pub fn all(Jobs { mut leased, lapsed, .. }: Jobs) -> Vec<JobRecord> {
    leased.extend(lapsed);
    leased
}
