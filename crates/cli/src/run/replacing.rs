//! `farside run --replaces`: a rerun ends the job that it stands for, and takes its memory and its place in the queue.
//!
//! Only the caller can know that a job is dead, since a lease outlasts its machine. So a job that lives is ended all the same.

use std::time::{Duration, Instant};

use farside_directory::{Cancellation, Directory, Error, JobRecord, Jobs, LEASE_TIME, printable};

use crate::jobs;

/// How long a rerun waits for a job that may be alive to end, before it takes its memory.
const ENDING_TIME: Duration = Duration::from_secs(2);

/// The jobs that `new` is to replace. It gets the best of their places. `say` is told of any that it names in vain.
pub fn find(new: &mut JobRecord, directory: &Directory, say: impl Fn(String)) -> Result<Vec<JobRecord>, Error> {
    if new.replaces.is_none() {
        return Ok(Vec::new());
    }
    let mut old = jobs::all(directory.jobs()?);
    for job in old.extract_if(.., |job| !is_meant(job, new)).filter(|job| is_named(job, new)) {
        say(format!("--replaces leaves the job {} alone, as it has another owner or account ({})", job.id, job.owner));
    }
    new.place = old.iter().filter_map(|job| job.place).min();
    Ok(old)
}

/// Adds those that have registered since then, but before `new`. So of reruns that start together, only the last is left.
pub fn add_rivals(old: &mut Vec<JobRecord>, new: &JobRecord, directory: &Directory) -> Result<(), Error> {
    if new.replaces.is_none() {
        return Ok(());
    }
    let Jobs { mut leased, mut registered, .. } = directory.jobs()?;
    // If it is missing, a later one has replaced it already, and sees to those too.
    registered.truncate(registered.iter().position(|&id| id == new.id).unwrap_or(0));
    registered.retain(|&id| old.iter().all(|job| job.id != id));
    leased.retain(|job| registered.contains(&job.id) && is_meant(job, new));
    old.extend(leased);
    Ok(())
}

/// Whether `new` names the `job`, by its id or its name, and has the same owner.
fn is_meant(job: &JobRecord, new: &JobRecord) -> bool {
    is_named(job, new)
        && printable(&job.owner) == printable(&new.owner)
        && job
            .account
            .as_ref()
            .zip(new.account.as_ref())
            .is_none_or(|(old, new)| crate::host::is_same_account(old, new))
}

fn is_named(job: &JobRecord, new: &JobRecord) -> bool {
    new.replaces
        .as_deref()
        .is_some_and(|wanted| job.id.to_string() == wanted || printable(&job.name) == printable(wanted))
}

fn canceller(new: &JobRecord) -> String {
    format!("`farside run --replaces` on {}", new.host)
}

/// Has their agents end the `old` jobs, now or whenever they run again, and then has the lenders refuse them.
pub fn fence(old: &[JobRecord], new: &JobRecord, directory: &Directory) -> Result<(), Error> {
    let order = Cancellation { by: canceller(new), grace: Duration::ZERO };
    old.iter().try_for_each(|job| directory.cancel_job(job.id, &order))?;
    let deadline = Instant::now() + ENDING_TIME;
    for job in old {
        while Instant::now() < deadline && directory.jobs()?.leased.iter().any(|it| it.id == job.id) {
            std::thread::sleep(ENDING_TIME / 20);
        }
        directory.announce_exit(job.id)?;
    }
    Ok(())
}

/// A job that is suspended in the queue has no entry once its lease has lapsed, so its rerun does not find it. It looks for that itself.
pub struct Vigil {
    checked_at: Instant,
}

impl Vigil {
    pub fn new() -> Self {
        Self { checked_at: Instant::now() }
    }

    /// Fails if the job has slept since the last call, and a later one that replaces it is there.
    pub fn check(&mut self, own: &JobRecord, directory: &Directory) -> anyhow::Result<()> {
        if self.checked_at.elapsed() >= LEASE_TIME / 2 {
            // Without etcd the job does not leave the queue either.
            let Ok(listed) = directory.jobs() else { return Ok(()) };
            if let Some(new) =
                jobs::all(listed).iter().find(|new| new.submitted_at > own.submitted_at && is_meant(own, new))
            {
                anyhow::bail!("{} has cancelled this job", canceller(new));
            }
        }
        self.checked_at = Instant::now();
        Ok(())
    }
}
