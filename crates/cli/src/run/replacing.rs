//! `farside run --replaces`: a rerun ends the job that it stands for, and takes its memory and its place in the queue.
//!
//! Only the caller can know that a job is dead, since a lease outlasts its machine. So a job that lives is ended all the same.

use farside_directory::{Cancellation, Directory, Error, JobRecord, Jobs, printable};

use crate::jobs;

/// The jobs that `new` is to replace. It gets the best of their places.
pub fn find(wanted: &str, new: &mut JobRecord, directory: &Directory) -> Result<Vec<JobRecord>, Error> {
    let mut old = jobs::all(directory.jobs()?);
    old.retain(|job| is_meant(job, wanted, new));
    new.place = old.iter().filter_map(|job| job.place).min();
    Ok(old)
}

/// Adds those that have registered since then, but before `new`. So of reruns that start together, only the last is left.
pub fn add_rivals(old: &mut Vec<JobRecord>, wanted: &str, new: &JobRecord, directory: &Directory) -> Result<(), Error> {
    let Jobs { mut leased, mut registered, .. } = directory.jobs()?;
    // If it is missing, a later one has replaced it already, and sees to those too.
    registered.truncate(registered.iter().position(|&id| id == new.id).unwrap_or(0));
    registered.retain(|&id| old.iter().all(|job| job.id != id));
    leased.retain(|job| registered.contains(&job.id) && is_meant(job, wanted, new));
    old.extend(leased);
    Ok(())
}

/// Whether the `job` has that id, or that name and the same owner.
fn is_meant(job: &JobRecord, wanted: &str, new: &JobRecord) -> bool {
    job.id.to_string() == wanted || (job.name == printable(wanted) && job.owner == printable(&new.owner))
}

/// Has the lenders refuse the `old` job from now on, and its agent end it, should that ever run again.
pub fn fence(old: &JobRecord, new: &JobRecord, directory: &Directory) -> Result<(), Error> {
    let by = format!("`farside run --replaces` on {}", new.host);
    directory.cancel_job(old.id, &Cancellation { by, grace: std::time::Duration::ZERO })?;
    directory.announce_exit(old.id)
}
